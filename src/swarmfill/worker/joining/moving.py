"""Moves an early copy from its stand-in into the program's state, with no second copy of it."""

from __future__ import annotations

from collections.abc import Callable, Collection, Mapping
from typing import Protocol, cast

from swarmfill.errors import SwarmfillError
from swarmfill.state import condition
from swarmfill.state.arrivals import Arrivals, Relay, arrivals_of
from swarmfill.state.layout import Description, State
from swarmfill.state.parts import PartLoad, Parts, parts_of
from swarmfill.state.store import Range
from swarmfill.transfer.store import store_of
from swarmfill.updates.results import Update

Adopt = Callable[[Mapping[str, memoryview]], Collection[str]]
"""A state may have one as `adopt`. It makes that memory its own for those of the named tensors that
no program can reach and that lie on the host, and returns their names."""


class StandIn(State, Protocol):
    parts: Parts
    arrivals: Relay
    own_bytes: int
    """The size of the tensors that a state may adopt."""
    model_bytes: int
    """The memory that the program's model is likely to take on the host."""

    def apply(self, update: Update) -> object: ...

    def part_with(self, tensors: Collection[str]) -> None:
        """Their memory is the program's from now on, so `free` leaves it alone."""

    def free(self, tensors: Collection[str] | None = None) -> None:
        """Gives their memory back to the kernel. By default, all."""


def obstacle_to_moving(stand_in: StandIn, state: State, latest: Description) -> str:
    """Leaves the state as it is. An ordinary join raises for any misfit that still holds then.

    The state must fit the run's `latest` step as well as the copy's, which may be long past.
    """
    if not (_adopt_of(state) and (parts := parts_of(state))):
        return "this state is not one of StreamingDiLoCo"
    if condition.may_be_last_copy(state):
        return "this state has been in a run"
    try:
        state.load(latest)
        state.load(stand_in.capture().describe())
    except SwarmfillError:
        return "this state does not fit the group's"
    return "" if parts.encode() == stand_in.parts.encode() else "this state has other parts"


def _adopt_of(state: State) -> Adopt | None:
    return getattr(state, "adopt", None)


class Move:
    """The pull goes on into the stand-in's memory, of which the state has adopted what it can."""

    def __init__(self, stand_in: StandIn, state: State, apply: Callable[[Update], object]) -> None:
        self.state, self.apply, self._stand_in = state, apply, stand_in
        adopt, capture = _adopt_of(state), stand_in.capture()
        assert adopt
        description = capture.describe()
        self._names = [each.name for each in description.tensors]
        self.adopted = {*adopt(dict(zip(self._names, capture.buffers(), strict=True)))}
        stand_in.part_with(self.adopted)
        self._load = state.load(description)
        self._arrivals: Arrivals | None = arrivals_of(state)

    def attach(self) -> None:
        """From now on, the state hears of each adopted tensor that is complete."""
        self._stand_in.arrivals.attach(self._arrivals, self.adopted)

    def finish(self) -> None:
        """The stand-in is complete, and nothing reads it any more."""
        stand_in, load = self._stand_in, cast(PartLoad, self._load)
        capture, store = stand_in.capture(), store_of(self._load)
        for at, (name, content) in enumerate(zip(self._names, capture.buffers(), strict=True)):
            if content.nbytes and name not in self.adopted:
                store.write([Range((at,), 0, content.nbytes)], [content])
                stand_in.free([name])
        load.begin(capture.describe())
        load.settle(range(len(self._names)))
        stand_in.arrivals.attach(None, ())
