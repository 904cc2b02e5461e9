"""Where a joiner and its donors run: on a scenario's shaped links, or on loopback."""

import contextlib
import socket
import subprocess
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from swarmfill.lab import scenario as scenarios
from swarmfill.lab.bound import bound_ms
from swarmfill.lab.network import Network, open_network

_PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}


class Loopback:
    joiner, donors = "joiner", ("donor",)

    def __init__(self, stack: contextlib.ExitStack) -> None:
        self._stack, self._addresses = stack, {}
        for host in (self.joiner, *self.donors):
            with socket.create_server(("127.0.0.1", 0)) as free:
                self._addresses[host] = f"127.0.0.1:{free.getsockname()[1]}"

    def address(self, host: str) -> str:
        return self._addresses[host]

    def region(self, host: str) -> str:
        return "here"

    def start(self, host: str, argv: Sequence[str]) -> subprocess.Popen:
        process = self._stack.enter_context(subprocess.Popen(argv, **_PIPES))
        self._stack.callback(process.kill)
        return process

    def rtt_ms(self, donor: str) -> float:
        return 0.0

    def bound_s(self, size: int) -> None:
        """Loopback has no rate of its own."""


class Shaped:
    def __init__(self, scenario: scenarios.Scenario, network: Network) -> None:
        join = next(each for each in scenario.events if isinstance(each, scenarios.Join))
        self.joiner, self.donors = join.host, join.neighbors
        self._scenario, self._network = scenario, network

    def address(self, host: str) -> str:
        return self._network.address(host)

    def region(self, host: str) -> str:
        return next(each.region for each in self._scenario.hosts if each.name == host)

    def start(self, host: str, argv: Sequence[str]) -> subprocess.Popen:
        return self._network.popen(host, argv, **_PIPES)

    def rtt_ms(self, donor: str) -> float:
        return self._network.link(donor, self.joiner).rtt_ms

    def bound_s(self, size: int) -> float:
        """The least time in which the links carry so many bytes."""
        sized = replace(self._scenario, state_bytes=size)
        return bound_ms(sized, self.joiner, self.donors, 0, []) / 1000


Site = Loopback | Shaped


@contextlib.contextmanager
def open_site(links: str | None, hosts: str) -> Iterator[Site]:
    """Leaving the block ends every process that was started on the site."""
    if links:
        scenario = scenarios.load(links)
        with open_network(scenario, "packet", hosts=hosts) as network:
            yield Shaped(scenario, network)
    else:
        with contextlib.ExitStack() as stack:
            yield Loopback(stack)
