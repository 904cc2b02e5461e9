"""Draws one run from a seed: a group, what befalls it, and then a healed network."""

from __future__ import annotations

import dataclasses
import itertools
import random
from collections.abc import Callable

from swarmfill.group import events
from swarmfill.lab.simulator import refill, routes
from swarmfill.lab.simulator.checkpoint import Checkpoint
from swarmfill.lab.simulator.labs import Labs
from swarmfill.lab.simulator.model import Claim, Host, Job
from swarmfill.lab.simulator.network import Weather
from swarmfill.lab.simulator.shelf import Shelf
from swarmfill.lab.simulator.violation import Violation
from swarmfill.lab.simulator.worker import Worker
from swarmfill.lab.simulator.world import World

_GAP_S = 3.0
_IN_APPLY = 0.2
"""Of the flips, those that no worker can find by itself, which keep the votes tested."""
_HANG_S = 100.0
"""Longer than the group may wait for its only proven member."""
_CLAIMS: tuple[Claim, ...] = ("", "", "", "exact", "exact", "exact", "own", "wrong")


def play(
    seed: int, tracer: Callable[[str], None] | None = None, swarm: bool = False, cuts: bool = False
) -> World:
    """Raises `Violation`, or whatever the production code raised.

    With `swarm`, the story is of a refilled region, whatever kind the seed would draw. With
    `cuts`, it is of failed routes.
    """
    chance = random.Random(f"story {seed}")
    kind = chance.choices(("calm", "loss", "hang", "crowd", "storm"), (10, 10, 2, 10, 68))[0]
    kind = "swarm" if swarm else kind
    if cuts or (kind == "storm" and random.Random(f"cut {seed}").random() < 0.06):
        kind = "routes"
    layout = random.Random(f"labs {seed}")
    walled = kind == "storm" and layout.random() < 0.3
    kind = "walls" if walled and layout.random() < 0.25 else kind
    stable = kind in ("storm", "walls", "calm", "loss", "routes") and layout.random() < 0.3
    preempted = stable and kind in ("storm", "loss") and not walled and layout.random() < 0.3
    kind, stable = ("loss", False) if preempted else (kind, stable)
    is_timed = kind in ("loss", "routes")
    job = Job(
        reduction=chance.choice(("mean", "mean", "gather")),
        step_s=0.4 if is_timed else chance.choice((0.0, 0.4, 0.4, 0.4, 1.5)),
        freeze_s=chance.choice((0.02, 0.02, 0.02, 4.0)) if kind == "calm" else 0.02,
        hash_s=chance.choice((0.001, 0.001, 0.001, 0.04, 0.04, 0.25)),
        seals=chance.choice((True, True, True, True, False)),
        transfer_s=chance.choice((0.05, 0.2, 1.5)),
        log_steps=chance.choice((10, 400)) if kind == "storm" else 400,
        shared_uplink=kind in ("crowd", "storm") and chance.random() < 0.4,
        discovery=chance.random() < 0.8,
        sliced=True,
        on_events=True,
        stocks=True,
        striped=seed % 3 == 0,
        gives_early=seed % 6 == 0,
        period_s=0.4 * (seed % 12 == 0),
    )
    if kind == "storm" and random.Random(f"log {seed}").random() < 0.1:
        job = dataclasses.replace(job, log_steps=1)
    if seed % 2 == 0:
        job = _with_parts(job, chance)
        claim = random.Random(f"claim {seed}").choice(_CLAIMS) if job.separable else ""
        job = dataclasses.replace(job, claim=claim, repeats=claim == "exact" and seed % 10 > 0)
    if kind == "crowd" and random.Random(f"swarm {seed}").random() < 0.3:
        kind = "swarm"
    if kind == "swarm" and chance.random() < 0.7:
        job = refill.divisible(job, chance)
    world = World(seed, job, tracer)
    world.trace(kind, job)
    labs = Labs(world, layout, walled, stable)
    story = _Story(world, chance, labs, uneven=not is_timed)
    sizes = (3, 4, 5, 7, 12) if kind == "loss" else (1, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7, 12)
    founders = [story.new_host() for _ in range(chance.choice(sizes))]
    if kind == "hang":
        story.hang(founders)
    elif kind == "crowd":
        story.crowd(founders[0])
    elif kind == "routes":
        routes.cut_routes(world, chance, story.new_host)
    elif kind == "walls" or preempted:
        world.found(founders)
        (labs.preempt if preempted else labs.replace_in_turn)(story.new_host)
    else:
        world.found(founders)
        {"calm": story.calm, "loss": story.loss, "storm": story.storm, "swarm": story.swarm}[kind]()
    world.settle()
    story.save_again()
    return world


def _with_parts(job: Job, chance: random.Random) -> Job:
    """Some are so large that they come in pieces, and most pulls are overtaken by steps."""
    count = chance.choice((1, 3, 6, 6, 12))
    weights = [chance.choice((1, 4, 8, 8, 14, 14, 40)) for _ in range(count)]
    return dataclasses.replace(
        job,
        part_bytes=tuple(job.state_bytes * each // sum(weights) for each in weights),
        transfer_s=chance.choice((job.transfer_s, 1.5)),
        separable=chance.random() > 0.1,
        usual_shards=chance.choice((None, 2, 4, 4)),
    )


class _Story:
    def __init__(self, world: World, chance: random.Random, labs: Labs, uneven: bool) -> None:
        self._world, self._chance, self._labs, self._uneven = world, chance, labs, uneven
        self._regions = "abc"[: chance.randint(1, 3)]
        self._hosts, self._shelf = 0, Shelf(world)
        self._budget_bytes: int | None = None
        self._timing = random.Random(str(chance.getstate()[1][:4]))
        self._leads = random.Random(f"early {chance.getstate()[1][:4]}")

    def new_host(self) -> Host:
        self._hosts += 1
        compute_s = self._chance.choice((0.1, 0.2, 0.2, 0.2, 0.2, 0.6)) if self._uneven else 0.2
        region = self._chance.choice(self._regions)
        host = Host(f"w{self._hosts}", region, compute_s, budget_bytes=self._budget_bytes)
        return self._labs.place(host)

    def calm(self) -> None:
        """Only joins, leaves and clock jumps, none of which may cost anybody a step."""
        for _ in range(self._chance.randint(1, 5)):
            self._world.timeline.run(self._chance.expovariate(1.5))
            self._chance.choice((self._join, self._join, self._spare_leave, self._jump))()

    def loss(self) -> None:
        """Fewer than half of the voters die at once. It may cost one gap of three seconds."""
        world, chance = self._world, self._chance
        world.timeline.run(chance.uniform(0, 1))
        view = world.checker.latest
        if view is None:
            return
        order = chance.sample(list(view.members), len(view.members))
        if chance.random() < 0.5:
            order.sort(
                key=lambda name: view.members[name].region != view.members[view.proposer].region
            )
        order.sort(key=lambda name: name != view.proposer and chance.random() < 0.7)
        steps, silent = len(world.checker.step_times), chance.random() < 0.8
        for name in order[: chance.randint(1, view.majority - 1)]:
            world.kill(name, silent)
        if chance.random() < 0.3:  # As when some machines are reclaimed with a notice.
            world.timeline.run(chance.uniform(0, 1))
            world.leave(chance.choice(world.live()).name)
        world.settle()
        if world.checker.recoveries:
            raise Violation("a minority of the voters died, and the run needed an operator")
        times = world.checker.step_times[steps - 1 :]
        gap_s = max(later - earlier for earlier, later in itertools.pairwise(times))
        if gap_s > (_GAP_S if silent else _GAP_S / 2):
            raise Violation(f"the deaths cost a gap of {gap_s:.2f} s")

    def hang(self, founders: list[Host]) -> None:
        """The founder's trainer hangs before anybody else has a seat, and the rest go on."""
        world, chance = self._world, self._chance
        world.launch(founders[: chance.choice((1, len(founders)))])
        founder = world.workers[founders[0].name]
        world.run_until(lambda: founder.join_s is not None, "the run did not start", look_s=0.01)
        world.timeline.run(chance.choice((0.0, 0.0, 2.0)))
        count = chance.randint(1, 3) * (len(world.workers) == 1)
        for _ in range(count):
            world.join(self.new_host())
        if world.job.part_bytes:  # Only the trainer's own process can give parts.
            others = [each for each in world.live() if each is not founder]
            world.run_until(lambda: any(w.join_s for w in others), "nobody joined", look_s=0.01)
        world.pause(founder.name, _HANG_S, trainer_only=True)
        steps = len(world.checker.step_times)
        world.timeline.run(_HANG_S - 1)
        if len(world.checker.step_times) < steps + 4:
            raise Violation("a founder that hangs has stopped the group")

    def crowd(self, founder: Host) -> None:
        """Joins and checkpoints compete for pools, several of which it takes to hold a state."""
        world, chance = self._world, self._chance
        needed = chance.choice((1, 2, 3))
        self._budget_bytes = world.job.state_bytes // needed + 1
        faulty = chance.random() < 0.5  # Then one member may be corrupt, and another die.
        spare = chance.randint(1, 2) + faulty
        world.found([founder, *(self.new_host() for _ in range(needed + spare))])
        world.leave(founder.name)  # Its pool alone is large.
        world.timeline.run(_GAP_S)
        world.departed.clear()
        members = world.live()
        if faulty and chance.random() < 0.5:
            self._corrupt(members[-1])
        for _ in range(chance.randint(2, 6)):
            world.timeline.run(chance.choice((0.0, 0.0, chance.expovariate(2))))
            if chance.random() < 0.25:
                self._checkpoint(faulty)
            else:
                world.join(self.new_host(), [each.name for each in members])
        world.timeline.run(chance.expovariate(2))
        if faulty:
            chance.choice((self._pause, self._hang, self._cut_link, self._weather, self._kill))()
            world.timeline.run(chance.uniform(0, 3))

    def swarm(self) -> None:
        refill.refill(self._world, self._chance, self.new_host)

    def storm(self) -> None:
        chance = self._chance
        deeds = (
            *(self._join, self._join, self._leave, self._kill, self._restart, self._corrupt),
            *(self._pause, self._hang, self._jump, self._world.heal),
            *(self._partition, self._isolate, self._cut_link, self._weather),
            *(self._odd_join, self._overflow, self._kill_most, self._flip_beside_newcomers),
            *(self._promote_in_repair, self._save, self._diverge),
            *(self._late_join, self._spike, self._checkpoint, self._lose_sources),
            *[self._block_streams] * self._world.job.striped,
        )
        # Each run has its own mix, so that some have many faults of one kind.
        weights = [chance.choice((0, 1, 1, 4)) + 0.01 for _ in deeds]
        pace = chance.choice((1.0, 2.0, 8.0))
        for _ in range(chance.randint(2, 10)):
            self._world.timeline.run(chance.expovariate(pace))
            if self._world.live():
                chance.choices(deeds, weights)[0]()
        self._world.timeline.run(chance.uniform(0, 3))

    def _victim(self) -> Worker:
        """The leader and the joiners are where the races are."""
        live, draw = self._world.live(), self._chance.random()
        leaders = [w for w in live if w.sidecar.node.replica and w.sidecar.node.replica.office]
        joiners = [worker for worker in live if not worker.training]
        return self._chance.choice(
            (leaders if draw < 0.35 else joiners if draw < 0.55 else []) or live
        )

    def _names(self) -> list[str]:
        return list(self._world.workers)

    def _block_streams(self) -> None:
        """Some of a worker's streams carry nothing, though its messages still pass."""
        name, draw = self._victim().name, self._chance.random
        self._world.fault(name, "has streams that are blocked")
        pairs = (pair for other in self._names() for pair in ((name, other), (other, name)))
        share = self._chance.choice((0.2, 1.0))
        self._world.network.blocked |= {pair for pair in pairs if draw() < share}

    def _join(self) -> None:
        for _ in range(self._chance.choice((1, 1, 1, 3))):
            host, standby = self.new_host(), self._chance.random() < 0.2
            self._world.join(host, standby=standby, early_s=self._early_s())

    def _early_s(self) -> float:
        """Only a guarded state is pulled before its program calls."""
        is_early = self._world.job.guarded and self._leads.random() < 0.6
        return self._leads.choice((0.05, 0.5, 2.0, 6.0)) * self._leads.uniform(1, 2) * is_early

    def _odd_join(self) -> None:
        """Misconfigured newcomers, often more of them than there are members."""
        lengths = self._world.job.reduction == "mean" and self._chance.random() < 0.5
        for _ in range(self._chance.randint(1, 4)):
            host = dataclasses.replace(self.new_host(), defect="length" if lengths else "apply")
            self._world.fault(host.name, f"has a wrong {host.defect}")
            self._world.join(host)

    def _late_join(self) -> None:
        """Newcomers whose `apply` matches at first, so that they have seats when it differs."""
        world, chance = self._world, self._chance
        step = max(each.step for each in world.workers.values()) + chance.randint(2, 12)
        for _ in range(chance.randint(1, 4)):
            host = dataclasses.replace(self.new_host(), differs_at=step)
            world.fault(host.name, f"has an apply that differs from step {step}")
            world.join(host, standby=chance.random() < 0.1)
        self._run_until(lambda: any(each.step >= step for each in world.live()))

    def _spike(self) -> None:
        worker = self._victim()
        self._world.trace(worker.name, "has a gradient that is sound, and far out of line")
        worker.spike = 100.0

    def _lose_sources(self) -> None:
        """Everybody else goes while one worker repairs a state that has fallen behind."""
        world, chance = self._world, self._chance
        worker = world.join(self.new_host(), standby=chance.random() < 0.7)
        self._run_until(lambda: bool(worker.sidecar.donor.held))
        world.pause(worker.name, 14 * max(world.job.step_s, 0.6))
        world.timeline.run(14 * max(world.job.step_s, 0.6))
        self._run_until(lambda: not worker.sidecar.donor.held)
        world.timeline.run(chance.uniform(0, world.job.transfer_s))
        for other in world.live():
            if other is not worker and chance.random() < 0.9:
                world.kill(other.name, silent=chance.random() < 0.5)

    def _overflow(self) -> None:
        worker = self._victim()
        if not worker.defect:
            self._world.fault(worker.name, "gives gradients that are not finite")
            worker.defect = "nan"

    def _kill_most(self) -> None:
        """So that the run has to be recovered, perhaps from survivors that differ."""
        live = self._world.live()
        for worker in self._chance.sample(live, len(live) // 2 + (len(live) > 1)):
            self._world.kill(worker.name, silent=True)
        if self._world.live():
            self._corrupt()

    def _flip_beside_newcomers(self) -> None:
        """A proven member's bit flips after they have copied it, and before they have a seat."""
        world, chance = self._world, self._chance
        proven_members = [each for each in world.live() if each.training]
        for worker in proven_members[chance.choice((1, 2, len(proven_members))) :]:
            world.leave(worker.name)
        world.fault("the proven members", "are few")
        joiners = [
            world.join(self.new_host(), standby=chance.random() < 0.2)
            for _ in range(chance.randint(1, 3))
        ]
        self._run_until(lambda: all(each.sidecar.donor.held for each in joiners))
        if proven_members:
            self._corrupt(proven_members[0])

    def _promote_in_repair(self) -> None:
        """The promotion comes with the audit result against a standby, or during its repair."""
        world = self._world
        standby = world.join(self.new_host(), standby=True)
        self._run_until(lambda: bool(standby.sidecar.donor.held))
        self._corrupt(standby)
        if self._chance.random() < 0.5:
            standby.promoted_by = events.AuditResult
        else:
            self._run_until(lambda: not standby.sidecar.donor.held)
            standby.promote()

    def _save(self) -> None:
        """From whomever the operator's timer reaches, be they stale or of a former run."""
        self._shelf.save([each for each in self._world.live() if self._chance.random() < 0.6])

    def _checkpoint(self, faulty: bool = True) -> None:
        """Training may wait for it, so the operator's own faults must not stop the run."""
        world, chance = self._world, self._chance
        names = [each.name for each in world.live() if each.join_s is not None] or self._names()
        neighbors = tuple(chance.sample(names, min(len(names), chance.choice((1, 3)))))
        checkpoint = Checkpoint(world, chance.choice(self._regions), neighbors)
        if faulty and chance.random() < 0.4:
            after_s = chance.uniform(0, 2 * world.job.transfer_s)
            checkpoint.lane.later(after_s, checkpoint.kill, chance.random() < 0.5)

    def save_again(self) -> None:
        """A run that was recovered meanwhile is now another."""
        if self._shelf.saved:
            self._shelf.save(self._world.live())

    def _diverge(self) -> None:
        self._save()
        self._shelf.diverge(in_tensor=self._chance.random() < 0.5)

    def _run_until(self, done: Callable[[], bool]) -> None:
        for _ in range(300):
            if not done():
                self._world.timeline.run(0.01)

    def _leave(self) -> None:
        self._world.leave(self._victim().name)

    def _spare_leave(self) -> None:
        """Every joiner keeps a neighbor."""
        live = self._world.live()
        if len(live) > 1 and all(worker.training for worker in live):
            self._leave()

    def _kill(self) -> None:
        self._world.kill(self._victim().name, silent=self._chance.random() < 0.5)

    def _restart(self) -> None:
        dead = [name for name, worker in self._world.workers.items() if worker.lane.dead]
        name = self._chance.choice(dead) if dead else self._victim().name
        self._world.kill(name, silent=self._chance.random() < 0.5)
        self._world.join(self._world.network.hosts[name], early_s=self._early_s())

    def _corrupt(self, victim: Worker | None = None) -> None:
        world, worker = self._world, victim or self._victim()
        # Three in a row are rightly taken for `apply`'s doing.
        if (
            worker.state
            and worker.flips < 2
            and not any(each.corrupt for each in world.workers.values())
            and all(each.flips_in_apply is None for each in world.live())
        ):
            if self._timing.random() < _IN_APPLY:
                world.fault(worker.name, "will have a bit flipped")
                worker.flip_in_apply(self._timing.randrange(len(worker.state)))
                worker.wild = self._timing.random() < 0.5
                return
            world.fault(worker.name, "has a bit flipped")
            worker.wild = self._chance.random() < 0.5
            worker.flip_bit(
                self._chance.randrange(len(worker.state)) if world.job.part_bytes else 0
            )

    def _pause(self) -> None:
        self._world.pause(self._victim().name, self._chance.choice((0.3, 1.2, 2.0, 3.5, 7.0)))

    def _hang(self) -> None:
        self._world.pause(self._victim().name, self._chance.choice((1.0, 3.5, 7.0)), True)

    def _jump(self) -> None:
        victim, by_s = self._victim(), self._chance.choice((-3600, -2, 2, 30, 3600))
        self._world.trace(victim.name, f"has its clock jump by {by_s} s")
        victim.sidecar.clock_offset_s += by_s

    def _partition(self) -> None:
        side = [name for name in self._names() if self._chance.random() < 0.5]
        rest = [name for name in self._names() if name not in side]
        self._world.cut(side, rest, one_way=self._chance.random() < 0.5)

    def _isolate(self) -> None:
        sides = [[self._victim().name], self._names()]
        self._chance.shuffle(sides)
        self._world.cut(sides[0], sides[1], one_way=self._chance.random() < 0.5)

    def _cut_link(self) -> None:
        other = self._chance.choice(self._names())
        self._world.cut([self._victim().name], [other], one_way=self._chance.random() < 0.5)

    def _weather(self) -> None:
        pick = self._chance.choice
        weather = Weather(
            loss=pick((0, 0.02, 0.1, 0.4)),
            duplication=pick((0, 0.05, 0.3)),
            lateness=pick((0, 0.1, 0.5)),
            late_s=pick((0.05, 0.5, 4.0)),
            reset=pick((0, 0, 0.02)),
        )
        self._world.fault("network", str(weather))
        self._world.network.weather = weather
