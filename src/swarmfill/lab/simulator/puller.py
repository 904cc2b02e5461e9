"""Drives production pulls over simulated lines: their turns, and the tasks that wait for those.

A turn has the same causes as in `transfer.fetch.drive`, so a pull that sets no alarm is late here too.
"""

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

_NEWS_S, _TIMER_S = 0.002, 0.001
_LEAST_S, _MOST_S = 0.008, 0.02
"""How often bytes move. That is less often in a long pull, which keeps it quick to simulate."""
_SLOW_WORK_S = 0.03


class Puller:
    """Its lines outlast a pull, until `close`."""

    def __init__(self, world: Environment, name: str, lane: Lane) -> None:
        self._world, self._name, self._lane = world, name, lane
        self._lines: dict[str, Line] = {}
        self._known: dict[str, None] = {}
        self._join: Join | None = None
        self._waiting: Callable[[], None] | None = None
        self._began_at, self._carried_at, self._turn_at = 0.0, 0.0, math.inf
        self._is_carrying = self._is_woken = False

    def start(self, kind: type[J], terms: Terms, target: Target, calls: Calls) -> J:
        self.end()
        self._began_at = now = self._world.timeline.now
        self._join = join = kind(terms, self._dial, target, calls, now)
        join.roster.known = self._known
        self._turn_by(now)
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

    def wake(self) -> None:
        """Ends the task's wait, or else its next."""
        if self._join:
            waiting, self._waiting = self._waiting, None
            self._is_woken = not waiting
            if waiting:
                waiting()

    def _go_on(
        self, task: Task[Any], done: Callable[[Any], None], resume: Callable[[Any], Any], value: Any
    ) -> None:
        chance = self._world.chance
        if self._join:
            self._join.now = self._world.timeline.now
        try:
            while work := resume(value):
                try:
                    resume, value = task.send, work()
                except Exception as error:
                    resume, value = task.throw, error
                if chance.random() < 0.1:  # Real work takes time, and the turns go on meanwhile.
                    took_s = chance.uniform(0, _SLOW_WORK_S)
                    self._lane.later(took_s, self._go_on, task, done, resume, value)
                    return
        except StopIteration as end:
            self._lane.later(0.0, done, end.value)
        except JoinRefused as refusal:
            self._lane.later(0.0, done, refusal)
        else:
            self._waiting = lambda: self._go_on(task, done, task.send, None)
            if self._is_woken:
                self._is_woken = False
                self._lane.later(0.0, self.wake)
        finally:
            if self._join:
                self._turn_by(self._join.due_at + _TIMER_S)

    def _dial(self, address: str) -> Line:
        line = self._lines.get(address)
        if not line or line.error:
            line = self._lines[address] = Line(self._world, self._name, self._lane, address, self)
        return line

    # What its lines call.

    def on_news(self, is_routine: bool = False) -> None:
        if self._join and not (is_routine and self._join.is_flowing):
            self._turn_by(self._world.timeline.now + _NEWS_S)

    def on_shipment(self) -> None:
        if not self._is_carrying:
            self._is_carrying, self._carried_at = True, self._world.timeline.now
            self._lane.later(_LEAST_S, self._carry)

    def _carry(self) -> None:
        """The streams' threads move the bytes, whether or not the pull takes a turn."""
        job, now, lines = self._world.job, self._world.timeline.now, self._lines.values()
        passed_s, self._carried_at = min(now - self._carried_at, _MOST_S), now
        flowing = [each for each in lines if each.flowing]
        for line in flowing:
            line.carry(job.state_bytes * passed_s / job.transfer_s, len(flowing))
        self._is_carrying = any(each.shipments and not each.error for each in lines)
        if self._is_carrying:
            self._lane.later(min(_LEAST_S + (now - self._began_at) / 50, _MOST_S), self._carry)

    def _turn_by(self, at: float) -> None:
        if (at := max(at, self._world.timeline.now + _TIMER_S)) < self._turn_at:
            self._turn_at = at
            self._lane.later(at - self._world.timeline.now, self._turn, at)

    def _turn(self, at: float) -> None:
        if at != self._turn_at:
            return
        self._turn_at, now = math.inf, self._world.timeline.now
        if not (join := self._join):
            return
        if join.rests_until > now + _TIMER_S:
            self._turn_by(join.rests_until)
            return
        join.tick(now)
        self._turn_by(join.due_at + _TIMER_S)
        self.wake()
