"""The loop's threads are few, and can be told from the process's others."""

import asyncio
import os
import threading
from pathlib import Path

from swarmfill.net.loop import Loop


def test_a_burst_of_blocking_calls_leaves_eight_named_threads_at_most(monkeypatch):
    def block():
        free.wait()
        return threading.get_ident(), Path("/proc/thread-self/comm").read_text()

    async def burst():
        calls = [asyncio.get_running_loop().run_in_executor(None, block) for _ in range(40)]
        free.set()
        return await asyncio.gather(*calls)

    free = threading.Event()
    monkeypatch.setattr(os, "cpu_count", lambda: 64)
    with asyncio.Runner(loop_factory=Loop) as runner:
        threads, names = zip(*runner.run(burst()), strict=True)
    assert len({*threads}) <= 8 and {*names} == {"swarmfill-loop\n"}
