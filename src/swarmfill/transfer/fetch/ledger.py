"""Which part groups a joiner holds, at which steps, and when it may apply the next update. Pure.

The joiner never replays a part. It applies each update once, to the part groups that have reached
its step. A part group from a later step waits until the joiner gets there, and the joiner waits at
a step for as long as a part group of that step may still land, if the next update touches that part
group.
"""

from __future__ import annotations

import itertools
from array import array
from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Protocol

from swarmfill.bulk.blocks import LANDED
from swarmfill.transfer.division import COMMON, Shape
from swarmfill.transfer.versions import UNVERSIONED, Versions

Given = list[tuple[int, int]]
"""The bytes of a shard that each source gave. Source 0 stands for those that were there already."""


class Sink(Protocol):
    """What `_native.Sink` is to a ledger."""

    def expect(self, start: int, stop: int, version: int, /) -> None: ...
    def arrived(self, shard: int, /) -> bytes: ...
    def landed(self) -> list[tuple[int, int, Given]]: ...
    def seal(self) -> None: ...


@dataclass(eq=False)
class Draft:
    """One attempt to fetch a part group. `version` tells its blocks from other attempts'."""

    part_group: int
    version: int
    missing: set[int]
    least: int
    step: int | None
    """The step of its bytes. It is agreed beforehand, or learned from the first donor's copy."""
    opener: str = ""


class Ledger:
    def __init__(self, shape: Shape, step: int, versions: Versions = UNVERSIONED) -> None:
        self.shape, self.step = shape, step
        self.versions = list(versions.every(shape.layout, len(shape.shards), step))
        """Each part group's version at the joiner's step. Older copies are of no use."""
        self.held = {
            part_group: step for part_group, shards in enumerate(shape.shards) if not shards
        }
        """The step at which each complete part group was copied. Once the joiner has reached that
        step, the part group advances with it."""
        self.sources = dict.fromkeys(self.held, frozenset[str]())
        """For each part group that is held or on order, every donor that was asked for it."""
        self.free = set(range(len(shape.shards))) - self.held.keys()
        self.drafts: dict[int, Draft] = {}
        self.reached: dict[str, int] = {}
        self.announced: dict[str, Versions] = {}
        """Each donor's last step and versions. It copies no earlier version than those."""
        self.orphans: set[int] = set()
        """Part groups whose donor was lost after giving them. It may since have been repaired."""
        self.relayed: set[int] = set()
        """Part groups that cannot be traced to a member: another joiner's, or the joiner's own."""
        self.left = array("I", shape.sizes)
        """The bytes that each shard lacks."""
        self.given: dict[int, Given] = {}
        self.used = Counter[int]()
        """The shards that have landed, and their bytes by source."""
        self._sink: Sink | None = None
        self._tries = itertools.count(1)

    @property
    def landed(self) -> bool:
        return len(self.held) == len(self.shape.shards)

    @property
    def closing(self) -> bool:
        """Whether every part group is at the joiner's step, or can still come at that step."""
        steps = {*self.held.values(), *map(self._earliest, self.drafts.values())}
        ahead = [name for name, step in self.reached.items() if step > self.step]
        gone = (
            self._offered(name, part_group) > self.step
            for name in ahead
            for part_group in self.free
        )
        return max(steps) <= self.step and not any(gone)

    @property
    def rolled(self) -> bool:
        """Whether `apply` has run on every part group. It could be wrong for just one of them."""
        return self.landed and all(step < self.versions[each] for each, step in self.held.items())

    @property
    def attached(self) -> bool:
        return self._sink is not None

    def start_at(self, step: int, describer: str, versions: Versions = UNVERSIONED) -> None:
        """Sets the joiner's step once the common state has come. Orders may have gone already."""
        self.step, self.held = step, dict.fromkeys(self.held, step)
        self.versions = list(versions.every(self.shape.layout, len(self.versions), step))
        self.sources[COMMON] = frozenset([describer] if describer else [])

    def presume(self) -> None:
        """Counts the joiner's own part groups as held. The check will show if they are wrong."""
        self.held |= dict.fromkeys(self.free, self.step)
        self.sources |= dict.fromkeys(self.free, frozenset())
        self.relayed |= self.free
        self.free.clear()
        self.left[:] = array("I", bytes(4 * len(self.left)))

    def attach(self, sink: Sink) -> None:
        self._sink = sink
        for draft in self.drafts.values():
            self._expect(draft.missing, draft.version)

    def seal(self) -> None:
        """Once this returns, nothing writes to the state."""
        if self._sink:
            self._sink.seal()
        self._sink = None

    def open(self, part_group: int, step: int | None = None, opener: str = "") -> Draft:
        """Begins a draft of a part group. If several donors share it, `step` must be given."""
        self.free.remove(part_group)
        self.sources[part_group] = frozenset()
        return self._draft(part_group, self.shape.shards[part_group], step, opener)

    def redo(self, part_group: int, shards: Collection[int]) -> Draft:
        """Begins a draft that fetches some wrong shards of a held part group again."""
        self._forget(shards)
        return self._draft(part_group, shards, self.held.pop(part_group), "")

    def credit_kept(self, sources: Mapping[int, int]) -> None:
        """What `redo` found right in these shards had come from these sources."""
        for shard, source in sources.items():
            kept = sum(size for each, size in self.given.get(shard, ()) if not each)
            self.used[0] -= kept
            self.used[source] += kept

    def discard(self, part_group: int) -> None:
        """Gives up whatever is held or on order of it."""
        self.drafts.pop(part_group, None)
        self.held.pop(part_group, None)
        del self.sources[part_group]
        self.orphans.discard(part_group)
        self.relayed.discard(part_group)
        self.free.add(part_group)
        self._forget(self.shape.shards[part_group])
        self._expect(self.shape.shards[part_group], 0)

    def lose(self, donor: str) -> None:
        self.orphans |= {part_group for part_group, names in self.sources.items() if donor in names}
        self.reached.pop(donor, None)
        self.announced.pop(donor, None)

    def date(self, draft: Draft, step: int) -> bool:
        """Notes the step of a donor's copy. False if the draft is of no use with it."""
        if draft.step is None:
            draft.step = step
        return step == draft.step >= draft.least and not self.is_stale(draft)

    def is_stale(self, draft: Draft) -> bool:
        """Whether an update since the draft's step has changed its part group here."""
        return draft.step is not None and draft.step < self.versions[draft.part_group]

    def collect(self) -> tuple[list[int], list[Draft]]:
        """The shards that have landed since the last call, and the drafts that they spoiled."""
        shards, spoiled = list[int](), dict[Draft, None]()
        for shard, step, given in self._sink.landed() if self._sink else ():
            draft = self.drafts[self.shape.owners[shard]]
            if not self.date(draft, step):
                spoiled[draft] = None
                continue
            shards.append(shard)
            draft.missing.remove(shard)
            self.given[shard] = given
            for source, size in given:
                self.used[source] += size
            if not draft.missing:
                self.held[draft.part_group] = step
                del self.drafts[draft.part_group]
        return shards, list(spoiled)

    def have(self, shard: int, own: bytes) -> bytes:
        """Lists the blocks that a donor may skip: those that have landed, or that match `own`."""
        if not self._sink or self.left[shard] == self.shape.sizes[shard]:
            return own
        size = len(LANDED)
        return b"".join(
            LANDED if come else own[at * size : (at + 1) * size] or bytes(size)
            for at, come in enumerate(self._sink.arrived(shard))
        )

    def advance(self, touched: Collection[int] | None = None) -> list[int] | None:
        """Moves to the next step, and returns the part groups to which its update applies.

        Returns None if the update has to wait. `touched` is what it writes, by default everything.
        """
        touched = range(len(self.versions)) if touched is None else touched
        drafts = (draft for part_group, draft in self.drafts.items() if part_group in touched)
        if any(self._earliest(draft) <= self.step for draft in drafts):
            return None
        scope = [part_group for part_group, step in self.held.items() if step <= self.step]
        self.step += 1
        for part_group in touched:
            self.versions[part_group] = self.step
        return scope

    def _earliest(self, draft: Draft) -> int:
        if draft.step is not None:
            return draft.step
        return max(draft.least, self._offered(draft.opener, draft.part_group))

    def _offered(self, donor: str, part_group: int) -> int:
        versions = self.announced.get(donor, UNVERSIONED)
        return versions.of(self.shape.layout, part_group, self.reached.get(donor, 0))

    def _draft(
        self, part_group: int, shards: Collection[int], step: int | None, opener: str
    ) -> Draft:
        least = self.versions[part_group] if step is None else step
        draft = Draft(part_group, next(self._tries), set(shards), least, step, opener)
        self.drafts[part_group] = draft
        self._expect(shards, draft.version)
        return draft

    def _forget(self, shards: Collection[int]) -> None:
        for shard in shards:
            for source, size in self.given.pop(shard, ()):
                self.used[source] -= size

    def _expect(self, shards: Collection[int], version: int) -> None:
        for shard in shards:
            if self._sink:
                self._sink.expect(shard, shard + 1, version)
            else:
                self.left[shard] = self.shape.sizes[shard]
