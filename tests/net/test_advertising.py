"""The default address, on hosts that are the test's own namespaces."""

import shutil
import subprocess
import sys

import pytest

from swarmfill.net import address, advertising
from swarmfill.net.authority import throwaway_run
from tests.lab.scenarios import PIPES, rig

IP = shutil.which("ip") or "/usr/sbin/ip"
SECOND_NETWORK = """
link add name extra type veth peer name extra2
link set dev extra up
link set dev extra2 up
address add 192.168.1.5/24 dev extra
"""
ASK = """
import socket, sys
from swarmfill.net.advertising import advertised
socket.gethostname = lambda: "localhost"  # Like Debian's, it stands for a loopback address.
print(advertised(sys.argv[1], 7400, sys.argv[2:]))
"""
FOUND = """
import sys, swarmfill
config = swarmfill.Config(credentials=sys.argv[1], neighbors=sys.argv[2:])
with swarmfill.found({}, id, config) as worker:
    print(worker.address)
"""
IPV6_ALONE = """
set -e
$0 -4 address flush scope global
$0 link add name six type veth peer name six2
echo 0 > /proc/sys/net/ipv6/conf/six/disable_ipv6
echo 0 > /proc/sys/net/ipv6/conf/six/accept_dad
echo 2 > /proc/sys/net/ipv6/conf/six/use_tempaddr
$0 link set dev six2 up
$0 link set dev six up
$0 address add fd00::1/64 dev six mngtmpaddr nodad
while $0 -6 address show dev six tentative scope global | grep -q .; do sleep 0.05; done
"""


@pytest.fixture
def host():
    with rig("packet", 1) as net:

        def run(*argv, script=""):
            child = net.popen("h0", argv, admin=True, **PIPES, stderr=subprocess.STDOUT)
            said = child.communicate(script)[0].strip()
            assert child.returncode == 0, said
            return said

        yield run


def test_a_worker_advertises_an_address_that_others_can_dial(host):
    def advertised(*neighbors, listen="0.0.0.0:7400"):
        return host(sys.executable, "-c", ASK, listen, *neighbors)

    assert advertised() == advertised("127.0.0.1:7401") == "10.213.0.1:7400"
    assert advertised(listen="127.0.0.1:0") == "127.0.0.1:7400"
    host(IP, "-batch", "-", script=SECOND_NETWORK + "route add default via 192.168.1.1\n")
    assert advertised() == advertised("192.168.1.9:7400") == "192.168.1.5:7400"
    assert advertised("[fd01::2]:7400", "10.213.0.2:7400") == "10.213.0.1:7400"
    assert advertised("10.99.0.1:7400") == "192.168.1.5:7400"


def test_a_private_address_bears_the_workers_name_since_another_lab_may_have_it_too(host, tmp_path):
    keys = throwaway_run(tmp_path, ["w@1"])["w@1"]
    host(IP, "-batch", "-", script=SECOND_NETWORK)
    own = host(sys.executable, "-c", FOUND, str(keys), "192.168.1.9:7400")  # A lab mate's.
    assert own == "192.168.1.5:7400#w%401"
    assert address.parse(own) == ("192.168.1.5", 7400)
    assert advertising.labelled("8.8.8.8:7400", "w1") == "8.8.8.8:7400"


def test_an_ipv6_host_advertises_an_address_that_lasts(host):
    host("sh", "-c", IPV6_ALONE, IP)
    assert "temporary" in host(IP, "-6", "address")
    for neighbors in ([], ["[fd00::2]:7400"]):
        assert host(sys.executable, "-c", ASK, "[::]:7400", *neighbors) == "[fd00::1]:7400"
