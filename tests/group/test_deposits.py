"""Deposits: where they go, what an owner keeps of them, and their sums on real streams."""

import asyncio
import random
import time

import numpy as np
import pytest
from msgspec.structs import replace

from swarmfill.errors import ProtocolError
from swarmfill.group import bits, events, tree
from swarmfill.group.allreduce import depot, stripes
from swarmfill.group.allreduce.deposits import Consignment
from swarmfill.group.allreduce.depot import Stock
from swarmfill.group.events import MAX_DEPOSITS, Deposit
from swarmfill.group.exchange import Dispatch, Routes
from swarmfill.group.io import exchanger
from swarmfill.group.log.records import Member, genesis
from swarmfill.group.messages import Crate, Manifest, StripePlan
from swarmfill.group.paxos.acceptor import LogReplica
from swarmfill.group.slots import Deposits
from tests.group.striped import VALUES, play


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
        dispatch = Dispatch(b"run", me, Routes(32, 4, {}, False), held.deposits(None))
        sent += consignment.update(dispatch, owned)[0]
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


def deposit_ahead(worker, guess, count=13):
    """With each gradient it deposits the next, with the values that it would `guess`, or none."""
    submit, held, tickets = worker.service.submit, {}, {}

    def put(step, value):
        for slot in range(count * step, count * step + count):
            # Not all of 13 fit beside the present step's, and then no owner begins ahead.
            if held.get(slot) != value and (
                value is None or len(held) < MAX_DEPOSITS or slot in held
            ):
                values = b"" if value is None else np.full(VALUES // count, value, "f").tobytes()
                held.pop(slot, None)
                held.update({} if value is None else {slot: value})
                tickets[slot] = max(tickets.values(), default=0) + 1
                submit(Deposit(slot, worker.number, values, ticket=tickets[slot]))

    def drawn(command):
        if not isinstance(command, events.Contribute):
            return submit(command)
        for step in {slot // count for slot in held} - {command.step}:
            put(step, None)
        put(command.step, worker.number)
        slots = events.Slots(count * command.step, count, 4 * VALUES // count)
        named = tuple(tickets[slot] for slot in slots.numbers)
        submit(replace(command, payload=b"", slots=slots, tickets=named, period_s=1.0))
        return put(command.step + 1, guess(command.step + 1))

    worker.service.submit = drawn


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
    connect, append = exchanger.Exchanger._connect, LogReplica._append
    shares, late, copied = stripes.shares, set(), []

    async def story(group, workers):
        def once_decided(self, job, sender, until):
            is_decided = max(each.step for each in workers) > job.exchange.step
            if not is_decided and time.monotonic() < until:
                asyncio.get_running_loop().call_later(0.01, once_decided, self, job, sender, until)
            elif job is self._total:
                late.update([job.exchange.step] * is_decided)
                connect(self, job, sender)

        def held(self, job, sender):
            is_held = job.exchange.me.name == "w5" and "w5" not in job.exchange.owners
            once_decided(self, job, sender, time.monotonic() + 0.5 * is_held)

        def noted(replica, record, payload, view):
            summed = replica._context.summed
            if replica._context.me.name == "w5" and view.step - 1 in late and payload:
                copied.append(not summed or payload is not summed.payload)
            append(replica, record, payload, view)

        for worker in workers:
            deposit_ahead(worker, lambda _, number=worker.number: number)
        monkeypatch.setattr(exchanger.Exchanger, "_connect", held)
        monkeypatch.setattr(LogReplica, "_append", noted)
        await group.until(lambda: copied.count(False) > 4)

    monkeypatch.setattr(stripes, "shares", lambda v, names, _: shares(v, {*names} - {"w5"}, {}))
    play(tmp_path, story)
