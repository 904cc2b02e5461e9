"""Carries out a node's trials of avoided routes, on modelled streams."""

from __future__ import annotations

import itertools
from collections.abc import Mapping

from swarmfill.group.allreduce.crossings import Late, Trial
from swarmfill.group.log.records import Member
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.streams import Shipment, Streams
from swarmfill.lab.simulator.timeline import Lane


class Sounder:
    def __init__(self, world: Environment, lane: Lane, name: str) -> None:
        self._world, self._lane, self._name = world, lane, name
        self._trials: dict[Member, Trial] = {}
        self._streams: dict[Member, Streams] = {}

    def tick(self, rates: Mapping[Member, float]) -> Late:
        now = self._world.timeline.now
        self._trials = {to: self._trials.get(to) or Trial(now, 1) for to in rates}
        trying = [to for to, trial in self._trials.items() if not trial.is_resting(now)]
        for to in self._streams.keys() - trying:
            self._streams.pop(to).recall(lambda _: False)
        for to in itertools.filterfalse(self._streams.__contains__, trying):
            self._streams[to] = Streams(self._world, self._lane, self._name)
        for to, streams in self._streams.items():
            rtt_s = self._world.network.rtt_s(self._name, to.name)
            measured = streams.arrived_bytes(to.name), rates[to], rtt_s
            if size_bytes := self._trials[to].look(now, *measured):
                streams.ship(to.name, Shipment("filler", size_bytes, lambda: None))
        return {to.name: trial.verdict for to, trial in self._trials.items() if trial.verdict}
