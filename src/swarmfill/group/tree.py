"""Contributions climb, and updates descend, one tree for each region. The roots are the heads.

A tree is a list in heap order, changed as little as possible, because new edges are cold.
Members that cannot be dialled are in no list. Each is attached as a further leaf to one that can.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Iterator, Mapping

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


def attach(
    before: Mapping[str, str], regions: Mapping[str, str], trees: Trees, slow: Collection[str]
) -> dict[str, str]:
    """A parent for each of the members in `regions`, in its own region if possible. With no tree
    at all it has none, and is a head."""
    everyone = [name for names in trees.values() for name in names]
    parents, load = dict.fromkeys(regions, ""), Counter[str]()
    for region, count in Counter(regions.values()).items() if everyone else ():
        near = trees.get(region, everyone)
        fit = dict.fromkeys([name for name in near if name not in slow] or near)
        most = -(-(count + sum(load[name] for name in fit)) // len(fit))
        leaves = (name for name in regions if regions[name] == region)
        for leaf in sorted(leaves, key=lambda name: before.get(name) not in fit):
            parent = before.get(leaf, "")
            if parent not in fit or load[parent] >= most:
                parent = min(fit, key=load.__getitem__)
            parents[leaf] = parent
            load[parent] += 1
    return parents


def _swap(names: list[str], a: int, b: int) -> None:
    names[a], names[b] = names[b], names[a]


class Topology:
    """Looks up a round's trees by name."""

    def __init__(
        self, slots: tuple[str, ...], trees: Trees, fan_out: int, attached: Mapping[str, str] = {}
    ) -> None:
        self.slots, self.trees, self.fan_out, self.attached = slots, trees, fan_out, attached
        self._subtree_masks: dict[str, int] = {}
        self._leaves: dict[str, tuple[str, ...]] = {}
        for leaf, parent in attached.items():
            self._leaves[parent] = (*self._leaves.get(parent, ()), leaf)
        self.rank = {name: rank for rank, name in enumerate(slots)}
        tops = (names[0] for names in trees.values() if names[0] not in attached)
        self.heads = (*tops, *self._leaves.get("", ()))
        self._place = {
            name: (names, position)
            for names in trees.values()
            for position, name in enumerate(names)
        }

    def parent(self, name: str) -> str | None:
        names, position = self._place.get(name, ((), 0))
        return (
            names[(position - 1) // self.fan_out] if position else self.attached.get(name) or None
        )

    def children(self, name: str) -> tuple[str, ...]:
        names, position = self._place.get(name, ((), 0))
        below = names[position * self.fan_out + 1 : (position + 1) * self.fan_out + 1]
        return below + self._leaves.get(name, ())

    def subtree(self, name: str) -> Iterator[str]:
        yield name
        for child in self.children(name):
            yield from self.subtree(child)

    def subtree_mask(self, name: str) -> int:
        if name not in self._subtree_masks:
            self._subtree_masks[name] = sum(map(self.mask, self.subtree(name)))
        return self._subtree_masks[name]

    def mask(self, name: str) -> int:
        return 1 << self.rank[name]
