"""The roots that the log holds, with the workers that computed them. Pure."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Annotated

import msgspec
import xxhash

MAX_AUTHORS = 3
MAX_PARTS = 1 << 16

Root = Annotated[bytes, msgspec.Meta(max_length=256)]
Authors = Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_AUTHORS)]
PartRoots = Annotated[dict[int, Root], msgspec.Meta(max_length=MAX_PARTS)]
"""By the index of a part group, which is one part or several small ones."""


def root_of_parts(roots: Mapping[int, bytes]) -> bytes:
    """The root of a state that is sealed part by part."""
    return xxhash.xxh3_128_digest(b"".join(roots[part] for part in sorted(roots)))


class Logged(msgspec.Struct, frozen=True, array_like=True):
    since: int
    """The first step at which the part was logged with this root."""
    root: Root
    by: Authors


class Table(msgspec.Struct, frozen=True, array_like=True):
    """The state at the last step whose root was logged."""

    step: int = -1
    root: Root = b""
    by: Authors = ()
    parts: Annotated[dict[int, Logged], msgspec.Meta(max_length=MAX_PARTS)] = {}
    """Empty unless the run's state is sealed part by part."""

    def after(self, step: int, root: bytes, by: tuple[str, ...], parts: PartRoots) -> Table:
        """`parts` need only hold the roots that have changed."""
        changed = {part: Logged(step, each, by) for part, each in self.news(parts).items()}
        return Table(step, root, by, self.parts | changed if changed else self.parts)

    def news(self, roots: Mapping[int, bytes]) -> dict[int, bytes]:
        """Those of `roots` that it does not hold."""
        known = self.parts
        return {n: root for n, root in roots.items() if n not in known or known[n].root != root}

    def root_at(self, part: int, step: int) -> bytes | None:
        logged = self.parts.get(part)
        return logged.root if logged and logged.since <= step <= self.step else None

    def differing(self, step: int, roots: Mapping[int, bytes]) -> set[int] | None:
        """The parts in which a whole state of `step` is wrong. None if the log cannot say."""
        if step != self.step or not self.parts or roots.keys() != self.parts.keys():
            return None
        return {*self.news(roots)}
