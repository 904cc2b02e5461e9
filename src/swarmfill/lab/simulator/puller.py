"""Drives production pulls over simulated lines: their ticks, and the tasks that wait for those."""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import Any, TypeVar

from swarmfill.errors import JoinRefused
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.line import Line
from swarmfill.lab.simulator.timeline import Lane
from swarmfill.transfer.fetch.join import Calls, Join, Target, Task
from swarmfill.transfer.fetch.roster import Terms

J = TypeVar("J", bound=Join)

_NEWS_S = 0.002
_LEAST_S, _TICK_S, _IDLE_S = 0.008, 0.02, 0.05
"""Ticks grow longer with a pull's age, as the real ones do, and longest while nothing is sent."""
_SLOW_WORK_S = 0.03


class Puller:
    """Its lines outlast a pull, until `close`."""

    def __init__(self, world: Environment, name: str, lane: Lane) -> None:
        self._world, self._name, self._lane = world, name, lane
        self._lines: dict[str, Line] = {}
        self._known: dict[str, None] = {}
        self._join: Join | None = None
        self._waiting: Callable[[], None] | None = None
        self._began_at, self._ticked_at, self._tick_at = 0.0, 0.0, math.inf

    def start(self, kind: type[J], terms: Terms, target: Target, calls: Calls) -> J:
        self.end()
        self._began_at = now = self._world.timeline.now
        self._join = join = kind(terms, self._dial, target, calls, now)
        join.roster.known = self._known
        self._tick_soon(0.0)
        return join

    def end(self) -> None:
        join, self._join = self._join, None
        if join:
            join.close()

    def close(self) -> None:
        self.end()
        for line in self._lines.values():
            line.close()
        self._lines, self._known = {}, {}

    def run(self, task: Task[Any], done: Callable[[Any], None]) -> None:
        """Calls back with the result, or with the `JoinRefused`."""
        self._go_on(task, done, task.send, None)

    def _go_on(
        self, task: Task[Any], done: Callable[[Any], None], resume: Callable[[Any], Any], value: Any
    ) -> None:
        chance = self._world.chance
        try:
            while work := resume(value):
                try:
                    resume, value = task.send, work()
                except Exception as error:
                    resume, value = task.throw, error
                if chance.random() < 0.1:  # Real work takes time, and the ticks go on meanwhile.
                    took_s = chance.uniform(0, _SLOW_WORK_S)
                    self._lane.later(took_s, self._go_on, task, done, resume, value)
                    return
        except StopIteration as end:
            self._lane.later(0.0, done, end.value)
        except JoinRefused as refusal:
            self._lane.later(0.0, done, refusal)
        else:
            self._waiting = lambda: self._go_on(task, done, task.send, None)

    def _dial(self, address: str) -> Line:
        line = self._lines.get(address)
        if not line or line.error:
            line = Line(self._world, self._name, self._lane, address, self._tick_soon)
            self._lines[address] = line
        return line

    def _tick_soon(self, delay_s: float = _NEWS_S) -> None:
        if self._join and (at := self._world.timeline.now + delay_s) < self._tick_at:
            self._tick_at = at
            self._lane.later(delay_s, self._tick, at)

    def _tick(self, at: float) -> None:
        if at != self._tick_at:
            return
        job, now, lines = self._world.job, self._world.timeline.now, self._lines.values()
        passed_s, self._ticked_at = min(now - self._ticked_at, _IDLE_S), now
        self._tick_at = math.inf
        if not self._join:
            return
        flowing = [each for each in lines if each.flowing]
        for line in flowing:
            line.carry(job.state_bytes * passed_s / job.transfer_s, len(flowing))
        self._join.tick(now)
        waiting, self._waiting = self._waiting, None
        if waiting:
            waiting()
        most_s = _TICK_S if any(each.shipments for each in lines) else _IDLE_S
        self._tick_soon(min(_LEAST_S + (now - self._began_at) / 50, most_s))
