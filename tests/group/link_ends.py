"""The two ends of a link between members, on loopback."""

import asyncio

from swarmfill import _native
from swarmfill.group.io.links import Links
from swarmfill.group.messages import Envelope, Probe
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service
from swarmfill.net.listener import Listener


class End:
    def __init__(self, folder):
        self.credentials = Credentials.load(folder)
        self.listener = Listener("127.0.0.1:0", self.credentials)
        self.address = f"127.0.0.1:{self.listener.port}"
        self.links = Links(self.credentials, self.address, self)
        self.got, self.losses = [], 0
        self.listener.handle(Service.GROUP, self.links.accept)
        self.listener.handle_raw(Service.BULK, lambda sock: _native.accept_stream(sock.detach()))
        self.listener.start()

    def on_message(self, address, name, message, payload):
        self.got.append((message.body.index, bytes(payload)))

    def on_disconnected(self, address, refused):
        self.losses += 1

    def on_greeted(self, address, name, hello):
        pass

    def identity(self):
        return b"run", 1

    def advertisers(self, address):
        return ()

    def incarnation_at(self, address):
        return None


def numbered(number):
    return Envelope(b"run", 1, Probe(number, 0))


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)
