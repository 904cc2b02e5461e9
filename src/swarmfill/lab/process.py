"""The lab's handle on one host's trainer and the processes that it starts."""

from __future__ import annotations

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import IO, TypeVar

import msgspec

from swarmfill.lab import history
from swarmfill.lab.history import Ended, History, Record, Started
from swarmfill.lab.host import Order
from swarmfill.lab.network import Network
from swarmfill.lab.trainer import Job

LOG_LINES = 20_000
_Kind = TypeVar("_Kind", bound=Record)


class Process:
    """Starts at once, and allocates. It opens no connection until it is told to `Enter`."""

    def __init__(
        self,
        network: Network,
        job: Job,
        folder: Path,
        log_level: str,
        heard: Callable[[Process, Record], None],
    ) -> None:
        """If it is killed, it may leave a rescue file in `folder`."""
        self.job = job
        self.history = History(Started(job.host, job.workload, job.defect, history.VERSION))
        self.log: deque[bytes] = deque(maxlen=LOG_LINES)
        self.ready, self.gone = asyncio.Event(), asyncio.Event()
        """`gone` is set when the sidecar too has closed its files, and with them its port."""
        self.stops: list[float] = []
        self.pauses = 0
        self._heard, self._news = heard, asyncio.Event()
        job_text = msgspec.json.encode(job).decode()
        self._child = network.popen(
            job.host,
            [sys.executable, "-P", "-m", "swarmfill.lab.host", job_text, log_level],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            process_group=0,
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1", "TMPDIR": str(folder)},
        )
        _follow(self._child.stdout, self._hear, self._trainer_gone)
        _follow(self._child.stderr, self.log.append, self.gone.set)

    @property
    def running(self) -> bool:
        return not self.history.first(Ended)

    def send(self, order: Order) -> None:
        if self._child.stdin and self.running:
            with contextlib.suppress(BrokenPipeError):
                os.write(self._child.stdin.fileno(), msgspec.json.encode(order) + b"\n")

    async def ask(self, order: Order, answer: type[_Kind]) -> _Kind | None:
        """Returns None if the trainer ends, or is stopped, before it has answered."""
        count = len(self.history.all(answer))
        self.send(order)
        await self.until(lambda: len(self.history.all(answer)) > count or self.pauses > 0)
        return next(iter(self.history.all(answer)[count:]), None)

    async def until(self, condition: Callable[[], object]) -> None:
        """Waits for the condition, or for the trainer's end."""
        while self.running and not condition():
            self._news.clear()
            await self._news.wait()

    def pause(self, trainer_only: bool) -> None:
        self.pauses += 1
        if not trainer_only:
            self._signal_all(signal.SIGSTOP)
        elif self.running:
            os.kill(self._child.pid, signal.SIGSTOP)
        self._news.set()

    def resume(self) -> None:
        """Takes effect with the last of the pauses that overlap."""
        self.pauses -= 1
        if not self.pauses:
            self._signal_all(signal.SIGCONT)

    def terminate(self) -> None:
        if self.running:
            self._end(Ended("killed", "SIGTERM"))
            os.kill(self._child.pid, signal.SIGTERM)

    def kill(self) -> None:
        self._end(Ended("killed", "SIGKILL"))
        self._signal_all(signal.SIGKILL)

    async def reap(self) -> None:
        """Until now the trainer is at least a zombie, so its id cannot be anyone else's."""
        self.kill()
        await self.gone.wait()
        await asyncio.to_thread(self._child.wait)
        if self._child.stdin:
            self._child.stdin.close()

    def last_words(self) -> str:
        return self.log[-1].decode(errors="replace").strip() if self.log else "no message"

    def _signal_all(self, number: int) -> None:
        if self._child.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._child.pid, number)

    def _hear(self, line: bytes) -> None:
        record = history.decode(line)
        if isinstance(record, Started):
            self.ready.set()
        else:
            self.history.add(record)
        self._news.set()
        self._heard(self, record)

    def _trainer_gone(self) -> None:
        self._end(Ended("failed", f"its process ended ({self.last_words()})"))

    def _end(self, record: Ended) -> None:
        if self.running:
            self.history.add(record)
            self._news.set()


def _follow(
    pipe: IO[bytes] | None, on_line: Callable[[bytes], None], on_end: Callable[[], None]
) -> None:
    """Calls back from the event loop, with each whole line."""
    if pipe is None:
        raise ValueError("the child was started without this pipe")
    loop, partial = asyncio.get_running_loop(), b""

    def read() -> None:
        nonlocal partial
        if data := os.read(pipe.fileno(), 1 << 16):
            *lines, partial = (partial + data).split(b"\n")
            for line in lines:
                on_line(line)
        else:
            loop.remove_reader(pipe)
            pipe.close()
            on_end()

    loop.add_reader(pipe, read)
