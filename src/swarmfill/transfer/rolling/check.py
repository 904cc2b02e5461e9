"""The last check: every bundle, at one step, against a juror that it did not come from. Pure.

One match is enough, since the donor's copy and the witness's are independent. The jurors share the
work. A bundle that does not match goes to more of them, and to its donors: a donor that agrees
with us is corrupt, and one that does not shows that the fault is here.
"""

from __future__ import annotations

import enum
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from swarmfill.transfer.rolling.ledger import Ledger

_KEPT_STEPS = 64
_BYTES_PER_WITNESS = 1 << 30
"""So much is hashed in about the time that a far juror's answer takes longer than a near one's."""
_LEAST_WITNESSES = 3


class Outlook(enum.Enum):
    READY = enum.auto()
    WAITING = enum.auto()
    PASSED_BY = enum.auto()
    """A witness has left the step without hashing it, so only a later step can be checked."""


class Faults(NamedTuple):
    wrong: set[int]
    corrupt: set[str]
    """Donors that hold the same wrong bytes."""
    own: set[int]
    """Those of the `wrong` that no donor holds as we do."""


class Check:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self.watched: dict[str, set[int]] = {}
        self._roots: dict[int, dict[str, dict[int, bytes]]] = {}
        self._doubted: set[int] = set()
        self._jurors: set[str] = set()
        self._alone = False
        self._uncovered = True

    def assign(self, jurors: Sequence[str], others: Sequence[str], alone: bool) -> None:
        """`jurors` are those that answer, nearest first. `alone`: the group has no second one."""
        sizes, sources = self._ledger.sizes, self._ledger.sources
        self._alone, self._uncovered = alone, False
        before = self.watched
        self.watched = {name: set() for name in (*jurors, *others)}
        near = {*jurors[: max(_LEAST_WITNESSES, sum(sizes) // _BYTES_PER_WITNESS)]}
        load = dict.fromkeys(jurors, 0)
        for bundle in sorted(sources, key=lambda bundle: -sizes[bundle]):
            given = sources[bundle]
            order = sorted(
                jurors,
                key=lambda n: (n in given, bundle not in before.get(n, ()), n not in near, load[n]),
            )
            twice = bundle in self._doubted or (order and order[0] in given)
            chosen = order[: 2 if twice else 1]
            self._uncovered |= not self._suffices({*chosen}, bundle)
            for name in chosen:
                load[name] += sizes[bundle]
            for name in (*chosen, *(given if bundle in self._doubted else ())):
                self.watched.get(name, set()).add(bundle)
        self._jurors = {*jurors}

    def heard(self, name: str, step: int, roots: Mapping[int, bytes]) -> None:
        self._roots.setdefault(step, {}).setdefault(name, {}).update(roots)
        for old in sorted(self._roots)[:-_KEPT_STEPS]:
            del self._roots[old]

    def awaited(self) -> list[str]:
        """The witnesses whose roots of the joiner's step have not all come."""
        heard = self._roots.get(self._ledger.step, {})
        return [name for name, of in self.watched.items() if not of <= heard.get(name, {}).keys()]

    def outlook(self) -> Outlook:
        ledger, awaited = self._ledger, self.awaited()
        if any(ledger.reached.get(name, 0) > ledger.step for name in awaited):
            return Outlook.PASSED_BY
        return Outlook.WAITING if awaited or self._uncovered else Outlook.READY

    def judge(self, ours: Mapping[int, bytes]) -> Faults | None:
        """Once `READY`. None if more witnesses are needed, and `assign` will now name them."""
        heard, sources = self._roots[self._ledger.step], self._ledger.sources
        agreeing = {
            bundle: {name for name, roots in heard.items() if roots.get(bundle) == ours[bundle]}
            for bundle in range(len(self._ledger.sizes))
        }
        wrong = {b for b, names in agreeing.items() if not self._suffices(names & self._jurors, b)}
        if not wrong <= self._doubted:
            self._doubted |= wrong
            return None
        corrupt = {name for bundle in wrong for name in agreeing[bundle] & sources[bundle]}
        # Whether a donor that has gone was corrupt cannot be told.
        known = {bundle for bundle in wrong if sources[bundle] <= self.watched.keys()}
        own = {bundle for bundle in known if len(sources[bundle]) == 1 and not agreeing[bundle]}
        return Faults(wrong, corrupt, own)

    def _suffices(self, jurors: set[str], bundle: int) -> bool:
        independent = jurors - self._ledger.sources[bundle]
        return bool(independent) or len(jurors) >= (1 if self._alone else 2)
