"""Streaming DiLoCo's trainer and sync thread, reduced to their timing.

The life, the node and the pace are the product's. An offer is a few floats that weigh as much on
the links as a real one. Nothing is screened, and no batch is dealt.
"""

import struct

import numpy as np
from msgspec.structs import replace

from swarmfill.group import events
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.violation import Violation
from swarmfill.lab.simulator.worker import Worker, _Sleep
from swarmfill.outer.consignor import Consignor
from swarmfill.outer.schedule import Schedule
from swarmfill.torch.schemes.streaming.pace import SyncPace
from swarmfill.worker import effects

STEP_S, OFFER_BYTES, _APPLY_S_PER_BYTE, _LOOK_S = 0.4, 2048, 0.04 / 36e6, 0.02
_NOTE, _PARTS = struct.Struct("ddiii"), 100


def value(name: str, sync: int) -> int:
    return 1 + (int(name[1:]) * 31 + sync * 17) % 101


def _deposit(sync: int, rows: np.ndarray, weight: float) -> tuple[events.Deposit, float]:
    return events.Deposit(sync, weight, rows.tobytes()), 101.0


class Ledger:
    """What the group's steps have held. Each sum is checked as it is first applied."""

    def __init__(self) -> None:
        self.syncs_at = {0: 0}
        self.contributors: list[tuple[float, frozenset[str]]] = []
        """For each sync, with its time."""
        self.notes: dict[int, list[tuple[float, float, int, int, int]]] = {}

    def enter(self, stepped: events.Stepped, now: float) -> None:
        if stepped.step in self.syncs_at:
            return
        notes = self.notes[stepped.step] = [*map(_NOTE.unpack, stepped.notes.values())]
        first, due = self.syncs_at[stepped.step - 1], max((n[3] for n in notes), default=0)
        self.syncs_at[stepped.step] = first + due
        ranks = zip(stepped.contributors, stepped.ranks, strict=True)
        offered = {name: _NOTE.unpack(stepped.notes[rank])[4] for name, rank in ranks}
        names = [{n for n, mask in offered.items() if mask >> at & 1} for at in range(16)]
        self.contributors += [(now, frozenset(each)) for each in names[:due]]
        totals = np.frombuffer(stepped.payload, np.float32).reshape(-1, OFFER_BYTES // 4)
        for at, total in enumerate(totals):
            if (total != sum(value(name, first + at) for name in names[at])).any():
                raise Violation(f"sync {first + at} is not the sum of its contributors")


class Trainer(Worker):
    def __init__(self, world, *arguments, **named) -> None:
        self._schedule = Schedule(_PARTS, _PARTS, world.overlap)
        self._pace = SyncPace(1.0, world.timeline.now, founding=False)
        self._inner = self._syncs = 0
        self._waits_since = None
        self._staged: dict[int, np.ndarray] = {}
        self._sent_at: dict[int, int] = {}
        self.waits: list[tuple[float, float]] = []
        self.lags: list[tuple[float, int]] = []
        super().__init__(world, *arguments, **named)
        self._consignor = Consignor(self._schedule, world.sync_bytes, _deposit, self._tell)
        self._consignor.offer_bytes = OFFER_BYTES
        self.sidecar.on_shipped = self._consignor.departed.append

    def _tell(self, deposit: events.Deposit) -> None:
        """It waits in the pipe of a sidecar that is stopped."""
        if self.sidecar.lane.stops:
            self.sidecar.lane.later(0.0, self.sidecar.submit, deposit)
        else:
            self.sidecar.submit(deposit)

    def all_waits(self) -> list[tuple[float, float]]:
        since = self._waits_since
        return self.waits + ([] if since is None else [(since, self._world.timeline.now)])

    def _end_step(self) -> None:
        self._inner = max(self._inner + 1, self._syncs)  # One that is behind skips ahead.
        self._pace.stepped(now := self._world.timeline.now)
        self.lags.append((now, self._inner - self._syncs))
        self._waits_since = now
        self._stage()
        self._begin_step()

    def _begin_step(self) -> None:
        now = self._world.timeline.now
        if self._inner - self._syncs > self._schedule.overlap:
            self.lane.later(_LOOK_S, self._begin_step)
            return
        if self._waits_since not in (None, now):
            self.waits.append((self._waits_since, now))
        self._waits_since = None
        self._pace.resumed(now)
        self.lane.later(STEP_S * self._world.chance.uniform(0.99, 1.01), self._end_step)

    def _steps_left(self, syncs: int) -> int:
        return self._syncs + syncs - max(self._inner, self._syncs - 1)

    def _stage(self) -> None:
        """As a trainer that keeps up, it copies each part when its sync is due."""
        pace, uplink, now = self._pace, self._consignor.uplink, self._world.timeline.now
        paced = self._inner + pace.behind(now, self._steps_left(1))
        due = range(max(self._syncs, self._inner - 1), paced)
        if uplink.is_thin:
            allowed = [n for n in range(self._syncs, self._syncs + _PARTS) if n not in self._staged]
            unsent = lambda part: self._inner - self._sent_at.get(part, 0)  # noqa: E731
            due = uplink.choose(allowed, unsent, self._inner, pace.step_s, now)
        for sync in due:
            self._staged.setdefault(sync, np.full(OFFER_BYTES // 4, value(self.name, sync), "f"))
        self._deposit_ahead()

    def _deposit_ahead(self) -> None:
        consignor = self._consignor
        wanted = consignor.wanted(self._staged) if consignor.is_ahead else []
        consignor.keep_only(wanted)
        for sync in wanted:
            if not consignor.holds(sync, self._staged[sync]):
                consignor.put(sync, (self._staged[sync], 1.0), self._world.timeline.now)

    def _program(self, founding_size: int, is_early: bool):
        life, pace, timeline = self.life, self._pace, self._world.timeline
        if founding_size:
            yield from life.found(events.Found(0, "mean", founding_size, 0, 1, length=OFFER_BYTES))
        else:
            yield from life.join(self.standby)
        if self.standby:
            yield from life.stand_by()
        self.join_s = timeline.now - self.began_at
        while life.rank is None:
            yield from life.commit(events.Contribute(life.step, 1.0, b"", events.Flaw.DECLARED))
        self._begin_step()
        while True:
            self.pulls.release()
            self._syncs = self._world.ledger.syncs_at[life.step]
            pace.syncs = max((life.standing.length or 0) // OFFER_BYTES, 1)
            while life.rank is not None and not self._is_time():
                yield _Sleep(_LOOK_S)
            yield from life.commit(self._contribution())

    def _is_time(self) -> bool:
        must_wait = self._inner - self._syncs > self._schedule.overlap
        left, now = self._steps_left(1 if must_wait else self._pace.syncs), self._world.timeline.now
        return left <= 0 or now >= self._pace.send_at(now, left, prepared=True)

    def _contribution(self) -> events.Contribute:
        pace, consignor, now = self._pace, self._consignor, self._world.timeline.now
        syncs = range(self._syncs, self._syncs + pace.syncs)
        due = sum(self._steps_left(at + 1) <= 0 for at in range(pace.syncs))
        behind = pace.behind(now, self._steps_left(1))
        wanted = pace.sending(now, self._steps_left(len(syncs)), behind)
        consignor.period_s = pace.period_s
        consignor.hear(now)
        for sync in () if consignor.uplink.is_thin else syncs:  # A slow trainer copies ahead.
            self._staged.setdefault(sync, np.full(OFFER_BYTES // 4, value(self.name, sync), "f"))
        rows = {n: self._staged.get(n) if consignor.uplink.may_commit(n) else None for n in syncs}
        offered = sum(1 << at for at, each in enumerate(rows.values()) if each is not None)
        given = consignor.draw({n: (each, 1.0) for n, each in rows.items()}, True, now, self._inner)
        self._deposit_ahead()
        wanted = wanted is not None and min(max(wanted, 1), consignor.most_syncs)
        return replace(
            given,
            step=self.life.step,
            period_s=len(syncs) * pace.period_s,
            slack_s=pace.spare_s(now, self._steps_left(1), self._schedule.overlap),
            note=_NOTE.pack(*pace.timing(now, self._steps_left(1)), behind, due, offered),
            next_length=wanted * OFFER_BYTES or None,
        )

    def _apply(self, stepped: events.Stepped, scope: set[int] | None) -> None:
        world = self._world
        world.ledger.enter(stepped, world.timeline.now)
        self.state = model.applied(world.job, self.state, stepped.payload, scope)
        self.step, self._has_applied = stepped.step, True
        self.sealing.after_apply()
        synced = world.ledger.syncs_at[self.step] - world.ledger.syncs_at[self.step - 1]
        apply_s = max(synced * world.sync_bytes * _APPLY_S_PER_BYTE, 0.001)
        self.lane.later(apply_s, self._applied, self.step, synced)
        self._block(apply_s, effects.Applied())

    def _applied(self, step: int, synced: int) -> None:
        ledger, now = self._world.ledger, self._world.timeline.now
        self._syncs, notes = ledger.syncs_at[step], ledger.notes[step]
        self._pace.heard(now, [note[:3] for note in notes], synced)
        syncs = range(self._syncs - synced, self._syncs)
        counted = {n for n in syncs if self.name in ledger.contributors[n][1]}
        self._sent_at |= {sync % _PARTS: sync for sync in counted}
        self._staged = {n: rows for n, rows in self._staged.items() if n >= self._syncs}
        self._consignor.settle(self._syncs, [n for n in syncs if n not in counted], now)
