"""What the leader puts in the next record, and when."""

from __future__ import annotations

import logging
import math
from collections.abc import Collection
from typing import NamedTuple

from msgspec.structs import replace

from swarmfill.group import bits
from swarmfill.group.allreduce.round import Round
from swarmfill.group.context import Context, Proposal
from swarmfill.group.events import MAX_NAMED, Dissent, Handover, Stage, Verdict
from swarmfill.group.leader import jury, voters
from swarmfill.group.leader.eviction import Inquiry
from swarmfill.group.leader.handover import Closing, Founding
from swarmfill.group.leader.hearing import Hearing
from swarmfill.group.leader.heir import Bench, Seating
from swarmfill.group.leader.patrol import Patrol, Plan
from swarmfill.group.leader.roll_call import RollCall
from swarmfill.group.leader.slow_links import SlowLinks
from swarmfill.group.leader.steward import Steward
from swarmfill.group.log.records import SEASONING_STEPS, Member, Payload, Record, Update, digest
from swarmfill.group.members.link_quality import Schedule, Survey
from swarmfill.group.members.reachability import Reports
from swarmfill.group.messages import Ballot, Petition, Wish

log = logging.getLogger(__name__)

MAX_MEMBERS = 4096
_PETITION_S = 1.5
"""A petition that is not repeated lapses, so that a dead joiner is neither admitted nor ranked."""
_RIDE_S = 0.6
"""How long a change that is not urgent waits for a step to carry it."""
_REGAINED_S = 0.5
"""After a majority is back, how long the rest get to be heard too."""
_REVIEW_S = 0.25
"""How often the seats are looked at while nothing else calls for a record."""
_SLOW_STEP_S = 1.0
_HUNG_JUROR_S = 30.0
"""How long a juror that hangs is waited for, when the run would pass to others without it."""
_HUNG_JUROR_STEPS = 5
_IMPOSSIBLE_SUM = (
    "Step %d is taken with no gradient, since their sum has a value that they cannot have given. "
    "A bit has flipped in some member's memory, or a gradient was changed during `commit`."
)


class _Request(NamedTuple):
    petition: Petition
    first_at: float
    last_at: float


class _Roles(NamedTuple):
    """Who is what after a record."""

    removed: tuple[str, ...]
    admitted: tuple[Member, ...]
    gone: set[str]
    members: dict[str, Member]
    staying: dict[str, int]
    """Those that keep their ranks."""
    ranked: tuple[str, ...]
    """Those that get one."""
    bench: Bench


class Leader:
    def __init__(self, context: Context, survey: Survey) -> None:
        self._context, self._survey = context, survey
        self._surveys = Schedule(context.clock.now)
        self.inquiry = Inquiry(context)
        self.reports = Reports(context)
        self.roll = RollCall(context)
        self._reviewed_at = context.clock.now
        self._new_voters = False
        """Some have been seated since the last step."""
        self._hearing = Hearing(context)
        self._seating = Seating(context, self._hearing)
        self._slow_links = SlowLinks(context, self.inquiry)
        self._steward = Steward(context, self._slow_links)
        self._requests: dict[str, _Request] = {}
        self._dissents: dict[str, Dissent] = {}
        """Those that have yet to be logged, by name."""
        self._closing, self._founding = Closing(context), Founding(context)
        self._patrol = Patrol(context)
        self._quorate_since: float | None = -math.inf
        self._ruled: tuple[object, jury.Ruling | jury.Undecided] | None = None
        """The facts that the jury last had, and what it made of them."""
        self._jury_needed = False
        self._decidable_at = context.clock.now
        """When a step last waited for no juror's word."""
        self.undecided = ""
        """Why the step waits, although everybody who is awaited has answered."""

    def petition(self, petition: Petition) -> None:
        name, now = petition.member.name, self._context.clock.now
        earlier = self._requests.get(name)
        if not self._open(petition) or (not earlier and len(self._requests) >= MAX_MEMBERS):
            return
        if earlier and earlier.petition.member == petition.member:
            if earlier.petition.wish > petition.wish:
                return
            if earlier.petition.wish == petition.wish:
                self._requests[name] = _Request(petition, earlier.first_at, now)
                return
        self._requests[name] = _Request(petition, now, now)

    def move(self, entry: Dissent | Handover) -> None:
        if isinstance(entry, Dissent):
            self._dissents[entry.name] = entry
        else:
            self._closing.ask(entry)

    def next_record(self, round: Round, ballot: Ballot) -> tuple[Record, Payload] | None:
        context = self._context
        view, now = context.view, context.clock.now
        if context.just_woken():
            return None
        self._requests = {
            name: request
            for name, request in self._requests.items()
            if now - request.last_at < _PETITION_S and self._open(request.petition)
        }
        audit = self._calls_audit(round)
        ruling = None if audit or view.stage is Stage.ENDED else self._rule(round)
        if handover := self._closing.next_stage(ruling, round.collection.contributors):
            ruling = None
        self._decidable_at = self._decidable_at if self.undecided else now
        if not (ruling or self._complete(round)):
            self._steward.foresee(round, self.inquiry.given_up, ballot)
        lift = round.better_lift(ruling.kind) if ruling else None
        is_ruled = ruling is not None
        ruling = self._once_summed(round, ruling, ballot) if ruling and lift is None else None
        stepping = ruling is not None
        urgent = view.proposer != context.me.name or audit or self._seating.outdated(round)
        hidden = self.reports.hidden()
        verdict = ruling.verdict if ruling else self._early_verdict(round)
        urgent |= hidden != view.hidden or lift is not None or (bool(verdict) and not stepping)
        links = self._next_slow_links(round, ruling, is_ruled)
        self._dissents = {
            n: each for n, each in self._dissents.items() if each not in view.dissents
        }
        urgent |= links != view.slow_links or bool(self._dissents or handover)
        # Such a record could pass only once the missing are back, and it would then be wrong.
        self._quorate_since = self._quorate_since or now if context.quorate() else None
        settled = now - (self._quorate_since or now) > _REGAINED_S
        evicted = self.inquiry.evictable() if settled else []
        calm = settled and view.started and not self.inquiry.suspects
        review = bool(self.roll.called) or (calm and now - self._reviewed_at > _REVIEW_S)
        review |= not view.started and len(view.members) >= self._founding.size()
        review |= settled and self.inquiry.mediator() is not None
        if not (stepping or urgent or evicted or self._requests or review):
            return None

        roles = self._roles(round, ruling, self._removals(evicted, stepping, round))
        leaving = self._wishing(Wish.LEAVE)
        if not (stepping or urgent or roles.gone or roles.ranked or review or leaving):
            return None
        self._reviewed_at = now
        slow = self._survey.slow() if stepping else view.slow
        next_voters, proposer = self._seats(roles, slow, hidden, stepping, links)
        if not self._may_seat(next_voters, roles):
            # The voters stay as they are meanwhile, and nothing else waits for the roll call.
            roles = self._roles(round, ruling, roles.removed, keeping=view.voters)
            next_voters, proposer = view.voters, context.me.name
        reseated = {*next_voters} != {*view.voters} or proposer != view.proposer
        if not (stepping or urgent or roles.gone or roles.ranked or (reseated and not leaving)):
            return None

        removed, admitted, gone, members, staying, ranked, (unproven, acting, stateless) = roles
        update: Update | None = None
        payload: Payload = b""
        if ruling:
            plan = self._plan(round, ruling, {*unproven} - gone, ranked)
            ranked = plan.ranked if staying else ranked
            update, payload = self._reduce(round, ruling, plan)
        slow = tuple(name for name in slow if name in staying)
        hidden = tuple(name for name in hidden if name not in gone)
        if links:  # One that stands aside is still named, for as long as it is an outcast.
            away = {*evicted, *(each.name for each in view.outcasts)} - members.keys()
            links = {n: links[n] and n in staying for n in links if n in staying or n in away}
        if {*next_voters} != {*view.voters}:
            self.roll.end()
        self._new_voters |= not set(next_voters) <= set(view.voters)
        survey = stepping and self._surveys.due(now, self._survey.began, self._new_voters)
        # In stripes nobody relays an update. Probes would only load the links, and time the queues.
        survey &= not view.is_striped(update.length if update else None)
        self._new_voters &= not stepping
        record = Record(
            index=view.index + 1,
            previous=view.head,
            voters=next_voters,
            proposer=proposer,
            update=update,
            admitted=admitted,
            removed=removed,
            evicted=tuple(name for name in removed if name not in leaving),
            ranked=ranked,
            slow=slow,
            survey=survey and len(next_voters) > 1,
            verdict=self._with_incarnations(verdict) if verdict and verdict.against else verdict,
            unproven=unproven,
            joining=self._joining(members) if stepping else (),
            acting=acting,
            stateless=stateless,
            audit=audit,
            lift=lift,
            hidden=hidden,
            farewells=self._farewells(removed),
            slow_links=None if links == view.slow_links else links,
            dissents=tuple(self._dissents.values())[:MAX_NAMED],
            handover=handover,
        )
        self._dissents = {}  # If the record is not chosen, they are sent again.
        return record, payload

    def _with_incarnations(self, verdict: Verdict) -> Verdict:
        context, view = self._context, self._context.view
        heard = filter(context.peers.hears, context.peers.table.values())
        known = {peer.name: peer.incarnation for peer in heard}
        known |= {
            each.name: each.incarnation
            for each in (context.me, *map(view.members.__getitem__, view.ranked))
        }
        return replace(verdict, incarnations={n: known[n] for n in verdict.against if n in known})

    def _next_slow_links(
        self, round: Round, ruling: jury.Ruling | None, is_ruled: bool
    ) -> dict[str, bool]:
        late = self._steward.late(round)
        if ruling is None:
            return self._slow_links.between_steps(round, late, is_ruled, bool(self.undecided))
        size_bytes = 0
        if ruling.used:
            size_bytes = ruling.length or sum(round.collection.total().total(ruling.kind).sizes)
        return self._slow_links.after_step(round, size_bytes, late)

    def admission_after(self, proposal: Proposal) -> Record | None:
        """One that admits newcomers and changes nothing else. None follows another of its kind,
        or a stream of joiners would keep the steps waiting."""
        after, before, now = proposal.view, proposal.record, self._context.clock.now
        if not after.started or len(after.jurors) < 2 or (before.admitted and not before.update):
            return None
        fresh = {
            name: petition.member
            for name, (petition, _, last_at) in self._requests.items()
            if name not in after.members and name not in self._context.view.members
            if now - last_at < _PETITION_S and self._open(petition)
        }
        if not 0 < len(fresh) <= MAX_MEMBERS - len(after.members):
            return None
        return Record(
            index=after.index + 1,
            previous=after.head,
            voters=after.voters,
            proposer=after.proposer,
            admitted=tuple(fresh.values()),
            slow=after.slow,
            unproven=(*after.unproven, *fresh),
            hidden=after.hidden,
        )

    def _joining(self, members: dict[str, Member]) -> tuple[str, ...]:
        """From a learner's first beat to its first step. A standby that keeps up is not joining."""
        context, view = self._context, self._context.view
        pulling = (peer.name for peer in context.learners() if not peer.gossip.ready)
        first_step = view.step + SEASONING_STEPS
        fresh = (name for name in members if view.ranked.get(name, first_step) == first_step)
        standbys = {*view.standbys}
        return tuple(name for name in dict.fromkeys((*fresh, *pulling)) if name not in standbys)

    def _open(self, petition: Petition) -> bool:
        """Whether it could be granted now."""
        view, member = self._context.view, petition.member
        holder = view.members.get(member.name)
        if petition.wish == Wish.ADMIT:
            if self._context.far_behind(petition.index) or self._undone(petition):
                return False
            return holder is None or (holder != member and holder.incarnation == petition.replaces)
        return holder == member and not (petition.wish == Wish.RANK and member.name in view.ranked)

    def _undone(self, petition: Petition) -> bool:
        """A late copy must not bring back a worker that has since been admitted and removed."""
        index = petition.index
        while entry := self._context.log.after(index):
            if petition.member in entry.record.admitted:
                return True
            index += 1
        return False

    def _farewells(self, removed: tuple[str, ...]) -> dict[str, int]:
        leavers = (name for name in self._wishing(Wish.LEAVE) if name in removed)
        said = {name: self._requests[name].petition.farewell for name in leavers}
        return {name: parting for name, parting in said.items() if parting is not None}

    def _wishing(self, wish: Wish) -> list[str]:
        return [name for name, request in self._requests.items() if request.petition.wish == wish]

    def _mask(self, names: Collection[str]) -> int:
        context = self._context
        return sum({context.topology.mask(name) for name in names if name in context.view.ranked})

    def _complete(self, round: Round) -> bool:
        context, collection = self._context, round.collection
        awaited = context.active & ~collection.covered & ~self._mask(self.inquiry.given_up)
        return bool(collection.contributors) and not awaited

    def _calls_audit(self, round: Round) -> bool:
        view, collection = self._context.view, round.collection
        if view.stage >= Stage.DRAINED:
            return not view.audited
        return self._complete(round) and jury.needs_audit(
            view, collection.total(), collection.remarks
        )

    def _early_verdict(self, round: Round) -> Verdict | None:
        """A slow step's roots are logged before it ends, so that no join has to wait for that."""
        view = self._context.view
        if view.logged_root or not view.roots.parts or round.collection.contributors:
            return None
        if round.age_s < _SLOW_STEP_S:
            return None
        return jury.early_verdict(view, self._hearing.claims(ranked=True))

    def _rule(self, round: Round) -> jury.Ruling | None:
        """What the step is made of, once that can be said."""
        context, collection, self.undecided = self._context, round.collection, ""
        view, hearing = context.view, self._hearing
        if not self._complete(round):
            # A rank comes only with a step, so it takes an empty one to let newcomers train.
            return jury.Ruling(view.length) if self._keeps_newcomers_waiting(round) else None
        total = collection.total()
        # Nobody is waited for in a second step.
        excused = {*self._wishing(Wish.LEAVE), *context.absentees, *view.resting}
        skipped = collection.covered & ~self._mask(excused)
        # It is asked for at every poll while the stripes move, and weighs every member's claim.
        facts = view, context.jury, total, dict(collection.remarks), hearing.claims(), skipped
        if not self._ruled or self._ruled[0] != facts:
            self._ruled = facts, jury.rule(*facts)
        ruling = self._ruled[1]
        if isinstance(ruling, jury.Undecided):
            names = [view.slots[rank] for rank in bits.ranks(ruling.awaited)]
            self._wait_for(names, ruling.question, ruling.contested)
        elif (ruling.tied or ruling.damaged) and (names := self._unheard(round)):
            self._wait_for(names, "whose state is right", contested=True)
        elif self._in_doubt(ruling) and (names := hearing.awaited(total.hash_s)):
            self._wait_for(names, "whose state is right", contested=False)
        elif not ((ruling.doubtful and hearing.opening) or (ruling.unseconded and hearing.hasty())):
            return ruling
        return None

    def _once_summed(self, round: Round, ruling: jury.Ruling, ballot: Ballot) -> jury.Ruling | None:
        """The ruling less those whose values were lost, once everybody holds the update."""
        view, given_up = self._context.view, self.inquiry.given_up
        used: int | None = ruling.used
        if used and ruling.length and view.is_striped(ruling.length):
            used = self._steward.collect(round, used, ruling.length, given_up, ballot)
        if used and ruling.kind and not round.is_possible(ruling.kind):
            log.error(_IMPOSSIBLE_SUM, view.step + 1)
            used = 0
        return None if used is None else ruling._replace(used=used, seated=ruling.seated & used)

    def _in_doubt(self, ruling: jury.Ruling) -> bool:
        return self._context.view.audited and (ruling.doubtful or self._hearing.disputed())

    def _keeps_newcomers_waiting(self, round: Round) -> bool:
        """The only trainer with a rank may hang, and no other shows how long a step should take.

        Those that were outvoted do not count, since their repairs may be refused for good.
        """
        context = self._context
        ranked = context.view.ranked.keys()
        sound = ranked - context.conduct.dissenters
        if not ranked or len(sound) > 1 or round.collection.contributors:
            return False
        patience_s = max(_HUNG_JUROR_S, _HUNG_JUROR_STEPS * context.last_step_s)
        waiting = filter(context.confirms, self._wishing(Wish.RANK))
        return any(self._waited_s(name) > patience_s for name in waiting)

    def _waited_s(self, name: str) -> float:
        return self._context.clock.now - self._requests[name].first_at

    def _unheard(self, round: Round) -> list[str]:
        """Those that hold a state and have not offered its root, and so may break a tie."""
        context, offered = self._context, round.collection.contributors
        # One that repairs a damaged part keeps its state, and so its testimony, meanwhile.
        stateless = context.conduct.dissenters - self._hearing.damaged()
        absent = [
            name
            for name in context.view.ranked
            if name not in stateless and not offered & context.topology.mask(name)
        ]
        return [*absent, *self._hearing.unheard()] or self._hearing.expected()

    def _wait_for(self, names: list[str], question: str, contested: bool) -> None:
        self._jury_needed = contested
        self.undecided = (
            f"the members that have answered cannot tell {question}. Training goes on when "
            f"another answers or is stopped. Waiting for: {', '.join(names)}"
        )

    def _plan(
        self, round: Round, ruling: jury.Ruling, unproven: Collection[str], asking: Collection[str]
    ) -> Plan:
        proven = {name: self._requests[name].petition.proven for name in asking}
        total = round.collection.total()
        return self._patrol.plan(total, ruling, unproven, proven, self._hearing.disputed())

    def _reduce(self, round: Round, ruling: jury.Ruling, plan: Plan) -> tuple[Update, Payload]:
        total = round.collection.total()
        # One whose values were lost on the way counts as having given nothing.
        lost = total.kinds()[ruling.kind] & ~ruling.used if ruling.kind else 0
        weight, sizes, payload = total.total(ruling.kind if ruling.used else None, lost)
        striped = ruling.used and self._context.view.is_striped(ruling.length)
        summed = round.attempts.headway.summed if striped else None
        payload, hashed = summed or (payload, digest(payload))
        unlogged = self._context.view.audited and not ruling.verdict
        update = Update(
            contributors=bits.pack(ruling.used),
            weight=weight,
            sizes=sizes,
            digest=hashed,
            length=ruling.length,
            audit=plan.audit,
            unused=bits.pack(total.contributors & ~ruling.used & ~lost),
            rejected=bits.pack(ruling.rejected),
            nonfinite=bits.pack(ruling.nonfinite),
            declared=bits.pack(ruling.declared),
            notes={rank: note for rank, note in total.notes.items() if not lost >> rank & 1},
            peak=plan.peak,
            spot_root=plan.spot_root,
            spot_width=plan.spot_width,
            root=ruling.kind.root if ruling.kind and unlogged else b"",
            next_length=jury.next_length(self._context.view, self._context.jury, total),
        )
        return update, payload

    def _removals(self, evicted: list[str], stepping: bool, round: Round) -> tuple[str, ...]:
        """A leaver with children goes with a step if one comes soon, and relays until then."""
        context, offered = self._context, round.collection.contributors
        leavers = self._wishing(Wish.LEAVE)
        resigning = [name for name in self._wishing(Wish.RESIGN) if self._hangs(name, offered)]
        if context.clock.now - self._decidable_at <= _HUNG_JUROR_S:
            kept = self._last_doors(resigning, {*evicted, *leavers})
            resigning = [name for name in resigning if name not in kept]
        going = {*evicted, *leavers, *resigning}
        jurors = context.view.ranked.keys() - context.view.unproven
        if (self.undecided and self._jury_needed) or (
            jurors or context.view.ranked.keys()
        ) <= going:
            outwaited = [name for name in resigning if self._waited_s(name) > _HUNG_JUROR_S]
            outwaited = outwaited if outwaited and self._has_successor(round, going) else []
            return tuple(dict.fromkeys((*evicted, *leavers, *outwaited)))

        def may_go(name: str) -> bool:
            return stepping or self._waited_s(name) > _RIDE_S or not context.topology.children(name)

        return tuple(dict.fromkeys((*evicted, *filter(may_go, (*leavers, *resigning)))))

    def _last_doors(self, resigning: list[str], going: set[str]) -> list[str]:
        """Hidden members may reach each other only through one that can be dialled, and a dropped
        worker comes back only through such a juror. Its sidecar serves while its trainer hangs."""
        view = self._context.view
        if not (resigning and {*view.hidden} - going):
            return []
        doors = [name for name in view.members if name not in view.hidden and name not in going]
        untried = self.reports.untried(view.members.values())
        doors = [name for name in doors if name not in untried] or doors
        doors = [name for name in doors if name not in view.unproven] or doors
        doors = [name for name in doors if name not in self.inquiry.suspects] or doors
        return doors[:1] if {*doors} <= {*resigning} else []

    def _has_successor(self, round: Round, going: set[str]) -> bool:
        """A member that stays has given a gradient, and is a juror or has the run's length."""
        view = self._context.view
        return any(
            view.length is None or kind.length in (view.length, None) or name not in view.unproven
            for kind, ranks in round.collection.total().kinds().items()
            for name in (view.slots[rank] for rank in bits.ranks(ranks))
            if name in view.ranked and name not in going
        )

    def _hangs(self, name: str, offered: int) -> bool:
        """A trainer that has offered a gradient since its petition is back, and keeps its seat."""
        context, view = self._context, self._context.view
        if name not in view.ranked:
            return True
        stepped_since = self._requests[name].petition.index < view.round
        back = stepped_since and name not in context.absentees
        return not (back or offered & context.topology.mask(name))

    def _admissions(self, removed: tuple[str, ...]) -> tuple[Member, ...]:
        """The first step is taken by exactly the founding number of members."""
        view = self._context.view
        room = (MAX_MEMBERS if view.started else view.founding_size) - len(view.members)
        room += len(removed)
        admitted = []
        for name in self._wishing(Wish.ADMIT):
            needs = name not in view.members or name in removed
            if room >= needs:
                room -= needs
                admitted.append(self._requests[name].petition.member)
        return tuple(admitted)

    def _roles(
        self,
        round: Round,
        ruling: jury.Ruling | None,
        removed: tuple[str, ...],
        keeping: Collection[str] = (),
    ) -> _Roles:
        """Those that it is `keeping` are neither removed nor replaced."""
        context, view = self._context, self._context.view
        removed = tuple(name for name in removed if name not in keeping)
        admitted = tuple(each for each in self._admissions(removed) if each.name not in keeping)
        gone = {*removed, *(member.name for member in admitted)}
        members = {name: member for name, member in view.members.items() if name not in gone}
        members |= {member.name: member for member in admitted}
        staying = {name: step for name, step in view.ranked.items() if name not in gone}
        ranked: tuple[str, ...] = ()
        if not view.started:
            full = len(members) >= self._founding.size()
            ranked = tuple(members) if full and not self.reports.awaited(members.values()) else ()
        elif ruling or not staying:
            early = self.reports.held_back() if staying else set()
            alive = (name for name in self._wishing(Wish.RANK) if name not in early)
            ranked = tuple(name for name in alive if name not in gone and context.confirms(name))
        bench = self._seating.bench(round, ruling, members, admitted)
        return _Roles(removed, admitted, gone, members, staying, ranked, bench)

    def _seats(
        self,
        roles: _Roles,
        slow: tuple[str, ...],
        hidden: tuple[str, ...],
        stepping: bool,
        too_slow: Collection[str],
    ) -> tuple[tuple[str, ...], str]:
        """The next voters and proposer."""
        context, view = self._context, self._context.view
        members, gone, me = roles.members, roles.gone, context.me.name
        seasoned = {name for name, step in roles.staying.items() if step <= view.step}
        # A juror's seat takes a used gradient, and a round of DiLoCo may give none for an hour.
        seasoned -= {*roles.bench.unproven} & (context.conduct.dissenters | context.conduct.misfits)
        seasoned.update(n for n in view.standbys if context.confirms(n) and not context.lagging(n))
        seasoned = seasoned - gone if view.started else {*roles.ranked}
        slow = tuple(name for name in (*slow, *too_slow) if name in roles.staying)
        hidden = tuple(name for name in hidden if name not in gone)
        current = tuple(name for name in view.voters if name not in gone)
        suspects = {*self.inquiry.suspects, *self._wishing(Wish.LEAVE)}
        if too_slow:
            unseated = voters.spared(members, too_slow, seasoned - suspects - {*hidden})
            seasoned, current = seasoned - unseated, tuple(n for n in current if n not in unseated)
        untried = self.reports.untried(members.values())
        if not view.started:  # The founders are all equally new, and spread over the regions.
            untried = {name for name in untried if members[name].stable}
        shrinking = current != view.voters
        overdue = self.roll.overdue() if shrinking else ()
        hung = self._wishing(Wish.RESIGN)
        labs = {n: context.peer(n).gossip.lab or n for n in hidden if hung and n != me}
        chosen = voters.choose(
            members,
            seasoned,
            current,
            suspects,
            me,
            hidden,
            untried,
            shrinking,
            overdue,
            hung,
            labs,
        )
        # The order of succession. One with a cut link would soon have to hand over again.
        last = {*slow, *self._steward.unfit}
        chosen = tuple(sorted(chosen, key=lambda name: (name in hidden, name in last)))
        wanted = self.inquiry.mediator() or (stepping and self._survey.better_leader()) or me
        fit = sorted(
            chosen,
            key=lambda name: (name in suspects, name in hidden, name in slow, name != wanted),
        )
        return chosen, fit[0] if fit else ""

    def _may_seat(self, names: tuple[str, ...], roles: _Roles) -> bool:
        """If only one member or only the silent are left, there is no choice to wait for,
        unless a voter merely resigns. That one can stay."""
        view, suspects = self._context.view, {*self.inquiry.suspects}
        going = {*roles.gone, *self._wishing(Wish.LEAVE)}.intersection(view.voters)
        same = {*names} == {*view.voters} and not going & roles.gone
        founding = not view.started and roles.ranked
        last = len(roles.members) == 1 or suspects.issuperset(roles.members)
        last &= going.isdisjoint(self._wishing(Wish.RESIGN))
        if (same and not going) or founding or last:
            self.roll.end()
            return True
        # The call for a leaver begins at once, so that it can go with the next step.
        return self.roll.passed([roles.members[name] for name in names], going) or same
