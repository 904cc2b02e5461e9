"""When a round of plain DiLoCo ends, and what a trainer does about it. It reads no clock.

About every second, each worker says how long it needs for the rest of its round. Once the faster
half has finished, the round is closing, and the group's next step carries the offers. A trainer
that will not finish in time stops short of that moment, and offers what it has done.
"""

from __future__ import annotations

import math
import statistics
from collections.abc import Mapping
from typing import NamedTuple

from swarmfill.data.lending import Report
from swarmfill.outer.recipe import Recipe
from swarmfill.outer.screening import Claim
from swarmfill.torch.schemes.local.stopwatch import FIRST_STEP_S, NOISE_S, SLOWER, Stopwatch

PERIOD_S = 1.0
SLACK_S = 1.0
"""How long after the closing a trainer that keeps up may expect to finish."""
_LEAST_SLACK_S = 0.3
"""The slack for any other trainer. A smaller delay may only mean a busy machine."""
PATIENCE_S = 2.0
"""How long after the closing a late step is waited for. It is all that a hung trainer costs."""


class Answer(NamedTuple):
    step_s: float = 0.0
    left_s: float = math.inf
    """The seconds until its trainer has finished the round."""
    leads: bool = False
    """It began the round with the others."""
    resting: bool = False
    """It has run out of batches, so its finishing says nothing."""
    starting: bool = False
    """It is on a step that is known to be long, so the round stays open."""
    hung: bool = False
    weight: float = 0.0
    """Of its offer."""
    spoiled: bool = False
    """It has no offer because its training was not finite."""
    report: Report = Report()
    claim: Claim = Claim()
    taken: int = 0
    """The steps of this round that its offer comes after."""
    draining: bool = False
    """Its trainer has cut the round short, because of a handover."""
    pending: bool = False
    """It has work to send that no sampler would deal again."""
    recipe: Recipe | None = None
    """Its own, if that is to replace the run's."""

    @property
    def rests(self) -> bool:
        return self.resting


def length(steps: int, inner_steps: int) -> int:
    """Of the round after so many steps. It ends on a multiple, also after a restore."""
    return inner_steps - steps % inner_steps


def pace_setters(answers: Mapping[str, Answer]) -> dict[str, Answer]:
    working = {name: each for name, each in answers.items() if not (each.hung or each.resting)}
    return {name: each for name, each in working.items() if each.leads} or working


def idle_others(answers: Mapping[str, Answer], name: str) -> list[str]:
    """The workers but that one whose trainers rest. There are none while any of them works."""
    others = {other: each for other, each in answers.items() if other != name and not each.hung}
    return [] if pace_setters(others) else list(others)


def closes(answers: Mapping[str, Answer]) -> bool:
    """Whether the faster half has really finished the round, and is not just expected to."""
    if any(each.starting for each in answers.values()):
        return False
    lefts_s = [each.left_s for each in (pace_setters(answers) or answers).values() if not each.hung]
    return bool(lefts_s) and statistics.median_low(lefts_s) == 0


class Timetable(Stopwatch):
    """One trainer's timing. `left` is always how many steps it has yet to take in this round."""

    def __init__(self, inner_steps: int, now: float, founding: bool) -> None:
        super().__init__(now)
        self._inner_steps, self._founding = inner_steps, founding
        self._group_step_s = 0.0
        self._due_at, self._call_at = math.inf, now
        self._closing = self._ahead = False
        self.leads = self._sets_pace = founding

    def answer(self, now: float, left: int, patience_s: float = 0.0) -> Answer:
        starting = self._founding and not self._steps_s and 0 < self.busy_s(now) < FIRST_STEP_S
        starting |= 0 < self.busy_s(now) < patience_s
        step_s, left_s = self._expected_s, math.inf if left else 0.0
        if left and step_s:
            left_s = max(left * step_s - min(self.busy_s(now), step_s), NOISE_S / 2)
        hung = self.hangs(now) and not starting
        return Answer(self.step_s, left_s, self.leads, starting=starting, hung=hung)

    def heard(self, now: float, answers: Mapping[str, Answer], name: str, closing: bool) -> None:
        """Updates the timing from the answers to a roll call."""
        setters = pace_setters(answers)
        due_s = statistics.median_low([each.left_s for each in setters.values()] or [math.inf])
        if known := [each.step_s for each in setters.values() if each.step_s]:
            self._group_step_s = statistics.median_low(known)
        self._closing, self._sets_pace = closing, name in setters
        self._ahead = self._sets_pace and setters[name].left_s <= due_s and not closing
        self._due_at = now if closing else now + due_s
        self._call_soon(now)

    def round_ended(self, now: float) -> None:
        self._closing = self._ahead = False
        self.leads = self._sets_pace = self._step_began is None
        self._due_at = now + (self._inner_steps * self._group_step_s or math.inf)
        self._call_soon(now)

    def call_at(self, now: float, left: int) -> float:
        """When to answer a roll call."""
        return self._call_at if left else now

    def give_up_at(self, now: float) -> float:
        """When a round that is closing stops waiting for the trainer's next commit."""
        if self._step_began is None:
            return math.inf
        if self.hangs(now) or self._step_began + self._expected_s > self._finish_by:
            return now
        return self._due_at + PATIENCE_S

    def fits(self, now: float, left: int) -> bool:
        """Whether to take another step in this round."""
        step_s = self._expected_s
        if not left or self._ahead or now + step_s <= self._due_at:
            return left > 0
        return now + left * step_s <= self._finish_by

    def overruns(self, now: float) -> bool:
        """Whether the step is about to count as a hang. A round may stop waiting before it does."""
        return self.step_s > 0 and self.hangs(now + PATIENCE_S / 2)

    def may_overrun(self, now: float) -> bool:
        """The next step may be the last, and is so long that a healthy one can come too late."""
        return self._expected_s > SLACK_S and now + 2 * self._expected_s > self._due_at

    def _call_soon(self, now: float) -> None:
        """Schedules the next roll call, sooner while the length of a step is still unknown."""
        latest_s = PERIOD_S if self._group_step_s else PERIOD_S / 10
        self._call_at = min(self._due_at + NOISE_S, now + latest_s)

    @property
    def _expected_s(self) -> float:
        """The expected step time. A first step is often slow, so the group's may stand in."""
        if len(self._steps_s) > 1:
            return self.step_s
        return min(filter(None, (self.step_s, self._group_step_s)), default=0.0)

    @property
    def _finish_by(self) -> float:
        slower = self._expected_s > (1 + SLOWER) * self._group_step_s + NOISE_S
        return self._due_at + (SLACK_S if self._sets_pace and not slower else _LEAST_SLACK_S)
