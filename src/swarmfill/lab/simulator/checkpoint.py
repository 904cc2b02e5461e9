"""An operator's production pull of the whole state, for which donors may have to stay at a step."""

from __future__ import annotations

from typing import Protocol

from swarmfill.errors import JoinRefused
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.puller import puller_for
from swarmfill.lab.simulator.target import Target
from swarmfill.lab.simulator.timeline import Lane
from swarmfill.transfer.fetch.join import Calls
from swarmfill.transfer.fetch.roster import Terms
from swarmfill.transfer.fetch.whole import Whole
from swarmfill.transfer.report import Pulled


class Site(Environment, Protocol):
    """An environment that keeps a list of the checkpoints."""

    @property
    def checkpoints(self) -> list[Checkpoint]: ...


class Checkpoint:
    def __init__(self, world: Site, region: str, neighbors: tuple[str, ...]) -> None:
        self._world, self.name = world, f"operator{next(world.serials)}"
        self.state: model.Blocks = ()
        self.step = 0
        self.pulled: Pulled | None = None
        self.lane = Lane(world.timeline)
        world.network.hosts[self.name] = model.Host(self.name, region)
        world.checkpoints.append(self)
        world.trace(self.name, f"pulls from {' '.join(neighbors)}")
        terms = Terms(self.name, neighbors, world.chance.randbytes(8), discovery=True, salvage=True)
        self._puller = puller_for(world, self.name, self.lane)
        whole = self._puller.start(Whole, terms, Target(world, self, whole=True), Calls())
        self._puller.run(whole.pull(reuse=False), self._ended)

    def kill(self, silent: bool) -> None:
        self._world.fault(self.name, "dies silently" if silent else "dies")
        if silent:
            self._world.network.unplugged.add(self.name)
        self._end()

    def _ended(self, outcome: Pulled | JoinRefused) -> None:
        self._end()
        if isinstance(outcome, JoinRefused):
            self._world.trace(self.name, f"fails: {outcome}")
        else:
            self._world.trace(self.name, f"has step {outcome.step}")
            self.pulled = outcome
        self._world.checker.saved(self, outcome)

    def _end(self) -> None:
        self.lane.dead = True
        self._puller.close()
