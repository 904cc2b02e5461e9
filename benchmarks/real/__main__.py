"""Times a replacement in the real job, a large model under streaming DiLoCo, beside plain TCP.

    python -m benchmarks.real --billions 6.7
    python -m benchmarks.real --billions 3 --links scenarios/full.json --hosts tuned

With `--links`, the joiner and its donors are those of the scenario's first join. Without, there is
one donor on loopback. Each worker needs about 7 GB for a billion parameters. The result is one line
of JSON, and a run fails unless all workers end with the same state.

The clock starts with the joiner's process. The roofline is the longer of the links' packed bound
and the program's own start, which is timed in a process that never joins. With `--start imported`,
the clock starts before the joiner builds its adapter.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from benchmarks.real import memory, plain_tcp
from benchmarks.real.site import Site, open_site
from swarmfill.net.authority import throwaway_run
from swarmfill.transfer.serve.pool import STOCKING_BUDGET

Json = dict[str, Any]
SETTLE_S, PACKING_S_PER_BILLION = 1.5, 4
LAST_STEPS = 3


class Worker:
    """A trainer, with a process for each rank. It takes orders and reports in lines of JSON."""

    def __init__(self, site: Site, host: str, python: str, job: Json) -> None:
        self._host = host
        jobs = (json.dumps(job | {"rank": rank}) for rank in range(job["ranks"]))
        cores = ["taskset", "-c", ",".join(map(str, job["cores"]))]
        program = [python, "-m", "benchmarks.real.start"]
        self._ranks = [
            site.start(host, ["env", f"LOCAL_RANK={rank}", *cores, *program, each])
            for rank, each in enumerate(jobs)
        ]

    def tell(self, order: object) -> None:
        for rank in self._ranks:
            print(json.dumps(order), file=rank.stdin, flush=True)

    def hear(self) -> Json:
        if not (line := self._ranks[0].stdout.readline()):
            sys.exit(f"{self._host} ended with status {self._ranks[0].wait()}.")
        return json.loads(line)

    def wait(self) -> None:
        for rank in self._ranks:
            rank.wait()

    def cpu_s(self) -> float:
        """The processor time that the trainer and its sidecar have used."""
        return sum(sum(each.cpu_times()[:2]) for each in self._processes())

    def peak_bytes(self) -> int:
        """The ranks' peaks, and the sidecar's memory that they do not share."""
        statuses = [Path(f"/proc/{each.pid}/status").read_text() for each in self._processes()]
        fields = itertools.chain(len(self._ranks) * ["VmHWM:"], itertools.repeat("RssAnon:"))
        pairs = zip(statuses, fields, strict=False)
        return 1024 * sum(int(status.partition(field)[2].split()[0]) for status, field in pairs)

    def _processes(self) -> list[psutil.Process]:
        ranks = [psutil.Process(each.pid) for each in self._ranks]
        return ranks + ranks[0].children()


class Group:
    """The donors, which train from the start, and the joiner's job."""

    def __init__(self, site: Site, options: argparse.Namespace, folder: Path) -> None:
        hosts = [*site.donors, site.joiner]
        self._settle_s = SETTLE_S + PACKING_S_PER_BILLION * options.billions * options.packed
        credentials, self.donors = throwaway_run(folder, hosts), []
        cores, own = sorted(os.sched_getaffinity(0)), options.joiner_cores
        for index, host in enumerate(hosts):
            joins = host == site.joiner
            config = {
                "credentials": str(credentials[host]),
                "listen": site.address(host),
                "neighbors": list(map(site.address, hosts[: index if joins else min(index, 1)])),
                "region": site.region(host),
                "discovery": False,
                "reuse_state": not joins,
            }
            if options.packed and not joins:
                config["snapshot_budget_bytes"] = round(STOCKING_BUDGET * 4.2e9 * options.billions)
            job = vars(options) | {"name": host, "config": config, "folder": str(folder)}
            if joins:
                self._site, self._job = site, job | {"founders": 0, "cores": cores[-own:]}
                continue
            job |= {"founders": len(site.donors), "ranks": 1, "start": "imported", "pause_s": 0}
            job["cores"] = cores[: -own or None]
            self.donors.append(Worker(site, host, options.python, job))
        self.imported_joiner = self.joiner("imported") if options.start == "imported" else None
        workers = filter(None, [*self.donors, self.imported_joiner])
        self.needed_bytes = max(worker.hear()["needed_bytes"] for worker in workers)
        """For a worker's state and model."""

    def joiner(self, start: str) -> Worker:
        job = self._job | {"start": start}
        job["store"] = f"{job['folder']}/ranks-{start}"
        return Worker(self._site, job["name"], job["python"], job)

    def own_start_s(self) -> float:
        """Until the program would build its adapter."""
        began_s = time.monotonic()
        ready_s = (alone := self.joiner("alone")).hear()["ready_s"]
        alone.wait()
        return ready_s - began_s + self._job["pause_s"]

    def start(self, quiet_s: float) -> None:
        """Founds the run, and lets it show its usual step and its usual processor time."""
        for donor in self.donors:
            donor.tell("enter")
        for donor in self.donors:
            donor.hear()  # It is a member.
            donor.hear()  # Its work has counted.
        time.sleep(self._settle_s)
        began_s, cpu_s = time.monotonic(), self.donors_cpu_s()
        time.sleep(quiet_s)
        self._quiet = began_s, time.monotonic()
        self.usual_cores = (self.donors_cpu_s() - cpu_s) / quiet_s

    def donors_cpu_s(self) -> float:
        return sum(donor.cpu_s() for donor in self.donors)

    def stop(self, members: list[Worker], from_s: float, until_s: float) -> Json:
        """Ends the run at one step, and says what the period cost the worst of the donors."""
        peak_bytes = max(member.peak_bytes() for member in members)
        for member in members:
            member.tell("step")
        last_step = max(member.hear()["step"] for member in members) + LAST_STEPS
        for member in members:
            member.tell(last_step)
        ends = [member.hear() for member in members]
        if len({each["digest"] for each in ends}) > 1:
            sys.exit("The workers ended with different states.")
        costs = [self._costs(end["commits"], from_s, until_s) for end in ends[: len(self.donors)]]
        worst = {name: max(each[name] for each in costs) for name in costs[0]}
        return worst | {"peak_over_needed": peak_bytes / self.needed_bytes}

    def _costs(self, commits: list[list[float]], from_s: float, until_s: float) -> Json:
        steps = [Step(began_s, *commit) for (began_s, _), commit in itertools.pairwise(commits)]
        quiet = [each for each in steps if self._quiet[0] < each.ended_s < self._quiet[1]]
        during = [each for each in steps if from_s < each.ended_s and each.began_s < until_s]
        usual_s = statistics.mean(each.ended_s - each.began_s for each in quiet)
        optimizer_s = statistics.mean(each.optimizer_s for each in quiet)
        return {
            "usual_step_s": usual_s,
            "usual_optimizer_s": optimizer_s,
            "lost_s": sum(each.ended_s - each.began_s - usual_s for each in during),
            "lost_in_optimizer_s": sum(each.optimizer_s - optimizer_s for each in during),
        }


class Step(NamedTuple):
    began_s: float
    ended_s: float
    optimizer_s: float
    """The stand-in optimizer's share. It runs on the cores that the transfer uses."""


def time_transfer(site: Site, options: argparse.Namespace, folder: Path) -> Json:
    group, result = Group(site, options, folder), {}
    members, joiner = group.donors, group.imported_joiner
    with contextlib.ExitStack() as stack:
        if not options.cold:
            spare_bytes = group.needed_bytes * (len(members) + 1) // 10
            rate = stack.enter_context(memory.held(group.needed_bytes + spare_bytes))
            # The founders would otherwise touch theirs on one thread each, which can take a minute.
            with memory.held(group.needed_bytes * len(members)) as donors_rate:
                result["first_touch_gb_per_s"] = min(rate, donors_rate) / 1e9
        group.start(options.quiet_s)
        if not joiner:
            result["own_start_s"] = group.own_start_s()

    asked_s, donors_cpu_s = time.monotonic(), group.donors_cpu_s()
    joiner_cpu_s = joiner.cpu_s() if joiner else 0.0
    psutil.cpu_percent()
    if joiner:
        joiner.tell("enter")
    else:
        joiner = group.joiner(options.start)
    join = joiner.hear()
    timeline = {name: at_s - asked_s for name, at_s in join["timeline_s"].items()}
    state_gb, ended_s = join["state_bytes"] / 1e9, join["timeline_s"]["returned"]
    serving_s = group.donors_cpu_s() - donors_cpu_s - group.usual_cores * (ended_s - asked_s)
    if not group.imported_joiner:
        joiner_cpu_s = join["own_cpu_s"]  # Most of its main thread's time goes to the imports.
    result |= {
        "join_s": timeline["returned"] - timeline["constructor"],
        "state_gb": state_gb,
        "wire_share": join["wire_bytes"] / join["state_bytes"],
        "wasted_share": join["wasted_bytes"] / join["state_bytes"],
        "bound_s": site.bound_s(join["state_bytes"]),
        "packed_bound_s": site.bound_s(join["wire_bytes"]),
        "timeline_s": timeline,
        "machine_busy": psutil.cpu_percent() / 100,
        "joiner_cpu_s_per_gb": (joiner.cpu_s() - joiner_cpu_s) / state_gb,
        "donors_cpu_s_per_gb": serving_s / state_gb,
    }
    first = {}
    if not options.checkpoint:
        members, counted = [*members, joiner], joiner.hear()
        marks = counted["timeline_s"] | {"counted": counted["at_s"]}
        timeline |= {name: at_s - asked_s for name, at_s in marks.items()}
        result["syncs_until_counted"] = counted["syncs"]
        result["until_counted_s"] = counted["at_s"] - ended_s
        result["until_commit_says_so_s"] = counted["seen_s"] - ended_s
        ended_s = counted["seen_s"]
        if not group.imported_joiner:
            first = {
                "start_to_member_s": timeline["admit"],
                "start_to_counted_s": counted["at_s"] - asked_s,
                "roofline_s": max(result["own_start_s"], result["packed_bound_s"] or 0),
            }
    return first | result | group.stop(members, asked_s, ended_s)


def rounded(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: rounded(each) for name, each in value.items()}
    return value and round(value, 3)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--billions", type=float, default=0.85, help="of parameters")
    add("--links", metavar="SCENARIO")
    add("--hosts", default="stock", choices=["stock", "tuned"], help="goes with --links")
    add("--parts", type=int, default=100)
    add("--bits", type=int, default=4)
    add("--dtype", default="bfloat16", choices=["bfloat16", "float32"])
    add("--model", default="llama", choices=["llama", "shapes"], help="`llama` needs Transformers")
    add("--lora", action="store_true", help="freeze the `shapes`, and train small adapters")
    add("--ranks", type=int, default=1, help="shard the joiner's model over so many, with FSDP2")
    add("--threads", type=int, default=4, help="PyTorch's, in each worker")
    add("--step-s", type=float, default=0.4)
    add("--start", default="prepared", choices=["prepared", "unprepared", "imported"])
    add("--pause-s", type=float, default=0, help="more of the program's start, as for its GPUs")
    add("--joiner-cores", type=int, default=0, help="keep so many cores to the joiner alone")
    add("--quiet-s", type=float, default=3, help="for the usual step; a round takes 40")
    add("--packed", action="store_true", help="let the donors keep their parts packed")
    add("--checkpoint", action="store_true", help="time a checkpoint to TMPDIR, and no join")
    add("--cold", action="store_true", help="do not have the host supply the memory beforehand")
    add("--no-plain-tcp", dest="plain_tcp", action="store_false")
    add("--seed", type=int, default=random.getrandbits(32), help="of the weights")
    add("--python", default=sys.executable, help="the workers', to time another version")
    options = parser.parse_args()
    options.model = "shapes" if options.lora else options.model
    options.start = "imported" if options.checkpoint else options.start
    return options


def main() -> None:
    options = parse_arguments()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        site = stack.enter_context(open_site(options.links, options.hosts))
        result = time_transfer(site, options, folder)
    if options.plain_tcp:
        with open_site(options.links, options.hosts) as site:
            size_bytes = round(result["state_gb"] * 1e9)
            result["plain_tcp_s"] = plain_tcp.best_time_s(site, size_bytes, options.cold)
        result["over_plain_tcp"] = result["join_s"] / result["plain_tcp_s"]
    print(json.dumps(rounded(result)))


if __name__ == "__main__":
    main()
