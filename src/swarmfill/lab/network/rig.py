"""The driver's handle on a scenario's network."""

from __future__ import annotations

import contextlib
import itertools
import logging
import os
import subprocess
import sys
import threading
from collections.abc import Iterable, Sequence
from typing import Any, TypeVar

import msgspec

from swarmfill.errors import ConfigError, SwarmfillError
from swarmfill.lab import _forwarder
from swarmfill.lab.network import messages, tenants
from swarmfill.lab.network.messages import Load, Shaping, Stats
from swarmfill.lab.scenario import Event, Heal, Link, Partition, Scenario, SetLink, SetNic
from swarmfill.lab.topology import Topology
from swarmfill.net import address as addresses

_log = logging.getLogger("swarmfill")
_ONE_THREAD = {"OPENBLAS_NUM_THREADS": "1"}
"""Numpy's threads are slow to start, and a process with threads cannot make a user namespace."""
_Reply = TypeVar("_Reply")


class NetworkError(SwarmfillError):
    """The lab's network could not be built, or its shaper has died."""


def open_network(
    scenario: Scenario,
    shaping: Shaping | None = None,
    congestion: str | None = None,
    hosts: str = "stock",
) -> Network:
    """Starts the scenario's hosts: at packet level if the machine allows it, or else on a relay.

    With `congestion`, every connection between hosts starts with that algorithm. `hosts` says
    which are tuned: "stock", "tuned", "mixed", or names with commas between them.
    """
    tuned = _choose_hosts([host.name for host in scenario.hosts], hosts)
    if shaping or congestion or tuned:
        return Network(scenario, shaping or "packet", congestion, tuned)
    try:
        return Network(scenario, "packet")
    except NetworkError as error:
        _log.warning(
            "%s Using a user-space relay. It hides TCP's slow start, windows and packet loss, "
            "so times on long links are too good.",
            error,
        )
        return Network(scenario, "relay")


def _choose_hosts(names: list[str], which: str) -> list[str]:
    chosen = {"stock": [], "tuned": names, "mixed": names[::2]}.get(which, which.split(","))
    if unknown := [name for name in chosen if name not in names]:
        raise ConfigError(
            f"Cannot tune {unknown[0]!r}: the scenario has no such host. Give stock, tuned, mixed, "
            "or hosts' names with commas between them."
        )
    return [name for name in names if name in chosen]


class Network:
    """Hosts behind shaped links. Any thread may call it.

    Closing it, or the death of this process, kills every program on the hosts.
    """

    def __init__(
        self,
        scenario: Scenario,
        shaping: Shaping,
        congestion: str | None = None,
        tuned: Sequence[str] = (),
    ) -> None:
        if tuned and shaping != "packet":
            raise NetworkError("A relay's hosts cannot be tuned: they share this machine's routes.")
        self.shaping, self.tuned = shaping, tuned
        self._topology = Topology(scenario)
        self._index = {host.name: index for index, host in enumerate(scenario.hosts)}
        self._token = tenants.new_token()
        self._lock = threading.RLock()
        self._children: list[subprocess.Popen[Any]] = []
        # In a session of its own, it outlives whatever kills the driver's process group.
        self._shaper = subprocess.Popen(
            [sys.executable, "-P", "-m", "swarmfill.lab.network.shaper"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
            env=os.environ | _ONE_THREAD,
        )
        try:
            closed = [index for index, host in enumerate(scenario.hosts) if not host.dialable]
            uplinks = [
                messages.Uplink(
                    [
                        self._index[host.name]
                        for host in scenario.hosts
                        if host.region == each.region
                    ],
                    each.gbps,
                    each.queue_ms,
                )
                for each in scenario.uplinks
            ]
            seed = scenario.seed % 2**63
            start = messages.Start(
                len(self._index), seed, shaping, self._token, congestion, closed, uplinks
            )
            started = self._ask(start, messages.Started)
            if started.refusal is not None:
                raise NetworkError(f"No {shaping} shaping here: {started.refusal}.")
            self._seats = dict(zip(self._index, started.seats, strict=True))
            self._reshape(itertools.permutations(self._index, 2))
            self._tune()
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Network:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        with self._lock:
            tenants.evict(self._token)  # The shaper does it too, but may be the one that died.
            with contextlib.suppress(BrokenPipeError), self._shaper:
                self._shaper.kill()
            while self._children:
                self._children.pop().wait()

    def listen_address(self, host: str) -> str:
        """The "ip:port" on which a program on this host listens."""
        return self._seats[host].listen_address

    def address(self, host: str) -> str:
        """The "ip:port" at which other hosts reach it. At packet level, other ports work too."""
        return self._seats[host].address

    def popen(
        self, host: str, argv: Sequence[str | os.PathLike[str]], admin: bool = False, **options: Any
    ) -> subprocess.Popen[Any]:
        """`subprocess.Popen` on a host. The pid is the program's own.

        With `admin` it may change the host's network, even if this user is not root.
        """
        with self._lock, contextlib.ExitStack() as stack:
            if self._shaper.poll() is not None:
                raise NetworkError("The lab's network has stopped.")
            files = [stack.enter_context(open(path)) for path in self._seats[host].namespaces]

            def enter() -> None:  # Takes no lock, so it is safe between fork and exec.
                tenants.mark(self._token, self._index[host])
                for file in files:
                    _forwarder.setns(file.fileno())
                if admin and len(files) > 1:  # It has entered a user namespace.
                    tenants.keep_network_capability()

            child = subprocess.Popen(argv, preexec_fn=enter, **options)
            self._children = [each for each in self._children if each.returncode is None]
            self._children.append(child)
            return child

    def apply(self, event: Event) -> None:
        """Plays a `link`, `nic`, `partition` or `heal` event. Others leave the network as it is."""
        with self._lock:
            self._reshape(self._topology.apply(event))

    def link(self, a: str, b: str) -> Link:
        return self._topology.link(a, b)

    def set_link(
        self,
        a: str,
        b: str,
        *,
        gbps: float | None = None,
        rtt_ms: float | None = None,
        loss: float | None = None,
    ) -> None:
        self.apply(SetLink(a, b, gbps, rtt_ms, loss))

    def set_nic(self, host: str, gbps: float) -> None:
        self.apply(SetNic(host, gbps))

    def partition(self, sides: Sequence[Sequence[str]], one_way: bool = False) -> None:
        """Replaces the partition. With `one_way`, only what goes to a later side is lost."""
        self.apply(Partition(tuple(map(tuple, sides)), one_way))

    def heal(self) -> None:
        self.apply(Heal())

    def isolate(self, host: str, on: bool = True) -> None:
        """Silently cuts all of a host's links, or restores them. `heal` leaves this alone."""
        with self._lock:
            self._reshape(self._topology.isolate(host, on))

    def stats(self, sender: str, receiver: str) -> Stats:
        return self._ask(messages.GetStats(self._index[sender], self._index[receiver]), Stats)

    def load(self, reset: bool = False) -> Load:
        """How the machine has kept up since the last reset. Reset once start-up is over."""
        return self._ask(messages.GetLoad(reset), Load)

    def machine_limited(self) -> bool:
        return self.load().limited

    def _tune(self) -> None:
        def tune(host: str) -> subprocess.Popen[str]:
            _, port = addresses.parse(self.listen_address(host))
            # A rig's routes never change, so no process has to stay and follow them.
            program = f"from swarmfill.net import routes; routes.tune({port})"
            argv = [sys.executable, "-P", "-c", program]
            output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
            return self.popen(host, argv, admin=True, env=os.environ | _ONE_THREAD, **output)

        width = len(os.sched_getaffinity(0))
        for start in range(0, len(self.tuned), width):
            children = {host: tune(host) for host in self.tuned[start : start + width]}
            said = {host: child.communicate()[0] for host, child in children.items()}
            for host, child in children.items():
                if child.returncode:
                    raise NetworkError(f"`swarmfill tune` failed on {host}. {said[host].strip()}")

    def _reshape(self, directions: Iterable[tuple[str, str]]) -> None:
        topology, index = self._topology, self._index
        paths = []
        for a, b in directions:
            link = topology.link(a, b)
            gbps = topology.gbps(a, b)
            paths.append(messages.Path(index[a], index[b], gbps, link.rtt_ms, link.loss))
        nics = {index[host]: gbps for host, gbps in topology.nic_gbps.items()}
        self._ask(messages.Shape(paths, nics), type(None))

    def _ask(self, request: msgspec.Struct, reply: type[_Reply]) -> _Reply:
        with self._lock:
            line = b""
            if self._shaper.returncode is None and self._shaper.stdin and self._shaper.stdout:
                with contextlib.suppress(BrokenPipeError):
                    self._shaper.stdin.write(msgspec.json.encode(request) + b"\n")
                    self._shaper.stdin.flush()
                    line = self._shaper.stdout.readline()
        if not line:
            raise NetworkError("The lab's network has stopped.")
        return msgspec.json.decode(line, type=reply)
