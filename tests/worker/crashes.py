"""What a test needs to take a group's majority away on purpose."""

import asyncio
import os
import signal

from swarmfill.net.credentials import Credentials
from swarmfill.ops.survey import survey


def sidecar_pid(worker):
    return worker._engine.sidecar._process.result().pid


def voters(config):
    """The names that every member reports as voting. A newcomer gets its vote some steps late."""
    found = asyncio.run(survey([config.listen], Credentials.load(config.credentials)))
    groups = (status.group for status in found.values())
    return set.intersection(*({m.name for m in each.members if m.voter} for each in groups))


def kill_together(pids):
    """All freeze before any dies. A death is noticed in milliseconds, so a group survives two
    kills that are only that far apart: it evicts the first and deals the votes again."""
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in pids:
            os.kill(pid, number)
