"""What each fault costs the sound workers of a streaming run, in the simulator.

    python -m benchmarks.group.fault_table                       # 28 workers, syncs of 36 MB
    python -m benchmarks.group.fault_table --size 8 --sync-mb 0.3 --overlap 8
    python -m benchmarks.group.fault_table --size 160 calm slow slow+death

Four regions are 80 ms apart, links have 10 Gbit/s, and a sync is due every 0.4 s. Each fault begins
in a warm run, and stays. An offer that does not count is not lost: it goes with its part's next.
"""

import argparse
import dataclasses
import gc
import itertools
import logging
import random
import statistics
from collections.abc import Callable

import numpy as np

from benchmarks.group.streamed.run import streaming
from swarmfill.group.leader.deadlines import Deadlines
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.world import World

WARM_S, MINUTE_S = 10.0, 60.0
COLUMNS = (
    *("fault", "trained in the worst minute", "longest pause, s", "sound offers counted"),
    *("others' offers", "lag: median; highest", "syncs' worth between regions"),
    *("ms a sync: leader; median", "named"),
)


def region(world: World, letter: str) -> list[str]:
    return [name for name, worker in world.workers.items() if worker.host.region == letter]


def leader(world: World) -> str:
    return world.checker.latest.proposer


def far_regions(world: World) -> list[list[str]]:
    home = world.workers[leader(world)].host.region
    letters = sorted({worker.host.region for worker in world.workers.values()} - {home})
    return [region(world, letter) for letter in letters] or [region(world, home)[1:]]


def victim(world: World) -> str:
    names = [name for name in far_regions(world)[0] if not world.workers[name].standby]
    heads = (tree[0] for tree in world.checker.latest.trees.values() if tree[0] in names)
    return {"leaf": names[-1], "head": next(heads, names[0]), "leader": leader(world)}[world.victim]


def throttle(world: World, rates: dict[str, float]) -> list[str]:
    for name, gbps in rates.items():
        sidecar = world.workers[name].sidecar
        world.network.hosts[name] = sidecar.host = dataclasses.replace(sidecar.host, gbps=gbps)
    return [*rates]


def needed_gbps(world: World) -> float:
    return world.sync_bytes / 0.4 / 119.5e6


def unreachable(world: World) -> list[str]:
    """One worker cannot reach one region."""
    world.cut([name := victim(world)], far_regions(world)[-1])
    return [name]


def unreachable_leader(world: World) -> list[str]:
    """One worker cannot reach the leader's region."""
    world.cut([name := victim(world)], region(world, world.workers[leader(world)].host.region))
    return [name]


def black_hole(world: World) -> list[str]:
    """Large packets from one region vanish."""
    names = far_regions(world)[0]
    world.network.blocked |= {*itertools.product(names, world.workers.keys() - {*names})}
    return names


def black_hole_into(world: World) -> list[str]:
    """Large packets to one region vanish."""
    names = far_regions(world)[0]
    world.network.blocked |= {*itertools.product(world.workers.keys() - {*names}, names)}
    return names


def stop_and_go(world: World) -> list[str]:
    """One machine is frozen for 0.9 s of every second."""
    name = victim(world)

    def freeze() -> None:
        world.pause(name, 0.9)
        world.timeline.later(1.0, freeze)

    freeze()
    return [name]


def bursts(world: World, names: list[str]) -> list[str]:
    """At any time two of these are in a burst of about 4 s, and run for a fifth of it."""
    chance, free = random.Random(3), [*names]

    def stop(name: str, until: float) -> None:
        if world.timeline.now > until:
            free.append(name)
            free.remove(name := chance.choice(free))
            until = world.timeline.now + chance.uniform(2, 6)
        world.pause(name, for_s := chance.uniform(0.4, 1.2))
        world.timeline.later(for_s + chance.uniform(0.1, 0.3), stop, name, until)

    for _ in range(2):
        stop(free.pop(), 0.0)
    return names


def thin_uplink(world: World) -> list[str]:
    """One worker can send only a third of what it offers."""
    world.network.up_gbps[name := victim(world)] = needed_gbps(world) / 3
    return [name]


def slow(world: World) -> list[str]:
    """Three links in sixteen slow down: a fifth of them to 1 Gbit/s, and the rest to 3.2."""
    names = [*world.workers][4::5][: max(3 * len(world.workers) // 16, 1)]
    return throttle(world, {name: 3.2 if at % 5 else 1.0 for at, name in enumerate(names)})


def slowest(world: World) -> list[str]:
    """One link in six falls to 1 Gbit/s."""
    return throttle(world, dict.fromkeys([*world.workers][5::5][: len(world.workers) // 6], 1.0))


def unequal(world: World) -> list[str]:
    """The links take rates from 1 to 25 Gbit/s. Those under 2 count as hit."""
    rates = dict(zip(world.workers, itertools.cycle((25, 16, 10, 6.3, 4, 2.5, 1.6, 1, 10))))
    return [name for name in throttle(world, rates) if rates[name] < 2]


def rented(world: World) -> list[str]:
    """Links as uneven as those of 160 rented machines. One host in twenty keeps stalling."""
    chance, needed = random.Random(0), needed_gbps(world)
    times_needed = np.interp(
        [chance.random() for _ in world.workers], [0, 0.1, 0.5, 0.9, 1], [0.7, 2.5, 5.1, 8, 10]
    )
    rates = dict(zip(world.workers, needed * times_needed, strict=True))

    def stall(name: str) -> None:
        world.pause(name, chance.uniform(0.02, 0.2))
        world.timeline.later(chance.uniform(0.2, 0.5), stall, name)

    for name in [*world.workers][7::20]:
        stall(name)
    return [name for name in throttle(world, rates) if rates[name] < 2 * needed]


def noisy(world: World) -> list[str]:
    """Rented machines begin with a backlog. Their rates wander, and each stalls now and then."""
    chance, hit = random.Random(1), rented(world)
    usual = {name: worker.sidecar.host.gbps for name, worker in world.workers.items()}

    def wander(name: str) -> None:
        throttle(world, {name: usual[name] * 2 ** chance.uniform(-1, 0.3)})
        if chance.random() < 0.01:
            world.pause(name, chance.uniform(0.3, 1.5))
        world.timeline.later(chance.uniform(1, 5), wander, name)

    for name, worker in world.workers.items():
        worker.sidecar.lane.stop(6.0)
        world.timeline.later(6 + chance.uniform(0, 3), wander, name)
    return hit


def capped(world: World) -> list[str]:
    """Among rented machines, three links in sixteen fall to 1.4 times the needed rate."""
    hit, names = rented(world), [*world.workers][4::5][: 3 * len(world.workers) // 16]
    world.timeline.run(WARM_S)
    return [*hit, *throttle(world, dict.fromkeys(names, 1.4 * needed_gbps(world)))]


def crowd(world: World) -> list[str]:
    """Three times as many rented machines join within 20 s."""
    hit, chance, size = rented(world), random.Random(2), len(world.workers)
    for number in range(size, 4 * size):
        like = chance.choice([*world.workers.values()]).sidecar.host
        host = dataclasses.replace(like, name=f"w{number}")
        world.timeline.later(chance.uniform(0, 20), world.join, host)
    return hit


def then_death(world: World, names: list[str]) -> list[str]:
    spared = {*names, *world.checker.latest.standbys}
    dead = next(name for name in reversed(far_regions(world)[0]) if name not in spared)
    world.timeline.later(20.0, world.kill, dead, True)
    return [*names, dead]


def death(world: World, name: str = "") -> list[str]:
    world.kill(name := name or victim(world), silent=True)
    return [name]


def two_faults(world: World) -> list[str]:
    """The leader dies while the group waits for a machine that stops and goes."""
    world.timeline.later(3.0, world.kill, dead := leader(world), True)
    return [*stop_and_go(world), dead]


def hole_and_slow(world: World) -> list[str]:
    return [*black_hole(world), *slow(world)]


def cut(world: World) -> list[str]:
    """Two regions cannot talk, and both reach the others."""
    world.cut(*far_regions(world)[:2])
    return []


def cut_at_leader(world: World) -> list[str]:
    world.cut(far_regions(world)[0], region(world, world.workers[leader(world)].host.region))
    return []


def two_cuts(world: World) -> list[str]:
    """The leader's region cannot talk to the second, nor the third to the fourth."""
    world.cut(*far_regions(world)[1:3])
    cut_at_leader(world)
    return far_regions(world)[0]


def lost_region(world: World) -> list[str]:
    world.cut(names := far_regions(world)[0], world.workers.keys() - {*names})
    return names


def loss(world: World) -> list[str]:
    """Far links lose 2% of their packets."""
    world.network.far_loss = 0.02
    return []


FAULTS: dict[str, Callable[[World], list[str]]] = {
    "calm": lambda world: [],
    "unreachable": unreachable,
    "unreachable-leader": unreachable_leader,
    "black-hole": black_hole,
    "black-hole-into": black_hole_into,
    "stop-and-go": stop_and_go,
    "wandering-stops": lambda world: bursts(world, [*world.workers][2:]),
    "fixed-stops": lambda world: bursts(world, [*world.workers][2:5]),
    "thin-uplink": thin_uplink,
    "slow": slow,
    "slow+death": lambda world: then_death(world, slow(world)),
    "slowest": slowest,
    "slowest+death": lambda world: then_death(world, slowest(world)),
    "unequal": unequal,
    "unequal+death": lambda world: then_death(world, unequal(world)),
    "rented": rented,
    "rented+death": lambda world: then_death(world, rented(world)),
    "noisy": noisy,
    "capped": capped,
    "capped+death": lambda world: then_death(world, capped(world)),
    "crowd": crowd,
    "crawl": lambda world: throttle(world, {victim(world): needed_gbps(world) / 30}),
    "death": death,
    "leader-death": lambda world: death(world, leader(world)),
    "two-faults": two_faults,
    "hole+slow": hole_and_slow,
    "cut": cut,
    "cut-at-leader": cut_at_leader,
    "two-cuts": two_cuts,
    "lost-region": lost_region,
    "loss": loss,
}
"""Each returns the workers that it has hit. The rest are sound."""


def trained(waits: list[tuple[float, float]], start: float, stop: float) -> float:
    waited_s = sum(max(min(end, stop) - max(began, start), 0) for began, end in waits)
    return 1 - waited_s / (stop - start)


def counted(syncs: list[frozenset[str]], names: set[str]) -> str:
    if not (syncs and names):
        return ""
    return f"{statistics.fmean(len(each & names) for each in syncs) / len(names):.1%}"


def measure(world: World, fault: str, seconds: float) -> list[str]:
    """The cells of one row."""
    world.timeline.run(WARM_S)
    hit, began = {*FAULTS[fault](world)}, world.timeline.now
    workers, world.network.far_bytes = dict(world.workers), 0.0
    trainers = {name for name, worker in workers.items() if not worker.standby}
    for worker in workers.values():
        worker.sidecar.deciding_s = 0.0
    gc.collect()
    gc.disable()  # A collection of every worker's memory would be charged to one of them.
    world.timeline.run(seconds)
    gc.enable()

    sound = [workers[name] for name in sorted(trainers - hit)]
    waits, width = [worker.all_waits() for worker in sound], min(seconds, MINUTE_S)
    starts = [began + second for second in range(0, int(seconds - width) + 1, 5)]
    shares = [statistics.fmean(trained(w, at, at + width) for w in waits) for at in starts]
    pauses = [end - start for each in waits for start, end in each if end > began]
    lags = [lag for worker in sound for at, lag in worker.lags if at > began] or [0]
    syncs = [names for at, names in world.ledger.contributors if at > began]
    living = {name for name in hit & trainers if not workers[name].sidecar.lane.dead}
    count, view = max(len(syncs), 1), world.checker.latest
    spent_ms = [1e3 * worker.sidecar.deciding_s / count for worker in workers.values()]
    named = {*view.slow_links, *view.undialable} | (workers.keys() - view.members.keys())
    return [
        *(fault, f"{min(shares):.1%}", f"{max(pauses, default=0):.1f}"),
        *(counted(syncs, trainers - hit), counted(syncs, living)),
        f"{statistics.median_low(lags)}; {max(lags)}",
        f"{world.network.far_bytes / world.sync_bytes / count:.1f}",
        f"{max(spent_ms):.1f}; {statistics.median(spent_ms):.1f}",
        f"{len(named & hit)} of {len(hit)}" + f", and {len(named - hit)} sound" * bool(named - hit),
    ]


def print_plans(world: World) -> None:
    handler, log = logging.Handler(), logging.getLogger("swarmfill.group.leader")
    handler.emit = lambda record: print(f"{world.timeline.now:.2f} {record.getMessage()}")
    log.handlers = [handler]
    log.setLevel(logging.DEBUG)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("faults", nargs="*", metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--size", type=int, default=28)
    parser.add_argument("--regions", type=int, default=4, choices=range(1, 27), metavar="COUNT")
    parser.add_argument("--holders", type=int, default=0, help="they take the votes and the lead")
    parser.add_argument("--sync-mb", type=float, default=36.0)
    parser.add_argument("--overlap", type=int, default=33, help="in steps")
    parser.add_argument("--seconds", type=float, default=MINUTE_S)
    parser.add_argument("--unmetered", action="store_true", help="no member times its own link")
    parser.add_argument("--no-deadlines", action="store_true", help="as a control")
    parser.add_argument("--victim", default="leaf", choices=["leaf", "head", "leader"])
    parser.add_argument("--plans", action="store_true", help="print what the leader logs")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if unknown := {*options.faults} - FAULTS.keys():
        parser.error(f"no such fault: {', '.join(sorted(unknown))}")
    logging.getLogger("swarmfill").setLevel(logging.ERROR)
    if options.no_deadlines:
        Deadlines.is_time_to_look = lambda *_: False
    hosts = [Host(f"w{n}", chr(97 + n % options.regions), gbps=10) for n in range(options.size)]
    hosts += [
        Host(f"h{n}", chr(97 + n % options.regions), gbps=10, stable=True)
        for n in range(options.holders)
    ]
    print(f"| {' | '.join(COLUMNS)} |\n" + "| --- " * len(COLUMNS) + "|")
    for fault in options.faults or FAULTS:
        with streaming(hosts, int(options.sync_mb * 1e6), options.overlap, options.seed) as world:
            world.network.is_metered = not options.unmetered
            world.victim = options.victim
            if options.plans:
                print_plans(world)
            print(f"| {' | '.join(measure(world, fault, options.seconds))} |", flush=True)


if __name__ == "__main__":
    main()
