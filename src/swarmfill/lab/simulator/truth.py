"""What each worker should hold, and the few things that no protocol could have decided.

A wrong state may win only where fewer than two right ones could speak against it. It then becomes
the run's state, and everything that follows is judged against it as strictly as before.
"""

from __future__ import annotations

from collections.abc import Collection
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple

from swarmfill.group.log.records import View
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.violation import Violation

if TYPE_CHECKING:
    from swarmfill.lab.simulator.worker import Worker
    from swarmfill.lab.simulator.world import World

_SECOND_OPINIONS = 2


@dataclass
class Run:
    job: model.Job
    states: dict[int, model.Blocks]
    """What every worker should hold at each step."""
    views: dict[int, View] = field(default_factory=dict)
    payloads: dict[int, bytes] = field(default_factory=dict)
    updates: dict[int, tuple[tuple[str, ...], bytes]] = field(default_factory=dict)
    """As the first trainer to apply each was given it."""
    losers: list[tuple[int, model.Blocks]] = field(default_factory=list)
    """Each state that was right until another won, with its step."""
    tied: bool = False
    unseconded: set[int] = field(default_factory=set)
    """The steps whose audit was decided by one worker."""

    @property
    def view(self) -> View:
        return self.views[max(self.views)]

    def extend(self, step: int, payload: bytes) -> None:
        self.payloads[step] = payload
        self.states[step] = model.applied(self.job, self.states[step - 1], payload)

    def is_right(self, step: int, state: model.Blocks) -> bool:
        if step in self.states:
            return self.states[step] == state
        return self._meet((step, state), max(self.states.items()))

    def has_lost(self, step: int, state: model.Blocks) -> bool:
        return any(self._meet((step, state), loser) for loser in self.losers)

    def knows(self, step: int, state: model.Blocks) -> bool:
        return self.is_right(step, state) or self.has_lost(step, state)

    def replace(self, step: int, state: model.Blocks) -> None:
        last = max(self.states)
        self.losers.append((last, self.states[last]))
        self.states = {step: state}
        for later in range(step + 1, last + 1):
            self.extend(later, self.payloads[later])

    def successor(self, step: int, state: model.Blocks, last: int) -> Run:
        """A recovered run. Its origin may have yet to apply the updates up to `last`."""
        run = Run(self.job, {step: state}, losers=[*self.losers])
        run.payloads |= {at: payload for at, payload in self.payloads.items() if at <= last}
        for later in range(step + 1, last + 1):
            run.extend(later, self.payloads[later])
        return run

    def _meet(self, *pair: tuple[int, model.Blocks]) -> bool:
        """Whether the run's updates lead from the earlier state to the later."""
        (step, state), (last, goal) = sorted(pair)
        for later in range(step + 1, last + 1):
            if later not in self.payloads:
                return False
            state = model.applied(self.job, state, self.payloads[later])
        return state == goal


class Excuse(NamedTuple):
    what: str
    contested: bool
    """A right copy was still alive. Otherwise there was nothing to decide."""


class Truth:
    def __init__(self, world: World) -> None:
        self._world = world
        self.excuses: list[Excuse] = []

    def witnesses(self, view: View, among: Collection[str] | None = None) -> list[Worker]:
        """The members that hold the right state, and have shown that their `apply` is right."""
        return [
            each
            for each in self._holders()
            if view.has(each.name, each.sidecar.node.context.me.incarnation)
            and (among is None or each.name in among)
            and (each.name not in view.unproven or each.proven)
        ]

    def jurors(self, view: View) -> list[Worker]:
        """The witnesses that a pull can ask."""
        return self.witnesses(view, view.members.keys() - view.unproven)

    def losers(
        self, run: Run, state: model.Blocks, step: int, among: Collection[str]
    ) -> list[Worker]:
        """Those with a proven `apply` that hold this state, if it was right until another won."""
        holders = (w for w in self._world.live() if (w.step, w.state) == (step, state))
        return [w for w in holders if w.name in among and w.proven and run.has_lost(step, state)]

    def excuse(self, what: str, witnesses: Collection[Worker]) -> None:
        """One right state against one wrong one is the same, whichever of them is which."""
        if len(witnesses) >= _SECOND_OPINIONS:
            names = " and ".join(each.name for each in witnesses)
            raise Violation(f"{what}, though {names} could have shown which state is right")
        self.concede(what)

    def concede(self, what: str) -> None:
        self._world.trace("checker", f"{what}, which nobody could have known")
        self.excuses.append(Excuse(what, bool(self._holders())))

    def adopt(
        self, run: Run, step: int, state: model.Blocks, what: str, witnesses: Collection[Worker]
    ) -> None:
        self.excuse(what, witnesses)
        run.replace(step, state)
        for worker in self._world.workers.values():
            if worker.life.run == run.view.run and worker.state and not worker.rolling:
                worker.corrupt = not run.is_right(worker.step, worker.state)

    def _holders(self) -> list[Worker]:
        return [
            each
            for each in self._world.live()
            if each.sidecar.donor.held and not each.corrupt and each.defect != "apply"
        ]
