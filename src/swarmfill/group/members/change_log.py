"""Logs each worker that comes or goes or cannot be dialled, and remembers why the last went."""

from __future__ import annotations

import logging
from collections import deque
from typing import Literal

import msgspec

from swarmfill.group import events
from swarmfill.group.log.records import Record, View

log = logging.getLogger(__name__)

_LEFT_OUT = "The others go on without it, and it takes part only now and then until that is mended."
_WAITED_FOR = (
    "The group cannot spare its gradients, so it sets the pace: mend the link, or stop it."
)
_DISSENT = (
    "%s held another state at step %d than %s, who went on without it. Either a bit had flipped "
    "there, or they run different programs. Its log names any rescue file that it has written."
)
_REMEMBERED = 32

Reason = Literal["left", "failed", "killed", "lost", "restarted", "slow_link"]
REASONS: dict[Reason, str] = {
    "left": "left in order",
    "failed": "crashed: its program raised an exception, or exited with a bad status",
    "killed": "crashed: its program ended without closing the worker, as when it is killed",
    "lost": "was evicted: its machine died or was cut off, or its trainer hung",
    "restarted": "was replaced by a new worker of its name",
    "slow_link": "was evicted while its link was too slow",
}


class Departure(msgspec.Struct, frozen=True):
    name: str
    reason: Reason
    step: int
    ago_s: float


class Departures:
    """Those that this worker has seen as a member."""

    def __init__(self) -> None:
        self.counts = dict.fromkeys(REASONS, 0)
        self._recent: deque[tuple[str, Reason, int, float]] = deque(maxlen=_REMEMBERED)

    def note(self, record: Record, before: View | None, after: View, now: float) -> None:
        went = {name: _reason(name, record, after) for name in record.removed}
        for each in record.admitted:
            if before and before.members.get(each.name, each) != each:
                went.setdefault(each.name, "restarted")
        for name, reason in went.items():
            self.counts[reason] += 1
            self._recent.append((name, reason, after.step, now))

    def recent(self, now: float) -> tuple[Departure, ...]:
        return tuple(Departure(name, why, step, now - at) for name, why, step, at in self._recent)


def _reason(name: str, record: Record, after: View) -> Reason:
    if name in record.evicted:
        return "slow_link" if name in after.slow_links else "lost"
    if (said := record.farewells.get(name)) is None:
        return "killed"
    return "left" if said in (events.IN_ORDER, events.CLOSED) else "failed"


def _is_left_out(name: str, record: Record, before: View) -> bool:
    absent = record.update.absent(len(before.slots)) if record.update else 0
    is_absent = name in before.slots and absent >> before.slots.index(name) & 1
    return bool(is_absent) or name in record.slow


def tell(record: Record, before: View, after: View, me: str) -> None:
    size = f"The group now has {len(after.members)}."
    for name in record.removed:
        if name in record.evicted:
            log.info("%s died or was cut off, or hangs, after step %d. %s", name, after.step, size)
        else:
            log.info("%s left after step %d. %s", name, after.step, size)
    for each in record.admitted:
        where = f"{each.address} in {each.region}"
        log.info("%s joined at step %d, from %s. %s", each.name, after.step, where, size)
    if record.handover and not before.handover:
        log.warning("An operator has asked for a handover, at step %d.", after.step)
    if before.handover and not after.handover:
        log.warning("The handover is cancelled, and the run goes on from step %d.", after.step)
    for dissent in record.dissents:
        log.warning(_DISSENT, dissent.name, dissent.step, ", ".join(dissent.rivals))
    for name in sorted(after.slow_links.keys() - before.slow_links.keys()):
        counts = name in after.ranked and not (
            after.slow_links[name] or _is_left_out(name, record, before)
        )
        effect = _WAITED_FOR if counts else _LEFT_OUT
        log.warning(
            "The link of %s is too slow for the sums, at step %d. %s", name, after.step, effect
        )
    for name in sorted(before.slow_links.keys() - after.slow_links.keys() & after.ranked.keys()):
        log.info("The link of %s keeps up again, at step %d.", name, after.step)
    for sender, receiver in sorted({*after.apart} - {*before.apart}):
        log.warning("The sums do not get from region %s to region %s.", sender, receiver)
    for name in sorted({*record.undialable}.difference(before.undialable)):
        log.log(
            logging.WARNING if name == me else logging.INFO,
            "Some members cannot dial %s at %s. It trains over the links that it opens, but does "
            "not lead, relay or serve joiners. To change that, open its port or set `advertise`.",
            name,
            after.members[name].address,
        )
