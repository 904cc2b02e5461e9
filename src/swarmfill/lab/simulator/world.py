"""A simulated group, the things that can be done to it, and what it owes once they stop."""

from __future__ import annotations

import contextlib
import dataclasses
import itertools
import math
import random
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence

from swarmfill.errors import NotReproducible, SwarmfillError
from swarmfill.group.messages import Moved
from swarmfill.group.paxos import recovery
from swarmfill.lab.simulator.checker import Checker
from swarmfill.lab.simulator.checkpoint import Checkpoint
from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.network import Network
from swarmfill.lab.simulator.timeline import Timeline
from swarmfill.lab.simulator.violation import Violation
from swarmfill.lab.simulator.worker import Worker

_NEIGHBORS = 4
_RESTART_S = 0.5
_SETTLE_S = 120.0
_LOOK_S = 0.25
_STALL_SAID_S = 10.0
_RECOVERY_S = 3.0
"""How long after a pause or a cut a worker may still be catching up."""


class World:
    def __init__(self, seed: int, job: Job, tracer: Callable[[str], None] | None = None) -> None:
        self.job, self._tracer = job, tracer
        self.chance = random.Random(seed)
        self._heeds_marks = random.Random(f"operator {seed}").random() < 0.5
        self.serials: Iterator[int] = itertools.count(1)
        self.timeline = Timeline()
        self.network = Network(self.timeline, self.chance, job)
        self.checker = Checker(self)
        self.workers: dict[str, Worker] = {}
        """The latest process on each host, alive or not."""
        self.checkpoints: list[Checkpoint] = []
        self.opened_at: dict[str, float] = {}
        """Of each host that was behind NAT until an operator opened its port."""
        self.frozen_at = 0.0
        """When a trainer was last held up by serving a pull, which is no stall."""
        self.departed: set[str] = set()
        self.roots: dict[bytes, bytes] = {}
        """The model's root, which shows the state, for each that a donor has given a pull."""
        self._troubled_until: dict[str, float] = {}
        self._silenced_until: dict[str, float] = {}

    def trace(self, who: str, what: object) -> None:
        if self._tracer:
            self._tracer(f"{self.timeline.now:8.3f} {who}: {what}")

    def live(self) -> list[Worker]:
        return [worker for worker in self.workers.values() if not worker.lane.dead]

    def found(self, hosts: Sequence[Host]) -> None:
        """Returns once they are all training."""
        self.launch(hosts)
        self.run_until(lambda: len(self.checker.step_times) > 1, "the run did not start")

    def launch(self, hosts: Sequence[Host]) -> None:
        self.network.hosts |= {host.name: host for host in hosts}
        founder, *others = hosts
        self.workers[founder.name] = Worker(self, founder, (), founding_size=len(hosts))
        for host in others:
            self.join(host, (founder.name,))

    def join(
        self, host: Host, neighbors: Sequence[str] = (), standby: bool = False, early_s: float = 0.0
    ) -> Worker:
        """By default its neighbors are some of the members that it can dial, which may be dead."""
        if earlier := self.workers.get(host.name):
            earlier.kill()
        self.network.hosts[host.name] = dataclasses.replace(host, defect="", differs_at=None)
        if host.nat and not host.forwarded:
            self.fault(host.name, f"is behind NAT {host.nat}")
        view, admits = self.checker.latest, self.network.admits
        others = [name for name in view.members if name != host.name] if view else []
        others = [name for name in others if admits(host.name, name)] or others
        listed = tuple(neighbors or self.chance.sample(others, min(_NEIGHBORS, len(others))))
        self.trace(host.name, f"joins through {' '.join(listed)}")
        self.network.unplugged.discard(host.name)
        worker = self.workers[host.name] = Worker(
            self, host, listed, standby=standby, early_s=early_s
        )
        return worker

    def leave(self, name: str) -> None:
        self.trace(name, "leaves")
        self.departed.add(name)
        self.workers[name].terminate()

    def kill(self, name: str, silent: bool = False) -> None:
        self.fault(name, "dies silently" if silent else "dies")
        if silent:
            self.network.unplugged.add(name)
        self.workers[name].kill()

    def pause(self, name: str, for_s: float, trainer_only: bool = False) -> None:
        self.fault(name, f"{'hangs' if trainer_only else 'is paused'} for {for_s:.2f} s")
        self.workers[name].lane.stop(for_s)
        self._trouble([name], for_s, silences=not trainer_only)
        if not trainer_only:
            self.workers[name].sidecar.lane.stop(for_s)

    def cut(self, side: Iterable[str], other: Iterable[str], one_way: bool = False) -> None:
        pairs = [(a, b) for a, b in itertools.product(side, other) if a != b]
        self.fault("network", f"loses {pairs}" + " and the reverse" * (not one_way))
        self.network.cuts |= {*pairs, *(() if one_way else ((b, a) for a, b in pairs))}

    def heal(self) -> None:
        self.trace("network", "heals")
        self._trouble(filter(self._cut_off, self.workers))
        self.network.cuts.clear()
        self.network.blocked.clear()
        self.network.send_shares.clear()
        self.network.weather = None
        self.timeline.later(0.0, self.network.rebook)  # The caller may restore rates too.

    def troubled(self, name: str) -> bool:
        """It is paused or cut off, or has only just been."""
        return self._cut_off(name) or self.timeline.now < self._troubled_until.get(name, 0.0)

    def silenced(self, name: str) -> bool:
        """As `troubled`, but not for a trainer that hangs, whose sidecar still speaks for it."""
        return self._cut_off(name) or self.timeline.now < self._silenced_until.get(name, 0.0)

    def rebuild(self) -> None:
        """The run has become a misbuilt worker's, so that all are built alike from now on."""
        for worker in self.workers.values():
            worker.defect, worker.differs_at = "", None

    def _cut_off(self, name: str) -> bool:
        return bool(self.network.weather) or any(name in pair for pair in self.network.cuts)

    def _trouble(self, names: Iterable[str], for_s: float = 0.0, silences: bool = True) -> None:
        until = self.timeline.now + for_s + _RECOVERY_S
        for name in names:
            self._troubled_until[name] = max(until, self._troubled_until.get(name, 0.0))
            if silences:
                self._silenced_until[name] = max(until, self._silenced_until.get(name, 0.0))

    def fault(self, who: str, what: str) -> None:
        self.trace(who, what)
        self.checker.calm = False

    def failed(self, worker: Worker, error: SwarmfillError) -> None:
        """Its supervisor starts it again."""
        self.trace(worker.name, f"fails: {error}")
        if self.checker.calm and (not self.checker.latest or self.checker.latest.members):
            raise Violation(f"{worker.name} failed in a healthy run: {error}")
        if isinstance(error, NotReproducible):
            self.checker.stopped(worker, error)
        worker.terminate(error)
        self.timeline.later(_RESTART_S, self._restart, worker)

    def lost_early_copy(self, worker: Worker, error: SwarmfillError) -> None:
        """Its program joins in the ordinary way."""
        self.trace(worker.name, f"gives up its early copy: {error}")
        if self.checker.calm and self.checker.latest and self.checker.latest.members:
            raise Violation(f"{worker.name} lost its early copy in a healthy run: {error}")
        worker.terminate()
        left_s = worker.began_at - self.timeline.now
        self.timeline.later(max(left_s, _RESTART_S), self._restart, worker)

    def closed(self, worker: Worker, error: SwarmfillError) -> None:
        """It says that it cannot go on, which is right only if its run has no members left."""
        if self.checker.runs[worker.life.run or b""].view.members:
            raise Violation(f"{worker.name} gave up on a live run: {error}")
        self.trace(worker.name, f"ends: {error}")
        worker.terminate(error)

    def run_until(self, done: Callable[[], bool], complaint: str, look_s: float = _LOOK_S) -> None:
        give_up_at = self.timeline.now + _SETTLE_S + 20 * self.job.step_s
        while not done():
            if self.timeline.now > give_up_at:
                for worker in self.live():
                    self.trace(worker.name, worker.describe())
                raise Violation(complaint)
            self.timeline.run(look_s)

    def settle(self) -> None:
        """Heals the network. Then every live worker must train, and only they, with equal states.

        If most voters are dead the rest must say so, and an operator recovers the run.
        """
        self.heal()
        for worker in self.live():
            worker.defect = worker.defect if worker.defect == "apply" else ""
        steps, lost_at = len(self.checker.step_times), None

        def settled() -> bool:
            nonlocal lost_at
            self._open_ports()
            for worker in self.live():
                if worker.standby and worker.join_s is None:
                    worker.promote()
                    if self._stranded(worker):
                        self.trace(worker.name, "knows no live member, and is restarted")
                        self._restart(worker)
                if self._waits_for_the_dead(worker):
                    self._outwait(worker)
                if self._walled_out(worker):
                    self.trace(worker.name, "can dial no member that it knows, and is restarted")
                    self._restart(worker)
                if self._outran_recovery(worker):
                    self.trace(worker.name, "is ahead of the recovered run, and is restarted")
                    self._restart(worker)
            survivors = [each for each in self.live() if each.sidecar.node.member]
            if not (survivors or self._admitted()):
                return self._salvage()
            if survivors and self._orphaned(survivors):
                return self._salvage()
            if survivors and not self._quorate():
                paused = any(each.sidecar.lane.stops or each.lane.stops for each in survivors)
                lost_at = self.timeline.now if paused or not lost_at else lost_at
                if self.timeline.now - lost_at > _STALL_SAID_S:
                    lost_at = None
                    self._recover(survivors)
                return False
            lost_at = None
            return len(self.checker.step_times) > steps + 1 and self.whole()

        self.run_until(settled, "liveness: the healed group did not get everyone training")

    def _open_ports(self) -> None:
        """The operator does so only if no proven member with the right state can be dialled by
        all."""
        view, hosts, admits = self.checker.latest, self.network.hosts, self.network.admits
        if view is None or all(admits("", name) for name in hosts):
            return
        sound = (each for each in self.live() if each.sidecar.donor.held and not each.corrupt)
        if not any(
            admits("", w.name) and self.checker.truth.is_proven_member(view, w) for w in sound
        ):
            self.trace("operator", "opens every port")
            self.opened_at |= {name: self.timeline.now for name in hosts if not admits("", name)}
            hosts |= {name: dataclasses.replace(host, nat="") for name, host in hosts.items()}

    def _salvage(self) -> bool:
        """No member holds the state. True if nobody does, so that only a checkpoint can help."""
        owed = [each for each in self.live() if each.owed and not each.damaged]
        for worker in owed:
            if not worker.sidecar.donor.held:
                self._outwait(worker)
        causes = (each.sidecar.status.stall_cause for each in owed)
        stopped = all(cause in recovery.STOPPED_FOR_GOOD for cause in causes)
        if owed and stopped and all(each.sidecar.donor.held for each in owed):
            for worker in self.live():
                if worker.sidecar.node.member and worker not in owed:
                    self.kill(worker.name)
            self._recover([])
        return not owed

    def _outwait(self, joiner: Worker) -> None:
        """Its ten minutes of patience pass at once. It must then give up by itself."""
        if joiner.life.awaits_members and joiner.life.waiting_since != -math.inf:
            self.trace(joiner.name, "has waited for ten minutes")
            joiner.life.waiting_since = -math.inf

    def _stranded(self, standby: Worker) -> bool:
        """The group trains on without knowing of it, and it knows only members that have gone."""
        view, node = self.checker.latest, standby.sidecar.node
        if not (view and node.view and standby.sidecar.status.stall_cause == "majority"):
            return False
        views = self.checker.runs[view.run].views.values()
        known = {*node.addresses(), *standby.neighbors}
        is_listed = any(each.name == standby.name for each in view.followers)
        return (
            node.view.run == view.run
            and not (is_listed and self.network.admits(view.proposer, standby.name))
            and not any(each.name in known for each in self.live())
            and not any(standby.name in each.members for each in views)
            and self._quorate()
        )

    def _waits_for_the_dead(self, joiner: Worker) -> bool:
        """It says that it waits, and no worker that it knows of has a state to give.

        It cannot tell a silent death from a cut.
        """
        if not joiner.life.awaits_members:
            return False
        known = {*joiner.sidecar.node.addresses(), *joiner.neighbors}
        others = (each.sidecar for each in self.live() if each.name in known)
        return not any(each.node.member or each.donor.held for each in others)

    def _walled_out(self, worker: Worker) -> bool:
        """It says that it is stalled, and the group that trains on cannot call it back."""
        view, node, admits = self.checker.latest, worker.sidecar.node, self.network.admits
        if not (view and node.view) or admits(view.proposer, worker.name):
            return False
        known = (each.name for each in self.live() if each.name in node.view.members)
        return (
            not view.has(worker.name, node.context.me.incarnation)
            and worker.sidecar.status.stall_cause == "majority"
            and not any(admits(worker.name, name) for name in known if name in view.members)
            and self._quorate()
        )

    def _outran_recovery(self, worker: Worker) -> bool:
        """It says so, and is indeed more than two steps past the recovered one."""
        view, latest = worker.sidecar.node.view, self.checker.latest
        if not (view and latest and worker.sidecar.node.heartbeats.stalls.ahead_of_successor):
            return False
        return any(each.run == view.run and view.step > each.step + 2 for each in latest.formers)

    def _orphaned(self, survivors: list[Worker]) -> bool:
        """The last copy has died in the middle of the survivors' repairs, and they say so."""
        if any(w.sidecar.node.context.root_report and not w.damaged for w in self.live()):
            return False
        return all(each.sidecar.stalled for each in survivors)

    def _admitted(self) -> bool:
        """Somebody is a member, and may not know it yet."""
        view = self.checker.latest
        return (
            view is not None
            and any(
                view.has(each.name, each.sidecar.node.context.me.incarnation)
                for each in self.live()
            )
            and any(self._view_index(each) == view.index for each in self.live())
        )

    @staticmethod
    def _view_index(worker: Worker) -> int:
        return worker.sidecar.node.view.index if worker.sidecar.node.view else -1

    def _quorate(self) -> bool:
        """By the latest view that anybody alive has."""
        run = self.checker.latest.run if self.checker.latest else b""
        nodes = [worker.sidecar.node for worker in self.live()]
        views = [node.view for node in nodes if node.view and node.view.run == run]
        if not views:
            return False
        view = max(views, key=lambda each: each.index)
        alive = [
            me.name for me in (n.context.me for n in nodes) if view.has(me.name, me.incarnation)
        ]
        voters, admits = [name for name in view.voters if name in alive], self.network.admits
        links = (sum(admits(a, b) or admits(b, a) for b in voters) for a in voters)
        return max(links, default=0) >= view.majority

    def _recover(self, survivors: list[Worker]) -> None:
        for worker in survivors:
            if not worker.sidecar.stalled:
                raise Violation(f"{worker.name} does not say that the majority is lost")
        live = self.live()
        if refusal := self.recover(live):
            advised = refusal.advised if isinstance(refusal, recovery.ChoiceNeeded) else None
            self.recover(live, advised or self._choose_unadvised(live))

    def _choose_unadvised(self, live: list[Worker]) -> str | None:
        """The operator takes a state that two have trained to, of several such the longest-serving
        proven member's, or else the one that most hold. Half of them avoid a suspect one."""
        holders = [each for each in live if each.sidecar.donor.examine()]
        sound = [each for each in holders if each.defect != "apply"]
        trained = Counter(each.sidecar.donor.held for each in sound if each.proven)
        copies = Counter(each.sidecar.donor.held for each in sound)
        found = [each.sidecar.status.survivor(each.sidecar.donor.held) for each in sound]

        def appeal(worker: Worker) -> tuple[bool, float, bool, int, int]:
            held = worker.sidecar.donor.held
            places = (each.seniority for each in found if each.held == held)
            seniority = min(places) if trained[held] > 1 else 0
            is_suspect = any(each.is_suspect for each in found if each.held == held)
            is_suspect &= self._heeds_marks
            return trained[held] > 1, -seniority, not is_suspect, copies[held], worker.step

        best = max(sorted(holders, key=lambda each: each.misbuilt), key=appeal, default=None)
        return best.name if best else None

    def recover(
        self, reached: Sequence[Worker], wanted: str | None = None
    ) -> SwarmfillError | None:
        """As `swarmfill recover` does, by an operator who asks these workers. Gives any refusal."""
        found = [each.sidecar.status.survivor(each.sidecar.donor.examine()) for each in reached]
        try:
            chosen = recovery.choose(found, wanted)
            origin = self.workers[chosen.name]
            for worker in reached:
                worker.sidecar.node.succession.reserve(chosen.name, chosen.differing)
            origin.sidecar.node.succession.examined = origin.sidecar.donor.held
            origin.sidecar.node.recover(list(self.workers), origin.sidecar.now)
        except SwarmfillError as refusal:
            self.trace("operator", f"is refused: {refusal}")
            return refusal
        self.trace(origin.name, "is where an operator recovers the run")
        self.checker.recovered(origin, found, chosen=bool(wanted))
        self.checker.polled(origin.node)  # A survivor may act on the new run at once.
        new = origin.sidecar.node.context.view
        for worker in reached:
            with contextlib.suppress(SwarmfillError):
                moved = Moved(new.run, new.step, new.step)
                worker.sidecar.node.move(
                    new.formers[-1].run, origin.name, moved, worker.sidecar.now
                )
        return None

    def whole(self) -> bool:
        """Every live worker, and nobody else, trains on the right state."""
        view, live = self.checker.latest, self.live()
        if view is None or not all(each.training and not each.corrupt for each in live):
            return False
        names = sorted(worker.name for worker in live)
        last = self.checker.runs[view.run].updates.get(view.step - 1, ((), b""))
        busy = any(not worker.sidecar.donor.idle for worker in live)
        busy |= any(not each.lane.dead for each in self.checkpoints)
        return names == sorted(view.members) == sorted(view.slots) == sorted(last[0]) and not busy

    def _restart(self, worker: Worker) -> None:
        if self.workers[worker.name] is worker:
            self.join(self.network.hosts[worker.name])
