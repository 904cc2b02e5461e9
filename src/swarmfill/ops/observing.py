"""Ends an observer whose run has stopped, once its neighbors are in another.

No recovery can start from an observer, so unlike a standby it has no copy to guard.
"""

from __future__ import annotations

import asyncio
import contextlib
import random
from collections.abc import Callable, Sequence

from swarmfill.descent import are_related
from swarmfill.errors import SwarmfillError
from swarmfill.group.events import MAX_NAMED, Outlived
from swarmfill.group.node.status import GroupStatus
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net.credentials import Credentials
from swarmfill.ops import looking

_ASK_S = 5.0


def successor(own: GroupStatus, answers: looking.Answers) -> Outlived | None:
    for address, group in looking.groups_in(answers).items():
        if group.run != own.run and looking.can_be_joined(group):
            is_related = are_related(group.origin.run, own.origin.run)
            kind = "a run that goes on from one of its states" if is_related else "an unrelated run"
            began = f"which began at step {group.first_step}"
            return Outlived(group.first_step, f"{address} is in {kind}, {began}")
    return None


async def watch(
    neighbors: Sequence[str],
    credentials: Credentials,
    status: Callable[[], GroupStatus],
    tell: Callable[[Outlived], None],
) -> None:
    """It acts on what it saw one look earlier, since a recovered run calls its observers over."""
    seen: dict[str, Outlived | None] = {}
    while True:
        await asyncio.sleep(_ASK_S)
        own, earlier, seen = status(), seen, {}
        if not (own.run and own.stall_cause in STOPPED_FOR_GOOD):
            continue
        if news := earlier.get(own.run):
            tell(news)
        with contextlib.suppress(OSError, SwarmfillError):
            asked = random.sample(neighbors, min(len(neighbors), MAX_NAMED))
            _, answers = await looking.glance(asked, credentials, lambda _: False)
            seen[own.run] = successor(own, answers)
