"""The synthetic state of the `streaming` workload, and the checker's recomputation of it."""

import random

import numpy as np
import pytest

from swarmfill.lab.streaming import StreamingModel, recompute
from swarmfill.lab.workload import Workload, digest_of


def workload(state_bytes=4_000_000, seed=1):
    return Workload(seed=seed, state_bytes=state_bytes, tensors=1, update_bytes=4, streaming=True)


def updates(count):
    return [digest_of([str(index).encode()]) for index in range(count)]


def advance(model, update):
    return model.change_all(model.advance_common(update))


def copy_of(model):
    return {name: part.copy() for name, part in model.state["tensors"].items()}


def test_the_state_is_bfloat16_weights_and_momentum_in_equal_parts():
    parts = np.stack(list(StreamingModel(workload(), blank=False).state["tensors"].values()))
    assert parts.shape == (100, 2, 10_000)
    values = (parts.astype(np.uint32) << 16).view(np.float32)
    assert values.std(axis=(0, 2)) == pytest.approx([0.02, 1e-3], rel=0.02)
    assert len({part.tobytes() for part in parts}) == 100


def test_each_step_rewrites_the_part_that_it_declares_and_keeps_its_exponents():
    model = StreamingModel(workload(40_000), blank=False)
    rewritten = []
    for step, update in enumerate(updates(120), 1):
        before = copy_of(model)
        advance(model, update)
        changes = {name: part ^ before[name] for name, part in copy_of(model).items()}
        changed = [name for name, change in changes.items() if change.any()]
        assert changed == model.touched(step)
        assert changes[changed[0]].view(np.uint32).all()
        assert changes[changed[0]].max() < 1 << 7
        rewritten += changed
    assert rewritten == [*before, *list(before)[:20]]


def test_a_step_leaves_alone_a_part_that_is_out_of_scope():
    model, whole = (StreamingModel(workload(40_000), blank=False) for _ in range(2))
    first, second = updates(2)
    model.change_some(model.advance_common(first), model.division.scope(["p001"]))
    model.change_some(model.advance_common(second), model.division.scope(["p001"]))
    start = copy_of(whole)
    advance(whole, first), advance(whole, second)
    assert (copy_of(model)["p000"] == start["p000"]).all()
    assert (copy_of(model)["p001"] == copy_of(whole)["p001"]).all()


@pytest.mark.parametrize("state_bytes", [400, 40_123, 440_000_000])
def test_recomputing_agrees_with_stepping_although_steps_overtake_the_hashes(state_bytes):
    work, steps = workload(state_bytes), updates(3 if state_bytes > 1e6 else 230)
    whole = {2} if state_bytes > 1e6 else {0, 1, 99, 100, 101, 230}
    probes, rests = recompute(work, steps, whole)
    model, hashing = StreamingModel(work, blank=False), {}
    for step, update in enumerate([None, *steps]):
        assert (advance(model, update) if update else model.probe_digest()) == probes[step]
        if step in whole:
            assert {at: finish() for at, finish in hashing.items()}.items() <= rests.items()
            hashing = {step: model.begin_rest_digest(2)}
    assert all(finish() == rests[at] for at, finish in hashing.items())
    assert len(set(rests.values())) == len(whole)


def test_a_flipped_bit_outlasts_the_rewriting_of_its_part():
    work, steps = workload(4_000), updates(200)
    _, rests = recompute(work, steps, {200})
    for bit in random.Random(1).sample(range(32_000), 20):
        model = StreamingModel(work, blank=False)
        model.flip(bit)
        for update in steps:
            advance(model, update)
        assert model.begin_rest_digest(1)() != rests[200]
