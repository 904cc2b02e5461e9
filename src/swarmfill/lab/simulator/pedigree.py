"""Who has copied whom, and whose state has been compared, as the simulator saw it happen.

A worker's own account counts only where it makes that worker's word weigh more. So a product that
forgets what it could know gains no excuse by that.
"""

from __future__ import annotations

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from swarmfill.lab.simulator.model import Blocks
from swarmfill.lab.simulator.observed import Process
from swarmfill.roots.seals import COMMON


class Pedigree(NamedTuple):
    name: str
    proven: bool
    """Its own `apply` has given bytes that another's gave."""
    matched: int
    """The last step at which its state was found to be the group's."""
    copied: int
    """The step that it took on `donor`'s word alone, or -1."""
    donor: str
    on_trial: bool = False
    """It has just written a part on which it has never been compared."""


@dataclass
class _Seen:
    loaded: int = -1
    matched: int = 0
    proven: bool = False
    trained: bool = False
    """It has applied an update that has a gradient."""
    written: set[int] = field(default_factory=set)
    compared: set[int] = field(default_factory=lambda: {COMMON})
    """The part groups that it has written since its load, and those of them that have matched."""
    roots: dict[tuple[bytes | None, int], bytes] = field(default_factory=dict)
    """The last that it gave the group, by run and step."""


class Pedigrees:
    def __init__(self) -> None:
        self._seen: defaultdict[Process, _Seen] = defaultdict(_Seen)
        self._vouchers: defaultdict[str, set[str]] = defaultdict(set)

    def vouched(self, donor: str, puller: str) -> None:
        self._vouchers[puller].add(donor)

    def loaded(self, worker: Process, step: int) -> None:
        self._seen[worker] = _Seen(step)

    def trained(self, worker: Process, written: frozenset[int] | None) -> None:
        """The first such update runs code that no earlier match has tried."""
        if not (seen := self._seen[worker]).trained:
            seen.trained, seen.proven = True, False
        seen.written |= written or set()

    def gave(self, worker: Process, step: int, root: bytes) -> None:
        self._seen[worker].roots = {(worker.life.run, step): root}

    def ruled(self, run: bytes, step: int, root: bytes) -> None:
        for seen in self._seen.values():
            if seen.roots.get((run, step)) == root:
                seen.matched, seen.proven = step, seen.proven or seen.loaded < step
                seen.compared |= seen.written

    def may_be_misbuilt(self, worker: Process, rival: Blocks, has_part_roots: bool) -> bool:
        """Whether all that can be seen to differ is what it has just written for the first time."""
        compared = self._seen[worker].compared if has_part_roots else ()
        return self.of(worker).on_trial and all(worker.state[n] == rival[n] for n in compared)

    @staticmethod
    def claimed(worker: Process) -> Pedigree:
        said = worker.lineage
        return Pedigree(worker.name, worker.proven, said.matched, said.since - 1, said.donor)

    def of(self, worker: Process) -> Pedigree:
        seen, said = self._seen[worker], worker.lineage
        one_word = said.donor in self._vouchers[worker.name] or not said.donor
        copied = min(said.since - 1, seen.loaded) if one_word else -1
        matched = max(seen.matched, said.matched)
        on_trial = bool(said.on_trial) and not seen.written <= seen.compared
        proven = seen.proven or worker.proven
        return Pedigree(worker.name, proven, matched, copied, said.donor, on_trial)
