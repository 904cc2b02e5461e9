"""Adds up the times and bytes of one join, over however many pulls it takes."""

from __future__ import annotations

import dataclasses
import time

from swarmfill.transfer import Progress, Pulled
from swarmfill.updates.results import JoinReport


class JoinAccount:
    def __init__(self) -> None:
        self.pulled: Pulled
        self._called = time.monotonic()
        self._phases: dict[str, float] = {}
        self._total: Progress | None = None
        self._retries = self._wasted_bytes = self._wire_bytes = 0

    def mark(self, phase: str) -> float:
        """Notes the end of a phase, if one is named, and returns the time."""
        now = time.monotonic()
        if "admit" in self._phases:  # Catching up again after admission is one more phase.
            phase = {"replay": "", "verify": "confirm"}.get(phase, phase)
        if phase:
            self._phases[phase] = now - self._called
        return now

    @property
    def progress(self) -> Progress | None:
        return self._total

    def begin_pull(self) -> None:
        """Begins another pull. Whatever an earlier one received now counts as waste."""
        self._phases.pop("admit", None)
        if total := self._total:
            self._retries, self._wire_bytes = total.retries + 1, total.wire_bytes
            self._wasted_bytes = total.wasted_bytes + sum(total.bytes_by_source.values())

    def progressed(self, progress: Progress) -> Progress:
        self._total = dataclasses.replace(
            progress,
            retries=progress.retries + self._retries,
            wasted_bytes=progress.wasted_bytes + self._wasted_bytes,
            wire_bytes=progress.wire_bytes + self._wire_bytes,
        )
        return self._total

    def report(self, commit_step: int, parts: int, fallback: str) -> JoinReport:
        """`join_s` counts from a standby's promotion, or else from the program's call."""
        pulled, began_s = self.pulled, self._phases.get("promoted", self._phases.get("called", 0.0))
        return JoinReport(
            snapshot_step=pulled.step,
            commit_step=commit_step,
            retries=pulled.retries + self._retries,
            state_bytes=pulled.state_bytes,
            wasted_bytes=pulled.wasted_bytes + self._wasted_bytes,
            wire_bytes=pulled.wire_bytes + self._wire_bytes,
            bytes_by_source=pulled.bytes_by_source,
            sources=pulled.sources,
            transfer_s=self._phases["pull"],
            join_s=time.monotonic() - self._called - began_s,
            phases=dict(self._phases),
            parts=parts,
            fallback=fallback,
        )
