"""How a trainer learns that its sidecar is stuck or has ended, and why.

It is a pipe of its own, so that it works when the other channels are full or broken. The sidecar's
event loop writes a zero byte every second, and its last words are one line of JSON.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import select
import subprocess
import traceback

import msgspec

from swarmfill import shortage
from swarmfill.errors import CredentialsError, SwarmfillError, WorkerClosed

log = logging.getLogger(__name__)

PULSE_S = 1.0
_MISSED_PULSES = 10
_WARN_EVERY_PULSES = 60
_MAX_CAUSE_CHARACTERS = 600
"""The limit on an error's text, so that even the escaped line fits in one atomic write."""


class _LastWords(msgspec.Struct):
    cause: str
    credentials: bool


def describe(error: BaseException) -> str:
    if isinstance(error, SwarmfillError):
        return str(error).rstrip(".")
    if isinstance(error, MemoryError):
        return (f"out of memory ({error})" if str(error) else "out of memory") + _place(error)
    return f"{type(error).__name__}: {error}"


def _place(error: BaseException) -> str:
    """It reads no source, since there may be no memory for that."""
    frames = [*traceback.walk_tb(error.__traceback__)]
    if not frames:
        return ""
    code, line = frames[-1][0].f_code, frames[-1][1]
    return f" in {code.co_qualname}, at {os.path.basename(code.co_filename)}:{line}"


def closed(cause: str) -> WorkerClosed:
    return WorkerClosed(f"This worker is out of the group, because {cause}. Join again.")


# The sidecar's end.


async def pulse(descriptor: int) -> None:
    os.set_blocking(descriptor, False)
    while True:
        # The trainer is paused or gone.
        with contextlib.suppress(BlockingIOError, BrokenPipeError):
            os.write(descriptor, b"\0")
        await asyncio.sleep(PULSE_S)


def report(descriptor: int, error: BaseException) -> None:
    cause = describe(error)[:_MAX_CAUSE_CHARACTERS].encode(errors="replace").decode()
    words = _LastWords(cause, isinstance(error, CredentialsError))
    os.write(descriptor, msgspec.json.encode(words) + b"\n")


# The trainer's end.


def watch(descriptor: int, process: subprocess.Popen[bytes]) -> SwarmfillError:
    """Blocks until the sidecar ends, and returns the error that says why.

    It counts pulses and not seconds, so that our own pause is not taken for the sidecar's.
    """
    arrivals = select.poll()
    arrivals.register(descriptor, select.POLLIN)
    said, missed = b"", 0
    while not said.endswith(b"\n"):
        alive = process.poll() is None  # A fork of the trainer may hold the pipe open for good.
        if arrivals.poll(PULSE_S * 1000 * alive):
            more = shortage.patiently(lambda: os.read(descriptor, 1 << 12))
            said, missed, alive = said + more.replace(b"\0", b""), 0, bool(more)
        elif alive and (missed := missed + 1) % _WARN_EVERY_PULSES == _MISSED_PULSES:
            log.warning(
                "The sidecar (process %d) has been silent for %.0f s: it is paused, swapped out, "
                "short of memory or descriptors, or stuck. This worker takes no step until it goes "
                "on. Kill it to end the wait.",
                process.pid,
                missed * PULSE_S,
            )
        if not alive:
            return closed(f"its sidecar has ended (exit status {process.wait()})")
    words = msgspec.json.decode(said, type=_LastWords)
    if words.credentials:
        return CredentialsError(f"{words.cause}. This worker is out of the group.")
    return closed(f"its sidecar failed: {words.cause}")
