"""The note that a handover leaves beside each worker's copy. It holds that worker's vote.

The worker, its sidecar and an operator's command all change it, and only through `update`.
"""

from __future__ import annotations

import contextlib
import errno
import fcntl
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from swarmfill import shortage
from swarmfill.config import Config
from swarmfill.descent import Descent, OfRun, Origin, are_related, line_of, succeeds
from swarmfill.errors import ConfigError
from swarmfill.group.events import Reduction
from swarmfill.net import address, files
from swarmfill.net.name_rules import keeps_copy

_NOTE, _PROVISIONAL, _LOCK, _SAVED = "handover.json", "draining", "lock", "saved-since"
_ENTERED, _TURN = "entered", "turn"
_TURN_S, _TURN_LOOK_S = 30.0, 0.01
PROVISIONAL = -1
"""The `term` of a note that is written before the run has ended."""
_FORCE_LASTS_S = 3600.0


class Force(msgspec.Struct, frozen=True):
    """An operator's word that this worker is to found without a majority."""

    at_ms: int
    descent: Descent
    """Of the run that it founds."""
    known: dict[str, int]
    """The last generation of each line that the command knew of, and gave up."""
    undoes: bool = False
    """The run had gone on from the handover."""

    def is_fresh(self, now_s: float) -> bool:
        """What was true of the other workers need not stay so. The clock is this machine's."""
        return abs(now_s - self.at_ms / 1000) < _FORCE_LASTS_S

    def covers(self, state: OfRun) -> bool:
        line, generation = line_of(state), state.descent.generation
        return line in self.descent.given_up and generation <= self.known.get(line, generation)


class Note(msgspec.Struct, frozen=True):
    """Other releases read it, so a field may be added with a default, but never changed."""

    file: str
    """Empty if this worker has missed the end, and has the note from another."""
    run: str
    step: int
    founder: str
    addresses: tuple[str, ...]
    size: int
    wait_s: float
    reduction: Reduction
    trained: bool
    """This worker had a rank."""
    pending: bool = True
    """It has yet to enter the next run."""
    length: int | None = None
    prefer: dict[str, str] = {}
    votes: bool = True
    """Its vote counts. Of an even number, the first founder's does not, so no vote is tied."""
    term: int = 0
    """Each change of the founder raises it."""
    forced: bool = False
    voted_for: str = ""
    """It never moves, since that founder may have used the vote. A trainer that has no note is
    named with a label for one start of its process, which alone can return the vote."""
    used: bool = False
    """Some run has gone on, so the vote is over, even if a `force` makes the note pending again."""
    force: Force | None = None
    descent: Descent = Descent()
    electors: tuple[str, ...] = ()
    """Whose votes count. Empty if the run's release gave notes to no others."""
    heirs: tuple[str, ...] | None = None
    """Who can replace a founder that has no copy. None if the run's release did not say."""
    latest: Origin | None = None
    """The last run that this worker has entered since. Until a run that it founds by force has an
    id, this one's stands in."""
    founds: bool = True
    """Its program had called `found`, and may do so at every start."""
    is_carried: bool = False
    """The `electors` are holders, so the run can go on if every trainer loses its disk."""

    def __post_init__(self) -> None:
        bytes.fromhex(self.run)

    @property
    def origin(self) -> Origin:
        return Origin(bytes.fromhex(self.run), self.descent)

    @property
    def mark(self) -> Origin:
        """A line that stands for this handover. Only those who know of it can give it up."""
        return Origin(bytes.fromhex(self.run), Descent(f"h{self.run[:15]}"))

    @property
    def origins(self) -> list[Origin]:
        """All that a person gives up who chooses another state."""
        forced = self.force and Origin(self.origin.run, self.force.descent)
        return [each for each in (self.origin, self.mark, self.latest, forced) if each]

    @property
    def quorum(self) -> int:
        return len(self.electors) // 2 + 1 if self.is_carried else (self.size + 1) // 2

    @property
    def carries(self) -> bool:
        """This worker gives its copy to such a trainer, whether or not it is an elector."""
        return self.is_carried and not self.trained

    @property
    def is_provisional(self) -> bool:
        return self.term == PROVISIONAL

    @property
    def is_open(self) -> bool:
        """The vote may still be won."""
        return self.pending and not self.used

    def is_followed_by(self, other: Note) -> bool:
        """That one is of a later handover."""
        ours, theirs = self.origin, other.origin
        return are_related(ours.run, theirs.run) and bool(succeeds(theirs, ours))

    def naming(self, founder: str, term: int, force: Force | None = None) -> Note:
        named = replace(self, founder=founder, term=term, used=not self.is_open)
        return replace(named, force=force, forced=bool(force), pending=self.is_open or bool(force))

    def unforced(self) -> Note:
        return self.naming(self.founder, self.term)

    def without_vote_for(self, candidacy: str) -> Note:
        return replace(self, voted_for="") if self.voted_for == candidacy else self

    def closed(self) -> Note:
        """The vote is over, which an operator's `force` outlasts."""
        return replace(self, used=True, pending=bool(self.force))

    def spent(self) -> Note:
        return self.unforced().closed()


def folder_of(config: Config, name: str) -> Path | None:
    """Each worker has one of its own, so several may share a `handover_folder`."""
    if not keeps_copy(name, config.handover_folder):
        return None
    return Path(config.handover_folder or "").absolute() / f"worker-{quote(name, safe='')}"


def home_of(config: Config, name: str) -> Path | None:
    """Where a worker records its last run. One that may be in a closed job always has a place.

    Another job may use the same certificate, but then on another port or with no neighbors.
    """
    port = address.parse(config.listen)[1]
    beside = Path(config.credentials).absolute() / f"port-{port}"
    return folder_of(config, name) or (beside if port and config.neighbors else None)


def read(folder: Path) -> Note | None:
    """A provisional note has a file of its own, since its handover may never end."""
    provisional, note = _read(folder / _PROVISIONAL), _read(folder / _NOTE)
    return provisional if provisional and not (note and note.run == provisional.run) else note


def read_final(folder: Path) -> Note | None:
    return _read(folder / _NOTE)


def note_saved(folder: Path | None, is_saved: bool = True) -> None:
    """Whether a checkpoint has followed the folder's copy, which is then no longer the newest."""
    with contextlib.suppress(OSError, ConfigError):  # The save itself has succeeded.
        if folder and not is_saved:
            (folder / _SAVED).unlink()
        elif folder and (note := read_final(folder)) and not has_saved(folder, note):
            files.write(folder / _SAVED, note.run.encode())


def note_run(folder: Path, run: Origin) -> None:
    """What a run has given up must be known even if that run is lost before it has saved."""
    if not run.descent.given_up:
        if (folder / _ENTERED).exists():  # A read-only mount refuses to delete even nothing.
            (folder / _ENTERED).unlink(missing_ok=True)
    elif last_run(folder) != run:
        folder.mkdir(parents=True, exist_ok=True)
        files.write(folder / _ENTERED, msgspec.json.encode(run))


def last_run(folder: Path | None) -> Origin | None:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return (
            msgspec.json.decode((folder / _ENTERED).read_bytes(), type=Origin) if folder else None
        )
    return None


def entered_at_s(folder: Path) -> float:
    """When `last_run` was recorded."""
    return (folder / _ENTERED).stat().st_mtime


def has_saved(folder: Path, note: Note) -> bool:
    """The mark names its handover, since a release that does not know the mark leaves it there."""
    with contextlib.suppress(FileNotFoundError):
        return (folder / _SAVED).read_bytes() == note.run.encode()
    return False


def copied_at_s(folder: Path, note: Note) -> float:
    """When this worker saved its copy, or else when its folder last changed."""
    with contextlib.suppress(OSError):
        return (folder / note.file).stat().st_mtime
    return folder.stat().st_mtime


def shared(config: Config) -> dict[Path, Note]:
    """By folder, the final notes of all workers that share this `handover_folder`."""
    if config.handover_folder is None:
        return {}
    notes = {}
    for folder in sorted(Path(config.handover_folder).absolute().glob("worker-*")):
        with contextlib.suppress(ConfigError):  # Another's damaged note must not stop a recovery.
            if note := _read(folder / _NOTE):
                notes[folder] = note
    return notes


def shared_copy_step(config: Config, run: str) -> int:
    """The step of a copy that this run's handover has left in the `handover_folder`, or -1."""
    notes = ((folder, note) for folder, note in shared(config).items() if note.run == run)
    return max((note.step for folder, note in notes if (folder / note.file).is_file()), default=-1)


def begin(folder: Path, note: Note) -> None:
    """Stores the note of a new handover. One of the same run stays, since it may hold a vote."""
    folder.mkdir(parents=True, exist_ok=True)
    files.sync(folder.parent)
    with _locked(folder):
        old = read(folder)
        if not old or old.run != note.run or (old.is_provisional and old.is_open):
            _write(folder, note)


def update(folder: Path, run: str, change: Callable[[Note], Note]) -> Note | None:
    """Applies `change` to the stored note, durably. None if there is no longer one of that run."""
    if not folder.is_dir():
        return None
    with _locked(folder):
        if not (old := read(folder)) or old.run != run:
            return None
        new = change(old)
        assert old.voted_for in ("", new.voted_for) or ("#" in old.voted_for and not new.voted_for)
        if new != old:
            _write(folder, new)
        return new


def withdraw(folder: Path) -> None:
    """Deletes the provisional note of a handover that did not take place."""
    (folder / _PROVISIONAL).unlink(missing_ok=True)


def _read(path: Path) -> Note | None:
    try:
        note = msgspec.json.decode(shortage.patiently(path.read_bytes), type=Note)
    except FileNotFoundError:
        return None
    except OSError as error:
        if shortage.is_shortage(error):
            raise
        raise ConfigError(
            f"Cannot read {path}: {error.strerror}. It holds this worker's vote, so mend that, "
            "and do not delete it."
        ) from None
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise ConfigError(
            f"{path} is damaged: {error}. Move {path.parent} away, and this worker joins as usual."
        ) from None
    if note.forced and note.pending and not note.force:  # An older note has only the flag.
        line = line_of(note.origin)
        descent = Descent(f"{note.term:016x}"[-16:], 0, (line,))
        return replace(note, force=Force(note.term, descent, {line: note.descent.generation}))
    return note


def _write(folder: Path, note: Note) -> None:
    for draft in (*folder.glob(f".{_NOTE}.*"), *folder.glob(f".{_PROVISIONAL}.*")):
        draft.unlink(missing_ok=True)  # Its writer was killed.
    text = msgspec.json.format(msgspec.json.encode(note))
    files.write(folder / (_PROVISIONAL if note.is_provisional else _NOTE), text)
    if not note.is_provisional:
        withdraw(folder)


@contextlib.contextmanager
def _locked(folder: Path) -> Iterator[None]:
    descriptor = os.open(folder / _LOCK, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW)
    try:
        with contextlib.suppress(PermissionError):  # Root may make it for a service.
            os.fchmod(descriptor, 0o666)
        turn: contextlib.AbstractContextManager[None] = contextlib.nullcontext()
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        except OSError as error:  # Some cluster file systems have no locks.
            if error.errno not in (errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP):
                raise
            turn = _turn(folder / _TURN)
        with turn:
            yield
    finally:
        with contextlib.suppress(OSError):  # A fork would hold it on.
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


@contextlib.contextmanager
def _turn(mark: Path) -> Iterator[None]:
    """Making a folder is atomic everywhere. One that stays unchanged is a killed writer's."""
    seen, since = None, 0.0
    while True:
        with contextlib.suppress(FileExistsError):
            mark.mkdir()
            break
        with contextlib.suppress(FileNotFoundError):
            if seen != (made := mark.stat().st_mtime_ns):
                seen, since = made, time.monotonic()
            elif time.monotonic() - since > _TURN_S:
                mark.rmdir()
        time.sleep(_TURN_LOOK_S)
    try:
        yield
    finally:
        with contextlib.suppress(FileNotFoundError):
            mark.rmdir()
