"""The names that a run no longer accepts.

Each entry is signed by itself and never withdrawn, so lists merge by union: no order of arrival,
and no stale copy, can bring a revoked worker back.
"""

from __future__ import annotations

import contextlib
import hashlib
import logging
import threading
from collections import Counter
from collections.abc import Callable, Container, Iterable, Sequence
from pathlib import Path

import msgspec

from swarmfill import shortage
from swarmfill.errors import CredentialsError
from swarmfill.net import files, frames
from swarmfill.net.name_rules import is_instance, pool_of

log = logging.getLogger(__name__)

REVOKED_FILE = "revoked.json"
MAX_ENTRIES = 10_000


class Revocation(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    """A worker's full name, a pool's for all of its instances, or `lab/` for a whole lab."""
    signature: bytes
    signer: str = ""
    """The certificate of the lab that signed, in PEM. Empty for the run's authority."""


restored: set[Revocation] = set()
"""Those in the checkpoints that this process has restored, for the workers that it starts next.

`restore` has no credentials to check them against, so each worker takes only those of its own run.
"""


class Revoked(CredentialsError):
    def __init__(self, name: str, entry: Revocation) -> None:
        super().__init__(name, entry)
        self.name, self.entry = name, entry

    def __str__(self) -> str:
        if is_instance(self.entry.name):
            return f"The instance {self.name} has been revoked. A new start is a new instance."
        if self.entry.name == pool_of(self.name) != self.name:
            return (
                f"The pool of {self.name} has been revoked. "
                "Ask the run's operator for one under a new name."
            )
        return (
            f"The certificate of {self.name} has been revoked. "
            "Ask the run's operator for one under a new name."
        )


def covers(revoked: Container[str], name: str) -> bool:
    return _covering(revoked, name) is not None


def _covering(revoked: Container[str], name: str) -> str | None:
    lab, slash, _ = name.partition("/")
    return next((each for each in (name, pool_of(name), lab + slash) if each in revoked), None)


def read(path: Path) -> list[Revocation]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[Revocation])
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise CredentialsError(f"{path} is not a list of revocations: {error}.") from None


_BySigner = dict[str, list[tuple[str, bytes]]]
_BY_SIGNER = msgspec.msgpack.Decoder(_BySigner)


def pack(entries: Iterable[Revocation]) -> bytes:
    """For a link. A lab's certificate is most of an entry, so it is sent only once."""
    by_signer: _BySigner = {}
    for entry in entries:
        by_signer.setdefault(entry.signer, []).append((entry.name, entry.signature))
    return msgspec.msgpack.encode(by_signer)


def unpack(packed: bytes) -> list[Revocation]:
    """Raises `ProtocolError`."""
    by_signer = frames.decode(_BY_SIGNER, packed)
    return [Revocation(*each, signer) for signer, own in by_signer.items() for each in own]


def _require_few(entries: Iterable[Revocation]) -> None:
    """The labs' entries are counted apart, or a lab could fill the list to escape its own."""
    if any(count > MAX_ENTRIES for count in Counter(bool(x.signer) for x in entries).values()):
        raise CredentialsError(
            f"A run holds at most {MAX_ENTRIES:,} revocations by its authority and as many by labs."
        )


class Revocations:
    """The list beside a run's certificate, less what an earlier run has left in it."""

    def __init__(self, run_path: Path, run_pem: bytes | None = None) -> None:
        """With `run_pem`, entries are judged by that authority, whatever becomes of its file."""
        self._run, self.path = (run_path, run_pem), run_path.with_name(REVOKED_FILE)
        self._entries: dict[str, Revocation] = {}
        self._learning, self._saving, self._is_unsaved = threading.Lock(), threading.Lock(), False
        self.on_added: Callable[[Revocation], object] = bool
        """From any thread."""
        self._read_at_ns = 0
        self.reread()

    def reread(self) -> None:
        """Takes in what another process has saved, as a sidecar does for its trainer."""
        with contextlib.suppress(FileNotFoundError):
            if (changed_at_ns := self.path.stat().st_mtime_ns) != self._read_at_ns:
                last_ns, self._read_at_ns = self._read_at_ns, changed_at_ns
                try:
                    listed = self.unknown(read(self.path))
                    self.add(signed := self.signed(listed))
                except OSError as error:
                    if shortage.is_shortage(error):  # The next call reads it.
                        self._read_at_ns = last_ns
                    raise
                if foreign := len(listed) - len(signed):
                    log.warning("Ignored %d entries of another run in %s.", foreign, self.path)

    @property
    def entries(self) -> list[Revocation]:
        return [entry for _, entry in sorted(self._entries.items())]

    @property
    def count(self) -> int:
        return len(self._entries)

    def since(self, count: int) -> list[Revocation]:
        """Those that have come since there were so many."""
        return [*self._entries.values()][count:]

    @property
    def digest(self) -> bytes:
        return hashlib.sha256("\n".join(sorted(self._entries)).encode()).digest()[:16]

    def covers(self, name: str) -> bool:
        return covers(self._entries, name)

    def find(self, name: str) -> Revocation | None:
        """The entry that covers a name."""
        return self._entries.get(_covering(self._entries, name) or "")

    def unknown(self, entries: Iterable[Revocation]) -> list[Revocation]:
        return [entry for entry in entries if entry.name not in self._entries]

    def add(self, verified: Iterable[Revocation]) -> None:
        news = {entry.name: entry for entry in self.unknown(verified)}
        _require_few([*self._entries.values(), *news.values()])
        self._entries.update(news)
        for entry in news.values():
            self.on_added(entry)

    def signed(self, entries: Sequence[Revocation]) -> list[Revocation]:
        """Those that this run has signed. Each stands alone, so a foreign one spoils no other."""
        if not entries:
            return []
        from swarmfill.net import signatures  # Slow to import, and most workers never need it.

        run, found = signatures.read_chain(*self._run)[0], []
        for entry in entries:
            try:
                signatures.verify_revocation(run, entry.name, entry.signature, entry.signer)
                found.append(entry)
            except CredentialsError as error:
                log.info("%s", error)
        return found

    def learn(self, entries: Iterable[Revocation]) -> list[Revocation]:
        """Takes and returns the new entries that this run has signed. Others' are passed over."""
        with self._learning:  # Several links may bring the same ones at once.
            _require_few(unknown := self.unknown(entries))
            if news := self.signed(unknown):
                self.add(news)
                self._is_unsaved = True
            return news

    def save_learned(self) -> None:
        with self._saving:  # A caller may end its process next, so it waits for another's save.
            with self._learning:
                is_due, self._is_unsaved = self._is_unsaved, False
            if is_due:
                self.try_to_save()

    def adopt(self, entries: Iterable[Revocation]) -> None:
        self.learn(entries)
        self.save_learned()

    def try_to_save(self) -> None:
        try:
            self.save()
        except OSError as error:
            log.warning("After a restart, revocations must be learned again: %s", error)

    def save(self) -> None:
        with contextlib.suppress(CredentialsError):  # A damaged list is replaced.
            self.reread()  # Another process may share the folder.
        files.write(self.path, msgspec.json.format(msgspec.json.encode(self.entries)) + b"\n")
