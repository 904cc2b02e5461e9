"""A story in which a region is refilled through one link, and half of its joiners go wrong."""

from __future__ import annotations

import dataclasses
import random
from collections.abc import Callable

from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.worker import Worker
from swarmfill.lab.simulator.world import World

_FAULTS = "dies", "restarts", "pauses", "is slow", "flips", "flips", "is cut", "loses a donor"
_LOOK_S, _LOOKS = 0.01, 300


def divisible(job: Job, chance: random.Random) -> Job:
    """Its state has parts enough for joiners to divide, and takes them several steps to fetch."""
    count = chance.choice((12, 20, 32))
    return dataclasses.replace(
        job,
        part_bytes=tuple(chance.choice((1, 1, 2)) << 16 for _ in range(count)),
        transfer_s=chance.choice((0.5, 1.0)),
        separable=True,
        claim=chance.choice(("", "", "exact", "exact", "own", "wrong")),
    )


def refill(world: World, chance: random.Random, new_host: Callable[[], Host]) -> None:
    world.fault("region z", "is refilled")
    world.network.uplinks["z"] = chance.choice((0.2, 0.5, 1.0))
    members, joiners = world.live(), list[Worker]()
    for _ in range(chance.randint(3, 8)):
        host = dataclasses.replace(new_host(), region="z")
        if chance.random() < 0.08:
            host = dataclasses.replace(host, defect="apply")
            world.fault(host.name, "has a wrong apply")
        joiners.append(world.join(host, standby=chance.random() < 0.1))
    world.timeline.run(0.3)
    for victim in chance.sample(joiners, len(joiners) // 2):
        world.timeline.run(chance.uniform(0, world.job.transfer_s))
        match chance.choice(_FAULTS):
            case "dies" | "restarts" as fault:
                world.kill(victim.name, silent=chance.random() < 0.5)
                if fault == "restarts":
                    world.join(world.network.hosts[victim.name])
            case "pauses":
                world.pause(victim.name, chance.choice((0.5, 3, 8)), chance.random() < 0.5)
            case "is slow":
                world.fault(victim.name, "sends slowly")
                world.network.send_shares[victim.name] = chance.choice((0.02, 0.2))
            case "flips":
                _flip_a_landed_part(world, chance, victim)
            case "is cut":
                world.cut([victim.name], [each.name for each in chance.sample(joiners, 2)])
            case _:
                world.kill(chance.choice(members).name, silent=chance.random() < 0.5)
    world.timeline.run(chance.uniform(0, 5))


def _flip_a_landed_part(world: World, chance: random.Random, victim: Worker) -> None:
    """Such a part is on offer to the other joiners."""
    for _ in range(_LOOKS):
        if landed := [place for place, block in enumerate(victim.state) if place and block]:
            world.fault(victim.name, "has a bit flipped")
            victim.flip_bit(chance.choice(landed), 1 << chance.randrange(32))
            return
        world.timeline.run(_LOOK_S)
