"""The one loop of a start: it gathers the facts, asks the rules, and does what they say.

It owns the worker's port until there is a worker, every change of its note, and the clock.
"""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import functools
import logging
import secrets
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from swarmfill.checkpoint.ancestry import Ancestor
from swarmfill.checkpoint.file_format import BadCheckpoint
from swarmfill.checkpoint.locations import Location
from swarmfill.config import Config
from swarmfill.errors import ConfigError, LayoutMismatch, NoRunFound, SwarmfillError
from swarmfill.net import revocation
from swarmfill.net.address import parse
from swarmfill.net.advertising import advertised
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service
from swarmfill.net.listener import Listener
from swarmfill.net.roles import Act, Role
from swarmfill.ops import looking, trust, wire
from swarmfill.start import answering, by_holders, by_vote, copies, notes, rules, threads
from swarmfill.start.actions import (
    Action,
    Asking,
    Canvass,
    Claim,
    Found,
    Join,
    Listen,
    Load,
    Look,
    Refuse,
    Source,
    Vote,
    Votes,
    Wait,
)
from swarmfill.start.facts import Asks, Call, Facts, Loaded, Misfit, Sight, Storage
from swarmfill.start.holdings import Holdings, glimpse, last_entered
from swarmfill.start.notes import Note
from swarmfill.start.voting import Voter

log = logging.getLogger(__name__)

_PATIENCE_S = 5.0
"""For the storage, and for each answer from the closed list."""
_KNOCK_S = 2.0
"""Less than the patience of the trainer that has asked."""
_REPEAT_S, _ANNOUNCE_S = 30.0, 1.0
_MOST_CALLERS = 8

OwnPort = Callable[[Config, Credentials], contextlib.AbstractContextManager[Listener]]


class Means(NamedTuple):
    """What the runner needs of the layers above it."""

    listen: OwnPort | None = None
    """Opens the worker's port."""
    checkpoint: Location | None = None
    """A closed job's, or a holder's."""
    restore: Callable[[Location, Note], object] = lambda *_: None
    ancestor_at: Callable[[int], Ancestor | None] = lambda _: None
    """What a run continues that is founded from the program's state at that step."""


class StartAgain(Exception):
    """A join has found no run, and the rules have something better to do than to wait in it."""


def _is_of(held: Ancestor | None, note: Note) -> bool:
    """A note has no checksum, so its run and step count only if the restored state bears them."""
    return bool(held and held.run == note.origin.run)


class Runner:
    _holdings: Holdings
    _has_won: asyncio.Event
    _reading: asyncio.Future[Sequence[wire.Saved]] | None
    """These three last for one `_keep_asking`, which has an event loop of its own."""

    def __init__(self, config: Config, call: Call, means: Means) -> None:
        self._config, self._means, self._said = config, means, ("", 0.0)
        self._folder: Path | None = None
        self._has_asked = self._has_founded = False
        self.votes: Votes | None = None
        held = None if call.step is None else means.ancestor_at(call.step)
        self._facts = Facts(call, config.neighbors, config.founder_wait_s, held=held)
        has_files = config.handover_folder is not None or held or call.asks is Asks.SHOULD_RESTORE
        if has_files and call.asks is not Asks.SHOULD_FOUND:  # A plain join loads no certificate.
            self._read_files(self.credentials.name)

    @functools.cached_property
    def credentials(self) -> Credentials:
        credentials = Credentials.load(self._config.credentials)
        return credentials.require(Act.TRAIN if self._facts.call.can_found else Act.HOLD)

    def settle(self, misfit: Misfit | None = None) -> Join | Found:
        """The program's state is loaded on the caller's thread, with the port closed."""
        self._learn(misfit=misfit, doing=None, sight=None)
        action = self._decide()
        while not isinstance(action, Join | Found):
            if isinstance(action, Refuse):
                raise action.error
            if not isinstance(action, Load):
                action = threads.run(self._keep_asking(action))
                continue
            if action.source:
                self._load_from(action, action.source)
            else:
                self._load(action)
            action = self._decide()
        self._learn(carried=None)
        if self._has_asked:  # For the worker, whose folder may be read-only.
            revocation.restored.update(self.credentials.revocations.entries)
        return action

    def must_start_again(self) -> bool:
        """For a join that has found no run, or lost it. This machine then waits for the members'
        call, or else turns to holders that carry the run."""
        config, facts = self._config, self._facts
        listens = facts.call.listens or (facts.call.is_spare and config.stable)
        if not (config.neighbors and (listens or facts.may_offer)):
            return False
        addresses = (*facts.callers, *config.neighbors)
        look = looking.glance(addresses, self.credentials, looking.can_be_joined)
        members, answers = threads.run(look)
        self._learn(call=facts.call._replace(listens=listens))
        return not members and (listens or self._hear_of_holders(answers))

    def on_no_run(self) -> None:
        if self.must_start_again():
            raise StartAgain

    def _hear_of_holders(self, answers: looking.Answers) -> bool:
        config, facts = self._config, self._facts
        if not (note := by_holders.heard_of(facts.carried, answers)):
            return False
        if not (port := parse(config.listen)[1]):
            log.warning("This trainer cannot found the run after the handover: its port is 0.")
            return False
        if not (facts.offer and facts.offer.run == note.run):
            own = config.advertise or advertised(config.listen, port, config.neighbors)
            offer = wire.Offer(note.run, secrets.randbits(63), own, speaks=Service.GROUP.value)
            self._learn(offer=offer, name=self.credentials.name, failures=())
        self._learn(carried=note, loaded=facts.loaded if facts.carried else None)
        return True

    def note_founding(self) -> None:
        self._has_founded = True

    @contextlib.contextmanager
    def returning_votes(self) -> Iterator[None]:
        """The votes went to this start alone. If it ends with no run, nobody can ever use them.

        Once it has begun to found, only its sidecar can tell that.
        """
        try:
            yield
        except (Exception, SystemExit, KeyboardInterrupt):
            if self.votes and not self._has_founded:
                threads.run(looking.return_votes(self.credentials, *self.votes))
            raise

    def note_joined(self) -> None:
        with contextlib.suppress(OSError):  # Its next start then restores an old step in vain.
            self._update(Note.spent)

    def put_back(self, unused: Note) -> None:
        """Nothing has started, so the note counts again. Its own vote stays."""
        self._update(lambda note: replace(unused, voted_for=note.voted_for))

    async def announce(self, is_over: Callable[[], bool]) -> None:
        """Nothing listens here during a restore, so a handover's founder would go on without it."""
        await self._repeat(wire.AskEmpty(founds=True), self._config.neighbors, is_over)

    async def _repeat(
        self, word: wire.AskEmpty, addresses: Sequence[str], is_over: Callable[[], bool]
    ) -> None:
        while not is_over():
            await wire.ask_all(addresses, self.credentials, word, wire.Message, looking.PATIENCE_S)
            await asyncio.sleep(_ANNOUNCE_S)

    def _decide(self) -> Action:
        while True:
            self._look_at_files()
            action = rules.decide(self._facts)
            if not action.note or self._swap(action.note):
                self._say(action)
                return action

    def _load(self, load: Load) -> None:
        error, voter = None, self._facts.voter
        assert self._folder and voter
        try:
            if load.file != "":
                place = self._folder / load.file if load.file else self._means.checkpoint
                assert place
                self._means.restore(place, load.terms)
        except (ConfigError, LayoutMismatch) as refusal:
            error = refusal
        note, can_found = load.terms, self._facts.call.can_found
        held = self._means.ancestor_at(note.step)
        if load.file and can_found and not (error or load.choice or _is_of(held, note)):
            error = BadCheckpoint(
                f"{self._folder / load.file} is not step {note.step} of the run that the note "
                "beside it names. That note is damaged, or the copy was replaced."
            )
        loaded = Loaded(load, error)
        voter = dataclasses.replace(voter, has_copy=loaded.has_copy and can_found)
        self._learn(loaded=loaded, voter=voter, held=held, doing=None, sight=None)

    def _load_from(self, load: Load, source: Source) -> None:
        note, facts, is_over = load.terms, self._facts, threading.Event()
        offer = wire.AskEmpty(offers=facts.offer)
        threads.alongside(self._repeat(offer, source.nominators, is_over.is_set))
        error: Exception | None = None
        try:
            self._restore_from(note, source)
        except (wire.NoAnswer, ConfigError, LayoutMismatch) as failure:
            log.warning("The copy of %s was not loaded. %s", source.name, error := failure)
            self._learn(failures=(*facts.failures, source.name))
        finally:
            is_over.set()
        held = self._means.ancestor_at(note.step)
        self._learn(loaded=Loaded(load, error), held=held, doing=None, sight=None)

    def _restore_from(self, note: Note, source: Source) -> None:
        """The file has no name, so a trainer that is killed leaves nothing behind."""
        folder = Path(self._config.handover_folder or tempfile.gettempdir())
        with contextlib.ExitStack() as stack:
            try:
                folder.mkdir(parents=True, exist_ok=True)
                file = stack.enter_context(tempfile.TemporaryFile(dir=folder))
                threads.run(copies.fetch(source, self.credentials, note.run, file))
            except OSError as error:
                raise ConfigError(
                    f"Cannot put the holders' copy of {source.size_bytes:,} bytes in {folder}: "
                    f"{error.strerror}. Set `handover_folder` to a place with room for it."
                ) from None
            self._means.restore(Path(f"/proc/self/fd/{file.fileno()}"), note)
        if not _is_of(self._means.ancestor_at(note.step), note):
            raise BadCheckpoint(f"It is not step {note.step} of the run that it was to be.")

    async def _keep_asking(self, first: Look | Listen | Vote | Canvass | Wait) -> Action:
        """For as long as the port is to give one kind of answer."""
        self._learn(since_s=time.monotonic(), life=secrets.randbits(63), storage=Storage())
        await self._recall(first)
        self._holdings = Holdings(self._means.checkpoint, self._folder)
        self._has_won, self._reading = asyncio.Event(), None
        action: Action = first
        is_listening, is_first = False, True
        with contextlib.ExitStack() as port:
            while isinstance(action, Asking) and isinstance(action, type(first)):
                self._learn(doing=action)
                if not is_listening and (is_listening := answering.listens(self._facts)):
                    self._listen(port)
                members, answers = await self._ask_all(action)
                self._learn(sight=Sight(answers, members, is_first))
                self._keep_callers(members, answers)
                if by_holders.has_nominee(answers):
                    self._learn(nominated_at_s=time.monotonic())
                if by_vote.is_still_ending(self._facts):
                    self._learn(ending_at_s=time.monotonic())
                if isinstance(action, Canvass) or (self._facts.misfit and self._facts.may_offer):
                    self._hear_of_holders(answers)
                elif not (members or isinstance(action, Look | Claim)):
                    self._weigh()
                    is_dialable = isinstance(action, Vote) and parse(self._config.listen)[1]
                    if is_dialable and by_holders.is_left_to_holders(self._now()):
                        self._hear_of_holders(answers)
                action, is_first = self._decide(), False
        return action

    async def _recall(self, first: Asking) -> None:
        """Takes in what this machine has stored or restored, before it asks or answers anybody."""
        note, place, self._has_asked = self._facts.note, self._means.checkpoint, True
        known = [*revocation.restored]
        if self._folder and note and note.file:
            known += glimpse(self._folder / note.file)[1]
        is_carried = isinstance(first, Vote) and note and note.is_carried and not note.force
        may_vote = self._facts.call.listens or is_carried or isinstance(first, Canvass)
        if place and may_vote and not isinstance(first, Wait):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_PATIENCE_S):
                    saved, revoked = await threads.in_background(lambda: glimpse(place))
                known += revoked
                self._learn(storage=Storage(saved))
                self._weigh()
        if isinstance(first, Canvass):
            entered = last_entered(notes.home_of(self._config, self._facts.name))
            self._learn(storage=Storage([*self._facts.storage.saved, *entered]))
        self.credentials.revocations.adopt(known)

    def _keep_callers(self, members: Sequence[str], answers: looking.Answers) -> None:
        gone = () if members else answers.keys() - looking.groups_in(answers).keys()
        self._learn(callers=tuple(each for each in self._facts.callers if each not in gone))

    async def _ask_all(self, action: Asking) -> tuple[list[str], looking.Answers]:
        """The vote that wins ends a wait at once."""
        self._has_won.clear()
        async with threads.tasks() as begin:
            ends = [looks := begin(self._look(action))]
            if isinstance(action, Vote) and not action.is_last:
                ends.append(begin(self._has_won.wait()))
            await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
            return looks.result() if looks.done() else ([], {})

    async def _look(self, action: Asking) -> tuple[list[str], looking.Answers]:
        await asyncio.sleep(action.pause_s)
        note, addresses = self._facts.carried or self._facts.note, [*self._config.neighbors]
        if not isinstance(action, Wait):
            addresses[:0] = note.addresses if note and not isinstance(action, Listen) else ()
            addresses += self._facts.callers
        elif action.reads is not None and not isinstance(action, Claim):
            await self._look_at_storage(action.reads)
        async with threads.tasks() as begin:
            # A founder's own list of revocations may be as old as its checkpoint.
            is_founding = isinstance(action, Look | Canvass) and action.is_last
            exchange = begin(trust.exchange(addresses, self.credentials)) if is_founding else None
            members, answers = await looking.look(
                addresses, self.credentials, self._ask, lambda x: rules.wants(self._now(), x)
            )
            if exchange and not members:
                await exchange
        return members, answers

    async def _ask(self, address: str) -> looking.Answer:
        """Also votes, if a founder answers that has this worker's vote."""
        doing = self._facts.doing
        voter = None if isinstance(doing, Look | Listen | Canvass) else self._facts.voter
        question = wire.AskEmpty(None, voter.ballot if voter else None, isinstance(doing, Claim))
        if isinstance(doing, Canvass) and address in doing.offers_to and self._facts.offer:
            question = wire.AskEmpty(offers=replace(self._facts.offer, is_ready=doing.is_ready))
            if doing.is_ready:
                self._note_asked(address, self._facts.offer)
        if isinstance(doing, Canvass):
            question = replace(question, knows=tuple(self._facts.storage.saved))
        patience_s = _PATIENCE_S if isinstance(doing, Wait) else None
        answer = await looking.ask(address, self.credentials, question, patience_s)
        is_callers = address in self._facts.callers and address not in self._config.neighbors
        if is_callers and isinstance(answer, wire.Status) and answer.group.run:
            return answer if rules.heeds_caller(self._facts, answer.group) else None
        if voter and isinstance(answer, wire.Empty | wire.Candidate):
            voter = self._change(lambda voter: voter.answered(answer, time.time()))
            if isinstance(answer, wire.Candidate) and voter.backs(answer):
                vote = wire.AskEmpty(replace(answer, ballot=None), voter.ballot)
                await looking.ask(address, self.credentials, vote)
        return answer

    def _note_asked(self, address: str, offer: wire.Offer) -> None:
        asked = self.votes.holders if self.votes and self.votes.start == offer.start else ()
        self.votes = Votes(offer.run, offer.start, (*dict.fromkeys((*asked, address)),))

    def _listen(self, port: contextlib.ExitStack) -> None:
        assert self._means.listen
        listener = port.enter_context(self._means.listen(self._config, self.credentials))
        port.callback(listener.close)
        if reason := answering.refusal_of_pulls(self._facts):
            listener.handle(Service.TRANSFER, functools.partial(copies.decline_pull, reason))
        listener.handle(Service.STATUS, self._serve)
        listener.start()

    async def _serve(self, link: Link) -> None:
        async with asyncio.timeout(wire.PATIENCE_S):
            request, _ = await link.receive(wire.REQUESTS)
        if isinstance(request, wire.Share):
            if request.address and link.peer.role is not Role.OBSERVER:
                callers = dict.fromkeys((*self._facts.callers, request.address))
                self._learn(callers=(*callers,)[-_MOST_CALLERS:])
            link.send(await trust.Revoker(self.credentials, tuple).answer(request, link.peer.name))
            return
        facts, asker = self._now(), link.peer.name
        if isinstance(request, wire.AskCopy) and (file := answering.file_to_give(facts, request)):
            await copies.serve(link, request, file)
            return
        if isinstance(request, wire.AskEmpty) and (offer := request.offers):
            if answering.must_knock(facts, offer, asker) and not await self._knock(offer, asker):
                request = wire.AskEmpty()
            facts = self._now()
        if facts.voter and isinstance(request, wire.AskEmpty):
            voter = self._change(lambda voter: answering.promised(facts, voter, request, asker))
            if request.backs and voter.has_won(facts.wall_s):
                self._has_won.set()
        link.send(answering.answer(self._facts, request))

    async def _knock(self, offer: wire.Offer, asker: str) -> bool:
        said = await looking.ask(offer.address, self.credentials, wire.AskEmpty(), _KNOCK_S)
        return isinstance(said, wire.Candidate) and said.nominee == offer.candidacy(asker)

    async def _look_at_storage(self, wanted: Sequence[str]) -> None:
        """A read that hangs is not begun again."""
        read = functools.partial(self._holdings.read, wanted)
        reading = self._reading or asyncio.ensure_future(threads.in_background(read))
        self._reading = reading
        await asyncio.wait([reading], timeout=_PATIENCE_S)
        storage = self._facts.storage._replace(trouble="it is still reading its checkpoints")
        if reading.done():
            self._reading = None
            try:
                storage = Storage(reading.result(), "")
            except SwarmfillError as error:
                trouble = f"it cannot read its checkpoint. {str(error).rstrip('.')}"
                storage = storage._replace(trouble=trouble)
        self._learn(storage=storage)

    def _weigh(self) -> None:
        if not (facts := self._now()).voter:
            return
        had_force, states = self._change(lambda voter: voter).note.force, facts.states
        voter = self._change(lambda x: x.weighing(states, facts.copied_at_s, facts.wall_s))
        if had_force and not voter.note.force:
            log.warning("The run has gone on since `take-over --force`, which has thereby lapsed.")

    def _read_files(self, name: str) -> None:
        self._folder = folder = notes.folder_of(self._config, name)
        self._learn(name=name, last_run=notes.last_run(notes.home_of(self._config, name)))
        if folder and (note := notes.read(folder)):
            voter = Voter.starting(name, note, (copy := folder / note.file).is_file())
            self._learn(voter=voter, folder=str(folder), first_force=note.force)
            self._learn(copy_bytes=copy.stat().st_size if voter.has_copy else 0)

    def _look_at_files(self) -> None:
        """An operator's command may have changed the note."""
        if self._now().voter and self._folder and not self._facts.misfit:
            note = self._change(lambda voter: voter).note
            shared = notes.shared(self._config) if note.force or note.is_provisional else {}
            copied_at_s = notes.copied_at_s(self._folder, note)
            self._learn(shared=[*shared.values()], copied_at_s=copied_at_s)

    def _change(self, change: Callable[[Voter], Voter]) -> Voter:
        """Others change the note too, so each change is made to the stored one."""
        assert self._folder and self._facts.voter
        new = old = self._facts.voter

        def changed(stored: Note) -> Note:
            nonlocal new
            new = change(old.having(stored))
            return new.note

        try:
            note = notes.read(self._folder)
            if not note or note.run != old.note.run or changed(note) != note:
                note = self._update(changed)
        except OSError as error:
            raise NoRunFound(f"its vote cannot be stored in {self._folder}: {error}") from None
        if not note:
            raise NoRunFound(f"its note in {self._folder} has been removed. Start it again")
        self._learn(voter=new)
        return new

    def _swap(self, new: Note) -> bool:
        """False if the stored note is no longer the one that the rules have read."""
        read, is_unchanged = self._facts.note, False

        def swapped(voter: Voter) -> Voter:
            nonlocal is_unchanged
            is_unchanged = voter.note == read
            return voter.having(new) if is_unchanged else voter

        self._change(swapped)
        return is_unchanged

    def _update(self, change: Callable[[Note], Note]) -> Note | None:
        assert self._folder and self._facts.note
        return notes.update(self._folder, self._facts.note.run, change)

    def _say(self, action: Action) -> None:
        (said, said_at), now_s = self._said, self._facts.now_s
        is_due = isinstance(action, Vote) and now_s - said_at > _REPEAT_S
        if action.warning and (action.warning != said or is_due):
            log.warning("%s", action.warning)
            self._said = action.warning, now_s

    def _now(self) -> Facts:
        self._learn(now_s=time.monotonic(), wall_s=time.time())
        return self._facts

    def _learn(self, **news: Any) -> None:
        self._facts = dataclasses.replace(self._facts, **news)
