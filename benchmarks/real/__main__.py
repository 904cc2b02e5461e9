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
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import psutil

from benchmarks.real import plain_tcp
from benchmarks.real.site import Site, open_site
from swarmfill.net.authority import throwaway_run

Json = dict[str, Any]
TRAINER = Path(__file__).with_name("trainer.py")
SETTLE_S, QUIET_S = 2.0, 5.0
"""Before the join, the group settles and then shows its usual step and its usual CPU time."""
LAST_STEPS = 12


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
        ranks = [psutil.Process(each.pid) for each in self._ranks]
        return sum(sum(each.cpu_times()[:2]) for each in (*ranks, *ranks[0].children()))


def time_join(site: Site, options: argparse.Namespace, folder: Path) -> Json:
    hosts = [*site.donors, site.joiner]
    credentials, workers = throwaway_run(folder, hosts), []
    for index, host in enumerate(hosts):
        config = {
            "credentials": str(credentials[host]),
            "listen": site.address(host),
            "neighbors": [site.address(each) for each in hosts[:index]],
            "discovery": False,
        }
        job = vars(options) | {"name": host, "config": config, "store": str(folder / "ranks")}
        job["ranks"] = options.ranks if host == site.joiner else 1
        workers.append(Worker(site, host, options.python, job))
    *donors, joiner = workers
    for worker in workers:
        worker.hear()  # It has built its model.
    for donor in donors:
        donor.tell("enter")
        donor.hear()  # It is a member.
        donor.hear()  # Its work has counted.

    def donors_cpu_s() -> float:
        return sum(donor.cpu_s() for donor in donors)

    time.sleep(SETTLE_S)
    quiet_from_s, quiet_cpu_s = time.monotonic(), donors_cpu_s()
    time.sleep(QUIET_S)
    usual_cores = (donors_cpu_s() - quiet_cpu_s) / QUIET_S
    asked_s, donors_before_s, joiner_before_s = time.monotonic(), donors_cpu_s(), joiner.cpu_s()
    if options.prepare_s:
        joiner.tell("prepare")
        time.sleep(options.prepare_s)
    joiner.tell("enter")
    join = joiner.hear()
    serving_s = donors_cpu_s() - donors_before_s - usual_cores * (time.monotonic() - asked_s)
    pulling_s = joiner.cpu_s() - joiner_before_s
    counted = joiner.hear()

    for worker in workers:
        worker.tell(counted["step"] + LAST_STEPS)
    ends = [worker.hear() for worker in workers]
    if len({each["digest"] for each in ends}) > 1:
        sys.exit("The workers ended with different states.")
    usual_s, lost_s = [], []
    for end in ends[:-1]:
        usual_s.append(statistics.mean(steps(end, quiet_from_s, quiet_from_s + QUIET_S - 1)))
        lost_s.append(sum(each - usual_s[-1] for each in steps(end, asked_s, counted["at_s"])))
    state_gb = join["state_bytes"] / 1e9
    return {
        "state_gb": state_gb,
        "wire_share": join["wire_bytes"] / join["state_bytes"],
        "bound_s": site.bound_s(join["state_bytes"]),
        "join_s": join["returned_s"] - join["called_s"],
        "adapter_s": join["built_s"] - join["called_s"],
        **{f"{name}_ended_s": at_s for name, at_s in join["phases"].items()},
        "until_counted_s": counted["at_s"] - join["returned_s"],
        "usual_step_s": max(usual_s),
        "lost_s": max(lost_s),
        "joiner_cpu_s_per_gb": pulling_s / state_gb,
        "donors_cpu_s_per_gb": serving_s / state_gb,
        "peak_gb": max(each["peak_bytes"] for each in ends) / 1e9,
    }


def steps(end: Json, from_s: float, until_s: float) -> list[float]:
    """The lengths of a worker's steps that overlap a period."""
    pairs = itertools.pairwise(end["commits_s"])
    return [ended - began for began, ended in pairs if from_s < ended and began < until_s]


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
    add("--python", default=sys.executable, help="the workers', to time another version")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        site = stack.enter_context(open_site(options.links, options.hosts))
        result = time_join(site, options, folder)
    with open_site(options.links, options.hosts) as site:
        result["plain_tcp_s"] = plain_tcp.best_time_s(site, round(result["state_gb"] * 1e9))
    result["over_plain_tcp"] = result["join_s"] / result["plain_tcp_s"]
    print(json.dumps({name: value and round(value, 2) for name, value in result.items()}))


if __name__ == "__main__":
    main()
