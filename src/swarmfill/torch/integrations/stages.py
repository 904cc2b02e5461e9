"""Keeps a program of several stages out of the run that it has just finished.

Its other workers stay in that run while they evaluate, or write its last checkpoint.
"""

from __future__ import annotations

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

from swarmfill.config import Config
from swarmfill.net.credentials import Credentials
from swarmfill.ops.wire import AskStatus, Status, ask_all

_LATE_STEPS = 2
"""A run that gets further than this without a worker has not ended: only that worker stopped."""
_left: dict[str, int] = {}
"""The runs that this process has trained in to its end, each with the last step."""


def note_end(run: bytes, step: int) -> None:
    _left[run.hex()] = step


def wait_out(config: Config) -> None:
    """Returns once no neighbor is at the end of an earlier stage, or one is in a later stage."""
    while _left and _lingers(config):
        time.sleep(0.2)


def _lingers(config: Config) -> bool:
    asking = ask_all(config.neighbors, Credentials.read(config.credentials), AskStatus(), Status)
    with ThreadPoolExecutor(1) as pool:  # A notebook's thread runs an event loop already.
        answers, _ = pool.submit(asyncio.run, asking).result()
    groups = [status.group for status in answers.values() if status.group.run]
    return bool(groups) and all(
        each.run in _left and each.step <= _left[each.run] + _LATE_STEPS for each in groups
    )
