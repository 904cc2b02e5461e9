"""A worker's wait for the run after a handover, which it may have to found itself."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmfill.config import Config
from swarmfill.descent import are_related, gives_up
from swarmfill.errors import NoRunFound
from swarmfill.group.node.status import GroupStatus
from swarmfill.net.link import Link, Service
from swarmfill.net.listener import Listener
from swarmfill.ops import looking, wire
from swarmfill.start import notes
from swarmfill.start.notes import Note
from swarmfill.start.voting import Voter

log = logging.getLogger(__name__)

_LOOK_S, _SAY_S = 0.2, 30.0
_YIELD_S = 15.0
"""A machine that a person has told to found repeats that well within this time, while it lives."""

Listen = Callable[[], contextlib.AbstractContextManager[Listener]]


class Outcome(NamedTuple):
    """With neither, the vote is over, and the run that came of it does not answer."""

    members: Sequence[str] = ()
    """Of the run to join."""
    won_with: Note | None = None
    """This worker must found. It is the note as it was before that used it up."""


def continues(group: GroupStatus, note: Note) -> bool:
    """Whether that run has gone on from the handover, or knowingly taken its place."""
    if group.run == note.run or not are_related(group.origin.run, note.origin.run):
        return False
    is_later = group.first_step >= note.step and not gives_up(note.origin, group.origin)
    return is_later or gives_up(group.origin, note.mark)


def rules_out_founding(group: GroupStatus, note: Note) -> bool:
    is_related = group.run != note.run and are_related(group.origin.run, note.origin.run)
    return continues(group, note) or (is_related and looking.can_be_joined(group))


class Election:
    def __init__(self, voter: Voter, config: Config, listen: Listen | None) -> None:
        self._voter, self._config, self._listen = voter, config, listen
        self._has_votes = asyncio.Event()
        self._voters: set[str] = set()
        self._chosen, self._yields_until = "", -math.inf

    async def settle(self, wait_s: float, is_closed: bool = False) -> Outcome:
        """Raises `NoRunFound` after `wait_s`. In a closed job it returns once the vote is over.

        The time that it leaves to a person's choice does not count.
        """
        voter, clock = self._voter, asyncio.get_running_loop().time
        began = said_at = clock()
        # A job's machines start together, and a late one may bring a person's choice.
        said, early_until = "", began + voter.note.wait_s * is_closed
        with contextlib.ExitStack() as stack:
            while True:
                self._open_port(stack)
                # Only a look that began after the last vote can show that no run has begun.
                had_won = voter.has_won(voter.note, time.time())
                members, answers = await self._look(until_won=not had_won)
                if members:
                    return Outcome(members)
                obstacle = voter.weigh(looking.states_in(answers)) or self._rival(answers)
                if (now := clock()) < self._yields_until:
                    obstacle = f"{self._chosen} has been told to found, and is about to"
                is_due = had_won and not (now < early_until and self._lacks_some(answers))
                if is_due and not obstacle and (note := self._use_up()):
                    return Outcome(won_with=note)
                if voter.has_won(voter.note, time.time()) and not had_won:
                    continue
                if is_closed and not voter.note.is_open:
                    return Outcome()
                reason = obstacle or self._refusal(answers) + self._reason()
                if obstacle != said or clock() - said_at > _SAY_S:
                    said, said_at = obstacle, clock()
                    log.warning("Still waiting: %s.", reason)
                if now >= max(early_until, self._yields_until) + wait_s:
                    raise NoRunFound(reason)
                with contextlib.suppress(TimeoutError):
                    self._has_votes.clear()
                    await asyncio.wait_for(self._has_votes.wait(), _LOOK_S)

    def _lacks_some(self, answers: looking.Answers) -> bool:
        """Those that vote do not listen, so they are known only by name."""
        heard = {self._voter.name, *self._voters, *(x.name for x in looking.waiters_in(answers))}
        return not self._voter.note.force and len(heard) < len({*self._config.neighbors})

    def _open_port(self, stack: contextlib.ExitStack) -> None:
        """A founder listens for votes. One with no copy may be the founder, and must pass it on."""
        if self._listen and (self._voter.stands or not self._voter.has_copy):
            listener, self._listen = stack.enter_context(self._listen()), None
            stack.callback(listener.close)
            listener.handle(Service.STATUS, self._serve)
            listener.start()

    async def _look(self, until_won: bool) -> tuple[list[str], looking.Answers]:
        addresses = (*self._voter.note.addresses, *self._config.neighbors)
        self._has_votes.clear()
        asking = self._voter.credentials, self._voter.ask, self._is_wanted
        looks = asyncio.create_task(looking.look(addresses, *asking))
        wins = [asyncio.create_task(self._has_votes.wait())] if until_won else []
        try:
            await asyncio.wait((looks, *wins), return_when=asyncio.FIRST_COMPLETED)
            return looks.result() if looks.done() else ([], {})
        finally:
            for each in (looks, *wins):
                each.cancel()
            await asyncio.gather(looks, *wins, return_exceptions=True)

    def _is_wanted(self, group: GroupStatus) -> bool:
        note = self._voter.note
        if not (group.member and looking.can_be_joined(group)):
            return False
        if group.run == note.run:  # A drain can end only while somebody trains.
            has_trainer = any(each.rank is not None for each in group.members)
            return note.is_provisional and not (group.handover and has_trainer)
        if self._is_undone(group):
            return False
        return continues(group, note) or note.is_provisional or not note.pending

    def _is_undone(self, group: GroupStatus) -> bool:
        """The operator has just told this worker to go back, and that run has not."""
        force = self._voter.note.force
        if not (force and force.undoes and force.is_fresh(time.time())):
            return False
        return group.descent.source != force.descent.source or force.covers(group.origin)

    def _use_up(self) -> Note | None:
        """The note is used up first, so that no restart of this worker can start a second run."""
        voter, won_with = self._voter, None
        shared = [*notes.shared(self._config).values()] if voter.note.force else []
        entered = [x.latest for x in shared if x.latest and x.run == voter.note.run]
        entered += (each.origin for each in shared if voter.note.is_followed_by(each))

        def use(note: Note) -> Note:
            nonlocal won_with
            if note.force and not all(map(note.force.covers, entered)):
                note = note.spent()
            won_with = note if voter.has_won(note, time.time()) else None
            return (
                replace(note.spent(), voted_for=note.voted_for or voter.name) if won_with else note
            )

        voter.change(use)
        return won_with

    def _rival(self, answers: looking.Answers) -> str:
        note, folder = self._voter.note, self._voter.folder
        for address, group in looking.groups_in(answers).items():
            if continues(group, note) and self._is_undone(group):
                return (
                    f"this worker was to go back to step {note.step}, but {address} is in a run "
                    "that has not. To go back, stop every other worker, and run `swarmfill "
                    f"take-over --force` again. To keep that run, move {folder} away"
                )
            if continues(group, note):
                return f"the run has gone on, at {address}, but cannot be joined. See its status"
            is_other = group.run != note.run and looking.can_be_joined(group)
            if rules_out_founding(group, note) or (is_other and not self._voter.stands):
                return (
                    f"{group.name} is in run {group.run[:16]}, which began at step "
                    f"{group.first_step} and not from this handover at step {note.step}. To keep "
                    f"that run, move {folder} away. To go on from the handover, stop that run, and "
                    f"use `swarmfill take-over` if {note.founder} is lost"
                )
        return ""

    def _refusal(self, answers: looking.Answers) -> str:
        """The founder may be there, and training."""
        refusals = wire.refusals(looking.refusals_in(answers)).values()
        return "".join(f"{str(each).rstrip('.')}. Apart from that, " for each in [*refusals][:1])

    def _reason(self) -> str:
        voter, note = self._voter, self._voter.note
        if not note.is_open:
            return (
                "the run has gone on since the handover, and none of its members answers. If all "
                "of them have stopped, restore its checkpoint. If it has none, or you give it up, "
                "use `swarmfill take-over --force`, and start that worker within an hour"
            )
        if note.is_provisional:
            return (
                "this worker missed the end of a handover, and nobody who saved it answers. Start "
                "the others. If all were lost before they had saved, restore a checkpoint"
            )
        if voter.stands:
            return (
                f"{voter.votes_missing(note)} more of the old run's workers must come back before "
                "this one founds the next. If they, or another founder that they voted for, are "
                "gone for good, use `swarmfill take-over --force`"
            )
        if note.founder == voter.name and voter.has_copy:
            return "`take-over` has named this worker, which founds once it is started again"
        return (
            f"{note.founder or 'the founder'} has no live run after the handover, or is of "
            "another release. If it is lost, name another founder with `swarmfill take-over`"
        )

    async def _serve(self, link: Link) -> None:
        async with asyncio.timeout(wire.PATIENCE_S):
            request, _ = await link.receive(wire.REQUESTS)
        if not isinstance(request, wire.AskEmpty):
            link.send(wire.Refused(f"{self._reason()}."))
            return
        self._voter.take(request, link.peer.name)
        if request.ballot:
            self._voters.add(link.peer.name)
        if request.founds:
            self._chosen = link.peer.name
            self._yields_until = asyncio.get_running_loop().time() + _YIELD_S
        link.send(self._voter.candidate)
        if request.backs and self._voter.has_won(self._voter.note, time.time()):
            self._has_votes.set()
