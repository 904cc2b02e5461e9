"""An operator names another founder for the run after a handover, or goes back to the handover."""

from __future__ import annotations

import time
from pathlib import Path

from swarmfill.config import Config
from swarmfill.descent import Dated, Origin, are_related, choosing, continuing, line_of, succeeds
from swarmfill.errors import ConfigError, SwarmfillError
from swarmfill.net.credentials import Credentials
from swarmfill.ops import looking, wire
from swarmfill.start import notes
from swarmfill.start.by_holders import RESTORE
from swarmfill.start.by_vote import rules_out_founding
from swarmfill.start.notes import Force, Note


class TakeOver:
    """`look` raises `SwarmfillError` if it must not be done, and has to come just before `do`."""

    def __init__(self, config: Config, credentials: Credentials, forces: bool) -> None:
        self._config, self._credentials, self._forces = config, credentials, forces
        name, folder = credentials.name, notes.folder_of(config, credentials.name)
        if not (folder and (note := notes.read(folder))):
            raise ConfigError(
                f"{name} has no copy from a handover. Run this with a worker's settings."
            )
        if not note.file:
            raise ConfigError(f"{name} missed the end of the last handover. Choose one that saved.")
        if note.carries:
            raise ConfigError(
                f"{name} holds the run for any trainer that starts, and needs no `take-over`. If "
                f"no trainer can get the holders' votes, {RESTORE}."
            )
        if not note.trained:
            raise ConfigError(
                f"{name} was only a standby or a holder, or had just lost its rank. Choose a "
                "worker that trained."
            )
        self.folder: Path = folder
        self.note = note
        self._known: list[Dated] = []
        self._ended: set[str] = set()
        """The lines that were given up before, whatever their generation."""
        self.has_gone_on = False

    async def look(self) -> None:
        note, own = self.note, self.note.origin
        shared = [note, *notes.shared(self._config).values()]
        members, answers = await looking.glance(
            (*note.addresses, *self._config.neighbors),
            self._credentials,
            lambda group: rules_out_founding(group, note),
        )
        if members:
            raise SwarmfillError(f"The run has gone on, at {members[0]}. Nothing was changed.")
        for address, refusal in wire.refusals(looking.refusals_in(answers)).items():
            raise SwarmfillError(
                f"{refusal} So the run may have gone on at {address}. Mend that, or stop that "
                "worker. Nothing was changed."
            )
        shared += looking.notes_in(answers)
        for later in (x for x in shared if note.is_followed_by(x) and not x.is_provisional):
            raise SwarmfillError(
                f"This worker's copy is of step {note.step}, and it missed a later handover, at "
                f"step {later.step}. Choose a worker that saved that. Nothing was changed."
            )
        seen: list[Dated] = [*looking.states_in(answers)]
        self.has_gone_on = any(each.run == note.run and not each.is_open for each in shared)
        self.has_gone_on |= any(succeeds(x, own) for x in (*seen, *(y.origin for y in shared)))
        seen += [Origin(own.run, continuing(own))] if self.has_gone_on else []
        ran = (*seen, *(each.latest for each in shared if each.latest))
        self._ended = {line for each in ran for line in each.descent.given_up}
        seen += (origin for each in shared for origin in each.origins)
        self._known = [each for each in seen if are_related(each.run, own.run)]
        if self.has_gone_on and not self._forces:
            raise self._used()

    def do(self) -> None:
        name, now_ms, force = self._credentials.name, int(time.time() * 1000), None
        if self._forces:
            by_age = sorted(self._known, key=lambda each: each.descent.generation)
            known = {line_of(each): each.descent.generation for each in by_age}
            known = {line: last for line, last in known.items() if line not in self._ended}
            force = Force(
                now_ms,
                choosing(self.note.origin, self.note.step, self._known),
                known,
                self.has_gone_on,
            )

        def named(note: Note) -> Note:
            if not note.is_open and not (force and force.undoes):
                raise self._used()
            # The clock only helps the later of two commands to win. Any order of terms is safe.
            note = note.naming(name, max(note.term + 1, now_ms), force)
            return note.closed() if self.has_gone_on else note

        if not (own := notes.update(self.folder, self.note.run, named)):
            raise SwarmfillError("There has been another handover since. Nothing was changed.")

        def replaced(note: Note) -> Note:
            return note.naming(name, own.term) if note.term < own.term else note

        for other, theirs in notes.shared(self._config).items():
            if theirs.pending and other == notes.folder_of(self._config, theirs.founder):
                notes.update(other, own.run, replaced)

    def _used(self) -> SwarmfillError:
        return SwarmfillError(
            f"The run has gone on from step {self.note.step}, though none of its members answers. "
            "If all of them have stopped, restore its checkpoint, or give up what it has trained "
            "with `--force`. Nothing was changed."
        )
