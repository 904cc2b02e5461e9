"""Batches that are set aside for a worker whose steps are not the group's."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from typing import NamedTuple, TypedDict

from swarmfill.worker.blame import Case, new_case

Run = list[int]
"""The start, size and number of equal batches that lie end to end and have no history."""


class Entry(TypedDict):
    """A lease as the replicated state holds it, which takes little room however long it is."""

    number: int
    first: int
    batches: list[Case | Run]


class Lease(NamedTuple):
    number: int = -1
    """The step at which it began. A worker that has lost one gets a later one."""
    first: int = 0
    """How many of its batches have been settled."""
    cases: tuple[Case, ...] = ()
    """The rest, in order."""

    @classmethod
    def of(cls, entry: Entry) -> Lease:
        return cls(entry["number"], entry["first"], tuple(unpacked(entry["batches"])))

    def entry(self) -> Entry:
        return Entry(number=self.number, first=self.first, batches=packed(self.cases))

    def case(self, serial: int) -> Case | None:
        return self.cases[at] if 0 <= (at := serial - self.first) < len(self.cases) else None


def unpacked(batches: Iterable[Case | Run]) -> Iterator[Case]:
    for each in batches:
        if isinstance(each, list):
            start, size, count = each
            yield from (new_case(at, at + size) for at in range(start, start + size * count, size))
        else:
            yield each


def packed(cases: Iterable[Case]) -> list[Case | Run]:
    batches: list[Case | Run] = []
    for case in cases:
        start, size = case["start"], case["stop"] - case["start"]
        last = batches[-1] if batches else None
        if case != new_case(start, start + size):
            batches.append(case)
        elif isinstance(last, list) and (last[0] + last[1] * last[2], last[1]) == (start, size):
            last[2] += 1
        else:
            batches.append([start, size, 1])
    return batches
