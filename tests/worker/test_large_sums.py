"""Sums in stripes through the public API, with real sidecars and the memory that they share."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill import headroom
from swarmfill.bulk import blocks
from swarmfill.group.events import STRIPED_BYTES, Contribute
from swarmfill.net.authority import throwaway_run
from swarmfill.updates import gradients, quantized
from swarmfill.updates.results import Means, Update
from tests.group.encoding import TOPS, encoded

WEIGHTS = {"a": 1.0, "b": 2.0, "c": 4.0}


def run(tmp_path, reduction, gradient_of):
    """Every update that each worker applied, kept until all have left. Two of the three join."""
    keys = throwaway_run(tmp_path / "run", list(WEIGHTS))
    seen, deadline = {name: [] for name in keys}, time.monotonic() + 120

    def config(name, *neighbors):
        return swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)

    def train(w):
        name = w.name
        with w:
            while sum(len(update.notes) == 3 for update in seen[name]) < 4:
                w.commit(gradient_of(name, w.step), WEIGHTS[name], note=name.encode())
                assert time.monotonic() < deadline

    founder = swarmfill.found({}, seen["a"].append, config("a"), reduction=reduction)
    applies = {"b": lambda update: seen["b"].append(update) or update.mean, "c": seen["c"].append}
    joiners = [swarmfill.join({}, applies[n], config(n, founder.address)) for n in "bc"]
    with ThreadPoolExecutor(3) as pool:
        jobs = [pool.submit(train, worker) for worker in (founder, *joiners)]
    assert [job.exception() for job in jobs] == [None] * 3
    return seen


def test_a_large_mean_is_exact_and_an_update_that_is_kept_never_changes(tmp_path):
    table = np.arange(STRIPED_BYTES // 4 + 1003, dtype=np.float32) % 1009

    def gradient_of(name, step):
        start = (ord(name) * 7 + step) % 1000
        gradient = table[start : start + len(table) - 1000].copy()
        gradient[-1] = np.nan if name == "b" and step % 3 == 0 else 1
        return gradient

    seen = run(tmp_path, "mean", gradient_of)
    assert any(update.nonfinite == ("b",) for update in seen["a"])
    for update in (each for updates in seen.values() for each in updates[-6:]):
        terms = [WEIGHTS[name] * gradient_of(name, update.step - 1) for name in update.contributors]
        assert np.array_equal(update.mean, sum(terms) / np.float32(update.weight))


@pytest.mark.parametrize(
    ("reduction", "rows"), [("quantized4z", 3), ("quantized4", 3), ("quantized2", 20_000)]
)
def test_quantized_gradients_are_summed_on_the_way(tmp_path, reduction, rows):
    chance = np.random.default_rng(TOPS[reduction].bit_length())
    given = {n: encoded(chance.standard_normal(64 * rows, np.float32), reduction) for n in "abc"}
    seen = run(tmp_path, reduction, lambda name, step: None if step % 4 == 3 else given[name])
    payloads = {update.step: bytes(update.payload) for update in seen["a"]}
    for update in seen["c"][-4:]:
        assert payloads.get(update.step, update.payload) == update.payload
        terms = [WEIGHTS[n] * quantized.decode(given[n], reduction) for n in update.contributors]
        exact = sum(terms, np.zeros(64 * rows)) / (update.weight or 1)
        errors, level = update.mean - exact, 2 * np.abs(exact).max() / TOPS[reduction]
        assert np.abs(errors).max() <= 1.06 * level and np.abs(errors).mean() <= 0.36 * level
        assert abs(errors.mean()) <= 2 * level / len(errors) ** 0.5
    assert len({*payloads.values()} - {b""}) > 3, "each step rounds the same sum in its own way"
    assert {len(update.contributors) for update in seen["c"]} >= {0, 3}


def test_rows_that_are_cut_short_or_not_finite_are_not_sent():
    with pytest.raises(ValueError, match="whole number of rows"):
        gradients.contribution(bytes(35), 1.0, 0, "quantized4")
    spoiled = gradients.contribution(bytes(34) + b"\xc0\x7f" + bytes(32), 1.0, 0, "quantized4")
    assert spoiled.flaw and not spoiled.payload


def test_an_update_that_memory_cannot_hold_is_refused_beforehand(monkeypatch):
    monkeypatch.setattr(headroom, "free_memory_bytes", lambda: 20 << 30)
    gradients.require_room(3 << 30)
    with pytest.raises(swarmfill.ConfigError, match="Nothing was trained"):
        gradients.require_room(5 << 30)


def test_a_means_memory_is_used_again_unless_a_view_of_it_is_kept():
    means = Means()
    first = means.take(STRIPED_BYTES).ctypes.data
    kept = means.take(STRIPED_BYTES)[:4].reshape(2, 2)
    assert kept.ctypes.data == first != means.take(STRIPED_BYTES).ctypes.data


def test_only_a_later_steps_mean_takes_the_gradients_memory_and_only_during_its_commit():
    means, memory = Means(), np.zeros(STRIPED_BYTES, np.uint8)

    def overwrites(step):
        return np.shares_memory(means.take(STRIPED_BYTES, step), memory)

    with means.after(Contribute(5, 1.0, memory.data)):
        assert [overwrites(step) for step in (5, 6, 7)] == [False, True, True]
    assert not overwrites(8)
    with means.after(Contribute(8, 1.0, memory.data)):
        kept = means.take(STRIPED_BYTES, 9)
        assert np.shares_memory(kept, memory) and not overwrites(10)


def test_threads_copy_and_divide_every_value_once(monkeypatch):
    monkeypatch.setattr(blocks, "thread_count", lambda _: 3)
    values = np.arange(STRIPED_BYTES // 4 + 1003, dtype=np.float32)
    given = gradients.contribution(values, 1.0, 0, "mean")
    assert given.peak == values[-1]
    assert np.array_equal(Update(1, ("a",), 3.0, given.payload).mean, values / np.float32(3))
