"""A pull of one whole step from members whose state has parts, and the memory that it takes."""

import threading

import pytest

from swarmfill import transfer
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.errors import JoinRefused
from swarmfill.state.tree import Tree
from tests.transfer.rig import resident_bytes
from tests.transfer.streams import wait_until
from tests.worker.rolling import Trainer, group  # noqa: F401

BUDGET_BYTES = 9 << 20


def held_bytes(worker):
    layout = worker._engine._arrays.reader._layouts.latest
    return resident_bytes(layout and layout.pool.pages._memory)


def are_at_rest(workers):
    """Their pools hold the share of the state that a rolling join needs, and no more."""
    return all(0 < held_bytes(each) < BUDGET_BYTES / 2 for each in workers)


@pytest.fixture
def small_pools(monkeypatch):
    """As large as those of a large state are, in proportion."""
    monkeypatch.setattr("swarmfill.transfer.serve.pool._LEAST_BYTES", 1 << 20)


@pytest.mark.parametrize("budget_bytes", [BUDGET_BYTES, None])
@pytest.mark.usefixtures("wide_margin")
def test_pools_grow_within_the_budget_and_shrink_again(small_pools, group, budget_bytes):  # noqa: F811
    group.budget_bytes = budget_bytes
    group.start("abc")
    workers, ours, during = list(group.workers.values()), Trainer(seed=9), []
    wait_until(lambda: are_at_rest(workers))
    pulled = transfer.pull(
        Tree(ours.state),
        group.keys["y"],
        [workers[0].address],
        on_progress=lambda _: during.extend(map(held_bytes, workers)),
    )
    assert ours.digest() == group.trainers["a"].digests[pulled.step] and pulled.retries == 0
    assert max(during) >= pulled.state_bytes / 3
    if budget_bytes:
        assert max(during) <= budget_bytes + BLOCK_BYTES
    wait_until(lambda: are_at_rest(workers))
    worker = group.enter("x", trainer := Trainer(seed=8))
    assert worker.report.parts > 1
    group.assert_trains_alike(worker, trainer)


def test_pull_after_pull_of_the_whole_budget_lets_a_rolling_join_in(group):  # noqa: F811
    group.budget_bytes = 8_100_000
    group.start("abc")
    addresses = [each.address for each in group.workers.values()]
    pulling, joined, steps = threading.Event(), threading.Event(), []

    def pull_again_and_again():
        ours = Tree(Trainer(seed=9).state)
        while not joined.is_set() and len(steps) < 30:
            pulled = transfer.pull(ours, group.keys["y"], addresses)
            steps.append(pulled.step)
            pulling.set()

    pulls = group.threads.submit(pull_again_and_again)
    assert pulling.wait(60)
    before = []
    trainer = Trainer(seed=8)
    worker = group.enter("x", trainer, on_progress=lambda _: before.append(len(steps)))
    joined.set()
    group.assert_trains_alike(worker, trainer)
    pulls.result()
    assert worker.report.parts > 1 and before[-1] - before[0] <= 3 and len(steps) < 30


def test_a_pull_that_lacks_donors_takes_nothing_from_the_pools(small_pools, group):  # noqa: F811
    group.budget_bytes = 5 << 20
    group.start("abc")
    workers = list(group.workers.values())
    wait_until(lambda: are_at_rest(workers))
    before = list(map(held_bytes, workers))
    with pytest.raises(JoinRefused, match="takes 5 such donors"):
        transfer.pull(Tree(Trainer().state), group.keys["y"], [workers[0].address])
    assert list(map(held_bytes, workers)) == before
