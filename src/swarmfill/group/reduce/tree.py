"""Contributions climb, and updates descend, one tree for each region. The roots are the heads.

A tree is a list in heap order, changed as little as possible, because new edges are cold.
"""

from __future__ import annotations

from collections.abc import Iterator, Mapping

FAN_OUT = 8
_BULK_FAN_OUT = 3
MAX_TREES = 8
"""Further regions share trees, which bounds the proposer's fan-out."""

Trees = dict[str, tuple[str, ...]]


def fan_out_for(update_bytes: int, before: int) -> int:
    """A parent holds and encrypts a copy for each child, which for large updates outweighs depth.

    Between the two sizes nothing changes, so that a size that wavers moves no edge.
    """
    if update_bytes > 4 << 20:
        return _BULK_FAN_OUT
    return FAN_OUT if update_bytes < 2 << 20 else before


def refill(trees: Trees, regions: Mapping[str, str]) -> Trees:
    """Trees of exactly the members in `regions`. The last leaf fills a hole."""
    grown: dict[str, list[str]] = {}
    for region, names in trees.items():
        kept = list(names)
        for position in reversed(range(len(kept))):
            if kept[position] not in regions:
                kept[position] = kept[-1]
                kept.pop()
        if kept:
            grown[region] = kept
    placed = {name for names in grown.values() for name in names}
    for name, region in regions.items():
        if name not in placed:
            if region not in grown and len(grown) >= MAX_TREES:
                region = min(grown, key=lambda other: len(grown[other]))
            grown.setdefault(region, []).append(name)
    return {region: tuple(names) for region, names in grown.items()}


def promote(
    trees: Trees, proposer: str, voters: tuple[str, ...], slow: tuple[str, ...], fan_out: int
) -> Trees:
    """Heads are the senior voters, whose links have had time to warm. Slow members are leaves."""
    arranged, seniority = {}, {name: place - len(voters) for place, name in enumerate(voters)}
    for region, before in trees.items():
        names = list(before)
        inner = (len(names) + fan_out - 2) // fan_out
        for position in range(inner if slow else 0):
            if names[position] in slow:
                leaves = (leaf for leaf in range(inner, len(names)) if names[leaf] not in slow)
                _swap(names, position, next(leaves, position))
        head = min(names, key=lambda name: (name != proposer, name in slow, seniority.get(name, 0)))
        _swap(names, 0, names.index(head))
        arranged[region] = tuple(names)
    return trees if arranged == trees else arranged


def _swap(names: list[str], a: int, b: int) -> None:
    names[a], names[b] = names[b], names[a]


class Topology:
    """Looks up a round's trees by name."""

    def __init__(self, slots: tuple[str, ...], trees: Trees, fan_out: int) -> None:
        self.slots, self.trees, self.fan_out = slots, trees, fan_out
        self.rank = {name: rank for rank, name in enumerate(slots)}
        self.heads = tuple(names[0] for names in trees.values())
        self._place = {
            name: (names, position)
            for names in trees.values()
            for position, name in enumerate(names)
        }

    def parent(self, name: str) -> str | None:
        names, position = self._place.get(name, ((), 0))
        return names[(position - 1) // self.fan_out] if position else None

    def children(self, name: str) -> tuple[str, ...]:
        names, position = self._place.get(name, ((), 0))
        return names[position * self.fan_out + 1 : (position + 1) * self.fan_out + 1]

    def subtree(self, name: str) -> Iterator[str]:
        yield name
        for child in self.children(name):
            yield from self.subtree(child)

    def mask(self, name: str) -> int:
        return 1 << self.rank[name]
