"""Times a step's sum among twelve members in four regions, and what a fault in the middle costs.

    python benchmarks/group/sums.py --mb 4 37 400
    python benchmarks/group/sums.py --mb 100 --fault kill
    python benchmarks/group/sums.py --mb 400 --gloo 16 48

A sync lasts from the last `commit` until half of the members have the update. gloo runs on the
same links, unencrypted, with its ranks sorted by region.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from swarmfill.lab.network import open_network
from swarmfill.lab.scenario import Scenario

GLOO, GLOO_SUMS = Path(__file__).parents[1] / "contenders/gloo.py", 4
ROUNDS = Path(__file__).parents[2] / "scenarios/rounds.json"
STEPS, FAULT_AT_STEPS = 12, 6.1
FAULTS = {
    "kill": {"do": "kill", "hosts": ["w6"], "silent": True},
    "leader": {"do": "kill", "hosts": ["w0"], "silent": True},
    "slow": {"do": "nic", "host": "w6", "gbps": 0.02},
}


def measure(update_bytes: int, fault: str | None, folder: Path) -> str:
    """With no time to compute, a sum is nearly always under way when the fault comes."""
    scenario = json.loads(ROUNDS.read_text())
    step_ms = 400 + update_bytes // 200_000
    scenario |= {"state_bytes": 4_000_000, "update_bytes": update_bytes, "links": []}
    scenario |= {"step_ms": 1 if fault else step_ms, "duration_ms": STEPS * step_ms + 4000}
    scenario["hosts"] = [host for host in scenario["hosts"] if host["member"]]
    scenario["events"] = (
        [{"at_ms": round(FAULT_AT_STEPS * step_ms), **FAULTS[fault]}] if fault else []
    )
    (path := folder / "scenario.json").write_text(json.dumps(scenario))
    command = [sys.executable, "-m", "swarmfill", "lab", "run", path, "--json", folder / "report"]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    report = json.loads((folder / "report").read_text())
    times = [step["at_ms"] for step in report["steps"]]
    gaps = [round(b - a) for a, b in itertools.pairwise(times) if b > FAULT_AT_STEPS * step_ms]
    peak_mb = max(worker["peak_rss_bytes"] for worker in report["workers"]) / 1e6
    return (
        f"{update_bytes / 1e6:g} MB: median sync {report['median_sync_ms']:.0f} ms, "
        f"peak memory {peak_mb:.0f} MB" + f", steps from the fault on {gaps[:8]} ms" * bool(fault)
    )


def measure_gloo(update_bytes: int, rings: int) -> str:
    """The first sum opens the windows, and is left out."""
    scenario = msgspec.json.decode(ROUNDS.read_bytes(), type=Scenario)
    hosts = sorted((host for host in scenario.hosts if host.member), key=lambda host: host.region)
    with open_network(scenario, "packet") as net:
        terms = [len(hosts), update_bytes // 4, rings, GLOO_SUMS]
        ranks = [
            net.popen(
                host.name,
                [sys.executable, str(GLOO), net.address(hosts[0].name), *map(str, [rank, *terms])],
                stdout=subprocess.PIPE,
                env=os.environ | {"GLOO_SOCKET_IFNAME": "eth0", "TORCH_CPP_LOG_LEVEL": "ERROR"},
            )
            for rank, host in enumerate(hosts)
        ]
        spans = [json.loads(rank.communicate()[0]) for rank in ranks]
    syncs_s = [
        statistics.median(end for _, end in each) - max(start for start, _ in each)
        for each in list(zip(*spans, strict=True))[1:]
    ]
    median_ms = 1000 * statistics.median(syncs_s)
    return f"{update_bytes / 1e6:g} MB: median sync {median_ms:.0f} ms by gloo in {rings} rings"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mb", type=float, nargs="+", default=[4, 37, 400])
    parser.add_argument("--fault", choices=FAULTS)
    parser.add_argument("--gloo", type=int, nargs="+", default=[], metavar="RINGS")
    options = parser.parse_args()
    for megabytes in options.mb:
        with tempfile.TemporaryDirectory() as folder:
            print(measure(int(megabytes * 1e6), options.fault, Path(folder)), flush=True)
        for rings in options.gloo:
            print(measure_gloo(int(megabytes * 1e6), rings), flush=True)


if __name__ == "__main__":
    main()
