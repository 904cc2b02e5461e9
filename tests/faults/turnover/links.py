"""Instances of a real pool call a real worker, follow its run, open a pull and hang up."""

import asyncio
import contextlib
import os

import msgspec
import psutil

from swarmfill.group import messages
from swarmfill.group.io.links import Hello
from swarmfill.net import instances
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service, connect
from swarmfill.transfer import wire
from tests.cli.site import Site, eventually, scrape
from tests.ports import free_port

AT_ONCE = 10
ANY = msgspec.msgpack.Decoder()


async def visit(address, pool, number, run, closed_port):
    credentials = Credentials.read(pool, instances.make(pool, f"{number:016x}"))
    own, life = f"127.0.0.1:{closed_port}#{number:016x}", (number + 1) << 32
    state = messages.PeerState(watching=True, feed=True)
    beat = messages.Envelope(run, life, messages.Heartbeat(1, 0, state, messages.Gossip()))
    pull = wire.Open(1, os.urandom(16), None, None, address=own, protocol=wire.GROUP_PROTOCOL)
    for service, said in (
        (Service.GROUP, [Hello(own, life, True, run, life), beat]),
        (Service.TRANSFER, [pull]),
    ):
        with contextlib.closing(await connect(address, service, credentials)) as link:
            for message in said:
                link.send(message)
            for _ in said:
                await link.receive(ANY)


def play(folder):
    """Yields after each instance a function that gives the sizes."""
    site, port, closed_port = Site(folder), free_port(), free_port()
    site.issue("a")
    words = "spot", f"{folder}/spot", "--pool", f"--authority={folder}/run"
    assert not site.run("cert", "issue", *words).exit_code

    def status():
        return site.run("status", "a", "--json", credentials=f"{folder}/operator").stdout

    def sizes():
        (sidecar,) = psutil.Process(site.jobs["a"].pid).children()
        return {
            "bytes of `status --json`": len(status()),
            "bytes of the metrics": len(scrape(port)),
            "kB of the sidecar's memory": sidecar.memory_info().rss // 1000,
        }

    async def visits(first):
        await asyncio.gather(
            *(
                visit(site.addresses["a"], folder / "spot", first + n, run, closed_port)
                for n in range(AT_ONCE)
            )
        )

    try:
        site.start("a", metrics=f"127.0.0.1:{port}")
        eventually(lambda: scrape(port))
        run = bytes.fromhex(msgspec.json.decode(status())["group"]["run"])
        for first in range(0, 1 << 60, AT_ONCE):
            asyncio.run(visits(first))
            yield from [sizes] * AT_ONCE
    finally:
        site.kill(*site.jobs)
