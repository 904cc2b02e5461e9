"""A joiner's decisions in one attempt: whom to ask, which step it is, and which root is right.

Pure: tell it what happened, then `poll` it with the time to get what to do.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass

import msgspec

from swarmfill.transfer import stripes
from swarmfill.transfer.wire import MAX_NEIGHBORS, Credit, Offered, Pinned, Refused, Root, Terms

NEIGHBOR_WAIT_S = 1.0
"""With no neighbor connected for this long, other members are asked."""
FIRST_ANSWER_S = 30.0
"""For members that answer pings but hold no step for us, as during a long `apply`."""
VOTE_WAIT_S = 0.5
"""The least wait for a missing vote, once the others make a majority without it."""
LAST_VOTE_S = 10.0
"""The least wait for a vote without which there is no majority."""
NEXT_WITNESS_S = 0.25
_FALLBACK_DONORS = 6
_MAX_KNOWN = 64


@dataclass(frozen=True)
class Dial:
    address: str
    donor: bool


@dataclass(frozen=True)
class Ask:
    """Send a `Pin`. It wants a copy if the member was dialed as a donor."""

    address: str
    step: int | None
    places: int = 0
    ring: tuple[str, ...] = ()


@dataclass
class Candidate:
    donor: bool
    since: float = 0.0
    reached: bool = False
    name: str | None = None
    asked: Ask | None = None
    offer: Offered | None = None
    """It chooses no step until it is told the ring."""
    pinned: Pinned | None = None
    """Only ever of the attempt's step."""
    vote: Root | None = None
    failure: str | None = None
    reloading: bool = False
    moved_on: bool = False
    """Its failure was only that it no longer had the step."""

    @property
    def juror(self) -> bool:
        """As far as is known."""
        return not self.pinned or self.pinned.credit.juror


class Pinning:
    """`copy=False` only gathers roots, and `compare` has them voted on but wants no blocks either.
    With an `authority`, that one's word is the verdict."""

    def __init__(
        self,
        terms: Terms,
        now: float,
        *,
        own_name: str,
        copy: bool = True,
        compare: bool = False,
        members: Sequence[str] = (),
        doubted: Collection[str] = (),
        unfit: Collection[str] = (),
        authority: str | None = None,
    ) -> None:
        self.terms = terms
        self.candidates: dict[str, Candidate] = {}
        self.members = dict.fromkeys(members)
        """Those known besides the neighbors, in the order in which they are tried."""
        self.chosen: Pinned | None = None
        """The first answer, which sets the step."""
        self.verdict: Root | None = None
        self.failure: str | None = None
        self.newest_step = terms.min_step
        self._own_name, self._copy, self.authority = own_name, copy, authority
        self.compare = compare
        self.queued_s = 0.0
        """For how long it has waited for its turn. That counts against no limit."""
        self.donors_needed = 0
        """Set if it has failed for want of so many donors."""
        self._doubted, self._unfit = doubted, unfit
        self._began = self._chosen_at = now
        self._places = 0
        self._ring: tuple[str, ...] = ()
        self._starts: tuple[int, ...] = ()
        self._chooser: str | None = None
        self._covered_at: float | None = None
        self._first_vote_s: float | None = None

    @property
    def votes(self) -> list[Root]:
        return list(self.voters.values())

    @property
    def voters(self) -> dict[str, Root]:
        """By name. What is salvaged from a group with no juror left rests on the others."""
        everyone = [each for each in self.candidates.values() if each.vote]
        jurors = [each for each in everyone if each.juror]
        counted = jurors or (everyone if self._salvaging else [])
        return {each.name or "": each.vote for each in counted if each.vote}

    @property
    def _credits(self) -> list[Credit]:
        return [each.pinned.credit for each in self.candidates.values() if each.pinned]

    @property
    def _salvaging(self) -> bool:
        return self.terms.salvage and all(credit.stopped for credit in self._credits)

    def dissents(self, address: str) -> bool:
        vote = self.candidates[address].vote
        return bool(vote and self.verdict and vote.root != self.verdict.root)

    def undecided(self) -> list[str]:
        """Those that may yet pin the step."""
        return [at for at, each in self.candidates.items() if not each.pinned and not each.failure]

    def terms_of(self, ask: Ask) -> Terms:
        starts = self._starts if ask.ring == self._ring else ()
        return msgspec.structs.replace(self.terms, places=ask.places, ring=ask.ring, starts=starts)

    def reached(self, address: str) -> None:
        """TCP is up."""
        self.candidates[address].reached = True

    def connected(self, address: str, name: str) -> None:
        candidate = self.candidates[address]
        if name == self._own_name:
            self.lost(address, "it has this worker's own name")
        elif any(each.name == name for each in self.candidates.values()):
            self.lost(address, f"it is {name} again")  # One member, one vote.
        else:
            candidate.reached, candidate.name = True, name

    def lost(self, address: str, reason: str) -> None:
        """Its vote stands, if it has given one."""
        candidate = self.candidates[address]
        candidate.failure = candidate.failure or reason

    def answered(self, address: str, answer: Offered | Pinned | Root | Refused, now: float) -> None:
        candidate = self.candidates[address]
        if candidate.failure:
            return
        if not isinstance(answer, Root) and len(self.members) < _MAX_KNOWN:
            self.members |= dict.fromkeys(answer.members)
        match answer:
            case Refused():
                self.lost(address, answer.reason)
                candidate.reloading = answer.reloading
                candidate.moved_on = answer.newest_step is not None
                self.newest_step = max(self.newest_step, answer.newest_step or 0)
            case Offered():
                candidate.offer = answer
                if address == self._chooser:  # Its slot went to another after all.
                    self._ring, self._starts, self._chooser = (), (), None
            case Pinned():
                self._on_pinned(address, answer, now)
            case Root() if candidate.pinned and answer.step == candidate.pinned.step:
                candidate.vote = answer
                if self._first_vote_s is None:
                    self._first_vote_s = now - self._chosen_at

    def poll(self, now: float) -> list[Dial | Ask]:
        """Afterwards look at `chosen`, `verdict` and `failure`."""
        if self.failure:
            return []
        actions: list[Dial | Ask] = []
        for address, wanted in self._wanted(now):
            donor = wanted and not self.compare
            if address not in self.candidates and len(self.candidates) < MAX_NEIGHBORS + 32:
                self.candidates[address] = Candidate(donor, now)
                actions.append(Dial(address, donor))
        if not self.chosen:
            self._gather(now)
        offered = any(each.offer for each in self.candidates.values())
        for address, each in self.candidates.items():
            if self.chosen:
                ask = Ask(address, self.chosen.step, ring=self.chosen.ring)
            else:
                ask = Ask(address, None, self._places, self._ring * (address == self._chooser))
            may_ask = self.chosen or offered or self.authority in (None, address)
            if each.name and may_ask and not (each.failure or each.pinned or each.asked == ask):
                each.asked = ask
                actions.append(ask)
        if self.failure:
            return []
        if not self.chosen:
            if not self._pending():
                self._fail("no member could be pinned")
            elif now - self._began - self.queued_s > FIRST_ANSWER_S:
                self._fail(f"no member had a step to give within {FIRST_ANSWER_S:.0f} s")
        elif not self.verdict:
            self._judge(self.chosen, now)
        return actions

    def explain(self, what: str) -> str:
        failures = [f"{at}: {each.failure}" for at, each in self.candidates.items() if each.failure]
        return f"{what} ({'; '.join(failures[:8])})" if failures else what

    def _on_pinned(self, address: str, answer: Pinned, now: float) -> None:
        candidate, run = (
            self.candidates[address],
            self.chosen.run if self.chosen else self.terms.run,
        )
        if run not in (None, answer.run):
            self.lost(address, "it belongs to another run")
        elif answer.step < self.terms.min_step:
            self.lost(address, f"it offered step {answer.step}, which is too old")
        elif not self.chosen and self.authority not in (None, address):
            self.lost(address, "it chose a step before the authority")
        elif not self.chosen:
            self.chosen = candidate.pinned = answer
            self._chosen_at = now
            self.members = dict.fromkeys(answer.members) | self.members
        elif answer.step == self.chosen.step:  # Otherwise it chose too, and is asked again.
            candidate.pinned = answer
        self.newest_step = max(self.newest_step, answer.step if not candidate.failure else 0)

    def _offers(self) -> dict[str, Offered]:
        return {at: c.offer for at, c in self.candidates.items() if c.offer and not c.failure}

    def _counted(self, now: float) -> list[str]:
        """The donors that have made an offer, or have yet had little time to."""
        return [
            address
            for address, each in self.candidates.items()
            if not each.failure and (each.offer or now - each.since < NEIGHBOR_WAIT_S)
        ]

    def _gather(self, now: float) -> None:
        """Deals the stripes once the donors' slots are all free and ready, and not before."""
        if any(self.candidates[address].failure for address in self._ring):
            self._ring, self._starts, self._chooser = (), (), None
        if self._ring or not (offers := self._offers()):
            return
        if not (most := stripes.most_places(offers.values())):
            self._places = 0  # No donor sets memory aside until it is told a number.
            if len(offers) == sum(not each.failure for each in self.candidates.values()):
                self.donors_needed = stripes.donors_needed(offers.values())
                self._fail(stripes.shortage(offers.values()))
            return
        counted = len(self._counted(now))
        self._places = places = min(most + counted - len(offers), MAX_NEIGHBORS)
        ready = {
            address: each
            for address, each in offers.items()
            if each.ready and (each.places == places or each.usual_bytes == each.most_bytes)
        }
        if len(ready) < len(offers):
            self.queued_s = now - self._began
        if not ready or (self.authority and self.authority not in ready):
            return
        if not stripes.cover(ready.values(), places):
            self._covered_at = None
            return
        self._covered_at = now if self._covered_at is None else self._covered_at
        if len(ready) < counted and now - self._covered_at < NEIGHBOR_WAIT_S:
            return
        ring = sorted(ready, key=lambda at: (at != self.authority, not ready[at].credit.juror))
        self._ring = tuple(ring[:MAX_NEIGHBORS])
        self._starts = stripes.starts([ready[at] for at in self._ring], places)
        self._chooser = self.authority or max(self._ring, key=lambda at: ready[at].step)

    def _pending(self) -> list[str]:
        """Those from whom a vote may yet come."""
        return [
            address
            for address, each in self.candidates.items()
            if not each.failure
            and not each.vote
            and (each.juror or self._salvaging)
            and self.authority in (None, address)
        ]

    def _wanted(self, now: float) -> list[tuple[str, bool]]:
        terms, waited_s = self.terms, now - self._began
        others = [each for each in self.members if each not in terms.neighbors]
        if not self._copy:  # Every witness hashes the whole state, so ask no more than needed.
            failed = sum(bool(each.failure) or not each.juror for each in self.candidates.values())
            count = terms.panel + failed + int(waited_s / NEXT_WITNESS_S) * (not self.chosen)
            return [(each, False) for each in [*terms.neighbors, *others][:count]]
        wanted = [(each, True) for each in terms.neighbors]
        live = {at: each for at, each in self.candidates.items() if not each.failure}
        if self.chosen:
            wanted += [(each, True) for each in self.chosen.ring or others[: terms.more_donors]]
            short = sum(each.reached and each.juror for each in live.values()) < terms.panel
            if not self.verdict and (short or self._is_late(now, 0.2) or self._is_split()):
                wanted += [(each, False) for each in others[: terms.panel]]
        elif offers := self._offers():
            usual = stripes.donors_needed(offers.values(), MAX_NEIGHBORS)
            size = max(usual, len(terms.neighbors) + terms.more_donors)
            fresh = [at for at in others if at not in self.candidates and at not in self._unfit]
            wanted += [(each, True) for each in fresh[: max(0, size - len(self._counted(now)))]]
        elif self.candidates and not any(
            each.name or (address not in self._doubted and waited_s < NEIGHBOR_WAIT_S)
            for address, each in live.items()
        ):
            fresh = [each for each in others if each in live or each not in self.candidates]
            wanted += [(each, True) for each in fresh[:_FALLBACK_DONORS]]
        return wanted

    def _is_split(self) -> bool:
        return len({vote.root for vote in self.votes}) > 1

    def _is_late(self, now: float, least_s: float) -> bool:
        """Hashing takes as long as the state is large, and the first vote shows how long."""
        return now - self._chosen_at > least_s + 3 * (self._first_vote_s or 0.0)

    def _judge(self, chosen: Pinned, now: float) -> None:
        pending, votes = len(self._pending()), self.votes
        if self.authority:
            self.verdict = self.candidates[self.authority].vote
            if not self.verdict and not pending:
                self._fail(f"the authority did not vouch for step {chosen.step}")
            return None
        # A member that is cut off knows of the others all the same, so it cannot vouch alone.
        jurors = max(credit.jurors for credit in self._credits)
        reloading = sum(each.reloading for each in self.candidates.values())
        panel = min(self.terms.panel, jurors or len(self.terms.neighbors))
        least = max(1, min(2, panel, jurors - reloading))
        if self._salvaging:
            least = 1
            if self.newest_step > chosen.step:
                return self._fail(f"a survivor has a newer step than {chosen.step}")
        hashing_s = chosen.state_bytes / 200e6 * (self._first_vote_s is None)
        over = not pending or self._is_late(now, LAST_VOTE_S + hashing_s)
        patient = not over and not self._is_late(now, VOTE_WAIT_S)
        root, lead = max(
            Counter(v.root for v in votes).items(), key=lambda x: x[1], default=(b"", 0)
        )
        against = len(votes) - lead
        passed = self.newest_step > chosen.step + 1 and not chosen.ring  # A ring holds its step.
        if not self._copy:
            decided = bool(votes) and (len(votes) >= panel or not patient)
        elif patient:
            decided = len(votes) >= panel and (not against or lead > against + pending)
        else:
            decided = lead >= least and lead > against
        if decided:
            self.verdict = next(vote for vote in votes if vote.root == root)
        elif over and against:
            self._fail(f"members disagree about step {chosen.step}, {lead} against {against}")
        elif over or (len(votes) < least and passed and not patient):
            self._fail(f"{len(votes)} of the {least} members needed vouched for step {chosen.step}")
        return None

    def _fail(self, what: str) -> None:
        self.failure = self.explain(what)
