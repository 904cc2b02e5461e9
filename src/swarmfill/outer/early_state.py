"""The stand-in that `prepare` pulls a streaming run's state into."""

from __future__ import annotations

import functools
from collections.abc import Collection

from swarmfill.config import Config
from swarmfill.outer.held_state import HeldState
from swarmfill.outer.outcome import Outcome
from swarmfill.state import pages
from swarmfill.state.arrivals import Relay
from swarmfill.state.layout import Description, Load
from swarmfill.updates.results import Update
from swarmfill.worker.early import EarlyPull
from swarmfill.worker.joining.preparation import Preparation

MODEL_NOTE = "model bytes on the host"
"""The size of the founder's trained weights, if those were on its CPU."""


def prepare(config: Config) -> Preparation:
    """Begins as much of a join as needs no state, and does not wait for any of it.

    It starts the sidecar, and warms streams from the neighbors. If they train by `StreamingDiLoCo`,
    it pulls their state too, and keeps that current until the program joins.

    Call it first, and then import PyTorch and build the model. The next `join`, `standby` or
    `found` with the same `credentials`, `listen` and `advertise` takes over what it can use. It
    gains nothing without a second or so of other work before the join, and so `join` does not do
    it: journal/warm-streams.md and journal/early-pull.md.
    """
    return Preparation(config, functools.partial(EarlyPull, EarlyState))


class EarlyState(HeldState):
    """A `StandIn`. A program may fork while it starts, and no child gets any of this."""

    def __init__(self, description: Description) -> None:
        super().__init__(description)
        self.arrivals = Relay()
        self.own_bytes = sum(each.nbytes for each in self.outer.arrays)
        self.model_bytes = int(self.notes.get(MODEL_NOTE, 0))
        for memory in self.mapped.values():
            pages.hide_from_forks(memory, True)

    def load(self, description: Description) -> Load:
        self.arrivals.forget()
        return super().load(description)

    def apply(self, update: Update) -> Outcome:
        outcome = super().apply(update)
        for sync in outcome.syncs:
            self.arrivals.stepped(self.outer.names[self.outer.part(sync.number)])
        return outcome

    def part_with(self, tensors: Collection[str]) -> None:
        for name in self.mapped.keys() & tensors:
            pages.hide_from_forks(self.mapped.pop(name), False)

    def free(self, tensors: Collection[str] | None = None) -> None:
        for name in [*self.mapped] if tensors is None else self.mapped.keys() & tensors:
            pages.free(self.mapped.pop(name))
