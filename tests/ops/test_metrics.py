"""The metrics' server shares the sidecar's loop, which must never wait."""

import asyncio
import socket
import threading

from swarmfill.ops import metrics


def test_the_server_starts_with_no_lookup_on_the_loop_and_no_reverse_one(monkeypatch):
    def noting(name):
        usual = getattr(socket, name)

        def look_up(*arguments, **options):
            lookups.append((name, threading.current_thread() is threading.main_thread()))
            return usual(*arguments, **options)

        return look_up

    async def main():
        serving = asyncio.create_task(metrics.serve("127.0.0.1:0", lambda: None))
        while not any(each.name == "swarmfill-metrics" for each in threading.enumerate()):
            await asyncio.sleep(0.01)
        serving.cancel()

    lookups = []
    for name in ("getaddrinfo", "getfqdn"):
        monkeypatch.setattr(socket, name, noting(name))
    asyncio.run(asyncio.wait_for(main(), 60))
    assert lookups == [("getaddrinfo", False)]
