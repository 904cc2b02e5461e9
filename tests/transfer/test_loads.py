"""What a real pull leaves in the program's state is what the donors hold."""

import functools

import numpy as np
import pytest

import swarmfill
from swarmfill.state import restoring
from swarmfill.state.layout import Description, Tensor, require_same
from swarmfill.state.parts import Parts
from swarmfill.state.tree import Tree
from swarmfill.transfer import Puller, Server, StateReader, standalone
from swarmfill.transfer.fetch.join import Restart
from swarmfill.transfer.fetch.planner import Planner
from swarmfill.worker.saving.backup import Backup
from tests.transfer.rig import roll

PARTS = {name: f"layers.{name}" for name in "abc"}
CALLS = {"min_step": 0, "shunned": frozenset(), "on_pinned": lambda *_: None}


class Arrays:
    """Like the manual's example, it is its own capture and its own load."""

    def __init__(self, in_order=True, **values):
        self.arrays = {name: np.full(50_000, value, np.float32) for name, value in values.items()}
        self.in_order = in_order

    def capture(self):
        return self

    def describe(self):
        tensors = (Tensor(name, "float32", a.shape, a.nbytes) for name, a in self.arrays.items())
        return Description(tuple(tensors), b"", b"")

    def buffers(self):
        return [array.data.cast("B") for array in self.arrays.values()]

    def load(self, description):
        require_same(self.describe().tensors, description.tensors, self.in_order)
        return self

    def firsts(self):
        return {name: array[0] for name, array in self.arrays.items()}


class Whole(Arrays):
    def finish(self, description):
        pass


class InParts(Arrays):
    parts = Parts({"w": "w", "m": "m"})

    def begin(self, description):
        self.settled = set()

    def settle(self, places):
        self.settled.update(places)


@pytest.fixture
def serve(rig, monkeypatch):
    servers = []

    def start(state, parts=None):
        monkeypatch.setattr(standalone, "StateReader", functools.partial(StateReader, parts=parts))
        servers.append(server := Server(rig.credentials("w0"), "127.0.0.1:0"))
        server.publish(0, state)
        return server

    yield start
    for server in servers:
        server.close()


@pytest.fixture(params=["pull", "restore"])
def load(request, rig, serve):
    def pull(source, target):
        with rig.puller([serve(source).address]) as puller:
            puller.pull(target)

    def restore(source, target):
        restoring.restore(target, restoring.Saved(source.describe(), source.buffers(), 0))

    return pull if request.param == "pull" else restore


def test_a_state_of_ones_own_in_another_order_is_refused_untouched(load):
    with pytest.raises(swarmfill.LayoutMismatch, match=r"'m' here but 'w'.*Nothing was loaded"):
        load(Whole(w=1, m=2), ours := Whole(m=0, w=0))
    assert ours.firsts() == {"m": 0, "w": 0}


def test_a_load_that_puts_bytes_in_the_wrong_tensors_is_found_out(load):
    with pytest.raises(swarmfill.NotReproducible, match="It has been changed"):
        load(Whole(w=1, m=2), Whole(in_order=False, m=0, w=0))


def test_a_state_in_parts_needs_no_finish(load):
    load(InParts(w=1, m=2), ours := InParts(w=0, m=0))
    assert (ours.firsts(), ours.settled) == ({"w": 1, "m": 2}, {0, 1})
    backup = Backup(ours)
    assert backup.put_back(ours)


def test_a_state_in_parts_rolls_in_with_no_finish(rig, serve):
    with rig.puller([serve(InParts(w=1, m=2), InParts.parts).address]) as puller:
        roll(puller, ours := InParts(w=0, m=0))
    assert (ours.firsts(), ours.settled) == ({"w": 1, "m": 2}, {0, 1})


def test_a_puller_takes_a_folder_and_a_tree(rig, serve):
    with Puller(rig._folders["j0"], [serve({"w": np.ones(3)}).address]) as puller:
        puller.pull(ours := {"w": np.zeros(3)})
    assert ours["w"].all()


def test_a_mismatch_after_a_write_does_not_say_that_nothing_was_loaded(rig, serve):
    class Changing(Whole):
        def finish(self, description):
            raise swarmfill.LayoutMismatch("w", "this", "that")

    ours, server = Changing(w=0), serve(Whole(w=1))
    with rig.puller([server.address]) as puller, pytest.raises(swarmfill.LayoutMismatch) as error:
        puller.pull(ours)
    assert ours.firsts() == {"w": 1} and "partly loaded" in str(error.value)


def layers(step):
    make = functools.partial(np.full, (300, 300), step, np.float32)
    return {"step": step, "layers": {name: {"w": make(), "head": make()} for name in PARTS}}


def step(server, tree, change):
    with server.changing():
        change()
    server.publish(1, tree)


def test_parts_that_have_missed_a_new_overlap_do_not_pass_the_check(rig, serve, monkeypatch):
    (tree := Tree(theirs := layers(0))).prepare()
    server, ours = serve(tree, Parts(PARTS)), layers(0)

    def tie():
        for layer in theirs["layers"].values():
            layer["head"] = layer["w"].T

    with rig.puller([server.address]) as puller:
        drive = puller.roll(Tree(ours, parts=PARTS), on_progress=lambda _: None, **CALLS)
        with monkeypatch.context() as patch:  # No part is ordered before the next step.
            patch.setattr(Planner, "plan", lambda _: {})
            drive.run(drive.join.begin(False))
            step(server, tree, tie)
            assert drive.run(drive.join.advance()) == ()
        with pytest.raises(Restart, match="overlaps"):
            while not drive.run(drive.join.check()):
                drive.run(drive.join.fetch())


def test_reused_parts_reach_apply_only_once_they_are_of_its_step(rig, serve, monkeypatch):
    monkeypatch.setattr("swarmfill.transfer.fetch.steps.Position.is_stepping", lambda *_: False)
    (tree := Tree(theirs := layers(0))).prepare()
    server, ours = serve(tree, Parts(PARTS)), layers(-5)

    def apply(state, scope=PARTS):
        for layer in map(state["layers"].get, scope):
            assert layer["w"][0, 0] == state["step"]
            layer["w"] += 1
        state["step"] += 1

    with rig.puller([server.address]) as puller:
        drive = puller.roll(Tree(ours, parts=PARTS), on_progress=lambda _: None, **CALLS)
        drive.run(drive.join.begin(True))
        step(server, tree, lambda: apply(theirs))
        while not drive.run(drive.join.check()):
            if not ours["step"] and (scope := drive.run(drive.join.advance())) is not None:
                apply(ours, scope)
            else:
                drive.run(drive.join.fetch())
    assert all((layer["w"] == ours["step"]).all() for layer in ours["layers"].values())
