"""Processor time of a link, both ends together: opening one, a small message and a large one.

python -m benchmarks.join.handshakes
"""

import asyncio
import statistics
import tempfile
import time
from pathlib import Path

import msgspec

from swarmfill.net.authority import Authority
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service, connect
from swarmfill.net.listener import Listener
from swarmfill.net.loop import Loop

TEXT = msgspec.msgpack.Decoder(str)
ROUNDS = 7


async def echo(link):
    while True:
        link.send((await link.receive(TEXT))[0])


async def cpu_ms(work, count):
    """The median and the worst of several rounds."""
    rounds = []
    for _ in range(ROUNDS):
        began = time.process_time()
        for _ in range(count):
            await work()
        rounds.append((time.process_time() - began) * 1e3 / count)
    return f"{statistics.median(rounds):.3f} (worst {max(rounds):.3f})"


async def measure(kind, one, other):
    listener = Listener("127.0.0.1:0", Credentials.load(one))
    listener.handle(Service.STATUS, echo)
    listener.start()
    address, credentials = f"127.0.0.1:{listener.port}", Credentials.load(other)

    async def ask(link, payload=b""):
        link.send("hello", payload)
        await link.receive(TEXT)

    async def open_one():
        await ask(link := await connect(address, Service.STATUS, credentials))
        link.close()

    async def load():
        Credentials.load(other)

    link, large = await connect(address, Service.STATUS, credentials), bytes(4 << 20)
    print(f"{kind}: load {await cpu_ms(load, 20)} ms")
    print(f"{kind}: link {await cpu_ms(open_one, 50)} ms")
    print(f"{kind}: round trip {await cpu_ms(lambda: ask(link), 2000)} ms")
    print(f"{kind}: 4 MiB {await cpu_ms(lambda: ask(link, large), 20)} ms")
    link.close()
    listener.close()


def main():
    with tempfile.TemporaryDirectory() as name, asyncio.Runner(loop_factory=Loop) as runner:
        folder = Path(name)
        run = Authority.create(folder / "run")
        run.issue(folder / "lab", "lab/")
        for kind, signer in ("by the run", run), ("by a lab", Authority.load(folder / "lab")):
            for each in "ab":
                signer.issue(folder / kind / each, each)
            runner.run(measure(kind, folder / kind / "a", folder / kind / "b"))


if __name__ == "__main__":
    main()
