"""What the rules can tell a starting machine to do next."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from swarmfill.checkpoint.ancestry import Ancestor
from swarmfill.checkpoint.locations import Location
from swarmfill.descent import Dated, Descent, choosing
from swarmfill.ops import looking
from swarmfill.start.choosing import Decision
from swarmfill.start.notes import Note


class Votes(NamedTuple):
    """The holders' votes that one start has asked for, after a handover has ended `run`."""

    run: str
    start: int
    holders: tuple[str, ...]
    """Their addresses."""


@dataclass(frozen=True)
class Start:
    """What a worker needs to know of how its start was decided."""

    members: Sequence[str] = ()
    """Whom its first pull asks, since a neighbor may still be in the run before a handover."""
    calls_found: bool = False
    """Its program has called `found` of its own accord, and may do so at every start."""
    founding_wait_s: float | None = None
    """How long the run that it founds waits for latecomers. None if it waits for all."""
    holders: tuple[str, ...] = ()
    """That run waits for most of these too, since they have spent their votes on it."""
    descent: Descent | None = None
    """Of that run, unless it is from a state of the program's choosing."""
    seen: Sequence[Dated] = ()
    """What the program gives up by such a choice."""
    only_holds: bool = False
    """It has no trainer."""
    word: Path | None = None
    """The file in which a person has told it to found."""
    votes: Votes | None = None
    """Its sidecar returns them, if that run ends with no step."""
    checkpoint: Location | None = None
    """Where its program has said that the run is saved."""
    on_no_run: Callable[[], None] = lambda: None
    """For a join to call whenever no neighbor was in a run. It raises to take the start back."""
    on_founding: Callable[[], None] = lambda: None
    """It is called before anybody can hear of the run that this worker founds."""

    def descent_from(self, ancestor: Ancestor | None) -> Descent:
        if not ancestor:
            return Descent()
        return self.descent or choosing(ancestor, ancestor.step, (*ancestor.beside, *self.seen))


@dataclass(frozen=True, kw_only=True)
class _Action:
    warning: str = ""
    """It is logged, unless the last one was the same."""
    note: Note | None = None
    """It is stored first. If the stored one has changed meanwhile, the rules are asked again."""


@dataclass(frozen=True, kw_only=True)
class Asking(_Action):
    """Pause, ask the others what they hold, and decide again."""

    pause_s: float = 0.0
    is_last: bool = False
    """This machine had the right to found before it began to ask."""
    reason: str = ""
    """What it waits for."""


@dataclass(frozen=True, kw_only=True)
class Look(Asking):
    """Ask without taking part in anything."""

    joins: bool = False
    """It ends as soon as a run answers that this machine should join."""


@dataclass(frozen=True, kw_only=True)
class Listen(Asking):
    """Answer on the port, and ask the neighbors and whoever has called for a run to join."""


@dataclass(frozen=True, kw_only=True)
class Vote(Asking):
    """Ask with this worker's ballot, and give or collect votes."""


@dataclass(frozen=True, kw_only=True)
class Canvass(Asking):
    """Ask the holders that carry a run, and offer to these of them to found the next."""

    offers_to: tuple[str, ...] = ()
    is_ready: bool = False


@dataclass(frozen=True, kw_only=True)
class Wait(Asking):
    """Answer on the worker's port that no state is held here, and ask the closed list."""

    reads: Sequence[str] | None = ()
    """It first lists its saved states, and reads these through. With None, it does neither."""


@dataclass(frozen=True, kw_only=True)
class Claim(Wait):
    """Also tell everybody that this machine is about to restore the run."""

    choice: Decision
    answers: looking.Answers
    """Those that led to the choice."""


class Source(NamedTuple):
    """A holder's copy."""

    name: str
    address: str
    size_bytes: int
    others: tuple[tuple[str, int], ...]
    """The addresses and sizes of further copies, which may give some of its tensors' bytes."""
    nominators: tuple[str, ...]
    """The offer is repeated to these meanwhile."""
    where: str = ""
    """As `AskCopy` has it."""


@dataclass(frozen=True, kw_only=True)
class Load(_Action):
    """Restore a saved state into the program's."""

    file: str | None
    """In this worker's handover folder. None for the job's checkpoint, and empty for nothing."""
    terms: Note
    choice: Decision | None = None
    """If the closed list has chosen that state."""
    source: Source | None = None
    """It is fetched first, and takes the place of `file`."""


@dataclass(frozen=True, kw_only=True)
class Join(_Action):
    start: Start
    reuses: bool = False
    """The program's state holds the handover's copy."""
    trained: bool = False
    """It becomes a member even if its program asks for a standby."""
    spends: bool = False
    """Its note is used up once it has joined."""


@dataclass(frozen=True, kw_only=True)
class Found(_Action):
    start: Start
    terms: Note | None = None
    """The run's step and size, in place of those in the program's call."""
    unused: Note | None = None
    """This worker's note, as it was before the founding used it up."""
    choice: Decision | None = None
    """For `should_restore`."""


@dataclass(frozen=True, kw_only=True)
class Refuse(_Action):
    error: Exception


Action = Join | Vote | Canvass | Claim | Found | Wait | Refuse | Look | Listen | Load


@dataclass(frozen=True, kw_only=True)
class Right:
    """A rule's finding that this machine may found. Only `rules.decide` makes a `Found` of it."""

    look: Look | Vote | Canvass | None
    """What must first show that no run has begun. None if nothing is known of any run."""
    descent: Descent | None = None
    terms: Note | None = None
    is_voted: bool = False
