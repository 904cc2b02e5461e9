"""A bit flips in a real worker. Each trainer is a thread."""

import contextlib
import itertools
import types
from concurrent.futures import wait

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import swarmfill
from swarmfill.group.events import EVERYTHING, FULL_PASS, ScrubRange
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of
from swarmfill.worker.checking import hasher as hashing
from swarmfill.worker.checking.hasher import Hasher, ranges
from tests.worker.flipping import Run
from tests.worker.flipping import run as run

pytestmark = pytest.mark.timeout(120)


def test_a_wild_gradient_between_audits_is_checked_before_it_counts(run, monkeypatch):
    monkeypatch.setattr(Hasher, "cost_s", 1000.0)
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.join)
    run.start("c", swarmfill.join)
    run.wait(lambda: len(run.commits["c"]) > 10)
    run.flip_and_heal("b")


def test_a_hash_that_ended_before_a_bit_flipped_does_not_clear_a_wild_gradient(run, monkeypatch):
    def hash_at_once(hasher, capture, scrub_range):
        hasher.start(capture)
        wait(hasher._running.values())

    monkeypatch.setattr(Hasher, "cost_s", 0.0)
    monkeypatch.setattr(Hasher, "published", hash_at_once)
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.join)
    run.start("c", swarmfill.join)
    run.wait(lambda: len(run.commits["c"]) > 10)
    run.flips.add("b")
    run.wait(lambda: not run.flips)
    step = run.peers["a"].step
    run.wait(lambda: run.peers["a"].step > step + 3)
    assert (run.states["a"]["w"] == 0.5).all()


def test_a_flip_that_no_gradient_shows_is_found_by_a_scrub_range(run, monkeypatch):
    monkeypatch.setattr(Hasher, "cost_s", 0.03)
    monkeypatch.setattr(Hasher, "setup_s", 0.0)
    monkeypatch.setattr(Run, "gradient", lambda *_: np.zeros(1000, np.float32))
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.join)
    run.start("c", swarmfill.join)
    run.wait(lambda: len(run.commits["c"]) > 10)
    run.flip_and_heal("b")


@settings(deadline=None)
@given(
    st.integers(0, 1 << 40),
    st.integers(0, 1 << 20),
    st.sets(st.integers(1, FULL_PASS - 1), max_size=4),
)
def test_the_scrub_ranges_of_a_turn_cover_every_byte_once(size, start, cuts):
    edges = itertools.pairwise([0, *sorted(cuts), FULL_PASS])
    found = sorted(each for a, b in edges for each in ranges(ScrubRange(start + a, b - a), size))
    assert [a for a, _ in found] + [size] == [0] + [b for _, b in found]


def test_one_scrub_range_of_a_turn_sees_a_bit_and_every_scrub_range_sees_a_value():
    state = {"a": np.zeros(3001, np.uint8), "b": np.zeros(70 << 20, np.uint8), "rate": 1}
    tree, scrub_ranges = (
        Tree(state),
        [ScrubRange(77 + n * FULL_PASS // 8, FULL_PASS // 8) for n in range(8)],
    )
    with contextlib.closing(Hasher()) as hasher:
        usual = [hasher.root(tree, scrub_range) for scrub_range in scrub_ranges]

        def differing():
            return sum(
                hasher.root(tree, s) != root for s, root in zip(scrub_ranges, usual, strict=True)
            )

        for name, place in ("a", 0), ("a", -1), ("b", 40 << 20), ("b", -1):
            state[name][place] ^= 1
            assert differing() == 1
            state[name][place] ^= 1
        state["rate"] = 2
        assert differing() == 8


def test_two_standbys_outvote_the_only_member_and_repair_it(run):
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.standby)
    run.start("c", swarmfill.standby)
    step = run.peers["a"].step
    run.wait(lambda: min(each.step for each in run.peers.values()) > step + 10)
    run.flip_and_heal("a")


def test_a_replay_does_not_make_a_cheap_hash_run_ahead_of_the_gradient(monkeypatch):
    now = [0.0]
    monkeypatch.setattr(hashing, "time", types.SimpleNamespace(monotonic=lambda: now[0]))
    state = Tree(arrays := {"w": np.ones(1000, np.float32)})
    with contextlib.closing(Hasher()) as hasher:
        hasher._costs_s.append(0.001)
        for took_s in (0.5, 4.0, *[0.001] * 50):
            now[0] += took_s
            hasher.published(state.capture(), EVERYTHING)
        wait(hasher._running.values())
        arrays["w"][0] = 1.5
        assert hasher.root(state) == root_of(state.capture())
