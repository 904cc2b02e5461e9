"""A port that only shows a certificate, as a worker does whose certificate is refused."""

import asyncio
import contextlib

from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service
from swarmfill.net.listener import Listener
from swarmfill.transfer.background import Background


@contextlib.contextmanager
def showing(folder, address="127.0.0.1:0"):
    async def on_loop(work):
        work()

    listener = Listener(address, Credentials.read(folder))
    listener.handle(Service.STATUS, lambda _: asyncio.sleep(0))
    with contextlib.closing(Background("swarmfill-test")) as background:
        background.run(on_loop(listener.start))
        try:
            yield f"127.0.0.1:{listener.port}"
        finally:
            background.run(on_loop(listener.close))
