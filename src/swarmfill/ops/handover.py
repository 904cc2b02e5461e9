"""A sidecar's part in a handover. It keeps its worker's note current, even if the trainer hangs."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
import shutil
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from swarmfill.config import Config
from swarmfill.descent import Origin, label, line_of, succeeds
from swarmfill.errors import SwarmfillError
from swarmfill.group.events import MAX_NAMED, Outlived, Stage
from swarmfill.group.io.service import GroupService
from swarmfill.group.log.records import View
from swarmfill.group.node.status import GroupStatus
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net import files
from swarmfill.net.credentials import Credentials
from swarmfill.net.name_rules import is_instance
from swarmfill.ops import looking, wire
from swarmfill.start import notes

log = logging.getLogger(__name__)

_LOOK_S, _ASK_S, _LAPSE_S = 1.0, 5.0, 120.0


def keeps_no_copy(name: str) -> str:
    lack = "is an instance of a pool" if is_instance(name) else "has no handover_folder"
    return (
        f"{name} {lack}, so it keeps no copy. That needs a stable holder or standby that has a "
        "handover_folder, and no --founder."
    )


def prepare(config: Config, name: str, view: View, enlists: bool) -> None:
    """Raises `SwarmfillError` unless this worker could save its copy now.

    Each check makes the worker's folder, so a second one counts all that share the volume.
    """
    if (folder := notes.folder_of(config, name)) is None:
        raise SwarmfillError(keeps_no_copy(name))
    try:
        folder.mkdir(parents=True, exist_ok=True)
        for draft in () if view.handover else folder.glob("????????-step-*.partial*"):
            draft.unlink(missing_ok=True)  # Its writer was killed in an earlier handover.
        files.write(trial := folder / "trial", b"")
        trial.unlink(missing_ok=True)
        if enlists:
            enlist(folder, view)
        elif not view.handover:
            notes.withdraw(folder)
        free = shutil.disk_usage(folder).free
        theirs = filter(None, (notes.folder_of(config, each) for each in {name, *view.members}))
        sharing = len({*theirs} & {*folder.parent.iterdir()})
    except OSError as error:
        raise SwarmfillError(f"{name} cannot write to {folder}: {error.strerror}.") from None
    if free < (needed := sharing * view.state_bytes):
        who = f"{name} and {sharing - 1} more need" if sharing > 1 else f"{name} needs"
        raise SwarmfillError(f"{who} {needed:,} bytes in {folder.parent}, which has {free:,}.")


def enlist(folder: Path, view: View) -> None:
    """With this note, a member that misses the end can still vote, once."""
    known = [*dict.fromkeys((*view.voters, *view.witnesses()))][:MAX_NAMED]
    addresses = tuple(view.members[name].address for name in known)
    terms = addresses, len(view.ranked), 0.0, view.reduction
    note = notes.Note("", view.run.hex(), view.step, "", *terms, trained=False, length=view.length)
    notes.begin(folder, replace(note, term=notes.PROVISIONAL, descent=view.descent))


async def lapse(config: Config, name: str, group: GroupService) -> None:
    """Withdraws a provisional note, if the command was stopped before it asked for the handover."""
    await asyncio.sleep(_LAPSE_S)
    if (folder := notes.folder_of(config, name)) and group.view and not group.view.handover:
        with contextlib.suppress(OSError):
            await asyncio.to_thread(notes.withdraw, folder)


def note_entered(folder: Path, run: Origin, is_draining: bool) -> None:
    """A note of any other run is used up, and with it an operator's force."""
    notes.note_run(folder, run)
    note = notes.read(folder)
    if note and note.is_provisional and not (is_draining and note.origin.run == run.run):
        notes.withdraw(folder)
        note = notes.read(folder)
    if note and note.origin.run != run.run:
        source, _, step = run.descent.source.partition("-")
        is_from_copy = run.descent.source == label(note.origin.run, note.step)
        is_from_copy |= (folder / f"{source[:8]}-step-{step}.safetensors").exists()  # A former one.
        if is_from_copy and not run.descent.generation and note.latest != run:
            notes.note_saved(folder, is_saved=False)  # First, or a crash would leave it for good.
        notes.update(folder, note.run, lambda note: replace(note.spent(), latest=run))


def take_vote_back(config: Config, name: str, offer: wire.Offer, asker: str) -> None:
    """From a founder whose run has ended while this holder was still pulling."""
    if folder := notes.folder_of(config, name):
        with contextlib.suppress(OSError):
            notes.update(folder, offer.run, lambda x: x.without_vote_for(offer.candidacy(asker)))


async def keep_note(config: Config, name: str, group: GroupService) -> None:
    """A run that has yet to start or to admit this worker may still end, and return the vote."""
    folder, noted = notes.home_of(config, name), None
    while folder:
        is_in = (view := group.view) and (view.started or name in view.members)
        if view and is_in and noted != (now := (view.run, bool(view.handover))):
            noted, run = now, Origin(view.run, view.descent)
            try:
                await asyncio.to_thread(note_entered, folder, run, bool(view.handover))
                if view.handover and notes.folder_of(config, name):
                    await asyncio.to_thread(enlist, folder, view)
            except (OSError, RuntimeError, SwarmfillError) as error:
                log.warning("Cannot keep the note in %s current: %s", folder, error)
            continue
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LOOK_S):
                await group.has_news.wait()
        group.has_news.clear()


async def watch_for_missed_end(
    config: Config, credentials: Credentials, group: GroupService, tell: Callable[[Outlived], None]
) -> None:
    """All that hold the last record exit at once, so a latecomer sees only a lost majority."""

    async def ask_others(own: GroupStatus) -> int:
        known = sorted({*config.neighbors, *(each.address for each in own.members)})
        asked = random.sample(known, min(len(known), MAX_NAMED))
        _, answers = await looking.glance(asked, credentials, lambda _: False)
        return max((_handed_over_at(own, each) for each in answers.values()), default=-1)

    async def read_folder(own: GroupStatus) -> int:
        if own.handover is Stage.ENDED:
            return -1  # Its trainer has yet to save a copy of its own.
        return await asyncio.to_thread(notes.shared_copy_step, config, own.run)

    async def watch(find_copy: Callable[[GroupStatus], Awaitable[int]]) -> None:
        while True:
            await asyncio.sleep(_ASK_S)
            if (own := group.status()).run and own.stall_cause in STOPPED_FOR_GOOD:
                with contextlib.suppress(OSError, SwarmfillError):
                    if (step := await find_copy(own)) >= own.step and group.status().run == own.run:
                        tell(Outlived(step))

    await asyncio.gather(watch(ask_others), watch(read_folder))  # The folder's mount may hang.


def _handed_over_at(own: GroupStatus, answer: looking.Answer) -> int:
    """The step of a copy that makes this worker's own needless, or -1."""
    if isinstance(answer, wire.Empty | wire.Candidate) and (ballot := answer.ballot):
        holder = answer if isinstance(answer, wire.Candidate) else ballot
        return ballot.note.step if holder.has_copy_of(own.run) else -1
    if not (isinstance(answer, wire.Status) and looking.can_be_joined(theirs := answer.group)):
        return -1
    goes_on = line_of(theirs.origin) == line_of(own.origin) and succeeds(theirs.origin, own.origin)
    # A recovered run calls its survivors over by itself.
    return theirs.first_step if goes_on and own.run not in theirs.formers else -1
