"""Judges each promise from what the trainers did, and the protocol's rules from its records."""

from __future__ import annotations

import array
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from swarmfill.group import events
from swarmfill.group.consensus.recovery import Survivor
from swarmfill.group.log.records import View
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.part_checker import PartChecker
from swarmfill.lab.simulator.violation import Violation

if TYPE_CHECKING:
    from swarmfill.lab.simulator.sidecar import Sidecar
    from swarmfill.lab.simulator.worker import Worker
    from swarmfill.lab.simulator.world import World

__all__ = ["Checker", "Violation"]

_JOIN_S = 2.0
_SECOND_OPINIONS = 2


@dataclass
class _Run:
    views: dict[int, View] = field(default_factory=dict)
    updates: dict[int, tuple[tuple[str, ...], bytes]] = field(default_factory=dict)
    states: dict[int, model.Blocks] = field(default_factory=dict)
    """What every worker should hold at each step."""


class Checker:
    def __init__(self, world: World) -> None:
        self._world = world
        self.runs: dict[bytes, _Run] = {}
        self.parts = PartChecker()
        self.latest: View | None = None
        self.step_times: list[float] = []
        self.calm = True
        """No fault has been played, so the promises about healthy runs apply."""
        self.recoveries = 0
        self.unwitnessed = False
        """A state was corrupt while too few members were left to outvote it."""
        self.flipped = False
        """Some worker's state has been wrong."""
        self._seen: dict[Sidecar, tuple[bytes, int]] = {}
        self._gradients: dict[tuple[str, int], list[tuple[float, bytes]]] = {}
        self._tainted: set[tuple[str, int, bytes]] = set()
        """Gradients that were offered with the root of a wrong state."""
        self._verified: set[str] = set()

    def polled(self, sidecar: Sidecar) -> None:
        view = sidecar.node.view
        if view is None or (seen := self._seen.get(sidecar)) == (view.run, view.index):
            return
        self._seen[sidecar], log = (view.run, view.index), sidecar.node.context.log
        if view.run not in self.runs:
            self._check_founding(sidecar, log.base)
        index = max(log.base.index, seen[1] if seen and seen[0] == view.run else 0)
        self._check_record(log.base)
        while entry := log.after(index):
            self._check_record(entry.view, bytes(entry.payload))
            index += 1

    def told(self, worker: Worker, command: events.Command) -> None:
        """Promise 1: only a worker with the whole, right state asks to be admitted."""
        if isinstance(command, events.Admit):
            self._check_state(worker, worker.life.run, worker.life.step, "1: asked for admission")
            self._verified.add(worker.name)
        elif isinstance(command, events.Contribute) and command.payload and worker.life.member:
            gradients = self._gradients.setdefault((worker.name, command.step), [])
            gradients.append((command.weight, command.payload))
            if worker.corrupt and command.root:
                self._tainted.add((worker.name, command.step, command.payload))
                self.note_corruption(voting=command.proven)

    def loaded(self, worker: Worker, run: bytes, step: int) -> None:
        """Promise 3: a pull ends with every block of one step, or not at all."""
        self._check_state(worker, run, step, "3: finished a pull")

    def fell_back(self, worker: Worker, reason: str) -> None:
        """Only a wrong `apply` or a wrong bit is a reason to stop rolling."""
        if self._world.job.separable and not self.flipped:
            raise Violation(f"{worker.name} pulls a sound state whole: {reason}")

    def joined(self, worker: Worker) -> None:
        """Promise 5: on healthy links a join is quick, and needs no second attempt."""
        job = self._world.job
        if self.calm and self.step_times and worker.began_at > self.step_times[0]:
            limit_s = (
                _JOIN_S + job.transfer_s + 3 * job.freeze_s
            )  # Overlapping joins' freezes queue.
            if not worker.standby and job.separable and (worker.join_s or 0.0) > limit_s:
                raise Violation(f"promise 5: {worker.name} took {worker.join_s:.2f} s to join")

    def applied(self, worker: Worker, stepped: events.Stepped, scope: set[int] | None) -> None:
        """Promises 6 and 2: one update for each step, on a state that nothing else has changed."""
        run = self.runs[worker.life.run or b""]
        if run.updates.get(stepped.step) is None:
            run.updates[stepped.step] = (stepped.contributors, stepped.payload)
            self._check_sum(stepped)
            self._check_sources(stepped)
        if run.updates[stepped.step] != (stepped.contributors, stepped.payload):
            raise Violation(f"promise 6: {worker.name} applied another update {stepped.step}")
        if scope is None:
            self._check_state(worker, worker.life.run, stepped.step - 1, "2: went on training")
        else:
            self.parts.applied(worker, stepped.step, scope)

    def left(self, sidecar: Sidecar) -> None:
        """A leaver takes no decided update with it, unless its group cannot be reached."""
        view, world = sidecar.node.view, self._world
        if self.calm and view and view.voters:
            removed_at = max(
                (i + 1 for i, v in self.runs[view.run].views.items() if self._has(v, sidecar)),
                default=0,
            )
            holders = [world.workers[name].sidecar.node.view for name in view.voters]
            if sum(bool(each and each.index >= removed_at) for each in holders) < view.majority:
                raise Violation(f"{sidecar.host.name} left before the next voters held its record")

    def note_corruption(self, voting: bool = False) -> None:
        """It takes two sound jurors to outvote a corrupt one, and one to stop any newcomer.

        `voting`: a corrupt newcomer has proven its `apply`, so its root counts as a juror's.
        """
        live, view = self._world.live(), self.latest
        jurors = [
            w for w in live if view and w.name in view.members and w.name not in view.unproven
        ]
        sound = [w for w in jurors if w.sidecar.node.member and not (w.corrupt or w.misbuilt)]
        if voting or any(each.corrupt for each in jurors):
            self.unwitnessed |= sum(each.training for each in sound) < _SECOND_OPINIONS
        if any(w.sidecar.node.member and (w.corrupt or w.misbuilt) for w in live):
            self.unwitnessed |= not sound

    def recovered(self, origin: Worker, survivors: list[Survivor]) -> None:
        """A wrong copy starts a run only if no two survivors held a right one."""
        self.recoveries, self.calm = self.recoveries + 1, False
        if origin.corrupt and not self.unwitnessed:
            if self._sound_copies(survivors) >= _SECOND_OPINIONS:
                raise Violation(f"the run was recovered from {origin.name}'s wrong state")
            self.unwitnessed = True

    def refused_recovery(self, survivors: list[Survivor]) -> None:
        """No copy is left, or the operator has to choose between some that nothing tells apart."""
        workers = self._world.workers
        self.unwitnessed |= not any(each.held for each in survivors)
        if any(each.held and workers[each.name].corrupt for each in survivors):
            self.unwitnessed |= self._sound_copies(survivors) < _SECOND_OPINIONS

    def _sound_copies(self, survivors: list[Survivor]) -> int:
        workers = self._world.workers
        return sum(bool(s.held) and s.juror and not workers[s.name].corrupt for s in survivors)

    @staticmethod
    def _has(view: View, sidecar: Sidecar) -> bool:
        return sidecar.host.name in view.members

    def _check_founding(self, sidecar: Sidecar, view: View) -> None:
        """Promise 6: only a founder or an operator starts a history."""
        if len(self.runs) > self.recoveries:
            raise Violation(f"promise 6: {sidecar.host.name} started a second run")
        known = [run.states[view.step] for run in self.runs.values() if view.step in run.states]
        first = known[-1] if known else self._world.job.first_state
        self.runs[view.run] = _Run(states={view.step: first})
        self.latest = view

    def _check_record(self, view: View, payload: bytes | None = None) -> None:
        run = self.runs[view.run]
        if known := run.views.get(view.index):
            if known.head != view.head:
                raise Violation(f"promise 6: two records were decided at index {view.index}")
            return
        run.views[view.index], before = view, run.views.get(view.index - 1)
        if before is None or payload is None:
            return
        self.note_corruption()
        if self.latest and self.latest.run == view.run:
            self.latest = view
        self._world.trace("group", _change(before, view))
        self.note_corruption()
        if view.step > before.step:
            run.states[view.step] = model.applied(self._world.job, run.states[before.step], payload)
            self.step_times.append(self._world.timeline.now)
        if view.members is not before.members:
            for name, member in view.members.items():
                if before.members.get(name) != member and name not in self._verified:
                    raise Violation(f"promise 1: {name} was admitted before it was verified")
        if view.members and len(view.voters) % 2 == 0:
            raise Violation(f"record {view.index} names {len(view.voters)} voters")

    def _check_sum(self, stepped: events.Stepped) -> None:
        """Promise 4: an update is exactly its contributors' gradients, each given as a member."""
        given = [self._gradients.get((name, stepped.step - 1)) for name in stepped.contributors]
        if not all(given):
            raise Violation(f"promise 4: step {stepped.step} uses a gradient of a non-member")
        # A name has several only if its process restarted within the step.
        totals: set[tuple[float, bytes]] = {(0.0, b"")}
        for options in given:
            totals = {
                (total + weight, self._add(so_far, weight, payload))
                for total, so_far in totals
                for weight, payload in options or ()
            }
        if (stepped.weight, stepped.payload) not in totals:
            raise Violation(f"promise 4: step {stepped.step} is not the sum of its contributors")
        if self.calm:
            self._check_attendance(stepped)

    def _check_sources(self, stepped: events.Stepped) -> None:
        """One worker cannot ruin the run: the length stays, and an audit stops a wrong gradient."""
        if self.unwitnessed or not stepped.contributors:
            return
        if self._world.job.reduction == "mean" and len(stepped.payload) != model.GRADIENT.size:
            raise Violation(f"step {stepped.step} has a gradient of the wrong length")
        for name in stepped.contributors:
            given = self._gradients[name, stepped.step - 1]
            if all((name, stepped.step - 1, payload) in self._tainted for _, payload in given):
                raise Violation(f"step {stepped.step} uses a gradient from {name}'s wrong state")

    def _check_attendance(self, stepped: events.Stepped) -> None:
        """Promise 2: serving a join, like being slow, costs nobody its place in a step."""
        views = next(iter(self.runs.values())).views.values()
        before = next(view for view in reversed(views) if view.step == stepped.step - 1)
        for name in before.slots:
            if name not in stepped.contributors and name not in self._world.departed:
                raise Violation(f"promise 2: {name} is missing from step {stepped.step}")

    def _add(self, total: bytes, weight: float, payload: bytes) -> bytes:
        if self._world.job.reduction == "gather":
            return total + payload
        values = array.array("f", payload)
        so_far = array.array("f", total or bytes(len(payload)))
        sums = (a + weight * b for a, b in zip(so_far, values, strict=False))
        return array.array("f", sums).tobytes()

    def _check_state(self, worker: Worker, run: bytes | None, step: int, promise: str) -> None:
        self.note_corruption()
        right = self.runs[run].states.get(step) if run in self.runs else None
        if worker.state != right and not (worker.corrupt or self.unwitnessed):
            number, deed = promise.split(": ")
            raise Violation(f"promise {number}: {worker.name} {deed} with a wrong step {step}")


def _change(before: View, view: View) -> str:
    text = f"record {view.index}, step {view.step}"
    for what, old, new in (
        ("members", before.members, view.members),
        ("ranks", before.slots, view.slots),
        ("voters", before.voters, view.voters),
        ("slow", before.slow, view.slow),
    ):
        if old is not new and old != new:
            text += f", {what} {' '.join(new)}"
    return text + f", proposer {view.proposer}" * (view.proposer != before.proposer)
