"""A joiner checks each part against the log's roots, and needs no witness for that."""

import numpy as np
import pytest

from swarmfill.roots import Table
from swarmfill.state.tree import Tree
from swarmfill.transfer import StateReader
from swarmfill.transfer.division import COMMON, Hashing, divided
from swarmfill.transfer.fetch.join import Restart
from swarmfill.transfer.fetch.rolling import Unrollable
from swarmfill.transfer.serve.step_reader import StepReader
from swarmfill.transfer.store import store_of
from tests.transfer.rig import blank, make_state, same

STEP = 5
PARTS = {f"p{n}": f"arrays.{n}" for n in range(8)}


def state_at(step=STEP):
    return make_state(step, tensors=len(PARTS))


def table_of(state):
    tree = Tree(state, parts=PARTS)
    description = (capture := tree.capture()).describe()
    division = divided(description.tensors, tree.parts)
    part_groups = range(len(division.part_groups))
    roots = Hashing(division, store_of(capture), description.values, part_groups).run()
    return Table().after(state["step"], b"root", ("w8", "w9"), roots)


@pytest.fixture
def donors(rig, monkeypatch):
    """They serve in parts, and never answer as witnesses."""
    start, parts = StateReader.__init__, Tree(state_at(), parts=PARTS).parts
    monkeypatch.setattr(StateReader, "__init__", lambda *given: start(*given, parts=parts))
    monkeypatch.setattr(StepReader, "witness", lambda *_: True)
    return rig.start


def roll(rig, members, ours, table, between=lambda join: None):
    with rig.puller(members) as puller:
        calls = {"on_pinned": lambda *_: None, "on_progress": lambda _: None}
        drive = puller.roll(Tree(ours, parts=PARTS), min_step=0, shunned=frozenset(), **calls)
        drive.join.keeps_roots = True
        drive.run(drive.join.begin(False))
        while not (passed := drive.run(drive.join.check(table))):
            between(drive.join)
            drive.run(drive.join.fetch())
    return passed


def flipped(state, *parts):
    for part in parts:
        state["arrays"][part].view(np.uint8)[70_000 % state["arrays"][part].nbytes] ^= 1
    return state


def test_one_donor_and_the_log_are_enough(rig, donors):
    passed = roll(rig, donors(state_at()), ours := blank(state_at()), table_of(state_at()))
    assert passed.logged and passed.pulled.witnesses == ("w8", "w9") and same(ours, state_at())


@pytest.mark.parametrize("order", [1, -1])
def test_a_part_that_the_log_contradicts_comes_from_another_donor(rig, donors, order):
    members = donors(*[flipped(state_at(), *range(len(PARTS))), state_at()][::order])
    passed = roll(rig, members, ours := blank(state_at()), table_of(state_at()))
    assert passed.logged and same(ours, state_at())


def test_a_part_that_no_donor_has_right_never_passes(rig, donors):
    with pytest.raises(Unrollable):
        roll(rig, donors(flipped(state_at(), 3)), blank(state_at()), table_of(state_at()))


def test_plain_values_that_the_log_contradicts_begin_the_pull_again(rig, donors):
    table = table_of(state_at())
    table.parts[COMMON] = table.parts[1]
    with pytest.raises(Restart, match="common state"):
        roll(rig, donors(state_at()), blank(state_at()), table)


def test_the_roots_of_an_earlier_step_pass_nothing(rig, donors):
    table, looks = table_of(state_at()), []
    earlier = Table(STEP - 1, table.root, table.by, table.parts)

    def give_up(join):
        looks.append(join._ledger.landed)
        if sum(looks) > 20:
            raise TimeoutError
        join._alarm.set()  # Nothing else happens that would bring the next look.

    with pytest.raises(TimeoutError):
        roll(rig, donors(state_at()), blank(state_at()), earlier, give_up)
