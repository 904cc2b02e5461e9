"""A finished run: all that the checker and the report are made from."""

from __future__ import annotations

import functools
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from swarmfill.errors import ConfigError
from swarmfill.lab.bound import bound_ms
from swarmfill.lab.history import Applied, Called, Ended, History, Joined, Offered, Progressed
from swarmfill.lab.network import Load
from swarmfill.lab.scenario import Event, Join, Scenario

CLOCK_SKEW_S = 0.25
"""How far the clocks of separate machines may disagree."""


@dataclass(frozen=True)
class Attempt:
    """One call of join or standby. Outside a staged run there is no event, and so no bound."""

    host: str
    history: History | None
    event: Join | None = None
    bound_ms: float | None = None


@dataclass(frozen=True)
class Stage:
    """What the lab did to the workers. Times are on the run's clock."""

    scenario: Scenario
    fired: Sequence[tuple[float, Event]]
    entries: Sequence[tuple[Join, History | None]]
    shaping: str
    load: Load
    tuned_hosts: Sequence[str] = ()
    uplink_bytes: Mapping[str, int] = field(default_factory=dict)
    """What has come into each region that has an uplink."""

    @property
    def machine_limited(self) -> bool:
        return self.load.limited


@dataclass(frozen=True)
class Run:
    histories: Sequence[History]
    zero_s: float
    end_s: float
    stage: Stage | None = None
    """None for histories gathered from separate machines, which may be missing or cut short."""

    @classmethod
    def gathered(cls, histories: Sequence[History]) -> Run:
        entered = [each for each in histories if each.first(Called)]
        if not entered:
            raise ConfigError("These histories hold no worker that founded or joined a run.")
        for each in entered:
            if each.workload != entered[0].workload:
                raise ConfigError(
                    f"{entered[0].host!r} and {each.host!r} ran different workloads: "
                    f"{entered[0].workload} and {each.workload}."
                )
        entered.sort(key=lambda each: each.time_of(Called))
        zero_s = min(each.time_of(Joined) for each in entered)
        end_s = max(each.records[-1].at_s for each in entered)
        return cls(entered, zero_s if math.isfinite(zero_s) else entered[0].time_of(Called), end_s)

    @property
    def skew_s(self) -> float:
        return 0.0 if self.stage else CLOCK_SKEW_S

    def ms(self, at_s: float) -> float:
        """A moment on the run's clock."""
        return 1000 * (at_s - self.zero_s)

    def last_alive_s(self, history: History) -> float:
        if history.first(Ended):
            return history.time_of(Ended)
        return math.inf if self.stage else history.records[-1].at_s

    def members_at(self, at_s: float) -> list[History]:
        """The processes that had joined by then, and were still there."""
        return [
            each
            for each in self.histories
            if each.time_of(Joined) <= at_s < self.last_alive_s(each)
        ]

    @functools.cached_property
    def attempts(self) -> list[Attempt]:
        if not self.stage:
            return [Attempt(each.host, each) for each in self.histories if each.is_joiner]
        attempts = []
        for event, history in self.stage.entries:
            if history is None or not history.first(Called):
                attempts.append(Attempt(event.host, history, event))
                continue
            start_ms = self.ms(history.time_of(Called))
            scenario, fired = self.stage.scenario, self.stage.fired
            bound = bound_ms(scenario, event.host, event.neighbors, start_ms, fired)
            attempts.append(Attempt(event.host, history, event, bound))
        return attempts

    @functools.cached_property
    def applied(self) -> dict[int, list[tuple[History, Applied]]]:
        """Everyone who applied each step, by step and then by time."""
        found = defaultdict(list)
        for history in self.histories:
            for record in history.all(Applied):
                found[record.step].append((history, record))
        return {step: sorted(found[step], key=lambda each: each[1].at_s) for step in sorted(found)}

    @functools.cached_property
    def offered(self) -> defaultdict[int, list[tuple[History, Offered]]]:
        """The gradients offered for each step, which were computed on the one before."""
        found = defaultdict(list)
        for history in self.histories:
            for record in history.all(Offered):
                found[record.step + 1].append((history, record))
        return found

    @functools.cached_property
    def donors(self) -> set[str]:
        """The hosts that some joiner had bytes from."""
        progress = (record for each in self.histories for record in each.all(Progressed))
        return {name for each in progress for name, sent in each.bytes_by_source.items() if sent}

    def first_use(self, history: History) -> int | None:
        """The first step that used a gradient of this process."""
        for offer in history.all(Offered):
            for _, record in self.applied.get(offer.step + 1, ())[:1]:
                if history.host in record.contributors and record.at_s >= offer.at_s - self.skew_s:
                    return record.step
        return None
