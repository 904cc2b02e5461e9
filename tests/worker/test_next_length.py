"""Each update fixes the length of the next step's gradients."""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

import swarmfill
from swarmfill.group.allreduce.sums import Sum
from swarmfill.group.events import Contribute, Found
from swarmfill.group.leader import selecting
from swarmfill.group.log.records import Member, genesis
from swarmfill.net.authority import throwaway_run
from tests.group.rulings import ruled, with_length

pytestmark = pytest.mark.timeout(120)


def wish(step):
    """By tree and in stripes, in turn."""
    return (16, 6_000_000, 12_000_000, 40)[step % 4]


def test_the_proven_members_median_counts_and_a_newcomers_wish_does_not():
    view, total = genesis(Member("w0", 1, "w0", "a"), Found(0, "mean", 1, 0)), Sum("mean")
    for rank, wanted in enumerate((8, 400, 16, 4000, 4000)):
        total.add(Sum.of("mean", rank, Contribute(0, 1.0, bytes(8), next_length=wanted)), keep=True)
    assert selecting.next_length(view, 0b00111, total) == 16


@pytest.mark.parametrize(
    ("requests", "chosen"),
    [
        ((None, None, None), None),
        ((400, None, None), None),
        ((4, None), None),
        ((40, 400, None), 40),
    ],
)
def test_the_length_is_fixed_only_while_most_ask_for_one(requests, chosen):
    view, total = genesis(Member("w0", 1, "w0", "a"), Found(0, "mean", 1, 0)), Sum("mean")
    view = msgspec.structs.replace(view, length=8, length_is_fixed=True)
    for rank, wanted in enumerate(requests):
        total.add(Sum.of("mean", rank, Contribute(0, 1.0, bytes(8), next_length=wanted)), keep=True)
    assert selecting.next_length(view, 0b111, total) == chosen


def test_not_even_a_majority_changes_a_fixed_length():
    ruling = ruled("ABB", with_length, length=8, length_is_fixed=True)
    assert (ruling.used, ruling.rejected) == (0b001, 0b110)


def test_a_founder_and_a_joiner_follow_a_length_that_changes_at_every_step(tmp_path):
    keys, lengths = throwaway_run(tmp_path, ["a", "b"]), {}

    def config(name, *neighbors):
        return swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)

    def apply(update):
        if len(update.contributors) == 2:
            assert (update.mean == 1).all() and update.mean.nbytes == update.length
            lengths[update.step] = update.length

    def train(worker):
        with worker:
            while len(lengths) < 8:
                gradient = np.ones(worker.next_length // 4, np.float32)
                worker.commit(gradient, next_length=wish(worker.step + 2))

    founder = swarmfill.found({"w": np.zeros(4)}, apply, config("a"), length=wish(1))
    for wrong in ({"next_length": 6}, {"next_length": 0}, {"period_s": float("nan")}):
        with pytest.raises(ValueError, match=next(iter(wrong))):
            founder.commit(None, **wrong)
    joiner = swarmfill.join({"w": np.zeros(4)}, apply, config("b", founder.address))
    with ThreadPoolExecutor(2) as threads:
        [*threads.map(train, (founder, joiner))]
    assert lengths == {step: wish(step) for step in lengths}


def test_a_length_that_no_memory_could_hold_is_refused_and_changes_nothing(tmp_path):
    keys = throwaway_run(tmp_path, ["a"])
    config = swarmfill.Config(credentials=keys["a"], listen="127.0.0.1:0")
    with swarmfill.found({}, id, config) as worker:
        with pytest.raises(ValueError, match="next_length"):
            worker.commit([1.0], next_length=1 << 52)
        assert worker.commit([1.0]).used
