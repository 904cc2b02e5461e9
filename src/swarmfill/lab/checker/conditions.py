"""Whether the scenario gave a join what the promises assume. In doubt, it did not."""

from __future__ import annotations

import math
from collections.abc import Iterator

import numpy as np

from swarmfill.lab.division import Division
from swarmfill.lab.history import Called, Corrupted, Ended, Joined
from swarmfill.lab.origin import origin_of
from swarmfill.lab.run import Attempt, Run, Stage
from swarmfill.lab.scenario import (
    Corrupt,
    Event,
    Heal,
    Join,
    Kill,
    Leave,
    Partition,
    Pause,
    Promote,
    SetLink,
    SetNic,
    Spoil,
    pair,
)

SETTLE_S = 5.0
"""How long after a kill, a pause or a partition the group may still be dealing with it."""
LONGEST_RTT_MS = 100.0
UPDATE_SHARE = 0.25
"""Links that are healthy carry an update in this share of a step."""
DENSE_BYTES_PER_S = 2e9
"""A cautious rate for replaying dense steps, which no link can speed up."""
STUCK_S = 20.0
"""A join that has verified nothing for this long has been given up, whatever it says."""

UNSTAGED = "these histories say nothing of the links or the faults"
UNHEALTHY = "a fault was in effect, or one of its links was not healthy"
LIMITED = "the machine set the pace"


class Conditions:
    def __init__(self, run: Run, stage: Stage) -> None:
        self._run, self._scenario = run, stage.scenario
        self._fired = [(run.zero_s + at_ms / 1000, event) for at_ms, event in stage.fired]
        self._links = stage.scenario.link_table()

    def paused_hosts(self) -> set[str]:
        return {
            name for _, event in self._fired if isinstance(event, Pause) for name in event.hosts
        }

    def healthy(self, host: str, start_s: float, end_s: float) -> bool:
        """No fault was in effect anywhere, and all the host's links carry the updates easily."""
        others = (each.name for each in self._scenario.hosts if each.name != host)
        return not any(self._faults(start_s, end_s)) and all(
            self._link_is_healthy(host, other) for other in others
        )

    def calm(self, start_s: float, end_s: float) -> bool:
        """Nothing but flipped bits was in effect."""
        return all(isinstance(event, Corrupt) for event in self._faults(start_s, end_s))

    def can_repair(self, host: str, start_s: float, end_s: float) -> bool:
        """All was calm, and any one of the host's links could fill it in a quarter of the time."""
        others = [each.name for each in self._scenario.hosts if each.name != host]
        least_gbps = 8e-9 * self._scenario.state_bytes / ((end_s - start_s) / 4)
        return (
            self.calm(start_s, end_s)
            and self._replay_is_cheap()
            and not no_sound_majority(self._run, end_s)
            and all(self._link_is_healthy(host, other) for other in others)
            and all(self._gbps(host, other) >= least_gbps for other in others)
        )

    def lack(self, attempt: Attempt, limit_s: float) -> str | None:
        """Why the limit does not bind a join. It does if all was healthy, and the links could
        fill this joiner and its rivals in half the time."""
        if not attempt.history or not attempt.event or attempt.bound_ms is None:
            return "its links could never have delivered the state"
        if attempt.event.standby or attempt.event.shards is not None:
            return "it was a standby, or had a forced shard count"
        start_s = attempt.history.time_of(Called)
        end_s = min(start_s + limit_s, attempt.history.time_of(Joined))
        if not {x.host for x in self._run.members_at(start_s)}.issuperset(attempt.event.neighbors):
            return "a neighbor was not a member"
        rivals = sum(
            each.time_of(Called) <= end_s and start_s <= each.time_of(Joined)
            for each in self._run.histories
            if each.is_joiner and self._run.last_alive_s(each) > start_s
        )
        if rivals * attempt.bound_ms / 1000 > limit_s / 2:
            return f"the links needed over {limit_s / 2:g} s for it and the joins beside it"
        if not self._replay_is_cheap():
            return "replaying a step takes over half a step"
        if not self.healthy(attempt.host, start_s, end_s):
            return UNHEALTHY
        return None

    def sound_donors(self, join: Join, start_s: float, end_s: float) -> list[str]:
        """Enough members for their budgets to hold what it needs, a neighbor among them, or none.

        Nothing happened to them, their links are healthy, and they kept training.
        """
        run, touched = self._run, set[str]()
        for event in self._faults(start_s, end_s):
            match event:
                case Kill() | Leave() | Pause():
                    touched.update(event.hosts)
                case SetLink():
                    touched.update({event.a, event.b} - {join.host})
                case SetNic():
                    touched.add(event.host)
                case Partition():
                    return []
        if join.host in touched or not self._replay_is_cheap():
            return []
        members = [each for each in run.members_at(start_s) if not each.defect]
        corrupt = {each.host for each in run.histories if each.time_of(Corrupted) <= end_s}
        if join.host in corrupt or 2 * len(corrupt) >= len(members):
            return []  # The members' digests may be tied.
        sound = [
            each.host
            for each in members
            if each.host not in touched | corrupt | {join.host}
            and any(record.at_s > end_s - 1 for record in each.steps_as_member())
            and self._link_is_healthy(join.host, each.host)
        ]
        sound.sort(key=lambda name: name not in join.neighbors)
        size_bytes = self._bytes_of_one_step(join)
        needed = math.ceil(size_bytes / (self._scenario.snapshot_budget_bytes or size_bytes))
        return sound[:needed] if len(sound) >= needed and sound[0] in join.neighbors else []

    def _bytes_of_one_step(self, join: Join) -> int:
        """The most that the donors must hold at once: the largest part, if the join can roll."""
        if not self._scenario.has_parts or join.shards is not None or join.defect:
            return self._scenario.state_bytes
        edges = Division(origin_of(self._run.histories[0].workload).places).edges
        return int(np.diff(edges).max())

    def _faults(self, start_s: float, end_s: float) -> Iterator[Event]:
        """The events that were in effect at some time between the two."""
        for at_s, event in self._fired:
            match event:
                case Join() | Promote() | Heal() | Spoil():
                    continue
                case Leave():
                    until_s = at_s
                case Kill():
                    until_s = at_s + SETTLE_S
                case Pause():
                    until_s = at_s + event.for_ms / 1000 + SETTLE_S
                case Partition():
                    heals_s = (t for t, x in self._fired if isinstance(x, Heal) and t >= at_s)
                    until_s = min(heals_s, default=math.inf) + SETTLE_S
                case _:
                    until_s = math.inf
            if at_s <= end_s and until_s >= start_s:
                yield event

    def _link_is_healthy(self, a: str, b: str) -> bool:
        scenario, link = self._scenario, self._links[pair(a, b)]
        copies = len(scenario.hosts) if scenario.reduction == "gather" else 1
        room_bytes = self._gbps(a, b) * 1e9 / 8 * UPDATE_SHARE * scenario.step_ms / 1000
        fits = copies * scenario.update_bytes <= room_bytes
        return fits and link.loss == 0 and link.rtt_ms <= LONGEST_RTT_MS

    def _gbps(self, a: str, b: str) -> float:
        ends = self._scenario.host(a), self._scenario.host(b)
        caps_gbps = [host.nic_gbps for host in ends]
        if ends[0].region != ends[1].region:
            caps_gbps += [self._scenario.uplink_gbps(host.region) for host in ends]
        return min(self._links[pair(a, b)].gbps, *caps_gbps)

    def _replay_is_cheap(self) -> bool:
        scenario = self._scenario
        replay_ms = 1000 * scenario.state_bytes / DENSE_BYTES_PER_S * scenario.dense
        return replay_ms + scenario.apply_ms <= scenario.step_ms / 2


def doubt(run: Run) -> str | None:
    """Why no time of this run can be held against the scenario."""
    if not run.stage:
        return UNSTAGED
    return LIMITED if run.stage.machine_limited else None


def no_sound_majority(run: Run, before_s: float) -> bool:
    """At some time the lab had corrupted half of the members. Stopping is then the right answer."""
    changes = (each.time_of(kind) for each in run.histories for kind in (Joined, Ended))
    flips = (flip.at_s for each in run.histories for flip in each.all(Corrupted))
    for at_s in {each for each in (*changes, *flips) if each < before_s}:
        members = [each for each in run.members_at(at_s) if not each.defect]
        if members and 2 * sum(x.time_of(Corrupted) <= at_s for x in members) >= len(members):
            return True
    return False
