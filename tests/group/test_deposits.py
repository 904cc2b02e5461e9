"""Deposits: where they go, what an owner keeps of them, and their sums on real streams."""

import asyncio
import contextlib
import random
import socket
import time
import types

import pytest
from msgspec.structs import replace

from swarmfill.errors import ProtocolError
from swarmfill.group import bits, events, tree
from swarmfill.group.allreduce import depot, stripes
from swarmfill.group.allreduce.attempts import Attempts
from swarmfill.group.allreduce.cell_planner import CellPlanner
from swarmfill.group.allreduce.deposits import Consignment
from swarmfill.group.allreduce.depot import Stock
from swarmfill.group.events import MAX_DEPOSITS, Deposit
from swarmfill.group.exchange import Dispatch, Routes
from swarmfill.group.io import exchanger
from swarmfill.group.io.circulation import Circulation
from swarmfill.group.io.step_streams import Outbound
from swarmfill.group.io.sum_job import SumJob
from swarmfill.group.leader import lookahead
from swarmfill.group.leader.lookahead import Lookahead
from swarmfill.group.leader.proposer import Leader
from swarmfill.group.leader.remedies import Remedies
from swarmfill.group.log.records import Member, genesis
from swarmfill.group.messages import Crate, Manifest, StripePlan
from swarmfill.group.node.status import Traffic
from swarmfill.group.paxos.acceptor import LogReplica
from swarmfill.group.slots import Deposits
from swarmfill.net.frames import allocate
from tests.group.striped import VALUES, deposit_ahead, play


@pytest.mark.parametrize("seed", range(12))
def test_an_owner_expects_just_the_stripes_that_are_deposited_with_it(seed):
    chance = random.Random(seed)
    sizes = [chance.choice([1, 1, 2, 5, 20]) for _ in range(chance.randint(1, 4))]
    regions = {f"r{r}w{n}": f"r{r}" for r, size in enumerate(sizes) for n in range(size)}
    members = {name: Member(name, 1, name, region) for name, region in regions.items()}
    view = genesis(members["r0w0"], events.Found(0, "mean", 1, 0))
    view = replace(view, slots=tuple(regions), trees=tree.refill({}, regions), members=members)
    givers = [name for name in regions if name == "r0w0" or chance.random() < 0.7]
    owners = [name for name in givers if name == "r0w0" or chance.random() < 0.8]
    everybody = bits.pack((1 << len(regions)) - 1)
    giving = bits.pack(sum(1 << view.slots.index(name) for name in givers))
    terms = 1 << 22, everybody, giving, stripes.shares(view, owners, {})
    plan = StripePlan(0, (0, (0, "r0w0"), 0), "r0w0", *terms, offer_bytes=1 << 22)
    sent = {
        (name, to.name, stripe)
        for name in givers
        for to, own in stripes.routes(view, plan, name).owners.items()
        for stripe in own
    }
    assert sent == {
        (sender, name, stripe)
        for name in regions
        for stripe, duty in enumerate(stripes.duties(view, plan, name))
        for sender in duty.depositors
    }


@pytest.mark.parametrize("seed", range(20))
def test_an_owner_ends_up_with_its_stripes_whichever_manifests_are_lost_or_late(seed):
    chance, me = random.Random(seed), Member("me", 1, "me", "")
    held, consignment, stock = Deposits(), Consignment(b"key"), Stock(b"run", b"key")
    told, sent, owned = [], [], ()
    for ticket in range(1, 80):
        payload = bytes(32) * (chance.random() < 0.8)
        held.put(Deposit(chance.randrange(32), 1.0, payload, ticket=ticket))
        if chance.random() < 0.2:
            owned = chance.sample(range(8), chance.randint(1, 8))
        dispatch = Dispatch(
            b"run", me, Routes(32, 4, {me: owned} if owned else {}, False), held.deposits(None)
        )
        sent += consignment.update(dispatch, me)[0]
        depot.check(consignment.manifest, 4, 32)
        told.append(consignment.manifest)
        stock.relist(chance.choice(told[-4:]))
    stock.relist(consignment.manifest)
    pieces = [(crate.ticket, stripe) for crate in sent for stripe in crate.stripes]
    assert len(pieces) == len({*pieces}), "a stripe has travelled twice"
    for crate in sent:
        for stripe in crate.stripes:
            stock.land(crate.sink, stripe, crate.ticket)
    assert len(dispatch.deposits) <= MAX_DEPOSITS
    for ticket in {crate.ticket for crate in sent}:
        kept = {stripe for _, landed in stock.crates(ticket) for stripe in landed}
        assert kept >= {*owned} if ticket in [d.ticket for d in dispatch.deposits] else not kept


@pytest.mark.parametrize(
    "crates",
    [
        [Crate(1, 1, 1.0, 32, 4, (8,))],
        [Crate(1, 1, 1.0, 32, 6, (0,))],
        [Crate(1, 1, 1.0, 1 << 50, 4, (0,))],
        [Crate(1, 1, 1.0, 32, 4, (0,)), Crate(2, 1, 1.0, 32, 4, (0,))],
        [Crate(1, 1, 1.0, 32, 4, (0,)), Crate(2, 1, 1.0, 32, 32, (0,))],
        [Crate(n + 1, n, 1.0, 32, 4, (0,)) for n in range(MAX_DEPOSITS + 1)],
    ],
)
def test_a_manifest_that_asks_for_more_memory_than_deposits_need_is_refused(crates):
    with pytest.raises(ProtocolError):
        depot.check(Manifest(b"", 1, tuple(crates), {}), 4, 1 << 30)


def test_a_commit_gets_just_the_offers_that_it_names_or_none():
    held, slots = Deposits(), events.Slots(5, 2, 4)
    given = events.Contribute(0, 1.0, b"", slots=slots, tickets=(1, 0))
    held.put(first := Deposit(5, 1.0, b"abcd", ticket=1))
    held.put(Deposit(6, 1.0, b"late", ticket=2))
    assert held.draw(given) == replace(given, offers=(first, None))
    held.put(Deposit(5, 1.0, b"abcd", ticket=3))
    assert held.draw(given) == replace(given, offers=(None, None), flaw=events.Flaw.DECLARED)


@pytest.mark.parametrize("count", [1, 13])
def test_sums_of_deposits_are_exact_though_members_revise_abstain_and_die(
    tmp_path, monkeypatch, count
):
    begin, plans = exchanger.Exchanger._begin, set()

    def note(self, exchange):
        plan = exchange.plan
        plans.update([(plan.round, plan.is_hopeful)] if plan.offer_bytes else [])
        begin(self, exchange)

    async def story(group, workers):
        deposit_ahead(workers[0], lambda step: 1, count)
        deposit_ahead(workers[1], lambda step: 2 if step % 4 else 99, count)
        deposit_ahead(workers[2], lambda step: 3 if step % 3 else None, count)
        deposit_ahead(workers[3], lambda step: 4, count)
        deposit_ahead(workers[4], lambda step: 5, count)
        await group.until(lambda: sum(is_hopeful for _, is_hopeful in plans) > 8)
        workers[3].kill()
        for _ in range(3):
            await group.train([*workers[:3], workers[4]])

    monkeypatch.setattr(exchanger.Exchanger, "_begin", note)
    play(tmp_path, story)


def test_a_member_takes_its_stripes_after_their_step_was_decided(tmp_path, monkeypatch):
    collect, append = SumJob.collect, LogReplica._append
    shares, late, copied, until = stripes.shares, set(), [], {}

    async def story(group, workers):
        def held(job):
            own, now, step = workers[4], time.monotonic(), job.slot // 13
            if job.exchange.me.name == "w5" and "w5" not in job.exchange.owners:
                is_decided = max(each.step for each in workers) > step
                is_due = step <= own.step
                if not (is_decided or (is_due and now > until.setdefault(job, now + 0.5))):
                    asyncio.get_running_loop().call_later(0.01, ring, own)
                    return 0
                late.update([step] * is_decided)
            return collect(job)

        def ring(worker):
            with contextlib.suppress(OSError):
                worker.service._bell[0].send(b".", socket.MSG_DONTWAIT)

        def noted(replica, record, payload, view):
            summed = replica._context.summed
            if replica._context.me.name == "w5" and view.step - 1 in late and payload:
                copied.append(not summed or payload is not summed.payload)
            append(replica, record, payload, view)

        for worker in workers:
            deposit_ahead(worker, lambda _, number=worker.number: number)
        monkeypatch.setattr(SumJob, "collect", held)
        monkeypatch.setattr(LogReplica, "_append", noted)
        await group.until(lambda: copied.count(False) > 4)

    monkeypatch.setattr(stripes, "shares", lambda v, names, _: shares(v, {*names} - {"w5"}, {}))
    play(tmp_path, story)


async def await_sums_ahead(group, workers, monkeypatch):
    """Every worker deposits a step ahead. Ends once one's next total is whole before its plan."""
    for worker in workers:
        deposit_ahead(worker, lambda _, number=worker.number: number, 1)
    follow, found = Circulation.follow, []

    def noted(sums, exchange, *rest):
        job = sums.series.jobs.get(exchange.plan.first_slot)
        found.extend([job] if job and job.circuit.complete else [])
        return follow(sums, exchange, *rest)

    def unhurried(leader, round, ballot, next_record=Leader.next_record):
        is_early = round.attempts.plan and round.attempts.plan.ahead and round.attempts.age_s < 0.6
        return None if is_early else next_record(leader, round, ballot)

    monkeypatch.setattr(Leader, "next_record", unhurried)
    monkeypatch.setattr(Circulation, "follow", noted)
    await group.until(lambda: found)


def test_a_bit_that_flips_in_a_total_that_was_made_ahead_reaches_no_state(tmp_path, monkeypatch):
    ship, flipped = SumJob.ship, []

    def shipped(job):
        for stripe, _, _ in job.circuit._ships if job.slot not in job.exchange.plan.slots else ():
            if not (job.exchange.duties[stripe].parent or flipped):
                job.update[job.exchange.duties[stripe].start] ^= 1
                flipped.append(job.slot)
        return ship(job)

    async def story(group, workers):
        await await_sums_ahead(group, workers, monkeypatch)
        monkeypatch.setattr(SumJob, "ship", shipped)
        await group.until(lambda: flipped and workers[0].step > flipped[0] + 1)
        assert workers[0].steps[flipped[0] + 1].contributors

    play(tmp_path, story)


def test_new_streams_carry_what_the_last_had_lost_of_the_sums_ahead(tmp_path, monkeypatch):
    ship, prune, placed = Outbound.ship, exchanger.Exchanger._prune, Lookahead.placed
    lost, series = {}, set()

    async def story(group, workers):
        own = workers[1].service._exchanger

        def lose(outbound, shard, data, weight, sink=0):
            wires = own._sums.wiring.outbound.values() if own._sums else ()
            offset = next((offset for each, offset in wires if each is outbound), None)
            stop = None if offset is None else offset + own._sums.series.exchange.plan.slots.stop
            if stop is not None and sink >= stop and lost.keys() <= {outbound}:
                lost.setdefault(outbound, sink - offset)
            else:
                ship(outbound, shard, data, weight, sink)

        def noted(lookahead, plan, thin):
            series.add((plan := placed(lookahead, plan, thin)).series)
            return plan

        def pruned(streams, exchange):
            streams._outbound = {to: o for to, o in streams._outbound.items() if o not in lost}
            prune(streams, exchange)

        await await_sums_ahead(group, workers, monkeypatch)
        monkeypatch.setattr(Outbound, "ship", lose)
        monkeypatch.setattr(exchanger.Exchanger, "_prune", pruned)
        monkeypatch.setattr(Lookahead, "placed", noted)
        for _ in range(20):  # A busy machine may end a series for another reason.
            lost.clear(), series.clear()
            await group.until(lambda: lost and workers[0].step > max(lost.values()))
            if len(series) == 1:
                return
        pytest.fail("the loss has ended the series each time")

    play(tmp_path, story)


@pytest.mark.parametrize("is_same_plan", [True, False])
def test_a_series_outlives_a_member_that_has_gone_from_the_view(
    tmp_path, monkeypatch, is_same_plan
):
    async def story(group, workers):
        await await_sums_ahead(group, workers, monkeypatch)
        own = workers[1].service._exchanger
        await group.until(lambda: own._exchange and own._exchange.plan.ahead)
        exchange, bell = own._exchange, socket.socketpair()
        host = types.SimpleNamespace(announce=lambda *_: None, on_headway=lambda *_: None)
        streams = exchanger.Exchanger(host, allocate, allocate, Traffic(), bell)
        streams.pursue(exchange)
        later = replace(exchange.plan, round=exchange.plan.round + 1)
        plan, alone = exchange.plan if is_same_plan else later, {exchange.me.name: exchange.me}
        monkeypatch.setattr(exchanger, "TELL_S", 0.0)
        try:
            streams.pursue(exchange._replace(plan=plan, members=alone, peers={}))
            streams.tick()
            assert streams._total.exchange.plan is plan
        finally:
            streams.close()
            for end in bell:
                end.close()

    play(tmp_path, story)


def test_a_newcomer_enters_a_series_and_counts_from_its_first_slot(tmp_path, monkeypatch):
    plan = CellPlanner.plan
    monkeypatch.setattr(lookahead, "_FEW_SLOTS", 0)
    monkeypatch.setattr(lookahead, "_slots_ahead", lambda *_: 2)

    def planned(planner, view, names, *rest):
        return plan(planner, view, [name for name in names if int(name[1:]) < 6], *rest)

    def deferrals(worker):
        return [each for each in worker.got(events.Deferred) if not each.excused]

    def add(group, source):
        (newcomer := group.add()).follow(source)
        (submit := newcomer.service.submit)(events.Admit())
        deposit_ahead(newcomer, lambda _: newcomer.number, 1)
        offer = newcomer.service.submit

        def commit(given):
            if given.step >= max((each.slot for each in deferrals(newcomer)), default=0):
                return offer(given)
            slots, flaw = events.Slots(given.step, 1, 4 * VALUES, 1), events.Flaw.DECLARED
            return submit(replace(given, payload=b"", flaw=flaw, slots=slots, tickets=(0,)))

        def after_the_plan(command):
            if isinstance(command, events.Contribute):
                return asyncio.get_running_loop().call_later(0.2, commit, command)
            return submit(command)

        newcomer.service.submit = after_the_plan
        return newcomer

    async def story(group, workers):
        await await_sums_ahead(group, workers, monkeypatch)
        for _ in range(8):  # A busy machine may end a series for another reason.
            workers.append(newcomer := add(group, workers[0]))
            await group.train(workers)
            if deferrals(newcomer):
                return
        pytest.fail("each newcomer has ended the series")

    monkeypatch.setattr(CellPlanner, "plan", planned)
    play(tmp_path, story)


def test_a_sender_that_misses_a_plan_loses_no_stripe_of_the_next_series(tmp_path, monkeypatch):
    """Its receivers have opened the missed plan's sinks, and take no lower number again."""
    begin, follow, placed = exchanger.Exchanger._begin, Attempts.follow, Lookahead.placed
    missed, began, made = [], [], []

    def without_one(attempts, plan, contribution):
        if attempts._context.me.name != "w4" or plan not in missed:
            follow(attempts, plan, contribution)

    def noted(streams, exchange):
        began.append((exchange.me.name, exchange.plan))
        begin(streams, exchange)

    def once(lookahead, plan, thin):
        made.append(plan := placed(lookahead, plan, thin))
        missed.extend([plan] if plan.ahead and not missed else [])
        return plan

    def revise(remedies, round, plan, *_, revise=Remedies.revise):
        is_followed = sum(each == plan for _, each in began) >= 4
        return (plan in missed and is_followed) or revise(remedies, round, plan, *_)

    async def story(group, workers):
        await await_sums_ahead(group, workers, monkeypatch)
        receivers = [each.service._exchanger for each in workers if each.number != 4]
        before = {each: each._inbound.get("w4") for each in receivers}
        monkeypatch.setattr(Attempts, "follow", without_one)
        monkeypatch.setattr(exchanger.Exchanger, "_begin", noted)
        monkeypatch.setattr(Lookahead, "placed", once)
        monkeypatch.setattr(Remedies, "revise", revise)
        await group.until(lambda: missed and made[-1].round > missed[0].round)
        pairs = [(old, each._inbound["w4"]) for each, old in before.items() if old]
        assert pairs and all(new is old or new.key != old.key for old, new in pairs)

    play(tmp_path, story)
