"""Hosts to tune, which are the test's own network namespaces."""

import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from swarmfill.lab.network import tenants
from swarmfill.net import follower, routes
from swarmfill.net.authority import throwaway_run
from tests.lab.scenarios import PIPES, rig

IP = shutil.which("ip") or "/usr/sbin/ip"
PROBE = [sys.executable, str(Path(__file__).with_name("tuning_probe.py"))]
TUNE = [sys.executable, "-m", "swarmfill", "tune"]


class Host:
    """h0, with a cable of its own to h1, since the lab's carries no IPv6."""

    def __init__(self, net, folder):
        self.net, self._folder = net, folder
        self._caller = net.popen("h1", PROBE, **PIPES)
        # A follower undoes the tuning once it finds no other process on its host.
        self._resident = net.popen("h0", ["cat"], **PIPES)
        self.ip(f"link add name cable type veth peer name cable netns {self._caller.pid}")
        for host, end in ("h0", 1), ("h1", 2):
            self.ip(f"address add 10.1.0.{end}/24 dev cable", host)
            self.ip(f"address add fd01::{end}/64 dev cable nodad", host)
            self.ip("link set dev cable up", host)

    def run(self, argv, host="h0", script="", **options):
        streams = {**PIPES, "stderr": subprocess.STDOUT}
        child = self.net.popen(host, argv, admin=True, **streams, **options)
        return child.communicate(script)[0], child.returncode

    def ip(self, script, host="h0"):
        output, status = self.run([IP, "-batch", "-"], host, script)
        assert status == 0, output
        return output

    def tune(self, *options):
        output, status = self.run([*TUNE, *options])
        assert status == 0, output
        return output

    def serve(self):
        folder = throwaway_run(self._folder, ["a"])["a"]
        assert self.net.popen("h0", [*PROBE, folder], **PIPES).stdout.readline() == "listening\n"

    def accepted(self, address, port=7400, wide=False, caller=None):
        caller = caller or self._caller
        print(json.dumps([address, port, wide]), file=caller.stdin)
        return json.loads(caller.stdout.readline())

    def look(self, argv):
        """Not in the middle of a refresh."""
        return self.run(["flock", routes.NAMESPACE, *argv])

    def route(self, address, port=7400, *more):
        argv = [IP, "-json", "route", "get", address, "ipproto", "tcp", "sport", str(port), *more]
        output, status = self.look(argv)
        found = {"error": output} if status else json.loads(output)[0]
        metrics = found.get("metrics", [{}])[0]
        return {key: found.get(key) for key in ("error", "gateway", "dev")} | metrics

    def routing(self):
        """Without what the kernel changes by itself: lifetimes, and its link-local addresses."""
        shows = [
            [IP, family, "-json", "-details", *what]
            for family in ("-4", "-6")
            for what in (["rule"], ["route", "show", "table", "all"])
        ]
        entries = [each for argv in shows for each in json.loads(self.look(argv)[0])]
        return [
            each | {"expires": None}
            for each in entries
            if not each.get("dst", "").startswith(("fe80:", "ff00:"))
        ]


@pytest.fixture
def host(tmp_path):
    with rig("packet", hosts=2) as net:
        yield Host(net, tmp_path)


def eventually(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def followers(host):
    return [pid for pid, _ in tenants.find(host.net._token) if follower._follows(pid)]
