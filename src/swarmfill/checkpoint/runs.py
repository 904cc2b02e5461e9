"""Decides which of the runs that answer a pull are saved, and which may take the file's name.

Nothing tells a run that was founded by mistake from one that replaces a leftover, so no run is
ranked above another. See journal/every-run-is-saved.md.
"""

from __future__ import annotations

import enum
from collections.abc import Mapping
from typing import NamedTuple

from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.ops.wire import Status


class Run(NamedTuple):
    id: bytes | None = None
    """None if no worker has named one. The pull then takes whichever it finds."""
    dispute: str = ""
    """Why it must be saved beside the file, if it must."""


class _Activity(enum.IntEnum):
    OVER = enum.auto()
    """Only standbys answer, and they have lost their members."""
    STALLED = enum.auto()
    """It may go on. That includes a lost majority, since the voters may only be paused."""
    TRAINING = enum.auto()


def to_save(answers: Mapping[str, Status], own: bytes) -> list[Run]:
    """The most active runs among the workers' `answers`, after the file's `own` if it may go on.

    Of several, only the file's own may replace it, and only while it trains. A run with no rival
    is free to, though `retention` still requires it to be related.
    """
    activities: dict[bytes, _Activity] = {}
    addresses: dict[bytes, list[str]] = {}
    for address, status in sorted(answers.items()):
        run = bytes.fromhex(status.group.run)
        activities[run] = max(_activity(status), activities.get(run, _Activity.OVER))
        addresses.setdefault(run, []).append(address)
    if not activities:
        return [Run()]
    most = max(activities.values())
    others = [run for run, activity in activities.items() if activity == most and run != own]
    found = others
    if own in activities and (activities[own] == most or activities[own] > _Activity.OVER):
        found = [own, *others]
    if len(found) == 1:
        return [Run(found[0])]
    where = "; ".join(", ".join(addresses[run]) for run in found)
    dispute = f"{len(found)} runs answer, at {where}"
    # A stopped one may be the ruin that the operator has gone back from.
    keeper = own if activities.get(own) == _Activity.TRAINING else None
    return [Run(run, "" if run == keeper else dispute) for run in found]


def is_training(status: Status) -> bool:
    return status.group.member and not status.group.stall_cause


def _activity(status: Status) -> _Activity:
    cause = status.group.stall_cause
    if not cause:  # A standby speaks for members that cannot be reached from here.
        return _Activity.TRAINING
    over = not status.group.member and cause in STOPPED_FOR_GOOD
    return _Activity.OVER if over else _Activity.STALLED
