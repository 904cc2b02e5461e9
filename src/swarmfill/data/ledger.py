"""All leases together, so that a step opens only the accounts with which something is happening.

The state has each lease's spans as text, which changes when it is renewed. What moves in every
sync is in two tables, with a row for each lease. See journal/plain-notes.md.
"""

from __future__ import annotations

import binascii
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from swarmfill.data.leases import Account
from swarmfill.data.quarantine import is_watched
from swarmfill.data.spans import Span

_ROW, _LAG, _SHORT_LAG = np.dtype("<i8"), np.dtype("<i4"), np.dtype("<i2")
_SHORT = "!"
"""Begins a table of short lags, which is the usual kind. Base 64 has no such character."""
_ROW_CHARACTERS = 32
"""Three numbers in base 64."""
_encode, _decode = msgspec.json.Encoder().encode, msgspec.json.Decoder(list[Span]).decode


def none() -> dict[str, Any]:
    """A state's values while nobody has a lease."""
    return {
        "leases": {},  # By worker, its spans as text. Used ones stay until it is next opened.
        "reached": "",  # For each, its number, and how many batches were reported and lent.
        "carried": "",  # For each and each part, how far that is behind the reports.
        "lent": 0,  # How many samples are in leases, and not reported.
    }


def one(state: Mapping[str, Any], name: str) -> Account:
    """That worker's account, but for what its parts have carried."""
    at = list(state["leases"]).index(name) * _ROW_CHARACTERS
    number, first, end = _array(state["reached"][at : at + _ROW_CHARACTERS], _ROW).tolist()
    return Account(number, first, end, _decode(state["leases"][name]))


def unused(state: Mapping[str, Any]) -> Iterator[Span]:
    """The batches that must be dealt again if all leases end."""
    for account in Ledger(state).values() if state["leases"] else ():
        yield from (*account.uncarried(), *account.ahead())


class Ledger(Mapping[str, Account]):
    """Looking an account up opens it. It can then be changed, until `close`."""

    def __init__(self, state: Mapping[str, Any]) -> None:
        self._texts: dict[str, str] = dict(state["leases"])
        self._rows = {name: row for row, name in enumerate(self._texts)}
        """A new account has none yet."""
        table = _array(state["reached"], _ROW).reshape(-1, 3)
        self._numbers, self._firsts, self._ends = table.T.tolist()
        kind = _SHORT_LAG if (text := state["carried"]).startswith(_SHORT) else _LAG
        lags = _array(text.removeprefix(_SHORT), kind).reshape(len(table), -1 if text else 0)
        self._streams: list[bool] = (lags != np.iinfo(kind).min).any(axis=1).tolist()
        """The others' rows hold the least number, and are never read."""
        self._carried = table[:, 1:2] - lags
        self._open: dict[str, Account] = {}
        self._plain: dict[str, bytes] = {}
        """Each account's spans that are not watched: their starts, sizes, counts and serials."""
        self._noted: dict[str, list[Span]] = {}
        for name, text in self._texts.items():
            self._index(name, _decode(text))
        self._saved = {key: state[key] for key in ("leases", "reached", "carried")}

    def is_of(self, state: Mapping[str, Any]) -> bool:
        """Whether the state is still as this was read or closed."""
        is_same = all(state[key] == each for key, each in self._saved.items())
        return is_same and list(state["leases"]) == list(self._texts)

    def __len__(self) -> int:
        return len(self._texts)

    def __iter__(self) -> Iterator[str]:
        return iter(self._texts)

    def __contains__(self, name: object) -> bool:
        return name in self._texts

    def __getitem__(self, name: str) -> Account:
        if not (account := self._open.get(name)):
            row = self._rows[name]
            carried = self._carried[row].tolist() if self._streams[row] else []
            terms = self._numbers[row], self._firsts[row], self._ends[row]
            account = self._open[name] = Account(*terms, _decode(self._texts[name]), carried)
            account.forget_used()
        return account

    def add(self, name: str, account: Account) -> None:
        self._texts[name], self._open[name] = "", account

    def pop(self, name: str) -> Account:
        account = self[name]
        for each in self._texts, self._open, self._rows, self._plain, self._noted:
            each.pop(name, None)
        return account

    def holds_suspects(self, name: str) -> bool:
        """Whether it has yet to report a batch that has lost a worker."""
        return any(span.record.lost for span in self[name].ahead())

    # These open no account that they need not.

    def counts_ahead(self) -> dict[str, int]:
        """How many batches each has yet to report."""
        firsts, ends = self._firsts, self._ends
        found = {name: ends[row] - firsts[row] for name, row in self._rows.items()}
        return found | {name: each.end - each.first for name, each in self._open.items()}

    @property
    def is_streaming(self) -> bool:
        is_open_one = any(each.carried for each in self._open.values())
        return is_open_one or any(self._streams[row] for row in self._rows.values())

    def far_behind(self, most: int) -> set[str]:
        """Those for which `Account.unsent` is more than that."""
        rows = set(np.flatnonzero(np.array(self._firsts) - self._used() > most).tolist())
        names = [name for name, row in self._rows.items() if row in rows] if rows else []
        return {name for name in (*names, *self._open) if self[name].unsent() > most}

    def watched(self) -> dict[str, list[Span]]:
        """Those spans, by account and in order."""
        if not (self._noted or any(_watched(each.spans) for each in self._open.values())):
            return {}
        used = self._used().tolist()
        for name, noted in self._noted.items():
            if noted[0].serial < used[self._rows[name]]:
                self[name].forget_used()
        opened = {name: _watched(each.spans) for name, each in self._open.items()}
        found = self._noted | opened
        return {name: found[name] for name in self._texts if found.get(name)}

    def advance(self, name: str, number: int, reached: int, streams: bool) -> bool | None:
        """Takes a report of batches that were all trained on, and says whether it had any.

        It gives None, and does nothing, if that is for the `Account` to do.
        """
        row = self._rows.get(name)
        if row is None or name in self._open or self._numbers[row] != number:
            return None
        first, reached = self._firsts[row], min(reached, self._ends[row])
        if self._streams[row] != streams:
            return None
        for span in self._noted.get(name, ()):
            if span.serial < reached and first < span.serial + span.count:
                return None
        self._firsts[row] = max(first, reached)
        return bool(reached > first)

    def carry(self, part: int, names: Sequence[str], offered: Mapping[str, int]) -> None:
        """`Account.carry` for accounts that were just advanced, each of which had an offer."""
        if names:
            rows, counts = [self._rows[name] for name in names], [offered[name] for name in names]
            self._carried[rows, part] = np.maximum(self._carried[rows, part], counts)

    def close(self) -> tuple[dict[str, Any], NDArray[np.int64]]:
        """Gives the state's values, and where the unused spans start that are not watched."""
        if len(self._rows) != len(self._numbers) or len(self._rows) != len(self._texts):
            self._renumber()
        for name, account in self._open.items():
            self._write(name, account)
        self._open = {}
        if not self._texts:
            self._saved = none()
            return none(), np.empty(0, np.int64)
        table = np.array([self._numbers, self._firsts, self._ends], _ROW).T
        carried = self._lags(table[:, 1:2]) if any(self._streams) else ""
        self._saved = {"leases": dict(self._texts), "reached": _text(table), "carried": carried}
        plain = [self._plain[name] for name in self._texts]
        starts, sizes, counts, serials = np.frombuffer(b"".join(plain), _ROW).reshape(-1, 4).T
        lengths = np.array(list(map(len, plain))) // (4 * _ROW.itemsize)
        used, reported = (
            np.minimum(np.maximum(np.repeat(each, lengths) - serials, 0), counts)
            for each in (self._used(), table[:, 1])
        )
        lent = int(sizes @ (counts - reported))
        for name, noted in self._noted.items():
            first = self._firsts[self._rows[name]]
            for span in noted:
                if (ahead := span.serial + span.count - first) > 0:
                    lent += span.size * min(ahead, span.count)
        values = self._saved | {"leases": dict(self._texts), "lent": lent}
        return values, (starts + used * sizes)[used < counts]

    def _lags(self, firsts: NDArray[np.int64]) -> str:
        lags, others = (firsts - self._carried).astype(_LAG), np.logical_not(self._streams)
        lags[others] = 0
        if is_short := max(lags.max(), -lags.min()) <= np.iinfo(_SHORT_LAG).max:
            lags = lags.astype(_SHORT_LAG)
        lags[others] = np.iinfo(lags.dtype).min
        return _SHORT * bool(is_short) + _text(lags)

    def _used(self) -> NDArray[np.int64]:
        """By row, how many batches every part has got."""
        least = self._carried.min(axis=1, initial=np.iinfo(_ROW).max)
        return np.where(self._streams, least, np.array(self._firsts, _ROW))

    def _renumber(self) -> None:
        """Each new account gets a copy of a spare row."""
        old = [self._rows.get(name, -1) for name in self._texts]
        self._rows = {name: row for row, name in enumerate(self._texts)}
        for column in self._numbers, self._firsts, self._ends, self._streams:
            column[:] = map([*column, False].__getitem__, old)
        self._carried = np.pad(self._carried, ((0, 1), (0, 0)))[old]

    def _write(self, name: str, account: Account) -> None:
        row, parts = self._rows[name], len(account.carried)
        self._numbers[row], self._firsts[row] = account.number, account.first
        self._ends[row], self._streams[row] = account.end, bool(parts)
        if parts:
            if parts != self._carried.shape[1]:  # No lease outlasts a change of the parts.
                self._carried = np.zeros((len(self._rows), parts), _ROW)
            self._carried[row] = account.carried
        self._texts[name] = _encode(account.spans).decode()
        self._index(name, account.spans)

    def _index(self, name: str, spans: Sequence[Span]) -> None:
        if watched := _watched(spans):
            self._noted[name], spans = watched, [span for span in spans if not is_watched(span)]
        else:
            self._noted.pop(name, None)
        plain = [n for s in spans for n in (s.start, s.size, s.count, s.serial)]
        self._plain[name] = np.array(plain, _ROW).tobytes()


def _watched(spans: Sequence[Span]) -> list[Span]:
    return [span for span in spans if span.noted and is_watched(span)]


def _text(table: NDArray[Any]) -> str:
    return binascii.b2a_base64(table.tobytes(), newline=False).decode()


def _array(text: str, dtype: np.dtype[Any]) -> NDArray[Any]:
    return np.frombuffer(binascii.a2b_base64(text), dtype)
