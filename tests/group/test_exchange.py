"""Sums in stripes: their ways, their arithmetic, and real streams."""

import asyncio
import itertools
import math
import random
import socket
import types
import weakref
import zlib
from collections import Counter

import msgspec
import numpy as np
import pytest
import uvloop

from swarmfill import _native
from swarmfill.group import bits, events, tree
from swarmfill.group.allreduce import stripes
from swarmfill.group.io import exchanger, step_streams
from swarmfill.group.io.link_meter import LinkMeter
from swarmfill.group.io.sum_job import SumJob
from swarmfill.group.log.records import Member, digest, genesis
from swarmfill.group.messages import StripePlan
from swarmfill.group.node.status import Traffic
from swarmfill.net.frames import allocate
from swarmfill.updates import quantized
from tests.group.encoding import TOPS, encoded
from tests.group.rig import Group
from tests.group.striped import VALUES, check, play

LENGTH = 37_000_000
SUMS_CRCS = {"quantized4z": 1826262785, "quantized4": 3270881409, "quantized2": 1354980296}
"""As 87b1b0e9 gave them."""


def layout(sizes, rates=None, silent=()):
    """Each member's duties, in regions of these sizes. The `silent` give no gradient."""
    regions = {f"r{r}w{n}": f"r{r}" for r, size in enumerate(sizes) for n in range(size)}
    view = genesis(Member("r0w0", 1, "r0w0", "r0"), events.Found(0, "mean", 1, 0))
    view = msgspec.structs.replace(view, slots=tuple(regions), trees=tree.refill({}, regions))
    givers = [name for name in regions if name not in silent]
    everybody = bits.pack((1 << len(regions)) - 1)
    giving = bits.pack(sum(1 << view.slots.index(name) for name in givers))
    shares = stripes.shares(view, givers, rates or {})
    plan = StripePlan(0, (0, (0, "r0w0"), 0), "r0w0", LENGTH, everybody, giving, shares)
    return {name: stripes.duties(view, plan, name) for name in regions}


def sent_updates(duties):
    sent = Counter()
    for name, own in duties.items():
        for duty in own:
            sent[name] += (duty.stop - duty.start) * (len(duty.followers) + bool(duty.parent))
    return {name: size / LENGTH for name, size in sent.items()}


@pytest.mark.parametrize("sizes", [(1,), (2,), (5, 4, 2, 1), (40, 17, 1), (1,) * 12])
def test_each_stripe_has_one_tree_that_holds_every_contributor_once(sizes):
    duties = layout(sizes, silent={"r0w1", "r3w0"})
    for stripe in range(len(duties["r0w0"])):
        at = {name: own[stripe] for name, own in duties.items()}
        (root,) = (name for name, duty in at.items() if duty.parent is None)

        def below(name, edges, at=at):
            assert all(at[child].parent == name for child in getattr(at[name], edges))
            return [name, *(n for child in getattr(at[name], edges) for n in below(child, edges))]

        assert sorted(below(root, "followers")) == sorted(duties)
        assert sorted(below(root, "feeders")) == sorted(duties.keys() - {"r0w1", "r3w0"})
    spans = [duty[:2] for duty in duties["r0w0"]]
    assert [start for start, _ in spans] + [LENGTH] == [0] + [stop for _, stop in spans]


@pytest.mark.parametrize("each", [3, 10, 40, 100])
def test_nobodys_traffic_grows_with_the_group(each):
    assert max(sent_updates(layout((each,) * 4)).values()) < 2.6


def test_traffic_follows_the_rates():
    sent = sent_updates(
        layout((6,), {f"r0w{n}": rate for n, rate in enumerate((1, 16, 25, 25, 25))})
    )
    assert sent["r0w0"] == 1 and sent["r0w5"] < sent["r0w1"] < sent["r0w2"]


@pytest.mark.parametrize("reduction", TOPS)
def test_a_quantized_sum_is_within_one_level(reduction):
    chance = np.random.default_rng(TOPS[reduction].bit_length())
    values = chance.standard_normal((3, 50, 64), np.float32) * np.logspace(-20, 20, 50)[:, None]
    values[:, 7] = 0
    terms = [
        (memoryview(encoded(np.float32(v), reduction)), w)
        for v, w in zip(values, (1, 0.25, 3), strict=False)
    ]
    _native.add_up(total := memoryview(bytearray(len(terms[0][0]))), terms, TOPS[reduction], 0)
    exact = sum(weight * quantized.decode(rows, reduction) for rows, weight in terms).reshape(
        -1, 64
    )
    error = np.abs(quantized.decode(total, reduction).reshape(-1, 64) - exact).max(1)
    assert (error <= np.abs(exact).max(1) * (2 / TOPS[reduction] + 2**-7)).all()


@pytest.mark.parametrize("variant", _native.variants())
@pytest.mark.parametrize("reduction", TOPS)
def test_a_quantized_sum_has_the_same_bits_on_every_processor(reduction, variant):
    chance, totals = random.Random(0), []
    for count, rows in itertools.product((1, 2, 17), (1, 3, 40)):
        values = [[chance.uniform(-1, 1) * (n % 5) for n in range(64 * rows)] for _ in range(count)]
        terms = [(encoded(np.float32(each), reduction), chance.uniform(0.1, 9)) for each in values]
        totals.append(bytearray(len(terms[0][0])))
        _native.add_up(totals[-1], terms, TOPS[reduction], count, variant)
    assert zlib.crc32(b"".join(totals)) == SUMS_CRCS[reduction]


@pytest.mark.parametrize("reduction", TOPS)
def test_the_same_terms_summed_at_many_steps_have_the_right_mean_in_every_value(reduction):
    values = np.random.default_rng(0).standard_normal((2, 4, 64))
    values[:, 0] = [[1], [-0.3]]  # Only the scale can carry the small term of this row.
    terms = [
        (encoded(np.float32(v), reduction), w) for v, w in zip(values, (1, 0.005), strict=True)
    ]
    exact = sum(weight * quantized.decode(rows, reduction) for rows, weight in terms)
    total, mean = memoryview(bytearray(len(terms[0][0]))), np.zeros(len(exact))
    for step in range(20_000):
        _native.add_up(total, terms, TOPS[reduction], step)
        mean += quantized.decode(total, reduction) / 20_000
    error, reach = np.abs(mean - exact).reshape(4, 64), np.abs(exact).reshape(4, 64).max(1)
    assert (error.max(1) < 0.015 * reach * 2 / TOPS[reduction]).all()
    assert error[0].max() < 1e-4


@pytest.mark.parametrize("terms", [[], [(bytes(8), 1.0)], [(bytes(4), 1.0), None]])
def test_terms_that_do_not_fit_are_refused(terms):
    with pytest.raises((ValueError, TypeError)):
        _native.add_up(bytearray(4), terms, 0, 0)


@pytest.mark.parametrize("odd", [-7.0, math.inf, math.nan])
def test_a_copy_finds_the_peak_wherever_it_is(odd):
    for place in (0, 4096, 10_000):
        values, copy = np.ones(10_001, np.float32), np.empty(10_001, np.float32)
        values[place] = odd
        assert np.array_equal(_native.copy_floats(copy, values), abs(odd), equal_nan=True)
        assert copy.tobytes() == values.tobytes()


def test_a_group_moves_to_stripes_as_it_grows_and_back_as_it_shrinks(tmp_path, monkeypatch):
    monkeypatch.setattr("swarmfill.group.log.records._SMALL_GROUP", 3)

    async def main():
        group = Group(tmp_path, VALUES)
        founder, *_ = workers = await group.found(3, striped_bytes=2 << 20)
        assert not founder.service._exchanger
        (fourth := group.add()).follow(founder)
        fourth.service.submit(events.Admit())
        await group.train(group.workers)
        assert founder.service._exchanger
        fourth.kill()
        await group.until(lambda: founder.standing.size == 3)
        await group.train(workers)
        assert not founder.service._exchanger._sums
        for worker in workers:
            worker.kill()
        await asyncio.sleep(0)
        check(group.workers)

    uvloop.run(main())


def test_an_owner_dies_with_half_of_its_stripes_sent(tmp_path, monkeypatch):
    ship = step_streams.Outbound.ship

    async def story(group, workers):
        victim, steps = workers[3], []

        def ship_half(outbound, stripe, *rest):
            if outbound not in victim.service._exchanger._outbound.values() or stripe % 2:
                ship(outbound, stripe, *rest)
            elif not steps:
                steps.append(victim.step + 1)
                asyncio.get_running_loop().call_later(0.05, victim.kill)

        monkeypatch.setattr(step_streams.Outbound, "ship", ship_half)
        await group.until(lambda: steps and steps[0] in workers[0].steps)
        assert "w4" not in workers[0].steps[steps[0]].contributors
        await group.train([each for each in workers if each is not victim])
        streams = workers[0].service._exchanger
        await group.until(
            lambda: "w4" not in {*streams._inbound, *(m.name for m in streams._outbound)}
        )
        assert len(streams._outbound) == 3

    play(tmp_path, story)


def test_a_plan_that_fails_has_let_go_of_its_memory_when_the_next_takes_some(tmp_path, monkeypatch):
    monkeypatch.setattr(exchanger, "_RELEASE_S", 0.5)
    init, jobs, held = SumJob.__init__, [], []

    async def story(group, workers):
        own = workers[0].service._exchanger

        def note(job, exchange, slot, wiring, update, staging):
            if exchange is own._exchange:
                held.extend(memory() for at, memory in jobs if at == exchange.plan.round)
                jobs.append((exchange.plan.round, weakref.ref(update.obj)))
            init(job, exchange, slot, wiring, update, staging)

        monkeypatch.setattr(SumJob, "__init__", note)
        workers[3].service.submit = lambda _: None
        await group.train([each for each in workers if each is not workers[3]])
        assert None in held

    play(tmp_path, story)


def test_streams_that_silently_lose_their_stripes_are_replaced(tmp_path, monkeypatch):
    ship = step_streams.Outbound.ship

    async def story(group, workers):
        lost = set(workers[1].service._exchanger._outbound.values())
        monkeypatch.setattr(
            step_streams.Outbound, "ship", lambda self, *rest: self in lost or ship(self, *rest)
        )
        for _ in range(3):
            await group.train(workers)
        assert lost and not lost & set(workers[1].service._exchanger._outbound.values())

    play(tmp_path, story)


def test_streams_stand_still_while_their_sockets_hold_what_nobody_reads(tmp_path):
    async def main():
        listener = Group(tmp_path).add().listener
        address = f"127.0.0.1:{listener.port}"
        outbound = step_streams.Outbound(address)
        inbound = step_streams.Inbound(address, outbound.key)
        inbound._inlet.dial("127.0.0.1", str(listener.port), 1)
        outbound.begin()
        outbound.ship(0, memoryview(bytes(32 << 20)), 1.0)
        for wanted in (True, False):
            async with asyncio.timeout(30):
                while (outbound._still_s > 0.5) != wanted:
                    await asyncio.sleep(0.05)
                    outbound.look()
            inbound._inlet.expect(_native.Sink(2 + (not wanted), [], bytearray()), 1)
        listener.close()

    uvloop.run(main())


def test_a_sender_that_cannot_be_dialed_dials(tmp_path, monkeypatch):
    dial, dialers = step_streams._dial, set()

    def senders_only(end, *rest):
        if isinstance(end, _native.Outlet):
            dialers.add(end)
            dial(end, *rest)

    async def story(group, workers):
        await group.train(workers)
        assert dialers

    monkeypatch.setattr(step_streams, "_dial", senders_only)
    play(tmp_path, story)


def test_a_member_that_owns_nothing_is_never_dialed_and_waits_for_no_timeout(tmp_path, monkeypatch):
    dial, shares, dialed = step_streams._dial, stripes.shares, set()
    monkeypatch.setattr(step_streams, "_UNANSWERED_S", 1000)
    monkeypatch.setattr(step_streams, "_REDIAL_S", 1000)
    monkeypatch.setattr(step_streams, "_dial", lambda e, to, n: dialed.add(to) or dial(e, to, n))
    monkeypatch.setattr(stripes, "shares", lambda v, names, _: shares(v, names - {"w5"}, {}))

    async def story(group, workers):
        await group.train(workers)
        assert dialed == {each.address for each in workers[:4]}

    play(tmp_path, story)


def test_only_an_overflowing_link_that_owns_nothing_is_limited_and_not_for_good(
    tmp_path, monkeypatch
):
    shares, overflowing = stripes.shares, []
    monkeypatch.setattr(stripes, "shares", lambda v, names, _: shares(v, names - {"w5"}, {}))
    monkeypatch.setattr(LinkMeter, "overflows_below", lambda meter, _: meter in overflowing)

    def pace(streams, exchange, overflows):
        """In updates a second."""
        streams.pursue(None)
        streams.pursue(exchange)
        overflowing[:] = [streams._meter] * overflows
        streams.tick()
        wires = streams._sums.wiring.outbound.values()
        return sum(each.streams.tight_rate for each in wires) / (4 * VALUES)

    async def story(group, workers):
        pursue, seen = workers[4].service._exchanger.pursue, []

        def note(exchange, *dispatch):
            if exchange and exchange.contribution and "w5" not in exchange.owners:
                seen.append(exchange)
            pursue(exchange, *dispatch)

        workers[4].service._exchanger.pursue = note
        await group.until(lambda: seen)
        own = msgspec.structs.replace(seen[0].contribution, period_s=1.0)
        exchange, bell = seen[0]._replace(contribution=own), socket.socketpair()
        host = types.SimpleNamespace(announce=lambda *_: None, on_headway=lambda *_: None)
        streams = exchanger.Exchanger(host, allocate, allocate, Traffic(), bell)
        assert not pace(streams, exchange, overflows=False)
        assert pace(streams, exchange, overflows=True) == pytest.approx(1)
        assert pace(streams, exchange, overflows=False) == pytest.approx(1)
        assert not pace(streams, exchange._replace(owners=frozenset(["w5"])), overflows=True)
        monkeypatch.setattr(exchanger, "_LIMITED_S", 0.0)
        assert not pace(streams, exchange, overflows=True)
        streams.close()
        for end in bell:
            end.close()

    play(tmp_path, story)


def test_a_member_whose_total_differs_gets_the_leaders(tmp_path, monkeypatch):
    report = exchanger.Exchanger._report

    async def story(group, workers):
        spoiled = []

        def spoil(self, job):
            victim = workers[3 if job.exchange.plan.leader == "w5" else 4]  # The lead may pass.
            if job.summed and self is victim.service._exchanger:
                job.summed = job.summed._replace(payload=bytes(4 * VALUES), digest=b"other")
                spoiled.append(job.exchange.plan.round)
            report(self, job)

        monkeypatch.setattr(exchanger.Exchanger, "_report", spoil)
        await group.until(lambda: len({*spoiled}) > 2)
        await group.train(workers)

    play(tmp_path, story)


def test_a_member_that_comes_back_does_not_write_into_its_former_streams(tmp_path):
    async def story(group, workers):
        sender = workers[3].service._exchanger
        await group.until(lambda: sender._exchange)
        exchange = sender._exchange
        host = types.SimpleNamespace(announce=lambda *_: None)
        again = exchanger.Exchanger(
            host, allocate, allocate, Traffic(), bell := socket.socketpair()
        )
        again.pursue(exchange)
        former = {*again._outbound.values()}
        again.pursue(None)
        me = msgspec.structs.replace(exchange.me, incarnation=exchange.me.incarnation + 1)
        again.pursue(exchange._replace(me=me))
        assert former and not former & {*again._outbound.values()}
        again.close()
        for end in bell:
            end.close()

    play(tmp_path, story)


def spoil_the_leaders_total(tmp_path, monkeypatch, hashed):
    """Once. The four others hold the right total, and `play` checks what each was given."""
    report, wrong = exchanger.Exchanger._report, bytes(4 * VALUES)

    async def story(group, workers):
        spoiled, names = [], {each.service._exchanger: f"w{each.number}" for each in workers}

        def spoil(self, job):
            if job.summed and job.exchange.plan.leader == names[self] and spoiled in ([], [job]):
                job.summed = job.summed._replace(payload=wrong, digest=hashed(wrong))
                spoiled[:] = [job]
            report(self, job)

        monkeypatch.setattr(exchanger.Exchanger, "_report", spoil)
        await group.until(lambda: spoiled)
        for _ in range(2):
            await asyncio.wait_for(group.train(workers), 8)

    play(tmp_path, story)


def test_a_leader_whose_total_differs_gets_the_members(tmp_path, monkeypatch):
    spoil_the_leaders_total(tmp_path, monkeypatch, digest)


def test_a_leader_whose_total_fits_no_hash_does_not_stop_the_run(tmp_path, monkeypatch):
    spoil_the_leaders_total(tmp_path, monkeypatch, lambda _: bytes(16))
