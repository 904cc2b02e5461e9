"""All that a starting machine knows. The rules read nothing else."""

from __future__ import annotations

import enum
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from swarmfill.checkpoint.ancestry import Ancestor
from swarmfill.descent import Dated, Origin
from swarmfill.group.node.status import GroupStatus
from swarmfill.ops import looking, wire
from swarmfill.start.actions import Asking, Join, Load
from swarmfill.start.choosing import Decision
from swarmfill.start.notes import Force, Note
from swarmfill.start.voting import Voter


class Asks(enum.Enum):
    SHOULD_RESTORE = enum.auto()
    SHOULD_FOUND = enum.auto()
    ENTER = enum.auto()
    """`found`, `join` or `standby`."""


class Call(NamedTuple):
    """What the program has called, and what an earlier call of the same start has settled."""

    asks: Asks = Asks.ENTER
    step: int | None = None
    """If it has called `found`."""
    can_found: bool = True
    """False for a holder."""
    is_closed: bool = False
    """Every machine that can hold the state is among the neighbors."""
    choice: Decision | None = None
    """That list has chosen this machine to restore the run."""
    is_told: bool = False
    """A person has told this worker to found."""
    seen: Sequence[Dated] = ()
    """What that person gives up."""
    is_spare: bool = False
    """It is a standby that trains only if its program promotes it."""
    listens: bool = False
    """It waits for a run on its port, where the members call it. A holder does so from its start,
    and a stable standby once its neighbors have had no run."""


class Sight(NamedTuple):
    """What came of asking the others."""

    answers: looking.Answers
    members: Sequence[str] = ()
    """Of a run that this machine should join. The others' answers may then be missing."""
    is_first: bool = True
    """Since this machine began to ask in that way."""

    @property
    def groups(self) -> list[GroupStatus]:
        return [*looking.groups_in(self.answers).values()]


class Loaded(NamedTuple):
    load: Load
    error: Exception | None = None

    @property
    def has_copy(self) -> bool:
        return self.load.file != "" and not self.error


class Misfit(NamedTuple):
    """A join was refused for this worker's layout or release."""

    join: Join
    error: Exception


class Storage(NamedTuple):
    saved: Sequence[wire.Saved] = ()
    trouble: str = "it has just started"
    """Why those may not be all. While there is any, this machine does not answer the list."""


@dataclass(frozen=True)
class Facts:
    call: Call
    neighbors: Sequence[str] = ()
    wait_s: float = 0.0
    """How long this worker waits for a founder."""
    name: str = ""
    life: int = 0
    """Drawn at random each time that it begins to wait."""

    held: Ancestor | None = None
    """Where the state comes from that it would found from."""
    loaded: Loaded | None = None
    misfit: Misfit | None = None
    storage: Storage = Storage()  # noqa: RUF009
    last_run: Origin | None = None
    """That this machine has entered, if it had given up another."""

    voter: Voter | None = None
    """With the note of the last handover, as it is stored now."""
    folder: str = ""
    copied_at_s: float = 0.0
    """When this worker saved its copy in that folder."""
    copy_bytes: int = 0
    first_force: Force | None = None
    """The note's, when this call began."""
    ending_at_s: float = 0.0
    """When the note's own run was last seen to be still in its handover."""
    shared: Sequence[Note] = ()
    """The notes beside that folder. They are read only if its own is forced or provisional."""

    carried: Note | None = None
    """A holder's note, if this trainer found no run to join, and heard of that handover."""
    offer: wire.Offer | None = None
    nominated_at_s: float = 0.0
    """When a holder last named any nominee."""
    failures: tuple[str, ...] = ()
    """A holder's name for each time that its copy was damaged, or did not arrive."""

    callers: tuple[str, ...] = ()
    """The addresses of workers that have called, and are asked for as long as they are in a run."""
    doing: Asking | None = None
    sight: Sight | None = None
    """The last. When the rules are asked, it has come of `doing`."""
    now_s: float = 0.0
    since_s: float = 0.0
    """When it began to ask in that way. These two are monotonic."""
    wall_s: float = 0.0

    @property
    def note(self) -> Note | None:
        return self.voter.note if self.voter else None

    @property
    def candidacy(self) -> str:
        return self.offer.candidacy(self.name) if self.offer else ""

    @property
    def may_offer(self) -> bool:
        return self.call.can_found and not self.call.is_spare

    @property
    def entered(self) -> Origin | None:
        """The last run, or the one that this worker was founding by force when it was killed."""
        latest = self.note.latest if self.note else None
        is_unbegun = self.note and latest and latest.run == self.note.origin.run
        return latest if is_unbegun else self.last_run

    @property
    def answers(self) -> looking.Answers:
        return self.sight.answers if self.sight else {}

    @property
    def states(self) -> list[wire.Saved]:
        """All that are known to be saved, here or elsewhere."""
        return [*self.storage.saved, *looking.states_in(self.answers)]

    @property
    def objection(self) -> str:
        """A choice that a person must make before anybody founds."""
        voter = self.voter
        return voter.objection(self.states, self.copied_at_s, self.folder) if voter else ""
