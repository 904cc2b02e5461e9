"""Repairs the damaged parts of a sealed state, each from any copy that has its right root.

It needs no audit result and no sound worker. The damaged worker goes on applying updates and
serving its other parts meanwhile, so workers that are damaged in different parts repair each other.
See journal/part-repair.md.
"""

from __future__ import annotations

import logging
from collections.abc import Generator
from typing import Any, TypeVar

from swarmfill.errors import JoinRefused
from swarmfill.group import events
from swarmfill.roots import Table
from swarmfill.transfer.fetch.part import Fetched
from swarmfill.worker import effects
from swarmfill.worker.checking.self_check import SelfCheck

log = logging.getLogger(__name__)

T = TypeVar("T")
_Flow = Generator[effects.Effect, Any, T]


class PartRepair:
    def __init__(self, check: SelfCheck) -> None:
        self._check = check
        self._fetched: dict[int, Fetched] = {}
        """The fetched copies, by part group. Each waits until its step's root is known."""
        self._failures = 0

    def repair(self, step: int, table: Table, may_fetch: bool) -> _Flow[bool]:
        """Repairs damaged parts, and returns whether any was replaced.

        Without `may_fetch`, it uses only the copies that it already has.
        """
        replaced = False
        for damage in self._check.damage:
            root = right_root(damage, table)
            if may_fetch:
                yield from self._fetch(damage, root, step)
            if (copy := self._fetched.get(damage.part_group)) and copy.root == root:
                del self._fetched[damage.part_group]
                self._check.repaired((yield effects.ReplacePart(damage.part_group, root)))
                sources = ", ".join(sorted(copy.sources))
                log.warning("At step %d, %s was repaired from %s.", step, damage.label, sources)
                replaced, self._failures = True, 0
        return replaced

    def _fetch(self, damage: effects.Damage, root: bytes, step: int) -> _Flow[None]:
        """Fetches until a copy has `root` or cannot be judged yet, or no donor is left."""
        part_group, avoided = damage.part_group, frozenset[str]()

        def has_useful_copy() -> bool:
            if not (copy := self._fetched.get(part_group)) or copy.step < damage.version:
                return False
            return copy.root == root or not root or copy.step > step

        while not has_useful_copy():
            self._fetched.pop(part_group, None)
            if self._failures:  # The group waits only for a first try.
                yield effects.Tell(events.Reloading(keeps_state=True))
            try:
                self._fetched[part_group] = yield effects.FetchPart(
                    part_group, damage.version, avoided
                )
            except JoinRefused as refusal:
                self._failures += 1
                # Failures may go on for days, so log ever fewer.
                if self._failures.bit_count() == 1:
                    log.warning("Could not repair %s yet: %s.", damage.label, refusal.reason)
                return
            avoided |= self._fetched[part_group].sources


def right_root(damage: effects.Damage, table: Table) -> bytes:
    """The logged root of the part's version. Until that is logged, the worker's own seal.

    It is empty if the worker computed that version from damaged bytes, and the log lacks it too.
    """
    logged = table.root_at(damage.part_group, table.step) if damage.version <= table.step else None
    return logged or damage.seal
