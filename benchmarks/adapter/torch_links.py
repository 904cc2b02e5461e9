"""The share of training that `StreamingDiLoCo` loses to its links and to faults, at 7B's sync size.

    python benchmarks/adapter/torch_links.py --gbps 25 16 10 6.3 4 2.5 1.6 1
    python benchmarks/adapter/torch_links.py --gbps 10 --faults cut kill leader slow
    python benchmarks/adapter/torch_links.py --workers 24 --regions 4 --scale 0.0625 \\
        --seconds 5 --faults many-slow kill --fault-s 20 --spell-s 10

Each worker is a process on the lab's network, with the real adapter on its default settings. The
model is tiny and a step is a sleep, but every offer is padded to a 7B model's. So the sums have
their real size, and making and applying an offer are sleeps as long as those take on one core.
The real size needs about 16 idle cores. With fewer, shrink the syncs and the links by `--scale`.

Time lost is what a trainer spends in `commit`. The lag is how many steps a trainer has gone past a
sync when that is applied. Time is lost once the lag passes `overlap`, so it must not keep growing.
A wait counts in the spell in which it ends.
"""

import argparse
import contextlib
import itertools
import json
import logging
import math
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import psutil

import swarmfill
from swarmfill.lab import scenario
from swarmfill.lab.network import open_network
from swarmfill.net.authority import throwaway_run
from swarmfill.outer.passes import blocks_in

STEP_S, INNER_STEPS, PARAMETERS = 0.4, 100, 6_740_000_000
SHOWN_LAGS = 12
FAULTS = {
    "cut": "one link within a region is cut",
    "slow": "one card falls to --slow-gbps",
    "many-slow": "every sixth card falls to 1 Gbit/s",
    "unequal": "the cards take rates from 1 to 25 Gbit/s",
    "kill": "a worker dies silently",
    "leader": "the founder dies silently",
    "thin-leader": "the leader's card falls to --slow-gbps",
    "pause-holder": "a sound holder is frozen for 8 s",
    "stop-and-go": "one machine is frozen for 0.9 s of every second",
    "unreachable": "one worker cannot reach the last region",
    "route": "the second and third region cannot talk",
    "region": "the last region is lost",
    "backlog": "every sidecar is frozen for 8 s, while the trainers go on",
    "wander": "each card's rate wanders between half and five fourths of its own",
    "loss": "far links lose 2% of their packets",
}
UNEQUAL_GBPS = 25, 16, 10, 6.3, 4, 2.5, 1.6, 1, 10


def train(options, config, path):
    import torch

    from swarmfill.torch import StreamingDiLoCo

    def record(**fields):
        with open(path, "a") as file:
            file.write(json.dumps({"at": time.monotonic(), **fields}) + "\n")

    def apply_and_record(*arguments):
        outcome = apply(*arguments)
        time.sleep(len(outcome.syncs) * options.apply_ms / 1e3)
        if outcome.syncs:
            due_at = replica._schedule.step_after(outcome.syncs[0].number + 1)
            record(
                counted=[[*each.counted] for each in outcome.syncs],
                lag=0 if config.stable else replica._books.position - due_at,
                number=outcome.syncs[-1].number,
            )
        return outcome

    def offer_slowly(*arguments):
        time.sleep(options.offer_ms / 1e3)
        return offer(*arguments)

    if options.logs:
        log_path = options.logs / f"{Path(path).name}.log"
        logging.basicConfig(filename=log_path, format="%(created).2f %(message)s", filemode="w")
        logging.getLogger("swarmfill").setLevel(logging.DEBUG)
    torch.set_num_threads(1)
    model = torch.nn.Linear(128, 128)
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-5)
    replica = StreamingDiLoCo(model, optimizer, inner_steps=INNER_STEPS, parts=options.parts)
    synced = replica._synced
    synced._part_rows = blocks_in(int(PARAMETERS * options.scale) // len(synced.names))
    apply, synced.apply = synced.apply, apply_and_record
    offer, synced.offer = synced.offer, offer_slowly
    slower = options.slower[int(Path(path).name[1:]) % len(options.slower)]
    if config.stable:  # A real holder would refuse the padded offers.
        replica.standby(config).wait()
    founds = not config.neighbors
    with replica.found(config, size=options.workers) if founds else replica.join(config) as worker:
        while True:
            time.sleep(STEP_S * slower)
            model(torch.ones(128)).sum().backward()
            began = time.monotonic()
            worker.commit()
            record(waited_s=time.monotonic() - began)


class Group:
    def __init__(self, options, network, hosts, folder):
        self.options, self.network, self.folder = options, network, folder
        keys = throwaway_run(folder / "run", [host["name"] for host in hosts])
        self.keys, self.hit = keys, set()
        workers, holders = hosts[: options.workers], hosts[options.workers :]
        self.regions = [*_by_region(workers)]
        self.processes = self.start(workers, is_stable=False)
        self.holders = self.start(holders, is_stable=True)

    def start(self, hosts, is_stable):
        network, processes = self.network, {}
        for name, region in ((host["name"], host["region"]) for host in hosts):
            config = {
                "credentials": str(self.keys[name]),
                "listen": network.listen_address(name),
                "region": region,
                "neighbors": [] if name == "w0" else [network.address("w0")],
                "stable": is_stable,
            }
            job = json.dumps([config, str(self.folder / name)])
            command = [sys.executable, __file__, *sys.argv[1:], "--job", job]
            environment = os.environ | {"OMP_NUM_THREADS": "1"}
            processes[name] = network.popen(name, command, env=environment)
        while not all(self.records(name, "counted", 0) for name in processes):
            if any(each.poll() is not None for each in processes.values()):
                sys.exit("A worker has ended.")
            time.sleep(0.1)
        return processes

    def leader(self):
        where = "--credentials", str(self.keys["w1"]), self.network.address("w1")
        command = [sys.executable, "-m", "swarmfill", "status", *where]
        page = self.network.popen("w1", command, stdout=subprocess.PIPE).stdout.read().decode()
        return re.search(r"\b([wh]\d+) .* proposer", page)[1]

    def records(self, name, key, since):
        path = self.folder / name
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [each for each in map(json.loads, lines) if key in each and each["at"] > since]

    def cause(self, fault):
        options, network, names = self.options, self.network, [*self.processes]
        print(f"{FAULTS[fault].capitalize()}, at {time.time():.2f}.", flush=True)
        match fault:
            case "cut":
                network.set_link("w2", f"w{2 + options.regions}", gbps=0)
            case "slow":
                self.throttle({"w3": options.slow_gbps})
            case "many-slow":
                self.throttle(dict.fromkeys(names[5::5][: len(names) // 6], 1))
            case "unequal":
                self.throttle(dict(zip(names, itertools.cycle(UNEQUAL_GBPS))))
            case "kill" | "leader":
                self.kill("w0" if fault == "leader" else names[-1])
            case "thin-leader":
                self.throttle({self.leader(): options.slow_gbps})
            case "pause-holder":
                holder = self.holders[max(self.holders.keys() - self.hit)]
                freeze(holder, [(signal.SIGSTOP, 8), (signal.SIGCONT, 0)])
            case "stop-and-go":
                self.hit.add(names[-2])
                turns = itertools.cycle([(signal.SIGSTOP, 0.9), (signal.SIGCONT, 0.1)])
                freeze(self.processes[names[-2]], turns)
            case "unreachable":
                self.hit.add(name := self.regions[2 % options.regions][-1])
                self.set_links([name], {*self.regions[-1]} - {name}, gbps=0)
            case "route":
                self.set_links(*self.regions[1:3], gbps=0)
            case "region":
                for name in self.processes.keys() & self.regions[-1]:
                    self.kill(name)
            case "backlog":
                self.freeze_sidecars(8)
            case "wander":
                threading.Thread(target=self.wander, daemon=True).start()
            case "loss":
                for pair in itertools.combinations(self.regions, 2):
                    self.set_links(*pair, loss=0.02)

    def throttle(self, rates):
        for name, gbps in rates.items():
            self.network.set_nic(name, gbps * self.options.scale)
        self.hit |= {name for name, gbps in rates.items() if gbps < 2}

    def set_links(self, these, those, **shape):
        for pair in itertools.product(these, those):
            self.network.set_link(*pair, **shape)

    def kill(self, name):
        self.network.isolate(name)
        self.processes.pop(name).kill()

    def freeze_sidecars(self, seconds):
        trainers = (psutil.Process(each.pid) for each in self.processes.values())
        sidecars = [child for each in trainers for child in each.children(recursive=True)]
        for sidecar in sidecars:
            sidecar.suspend()
        time.sleep(seconds)
        for sidecar in sidecars:
            sidecar.resume()

    def wander(self):
        chance, options = random.Random(0), self.options
        usual = dict(zip(self.processes, itertools.cycle(options.gbps)))
        while True:
            gbps = usual[name := chance.choice([*usual])] * 2 ** chance.uniform(-1, 0.3)
            self.network.set_nic(name, gbps * options.scale)
            time.sleep(2 / len(usual))

    def watch(self, title, seconds):
        spell_s = self.options.spell_s or seconds
        for at in range(math.ceil(seconds / spell_s)):
            self.watch_spell(title, min(spell_s, seconds - at * spell_s))

    def watch_spell(self, title, seconds):
        began = time.monotonic()
        self.network.load(reset=True)
        time.sleep(seconds)
        healthy, hit = self.processes.keys() - self.hit, self.processes.keys() & self.hit
        lost_s = [
            sum(each["waited_s"] for each in self.records(name, "waited_s", began))
            for name in healthy
        ]
        if not (steps := self.records("w1", "counted", began)):
            print(f"{title}: no sync in {seconds:g} s", flush=True)
            return
        counted = [set(names) for step in steps for names in step["counted"]]
        shares = (
            f"{statistics.fmean(len(names & some) for names in counted) / len(some):.1%} of {whose}"
            for some, whose in ((healthy, "the healthy members' offers"), (hit, "the others'"))
            if some
        )
        median_s, lags = statistics.median(lost_s), [step["lag"] for step in steps]
        print(
            f"{title}: lost {median_s:.2f} of {seconds:g} s ({median_s / seconds:.1%}), at worst "
            f"{max(lost_s):.2f} s; {len(counted)} syncs in {len(steps)} steps of the group, with "
            f"{' and '.join(shares)}; cores full for "
            f"{self.network.load().saturated_fraction:.0%}; lag at most {max(lags)}, in turn:",
            *lags[:: len(lags) // SHOWN_LAGS + 1],
            flush=True,
        )
        for name in self.holders:
            behind = steps[-1]["number"] - self.records(name, "number", 0)[-1]["number"]
            if behind > 1:
                print(f"  {name} is {behind} syncs behind.")


def freeze(worker, turns):
    """Sends a machine's processes each signal, and then waits for so many seconds."""

    def send():
        with contextlib.suppress(psutil.NoSuchProcess):
            for number, seconds in turns:
                for process in machine:
                    process.send_signal(number)
                time.sleep(seconds)

    machine = [main := psutil.Process(worker.pid), *main.children(recursive=True)]
    threading.Thread(target=send, daemon=True).start()


def _by_region(hosts):
    regions = {}
    for host in hosts:
        regions.setdefault(host["region"], []).append(host["name"])
    return regions.values()


def network_of(options):
    regions = [f"r{at}" for at in range(options.regions)]
    hosts = [
        {
            "name": f"w{at}" if at < options.workers else f"h{at - options.workers}",
            "region": regions[at % len(regions)],
            "nic_gbps": options.gbps[at % len(options.gbps)] * options.scale,
            "member": True,
        }
        for at in range(options.workers + options.holders)
    ]
    links = [
        {"a": a, "b": b, "gbps": 25, "rtt_ms": 2 if a == b else options.rtt_ms}
        for at, a in enumerate(regions)
        for b in regions[at:]
    ]
    unused = {"state_bytes": 4096, "tensors": 1, "update_bytes": 4096, "step_ms": 400}
    described = {**unused, "duration_ms": 1, "hosts": hosts, "regions": links}
    return open_network(scenario.parse(json.dumps(described).encode()), "packet"), hosts


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--holders", type=int, default=0, help="three or more take the lead")
    parser.add_argument("--regions", type=int, default=2)
    parser.add_argument("--gbps", type=float, nargs="+", default=[10], help="the cards, in turn")
    parser.add_argument("--rtt-ms", type=float, default=80, help="between regions")
    parser.add_argument("--parts", type=int)
    parser.add_argument("--offer-ms", type=float, default=18, help="to make one offer")
    parser.add_argument("--apply-ms", type=float, default=40, help="to apply one sync")
    parser.add_argument("--slower", type=float, nargs="+", default=[1], help="trainers, in turn")
    parser.add_argument("--scale", type=float, default=1, help="of the syncs and of all links")
    parser.add_argument("--warm-s", type=float, default=12)
    parser.add_argument("--seconds", type=float, default=60, help="of steady training")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, help="each stays")
    parser.add_argument("--fault-s", type=float, default=10, help="from one fault to the next")
    parser.add_argument("--after-s", type=float, default=40, help="the overlap defers a loss")
    parser.add_argument("--slow-gbps", type=float, default=0.5)
    parser.add_argument("--spell-s", type=float, help="report so often")
    parser.add_argument("--logs", type=Path, help="a folder for the workers' logs, with each plan")
    parser.add_argument("--job", type=json.loads, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.job:
        config, path = options.job
        train(options, swarmfill.Config(**config), path)
    network, hosts = network_of(options)
    with tempfile.TemporaryDirectory() as folder, network:
        group = Group(options, network, hosts, Path(folder))
        group.watch("start", options.warm_s)
        group.watch("steady", options.seconds)
        for fault in options.faults or ():
            group.cause(fault)
            group.watch(fault, options.fault_s)
        if options.faults and options.after_s:
            group.watch("after", options.after_s)


if __name__ == "__main__":
    main()
