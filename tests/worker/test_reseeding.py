"""A standby computes nothing, and serves seeded state that is as recent as its weights."""

import threading
import zlib
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.state.tree import Tree
from swarmfill.transfer import Puller
from swarmfill.transfer.fetch.join import Outline
from swarmfill.worker.reseeding import Reseeder
from tests.transfer.streams import wait_until


@pytest.mark.parametrize("changes_it", ["", "before", "during"])
def test_a_standby_serves_and_takes_on_a_members_recent_seeded_state(tmp_path, changes_it):
    keys, stop = throwaway_run(tmp_path, ["a", "spare", "operator"]), threading.Event()

    def terms(name, *neighbors):
        config = swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)
        return {"w": np.ones(1000, np.float32)}, count if neighbors else id, config

    def count(_):
        own["applied"] = own.get("applied", 0) + 1

    def train():
        while not stop.wait(0.02):
            seeded["batches"] += 1
            founder.commit(np.ones(4))

    def served():
        at, found = spare.address, {"batches": 0}
        with Puller(keys["operator"], [at], authority=at, salvage=True) as puller:
            puller.pull(Tree({"w": np.zeros(1000, np.float32)}, found))
        return found["batches"]

    seeded, own = {"batches": 0}, {"batches": 0}
    with swarmfill.found(*terms("a"), seeded=seeded) as founder, ThreadPoolExecutor(2) as threads:
        training = threads.submit(train)
        try:
            spare = swarmfill.standby(*terms("spare", founder.address), seeded=own)
            own["batches"] -= 1000 * (changes_it == "before")
            waiting, first = threads.submit(spare.wait), own["batches"]
            try:
                wait_until(lambda: served() > first + 1000 * (changes_it == "before") + 20)
                if changes_it == "during":
                    stop.set()
                    training.result()
                    wait_until(lambda: spare.step == founder.step)
                    own["batches"] = first = -7
            finally:
                spare.promote()
                waiting.result().close()
        finally:
            stop.set()
    assert own["batches"] == first if changes_it else own["batches"] > first + 20


@pytest.mark.parametrize(
    ("in_apply", "between", "kept"),
    [((), (), False), ((), (2,), True), ((), (4,), True), ((2,), (), False), ((1, 3), (), False)],
)
def test_a_change_is_the_programs_unless_it_comes_during_apply(in_apply, between, kept):
    tree, reseeder = Tree({}, own := {"n": 0}), Reseeder(None)
    reseeder.joined(tree)
    for step in range(4):
        with reseeder.applying(tree):
            own["n"] += step in in_apply
        own["n"] += step + 1 in between
    reseeder.fetched = b"a member's"
    assert reseeder.should_load(tree) != kept


def test_a_seed_that_is_set_and_promoted_while_apply_runs_is_kept(tmp_path):
    keys, stop = throwaway_run(tmp_path, ["a", "spare"]), threading.Event()
    seeded, own = {"seed": 0}, {"seed": 0}

    def terms(name, apply, *neighbors):
        config = swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)
        return {"w": np.ones(1000, np.float32)}, apply, config

    def train():
        while not stop.wait(0.02):
            seeded["seed"] += 1
            founder.commit(np.ones(4))

    def seed_and_promote():
        own["seed"] = -7
        spare.promote()

    def apply(_):
        if spare and spare._engine._reseeder.fetched and own["seed"] >= 0:
            threads.submit(seed_and_promote).result()

    spare = None
    with (
        swarmfill.found(*terms("a", id), seeded=seeded) as founder,
        ThreadPoolExecutor(2) as threads,
    ):
        threads.submit(train)
        try:
            spare = swarmfill.standby(*terms("spare", apply, founder.address), seeded=own)
            spare.wait().close()
        finally:
            stop.set()
    assert own["seed"] == -7


@pytest.mark.parametrize(("in_apply", "kept"), [((2,), True), ((1,), False), ((0, 2), False)])
def test_only_a_first_change_that_comes_with_the_promotion_is_another_threads(in_apply, kept):
    tree, reseeder = Tree({}, own := {"n": 0}), Reseeder(None)
    reseeder.joined(tree)
    for step in range(4):
        with reseeder.applying(tree):
            own["n"] += step in in_apply
            reseeder.promoted |= step == 2
    reseeder.fetched = b"a member's"
    assert reseeder.should_load(tree) != kept


@pytest.mark.xfail(reason="It looks like a promoter's seed.", raises=AssertionError, strict=True)
def test_a_standby_that_is_promoted_during_a_reset_takes_a_members_seeded_state():
    tree, reseeder = Tree({}, own := {"count": 5}), Reseeder(None)
    reseeder.joined(tree)
    with reseeder.applying(tree):
        own["count"] = 0
        reseeder.promoted = True
    reseeder.fetched = b"a member's"
    assert reseeder.should_load(tree)


@pytest.mark.xfail(reason="It looks just like `apply`'s own.", raises=AssertionError, strict=True)
def test_a_seed_that_another_thread_sets_while_apply_runs_is_kept():
    tree, reseeder = Tree({}, own := {"n": 0}), Reseeder(None)
    reseeder.joined(tree)
    with reseeder.applying(tree), ThreadPoolExecutor(1) as other:
        other.submit(own.update, n=7)
    reseeder.fetched = b"a member's"
    assert not reseeder.should_load(tree)


@pytest.mark.parametrize(("own", "taken"), [(0.0, False), (np.nan, True)])
def test_a_standby_takes_no_nan_from_a_member_unless_it_has_one(own, taken):
    ours, reseeder = Tree({}, {"mean": np.array([own, 0.0])}), Reseeder(None)
    theirs = Tree({}, {"mean": np.array([np.nan, 1.0])}).capture().describe()
    packed = zlib.compress(msgspec.msgpack.encode(theirs))
    reseeder._take(ours, ours.capture(), Outline(b"", 1, b"", packed, b"", "a"), 0.0)
    assert bool(reseeder.fetched) == taken


def test_older_seeded_state_changes_nothing_of_the_replicated():
    def tree(batches):
        return {"w": np.ones(4), "last": {"loss": 0.0}, "best": {"loss": 0.0}}, {"n": batches}

    theirs = Tree(*tree(7)).capture().describe().seeded
    ours = Tree(*(trees := tree(0)))
    ours.prepare()
    state, seeded = trees
    state["best"], state["w"] = state["last"], (weights := np.frombuffer(np.ones(4).tobytes()))
    served = ours.merge_seeded(ours.capture().describe().seeded, theirs)
    ours.take_seeded(theirs)
    assert state["best"] is state["last"] and state["w"] is weights and seeded == {"n": 7}
    assert served == ours.capture().describe().seeded
