"""Who sends which blocks. Pure: readings and the time go in, orders come out.

Every call plans all that is missing by the earliest-finish rule, from the rates as they are now.
A donor is ordered only enough of its share to keep its link full, and what it would deliver after
everyone else has finished is recalled and given to them.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple, Protocol

from swarmfill.transfer import blocks
from swarmfill.transfer.blocks import BLOCK_BYTES, Run
from swarmfill.transfer.schedule import overlap
from swarmfill.transfer.schedule.donor_queue import (
    COLD_RTTS,
    FEW_STREAMS,
    Forecast,
    Supply,
    has_time,
)
from swarmfill.transfer.schedule.donor_queue import Reading as Reading
from swarmfill.transfer.schedule.earliest_finish import Line, water_fill
from swarmfill.transfer.schedule.rates import MUTE_S

MAX_RACED = 0.02
"""Once this share of the state has been raced, only a very late donor loses blocks in flight."""
_ENOUGH = 0.7
"""Of the members' rates. The fellows' rise once they have the joiner's link to themselves."""
_PROBE_BLOCKS = 2
_SURVEY_S = 0.04
_MAX_QUEUED_RUNS = 1024


class Order(NamedTuple):
    donor: int
    want: Sequence[Run]
    recall: Sequence[Run]
    width: int
    """How many of its streams are to send."""


class Planner(Protocol):
    def plan(self, now: float, readings: Mapping[int, Reading]) -> list[Order]:
        """Called every ms or two. A donor appears once it is pinned, and goes when it is lost."""


PlannerFactory = Callable[[bytearray, int], Planner]
"""Given the live table of blocks (0: missing) and the blocks in a shard. If verification rejects
blocks, a new planner is made for them."""


class EarliestFinish:
    def __init__(self, have: bytearray, shard_blocks: int = 1) -> None:
        self._have = have
        self._shard_blocks = shard_blocks
        self._taken = have.translate(b"\0" + b"\1" * 255)  # 0: missing, and in nobody's queue.
        self._donors: dict[int, Supply] = {}
        self._began: float | None = None
        self._surveyed_at = 0.0
        self._survey_due = False
        self._races_left = max(8, int(MAX_RACED * len(have)))
        self._stolen = bytearray(len(have))

    def plan(self, now: float, readings: Mapping[int, Reading]) -> list[Order]:
        self._began = now if self._began is None else self._began
        recalls = self._read(now, readings)
        missing = self._have.count(0)
        if not missing or not self._donors:
            return []
        forecasts = {key: donor.forecast(now) for key, donor in self._donors.items()}
        self._spare_members(recalls)
        shares, finish_s = self._share_out(forecasts, missing)
        free = missing - sum(donor.queued for donor in self._donors.values())
        targets, widths = {}, {}
        for key, donor in self._donors.items():
            window, widths[key] = donor.window(self._has_time(donor, missing))
            # While there is time, even the slowest has something to show a recovery with.
            probing = finish_s > 0.1 + 4 * COLD_RTTS * donor.reading.rtt_s
            floor = _PROBE_BLOCKS if probing and self._shard_blocks == 1 else 0
            # A dry donor's share may be of blocks that only others hold, so it has none.
            targets[key] = max(window if donor.dry else min(shares[key], window), floor)
        # A late donor keeps its blocks for as long as the others have enough else to do.
        if free < sum(max(0, targets[key] - self._donors[key].queued) for key in targets):
            for key, (delay_s, cost_s) in forecasts.items():
                donor = self._donors[key]
                if count := self._stealable(donor, now, delay_s, cost_s, finish_s):
                    recalls[key] += self._recall(donor, count, donor.elsewhere)
                    targets[key] = 0
        orders = []
        for key, donor in self._donors.items():
            want = self._top_up(donor, targets[key], now) if targets[key] > donor.queued else []
            if want or recalls[key]:
                donor.width = widths[key]
                orders.append(Order(key, want, recalls[key], donor.width))
        return orders if free > 0 else orders + self._race(now, forecasts)

    def _spare_members(self, recalls: dict[int, list[Run]]) -> None:
        """While fellows can do most of the work, a full NIC sends only what no fellow holds.

        It then has room for the steps, and the first joiners, whom nobody else can serve.
        """
        fellows_rate = members_rate = 0.0
        for donor in self._donors.values():
            if not donor.reading.fellow:
                members_rate += donor.meter.rate
            elif not donor.dry and donor.meter.silent_s < MUTE_S:
                fellows_rate += donor.meter.rate
        for key, donor in self._donors.items():
            wanted = donor.reading.saturated and donor.rare is not None
            spared = wanted and fellows_rate > _ENOUGH * members_rate > 0
            if spared and not donor.spared:
                recalls[key] += self._recall(donor, donor.queued - donor.in_flight)
            donor.spared = spared
            donor.dry &= donor.spared or donor.partial

    def _share_out(
        self, forecasts: Mapping[int, Forecast], missing: int
    ) -> tuple[dict[int, int], float]:
        """In blocks, among those who can take more; and when the last will arrive."""
        takers = [key for key, donor in self._donors.items() if not donor.dry] or list(forecasts)
        missing -= sum(donor.queued for key, donor in self._donors.items() if key not in takers)
        lines = [self._line(self._donors[key], *forecasts[key]) for key in takers]
        counts, finish_s = water_fill(lines, -(-max(missing, 1) // self._shard_blocks))
        return {
            key: n * self._shard_blocks for key, n in zip(takers, counts, strict=True)
        }, finish_s

    def _survey(self, now: float) -> None:
        """Works out who can stand in for whom, when some donors hold only a part."""
        count = len(self._have)
        partial = {
            key: donor.reading.held
            for key, donor in self._donors.items()
            if donor.reading.fellow or blocks.length(donor.reading.held) < count
        }
        wholes = len(self._donors) - len(partial)
        relayed = all(self._donors[key].reading.fellow for key in partial)
        for key, donor in self._donors.items():
            held, others, donor.rare = donor.reading.held, bytearray(count), None
            donor.choices, donor.elsewhere, donor.partial = held, None, key in partial
            if key in partial and wholes:
                continue
            for each in partial.keys() - {key}:
                blocks.mark(others, partial[each])
            if partial and wholes:
                rare = [run for within in held for run in blocks.zero_runs(others, *within)]
                donor.choices = [*rare, *held]
                donor.rare = rare if relayed else None
            donor.elsewhere = None if wholes > 1 else others
        if partial and not wholes:
            rates = {key: 1 / donor.forecast(now).cost_s for key, donor in self._donors.items()}
            for key, runs in overlap.choices(partial, rates, self._have).items():
                # A block that is being stored may yet fail its hash, so nothing is left out.
                self._donors[key].choices = [*runs, *partial[key]]
            self._survey_due = True

    def _has_time(self, donor: Supply, missing: int) -> bool:
        measured = [each.meter for each in self._donors.values() if not each.young]
        settled = not all(meter.ramping for meter in measured)
        return settled and has_time(
            donor.reading.rtt_s, missing * BLOCK_BYTES, [m.rate for m in measured]
        )

    def _stealable(
        self, donor: Supply, now: float, delay_s: float, cost_s: float, finish_s: float
    ) -> int:
        """How many of its blocks would come too late. Those in flight may then come twice."""
        late_s, elapsed_s = delay_s + donor.queued * cost_s - finish_s, now - (self._began or now)
        if late_s < 0.002 + 0.25 * finish_s + 0.01 * elapsed_s:
            return 0
        count = donor.queued - max(0, int((finish_s - delay_s) / cost_s))
        unsent = max(0, donor.queued - donor.in_flight)
        if late_s < donor.reading.rtt_s + elapsed_s / 4:
            count = min(count, unsent + max(0, self._races_left))
        self._races_left -= max(0, count - unsent)
        return max(0, count)

    def _race(self, now: float, forecasts: Mapping[int, Forecast]) -> list[Order]:
        """The last blocks are often behind a lost packet, which no rate foretells. Asks for an
        overdue donor's again, from an idle donor or on other streams of its own."""
        for late_key, late in self._donors.items():
            overdue_s = now - late.drained_at
            spare = self._races_left + _PROBE_BLOCKS * FEW_STREAMS
            affordable = late.queued <= spare or (
                overdue_s > MUTE_S / 2 and late.queued <= late.in_flight + late.reading.streams
            )
            if not late.queued or not affordable:
                continue
            offers = [
                (max(delay_s, donor.reading.rtt_s) + late.queued * cost_s, key)
                for key, (delay_s, cost_s) in forecasts.items()
                if not (donor := self._donors[key]).queued and not donor.young and not donor.partial
            ]
            if overdue_s > 0 and not late.asked_twice and not late.young:
                own_s = late.reading.rtt_s + late.queued * BLOCK_BYTES / late.meter.peak_rate
                offers.append((2 * own_s, late_key))
            # A far nearer donor need not wait for it to be overdue.
            if offers and (overdue_s > 0 or (4 * min(offers)[0] < -overdue_s and not late.raced)):
                wait_s, key = min(offers)
                want = [each for run in late.queue for each in blocks.zero_runs(self._have, *run)]
                donor, want = self._donors[key], want[:_MAX_QUEUED_RUNS]
                if donor is late:
                    late.asked_twice = True
                    late.width = min(late.width + FEW_STREAMS, late.reading.streams)
                else:
                    self._enqueue(donor, want, now)
                late.raced = True
                late.drained_at = now + 1.25 * wait_s + 0.005
                self._races_left = max(0, self._races_left - late.queued)
                return [Order(key, want, (), max(1, donor.width))]
        return []

    def _read(self, now: float, readings: Mapping[int, Reading]) -> dict[int, list[Run]]:
        known = set(self._donors)
        for key in known - readings.keys():
            self._recall(self._donors.pop(key), len(self._have))
        recalls: dict[int, list[Run]] = {}
        stale = readings.keys() != known
        for key, reading in readings.items():
            donor = self._donors.get(key) or self._donors.setdefault(key, Supply(reading))
            self._survey_due |= reading.held is not donor.reading.held
            broke, donor.reading = reading.breaks > donor.reading.breaks, reading
            # A stream can also swallow blocks without our seeing it fail, so ask again in time.
            if donor.meter.silent_s > MUTE_S + 4 * reading.rtt_s and now > donor.reask_at:
                broke, donor.reask_at = True, now + donor.meter.silent_s
            recalls[key] = self._recall(donor, len(self._have)) if broke else []
            donor.meter.observe(now, reading.received_bytes, reading.rtt_s, donor.queued > 0)
            recalls[key] += donor.strike_off(self._have)
        if stale or (self._survey_due and now > self._surveyed_at + _SURVEY_S):
            self._survey_due, self._surveyed_at = False, now
            self._survey(now)
        return recalls

    def _line(self, donor: Supply, delay_s: float, cost_s: float) -> Line:
        """Nothing that is ordered now can arrive within a round trip, or more in slow start."""
        trips = 1.5 if donor.meter.ramping else 1.0
        delay_s = max(delay_s, trips * donor.reading.rtt_s - donor.queued * cost_s)
        return Line(delay_s, cost_s * self._shard_blocks)

    def _top_up(self, donor: Supply, target: int, now: float) -> list[Run]:
        short = target - donor.queued
        if short < target // 5:  # Fewer orders, of longer runs.
            return []
        short = -(-short // self._shard_blocks) * self._shard_blocks
        want: list[Run] = []
        for start, stop in donor.offer:
            stop = min(stop, len(self._taken))
            if not short:
                break
            while short and len(donor.queue) + len(want) < _MAX_QUEUED_RUNS:
                if (start := self._taken.find(0, start, stop)) < 0:
                    break
                end = min(stop, start + short)
                end = taken if (taken := self._taken.find(1, start, end)) >= 0 else end
                self._taken[start:end] = b"\1" * (end - start)
                for run in blocks.zero_runs(self._have, start, end):
                    want.append(run)
                    short -= run[1] - run[0]
        donor.dry = short > 0 and (donor.partial or donor.spared)
        self._enqueue(donor, want, now)
        return want

    def _enqueue(self, donor: Supply, want: list[Run], now: float) -> None:
        for start, stop in want:
            while (start := self._stolen.find(1, start, stop) + 1) and len(donor.twins) < 1024:
                donor.twins.add(start - 1)
        if want:
            donor.enqueue(want, now)

    def _recall(self, donor: Supply, count: int, only: bytearray | None = None) -> list[Run]:
        """Takes blocks from the end of its queue, which is the furthest from being sent."""
        recalled: list[Run] = []
        while count > 0 and donor.queue:
            *earlier, (start, stop) = [*blocks.zero_runs(self._have, *donor.queue.pop())] or [
                (0, 0)
            ]
            donor.queue += earlier
            if only is not None and (last := only.rfind(0, start, stop)) >= 0:
                count = min(count, stop - last - 1)
            if stop - start > count:
                donor.queue.append((start, start := stop - count))
            if stop > start:
                self._taken[start:stop] = bytes(stop - start)
                self._stolen[start:stop] = b"\1" * (stop - start)
                recalled.append((start, stop))
                count -= stop - start
        donor.queued = max(0, donor.queued - blocks.length(recalled))
        return recalled
