"""Open bugs of standbys. Each test asserts what should happen."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.state.tree import Tree
from swarmfill.transfer import Puller
from tests.transfer.streams import wait_until


@pytest.mark.xfail(
    reason="journal/bugs/own-seed-keeps-all-old-buffers.md", raises=AssertionError, strict=True
)
def test_a_standby_that_sets_one_seeded_value_takes_on_a_members_others(tmp_path):
    keys, stop = throwaway_run(tmp_path, ["a", "spare", "operator"]), threading.Event()

    def terms(name, *neighbors):
        config = swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)
        return {}, id, config

    def train():
        while not stop.wait(0.02):
            theirs["mean"] += 1
            founder.commit([1.0])

    def served():
        at, found = spare.address, {"mean": 0, "seed": 0}
        with Puller(keys["operator"], [at], authority=at, salvage=True) as puller:
            puller.pull(Tree({}, found))
        return found["mean"]

    theirs, own = ({"mean": 0, "seed": 0} for _ in "ab")
    with swarmfill.found(*terms("a"), seeded=theirs) as founder, ThreadPoolExecutor(2) as pool:
        pool.submit(train)
        try:
            spare = swarmfill.standby(*terms("spare", founder.address), seeded=own)
            own["seed"], first = 7, own["mean"]
            waiting = pool.submit(spare.wait)
            try:
                wait_until(lambda: served() > first)
            finally:
                spare.promote()
                waiting.result().close()
        finally:
            stop.set()
    assert own["seed"] == 7 and own["mean"] > first
