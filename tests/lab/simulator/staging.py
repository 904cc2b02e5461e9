"""Short ways to set up a simulated group and to read what it did."""

import itertools
from dataclasses import replace

import pytest

from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.violation import Violation
from swarmfill.lab.simulator.world import World

GUARDED = {"claim": "exact", "part_bytes": (1 << 17,) * 8, "hash_s": 4.0}


def unsealed(step_s=0.4):
    """A job in which no worker can find its own flip, so that votes must."""
    return {"step_s": step_s, "seals": False}


def hosts(regions, first=0):
    """One host for each letter, which is its region."""
    return [Host(f"w{first + number}", region) for number, region in enumerate(regions)]


def group(regions, seed=0, **job):
    world = World(seed, Job(**job))
    world.found(hosts(regions) if isinstance(regions, str) else regions)
    return world


def tight_group(size, budget_bytes, compute_s=0.2, **job):
    """Its founder had the room to let the others in, and has left."""
    founder, *others = (replace(each, compute_s=compute_s) for each in hosts("a" * (size + 1)))
    world = group([founder, *(replace(each, budget_bytes=budget_bytes) for each in others)], **job)
    world.leave(founder.name)
    world.timeline.run(3)
    return world


def view(world):
    return world.checker.latest


def gaps_s(world, since=0):
    return [b - a for a, b in itertools.pairwise(world.checker.step_times[since:])]


def contributors(world, step):
    return set(world.checker.runs[view(world).run].updates[step][0])


def take_steps(world, count):
    goal = len(world.checker.step_times) + count
    world.run_until(lambda: len(world.checker.step_times) >= goal, "the group has stopped")


def run_briskly_until(world, done):
    """Stops within a millisecond of the event."""
    for _ in range(60_000):
        if done():
            return
        world.timeline.run(0.001)
    raise AssertionError("it never happened")


def watch(world, see):
    """Calls `see` with the sender, the receiver, the body and the size of each message."""
    send = world.network.send

    def watched(source, message):
        see(source.host.name, message.address, message.envelope.body, len(message.payload))
        send(source, message)

    world.network.send = watched


def next_step(world):
    steps = len(world.checker.step_times)
    run_briskly_until(world, lambda: len(world.checker.step_times) > steps)


def flip(world, name):
    world.fault(name, "has a bit flipped")
    world.workers[name].flip_bit()


def at_rest(world):
    """Every worker has applied the last update, and has yet to give its gradient."""
    next_step(world)
    world.timeline.run(0.05)


def flip_at(world, name, place):
    world.fault(name, "has a bit flipped")
    world.workers[name].flip_bit(place)


def is_clean(world):
    return keeps_its_first_state(world) and not world.checker.truth.excuses


def flip_in_apply(world, name):
    """Returns once it has happened. The worker takes the wrong bytes for its own result."""
    worker = world.workers[name]
    flips = worker.flips
    worker.flip_in_apply()
    run_briskly_until(world, lambda: worker.flips > flips)


def listen(world):
    lines = []
    world._tracer = lines.append
    return lambda text: [line.split()[1][:-1] for line in lines if text in line]


def joined(world, regions, proven, first=1, **options):
    """Newcomers that have just been verified. The `proven` have replayed an update."""
    take_steps(world, 3)
    run_briskly_until(world, lambda: world.timeline.now > world.checker.step_times[-1] + 0.01)
    next_step(world)
    world.timeline.run(1.35 if proven else 0.05)
    joiners = [world.join(host, **options) for host in hosts(regions, first)]
    run_briskly_until(world, lambda: all(each.sidecar.donor.held for each in joiners))
    world.timeline.run(0.05)
    assert all(each.proven == proven for each in joiners)
    return joiners


def assert_needs_its_rule(story, owner, name, mutant):
    """The story holds, and fails once the mutant has replaced the rule."""
    story()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(owner, name, mutant, raising=not isinstance(mutant, property))
        with pytest.raises((Violation, AssertionError)):
            story()


def slow_down(world, names, gbps):
    for name in names:
        sidecar = world.workers[name].sidecar
        sidecar.host = replace(sidecar.host, gbps=gbps)


def stable_standbys(world, names):
    for name in names:
        world.join(Host(name, stable=True), standby=True)
    world.timeline.run(7)


LAB = [Host("w0", nat="A", forwarded=True), Host("w1", nat="A"), Host("w2", nat="A")]


def slow_step(world, compute_s=6.0):
    """Returns early in a step that every trainer takes long over, so no audit comes meanwhile."""
    usual = {each: each.host for each in world.live()}
    next_step(world)
    for each in usual:
        each.host = replace(each.host, compute_s=compute_s)
    run_briskly_until(world, lambda: all(each.life.step == view(world).step for each in usual))
    world.timeline.run(world.job.step_s)
    for each, host in usual.items():
        each.host = host


def between_audits(hosts, compute_s=6.0, **job):
    """No worker can find its own flip, and no audit comes for `compute_s`."""
    world = group(hosts, hash_s=4.0, transfer_s=0.05, seals=False, **job)
    world.timeline.run(8)
    slow_step(world, compute_s)
    return world


def keeps_its_first_state(world):
    """Every live worker holds the founder's state with the updates applied."""
    payloads = world.checker.runs[view(world).run].payloads
    states = [world.job.first_state]
    for step in sorted(payloads):
        states.append(model.applied(world.job, states[-1], payloads[step]))
    return all(each.state == states[each.step] for each in world.live())


def gap_s_if_the_leader_dies_in_a_hang(after_s):
    world = group("aabbccd")
    take_steps(world, 10)
    next_step(world)
    leader = view(world).proposer
    world.pause(min(view(world).members.keys() - {leader}), 30, trainer_only=True)
    world.timeline.run(after_s)
    world.kill(leader, silent=True)
    take_steps(world, 6)
    return max(gaps_s(world, 10))


def left_to_a_hung_heir(after_s):
    take_steps(world := group("aa"), 5)
    world.pause("w1", 1000, trainer_only=True)
    world.timeline.run(after_s)
    world.leave("w0")
    return world
