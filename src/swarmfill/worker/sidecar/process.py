"""The sidecar process: it owns a worker's sockets, and leaves the group when its trainer ends.

Its start is part of every join, so it loads in three stages: what dials the neighbors, then the
group while those dials are under way, and last what serves others.
"""

from __future__ import annotations

import asyncio
import contextlib
import io
import logging
import os
import resource
import signal
import socket
import sys
import traceback
from typing import Any

import msgspec

from swarmfill.errors import SwarmfillError
from swarmfill.group.io import dialing
from swarmfill.group.io.early import EarlyLinks
from swarmfill.net import forks
from swarmfill.net.channel import Channel
from swarmfill.net.credentials import Credentials
from swarmfill.net.loop import Loop
from swarmfill.worker.sidecar import lifeline, loading, pipe

_MAX_UNREAD_LOG_BYTES = 1 << 20
_FIRST: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(pipe.Prepare | pipe.Start)


class _LogToTrainer(logging.Handler):
    """Sends log lines to the trainer. They are dropped only if it has stopped reading."""

    def __init__(self, trainer: Channel) -> None:
        super().__init__()
        self._trainer, self._loop = trainer, asyncio.get_running_loop()
        self._sent_bytes = self._unread_bytes = 0

    def emit(self, record: logging.LogRecord) -> None:
        if self._trainer.sent_bytes > self._sent_bytes:
            self._sent_bytes, self._unread_bytes = self._trainer.sent_bytes, 0
        if self._unread_bytes < _MAX_UNREAD_LOG_BYTES and not self._loop.is_closed():
            record.msg, record.args = _printable(record.getMessage()), None
            logged = pipe.Logged(record.name, record.levelno, self.format(record))
            self._unread_bytes += len(logged.text)
            self._loop.call_soon_threadsafe(self._trainer.send, logged)


def _printable(text: str) -> str:
    """Other labs choose some of the words, such as their regions."""
    return "".join(each if each.isprintable() else ascii(each)[1:-1] for each in text)


async def _await_command(commands: io.BufferedReader, trainer_pid: int) -> Any:
    """Waits for `Prepare` or `Start`, and imports the later stages meanwhile."""
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(commands, readable.set)
    unloaded = [loading.SERVICES, loading.RELAY]
    while not readable.is_set() and os.getppid() == trainer_pid:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(readable.wait(), 0.001 if unloaded else lifeline.PULSE_S)
        if unloaded and not readable.is_set():
            await loading.load(unloaded.pop())
    loop.remove_reader(commands)
    os.set_blocking(commands.fileno(), True)  # libuv has changed that.
    return pipe.read(commands, _FIRST) if readable.is_set() else None


async def _serve(
    trainer_pid: int, commands: socket.socket, notices: socket.socket, *sockets: socket.socket
) -> None:
    early, exactly = EarlyLinks(), commands.makefile("rb", 1)  # It must not read ahead.
    while isinstance(start := await _await_command(exactly, trainer_pid), pipe.Prepare):
        early.open(start.neighbors, start.credentials, start.instance)
    if not start:
        return
    _, trainer = await asyncio.get_running_loop().create_unix_connection(Channel, sock=notices)
    handlers = [_LogToTrainer(trainer)]
    logging.basicConfig(handlers=handlers, format="%(message)s")
    pipe.set_log_levels(start.log_levels)
    credentials = Credentials.read(start.config["credentials"], start.instance)
    credentials.name, credentials.role = start.name, start.role
    loop = asyncio.get_running_loop()
    credentials.revocations.on_added = lambda entry: loop.call_soon_threadsafe(
        trainer.send, pipe.Revoked(entry)
    )
    credentials.revocations.adopt(start.revocations)
    credentials.check(start.name)
    neighbors = start.config["neighbors"]
    dials = dialing.approach(neighbors, credentials, early.take(neighbors, credentials))
    await loading.load(loading.RELAY)
    from swarmfill.worker.sidecar import patience
    from swarmfill.worker.sidecar.relay import Relay

    patience.install(start.patience_s, trainer_pid)
    await Relay(trainer, start, credentials, dials, *sockets).run(
        trainer_pid, commands.makefile("rb")
    )


async def _live(trainer_pid: int, line: int, commands: socket.socket, *rest: socket.socket) -> None:
    pulse = asyncio.create_task(lifeline.pulse(line))
    try:
        await _serve(trainer_pid, commands, *rest)
    except Exception as error:
        try:
            cause = _first(error)
            if not isinstance(cause, SwarmfillError | MemoryError):
                traceback.print_exception(error)
            lifeline.report(line, cause)
        finally:
            os._exit(1)  # An orderly end would wait for threads, with the port still open.
    pulse.cancel()


def _first(error: BaseException) -> BaseException:
    return _first(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error


def main() -> None:
    # A signal to the whole process group is the trainer's to act on.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, signal.SIG_IGN)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    with contextlib.suppress(OSError, ValueError):  # Python reports a refusal as the latter.
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    trainer_pid, line, *descriptors = map(int, sys.argv[1:])
    forks.open_standard_streams()
    sockets = (socket.socket(fileno=each) for each in descriptors)
    with asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(_live(trainer_pid, line, *sockets))
    os._exit(0)  # A thread may still be reading the pipe, and nothing is left to save.
