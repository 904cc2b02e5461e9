"""Times a join of the real job, a large model under streaming DiLoCo, beside plain TCP.

    python -m benchmarks.real --billions 6.7
    python -m benchmarks.real --billions 3 --links scenarios/full.json --hosts tuned

With `--links`, the joiner and its donors are those of the scenario's first join. Without, there is
one donor on loopback. The clock starts before the joiner builds its adapter. Each worker needs
about 7 GB for a billion parameters. The result is one line of JSON, and a run fails unless all
workers end with the same state.
"""

import argparse
import contextlib
import itertools
import json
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

Json = dict[str, Any]
TRAINER = Path(__file__).with_name("trainer.py")
SETTLE_S = 1.5
LAST_STEPS = 3


class Worker:
    """A trainer, with a process for each rank. It takes orders and reports in lines of JSON."""

    def __init__(self, site: Site, host: str, python: str, job: Json) -> None:
        self._host = host
        jobs = (json.dumps(job | {"rank": rank}) for rank in range(job["ranks"]))
        self._ranks = [site.start(host, [python, "-P", str(TRAINER), each]) for each in jobs]

    def tell(self, order: object) -> None:
        for rank in self._ranks:
            print(json.dumps(order), file=rank.stdin, flush=True)

    def hear(self) -> Json:
        if not (line := self._ranks[0].stdout.readline()):
            sys.exit(f"{self._host} ended with status {self._ranks[0].wait()}.")
        return json.loads(line)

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
    """The donors, which train from the start, and a joiner that waits for its order."""

    def __init__(self, site: Site, options: argparse.Namespace, folder: Path) -> None:
        hosts = [*site.donors, site.joiner]
        credentials, workers = throwaway_run(folder, hosts), []
        for index, host in enumerate(hosts):
            joins = host == site.joiner
            config = {
                "credentials": str(credentials[host]),
                "listen": site.address(host),
                "neighbors": list(map(site.address, hosts[: index if joins else min(index, 1)])),
                "discovery": False,
                "reuse_state": not joins,
            }
            job = vars(options) | {"name": host, "config": config, "folder": str(folder)}
            job |= {"founders": 0} if joins else {"founders": len(site.donors), "ranks": 1}
            workers.append(Worker(site, host, options.python, job))
        *self.donors, self.joiner = workers
        self.needed_bytes = max(worker.hear()["needed_bytes"] for worker in workers)
        """For a worker's state and model."""

    def start(self, quiet_s: float) -> None:
        """Founds the run, and lets it show its usual step and its usual processor time."""
        for donor in self.donors:
            donor.tell("enter")
        for donor in self.donors:
            donor.hear()  # It is a member.
            donor.hear()  # Its work has counted.
        time.sleep(SETTLE_S)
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
    joiner, members = group.joiner, group.donors
    with contextlib.ExitStack() as stack:
        if not options.cold:
            spare_bytes = group.needed_bytes * (len(members) + 1) // 10
            rate = stack.enter_context(memory.held(group.needed_bytes + spare_bytes))
            # The founders would otherwise touch theirs on one thread each, which can take a minute.
            with memory.held(group.needed_bytes * len(members)) as donors_rate:
                result["first_touch_gb_per_s"] = min(rate, donors_rate) / 1e9
        group.start(options.quiet_s)

    asked_s, donors_cpu_s, joiner_cpu_s = time.monotonic(), group.donors_cpu_s(), joiner.cpu_s()
    if options.prepare_s:
        joiner.tell("prepare")
        time.sleep(options.prepare_s)
    psutil.cpu_percent()
    joiner.tell("checkpoint" if options.checkpoint else "enter")
    join = joiner.hear()
    state_gb, ended_s = join["state_bytes"] / 1e9, join["returned_s"]
    serving_s = group.donors_cpu_s() - donors_cpu_s - group.usual_cores * (ended_s - asked_s)
    result |= {
        "state_gb": state_gb,
        "wire_share": join["wire_bytes"] / join["state_bytes"],
        "bound_s": site.bound_s(join["state_bytes"]),
        "join_s": ended_s - join["called_s"],
        "timeline_s": join["timeline_s"],
        "machine_busy": psutil.cpu_percent() / 100,
        "joiner_cpu_s_per_gb": (joiner.cpu_s() - joiner_cpu_s) / state_gb,
        "donors_cpu_s_per_gb": serving_s / state_gb,
    }
    if not options.checkpoint:
        members, counted = [*members, joiner], joiner.hear()
        result["syncs_until_counted"] = counted["syncs"]
        result["until_counted_s"] = counted["at_s"] - ended_s
        result["until_commit_says_so_s"] = counted["seen_s"] - ended_s
        ended_s = counted["seen_s"]
    return result | group.stop(members, asked_s, ended_s)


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
    add("--lora", action="store_true", help="freeze the model, and train small adapters")
    add("--ranks", type=int, default=1, help="shard the joiner's model over so many, with FSDP2")
    add("--threads", type=int, default=4, help="PyTorch's, in each worker")
    add("--step-s", type=float, default=0.4)
    add("--prepare-s", type=float, default=0, help="call `prepare` so long before the join")
    add("--quiet-s", type=float, default=3, help="for the usual step; a round takes 40")
    add("--checkpoint", action="store_true", help="time a checkpoint to TMPDIR, and no join")
    add("--cold", action="store_true", help="do not have the host supply the memory beforehand")
    add("--no-plain-tcp", dest="plain_tcp", action="store_false")
    add("--seed", type=int, default=random.getrandbits(32), help="of the weights")
    add("--python", default=sys.executable, help="the workers', to time another version")
    return parser.parse_args()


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
