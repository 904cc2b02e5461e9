"""A streaming group with no threads, sockets or tensors, whose every move is its caller's choice.

The books, the outbox, the offers, the outer state, the screening and the sampler are the real ones.
"""

import copy
import math

import numpy as np

from swarmfill import Sampler, Update
from swarmfill.data import parts, resuming
from swarmfill.data.leases import Lease
from swarmfill.data.lending import Borrower
from swarmfill.outer import books, notes
from swarmfill.outer.books import Books, Model
from swarmfill.outer.excuses import Excuses
from swarmfill.outer.header import Header
from swarmfill.outer.offers import Copy, Offers, Work
from swarmfill.outer.outbox import Outbox
from swarmfill.outer.screening import History, Memory
from tests.outer.tallies import NANS, SAMPLES, SQUARES, Lanes, Tallied

NO_MOVES = np.empty(0, np.float32)


class Player:
    """One life of a worker. `trainer` is its training thread, and yields wherever that can rest."""

    def __init__(self, group, name):
        self.group, self.name, self.applied = group, name, group.step
        self.life = group.step
        self.outer = outer = group.copy_of_state()
        outer.trainer, self.live, self.is_outdated = name, outer.weights.copy(), False
        self.borrower, history = Borrower(outer.sampler), History(group.step)
        self.box = Outbox(name, outer, outer.schedule, history)
        self.offers = Offers(name, outer, outer.offer, outer.schedule, history)
        model = Model(
            *(self._copy, self._shift, self._restart, self._take_load),
            *(lambda: None, lambda: None, lambda _: any(self.live[:, NANS])),
        )
        self.books = Books(outer, outer.schedule, self.borrower, Excuses(), model, self)
        self.given = self.outcome = None
        self.offered_to = 0
        """Only offers for the syncs from this one on may be made ahead."""
        self.waits = self.is_hung = False
        self.steps, self.trained = [], 0
        """The program's last two steps, and the samples that it has trained on."""
        self._tries = 0
        self.trainer = self._train()

    # The training thread.

    def _train(self):
        """The loop over `batches`, with what `commit` does."""
        books, sampler = self.books, self.outer.sampler
        self._merged(books.merge())
        while not books.finished:
            batch = self.batch
            if batch and not self._drains:
                yield
            if self._drains:
                yield from self._finish(Header(draining=True), resting=True)
                is_drained = books.is_drained(self.group.now, len(self.group.ranks))
                self.group.is_drained |= is_drained and self._drains
            elif sampler and self.borrower.holds(Lease()):
                yield from self._wait(lambda: not self.box.lacks_lease)
                self._merged(books.merge())
            elif not batch or self._cannot_read(batch):
                yield from self._finish(*books.sat_out())
            elif books.has_lost_lease():
                yield from self._finish(Header())
            else:
                yield from self._finish(Header(spoiled=not self._step(batch)))
            yield

    @property
    def _drains(self):
        return 0 < self.group.drains <= self.applied

    @property
    def batch(self):
        """Each sample with its epoch. Without a sampler, every step has a sample of its own."""
        if not (sampler := self.outer.sampler):
            return [(self, self._tries)]
        indices = sampler.batch(0, 1) if sampler.lease else ()
        names = (name for name, _ in indices.located) if indices else ()
        return [(indices.epochs[name], index) for name, index in zip(names, indices, strict=True)]

    def _cannot_read(self, batch):
        if unreadable := self.group.unreadable(batch):
            self.borrower.put_back(True, unreadable)
            self.group.furthest = max(self.group.furthest, self.books.step + 1)
        return bool(unreadable)

    def _step(self, batch):
        span, size = self.borrower.in_hand, self.group.step_size(self, batch)
        if size is None:
            self.borrower.put_back(faulty=True)
        else:
            step, number = np.zeros_like(self.live), self.group.lanes.number(batch)
            step[:] = (number, 0, 1) if size == math.inf else (number, size * size, 0)
            if span and span.carried:
                cuts = self.outer.sampler.state["parts"]
                for start, stop in parts.reached(cuts, span.mask, self.group.sizes):
                    step[start:stop] = 0
            self.live += step
            self.trained |= number
        self.borrower.step()
        self._tries += 1
        self.group.furthest = max(self.group.furthest, self.books.step + 1)
        self.books.trained(
            span, size and Work(1, 1.0, 1), *self.group.gradient_and_rate(size or 0.0)
        )
        return size is not None

    def _finish(self, header, resting=False):
        self.books.count(header, resting)
        self._merged(self.books.send(header, resting))
        self.box.position = self.books.position
        box, position = self.box, self.books.position
        yield from self._wait(lambda: not box.is_late(position) or box.news.reloaded)
        yield from self._wait(lambda: not box.lacks_lease)
        self._merged(self.books.merge(header))

    def _wait(self, is_free):
        self.waits = True
        while self.group.meanwhile(self) or not is_free():
            yield
        self.waits = False

    def _merged(self, news):
        self.box.resume(self.books.position)
        self.steps = [*self.steps[-1:], self.books.step][
            -1 if news.reloaded or news.finished else 0 :
        ]
        self.group.check_step(self)

    # What the books call.

    def outbox(self):
        return self

    def __enter__(self):
        self.group.meanwhile(self)
        return self.box

    def __exit__(self, *_):
        pass

    def wanted(self, position, collected, unsent):
        with self.outbox() as box:
            return self.group.wanted(
                box.open_syncs(collected), self.outer.schedule.syncs_by(position)
            )

    def _copy(self, sync):
        values = self.live[self.outer.ranges[self.outer.part(sync)]].copy()
        return Copy(values, values), NO_MOVES

    def _shift(self, shifts, _syncs):
        for part, shift in shifts.items():
            if shift is None:
                self._reset(part)
            else:
                self.live[self.outer.ranges[part]] += shift
        for part in list(self.outer.missed):
            self.group.meanwhile(self)
            place = self.outer.ranges[part]
            self.live[place] += self.outer.weights[place] - self.outer.missed.pop(part)

    def _reset(self, part):
        self.group.meanwhile(self)
        self.outer.missed.pop(part, None)
        self.live[self.outer.ranges[part]] = self.outer.weights[self.outer.ranges[part]]

    def _restart(self):
        for part in range(len(self.outer.ranges)):
            self._reset(part)

    def _take_load(self, keeps_work):
        outdated, self.is_outdated = self.is_outdated, False
        if outdated and not keeps_work:
            self._restart()
        return outdated

    # The sync thread.

    @property
    def is_behind(self):
        return self.outcome is not None or self.applied < self.group.step

    def give(self):
        """Makes its contribution to the step after the last that it has applied."""
        box, group = self.box, self.group
        sends = group.is_near and self.name in group.ranks
        header, copies = box.draft(group.room, sends, self.is_hung)
        due = sum(box.steps_left(at + 1) <= 0 for at in range(group.room)) * group.is_near
        header = header._replace(due=due)
        terms = header, copies, box.resting, not self.is_hung
        header, offers, spoiled = box.with_offers(self.offers, *terms)
        made = zip(copies.items(), offers, strict=True)
        moved = {n: staged.offer.moved for (n, staged), (rows, _) in made if rows is not None}
        self.offered_to = box.news.syncs + group.room
        self.given = self.applied, box.signed(header, spoiled), moved

    def apply(self):
        self.outer.dropped = self.box.applying()
        self.outcome = self.outer.take(*self.group.log[self.applied])
        self.applied, self.given = self.applied + 1, None

    def pass_on(self):
        self.box.applied(self.outcome)
        self.outcome = None

    def reload(self, is_sound=True):
        """It can do so only while the trainer `waits`."""
        self.box.forget(lambda offers: is_sound and self.outer.set_aside(offers))
        self.outer.load(self.group.state.saved())
        self.applied, self.given, self.outcome = self.group.step, None, None
        self.is_outdated = True
        self.trained *= is_sound and not self.outer.sampler
        self.box.reloaded()


class Group:
    """The log, and a copy of the state that no worker has. It checks each offer that counts."""

    def __init__(self, schedule, sampler, sizes):
        self.lanes, self.sizes = Lanes(), sizes
        self.step, self.now = 0, 0.0
        self.furthest = 0
        """The last step for which any trainer has had a batch."""
        self.state = Tallied(sum(sizes.values()), schedule, sampler)
        self.found()

    def found(self):
        self._tell_parts(self.state.schedule.parts)
        self.state.memory = self.state.memory.refounded(None)
        self.log, self.ranks, self.last_headers = {}, [], {}
        self.room, self.is_near = 1, True
        self.drains, self.is_drained = 0, False
        """The step that begins a handover, if any, and whether a worker has called it drained."""

    def _tell_parts(self, count):
        if sampler := self.state.sampler:
            resuming.cut_anew(sampler.state, parts.Cut(count, self.sizes))

    def copy_of_state(self):
        state, sampler = self.state, self.state.sampler
        own = sampler and Sampler.of(sampler.state)
        (found := Tallied(len(state.weights), copy.copy(state.schedule), own)).load(state.saved())
        return found

    def checkpoint(self):
        return self.state.saved(), copy.copy(self.state.schedule), self.step

    def restore(self, checkpoint, schedule, sampler, sizes=None, skip=0):
        """Founds a new run, whose settings may differ."""
        (outer, dealt, weights), before, self.step = checkpoint
        schedule, self.sizes = copy.copy(schedule), sizes or self.sizes
        old, new = (parts.Cut(each.parts, self.sizes) for each in (before, schedule))
        memory = Memory.of(before.parts, outer["sizes"]).with_new_parts([*new.sources(old)])
        self.state = Tallied(len(weights), schedule, sampler)
        self.state.load(
            (outer | {"sizes": memory.plain()}, dealt and sampler.resumed(dealt, skip), weights)
        )
        books.reschedule(self.state, before, schedule)
        self.found()

    def recover(self, survivor):
        """Starts a new run from one worker's state. Any other must reload."""
        self.state.load(survivor.outer.saved())
        self.step, self.log, self.ranks = survivor.applied, {}, [survivor.name]
        self.drains, self.is_drained = 0, False
        survivor.given = None

    def decide(self, givers, going=(), arriving=(), left_out=()):
        """Takes a step. `going` has the farewell of each that departs, or None for a death."""
        given = {each.name: each.given for each in givers}
        assert all(step == self.step for step, _, _ in given.values())
        ranks, going = {name: rank for rank, name in enumerate(self.ranks)}, dict(going)
        senders = tuple(
            name for name, (*_, moved) in given.items() if moved and name not in left_out
        )
        others, totals = tuple(name for name in given if name not in senders), {}
        for name in senders:
            for sync, moved in given[name][2].items():
                totals[sync] = totals.get(sync, 0) + moved
        update = Update(
            *(self.step + 1, senders, len(senders), bytes(self.room * self.state.offer_bytes)),
            ranks=tuple(map(ranks.get, senders)),
            size=len(ranks),
            nonfinite=others,
            nonfinite_ranks=tuple(map(ranks.get, others)),
            declared=others,
            notes={ranks[name]: notes.encoded(each[1], None, None) for name, each in given.items()},
            absent={name: rank for name, rank in ranks.items() if name not in given},
            departed=tuple(going),
            farewells={name: said for name, said in going.items() if said is not None},
            arrived=tuple(arriving),
        )
        self.log[self.step], self.step = (update, totals), self.step + 1
        self.ranks = [name for name in self.ranks if name not in going] + list(arriving)
        outcome, twice = self.state.take(update, totals), ~self.lanes.ones
        for sync in outcome.syncs:
            self.last_headers = outcome.headers
            for name in sync.counted:
                moved = given[name][2][sync.number]
                assert not any(each & twice for each in moved[:, SAMPLES]), "an offer takes back"
                assert not any(moved[:, NANS]) and min(moved[:, SQUARES]) >= 0, "an offer spoils"
        assert not any(each & twice for each in self.state.weights[:, SAMPLES]), "counted twice"
        return outcome

    def in_every_weight(self):
        return np.bitwise_and.reduce(self.state.weights[:, SAMPLES])

    def counted(self):
        """Each weight's number with each epoch and sample that it has got."""
        numbers = enumerate(self.state.weights[:, SAMPLES])
        return [(at, *each) for at, number in numbers for each in self.lanes.samples(number)]

    def lacking(self, epochs):
        """The samples of so many epochs that some weight has not got."""
        indices = range(self.state.sampler.length)
        wanted = {(epoch, index) for epoch in range(epochs) for index in indices}
        return wanted - self.lanes.samples(self.in_every_weight())

    # A story chooses otherwise in these.

    def meanwhile(self, player):
        """Runs wherever that player's sync thread could get ahead of its trainer."""

    def wanted(self, syncs, due):
        return [sync for sync in syncs if sync < due]

    def unreadable(self, batch):
        return []

    def step_size(self, player, batch):
        """How far a step moves each weight. None if its gradient is not finite."""
        return 1

    def gradient_and_rate(self, step_size):
        return step_size, 1.0

    def check_step(self, player):
        assert player.steps == sorted(player.steps), "the program's step went back"
        assert player.books.step <= self.furthest, "a step at which nobody had a batch"
