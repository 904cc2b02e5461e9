"""A bundle that is too large for one donor: who gives how much of it, and at which step. Pure."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence

NEXT_STEP_WAIT_S = 0.6
"""How long pieces wait for a step that seemed imminent, before they take the present one."""


class ExactSteps:
    """Chooses a step that all the donors of a bundle's pieces will hold when their orders come."""

    def __init__(self, now: float) -> None:
        self._top_step = 0
        self._stepped_at = self._cut_at = now
        self._lead, self._missed_at = 0, -math.inf
        self._wait_s, self._gave_up = NEXT_STEP_WAIT_S, False

    def observe(self, now: float, top_step: int) -> None:
        if top_step > self._top_step:
            self._top_step, self._stepped_at = top_step, now

    def choose(self, now: float, donors: Sequence[tuple[int, bool]]) -> int | None:
        """Given each one's step, and whether it is steady there. A lone donor needs none."""
        self._cut_at = now
        if len(donors) < 2:
            return None
        top = max(step for step, _ in donors)
        self._gave_up = now - self._stepped_at > self._wait_s
        if self._gave_up:
            return top
        return top + max(self._lead, not all(steady for step, steady in donors if step == top))

    def is_overdue(self, now: float, step: int) -> bool:
        return step > self._top_step and now - max(self._stepped_at, self._cut_at) > self._wait_s

    def missed(self) -> None:
        """A donor had left an exact step, so the next pieces are ordered further ahead.

        Or waited for longer, if the next step came just after it was given up. Steps of that
        length would otherwise be missed every time.
        """
        if self._missed_at == self._cut_at:  # Bundles that were cut together miss together.
            return
        self._missed_at = self._cut_at
        if self._gave_up:
            self._wait_s, self._lead = 2 * self._wait_s, 0
        else:
            self._lead = min(2 * self._lead + 1, 64)

    def hit(self) -> None:
        """A donor had an exact step, so the lead may be longer than it need be."""
        self._lead -= self._lead > 1


def shares_of(size: int, room: Mapping[str, float], rates: Mapping[str, float]) -> dict[str, int]:
    """By rate, among the fastest donors and as far as their room goes. Empty if that is short."""
    chosen, total = dict[str, int](), 0
    for name in sorted(room, key=lambda name: -rates[name]):
        if total < size and room[name] >= 1:
            chosen[name] = int(room[name])
            total += chosen[name]
    if total < size:
        return {}
    shares, left = {}, size
    for name in sorted(chosen, key=lambda name: chosen[name] / rates[name]):
        own = chosen.pop(name)
        fair = math.ceil(left * rates[name] / (rates[name] + sum(map(rates.__getitem__, chosen))))
        shares[name] = min(own, left, max(fair, left - sum(chosen.values())))
        left -= shares[name]
    return {name: share for name, share in shares.items() if share}
