"""Counts a trainer's work and time for operators. It is given the time, and reads no clock."""

from __future__ import annotations

import itertools
import math
import threading
from collections import deque
from typing import NamedTuple

from swarmfill.ops.report import Join, Learning, Meters, SourceShare
from swarmfill.updates.results import JoinReport

_WINDOW_S, _SAMPLE_S = 60.0, 1.0
_LEAST_EXPIRY_S, _EXPIRY_STEPS = 10.0, 3


class _Totals(NamedTuple):
    at: float
    steps: int = 0
    tokens: float = 0.0
    training_s: float = 0.0


class _Peak:
    """The highest value of the last window, and of up to half a window before it."""

    def __init__(self) -> None:
        self._halves: dict[int, float] = {}

    def after(self, now: float, value: float | None) -> tuple[float | None, float | None]:
        """The value as it is reported, and the peak."""
        half = int(2 * now / _WINDOW_S)
        self._halves = {at: peak for at, peak in self._halves.items() if at >= half - 2}
        if value is not None:
            value = math.inf if math.isnan(value) else float(value)
            self._halves[half] = max(self._halves.get(half, value), value)
        return value, max(self._halves.values(), default=None)


class TrainingMeter:
    """The trainer's thread feeds it, and any thread may `read` it."""

    def __init__(self) -> None:
        self.held_back, self.late_share = False, 0.0
        self.used: tuple[int, int] | None = None
        """The group's samples and tokens."""
        self.dealt: int | None = None
        self.sources: tuple[SourceShare, ...] = ()
        self._learning = Learning()
        self._losses, self._norms = _Peak(), _Peak()
        self._samples: deque[_Totals] = deque()
        self._latest: tuple[_Totals, _Totals, int, float] | None = None
        """The window's two ends, the step and the loss. It is only ever replaced whole."""
        self._committing: int | None = None
        self._entered_at = self._optimizer_s = 0.0
        self._read_at: float | None = None

    def enter(self, now: float) -> None:
        """The trainer has called `commit`."""
        self._committing, self._entered_at, self._optimizer_s = threading.get_ident(), now, 0.0

    def optimized(self, seconds: float) -> None:
        """An optimizer's step is training, if it is the trainer that has spent the time."""
        if threading.get_ident() == self._committing:
            self._optimizer_s += seconds

    def stepped(
        self, now: float, loss: float | None, gradient_norm: float | None, rate: float | None
    ) -> None:
        """The figures of the trainer's own step, whether that was used or not."""
        losses, norms = self._losses.after(now, loss), self._norms.after(now, gradient_norm)
        self._learning = Learning(*losses, *norms, rate)

    def leave(self, now: float, step: int, tokens: float, loss: float = math.nan) -> None:
        """`commit` returns. There are no `tokens` if it had no gradient, or that was not used."""
        before = self._latest[1] if self._latest else _Totals(self._entered_at)
        totals = _Totals(
            now,
            before.steps + bool(tokens),
            before.tokens + (0.0 if self.held_back else tokens),
            before.training_s + self._entered_at - before.at + self._optimizer_s,
        )
        samples, self._committing = self._samples, None
        while len(samples) > 1 and now - samples[1].at >= _WINDOW_S:
            samples.popleft()
        if not samples or now - samples[-1].at >= _SAMPLE_S:
            samples.append(totals)
        self._latest = samples[0], totals, step, loss

    def read(self, now: float) -> Meters | None:
        """The result must last until the next call, which comes with the group's next step."""
        since_read_s, self._read_at = now - (self._read_at or now), now
        if not (latest := self._latest):
            return None
        first, last, step, loss = latest
        span_s, steps = last.at - first.at, last.steps - first.steps
        per_s = 1 / span_s if span_s else 0.0
        interval_s = max(span_s / max(steps, 1), since_read_s)
        samples_used, tokens_used = self.used or (None, None)
        return Meters(
            step=step,
            loss=float(loss) if math.isfinite(loss) else None,
            steps_per_s=steps * per_s,
            tokens_per_s=(last.tokens - first.tokens) * per_s,
            training_share=(last.training_s - first.training_s) * per_s,
            steps=last.steps,
            tokens=last.tokens,
            training_s=last.training_s,
            expires_at=last.at + max(_LEAST_EXPIRY_S, _EXPIRY_STEPS * interval_s),
            learning=self._learning,
            samples_used=samples_used,
            tokens_used=tokens_used,
            late_share=self.late_share,
            sources=self.sources,
            samples_dealt=self.dealt,
        )


def join_of(report: JoinReport, ended_at_s: float) -> Join:
    """A promoted standby's join counts from its promotion. `ready` follows the last mark."""
    began_s = report.phases.get("promoted", report.phases.get("called", 0.0))
    marks = sorted((at - began_s, name) for name, at in report.phases.items() if at > began_s)
    ends = [(0.0, ""), *marks, (report.join_s, "ready")]
    phases_s: dict[str, float] = {}
    for (start, _), (end, name) in itertools.pairwise(ends):
        phases_s[name] = phases_s.get(name, 0.0) + end - start
    donors = dict(report.bytes_by_source)
    return Join(ended_at_s, report.commit_step, report.join_s, phases_s, report.state_bytes, donors)
