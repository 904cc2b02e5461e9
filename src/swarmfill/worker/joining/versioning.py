"""Follows which part groups each update touches, for a state that declares it."""

from __future__ import annotations

from swarmfill.state.layout import Capture, State
from swarmfill.state.parts import parts_of, touched_by
from swarmfill.transfer.division import Division, divided
from swarmfill.transfer.versions import Tracker, Versions
from swarmfill.updates.results import Update


class Versioning(Tracker):
    def __init__(self, state: State) -> None:
        super().__init__()
        self._parts = parts_of(state) if getattr(state, "touches", None) else None
        self.declared = self._parts is not None
        """The state says what each update touches."""
        self.exact = self.declared and bool(getattr(state, "touches_exactly", False))
        """Whether that comes from the library itself, so hashes can be kept for each version."""
        self.division: Division | None = None
        """The state's division into part groups, as last seen. None unless it is `declared`."""

    def touched(self, state: State, update: Update) -> frozenset[int] | None:
        """The part groups that the update will write, with the common one. None for all."""
        if not (self.declared and self.step + 1 == update.step):
            return None
        division = self.division or self.look(self.step, state.capture())
        return division.touched(touched_by(state, update))

    def loaded(self, step: int, versions: Versions) -> None:
        super().loaded(step, versions)
        self.division = None

    def published(self, step: int, capture: Capture) -> Versions:
        if self.declared:
            self.look(step, capture)
        return self.versions

    def look(self, step: int, capture: Capture) -> Division:
        """Notes the layout that the state has at this step."""
        tensors, division = capture.describe().tensors, self.division
        if not division or not (division.tensors is tensors or division.tensors == tensors):
            division = self.division = divided(tensors, self._parts)
        self.divided(step, division.shape.layout, len(division.part_groups))
        return division
