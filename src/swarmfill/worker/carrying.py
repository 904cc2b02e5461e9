"""Which parts of the model each batch has reached, when the parts sync one at a time.

A batch is used once every part has carried it. If its worker's lease ends before that, it is dealt
again, and then counts only in the parts that lack it. All of this is in the sampler's state.
"""

from __future__ import annotations

import bisect
import operator
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, TypedDict

from swarmfill.worker.blame import Case, new_case

_START = operator.itemgetter(0)


class Stretch(TypedDict):
    """Equal batches that lie end to end, and that a worker has trained on in turn."""

    serial: int
    """The first one's place in the lease."""
    start: int
    size: int
    count: int
    before: str
    """The parts that had carried them under earlier leases, as a mask in hexadecimal."""
    history: dict[str, Any]
    """What a batch keeps of its `Case`, should it be dealt again."""


class Debt(TypedDict):
    """One worker's batches that some part has yet to carry."""

    carried: list[int]
    """For each part, how many batches of the lease its last offer held."""
    stretches: list[Stretch]


class Ledger:
    """`state` is a sampler's. Its `owed` has each worker's `Debt`.

    Its `partial` has the start, stop and mask of each batch that is to be trained on again, in
    order. They go by position, so they still hold once a batch has been cut in pieces.
    """

    def __init__(self, state: dict[str, Any]) -> None:
        self._state = state

    def starts(self) -> Iterator[int]:
        """The first position of each stretch that is owed."""
        debts: Iterable[Debt] = self._state["owed"].values()
        return (each["start"] for debt in debts for each in debt["stretches"])

    def owed_by(self, name: str) -> int:
        debt = self._state["owed"].get(name)
        return sum(each["count"] for each in debt["stretches"]) if debt else 0

    def carried(self, case: Case) -> int:
        """The mask of the parts in which this batch must not count again."""
        at = self._find(case)
        return 0 if at is None else int(self._state["partial"][at][2], 16)

    def record(self, name: str, trained: Mapping[int, Case], parts: int) -> None:
        """The worker has trained on these batches, which go by their places in its lease."""
        if name not in self._state["owed"]:
            self._state["owed"][name] = Debt(carried=[0] * parts, stretches=[])
        stretches = self._state["owed"][name]["stretches"]
        for serial, case in trained.items():
            start, size = case["start"], case["stop"] - case["start"]
            kept: Any = {key: case[key] for key in ("without", "doubts", "workers", "held")}
            history = {key: value for key, value in kept.items() if value}
            before = self._take_mask(case)
            new = Stretch(
                serial=serial, start=start, size=size, count=1, before=before, history=history
            )
            if stretches and _after(stretches[-1], stretches[-1]["count"], 1) == new:
                stretches[-1]["count"] += 1
            else:
                stretches.append(new)

    def carry(self, name: str, part: int, reached: int) -> None:
        """The group has applied an offer that held so many batches of the worker's lease."""
        if not (debt := self._state["owed"].get(name)):
            return
        debt["carried"][part] = reached
        while stretches := debt["stretches"]:
            first, before = stretches[0], int(stretches[0]["before"], 16)
            everywhere = min(n for at, n in enumerate(debt["carried"]) if not before >> at & 1)
            if (count := max(everywhere - first["serial"], 0)) < first["count"]:
                stretches[0] = _after(first, count, first["count"] - count)
                return
            del stretches[0]

    def recall(self, name: str) -> list[Case]:
        """The worker's lease ends. Gives the batches that must be dealt again."""
        debt: Debt | None = self._state["owed"].pop(name, None)
        if not debt:
            return []
        cases, masks, whole = [], [], (1 << len(debt["carried"])) - 1
        for stretch in debt["stretches"]:
            for each in (_after(stretch, count, 1) for count in range(stretch["count"])):
                since = (1 << at for at, n in enumerate(debt["carried"]) if each["serial"] < n)
                if (mask := int(each["before"], 16) | sum(since)) != whole:
                    case: Any = new_case(each["start"], each["start"] + each["size"])
                    case |= each["history"]
                    cases.append(case)
                    masks += [[case["start"], case["stop"], f"{mask:x}"]] * bool(mask)
        self._state["partial"] = _joined(sorted([*self._state["partial"], *masks]))
        return cases

    def forget_before(self, position: int) -> None:
        """No batch before it is open, so any that is still listed has been given up."""
        partial = self._state["partial"]
        del partial[: bisect.bisect(partial, position, key=operator.itemgetter(1))]

    def _find(self, case: Case) -> int | None:
        partial = self._state["partial"]
        at = bisect.bisect(partial, case["start"], key=_START) - 1
        return at if at >= 0 and case["start"] < partial[at][1] else None

    def _take_mask(self, case: Case) -> str:
        if (at := self._find(case)) is None:
            return "0"
        start, stop, mask = self._state["partial"][at]
        rests = (start, case["start"]), (case["stop"], stop)
        self._state["partial"][at : at + 1] = [[a, b, mask] for a, b in rests if a < b]
        return str(mask)


def _after(stretch: Stretch, skipped: int, count: int) -> Stretch:
    """So many batches, from `skipped` past its first."""
    serial, start = stretch["serial"] + skipped, stretch["start"] + skipped * stretch["size"]
    return {**stretch, "serial": serial, "start": start, "count": count}


def _joined(partial: Iterable[list[Any]]) -> list[list[Any]]:
    """Neighbors with one mask become one, since a restore lists every batch that was owed."""
    joined: list[list[Any]] = []
    for start, stop, mask in partial:
        if joined and joined[-1][1:] == [start, mask]:
            joined[-1][1] = stop
        else:
            joined.append([start, stop, mask])
    return joined
