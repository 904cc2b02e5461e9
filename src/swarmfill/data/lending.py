"""The sampler under DiLoCo: each worker gets a lease of batches, and reports its progress.

`Lender` is the replicated side, and runs in `apply`. `Borrower` is one trainer's side.
"""

from __future__ import annotations

import contextlib
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from swarmfill.data import batch_notes, ledger, parts, spans
from swarmfill.data.batch_notes import Note
from swarmfill.data.dealing import Deal
from swarmfill.data.hands import Screen, trusting
from swarmfill.data.leases import Account, Lease, Origin
from swarmfill.data.ledger import Ledger
from swarmfill.data.pool import BatchPool
from swarmfill.data.quarantine import is_watched
from swarmfill.data.sampler import Sampler
from swarmfill.data.settling import Settlement
from swarmfill.data.spans import Span
from swarmfill.data.supply import dealt_in
from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.updates.results import Update

_FULL_BYTES = MAX_NOTE_BYTES // 4
"""Of notes. One more of the longest still fits a report."""


class Report(NamedTuple):
    lease: int = -1
    reached: int = 0
    """How many batches of the lease the worker has been through."""
    notes: bytes = b""
    """For those that it did not train on."""
    stuck_on: int = -1
    """The start of the batch over which its trainer is taking far too long."""


class Carried(NamedTuple):
    """What a step of streaming DiLoCo has carried."""

    parts: int
    offered: Mapping[int, Mapping[str, int]]
    """For each part that has synced, how many batches of each worker's lease its offer held."""


def staying(update: Update) -> set[str]:
    """The workers that had a rank in this step, and have not gone."""
    return {*update.contributors, *update.nonfinite, *update.absent} - {*update.departed}


class Lender:
    def __init__(self, sampler: Sampler) -> None:
        self._sampler = sampler
        self._open: tuple[BatchPool, Ledger] | None = None
        self._closed: Ledger | None = None
        """As it last wrote it, so that it need not be parsed again."""

    @property
    def holders(self) -> Collection[str]:
        return list(self._sampler.state["leases"])

    def lease(self, name: str) -> Lease:
        if name not in (state := dict(self._sampler.state))["leases"]:
            return Lease()
        account = ledger.one(state, name)
        return Lease(account.number, account.first, tuple(account.ahead()), Origin(state))

    def used(self) -> int:
        """How many samples have been trained on or given up, in all epochs."""
        state = dict(self._sampler.state)
        waiting = (*state["returned"], *state["quarantine"], *state["aside"], *state["dormant"])
        ahead: int = sum(map(spans.samples_in, waiting)) + state["lent"]
        return max(dealt_in(state) - ahead, 0)

    def could_take(self, idle: Collection[str], holder: Account) -> bool:
        """Whether any of those workers may read a batch that the holder's lease would give back."""
        catalog, names = self._sampler.order.catalog, tuple(idle)
        streams = {catalog.stream_of(span.start) for span in holder.spans} or {0}
        return any(catalog.readers(stream, names) for stream in streams)

    def is_needed(self, name: str, idle: Collection[str]) -> bool:
        """Whether that worker has batches to come, and none that those others may read."""
        if name not in (state := dict(self._sampler.state))["leases"]:
            return False
        account = ledger.one(state, name)
        return bool(account.ahead()) and not self.could_take(idle, account)

    def lapsed(self, update: Update) -> set[str]:
        """The holders that have gone, or are not of this run."""
        return set(self.holders) - staying(update)

    @contextlib.contextmanager
    def changing(self) -> Iterator[tuple[BatchPool, Ledger]]:
        """Reads the state, and writes it at the end. Calls inside share that work."""
        if self._open:
            yield self._open
            return
        state, pool = self._sampler.state, self._sampler.open_pool()
        closed, self._closed = self._closed, None
        accounts = closed if closed is not None and closed.is_of(state) else Ledger(state)
        self._open = pool, accounts
        try:
            yield self._open
        finally:
            self._open = None
        noted = _watched(accounts)
        values, plain = accounts.close()
        self._closed = accounts
        pool.commit(noted, plain, values)

    def settle(
        self,
        update: Update,
        reports: Mapping[str, Report],
        *,
        ending: Collection[str] = (),
        hung: Collection[str] = (),
        failed: Collection[str] = (),
        ruined: Collection[str] = (),
        held: Mapping[str, float] | None = None,
        doubted: Collection[str] = (),
        sync: Carried | None = None,
    ) -> None:
        """Marks what was reported as trained on, unless its worker has `failed`.

        The leases of `ending` are taken back, and so are those that have lapsed. What a worker
        held when it died or `hung` may be to blame, and so may the unsent batches of one that has
        `ruined` its weights. Those of the `held` are not, and are marked with their offers' sizes.
        No failure counts on those, nor on the `doubted`, which are still held back from earlier.
        """
        held, failed = held or {}, set(failed)
        ending, doubted = {*ending, *held, *self.lapsed(update)}, {*doubted, *held}
        silent = {*hung, *update.absent, *update.departed}
        with self.changing() as (pool, accounts):
            settlement, banned = self._sampler.settlement(pool, update), pool.banned
            settlement.held = doubted
            absent = dict.fromkeys(name for name in pool.health.absent if name in silent)
            advanced, unusual = list[str](), {*ending, *failed}
            for offered in sync.offered.values() if sync else ():
                unusual.update(name for name in reports if not offered.get(name))
            for name in list(accounts):
                report, believed = reports.get(name), name not in doubted
                if not (report or name in ending):
                    continue
                if report and not report.notes and name not in unusual:
                    has_any = accounts.advance(name, report.lease, report.reached, bool(sync))
                    if has_any and believed:
                        pool.health.note_success(name)
                    if has_any is not None:
                        advanced.append(name)
                        continue
                account = accounts[name]
                if is_current := report is not None and report.lease == account.number:
                    assert report
                    failure = Note(faulty=False) if name in failed else None
                    _take_report(pool, settlement, name, account, report, failure, believed)
                    if sync:
                        account.carried = account.carried or [0] * sync.parts
                        for part, offered in sync.offered.items():
                            account.carry(part, offered.get(name, 0))
                if name not in ending:
                    account.forget_used()
                    continue
                unsent, ahead = accounts.pop(name).uncarried(), account.ahead()
                if pool.health.note_lease_ended(name, account.first, spans.total(ahead)):
                    settlement.young.append(name)
                if name in held and not sync:
                    unsent = account.reported()
                if name in ruined:
                    settlement.tried(name, unsent, {}, Note(faulty=False), believed=believed)
                elif name in held:
                    settlement.held_back(name, unsent, held[name])
                else:
                    pool.put(unsent)
                if report and report.stuck_on >= 0:
                    ahead = _with_overrun(ahead, report.stuck_on)
                if name in silent:
                    absent[name] = None
                    suspects, rest = _suspects(
                        pool, ahead, update, name, is_current and name in hung
                    )
                    settlement.unheard(name, spans.joined(suspects, pool.lap_stop))
                    pool.put(rest)
                else:
                    pool.put(ahead)
            for part, offered in sync.offered.items() if sync else ():
                accounts.carry(part, advanced, offered)
            _count_deaths(settlement, accounts, absent, hung)
            if update.departed or pool.banned != banned:
                alone = update.size - len(update.departed) == 1
                _end_dangerous_leases(pool, accounts, pool.banned - banned, alone)

    def adopt(self, name: str, lease: int, reached: int, unused: Collection[int]) -> None:
        """That worker's own weights become the group's, with all that it had trained on.

        It had been through so many batches of that lease, but for those at the `unused` places.
        """
        if self.lease(name).number != lease or lease < 0:
            return
        with self.changing() as (pool, accounts):
            ahead = (batch for span in accounts.pop(name).ahead() for batch in span.batches())
            pool.put(each for each in ahead if each.serial >= reached or each.serial in unused)

    def lend(
        self,
        update: Update,
        names: Collection[str],
        least: int,
        most: int,
        screen: Screen = trusting,
    ) -> None:
        """Each of them that holds fewer than `least` batches gets `most`, or a fair share.

        Under streaming a new lease begins with a fresh batch, which no part has carried. So the
        worker has something to offer in each sync, whichever batches follow.
        """
        with self.changing() as (pool, accounts):
            departed, wants, joiners = set(update.departed), {}, []
            is_streaming, counts = accounts.is_streaming, accounts.counts_ahead()
            for name in names:
                if name not in counts and name not in departed:
                    accounts.add(name, Account(update.step))
                    joiners += [name] if is_streaming else []
                if (count := counts.get(name, 0)) < least and name not in departed:
                    wants[name] = most - count
            pool.set_size(size := update.size - len(departed))
            if wants:
                pool.lead = max(pool.lead, len(accounts) * most)
                deal = Deal(pool, update, tuple(accounts), wants, screen, accounts.holds_suspects)
                pace = self._sampler.state["inner_steps"]
                with pool.dealing(
                    size, lambda: (accounts[n].ahead() + deal.of(n) for n in accounts)
                ):
                    hands = deal.hands(_watched(accounts), pace, joiners, most)
                for name, hand in hands.items():
                    accounts[name].add(hand)


def _watched(accounts: Ledger) -> list[Span]:
    return [span for noted in accounts.watched().values() for span in noted]


def _take_report(
    pool: BatchPool,
    settlement: Settlement,
    name: str,
    account: Account,
    report: Report,
    failure: Note | None,
    believed: bool,
) -> None:
    first, reached = account.first, min(report.reached, account.end)
    if reached <= first:
        return
    account.first = reached
    reported = account.spans[account.overlapping(first, reached)]
    if report.notes or failure or any(map(is_watched, reported)):
        share, notes = account.between(first, reached), batch_notes.decode_notes(report.notes)
        account.rewrite(
            first, reached, settlement.tried(name, share, notes, failure, believed=believed)
        )
    elif believed:
        pool.health.note_success(name)


def _with_overrun(ahead: Sequence[Span], start: int) -> list[Span]:
    batches = (batch for span in ahead for batch in span.batches())
    return [b.noting(overruns=b.record.overruns + 1) if b.start == start else b for b in batches]


def _suspects(
    pool: BatchPool, ahead: list[Span], update: Update, name: str, is_on_first: bool
) -> tuple[list[Span], list[Span]]:
    """The batches that a silent worker may be on, and the rest. A hang or a farewell names one."""
    if is_on_first:
        first, rest = spans.divided(ahead, (1, spans.total(ahead)))
        return first, rest
    if (seed := update.farewells.get(name)) is None:
        return ahead, []
    batches = [batch for span in ahead for batch in span.batches()] if seed >= 0 else []
    if not any(pool.order.seed(batch) == seed for batch in batches):
        return [], ahead
    named = [batch for batch in batches if pool.order.seed(batch) == seed]
    return named, [batch for batch in batches if batch not in named]


def _count_deaths(
    settlement: Settlement,
    accounts: Ledger,
    absent: Collection[str],
    hung: Collection[str],
) -> None:
    """A batch that is lent again may still be blamed for the death of its earlier holder."""
    noted = accounts.watched() if settlement.awaits_workers else {}
    places = [
        (accounts[name].spans, at)
        for name, own in noted.items()
        if any(span.record.missing for span in own)
        for at, span in enumerate(accounts[name].spans)
        if span.record.missing
    ]
    judged = settlement.finish(absent, hung, [held[at] for held, at in places])
    for (held, at), span in zip(places, judged, strict=True):
        held[at] = span


def _end_dangerous_leases(
    pool: BatchPool, accounts: Ledger, banned: frozenset[int], alone: bool
) -> None:
    """Ends each lease with a batch ahead that would not be dealt now. That costs only time."""
    out = (*pool.quarantine, *_watched(accounts))
    feared = [s for s in out if s.record.raised or (alone and s.record.spared)]
    samples = banned.union(*map(pool.order.samples, feared))
    for name, account in list(accounts.items()) if samples else ():
        ahead = account.ahead()
        if any(pool.order.find(span, samples) for span in ahead if alone or not span.record.raised):
            pool.put([*accounts.pop(name).uncarried(), *ahead])


class Borrower:
    """While it holds a lease, `Sampler.batch` gives that lease's batches. It needs no sampler."""

    def __init__(self, sampler: Sampler | None) -> None:
        self._sampler = sampler
        self.close()

    def close(self) -> None:
        self._lease, self.reached = Lease(), 0
        self._notes: dict[int, bytes] = {}
        if self._sampler:
            self._sampler.lease, self._sampler.in_hand = None, 0

    def holds(self, lease: Lease) -> bool:
        return lease.number == self._lease.number

    @property
    def in_hand(self) -> Span | None:
        return self._lease.batch(self.reached)

    @property
    def has_begun(self) -> bool:
        """Whether it has been through any batch of its lease."""
        return self.reached > 0

    def worth(self, batch: Span) -> float:
        """See `parts.worth`."""
        cuts = self._sampler.state["parts"] if self._sampler and batch.carried else ()
        return parts.worth(tuple(cuts), batch.mask) if len(cuts) > 1 else 1.0

    def take(self, lease: Lease, anew: bool = False) -> None:
        if anew or not self.holds(lease):
            self.reached, self._notes = lease.first, {}
        self._lease = lease
        self._notes = {at: note for at, note in self._notes.items() if at >= lease.first}
        if self._sampler:
            self._sampler.lease = lease._replace(source=Origin())  # It is sent to other ranks.
            self._sampler.in_hand = self.reached

    def put_back(self, faulty: bool, samples: Sequence[int] = ()) -> None:
        if self.in_hand:
            self._notes[self.reached] = Sampler.put_back(
                self.reached, faulty=faulty, samples=samples
            )

    def step(self) -> bool:
        """Moves past the batch in hand. False if there was none."""
        had_one = self.in_hand is not None
        self.reached += had_one
        if self._sampler:
            self._sampler.in_hand = self.reached
        return had_one

    @property
    def full(self) -> bool:
        """A report has no room for another batch that is put back."""
        return sum(map(len, self._notes.values())) > _FULL_BYTES

    @property
    def progress(self) -> tuple[int, int, list[int]]:
        """For `Lender.adopt`."""
        return self._lease.number, self.reached, list(self._notes)

    def own_state(self, name: str) -> dict[str, Any] | None:
        """The sampler's state if this trainer's weights, as they are, became the group's."""
        if not (state := self._lease.source.state):
            return None
        Lender(sampler := Sampler.of(state)).adopt(name, *self.progress)
        return sampler.state

    def report(self, room_bytes: int = _FULL_BYTES + batch_notes.LONGEST_BYTES) -> Report:
        """It stops before the first batch for whose note there is no room."""
        notes = b""
        for at, note in self._notes.items():
            if len(notes) > _FULL_BYTES or len(notes) + len(note) > room_bytes:
                return Report(self._lease.number, at, notes)
            notes += note
        return Report(self._lease.number, self.reached, notes)
