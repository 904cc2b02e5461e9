"""The rig with real programs. Times appear only as lower limits, which no load can break."""

import contextlib
import os
import select
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmfill.errors import ConfigError
from swarmfill.lab import _forwarder
from swarmfill.lab.network import NetworkError, Stats, open_network
from swarmfill.lab.network.load import LoadMeter, Sample
from swarmfill.lab.scenario import Host, Link, Uplink, dump
from tests.lab.scenarios import PIPES, rig, scenario

PROBE = [sys.executable, "-S", str(Path(__file__).with_name("network_probe.py"))]
DRIVER = """
import sys, time
from swarmfill.lab import network, scenario
net = network.open_network(scenario.load(sys.argv[1]), sys.argv[2] or None)
net.popen("h0", ["sh", "-c", "setsid env -i sleep 600 & echo $$ $!; wait"])
time.sleep(600)
"""


@pytest.fixture(params=["packet", "relay"])
def net(request):
    with rig(request.param) as net:
        yield net


class Client:
    def __init__(self, net, host="h1", server="h0"):
        self.server = net.popen(server, [*PROBE, "serve", net.listen_address(server)], **PIPES)
        assert self.server.stdout.readline() == "listening\n"
        self.process = net.popen(host, [*PROBE, "fetch", net.address(server)], **PIPES)
        self.fetch(1)

    def ask(self, count):
        print(count, file=self.process.stdin)

    def answer(self, within_s=60):
        ready, _, _ = select.select([self.process.stdout], [], [], within_s)
        return self.process.stdout.readline().strip() if ready else None

    def fetch(self, count):
        start = time.monotonic()
        self.ask(count)
        assert self.answer() == "intact"
        return time.monotonic() - start


@pytest.mark.parametrize(("congestion", "used"), [(None, "reno"), ("cubic", "cubic")])
def test_a_congestion_control_replaces_what_the_programs_ask_for(congestion, used):
    with rig("packet", congestion=congestion) as net:
        Client(net)
        probe = net.popen("h1", [*PROBE, "control", net.address("h0")], **PIPES)
        assert probe.communicate(timeout=60)[0] == f"{used}\n"


def test_a_congestion_control_that_the_kernel_lacks_is_named():
    rig("packet").close()
    with pytest.raises(NetworkError, match="congestion control 'nonesuch'"):
        open_network(scenario(), congestion="nonesuch")


def test_rates_delays_and_nic_caps_hold(net):
    client = Client(net)
    net.set_link("h0", "h1", rtt_ms=120)
    assert client.fetch(1) > 0.119
    net.set_link("h0", "h1", rtt_ms=2, gbps=0.04)
    assert client.fetch(1_000_000) > 0.2
    net.set_link("h0", "h1", gbps=1)
    for host in "h0", "h1":
        net.set_nic(host, 0.04)
        assert client.fetch(1_000_000) > 0.2
        net.set_nic(host, 10)
    assert 3_100_000 < net.stats("h0", "h1").bytes < 6_000_000
    assert net.stats("h0", "h2") == Stats()


@pytest.mark.parametrize("shaping", ["packet", "relay"])
@pytest.mark.parametrize("capped", ["servers", "clients"])
def test_hosts_of_a_region_share_its_uplink(shaping, capped):
    rig(shaping).close()
    regions = ["servers", "clients"]
    apart = replace(
        scenario(),
        hosts=tuple(Host(f"h{n}", regions[n % 2], 10, member=True) for n in range(4)),
        regions=tuple(Link(a, b, 1, 2) for a in regions for b in regions),
        uplinks=(Uplink(capped, 0.04),),
    )
    with open_network(apart, shaping) as net:
        clients = Client(net, "h1", "h0"), Client(net, "h3", "h2")
        start = time.monotonic()
        for client in clients:
            client.ask(2_000_000)
        assert [client.answer() for client in clients] == ["intact", "intact"]
        assert time.monotonic() - start > 0.8


def test_packets_are_lost_one_by_one_and_the_rest_arrive_intact():
    with rig("packet") as net:
        client = Client(net)
        net.set_link("h0", "h1", loss=0.02)
        client.fetch(15_000_000)
        stats = net.stats("h0", "h1")
        offered = stats.packets + stats.lost + stats.link_drops + stats.nic_drops
        assert 0.014 < stats.lost / offered < 0.026
        assert stats.bytes < 15_000_000 * 1.5  # The pieces of a cut bundle were of use.


@pytest.mark.parametrize(
    ("cut", "restore"),
    [
        (lambda net: net.partition([["h0"], ["h1"]]), lambda net: net.heal()),
        (lambda net: net.partition([["h0"], ["h1"]], True), lambda net: net.partition([])),
        (lambda net: (net.isolate("h0"), net.heal()), lambda net: net.isolate("h0", False)),
        (lambda net: net.set_nic("h1", 0), lambda net: net.set_nic("h1", 1)),
    ],
    ids=["partition", "one way", "isolation", "no nic"],
)
def test_a_cut_is_silent_and_can_be_undone(net, cut, restore):
    client = Client(net)
    cut(net)
    client.ask(1000)
    assert client.answer(within_s=0.15) is None
    restore(net)
    assert client.answer() == "intact"


def test_a_host_on_no_side_reaches_all(net):
    net.partition([["h0"], ["h1"]])
    Client(net, host="h2").fetch(1000)


def test_a_peer_sees_a_death_unless_it_was_silent(net):
    client = Client(net)
    net.isolate("h0")
    client.server.kill()
    client.ask(1000)
    assert client.answer(within_s=0.15) is None
    net.isolate("h0", False)
    assert client.answer() in ("damaged", "")


@pytest.mark.parametrize("shaping", ["packet", "relay"])
def test_two_rigs_do_not_meet(shaping):
    with rig(shaping) as first:
        client = Client(first)
        with rig(shaping) as second:
            Client(second)
            second.isolate("h0")
            client.fetch(1000)
        client.fetch(1000)


def test_two_hundred_hosts():
    with rig("packet", hosts=200) as net:
        Client(net, host="h199", server="h100").fetch(100_000)


@contextlib.contextmanager
def driver(tmp_path, shaping, wrapper=()):
    """A driver with a tenant and a detached grandchild. Afterwards all must go with its SIGKILL."""
    path = tmp_path / "scenario.json"
    path.write_bytes(dump(scenario()))
    argv = [*wrapper, sys.executable, "-c", DRIVER, path, shaping]
    with subprocess.Popen(argv, stderr=subprocess.PIPE, process_group=0, **PIPES) as process:
        try:
            tenants = process.stdout.readline().split()
            assert len(tenants) == 2, process.stderr.read()
            fds = [_forwarder.pidfd_open(int(pid)) for pid in tenants]
            yield process, tenants[0]
        finally:
            os.killpg(process.pid, signal.SIGKILL)
        for fd in fds:
            assert select.select([fd], [], [], 60)[0]
            os.close(fd)
        process.stderr.read()  # It ends once the shaper, which shares it, has gone too.


def namespace(pid, kind):
    return os.readlink(f"/proc/{pid}/ns/{kind}")


@pytest.mark.parametrize("shaping", ["packet", "relay"])
def test_nothing_outlives_a_killed_driver(tmp_path, shaping):
    rig(shaping).close()
    with driver(tmp_path, shaping) as (_, tenant):
        assert (namespace(tenant, "net") == namespace("self", "net")) == (shaping == "relay")


def without_privilege(*setup):
    """As an ordinary user in a user namespace of the test's own."""
    script = " && ".join([*setup, 'exec unshare --map-user=1000 --map-group=1000 "$@"'])
    wrapper = ["unshare", "--map-root-user", "sh", "-c", script, "sh"]
    if subprocess.run(["env", *wrapper, "true"], capture_output=True).returncode:
        pytest.skip("user namespaces are not allowed")
    return wrapper


def test_an_ordinary_user_gets_packet_shaping(tmp_path):
    rig("packet").close()
    with driver(tmp_path, "", without_privilege()) as (process, tenant):
        assert namespace(tenant, "net") != namespace(process.pid, "net")
        assert namespace(tenant, "user") != namespace(process.pid, "user")


def test_without_namespaces_it_falls_back_to_the_relay_and_says_so(tmp_path):
    wrapper = without_privilege("echo 0 > /proc/sys/user/max_net_namespaces")
    with driver(tmp_path, "", wrapper) as (process, tenant):
        assert namespace(tenant, "net") == namespace(process.pid, "net")
        assert "hides TCP's slow start" in process.stderr.readline()


def test_a_closed_network_refuses_clearly(net):
    sleeper = net.popen("h0", ["sleep", "600"])
    net.close()
    assert sleeper.returncode == -signal.SIGKILL
    for call in lambda: net.popen("h0", ["true"]), net.load, net.heal:
        with pytest.raises(NetworkError, match="has stopped"):
            call()


@pytest.mark.parametrize(
    ("intervals", "limited"),
    [
        ([(0.5, 100, 1)] * 10, False),
        ([(0.5, 100, 10)] * 10, True),  # The shaper fell behind.
        ([(0.0, 1, 0)] * 3 + [(0.5, 100, 0)] * 7, True),  # The trainers had no core to spare.
        ([(0.0, 1000, 0)] + [(0.5, 1, 0)] * 9, True),  # Only the one short join was starved.
        ([(0.0, 1, 0)] + [(0.5, 100, 0)] * 9, False),
    ],
)
def test_machine_limited(intervals, limited):
    sample = Sample(0, 0, 0, Stats())
    meter = LoadMeter(sample)
    for idle_s, packets, late in intervals:
        total = sample.traffic.packets + packets
        traffic = Stats(total * 1500, total, late=sample.traffic.late + late)
        sample = Sample(sample.at_s + 1, sample.idle_s + idle_s, 0, traffic)
        meter.add(sample)
    assert meter.load(sample).limited == limited


@pytest.mark.parametrize(
    ("which", "tuned"),
    [
        ("stock", []),
        ("tuned", ["h0", "h1", "h2"]),
        ("mixed", ["h0", "h2"]),
        ("h2,h1", ["h1", "h2"]),
    ],
)
def test_the_chosen_hosts_are_tuned(which, tuned):
    ask = [sys.executable, "-c", "from swarmfill.net.tuning import is_tuned; exit(is_tuned(7400))"]
    with rig("packet", congestion="reno", tuned=which) as net:
        asked = {host: net.popen(host, ask) for host in ("h0", "h1", "h2")}
        assert [host for host, child in asked.items() if child.wait()] == net.tuned == tuned


def test_hosts_that_cannot_be_tuned_are_refused_before_anything_starts(monkeypatch):
    monkeypatch.setattr(subprocess, "Popen", lambda *_, **__: pytest.fail("it started a program"))
    with pytest.raises(ConfigError, match="Cannot tune 'h9'"):
        open_network(scenario(), hosts="h0,h9")
    with pytest.raises(NetworkError, match="relay's hosts cannot be tuned"):
        open_network(scenario(), "relay", hosts="tuned")


def test_an_ordinary_user_can_tune_the_hosts(tmp_path):
    rig("packet").close()
    (tmp_path / "scenario.json").write_bytes(dump(scenario()))
    program = """
import sys
from swarmfill.lab import network, scenario
with network.open_network(scenario.load(sys.argv[1]), hosts="h0") as net:
    ask = "from swarmfill.net.tuning import is_tuned; print(is_tuned(7400))"
    for host in "h0", "h1":
        net.popen(host, [sys.executable, "-c", ask]).wait()
"""
    argv = [*without_privilege(), sys.executable, "-c", program, tmp_path / "scenario.json"]
    assert subprocess.check_output(argv, text=True).split() == ["True", "False"]
