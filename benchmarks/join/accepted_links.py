"""Times payloads that a worker sends on a link it has accepted, on stock and on tuned hosts.

    python benchmarks/join/accepted_links.py --congestion cubic

Each row has the first payload's time, the median and the worst of the later ones, and the packets
that the link's queue dropped.
"""

import argparse
import asyncio
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from swarmfill.lab.network import open_network
from swarmfill.lab.scenario import Host, Link, Scenario
from swarmfill.net import link as links
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.net.listener import Listener

CASES = [  # Gbps, round trip in ms, bytes
    (5, 80, 256 << 10),
    (5, 80, 16 << 20),
    (10, 2, 64 << 20),
    (0.1, 40, 2 << 20),
    (0.02, 40, 256 << 10),
    (0.02, 40, 2 << 20),
]
PAYLOADS, PAUSE_S = 6, 0.05
SIZE = msgspec.msgpack.Decoder(int)


async def serve(credentials: Credentials, address: str, _: int) -> None:
    async def answer(link: links.Link) -> None:
        while True:
            size, _ = await link.receive(SIZE)
            for start in range(0, size, 1 << 20):
                link.send(start, bytes(min(size - start, 1 << 20)))

    listener = Listener(address, credentials)
    listener.handle(links.Service.STATUS, answer)
    listener.start()
    print(flush=True)
    await asyncio.Event().wait()


async def fetch(credentials: Credentials, address: str, size: int) -> None:
    link = await links.connect(address, links.Service.STATUS, credentials)
    for _ in range(PAYLOADS):
        await asyncio.sleep(PAUSE_S)
        began, got = time.monotonic(), 0
        link.send(size)
        while got < size:
            got += len((await link.receive(SIZE))[1])
        print(1e3 * (time.monotonic() - began))


def measure(keys: Path, case: tuple[float, float, int], hosts: str, congestion: str) -> str:
    gbps, rtt_ms, size = case
    scenario = Scenario(
        **dict.fromkeys(("state_bytes", "update_bytes", "tensors", "step_ms", "duration_ms"), 4),
        hosts=tuple(Host(name, "r", 25, member=True) for name in "ab"),
        regions=(Link("r", "r", gbps, rtt_ms),),
    )
    with open_network(scenario, "packet", congestion, hosts) as net:

        def start(host: str, role: str) -> subprocess.Popen[bytes]:
            argv = [sys.executable, __file__, "--as", role, keys, net.address("a"), str(size)]
            return net.popen(host, argv, stdout=subprocess.PIPE)

        start("a", "serve").stdout.readline()
        first, *later = map(float, start("b", "fetch").communicate()[0].split())
        row = first, statistics.median(later), max(later), net.stats("a", "b").link_drops
    return "".join(f"{each:8.0f}" for each in row)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--congestion", default="bbr")
    parser.add_argument("--as", dest="part", nargs=4, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.part:
        role, keys, address, size = options.part
        play = serve if role == "serve" else fetch
        uvloop.run(play(Credentials.load(Path(keys)), address, int(size)))
        return
    print(f"{'':30}{'stock':>32}{'tuned':>32}")
    with tempfile.TemporaryDirectory() as folder:
        keys = throwaway_run(Path(folder), ["w"])["w"]
        for case in CASES:
            rows = [measure(keys, case, hosts, options.congestion) for hosts in ("stock", "tuned")]
            title = f"{case[0]:g} Gbps, {case[1]:g} ms, {case[2] >> 10} KiB"
            print(f"{title:30}{''.join(rows)}", flush=True)


if __name__ == "__main__":
    main()
