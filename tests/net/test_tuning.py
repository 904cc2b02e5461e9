"""`swarmfill tune`, only ever on hosts that are the test's own namespaces."""

import os
import socket
import sys
import time

import pytest

from swarmfill.net import tuning
from tests.lab.scenarios import PIPES
from tests.net.hosts import IP, PROBE, TUNE, eventually, followers
from tests.net.hosts import host as host

WITHOUT_FOLLOWER = "from swarmfill.net import routes; routes.tune(7400)"
WIDE, PACE = tuning.FIRST_WINDOW_SEGMENTS, tuning.START_BYTES_PER_S
ADDRESSES = "10.1.0.1", "fd01::1"
BUSY_HOST = """
link add name extra type veth peer name extra2
link set dev extra up
link set dev extra2 up
address add 10.2.0.1/24 dev extra
route add default metric 50 nexthop via 10.1.0.2 weight 2 nexthop via 10.2.0.2
route add default via 10.2.0.3 metric 100
route add 10.5.0.0/16 via 10.2.0.2 dev extra onlink mtu lock 1300 rto_min 50ms congctl reno
route add 10.5.1.0/24 via 10.2.0.4 initcwnd 20
route add prohibit 10.5.2.0/24
route add throw 10.6.0.0/16
route add 10.6.0.0/16 via 10.2.0.6 table default
nexthop add id 4 via 10.2.0.7 dev extra
route add 10.7.0.0/16 nhid 4
nexthop add id 5 group 4
route add 10.7.1.0/24 nhid 5
route add 10.8.0.0/16 via 10.2.0.8 table 8
rule add to 10.8.0.0/16 table 8
route add ::/0 via fd01::2 expires 9000
route add fd05::/64 nexthop via fd01::3 nexthop via fd01::4
"""


@pytest.mark.parametrize("started_first", [False, True])
def test_only_the_workers_port_gets_the_window_and_it_is_paced(host, started_first):
    if started_first:
        host.serve()
    host.tune()
    if not started_first:
        host.serve()
    local = host.net.popen("h0", PROBE, **PIPES)
    for address in ADDRESSES:
        ours, other = host.accepted(address), host.accepted(address, 7401)
        assert (ours["window"], ours["pace"], ours["jumps"]) == (WIDE, PACE, tuning.opens_wide())
        assert (other["window"], other["pace"]) == (10, -1)
        loopback = host.accepted(address, caller=local)
        assert (loopback["window"], loopback["pace"], loopback["dialer"]["window"]) == (10, -1, 10)
    host.tune("--undo")
    ours = host.accepted(ADDRESSES[0])
    assert (ours["window"], ours["pace"], ours["jumps"]) == (10, -1, False)


def test_another_programs_sockets_and_the_sysctls_are_unchanged(host):
    def seen():
        sysctls = host.run(["sh", "-c", "grep . /proc/sys/net/ipv4/tcp_[!f]* /proc/sys/net/core/*"])
        return [host.accepted(each, 7401) | {"jumps": None} for each in ADDRESSES], sysctls

    host.serve()
    before = seen()
    host.tune()
    assert seen() == before


def test_the_kernel_is_believed_only_if_a_dialer_does_advertise_megabytes(host):
    host.serve()
    assert host.accepted(ADDRESSES[0])["peer_window"] < 1 << 17
    if tuning.opens_wide():
        assert host.accepted(ADDRESSES[0], wide=True)["peer_window"] > 1 << 20


def test_packets_go_where_they_went_and_undo_restores_everything(host):
    host.ip(BUSY_HOST)
    tuned = "10.1.0.9", "10.2.0.9", "10.5.0.9", "10.5.1.9", "10.7.0.9", "10.7.1.9"
    tuned += "fd01::9", "fd09::9"
    stock = "10.5.2.9", "10.6.0.9", "10.8.0.9"
    before, ways = host.routing(), {each: host.route(each) for each in (*tuned, *stock)}
    assert "table 8 keeps the usual window" in host.tune()
    once = host.routing()
    for address, way in ways.items():
        assert host.route(address) == way | ({"initcwnd": WIDE} if address in tuned else {})
        assert host.route(address, 7401) == way
    for address, gateways in ("192.0.2.1", "10.1.0.2 10.2.0.2"), ("fd05::9", "fd01::3 fd01::4"):
        way = host.route(address)
        assert way.get("initcwnd") == WIDE, (address, way)
        assert way["gateway"] in gateways.split()
    host.tune()
    assert host.routing() == once
    assert host.tune("--undo") == "No longer tuned: port 7400.\n"
    assert host.routing() == before


def test_each_port_is_undone_alone_or_all_at_once(host):
    before = host.routing()
    host.tune("--port", "7401")
    alone = host.routing()
    host.tune()
    assert [host.route("10.1.0.9", port)["initcwnd"] for port in (7400, 7401)] == [WIDE, WIDE]
    host.tune("--undo", "--port", "7400")
    assert host.routing() == alone
    host.tune()
    assert host.tune("--undo") == "No longer tuned: port 7400, 7401.\n"
    assert host.routing() == before


def test_later_routes_and_rules_win_with_no_refresh(host):
    host.ip("route add default via 10.1.0.2\nroute add ::/0 via fd01::2")
    assert host.run([sys.executable, "-c", WITHOUT_FOLLOWER]) == ("", 0)
    host.ip(
        "route add 128.0.0.0/1 via 10.1.0.3\nroute add 10.1.0.64/26 via 10.1.0.4\n"
        "route add fd07::/16 via fd01::3\n"
        "route add default via 10.1.0.5 table 5\nrule add to 10.5.0.0/16 table 5"
    )
    for address in "192.0.2.1", "10.1.0.70", "fd07::1", "10.5.0.1":
        assert host.route(address) == host.route(address, 7401)
    assert host.route("10.9.0.1")["initcwnd"] == WIDE


def test_a_route_that_cannot_be_copied_is_left_to_the_main_table(host):
    host.ip(BUSY_HOST + "route add 10.9.0.0/16 nexthop via 10.1.0.9 nexthop via 10.2.0.9")
    host.ip("link set dev extra down")  # The kernel keeps that route, and refuses a new one.
    assert "10.9.0.0/16, default keep the usual window" in host.tune()
    assert host.route("10.9.0.1") == {"error": None, "gateway": "10.1.0.9", "dev": "cable"}
    assert host.route("10.1.0.9")["initcwnd"] == WIDE


def test_watching_follows_a_new_gateway_and_restores_the_host(host, tmp_path):
    host.ip("route add default via 10.1.0.2")
    before = host.routing()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(tmp_path / "s"))
        env = os.environ | {"NOTIFY_SOCKET": systemd.getsockname()}
        watcher = host.net.popen("h0", [*TUNE, "--watch"], admin=True, env=env, **PIPES)
        assert systemd.recv(100) == b"READY=1"
    assert host.route("192.0.2.1")["initcwnd"] == WIDE
    for gateway in "10.1.0.3", "10.1.0.2":
        host.ip(f"route replace default via {gateway}")
        wanted = {"error": None, "gateway": gateway, "dev": "cable", "initcwnd": WIDE}
        eventually(lambda wanted=wanted: host.route("192.0.2.1") == wanted)
    watcher.terminate()
    watcher.communicate()
    assert (watcher.returncode, host.routing()) == (0, before)


def test_a_port_that_was_tuned_once_follows_a_new_gateway_and_a_new_rule_until_undone(host):
    host.ip("route add default via 10.1.0.2")
    host.tune()
    host.ip("route replace default via 10.1.0.3")
    wanted = {"error": None, "gateway": "10.1.0.3", "dev": "cable", "initcwnd": WIDE}
    eventually(lambda: host.route("192.0.2.1") == wanted)
    host.ip("route add default via 10.1.0.5 table 5\nrule add priority 32765 table 5")
    eventually(lambda: host.route("192.0.2.1")["gateway"] == "10.1.0.5")
    host.tune("--undo")
    eventually(lambda: not followers(host))
    assert not any(each.get("sport") for each in host.routing())


def test_a_port_is_tuned_again_after_the_host_had_no_route(host):
    def copies():
        show = [IP, "route", "show", "table", "all"]
        return host.look(show)[0].count(f"table {tuning.FIRST_TABLE + 7400}")

    host.tune()
    for family in "-6", "-4":
        host.run([IP, family, "route", "flush", "table", "main"])
    eventually(lambda: not copies())
    time.sleep(0.5)  # The test passes without it, but might then pass without the fix too.
    host.ip("route add default dev cable")
    eventually(lambda: host.route("192.0.2.1").get("initcwnd") == WIDE)
    host.tune("--undo")
    eventually(lambda: not followers(host))


def test_routes_for_a_type_of_service_or_a_source_are_undone_too(host):
    host.ip("route add 10.11.0.0/16 tos 0x10 via 10.1.0.7")
    host.ip("route add fd06::/64 from fd01::/64 via fd01::2")
    before = host.routing()
    host.tune()
    host.tune("--undo")
    assert host.routing() == before


def test_a_fallback_that_forwards_nothing_leaves_the_real_route_tuned(host):
    host.ip("route add default via 10.1.0.2\nroute add unreachable default metric 4000")
    host.ip("route add blackhole 10.7.0.0/16\nroute add 10.7.0.0/16 via 10.1.0.2 metric 9")
    host.tune()
    assert host.route("192.0.2.1")["initcwnd"] == WIDE
    assert host.route("10.7.0.1") == host.route("10.7.0.1", 7401)


def test_what_the_host_only_forwards_keeps_its_routes(host):
    host.ip("route add default via 10.1.0.2")
    host.run(["sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"])
    host.tune()
    through = "from", "10.1.0.9", "iif", "cable"
    assert host.route("192.0.2.1", 7400, *through) == host.route("192.0.2.1", 7401, *through)


def test_several_commands_at_once_leave_the_port_tuned(host):
    host.ip(BUSY_HOST)
    script = "from swarmfill.net import routes; print(); input(); routes.tune(7400)"
    argv = [sys.executable, "-u", "-c", script]
    children = [host.net.popen("h0", argv, admin=True, **PIPES) for _ in range(4)]
    for child in children:
        child.stdout.readline()
    for child in children:
        print(file=child.stdin)
    assert [child.wait() for child in children] == [0] * 4
    assert host.route("192.0.2.1")["initcwnd"] == WIDE


VANISHING = """
from swarmfill.net import routes

change, looks = routes._change, routes.follow(7400)
next(looks)

def after_a_container_has_gone(family, commands):
    if any("route del" in each or "route flush" in each for each in commands):
        routes._change = change
        change("-4", ["link delete pod"])
    change(family, commands)

routes._change = after_a_container_has_gone
change("-4", ["route add default via 10.1.0.2"])
next(filter(None, looks))
looks.close()
"""


def test_watching_outlives_a_route_that_goes_during_a_refresh(host):
    host.ip("link add name pod type veth peer name in\nlink set dev pod up\nlink set dev in up")
    host.ip("route add 10.244.0.1/32 dev pod")
    assert host.run([sys.executable, "-c", VANISHING]) == ("", 0)
    assert host.route("192.0.2.1")["initcwnd"] == WIDE


WITHOUT_IP = "import shutil, swarmfill.cli as cli; shutil.which = lambda *a, **k: None; cli.main()"
WITHOUT_PRIVILEGE = """
import ctypes, swarmfill.cli as cli
libc = ctypes.CDLL(None)
libc.prctl(24, 12, 0, 0, 0)  # Drops CAP_NET_ADMIN from the bounding set, if this is root.
libc.capset((ctypes.c_uint32 * 2)(0x20080522, 0), (ctypes.c_uint32 * 6)())
cli.main()
"""


@pytest.mark.parametrize(
    ("argv", "message"),
    [
        ([sys.executable, "-c", WITHOUT_PRIVILEGE, "tune"], "Only root may"),
        ([sys.executable, "-c", WITHOUT_IP, "tune"], "Install iproute2"),
        ([*TUNE, "--port", "40000"], "other programs dial from"),
        ([*TUNE, "--port", "0"], "not in the range"),
        ([*TUNE, "--undo", "--watch"], "not both"),
    ],
)
def test_a_refusal_says_why_and_changes_nothing(host, argv, message):
    before = host.routing()
    output, status = host.run(argv)
    assert (status, message in output, host.routing()) == (2, True, before), output


def test_nothing_jumps_where_the_kernel_is_old_or_will_not_say(monkeypatch):
    def refuse(*_):
        raise PermissionError

    monkeypatch.setattr(os, "uname", lambda: os.uname_result(["", "", "6.9.12-generic", "", ""]))
    assert not tuning.opens_wide.__wrapped__()
    monkeypatch.setattr(socket, "socket", refuse)
    assert not tuning.jumps(7400)
