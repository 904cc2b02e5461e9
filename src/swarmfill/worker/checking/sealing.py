"""Seals each part group of a guarded state: hashes it when it is written, to detect damage
later.
"""

from __future__ import annotations

import time
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple

import xxhash

from swarmfill.roots import Seals
from swarmfill.roots.seals import differing_blocks
from swarmfill.roots.table import root_of_parts
from swarmfill.state.layout import Capture, State
from swarmfill.transfer.division import COMMON, Hashing
from swarmfill.transfer.store import store_of
from swarmfill.worker.checking.blocks import tensors_in
from swarmfill.worker.effects import Damage, Sealed
from swarmfill.worker.joining.pulls import Pulls
from swarmfill.worker.joining.versioning import Versioning


class Remains(NamedTuple):
    """A damaged state, as it was last sealed."""

    step: int
    capture: Capture
    damaged: Callable[[], dict[str, int]]
    """Reads the state, and returns the version of each tensor whose part group fails its seal."""


class Sealing:
    """The seals of a guarded state, which is one that declares exactly what each update writes.

    Such a state has `touches_exactly`, and may bring its own `seals`.
    """

    def __init__(self, state: State, versioning: Versioning, pulls: Pulls) -> None:
        self.seals: Seals = getattr(state, "seals", None) or Seals()
        self._is_own = hasattr(state, "seals")
        self._part_groups = _PartGroups(state, versioning, pulls)
        self._touched: set[int] = set()
        self._overwritten: Remains | None = None
        self.seals.bind(self._part_groups)
        self._put_seals_back: Callable[[], None] = self.seals.clear

    def set_aside(self) -> None:
        self._put_seals_back = self.seals.set_aside()

    def put_back(self, step: int) -> None:
        """The backup from before a load has been put back. It is never sealed anew."""
        self._part_groups.look(step)
        self._touched, self._overwritten = set(), None
        self._put_seals_back()

    def before_load(self) -> None:
        self._overwritten = self.remains()
        self.seals.clear()

    def before_apply(self, touched: frozenset[int] | None) -> None:
        if self.seals.roots:
            written = range(self._part_groups.part_groups()) if touched is None else touched
            self._touched.update(written)
            if not self.seals.fused:
                self.seals.verify({*written} - {COMMON})

    def seal(self, step: int) -> Sealed:
        if not self._part_groups.look(step):
            self.seals.clear()
        touched, self._touched = self._touched, set()
        self.seals.seal(touched)
        self._overwritten = None
        return self._sealed()

    def edited(self, step: int) -> Sealed:
        self._part_groups.look(step)
        self.seals.edit()
        return self._sealed()

    def settle(self) -> tuple[str, ...]:
        """As in `Seals`. Returns the names of the tensors that the program has changed."""
        found = self.seals.settle()
        sealed = self.seals.hashes if found else {}
        changed = ((n, differing_blocks(sealed[n], each)) for n, each in found.items())
        return tuple(name for each in changed for name in self._part_groups.names_in(*each))

    def inspect(self) -> Sealed:
        self.seals.scrub()
        return self._sealed()

    def replaced(self, part_group: int, root: bytes, step: int) -> Sealed:
        self._part_groups.look(step)
        self.seals.replaced(part_group, root)
        return self._sealed()

    def close(self) -> None:
        """A state's own seals stay bound, so that it can still check what it hands out."""
        self._overwritten = None
        if not self._is_own:
            self.seals.bind(None)

    def changed(self) -> tuple[str, ...]:
        """Reads the whole state, and returns the labels of what is not as it was sealed."""
        if self.seals.verify():
            return ()
        labels = tuple(map(self._part_groups.label, sorted(self.seals.unfit)))
        return labels or ("a part",)

    def remains(self, altered: bool = False) -> Remains | None:
        """Returns what is left of a damaged state, or None. A repair may have overwritten some."""
        if not self.seals.roots:
            return self._overwritten
        is_damaged = self.seals.broken or (altered and self.seals.is_altered())
        return self._part_groups.remains(self.seals) if is_damaged else None

    def _sealed(self) -> Sealed:
        roots, broken = self.seals.roots, self.seals.damage()
        root = root_of_parts({**roots, len(roots): b"broken"} if broken else roots)
        groups, edited = self._part_groups, self.seals.edited
        damage = (
            Damage(n, groups.label(n), groups.version(n, edited), seal)
            for n, seal in broken.items()
        )
        return Sealed(root, roots, tuple(damage), bool(edited))


class _PartGroups:
    """The `Source` of the seals. Any thread may scan a part, through the last step's capture."""

    def __init__(self, state: State, versioning: Versioning, pulls: Pulls) -> None:
        self._state, self._versioning, self._pulls = state, versioning, pulls
        self._layout = b""

    def look(self, step: int) -> bool:
        """Takes in the state as it is at this step. False if its layout is new."""
        capture = self._state.capture()
        self._division = division = self._versioning.look(step, capture)
        self._step, self._capture = step, capture
        self._store, known = store_of(capture), division.shape.layout == self._layout
        if not known:
            self._layout = division.shape.layout
            self._homes = {
                division.tensors[place].name: (at, at != COMMON and len(part_group.tensors) == 1)
                for at, part_group in enumerate(division.part_groups)
                for place in part_group.tensors
            }
        return known

    def label(self, part_group: int) -> str:
        names = " or ".join(map(repr, self._division.part_groups[part_group].parts))
        return "the plain values" if part_group == COMMON else f"part {names}"

    def version(self, part_group: int, edited: Collection[int]) -> int:
        """No other copy of this step has what is `edited`, and nor need a file of it."""
        if part_group in edited:
            return self._step + 1
        return self._versioning.at(self._step).of(self._layout, part_group, self._step)

    def names_in(self, part_group: int, blocks: Sequence[int]) -> tuple[str, ...]:
        places = self._division.part_groups[part_group].tensors
        return tensors_in([self._division.tensors[at] for at in places], blocks)

    def remains(self, seals: Seals) -> Remains:
        division, store, step = self._division, self._store, self._step
        sealed, broken, edited = seals.hashes, {*seals.broken}, seals.edited
        versions = {part_group: self.version(part_group, edited) for part_group in sealed}
        salt = self._salt(self._capture)

        def damaged() -> dict[str, int]:
            found = Hashing(division, store, b"", sorted(sealed)).hashes()
            found[COMMON] = salt + found[COMMON]
            broken.update(
                part_group for part_group in sealed if found[part_group] != sealed[part_group]
            )
            return {
                division.tensors[place].name: versions[part_group]
                for part_group in sorted(broken)
                for place in division.part_groups[part_group].tensors
            }

        return Remains(step, self._capture, damaged)

    def now(self) -> float:
        return time.monotonic()

    def part_groups(self) -> int:
        return len(self._division.part_groups)

    def home(self, tensor: str) -> tuple[int, bool]:
        return self._homes[tensor]

    def scan(self, part_groups: Sequence[int]) -> dict[int, bytes]:
        """Returns each part group's block hashes.

        The common group's begin with the hash of the plain values, which its root covers too.
        """
        hashes = (
            Hashing(self._division, self._store, b"", part_groups).hashes() if part_groups else {}
        )
        if COMMON in hashes:
            hashes[COMMON] = self._salt(self._state.capture()) + hashes[COMMON]
        return hashes

    def root(self, hashes: bytes) -> bytes:
        return xxhash.xxh3_128_digest(hashes)

    def known(self, part_group: int) -> bytes | None:
        return self._pulls.hashes.pop(part_group, None)

    def _salt(self, capture: Capture) -> bytes:
        return xxhash.xxh3_128_digest(self._layout + capture.describe().values)
