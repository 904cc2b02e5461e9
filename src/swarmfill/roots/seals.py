"""A worker's check of its own parts: each is hashed when it is written, and again when it is used.

Only `apply` and a declared block may write such a state, so a part that no longer has its seal's
root is damaged, and no other worker has to be asked.
"""

from __future__ import annotations

import threading
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Protocol

COMMON = 0
"""The part group of the plain values. Every step may write it."""
SCRUB_S = 60.0
"""A part group that nothing has read for so long is checked anyway."""
_SCRUB_SHARE = 0.02
_SAVED_UP_S = 1.0
"""A scrub makes up for at most so much time without one."""
_HASH_BYTES = 16


class Source(Protocol):
    """The state, cut into part groups. A part group's hashes are those of its blocks, end to
    end."""

    def now(self) -> float: ...
    def part_groups(self) -> int: ...
    def home(self, tensor: str) -> tuple[int, bool]:
        """Its part group, and whether it is all of that part group."""

    def scan(self, part_groups: Sequence[int]) -> dict[int, bytes]:
        """Their hashes, from the memory as it is now."""

    def root(self, hashes: bytes) -> bytes: ...
    def known(self, part_group: int) -> bytes | None:
        """The hashes by which a pull has verified it, if nothing has written it since."""


class Seals:
    """A state whose own passes hash what they read and write reports that here, and is `fused`.

    `own` names the tensors that no program can reach, if they are not all. The plain values are
    then free, and are only voted on. The other tensors, such as frozen weights, are exposed. While
    the state `is_lent`, the program may put other values in those and take them out again. So one
    that differs is only `altered`, until the program has committed with it: see `settle`.

    `own_values` gives a digest of the plain values that no program can reach. They are sealed too,
    while too few others could outvote a change.
    """

    def __init__(
        self,
        fused: bool = False,
        own: Collection[str] | None = None,
        own_values: Callable[[], bytes] = bytes,
    ) -> None:
        self.fused, self._own_values = fused, own_values
        self._own = None if own is None else frozenset(own)
        self._sealed_values: bytes | None = None
        self.is_lent = False
        self.goes_unchecked: Callable[[int], bool] = lambda _: False
        """Whether no vote would find a flip in the latest update's result for that part group."""
        self.exposed: frozenset[int] = frozenset()
        """The part groups that the program can reach."""
        self._altered: set[int] = set()
        self._edited: set[int] = set()
        """A declared block has changed them, and they keep their old roots until `take_edit`."""
        self._lock = threading.RLock()
        self._source: Source | None = None
        self._roots: dict[int, bytes] = {}
        """It is empty while the state is being loaded."""
        self._hashes: dict[int, bytes] = {}
        self._checked_at: dict[int, float] = {}
        self._scrub_at = self._patrol_at = 0.0
        self._written: dict[int, bytes | None] = {}
        self._broken: set[int] = set()
        self._bad_blocks: dict[int, frozenset[int]] = {}
        """By part group, the blocks that have failed a comparison of all its hashes."""
        self._void: set[int] = set()
        """The broken part groups that an update has written since, whose seals are wrong too."""
        self._unrepaired = False
        """A part group was broken when a pull began, and no load has been completed since."""

    # For the state.

    def takes(self, tensor: str) -> bool:
        """Whether hashes of this tensor alone can be used. If not, `check` it before it changes."""
        with self._lock:
            return bool(self._source and self._roots and self._source.home(tensor)[1])

    def must_repeat(self, tensor: str) -> bool:
        """Whether the state must compute this tensor twice, since nobody else could correct it."""
        with self._lock:
            source = self._source
            return bool(source and self._roots and self.goes_unchecked(source.home(tensor)[0]))

    def check(self, tensor: str, hashes: bytes | None = None, prefix: bool = False) -> bool:
        """Whether the tensor is as it was sealed. Without its blocks' `hashes`, it is read now.

        With `prefix`, they are those of its leading blocks only.
        """
        with self._lock:
            if not (self._source and self._roots):
                return not self._unrepaired
            part_group, alone = self._source.home(tensor)
            if hashes is None or not alone or part_group in self._written:
                return self.verify([part_group])
            if not prefix:
                self._compare(self._source, part_group, hashes)
            elif not self._hashes[part_group].startswith(hashes):
                self._broken.add(part_group)
            return part_group not in self._broken

    def can_check(self, tensor: str) -> bool:
        """Whether it has a seal of its own, which no `apply` has just made void."""
        with self._lock:
            source = self._source if self._roots and self.takes(tensor) else None
            return bool(source and source.home(tensor)[0] not in self._written)

    def wrote(self, tensor: str, hashes: bytes | None = None) -> None:
        """Called inside `apply`, after which the old seal is void. `hashes` save a pass."""
        with self._lock:
            if self._source and self._roots:
                part_group, alone = self._source.home(tensor)
                self._written[part_group] = hashes if alone else None

    @property
    def damaged(self) -> bool:
        """Unlike `broken`, it holds all through a repair, and after one that has failed."""
        return bool(self._broken) or self._unrepaired

    def bad_blocks(self, tensor: str) -> frozenset[int]:
        """Where a `check` of the whole tensor has found damage, even if that has been written over
        since. It is empty if that is not known."""
        with self._lock:
            if not (self._source and self.takes(tensor)):
                return frozenset()
            return self._bad_blocks.get(self._source.home(tensor)[0], frozenset())

    @property
    def is_exposed_damaged(self) -> bool:
        """Whether the damage is in anything but its `own` tensors, and so may have been used."""
        return not self.broken.isdisjoint({COMMON, *self.exposed})

    def is_altered(self) -> bool:
        """Whether other values that were found in the exposed part groups are still there."""
        with self._lock:
            altered = sorted(self._altered - self._broken) if self.is_lent else ()
            return not all(self.verify([each]) for each in altered)

    def settle(self) -> dict[int, bytes]:
        """The program commits, so what is still altered is no passing swap.

        A fault spoils one block, which becomes damage, and is repaired. More than one are the
        program's doing, which no repair may undo in silence. It returns those part groups' hashes.
        """
        if not self._altered:  # No lock is needed, so a commit waits for no scrub.
            return {}
        with self._lock:
            if not (self._source and self.is_altered()):
                return {}
            found = self._source.scan(sorted(self.exposed - self._broken))
            found = {n: each for n, each in found.items() if each != self._hashes[n]}
            if sum(len(differing_blocks(self._hashes[n], each)) for n, each in found.items()) > 1:
                return found
            self._broken.update(found)
            self._altered.clear()
            return {}

    # For the worker.

    def owns(self, tensor: str) -> bool:
        """Whether it was named as the library's `own`, which is checked whenever it is used."""
        return tensor in (self._own or ())

    @property
    def broken(self) -> frozenset[int]:
        """They stay so until they are replaced or loaded, whatever is applied to them."""
        return frozenset(self._broken)

    @property
    def unfit(self) -> frozenset[int]:
        """The part groups that must not be served or saved as they are."""
        return frozenset(self._broken | self._altered)

    def damage(self) -> dict[int, bytes]:
        """The root that each broken part group should have, or nothing if this worker cannot
        know."""
        with self._lock:
            roots = self._roots | self._edited_roots()
            return {n: b"" if n in self._void else roots[n] for n in sorted(self.broken)}

    def replaced(self, part_group: int, root: bytes) -> None:
        """A broken part group has been overwritten. It is sound again if it now has this root."""
        with self._lock:
            source = self._source
            assert source
            if source.root(hashes := source.scan([part_group])[part_group]) == root:
                self._roots[part_group], self._hashes[part_group] = root, hashes
                self._checked_at[part_group] = source.now()
                self._broken.discard(part_group)
                self._altered.discard(part_group)
                self._void.discard(part_group)
                self._bad_blocks.pop(part_group, None)

    @property
    def roots(self) -> dict[int, bytes]:
        with self._lock:
            return dict(sorted(self._roots.items()))

    @property
    def hashes(self) -> dict[int, bytes]:
        with self._lock:
            return dict(self._hashes)

    def bind(self, source: Source | None) -> None:
        """With None, whoever is about to write the state answers for all of it."""
        with self._lock:
            self._source = source
            self.clear()
            self._unrepaired &= source is not None

    def clear(self) -> None:
        """A pull is about to write the state."""
        with self._lock:
            self._unrepaired = self.damaged
            self._roots, self._hashes, self._checked_at = {}, {}, {}
            self._written, self._broken, self._void, self._bad_blocks = {}, set(), set(), {}
            self._altered, self._edited, self._sealed_values = set(), set(), None

    def set_aside(self) -> Callable[[], None]:
        """Goes with a copy of the state. Gives what to call once that copy has been put back, since
        new seals would vouch for any damage that it has."""
        with self._lock:
            sealed = dict(self._roots), dict(self._hashes), dict(self._checked_at)
            broken, void, unrepaired = set(self._broken), set(self._void), self._unrepaired
            edited, values, bad = set(self._edited), self._sealed_values, dict(self._bad_blocks)

        def put_back() -> None:
            with self._lock:
                self._roots, self._hashes, self._checked_at = sealed
                self._written, self._broken, self._unrepaired = {}, broken, unrepaired
                self._void, self._edited, self._sealed_values = void, edited, values
                self._bad_blocks = bad

        return put_back

    def edit(self) -> None:
        """Takes what a declared block has left in the exposed part groups for right.

        The log may hold this step's roots already, so they stay until an update takes the edit.
        """
        with self._lock:
            assert self._source
            for part_group, hashes in self._source.scan(sorted(self.exposed)).items():
                if hashes != self._hashes[part_group]:
                    self._hashes[part_group] = hashes
                    self._edited.add(part_group)
            self._sealed_values = self._sealed_values and self._own_values()
            self._altered.clear()

    @property
    def edited(self) -> frozenset[int]:
        return frozenset(self._edited)

    def take_edit(self) -> None:
        """The update that comes next counts as having written what was edited."""
        with self._lock:
            self._roots |= self._edited_roots()
            self._edited = set()

    def _edited_roots(self) -> dict[int, bytes]:
        source = self._source
        return {n: source.root(self._hashes[n]) for n in self._edited} if source else {}

    def seal(self, touched: Collection[int] = ()) -> None:
        """After an `apply` that may have written these. After a load it seals every part group.

        A `fused` state has checked only what it `wrote`, so the others keep their seals.
        """
        with self._lock:
            source = self._source
            assert source
            touched = {*(() if self.fused else touched), *self._written}
            hashes, self._written = {n: each for n, each in self._written.items() if each}, {}
            if not self._roots:
                touched = range(source.part_groups())
                hashes = {n: known for n in touched if n != COMMON and (known := source.known(n))}
                if self._own is not None:
                    unreachable = {COMMON, *(source.home(name)[0] for name in self._own)}
                    self.exposed = frozenset(touched) - unreachable
            hashes |= source.scan([n for n in sorted({COMMON, *touched}) if n not in hashes])
            for part_group, each in hashes.items():
                self._roots[part_group], self._hashes[part_group] = source.root(each), each
                self._checked_at[part_group] = source.now()
            self._sealed_values = self._own_values() if self.goes_unchecked(COMMON) else None
            self._void |= self.broken & hashes.keys()
            self._unrepaired = False

    def verify(self, part_groups: Iterable[int] | None = None) -> bool:
        """Hashes these, or all of them, and says whether they are as they were sealed."""
        with self._lock:
            if not (self._source and self._roots):
                return not self._unrepaired
            wanted = sorted(self._roots if part_groups is None else {*part_groups})
            sealed = [n for n in wanted if n not in self._written and not self._is_free(n)]
            for part_group, hashes in self._source.scan(sealed).items():
                self._compare(self._source, part_group, hashes)
            values = self._sealed_values if COMMON in wanted else None
            if values is not None and self._own_values() != values:
                self._broken.add(COMMON)
            return self.unfit.isdisjoint(wanted)

    def attested_roots(self) -> dict[int, bytes]:
        """The roots, unless an edit has outdated them."""
        with self._lock:
            return {} if self._edited else self.roots

    def scrub(self) -> None:
        """Checks the common part group, some exposed ones, and at times the stalest other."""
        with self._lock:
            if not ((source := self._source) and self._roots):
                return
            self.verify([COMMON])
            own = self._checked_at.keys() - self.exposed
            began, stalest = source.now(), min(own, key=self._checked_at.__getitem__)
            if began >= max(self._scrub_at, self._checked_at[stalest] + SCRUB_S):
                self.verify([stalest])
                self._scrub_at = began + (source.now() - began) / _SCRUB_SHARE
            self._patrol(source)

    def _patrol(self, source: Source) -> None:
        """Every forward pass reads the exposed ones, so they get their share of time at any age."""
        self._patrol_at = max(self._patrol_at, source.now() - _SAVED_UP_S)
        for part_group in sorted(self.exposed, key=self._checked_at.__getitem__):
            if (began := source.now()) < self._patrol_at:
                break
            self.verify([part_group])
            self._patrol_at += (source.now() - began) / _SCRUB_SHARE

    def check_shard(self, part_group: int, block: int, hashes: bytes) -> bool:
        """Whether a donor's copy, which begins at that block of the part group, is as it was
        sealed."""
        # No lock is needed, since nothing writes the part group.
        sealed = None if self._is_free(part_group) else self._hashes.get(part_group)
        if sealed is not None and not sealed.startswith(hashes, _HASH_BYTES * block):
            self._note_change(part_group)
            return False
        return part_group not in self._broken

    def _is_free(self, part_group: int) -> bool:
        return part_group == COMMON and self._own is not None

    def _compare(self, source: Source, part_group: int, hashes: bytes) -> None:
        self._checked_at[part_group] = source.now()
        if hashes == self._hashes[part_group]:
            self._altered.discard(part_group)
        else:
            found = differing_blocks(self._hashes[part_group], hashes)
            self._bad_blocks[part_group] = frozenset(found).union(
                self._bad_blocks.get(part_group, ())
            )
            self._note_change(part_group)

    def _note_change(self, part_group: int) -> None:
        may_pass = self.is_lent and part_group in self.exposed
        (self._altered if may_pass else self._broken).add(part_group)


def differing_blocks(before: bytes, after: bytes) -> list[int]:
    """Given the hashes of the blocks, end to end."""
    starts = range(0, max(len(before), len(after)), _HASH_BYTES)
    pairs = ((before[at : at + _HASH_BYTES], after[at : at + _HASH_BYTES]) for at in starts)
    return [block for block, (old, new) in enumerate(pairs) if old != new]
