"""Drives production pulls over simulated lines: their turns, and the tasks that wait for those.

A turn has the same causes as in `transfer.fetch.drive`, so a missing alarm shows here too.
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
_IDLE_S = 0.05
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
        self._turn_in(0.0)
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
        self._before_task()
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
            self._heed_alarm()

    def _before_task(self) -> None:
        if self._join:
            self._join.now = self._world.timeline.now

    def _heed_alarm(self) -> None:
        if self._join:
            self._turn_in(max(self._join.due_at - self._world.timeline.now, 0.0) + _TIMER_S)

    def _dial(self, address: str) -> Line:
        line = self._lines.get(address)
        if not line or line.error:
            line = self._lines[address] = Line(self._world, self._name, self._lane, address, self)
        return line

    # What its lines call.

    def on_news(self, is_routine: bool = False) -> None:
        if self._join and not (is_routine and self._join.is_flowing):
            self._turn_in(_NEWS_S)

    def on_bell(self) -> None:
        self.on_news()

    def on_shipment(self) -> None:
        if not self._is_carrying:
            self._is_carrying, self._carried_at = True, self._world.timeline.now
            self._lane.later(_LEAST_S, self._stream)

    def _stream(self) -> None:
        """The streams' threads move the bytes, whether or not the pull takes a turn."""
        self._carry(_MOST_S)
        self._is_carrying = any(each.shipments and not each.error for each in self._lines.values())
        if self._is_carrying:
            self._lane.later(self._period_s(_MOST_S), self._stream)

    def _period_s(self, most_s: float) -> float:
        return min(_LEAST_S + (self._world.timeline.now - self._began_at) / 50, most_s)

    def _carry(self, most_s: float) -> None:
        job, now = self._world.job, self._world.timeline.now
        passed_s, self._carried_at = min(now - self._carried_at, most_s), now
        flowing = [each for each in self._lines.values() if each.flowing]
        for line in flowing:
            line.carry(job.state_bytes * passed_s / job.transfer_s, len(flowing))

    def _turn_in(self, delay_s: float) -> None:
        if self._join and (at := self._world.timeline.now + delay_s) < self._turn_at:
            self._turn_at = at
            self._lane.later(delay_s, self._take_turn, at)

    def _take_turn(self, at: float) -> None:
        if at == self._turn_at:
            self._turn_at = math.inf
            self._turn(self._world.timeline.now)

    def _turn(self, now: float) -> None:
        if (join := self._join) and join.rests_until > now + _TIMER_S:
            self._turn_in(join.rests_until - now)
        elif join:
            join.tick(now)
            self._heed_alarm()
            self.wake()


class _TickedPuller(Puller):
    """It takes a turn on a timer and at any answer, and its bytes move only then."""

    def wake(self) -> None:
        pass

    _before_task = _heed_alarm = on_bell = on_shipment = wake

    def on_news(self, is_routine: bool = False) -> None:
        self._turn_in(_NEWS_S)

    def _turn(self, now: float) -> None:
        if not self._join:
            self._carried_at = now
            return
        self._carry(_IDLE_S)
        self._join.tick(now)
        waiting, self._waiting = self._waiting, None
        if waiting:
            waiting()
        is_sent_to = any(each.shipments for each in self._lines.values())
        self._turn_in(self._period_s(_MOST_S if is_sent_to else _IDLE_S))


def puller_for(world: Environment, name: str, lane: Lane) -> Puller:
    return (Puller if world.job.on_events else _TickedPuller)(world, name, lane)
