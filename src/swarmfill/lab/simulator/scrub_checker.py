"""Judges the checks that roll: a wrong state does not train beside a right one for a whole turn."""

from __future__ import annotations

from collections.abc import Sequence

from swarmfill.group.events import FULL_PASS
from swarmfill.group.log.records import Update, View
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.truth import Run
from swarmfill.lab.simulator.violation import Violation


class ScrubChecker:
    def __init__(self) -> None:
        self._states: dict[tuple[bytes | None, str, int], model.Blocks] = {}
        """What each gradient was computed on, by run, worker and step."""
        self._survived: dict[str, int] = {}
        """The width of the scrub ranges in a row that each wrong state has got through."""

    def offered(self, offer: tuple[bytes | None, str, int], state: model.Blocks) -> None:
        self._states[offer] = state

    def stepped(
        self, run: Run, view: View, update: Update, used: Sequence[str]
    ) -> set[model.Blocks]:
        """If the group took a wrong root for the scrub range's: the states that gave it."""
        states = {name: self._states.get((view.run, name, view.step), ()) for name in used}
        wrong = [name for name, state in states.items() if not run.is_right(view.step, state)]
        width = view.scrub_range.width if update.scrub_root else 0
        # The first scrub range does not count, since the bit may have flipped after it was hashed.
        self._survived = {
            name: self._survived[name] + width if name in self._survived else 0
            for name in (wrong if len(wrong) < len(used) else ())
        }
        for name, survived in self._survived.items():
            if survived >= FULL_PASS:
                raise Violation(
                    f"{name} has trained on a wrong state for a whole turn of scrub ranges"
                )
        right = run.states.get(view.step)
        misled = width and right and update.scrub_root != model.root_of(right, view.scrub_range)
        return {states[name] for name in wrong if misled}
