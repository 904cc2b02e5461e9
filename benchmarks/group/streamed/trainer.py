"""Streaming DiLoCo's trainer and sync thread, reduced to their timing.

The life, the node and the pace are the product's. An offer is a few floats that weigh as much on
the links as a real one. Nothing is screened, and no batch is dealt.
"""

import statistics
import struct

import numpy as np

from swarmfill.group import events
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.violation import Violation
from swarmfill.lab.simulator.worker import Worker, _Sleep
from swarmfill.outer.schedule import Schedule
from swarmfill.torch.schemes.streaming import early
from swarmfill.torch.schemes.streaming.pace import SyncPace

STEP_S, OFFER_BYTES, _APPLY_S_PER_BYTE, _LOOK_S = 0.4, 2048, 0.04 / 36e6, 0.02
_NOTE = struct.Struct("ddii")


def value(name: str, sync: int) -> int:
    return 1 + (int(name[1:]) * 31 + sync * 17) % 101


class Ledger:
    """What the group's steps have held. Each sum is checked as it is first applied."""

    def __init__(self) -> None:
        self.syncs_at = {0: 0}
        self.contributors: list[tuple[float, frozenset[str]]] = []
        """For each sync, with its time."""
        self.notes: dict[int, list[tuple[float, float, int, int]]] = {}

    def enter(self, stepped: events.Stepped, now: float) -> None:
        if stepped.step in self.syncs_at:
            return
        notes = self.notes[stepped.step] = [*map(_NOTE.unpack, stepped.notes.values())]
        first, due = self.syncs_at[stepped.step - 1], max((n[2] for n in notes), default=0)
        self.syncs_at[stepped.step] = first + due
        self.contributors += [(now, frozenset(stepped.contributors))] * due
        totals = np.frombuffer(stepped.payload, np.float32).reshape(-1, OFFER_BYTES // 4)
        for sync, total in enumerate(totals, first):
            if (total != sum(value(name, sync) for name in stepped.contributors)).any():
                raise Violation(f"sync {sync} is not the sum of its contributors")


class Trainer(Worker):
    def __init__(self, world, *arguments, **named) -> None:
        self._schedule = Schedule(100, 100, world.overlap)
        self._pace = SyncPace(1.0, world.timeline.now, founding=False)
        self._pace.is_pipelined = world.sync_bytes >= early.LEAST_BYTES
        self._inner = self._syncs = 0
        self._syncs_after = self._waits_since = self._expected = None
        self.waits: list[tuple[float, float]] = []
        self.lags: list[tuple[float, int]] = []
        super().__init__(world, *arguments, **named)

    def all_waits(self) -> list[tuple[float, float]]:
        since = self._waits_since
        return self.waits + ([] if since is None else [(since, self._world.timeline.now)])

    def _end_step(self) -> None:
        self._inner = max(self._inner + 1, self._syncs)  # One that is behind skips ahead.
        self._pace.stepped(now := self._world.timeline.now)
        self.lags.append((now, self._inner - self._syncs))
        self._waits_since = now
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

    def _fitting(self, syncs: int) -> int:
        syncs = min(syncs, early.MOST_SYNCS) if self._pace.is_pipelined else syncs
        return min(max(syncs, 1), self._schedule.most_syncs(self._world.sync_bytes))

    def _offers(self, syncs: range) -> dict:
        values = np.repeat(np.float32([value(self.name, n) for n in syncs]), OFFER_BYTES // 4)
        ticket, period_s = 64 * syncs.start + len(syncs), len(syncs) * self._pace.period_s
        return {"weight": 1.0, "payload": values.tobytes(), "ticket": ticket, "period_s": period_s}

    def _give_early(self) -> None:
        self.lane.later(_LOOK_S, self._give_early)
        if self._expected:
            step, syncs = self._expected
            further, now = syncs.stop - self._syncs, self._world.timeline.now
            if self._steps_left(further) <= 0 or now >= self._pace.passed_at(further):
                self._expected = None
                self.sidecar.submit(events.Contribute(step, is_early=True, **self._offers(syncs)))

    def _program(self, founding_size: int):
        life, pace, timeline = self.life, self._pace, self._world.timeline
        if founding_size:
            yield from life.found(events.Found(0, "mean", founding_size, 0, 1, length=OFFER_BYTES))
        else:
            yield from life.join(False)
        self.join_s = timeline.now - self.began_at
        while life.rank is None:
            yield from life.commit(events.Contribute(life.step, 1.0, b"", events.Flaw.DECLARED))
        self._begin_step()
        self._give_early()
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
        pace, now, step = self._pace, self._world.timeline.now, self.life.step
        syncs = range(self._syncs, self._syncs + pace.syncs)
        due = sum(self._steps_left(at + 1) <= 0 for at in range(pace.syncs))
        wanted = pace.sending(now, self._steps_left(len(syncs)))
        wanted = 0 if wanted is None else self._fitting(wanted)
        note = _NOTE.pack(*pace.timing(now, self._steps_left(1)), due, wanted)
        self._expected = None
        if pace.is_pipelined and (wanted := self._syncs_after):
            self._expected = step + 1, range(syncs.stop, syncs.stop + wanted)
        next_length = wanted * OFFER_BYTES if wanted else None
        slack_s = pace.spare_s(now, self._steps_left(1), self._schedule.overlap)
        return events.Contribute(
            step,
            slack_s=slack_s,
            note=note,
            peak=101.0,
            next_length=next_length,
            **self._offers(syncs),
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
        self._block(apply_s, None)

    def _applied(self, step: int, synced: int) -> None:
        ledger = self._world.ledger
        self._syncs, notes = ledger.syncs_at[step], ledger.notes[step]
        self._pace.heard(self._world.timeline.now, [note[:2] for note in notes], synced)
        wishes = [note[3] for note in notes if note[3]]
        self._syncs_after = self._fitting(statistics.median_low(wishes)) if wishes else None
