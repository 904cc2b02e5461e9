"""Small scenarios, and the lab's network for them."""

import subprocess

import pytest

from swarmfill.lab.network import NetworkError, open_network
from swarmfill.lab.scenario import Host, Link, Scenario

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}


def scenario(hosts=3):
    return Scenario(
        state_bytes=4,
        tensors=1,
        update_bytes=4,
        step_ms=1,
        duration_ms=1,
        hosts=tuple(Host(f"h{n}", "r", 10, member=True) for n in range(hosts)),
        regions=(Link("r", "r", 1, 2),),
    )


def rig(shaping, hosts=3, congestion=None, tuned="stock"):
    try:
        return open_network(scenario(hosts), shaping, congestion, tuned)
    except NetworkError as error:
        if error.args[0].endswith(("not permitted.", "not supported.", "denied.", "no more.")):
            pytest.skip(str(error))
        raise


ODD_NAME = "../j <b>&é"
SCENARIO = {
    "state_bytes": 2_000_000,
    "tensors": 20,
    "update_bytes": 1000,
    "step_ms": 100,
    "duration_ms": 6000,
    "hosts": [
        {"name": name, "region": "r", "nic_gbps": 1, "member": name in ("w0", "w1")}
        for name in ("w0", "w1", ODD_NAME, "late")
    ],
    "regions": [{"a": "r", "b": "r", "gbps": 1, "rtt_ms": 2}],
    "events": [
        {"at_ms": 1e6, "do": "join", "host": "late", "neighbors": ["w0"]},
        {"at_ms": 0, "do": "join", "host": ODD_NAME, "neighbors": ["w0", "w1"]},
    ],
}
