"""A pull of the whole state at one step: of an opaque one, or by whoever has no `apply`. Pure."""

from __future__ import annotations

import dataclasses
import logging
import math
import random
from collections.abc import Callable, Mapping, Sequence

from swarmfill.descent import UNKNOWN, Origin, recorded
from swarmfill.transfer import wire
from swarmfill.transfer.division import COMMON, WHOLE, runs_of, shards_of, whole_root
from swarmfill.transfer.fetch import join
from swarmfill.transfer.fetch.cover import Choice, Cover
from swarmfill.transfer.fetch.join import Calls, Join, Outline, Restart, Target, Task, outside
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.fetch.planner import Planner
from swarmfill.transfer.fetch.roster import FEW_PEERS, Line, Member, Terms
from swarmfill.transfer.fetch.vote import Vote, may_lead
from swarmfill.transfer.report import Pulled
from swarmfill.transfer.versions import UNVERSIONED

log = logging.getLogger(__name__)

MAX_RETRIES = 6
_MAX_MISSES = 40
"""The most attempts that may end before any shard has come, as when joiners compete for room."""
_INSISTENCE = 3
"""After so many tries, a checkpoint makes do with the one proven member that it can dial."""
_LAYOUTS = 2
"""After more layouts than this, the layout is taken to change at every step."""
_LONGEST_MARGIN_S = 2.5
_TRIAL_S, _LONG_STAY_S = 1.0, 10.0
"""When donors pause at a step for a pull, which is a stay, its rate is measured for `_TRIAL_S`.

If the rest would take over `_LONG_STAY_S`, the pull asks for larger pools instead.
"""
_HICCUPS = 2
"""After a trial that was passed, this many slow ones in a row may be a short outage."""
_TRICKLE_S = 120.0
_OFFER_S, _STUCK_S = 0.05, 0.2
_STANDSTILL_S = 5.0
"""A pull that has received nothing for so long risks little by trying other donors."""
ABSENCE_S = 20.0
"""A pull whose caller is busy or hung for so long gives its donors' room to the others who want it.
The time doubles whenever that happens, so that slow work is done in the end."""


class Whole(Join):
    def __init__(
        self, terms: Terms, dial: Callable[[str], Line], target: Target, calls: Calls, now: float
    ) -> None:
        super().__init__(terms, dial, target, calls, now)
        self.roster.most_peers = FEW_PEERS
        self.shards: int | None = None
        """Forces the number of orders."""
        self._cover, self._chance = Cover(self.roster), random.Random(terms.join)
        self._choice: Choice | None = None
        self._vote: Vote | None = None
        self._failures = self._misses = 0
        self._reasons: list[str] = []
        """Why each attempt that failed was given up."""
        self._chosen_at = now
        self._attached_at, self._lost_s = now, 0.0
        """When this attempt began to write, and the time lost in earlier ones or held back."""
        self._layouts: set[bytes] = set()
        """The layouts that this pull has tried."""
        self._described: dict[Member, bytes] = {}
        """The layout that each has last described."""
        self._refreshed: set[tuple[Member, int]] = set()
        self._reuse = self._thorough = False
        self._own: tuple[bytes, dict[int, bytes]] | None = None
        """A layout, and the hashes of the state's own blocks, while nothing has been written."""
        self._ours: dict[int, bytes] = {}
        """The roots of what has been loaded."""
        self._offered: tuple[float, int] | None = None
        self._stayed = -math.inf, -1
        self._trial = math.inf, 0
        """Since when a stay's pace is being timed, and the bytes that were left then."""
        self._hiccups_left = 0
        self._attended_at, self._absence_s = now, ABSENCE_S
        self._trickles, self._landing = 0, (now, -1, 0)
        """When a block last landed in a stay, and the bytes then left and then read."""

    def pull(self, reuse: bool) -> Task[Pulled]:
        """With `reuse`, blocks that the state has already are not fetched."""
        self._reuse = self._cover.compares = reuse
        yield from self._guess(True)  # While the first dials are out.
        while True:
            choice = yield from self._choose()
            self._layouts.add(choice.shape.layout)
            if len(self._layouts) > _LAYOUTS:
                choice = yield from self._halt(choice)
            try:
                pulled = yield from self._attempt(choice)
            except Restart as restart:
                yield from self._give_up(choice, restart)
            else:
                if pulled:
                    return pulled
                self._let_go()

    def _wait(self) -> Task[None]:
        self._attended_at = math.inf
        try:
            yield from super()._wait()
        finally:
            self._attended_at = self.now

    def _choose(self) -> Task[Choice]:
        cover, began, since, was = self._cover, self.now, self.now, 0.0
        cover.patience_s = self.patience_s
        # Joiners that took each other's room must not do so again the moment that it is free.
        delay_s = self._chance.uniform(0, 0.02 * 2 ** min(self._misses, 6)) * bool(self._misses)
        while True:
            found = cover.choose(self.now, self.now - began)
            limit_s = 0.0 if isinstance(found, Choice) else found.limit_s
            since, was = since if limit_s == was else self.now, limit_s
            if isinstance(found, Choice):
                if found.shared or cover.halted is not None or self.now - since >= delay_s:
                    return found
                self._alarm.set(since + delay_s)
            elif self.now - since >= limit_s or self.now - began > max(
                join.ROOM_S, self.patience_s
            ):
                raise self._refusal(found.reason)
            yield from self._wait()

    def _halt(self, choice: Choice) -> Task[Choice]:
        """Shards are ordered by their layout, so the donors stay until the step's is known."""
        members, self._described = [each for each in self.roster.open if each.whole], {}
        for member in members:
            member.line.send(wire.Stay(choice.step))
            member.line.send(wire.Describe(choice.step, True))

        def is_known(member: Member) -> bool:
            if not member.opened or self._cover.left.get(member, -1) >= choice.step:
                return True
            return member.opened.layout == self._described.get(member)

        while self.now < choice.overdue_at and not all(map(is_known, members)):
            yield from self._wait()
        self._cover.halted = choice.step
        return (yield from self._choose())

    def _attempt(self, choice: Choice) -> Task[Pulled | None]:
        """None if all that it did was to prepare the next attempt."""
        shape, target, ledger = choice.shape, self._target, Ledger(choice.shape, choice.step)
        self._choice, self._chosen_at, self._unfit = choice, self.now, set()
        planner = self._stage(ledger, max(1, len(shape.sizes) // self.shards) if self.shards else 1)
        if choice.stay and not self._own:  # No trainer is to wait for work on the joiner's disk.
            ledger.presume()
            yield from self._open(choice, False)
            return None
        everybody = choice.shared or self._thorough
        vote = self._vote = Vote(self.roster, shape, choice.step, everybody, self.now)
        vote.insists = self._failures + self._misses < _INSISTENCE
        if compares := not (choice.holds or choice.stay):
            ledger.presume()
        else:
            draft = ledger.open(WHOLE, choice.step)
            planner.bind(draft, self._ordered(choice), not choice.stay)
            planner.theirs = None if self._reuse else {}
        if choice.stay:  # Before the step is asked about, so that an answer shows that it holds.
            self._renew_stay(choice.step)
        vote.poll(self.now)  # Likewise ahead of the orders, so that a held step is hashed too.
        outline, planner.theirs = yield from self._open(choice, compares)
        self._alarm.set()
        if compares and not (yield from self._matches(outline, vote)):
            if not self._cover.compares:
                raise Restart(f"step {choice.step} was described wrongly")
            self._cover.compares = False
            return None
        while not self._is_sure(choice, planner, vote):
            yield from self._wait()
        yield from self._pin(outline.run, outline.step, shape.nbytes)
        opened = (each.opened for each in self.roster.whole)
        told = (Origin(each.run, each.descent) for each in opened if each and each.descent)
        descent = recorded(Origin(outline.run, UNKNOWN), told)
        self._own, self._attached_at = None, self.now
        yield from self._attach()
        if not compares and not (yield from self._matches(outline, vote)):
            outline = yield from self._mend(outline, planner, vote)
        yield from self._withdraw()
        yield from self._report(True)
        yield from outside(lambda: target.finish(outline))
        outvoted = () if self.roster.terms.authority else vote.dissenters
        found = outline.run, vote.root or b"", vote.witnesses, outvoted
        pulled = self.account.pulled(ledger, *found)
        return dataclasses.replace(pulled, versions=outline.versions, descent=descent)

    def _is_sure(self, choice: Choice, planner: Planner, vote: Vote) -> bool:
        """Whether the state may be written: the step is held, or a donor is overdue."""
        if choice.shared and not vote.root:
            return False
        donors = planner.donors.values()
        held = (d.holds.difference(*(shards for _, shards in d.asked.values())) for d in donors)
        covered = len(set().union(*held)) == len(choice.shape.sizes)
        if choice.stay:  # One that has left the step may have been needed for the vote.
            if any(step >= choice.step for step in self._cover.left.values()):
                return bool(vote.root)
            covered = bool(donors) and not any(each.asked for each in donors)
        return covered or not (choice.holds or choice.stay) or self.now > choice.overdue_at

    def _open(self, choice: Choice, compares: bool) -> Task[tuple[Outline, dict[int, bytes]]]:
        """Opens the load. Returns the outline, and the hashes of the blocks that it may reuse."""
        outline = yield from self._get_outline(wire.Describe(choice.step, True))
        if outline.layout != choice.shape.layout:
            raise Restart("the layout has changed")
        yield from outside(lambda: self._target.open(outline, True))
        if compares:
            return outline, {}
        if not self._own or self._own[0] != outline.layout:
            shards = range(len(choice.shape.sizes) * self._reuse)
            hashes = yield from outside(lambda: self._target.own_hashes(shards))
            self._own = outline.layout, hashes
        return outline, self._own[1]

    def _matches(self, outline: Outline, vote: Vote) -> Task[bool]:
        """Waits for every shard and for the vote, and returns whether the roots match."""
        while not self._ledger.landed:
            yield from self._offer()
            yield from self._wait()
            reported_at = self.now
            yield from self._report(False)
            self._lost_s += self.now - reported_at
        self._ours = yield from outside(lambda: self._target.roots(outline, (COMMON, WHOLE)))
        while not vote.root:
            yield from self._wait()
        self.roster.shunned |= vote.dissenters
        return whole_root(self._ours) == vote.root and outline.describer not in vote.dissenters

    def _mend(self, outline: Outline, planner: Planner, vote: Vote) -> Task[Outline]:
        """Fetches again whatever came from those who have not vouched for the right root."""
        ledger, self._thorough = self._ledger, True
        yield from self._withdraw()
        if outline.describer not in vote.backers:
            self._describe = None
            outline = yield from self._get_outline(wire.Describe(outline.step, True))
        sound = {self.account.source(name) for name in vote.backers}
        # With `reuse`, a wrong donor may also have called our wrong blocks right.
        wrong = [n for n, given in ledger.given.items() if not {s for s, _ in given} <= sound]
        first = {n: max(ledger.given[n], key=lambda each: each[1])[0] for n in wrong}
        if wrong and self._ours[WHOLE] != vote.roots[WHOLE]:
            # An authority's helpers are not suspects: their states differ in a few buffers.
            shards = wrong if self._reuse or self.roster.terms.authority else []
            planner.theirs = yield from outside(lambda: self._target.own_hashes(shards))
            self._unfit |= planner.donors.keys() - {*vote.backers}
            planner.bind(ledger.redo(WHOLE, wrong), {}, bool(self._choice and self._choice.holds))
            self._alarm.set()
        if not (yield from self._matches(outline, vote)):
            raise Restart(f"what came of step {ledger.step} is not what its witnesses hold")
        if not self._reuse:
            ledger.credit_kept(first)
        return outline

    def _give_up(self, choice: Choice, restart: Restart) -> Task[None]:
        log.info("Gave up step %d: %s", choice.step, restart)
        cover, vote, planner = self._cover, self._vote, self._planner
        if self._sink is not None:
            self.account.retries += 1
            self._lost_s += self.now - self._attached_at
        failed = bool(self._ledger.given or (vote and vote.split))
        self._failures, self._misses = self._failures + failed, self._misses + (not failed)
        self._reasons += [str(restart)] * failed
        if self._failures > MAX_RETRIES:  # The last attempt may have ended by chance.
            usual = max(reversed(self._reasons), key=self._reasons.count)
            raise self._refusal(usual, may_pass=False)
        if self._misses > _MAX_MISSES:
            raise self._refusal(str(restart))
        self.roster.shunned |= restart.corrupt | (vote.dissenters if vote else set())
        self._thorough |= bool(vote and vote.split)
        cover.stalled |= {n for n, d in planner.donors.items() if d.stalled} if planner else set()
        passed = any(m.position and m.position.step > choice.step for m in self.roster.open)
        if passed and not (failed or choice.shared):
            cover.margin_s = min(2 * cover.margin_s, _LONGEST_MARGIN_S)
        if choice.shared or self._sink:
            cover.oldest = choice.step + choice.shared
        self._let_go()
        yield from self._withdraw()

    def _let_go(self) -> None:
        self._ledger.seal()
        if isinstance(self._failure, Restart):  # It is of the attempt that has just ended.
            self._failure = None
        self._planner = self._sink = self._choice = self._vote = self._describe = None
        self._stayed, self._cover.halted = (-math.inf, -1), None
        for member in self.roster.open:
            member.line.send(wire.Order(0, b""))
            member.line.send(wire.Stay(None))
            member.forget(wire.Watch)

    # Other joiners.

    def _ordered(self, choice: Choice) -> Mapping[str, Sequence[int]]:
        """Shuffles each donor's shards, so that joiners have different ones to give each other."""
        if not self.roster.terms.address:
            return choice.holds
        return {name: self._chance.sample(own, len(own)) for name, own in choice.holds.items()}

    def _offer(self) -> Task[None]:
        ledger, (then, count) = self._ledger, self._offered or (-math.inf, 0)
        wanted = self.roster.peers and not any(map(_has_parts, self.roster.donors))
        if wanted and count != len(ledger.given) and self.now - then > _OFFER_S:
            self._offered = self.now, len(ledger.given)
            lacking = runs_of(ledger.drafts[WHOLE].missing)
            offer = ledger.step, lacking, UNVERSIONED, ledger.shape.layout
            yield from outside(lambda: self._calls.offer(*offer))

    def _withdraw(self) -> Task[None]:
        if self._offered:
            self._offered = None
            yield from outside(lambda: self._calls.offer(self._ledger.step, None, UNVERSIONED, b""))

    # Each tick.

    def _may_describe(self, member: Member) -> bool:
        if (vote := self._vote) and vote.dissenters and member.name not in vote.backers:
            return False
        leads = may_lead(self.roster, member)
        return leads and self._is_alike(member) and super()._may_describe(member)

    def _may_supply(self, member: Member) -> bool:
        holds = self._suppliers.get(member.name) is member  # Whatever its layout has become.
        rolls = not member.whole and _has_parts(member)
        return (holds or self._is_alike(member)) and not rolls and super()._may_supply(member)

    def _is_alike(self, member: Member) -> bool:
        return bool(member.opened and member.opened.layout == self._ledger.shape.layout)

    def _refresh_layouts(self, step: int) -> None:
        """A donor that reads its state only when it is asked may announce an earlier layout."""
        for member in self.roster.open:
            if not self._is_alike(member) and (member, step) not in self._refreshed:
                self._refreshed.add((member, step))
                member.line.send(wire.Describe(step, True))

    def _hear(self, member: Member, answer: wire.Answer, payload: bytes) -> None:
        super()._hear(member, answer, payload)
        if isinstance(answer, wire.Passed):
            self._cover.left[member] = answer.step
        elif isinstance(answer, wire.Described):
            self._described[member] = answer.layout
        if self._vote:
            self._vote.hear(member, answer, self.now)

    def _fetch(self, planner: Planner) -> None:
        if self._choice and self.roster.terms.authority:
            self._refresh_layouts(self._choice.step)
        positions = (each.position for each in self.roster.donors if each.position)
        if saved := [run for each in positions for run in each.saved or ()]:
            planner.prefer(sorted(shards_of(set(saved))))  # Their donors can then free the copies.
        # On slow links some donor always seems to be stalling, and a new attempt fares no better.
        planner.patience_s = self._lost_s if self.now - self._moved_at < _STANDSTILL_S else 0.0
        super()._fetch(planner)
        if self._choice and self._choice.stay:
            self._renew_stay(self._choice.step)
        elif self._cover.halted is not None and self._outline:
            self._cover.halted = None  # The orders have gone, and they hold the step from now on.
            for member in self.roster.open:
                member.line.send(wire.Stay(None))

    def _renew_stay(self, step: int) -> None:
        """Renews the donors' stay, but only while the pull advances, so a hung one frees them."""
        (then, before), left = self._stayed, sum(self._ledger.left)
        donors = [each for each in self.roster.donors if self._may_supply(each)]
        early = left and all(each.position and each.position.step < step for each in donors)
        trickles = left and self._sink and self._came_at > then
        self._require_pace(left)
        if (left != before or early or trickles) and (self.now - then > wire.PING_S or not left):
            stepping = any(m.position and m.position.is_stepping(self.now) for m in donors)
            if before < 0 < left and stepping and not self._has_snapshots:
                log.warning(
                    "The donors' spare memory cannot hold the state, so training waits for this "
                    "%s. More members, or a larger `snapshot_budget_bytes`, avoid that.",
                    "checkpoint" if self.roster.terms.salvage else "pull",
                )
            self._stayed = self.now, left
            wanted = runs_of(n for n, size in enumerate(self._ledger.left) if size)
            for member in donors:
                member.line.send(wire.Stay(step if left else None, wanted))

    @property
    def _has_snapshots(self) -> bool:
        """Whether the donors can keep a step for this pull while they train on."""
        return all(m.position and m.position.saved is not None for m in self.roster.donors)

    def _require_pace(self, left_bytes: int) -> None:
        """Gives up a pull that trickles so slowly that training would wait for minutes."""
        read_bytes = sum(each.line.counters.read_bytes for each in self.roster.members.values())
        then, before, read_then = self._landing
        if left_bytes != before or not self._sink:
            self._landing = self.now, left_bytes, read_bytes
        elif self.now - then > wire.STAY_S and read_bytes > read_then:
            rate = (read_bytes - read_then) / (self.now - then)
            training = not all(each.ended for each in self.roster.credits.values())
            if training and left_bytes > rate * _TRICKLE_S:
                reason = f"at {rate:,.0f} bytes a second, training would wait for too long"
                self._trickles += 1  # The first may have been a moment's trouble.
                self._landing = self.now, -1, 0
                raise Restart(reason) if self._trickles < 2 else self._refusal(reason)

    def _would_stay_long(self, choice: Choice) -> bool:
        """Whether the stay would be long, and the donors could hold the step in memory instead."""
        (then, before), left = self._trial, sum(self._ledger.left)
        if not self._sink or left > before:
            self._trial, self._hiccups_left = (self.now, left), 0
            return False
        if (waited_s := self.now - then) < _TRIAL_S:
            return False
        self._trial = self.now, left  # Blocks that the pull already had say nothing of the rest.
        if left * waited_s <= _LONG_STAY_S * (before - left):
            self._hiccups_left = _HICCUPS
            return False
        if self._hiccups_left:
            self._hiccups_left -= 1
            return False
        shards, donors = len(choice.shape.sizes), self.roster.donors
        training = not all(each.stopped for each in self.roster.credits.values())
        return training and sum(join.reservations(shards, donors, True).values()) >= shards

    def _make_way(self) -> None:
        """The ticks go on while the caller's thread hangs, so the donors cannot tell."""
        members = self.roster.open
        idle_s = self.now - max(self._attended_at, self._came_at)
        if idle_s > self._absence_s and any(m.opened and m.opened.joiners > 1 for m in members):
            self._planner, self._absence_s = None, 2 * self._absence_s
            for member in members:
                member.line.send(wire.Order(0, b""))
            log.warning("This pull has not run for %.0f s, and makes way for another.", idle_s)
            raise Restart("it made way for another pull")

    def _review(self) -> None:
        super()._review()
        choice, planner, members = self._choice, self._planner, self.roster.open
        if not (choice and planner):
            return
        self._make_way()
        late = all(each.position.step < choice.step for each in members if each.position)
        if late and self.now > choice.overdue_at:
            raise Restart(f"step {choice.step} did not come")
        if trouble := (self._vote and self._vote.poll(self.now)) or planner.lost:
            raise Restart(trouble)
        asked = (self._describers.get(each) for each in members if self._may_describe(each))
        if not self._outline and all(at == -math.inf for at in asked):
            raise Restart(f"no member can describe step {choice.step}")
        pauses = choice.stay and not self._has_snapshots
        if pauses and not self._cover.slow and self._would_stay_long(choice):
            self._cover.slow = True
            raise Restart("training would wait for too long")
        since = self._moved_at if self._sink else self._chosen_at  # Another pull may have the room.
        draft, stuck = self._ledger.drafts.get(WHOLE), self.now - since > _STUCK_S
        if draft and choice.holds and planner.donors and stuck and planner.lacks_room(draft):
            raise Restart(f"no live donor holds all of step {choice.step}")


def _has_parts(member: Member) -> bool:
    """Whether the member serves in parts. Its shards are then numbered unlike a whole pull's."""
    return bool(member.opened and not member.opened.obstacle)
