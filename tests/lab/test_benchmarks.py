"""The benchmark's own machinery, on a small state."""

import math
import sys
from threading import Barrier

import pytest

from benchmarks.comparison import field, trial
from benchmarks.join import joins
from swarmfill.lab.generate import Recipe, generate
from swarmfill.lab.network import NetworkError, open_network

ONE_WORD_WRONG = """
from benchmarks.contenders.part import play

def joiner(part):
    tensors = part.tensors()
    max(tensors.values(), key=len)[-1] += 1
    part.time(lambda _: tensors.values())

play(lambda part: part.serve(), joiner)
"""


@pytest.fixture(scope="module")
def course():
    scenario = generate(1, Recipe(members=3, joins=1, state_bytes=2_000_000))
    try:
        open_network(scenario, "packet").close()
    except NetworkError as error:
        pytest.skip(str(error))
    with trial.Course.open(scenario) as course:
        yield course


def test_the_transfer_layer_delivers_every_byte(course):
    argv = [sys.executable, "-m", "benchmarks.contenders.own"]
    assert trial.run(course, argv, {}, False, Barrier(1)).ms > 0


def test_one_wrong_word_fails_the_trial(course):
    with pytest.raises(joins.RunFailed, match="bytes differ"):
        trial.run(course, [sys.executable, "-c", ONE_WORD_WRONG], {}, True, Barrier(1))


def test_a_missing_peer_is_named(tmp_path):
    assert "torchft is not in" in field.TORCHFT_JOIN.missing(tmp_path)


def test_a_join_that_failed_counts_as_the_slowest():
    times = {"bound_ms": 1, "transfer_ms": 2, "contribute_ms": None, "lost_ms": None, "retries": 0}
    sizes = {"wasted_bytes": 0, "state_bytes": 1}
    entries = [times | sizes | {"join_ms": ms} for ms in [None, *range(1, 20)]]
    measured = joins.measures([{"joins": entries, "workers": []}])["join_ms"]
    assert (joins.p95(measured), max(measured)) == (19, math.inf)
