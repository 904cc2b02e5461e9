"""A bit that flips in a sum reaches no state."""

import asyncio
import contextlib
import functools
import types
from unittest import mock

import msgspec
import numpy as np
import pytest
import uvloop

from swarmfill import _native
from swarmfill.group import events
from swarmfill.group.allreduce import stripes, sums
from swarmfill.group.io.step_streams import Outbound
from swarmfill.group.io.step_total import StepTotal
from swarmfill.group.io.sum_job import SumJob
from swarmfill.group.log import records
from swarmfill.updates import gradients
from tests.group import rig

TOTAL = 1 + 4 + 9


def flip_in_a_tree(monkeypatch, flip):
    added = sums._added
    monkeypatch.setattr(sums, "_added", lambda *pair: flip(added(*pair)))


def flip_in_an_owner(monkeypatch, flip):
    ship = SumJob.ship

    def shipped(job, *limits, **named):
        for stripe, _, own in job.circuit._ships:
            start, stop, parent, *_ = job.exchange.duties[stripe]
            if job.exchange.me.name == "w2" and not (own or parent):
                flip(job.update[start:stop])
        return ship(job, *limits, **named)

    monkeypatch.setattr(SumJob, "ship", shipped)


@pytest.mark.parametrize("value", [np.nan, 3e36, TOTAL + 1, TOTAL * (1 + 2**-20)])
@pytest.mark.parametrize(
    ("spoil", "striped_bytes"), [(flip_in_a_tree, events.STRIPED_BYTES), (flip_in_an_owner, 4)]
)
def test_a_sum_that_its_gradients_cannot_have_given_is_left_out(
    tmp_path, monkeypatch, caplog, spoil, striped_bytes, value
):
    pending = []

    def flip(total):
        if pending:
            np.frombuffer(total, np.float32)[0] = pending.pop()
        return total

    async def play():
        group = rig.Group(tmp_path, values=100_000)
        workers = await group.found(3, striped_bytes=striped_bytes)
        pending.append(value)
        await group.until(lambda: not pending)
        await group.train(workers)
        await group.train(workers)
        for worker in workers:
            worker.kill()
        return [each for worker in workers for each in worker.steps.values()]

    measured = functools.partial(events.Contribute, peak=3.0, root=b"alike")
    monkeypatch.setattr(
        rig, "events", types.SimpleNamespace(**vars(events) | {"Contribute": measured})
    )
    spoil(monkeypatch, flip)
    totals = [np.frombuffer(each.payload, np.float32) for each in uvloop.run(play())]
    assert all(len(np.unique(each)) <= 1 and (each <= TOTAL).all() for each in totals)
    assert "cannot have given" in caplog.text


def test_a_sum_is_repeated_if_a_contributor_dies_before_it_reports_its_checksum(
    tmp_path, monkeypatch
):
    flipped, checksum, ship = [], StepTotal.checksum.fget, SumJob.ship
    spoiled_step, summed = -1, set()

    def shipped(job, *limits, **named):
        for stripe, _, own in job.circuit._ships:
            start, stop, parent, *_ = job.exchange.duties[stripe]
            if job.exchange.step == spoiled_step and not (own or parent or flipped):
                flipped.append(job.exchange.plan.attempt)
                np.frombuffer(job.update[start:stop], np.float32)[0] = 1.5
        return ship(job, *limits, **named)

    def reported(job):
        if job.exchange.step == spoiled_step and job.summed:
            summed.add(job.exchange.me.name)
        is_lost = (job.exchange.me.name, job.exchange.step) == ("w3", spoiled_step)
        return None if is_lost else checksum(job)

    async def play():
        nonlocal spoiled_step
        group = rig.Group(tmp_path, values=100_000)
        *others, last = await group.found(3, striped_bytes=4)
        spoiled_step = last.step + 3
        await group.until(lambda: len(summed) == 3 or last.step > spoiled_step)
        last.kill()
        await group.train(others)
        for worker in others:
            worker.kill()
        return [each for worker in others for each in worker.steps.values()]

    monkeypatch.setattr(SumJob, "ship", shipped)
    monkeypatch.setattr(StepTotal, "checksum", property(reported))
    totals = [np.frombuffer(each.payload, np.float32) for each in uvloop.run(play())]
    assert flipped and all(len(np.unique(each)) <= 1 for each in totals)


def test_a_lone_contributors_weighted_sum_passes_its_check(tmp_path, caplog):
    async def play():
        group = rig.Group(tmp_path)
        first, second = await group.found(2, striped_bytes=4)
        first.service.submit(events.Leave())
        await group.train([second])
        first.kill(), second.kill()

    uvloop.run(play())
    assert "cannot have given" not in caplog.text


def flip_in_waiting_rows(monkeypatch, flip):
    add = SumJob.add

    def added(job, stripes):
        for name in job.exchange.duties[stripes[0]].feeders:
            flip(job.staging[job._wiring.layout(job.slot).places[stripes[0], name] :])
        add(job, stripes)

    monkeypatch.setattr(SumJob, "add", added)


def flip_in_an_addition(monkeypatch, flip):
    add_up = _native.add_up
    monkeypatch.setattr(_native, "add_up", lambda out, *rest: add_up(out, *rest) or flip(out))


@pytest.mark.parametrize("spoil", [flip_in_an_owner, flip_in_waiting_rows, flip_in_an_addition])
def test_the_lowest_bit_of_a_quantized_sum_is_found(tmp_path, monkeypatch, caplog, spoil):
    pending, rows = [], (b"\x80\x3f" + b"\xf0" * 32) * 20_000

    def flip(stripe):
        with contextlib.suppress(IndexError):  # Several owners' threads may come here at once.
            stripe[5] ^= pending.pop()

    def quantized(step, weight, _):
        return events.Contribute(step, weight, rows, peak=7.5, root=b"alike")

    async def play():
        group = rig.Group(tmp_path)
        workers = await group.found(3, "quantized4")
        assert "cannot have given" not in caplog.text
        pending.append(1)
        await group.until(lambda: not pending)
        await group.train(workers)
        await group.train(workers)
        for worker in workers:
            worker.kill()

    monkeypatch.setattr(
        rig, "events", types.SimpleNamespace(**vars(events) | {"Contribute": quantized})
    )
    spoil(monkeypatch, flip)
    uvloop.run(play())
    assert caplog.text.count("cannot have given") == 1


def flip_in_a_product(monkeypatch, flip):
    scaled = sums._scaled
    monkeypatch.setattr(sums, "_scaled", lambda *given: flip(scaled(*given)))


def flip_between_two_additions(monkeypatch, flip):
    """The leader owns every stripe. Its second feeder waits until the first has been added."""
    ship, collect, begun = SumJob.ship, SumJob.collect, []

    def shipped(job):
        plan = job.exchange.plan
        is_second = job.exchange.me.name == max({"w2", "w3"} - {plan.leader})
        if is_second and plan.contributors == b"\x07" and plan not in begun:
            asyncio.get_running_loop().call_later(0.005, shipped, job)
            return 0
        return ship(job)

    def noted(job):
        landed = job.circuit.landed

        def flipped(stripe, sender):
            start, stop, _, feeders = job.exchange.duties[stripe][:4]
            if len(feeders) == 2 and job.exchange.plan not in begun:
                flip(job.update[start:stop])
            begun.append(job.exchange.plan)
            landed(stripe, sender)

        with mock.patch.object(job.circuit, "landed", flipped):
            return collect(job)

    monkeypatch.setattr(stripes, "shares", lambda view, *_: bytes(len(view.slots)))
    monkeypatch.setattr(SumJob, "ship", shipped)
    monkeypatch.setattr(SumJob, "collect", noted)


def flip_on_the_way(monkeypatch, flip):
    """The sender's own copy stays right. A total has a weight of 1."""
    ship = Outbound.ship

    def shipped(outbound, stripe, data, weight, sink=0):
        sent = data if weight == 1 else flip(memoryview(bytearray(data)))
        ship(outbound, stripe, sent, weight, sink)

    monkeypatch.setattr(Outbound, "ship", shipped)


def flip_in_a_weight(monkeypatch, flip):
    ship = Outbound.ship

    def shipped(outbound, stripe, data, weight, sink=0):
        label = np.array([weight], np.float32)
        if weight != 1:
            flip(label.view(np.uint8))
        ship(outbound, stripe, data, float(label[0]), sink)

    monkeypatch.setattr(Outbound, "ship", shipped)


@pytest.mark.parametrize(
    ("spoil", "members", "striped_bytes"),
    [
        (flip_in_a_tree, 3, events.STRIPED_BYTES),
        (flip_in_a_product, 3, events.STRIPED_BYTES),
        (flip_between_two_additions, 3, 4),
        (flip_on_the_way, 3, 4),
        (flip_in_a_weight, 3, 4),
        (flip_in_an_addition, 1, 4),
    ],
)
def test_the_lowest_bit_of_a_float32_sum_is_found(
    tmp_path, monkeypatch, caplog, spoil, members, striped_bytes
):
    pending = []

    def flip(values):
        with contextlib.suppress(IndexError):  # Several threads may come here at once.
            values[0] ^= pending.pop()
        return values

    async def play():
        group = rig.Group(tmp_path, values=100_001)
        workers = await group.found(members, striped_bytes=striped_bytes)
        assert "cannot have given" not in caplog.text
        for flips in range(1, 6):  # A flip may land in a sum that is begun again.
            pending.append(1)
            await group.until(lambda: not pending)
            await group.train(workers)
            await group.train(workers)
            assert caplog.text.count("cannot have given") <= flips
        for worker in workers:
            worker.kill()
        return [each for worker in workers for each in worker.steps.values()]

    rooted = functools.partial(events.Contribute, root=b"alike")
    monkeypatch.setattr(
        rig, "events", types.SimpleNamespace(**vars(events) | {"Contribute": rooted})
    )
    spoil(monkeypatch, flip)
    for each in uvloop.run(play()):
        right = sum(int(name[1:]) ** 2 for name in each.contributors)
        assert (np.frombuffer(each.payload, np.float32) == right).all()
    assert "cannot have given" in caplog.text


@pytest.mark.parametrize(
    ("reduction", "striped_bytes"), [("mean", events.STRIPED_BYTES), ("mean", 4), ("quantized4", 4)]
)
def test_the_lowest_bit_of_a_gradient_that_waits_for_its_sum_is_found(
    tmp_path, monkeypatch, caplog, reduction, striped_bytes
):
    pending, rows = [], (b"\x80\x3f" + b"\xf0" * 32) * 100

    def given(step, weight, _):
        gradient = np.ones(1000) if reduction == "mean" else rows
        made = gradients.contribution(gradient, weight, step, reduction)
        payload = bytearray(made.payload)
        payload[4] ^= pending.pop() if pending else 0
        return msgspec.structs.replace(made, payload=bytes(payload), root=b"alike")

    async def play():
        group = rig.Group(tmp_path)
        workers = await group.found(3, reduction, striped_bytes=striped_bytes)
        assert "cannot have given" not in caplog.text
        pending.append(1)
        await group.until(lambda: not pending)
        await group.train(workers)
        await group.train(workers)
        for worker in workers:
            worker.kill()

    monkeypatch.setattr(
        rig, "events", types.SimpleNamespace(**vars(events) | {"Contribute": given})
    )
    uvloop.run(play())
    assert caplog.text.count("cannot have given") == 1


@pytest.mark.parametrize("members", [1, 3, 160])
@pytest.mark.parametrize("scale", [1e-42, 1e-20, 1.0, 1e30])
@pytest.mark.parametrize("size", [1, 17, 30_001])
def test_rounding_is_never_taken_for_a_flip(members, scale, size):
    chance = np.random.default_rng(size)
    for make in (chance.standard_normal, lambda size: np.full(size, 0.1)):
        total, plain = sums.Sum("mean"), np.zeros(size, np.float32)
        for rank, weight in enumerate(chance.uniform(0.1, 9, members)):
            gradient = (make(size) * scale).astype(np.float32)
            plain += gradient * np.float32(weight)
            own = sums.Sum.of("mean", rank, gradients.contribution(gradient, weight, 0, "mean"))
            total.add(sums.Sum.decode("mean", members, *own.encode(0)), keep=False)
        (kind,) = total.kinds()
        assert np.array_equal(np.frombuffer(total.total(kind).payload, np.float32), plain)
        assert records.digest(total.total(kind).payload) == total.digest_of(kind)


@pytest.mark.parametrize("size", [1, 17, 30_001, 3_000_001])
def test_rounding_in_stripes_is_never_taken_for_a_flip(tmp_path, monkeypatch, caplog, size):
    chance = np.random.default_rng(size)

    def given(step, *_):
        scale = (1e-42, 1e-20, 1.0, 1e30)[step % 4]
        values = chance.random(size, np.float32) * np.float32(scale)
        return events.Contribute(step, chance.uniform(0.1, 9), values.tobytes(), root=b"alike")

    async def play():
        group = rig.Group(tmp_path)
        workers = await group.found(6, striped_bytes=4)
        for _ in range(4):
            await group.train(workers)
        for worker in workers:
            worker.kill()

    monkeypatch.setattr(
        rig, "events", types.SimpleNamespace(**vars(events) | {"Contribute": given})
    )
    uvloop.run(play())
    assert "cannot have given" not in caplog.text
