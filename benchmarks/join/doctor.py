"""Compares `swarmfill doctor` with a real join on shaped links, and with the steps after it.

python benchmarks/join/doctor.py [CASE]...
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import swarmfill
from swarmfill.lab.network import open_network
from swarmfill.lab.scenario import Host, Link, Scenario
from swarmfill.net.authority import throwaway_run

MEMBERS = ["a", "b", "c"]
STEP_S = 0.4
CASES = {  # State's bytes, (Gbps, ms) to each member, the joiner's NIC, the members' send buffers.
    "links": (300e6, [(0.3, 4), (0.15, 35), (0.1, 80)], 25, None),
    "shared link": (300e6, [(0.5, 4), (0.5, 20), (0.5, 35)], 0.5, None),
    "kernel buffers": (300e6, [(1, 80), (1, 80), (1, 80)], 25, 32768),
    "round trips": (10e6, [(5, 20), (5, 40), (5, 80)], 25, None),
    "updates": (300e6, [(1, 4), (1, 10), (1, 20)], 0.5, None),
    "few updates": (300e6, [(1, 4), (1, 10), (1, 20)], 0.5, None),
}
UPDATE_VALUES = {"updates": 4_000_000, "few updates": 1_500_000}


def work(role, case, credentials, listen, *neighbors):
    """A member prints each step's time, and a joiner its join's and then its usual step."""
    state_bytes, times = CASES[case][0], []
    gradient = np.random.default_rng().random(UPDATE_VALUES.get(case, 65536), np.float32)
    state = {"w": np.random.default_rng(0).random(int(state_bytes) // 4, np.float32)}
    config = swarmfill.Config(
        credentials=credentials, listen=listen, neighbors=neighbors, reuse_state=role == "first"
    )
    if role == "join":
        state["w"][:] = 0
    enter = swarmfill.found if role == "found" else swarmfill.join
    options = {"size": len(MEMBERS)} if role == "found" else {}
    with enter(state, lambda _: None, config, **options) as worker:
        while role != "join" or len(times) < 12:
            times.append(time.time())
            if role != "join":
                print(times[-1], flush=True)
            time.sleep(STEP_S)
            worker.commit(gradient)
        print(worker.report.join_s, np.median(np.diff(times)))


def run(case, folder):
    state_bytes, links, nic_gbps, buffer_bytes = CASES[case]
    keys = throwaway_run(folder, [*MEMBERS, "j"])
    scenario = Scenario(
        state_bytes=int(state_bytes),
        tensors=1,
        update_bytes=4,
        step_ms=1,
        duration_ms=1,
        hosts=(*(Host(m, "r", 25, member=True) for m in MEMBERS), Host("j", "r", nic_gbps, False)),
        regions=(Link("r", "r", 25, 2),),
        links=tuple(Link("j", name, *link) for name, link in zip(MEMBERS, links, strict=True)),
    )
    with open_network(scenario, "packet") as net:  # So each host has sysctls of its own.
        addresses = [net.address(name) for name in MEMBERS]

        def start(host, *argv):
            return net.popen(host, list(map(str, argv)), stdout=subprocess.PIPE, text=True)

        def worker(host, role, neighbors):
            own = keys[host], net.listen_address(host)
            return start(host, sys.executable, __file__, "work", role, case, *own, *neighbors)

        for name in MEMBERS if buffer_bytes else ():
            start(name, "sysctl", f"net.ipv4.tcp_wmem=4096 16384 {buffer_bytes}").communicate()
        steps = worker("a", "found", []).stdout
        for name in MEMBERS[1:]:
            worker(name, "first", addresses[:1])
        times = [float(steps.readline()) for _ in range(8)][-1:]
        doctor = "doctor", "--json", "--credentials", keys["j"], *addresses
        said = json.load(start("j", sys.executable, "-m", "swarmfill", *doctor).stdout)
        ended = time.time()
        while times[-1] < ended:
            times.append(float(steps.readline()))
        join_s, step_s = map(float, worker("j", "join", addresses).stdout.read().split())
    rates = ", ".join(f"{each['gbps']:.2f}" for each in said["neighbors"])
    print(
        f"{case}: named {said['limit']!r}; Gbps {rates}, together {said['gbps']:.2f}; "
        f"predicted {said['join_s'] or np.inf:.2f} s, joined in {join_s:.2f} s; "
        f"predicted steps of {said['step_s']:.2f} s, got {step_s:.2f} s; "
        f"longest step meanwhile {max(np.diff(times)) * 1e3:.0f} ms",
        flush=True,
    )


if __name__ == "__main__":
    if sys.argv[1:2] == ["work"]:
        work(*sys.argv[2:])
    else:
        for case in sys.argv[1:] or CASES:
            with tempfile.TemporaryDirectory() as folder:
                run(case, Path(folder))
