"""The metrics' server shares the sidecar's loop, which must never wait."""

import asyncio
import contextlib
import http.client
import socket
import threading

import msgspec

from swarmfill.ops import metrics
from tests.cli.site import eventually
from tests.ops.statuses import report_of, status_of
from tests.ports import free_port


def test_the_server_starts_with_no_lookup_on_the_loop_and_no_reverse_one(monkeypatch):
    def noting(name):
        usual = getattr(socket, name)

        def look_up(*arguments, **options):
            lookups.append((name, threading.current_thread() is threading.main_thread()))
            return usual(*arguments, **options)

        return look_up

    async def main():
        earlier = set(threading.enumerate())  # Another test's server may still be stopping.
        serving = asyncio.create_task(metrics.serve("127.0.0.1:0", lambda: None))
        while "swarmfill-metrics" not in (x.name for x in {*threading.enumerate()} - earlier):
            await asyncio.sleep(0.01)
        serving.cancel()

    lookups = []
    for name in ("getaddrinfo", "getfqdn"):
        monkeypatch.setattr(socket, name, noting(name))
    asyncio.run(asyncio.wait_for(main(), 60))
    assert lookups == [("getaddrinfo", False)]


def readiness(port):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    with contextlib.suppress(OSError), contextlib.closing(connection):
        connection.request("GET", "/ready")
        return connection.getresponse().status


def test_a_worker_with_figures_is_not_ready_until_it_holds_the_state():
    async def main():
        status, port = status_of(report_of("a")), free_port()
        serving = asyncio.create_task(metrics.serve(f"127.0.0.1:{port}", lambda: status))
        assert await asyncio.to_thread(eventually, lambda: readiness(port)) == 503
        msgspec.structs.force_setattr(status.donor, "holds_state", True)
        assert await asyncio.to_thread(readiness, port) == 200
        serving.cancel()

    asyncio.run(main())


def test_a_port_that_is_busy_at_the_start_is_served_once_it_is_free(caplog):
    async def main():
        status, port = status_of(report_of("a")), free_port()
        with socket.create_server(("127.0.0.1", port)):
            serving = asyncio.create_task(metrics.serve(f"127.0.0.1:{port}", lambda: status))
            await asyncio.to_thread(eventually, lambda: serving.done() or "in use" in caplog.text)
        assert not serving.done()
        await asyncio.to_thread(eventually, lambda: readiness(port))
        serving.cancel()

    asyncio.run(main())
