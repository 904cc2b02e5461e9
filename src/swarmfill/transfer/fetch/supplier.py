"""What the planner knows of one donor: its flow, what it holds and owes, and its next order."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.bulk.earliest_finish import ArrivalLine
from swarmfill.bulk.flow import Flow, Intake, Reading
from swarmfill.transfer import wire
from swarmfill.transfer.fetch.ledger import Draft, Ledger
from swarmfill.transfer.fetch.steps import Position

COVER_S = 0.7
"""Orders run up to so far ahead of the link. A donor copies nothing during `apply`, and the joiner
orders nothing while its program holds the interpreter's lock, as it does to load a library."""
_SLOW_RATE = 20e6
_SITE_S = 0.0015
_STUCK_S = 0.03
_UNREAD_S = 1.0
"""A joiner that is short of cores still reads all that a socket can hold in this time."""
_tickets = itertools.count()


class Offer(NamedTuple):
    """One donor, as it is now."""

    reading: Reading
    position: Position | None
    """None if it has yet to answer. Orders follow the `Open` at once, to save a round trip."""
    share: int
    """The shards of its pool that are this joiner's fair share."""
    joiners: int = 1
    most_shards: int = 0
    """How many its pool can be made to hold."""
    peer: bool = False
    """It is another joiner, or was one until lately."""
    near_peer: bool = False
    queued: bool = False
    """It is a lone founder, and others have their turn."""


class Supplier:
    def __init__(self, name: str, offer: Offer, intake: Intake, ledger: Ledger) -> None:
        self.name, self.offer, self._ledger = name, offer, ledger
        self.flow, self._intake = Flow(offer.reading, intake), intake
        self.queue: dict[int, Draft] = {}
        """The shards that it has been ordered to send. They may be on their way."""
        self.planned: dict[int, Draft] = {}
        """The shards that it is to be ordered next. They can still be moved at no cost."""
        self.holds: set[int] = set()
        self.held: frozenset[int] = frozenset()
        """If it is a peer: the part groups that it has, in some version."""
        self.claims: frozenset[int] = frozenset()
        """The part groups that it is importing. Both sets omit any too large for its pool."""
        self._noted: Position | None = None
        self._fitting: frozenset[int] = frozenset()
        self.asked: dict[int, tuple[Draft, Sequence[int]]] = {}
        """By ticket: the takes that it has yet to answer."""
        self.awaited, self.wait_s = dict[Draft, None](), 0.0
        """The drafts whose step it has yet to reach, and how soon it should."""
        self.owed_bytes = 0
        """The bytes that are queued or planned for this donor."""
        self.due_bytes = 0
        """The queued bytes that the donor can send now."""
        self._waiting_bytes = 0
        """The queued bytes that are of a step which the donor has yet to reach."""
        self.share_bytes = 0
        """What the earliest-finish rule gives it of all that is missing."""
        self.ahead_bytes = self.rests_until = 0.0
        self._stalls, self._due_at, self._overdue_s = 0, math.inf, 0.0
        self._ordered_blind = self._was_idle = False
        self._lags = False
        """Whether it stays at an earlier step, and so can give only part groups untouched since."""
        self._stuck: dict[tuple[int, int], tuple[float, int, int]] = {}
        """The partly received shards, keyed by number and missing bytes.

        Each has the time and the link's byte count when it last moved, and its number of retries.
        """
        self._takes: dict[Draft, list[int]] = {}
        self._drops, self._recalls, self._sends = set[int](), list[int](), dict[int, Draft]()

    @property
    def stalled(self) -> bool:
        """Whether it has owed shards for a while, with no sign of sending them."""
        return self.flow.mute or bool(self._stalls and self.flow.young)

    @property
    def all_room(self) -> int:
        """How many shards the donor's pool can hold for this joiner, counting those it holds."""
        return self.offer.position.room if self.offer.position else self.offer.share

    @property
    def room(self) -> int:
        return self.all_room - len(self.holds)

    @property
    def fair_room(self) -> int:
        return min(self.room, self.offer.share - len(self.holds))

    @property
    def appetite_bytes(self) -> float:
        """How much more it should be ordered to keep its link full."""
        return self.ahead_bytes - self.due_bytes - self._waiting_bytes / 2

    @property
    def is_hungry(self) -> bool:
        """Whether to order more. A small shortfall is ignored, so that there are fewer orders."""
        return self.appetite_bytes > self.flow.window_bytes / 5

    @property
    def is_sending(self) -> bool:
        """Whether it has orders that wait for no step."""
        return any(each not in self.awaited for each in self.queue.values())

    @property
    def awaited_bytes(self) -> int:
        """How much more may come before it needs new orders."""
        flow, due_bytes = self.flow, self.due_bytes if self.is_sending else self._waiting_bytes
        window_part = flow.window_bytes / (8 if flow.meter.ramping else 6)
        apply_s = self.offer.position.apply_s if self.offer.position else 0.0
        spare_bytes = window_part + max(0, due_bytes - flow.window_bytes - flow.rate * apply_s) / 3
        # It may be short of room, and must then be given more before it runs dry.
        return round(min(spare_bytes, max(due_bytes / 2, min(due_bytes, 4 * BLOCK_BYTES))))

    @property
    def partial(self) -> bool:
        """Whether it holds only some of the parts, as a joiner or a damaged worker does."""
        return bool(self.offer.position and self.offer.position.lacking is not None)

    @property
    def complete(self) -> bool:
        """Whether it can give any part group that is still wanted."""
        lacking = self.offer.position.lacking if self.offer.position else None
        return not (self._lags or any(map(self._ledger.left.__getitem__, lacking or ())))

    def covers(self, part_group: int) -> bool:
        """Whether it is a peer that has this part group, or soon will."""
        return part_group in self.held or part_group in self.claims

    @property
    def fills_inlet(self) -> bool:
        """Whether the joiner's own link seems to limit this donor. Within a site it always does."""
        position = self.offer.position
        return self.flow.reading.rtt_s < _SITE_S or bool(position and position.deep_queue)

    @property
    def delay_s(self) -> float:
        """The delay before its queued bytes flow. No new order arrives within a round trip."""
        flow = self.flow
        return max(flow.delay_s, flow.reading.rtt_s - self.due_bytes / flow.rate)

    def finish_s(self, more_bytes: int = 0) -> float:
        """When so much more would have come, if it were ordered now."""
        return self.delay_s + (self.owed_bytes + more_bytes) / self.flow.rate

    def end_s(self, less_bytes: int = 0) -> float:
        """When what it owes should have come, if all goes as well as can be hoped."""
        rate = self.flow.hoped_rate
        end_s = max(self.flow.delay_s, self.wait_s) + (self.owed_bytes - less_bytes) / rate
        return max(end_s, 2 * self._overdue_s)

    def line(self, now: float, step: int, room: int = 0) -> ArrivalLine:
        """The delay and the cost per shard of ordering further shards of that step."""
        position, flow = self.offer.position, self.flow
        wait_s = flow.reading.rtt_s + position.wait_s(now, step) if position else 0.0
        return ArrivalLine(
            max(self.finish_s(), wait_s), self._ledger.shape.shard_bytes / flow.rate, room
        )

    def arrival_s(self, now: float, draft: Draft, shard: int) -> float:
        return self.line(now, draft.least).delay_s + self._ledger.left[shard] / self.flow.rate

    def extent(self, share: int) -> int:
        """How many shards of a part group it should hold. On a slow link, spares cost little."""
        spare = self.fair_room // 2 if self.flow.rate < _SLOW_RATE and self.fair_room > 16 else 0
        return max(share, min(2 * share + bool(share), self.fair_room), spare)

    def is_able(self, now: float) -> bool:
        """Whether the donor may be given new work.

        One that is behind and not stepping, as peers often are, would hold the joiner back, unless
        it has some of the versions that are still wanted.
        """
        position, ledger = self.offer.position, self._ledger
        self._lags = False
        if position and position.step < ledger.step and not position.is_stepping(now):
            wanted = (ledger.versions[each] for each in (*ledger.free, *ledger.drafts))
            self._lags = any(version <= position.step for version in wanted)
            return self.rests_until <= now and self._lags
        return self.rests_until <= now

    def has(self, shards: Sequence[int]) -> bool:
        """Whether the donor holds these shards, which must all be of one part group."""
        if not (position := self.offer.position):
            return True
        ledger = self._ledger
        if self._lags and position.step < ledger.versions[ledger.shape.owners[shards[0]]]:
            return False
        return not position.lacking or position.lacking.isdisjoint(shards)

    def observe(self, now: float, offer: Offer, held: bool, finish_s: float) -> None:
        """Takes the donor's latest readings. Silence is ignored while the pull is `held` here."""
        flow, left, position = self.flow, self._ledger.left.__getitem__, offer.position
        broke, self.offer = offer.reading.breaks > flow.reading.breaks, offer
        if offer.peer and position and position is not self._noted:
            self._note_holdings(position)
        is_idle = not (self.holds or self.owed_bytes or self.rests_until)
        if offer.peer and is_idle and self._was_idle and offer.reading == flow.reading:
            flow.meter.skip(now)  # Most of a swarm's peers are so at any time.
            return
        self._was_idle = is_idle
        self.awaited, self.wait_s = {}, 0.0
        for draft, shards in self.asked.values():
            owed = (draft in (self.queue.get(n), self.planned.get(n)) for n in shards)
            if position and draft.least > position.step and any(owed):
                self.awaited[draft] = None
                self.wait_s = max(self.wait_s, position.wait_s(now, draft.least))
        was_idle, ordered_bytes = not self.due_bytes, sum(map(left, self.queue))
        self._waiting_bytes = sum(left(n) for n, each in self.queue.items() if each in self.awaited)
        self.due_bytes = ordered_bytes - self._waiting_bytes
        self.owed_bytes = ordered_bytes + sum(map(left, self.planned))
        if self.due_bytes and (was_idle or held):
            flow.expect(now - flow.reading.rtt_s / 2)
        flow.observe(now, offer.reading, self.due_bytes > 0 and not held)
        if offer.peer and not self.owed_bytes:
            flow.overlook_dip()
        # The last blocks are often behind a lost packet, which no rate foretells.
        self._due_at = min(self._due_at, now + 1.25 * self.finish_s() + self.wait_s)
        if held or flow.young or not self.queue:
            self._due_at = math.inf
        self._overdue_s = now - self._due_at
        gap_s = position.gap_s(now) if position else 0.0
        cover_s = min(flow.meter.busy_s / 2, max(finish_s / 4, gap_s))
        cover_s = min(cover_s + self._intake.late_s, COVER_S)
        self.ahead_bytes = flow.window_bytes
        if not flow.young:
            self.ahead_bytes += flow.rate * cover_s
        if flow.mute and self.rests_until <= now:
            # A congested one recovers. If it is still mute, a stream may have swallowed blocks.
            self.rests_until = now + flow.meter.silent_s * 2 ** min(self._stalls, 4)
            self._stalls, broke = self._stalls + 1, broke or self._stalls > 0
        elif 0 < self.rests_until <= now and not self.queue:
            self.rests_until = 0.0
            flow.forget()
        if broke:
            flow.write_off()
            self._sends |= self.queue
        if not (held or flow.young):
            self._rescue(now)

    def _note_holdings(self, position: Position) -> None:
        before, self._noted, shape = self._noted, position, self._ledger.shape
        fitting = shape.fitting(self.offer.most_shards)
        if not (before and before.lacking is position.lacking and fitting is self._fitting):
            lacking, self._fitting = position.lacking or (), fitting
            self.held = frozenset([n for n in fitting if shape.shards[n].start not in lacking])
        self.claims = position.claims & fitting

    def _rescue(self, now: float) -> None:
        """Orders stuck shards again. A stream that lost packets may sit on a few blocks."""
        flow, left, sizes = self.flow, self._ledger.left, self._ledger.shape.sizes
        before, self._stuck, come = self._stuck, {}, flow.reading.received_bytes
        turn_bytes, rtt_s = 2 * flow.told.width * BLOCK_BYTES, flow.reading.rtt_s
        unread_s = min(flow.reading.unread_s, _UNREAD_S)
        for shard in (n for n in self.queue if 0 < left[n] < sizes[n]):
            since, come_then, tries = before.get((shard, left[shard]), (now, come, 0))
            # If all its streams stall, or its link is slow, they are more likely just late.
            passed = come - come_then > turn_bytes + flow.rate * rtt_s or len(self.queue) < 4
            patience_s = _STUCK_S + 1.5 * rtt_s + (turn_bytes + 10 * left[shard]) / flow.rate
            if passed and now - since > patience_s * 2**tries + unread_s:
                self._sends[shard], since, come_then = self.queue[shard], now, come
                tries += 1
            self._stuck[shard, left[shard]] = since, come_then, tries

    def hold(self, draft: Draft, shards: Iterable[int]) -> None:
        if new := [each for each in shards if each not in self.holds]:
            self.holds.update(new)
            self._drops.difference_update(new)
            self._takes.setdefault(draft, []).extend(new)

    def drop(self, shards: Iterable[int], keep: bool = False) -> list[int]:
        """Cancels these shards, and frees them unless `keep`. Returns those that it owed."""
        gone = self.holds.intersection(shards)
        if not keep:
            self.holds -= gone
            self._drops |= gone
        return [each for each in sorted(gone) if self.pop(each)]

    def assign(self, draft: Draft, shard: int) -> None:
        self.hold(draft, [shard])
        self.planned[shard] = draft
        self.owed_bytes += self._ledger.left[shard]

    def push(self, now: float, shard: int) -> None:
        """Orders a planned shard."""
        ledger, draft = self._ledger, self.planned.pop(shard)
        if not self.due_bytes:
            self.flow.expect(now)
        self.queue[shard] = self._sends[shard] = draft
        self.due_bytes += ledger.left[shard]
        self._due_at, self._overdue_s = math.inf, 0.0
        ledger.sources[draft.part_group] |= {self.name}
        if self.partial:
            ledger.relayed.add(draft.part_group)

    def pop(self, shard: int) -> bool:
        left = self._ledger.left[shard]
        if draft := self.queue.pop(shard, None):
            if draft not in self.awaited:
                self.due_bytes -= left
            if not self._sends.pop(shard, None) and left:
                self._recalls.append(shard)
        elif not self.planned.pop(shard, None):
            return False
        self.owed_bytes -= left
        return True

    def order(self, sink: int, kept: bool, theirs: Mapping[int, bytes] | None) -> wire.Order | None:
        """Collects the changes since the last order into one message, if any are worth sending.

        `theirs` has the hashes of the joiner's own blocks. While it is None, the donor is asked to
        copy shards but not to send them.
        """
        if not (self.queue or self._takes or self._sends or self._recalls or self._drops):
            return None
        turns = {n: at for at, n in enumerate(self.queue | self.planned)} if self._takes else {}
        takes = tuple(filter(None, (self._take(*t, kept, turns) for t in self._takes.items())))
        sends: tuple[tuple[int, int, bytes], ...] = ()
        if theirs is not None:
            have = self._ledger.have
            sends = tuple(
                (n, d.version, have(n, theirs.get(n, b""))) for n, d in self._sends.items()
            )
            self._sends = {}
        steering, self._takes = self.flow.steering(), {}
        freed = len(self._drops) > (self.offer.share // 8 if self.queue else 0)
        blind = self.offer.position is None
        steers = self.queue and (self.flow.is_news(steering) or blind != self._ordered_blind)
        if not (takes or sends or self._recalls or freed or steers):
            return None
        drops, recalls = tuple(sorted(self._drops)), tuple(self._recalls)
        self.flow.told, self._drops, self._recalls = steering, set(), []
        self._ordered_blind, layout = blind, self._ledger.shape.layout
        return wire.Order(sink, layout, steering, takes, drops, recalls, sends, blind)

    def pause(self, sink: int) -> wire.Order | None:
        """Stops its streams until the next order."""
        if not (self.queue and self.flow.told.window_bytes):
            return None
        self.flow.told = self.flow.told._replace(window_bytes=0)
        return wire.Order(sink, self._ledger.shape.layout, self.flow.told)

    def _take(
        self, draft: Draft, wanted: list[int], kept: bool, turns: Mapping[int, int]
    ) -> wire.Take | None:
        """Builds the request to copy these shards, in the order in which they will be sent."""
        held = self.holds.intersection(wanted)
        if not held or self._ledger.drafts.get(draft.part_group) is not draft:
            return None
        shards = sorted(held, key=lambda each: turns.get(each, len(turns) + each))
        self.asked[ticket := next(_tickets) % (1 << 32)] = draft, shards
        exact = draft.step is not None
        step = draft.least if draft.step is None else draft.step
        return wire.Take(ticket, tuple(shards), step, exact, kept, draft.part_group)
