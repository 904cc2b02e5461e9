"""Finds the members that cannot be dialled, such as those behind NAT. They are called undialable.

A link that works shows nothing, since the other end may have dialled it. So workers make test
connections, called knocks. Every member knocks once at each voter, and every voter once at each
member, and again when their link is replaced. Until a knock fails, a member is taken to be
reachable, and a wrong guess costs only time.
"""

from __future__ import annotations

import itertools
import math
import random
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

from swarmfill.group.context import Context
from swarmfill.group.log.records import Member, View
from swarmfill.group.messages import Knock, Knocked

_FIRST_S = 0.5
"""The delay before the first knock, so that a newcomer's first step is not slowed."""
_AGAIN_S = 1.0
_RENEW_S, _LEASE_S = 10.0, 30.0
"""A member stays undialable only while somebody goes on finding it so."""
_AT_ONCE, _WALLED = 4, 32
_TURN_S = 0.3
"""The most time between two turns of so many knocks."""
_RENEWERS = 8
"""So many undialable members of each region try all other undialable members."""
_FEW, _SPACING_S = 16, 0.05
"""Beyond so many workers that knock at a voter for one reason, they are on average so far apart."""
_VERDICT_S, _TRIAL_S = 2.5, 4.0
"""Time for one knock to fail, and for two."""


@dataclass
class _Door:
    since: float
    """When it was last answered. Infinite during a knock, and once the member has been reached."""
    knocked_at: float = 0.0
    failed: bool = False
    reached: bool = False


class Knocker:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._doors: dict[Member, _Door] = {}
        self._known: Mapping[str, Member] = {}
        self._at_once = _AT_ONCE

    def walled(self) -> None:
        """Notes that a pull reached only one proven member, as a failed knock at all the others.

        All are tried at once, or the votes would pass from one undialable member to the next.
        """
        context, view = self._context, self._context.view
        names = (
            n for n in dict.fromkeys((*view.voters, *view.members)) if n not in view.undialable
        )
        for name in itertools.islice(names, _WALLED):
            if name != context.me.name and view.members[name] not in self._doors:
                self._doors[view.members[name]] = _Door(-math.inf, failed=True)
                self._at_once = _WALLED

    def poll(self) -> None:
        context, view, now = self._context, self._context.view, self._context.clock.now
        doors = {m: door for m, door in self._doors.items() if view.has(m.name, m.incarnation)}
        newcomers = self._newcomers()
        marked = dict.fromkeys((*self._near(), *self._marks_to_renew()))
        for name in view.members if context.voter else (*view.voters, *newcomers, *marked):
            if name != context.me.name and view.members[name] not in doors:
                crowd = self._crowd() if name in view.voters and not context.voter else 0
                first_s = _FIRST_S * view.started + self._spread_s(crowd)
                if name == view.proposer and context.peer(name).refused:
                    first_s = 0.0  # It cannot be heard there, and would soon be evicted.
                doors[view.members[name]] = _Door(now + first_s - _AGAIN_S)
        self._doors, undialable, healed_at = doors, {*view.undialable}, context.peers.returned_at
        reached = (m.name for m, door in doors.items() if door.reached and m.name in undialable)
        context.lab = min((context.me.name, *reached)) if context.undialable else ""
        settled = undialable - {*view.disputed}
        due = [
            (member, door)
            for member, door in doors.items()
            if now - door.since >= _RENEW_S
            or (not door.knocked_at and member.name in marked)
            or (
                now - door.since >= _AGAIN_S
                and (member.name not in settled or healed_at > door.knocked_at)
            )
        ]
        is_founding = not view.started and view.proposer == context.me.name
        for member, door in due[: _WALLED if is_founding else self._at_once]:
            door.since, door.knocked_at = math.inf, now
            context.outputs.append(Knock(member))
        self._at_once = _AT_ONCE

    def _crowd(self) -> int:
        """How many are new to a voter with this worker: the other newcomers, or else everybody."""
        view = self._context.view
        new = {name for name in view.members if view.ranked.get(name, math.inf) > view.step}
        return len(new if self._context.me.name in new else view.members)

    def _spread_s(self, crowd: int) -> float:
        """This worker's place in a crowd that knocks at the same few voters."""
        context = self._context
        if context.voter or crowd <= _FEW:
            return 0.0
        return random.Random(context.me.incarnation).uniform(0, (crowd - _FEW) * _SPACING_S)

    def _newcomers(self) -> list[str]:
        """The newcomers for an undialable member to try, since the voters may share their NAT."""
        view = self._context.view
        known, self._known = self._known, view.members
        if known is view.members or not known or self._context.me.name not in view.undialable:
            return []
        return [name for name, member in view.members.items() if known.get(name) != member]

    def _marks_to_renew(self) -> tuple[str, ...]:
        """The undialable members to try again. Voters may share their NAT, and earlier testers
        die.

        The first few of a region may all share one NAT, so whoever reaches none of them tries that
        region's too.
        """
        context, view = self._context, self._context.view
        if not context.undialable:
            return ()
        local = tuple(n for n in view.undialable if view.members[n].region == context.me.region)
        if context.me.name in (first := local[:_RENEWERS]):
            return view.undialable
        doors = (self._doors.get(view.members[name]) for name in first)
        return local if all(door and door.failed and not door.reached for door in doors) else first

    def _near(self) -> list[str]:
        """While undialable members vote beside the only other one, they find out who shares a
        lab."""
        context, view = self._context, self._context.view
        if not (
            context.undialable and len(view.members) - len(view.undialable) == 1 < len(view.voters)
        ):
            return []
        return [name for name in view.undialable if view.members[name].region == context.me.region]

    def relinked(self, address: str) -> None:
        """Its link was replaced, perhaps because its address has lapsed."""
        for member, door in self._doors.items():
            if door.reached and member.address == address:
                spread_s = self._spread_s(len(self._context.view.members))
                self._doors[member] = _Door(self._context.clock.now + spread_s)

    def answered(self, member: Member, reached: bool | None, hops: int) -> Knocked | None:
        """What to tell the leader. `reached` is None if its host answered, and it did not."""
        context, door = self._context, self._doors.get(member)
        if door is None:
            return None
        undialable = member.name in context.view.undialable
        if reached:
            door.reached = True
            # One that is behind NAT itself reaches its own lab, which shows nothing.
            if (undialable and door.failed) or not (context.view.started or context.undialable):
                return Knocked(member, True, hops)
            if undialable or member.name in context.view.ranked or not _is_wary(context.view):
                return None
            return Knocked(member, True, hops, context.me.name)
        door.since = context.clock.now
        if reached is None:  # It is overloaded, and every knock adds to that.
            door.since += self._spread_s(len(context.view.members))
        if reached is None or (context.peers.returned_at >= door.knocked_at and not undialable):
            return None  # A pause, or a cut that has healed meanwhile.
        if self._is_cut_off(member):
            return None
        # Unless it was heard meanwhile, it may be dead. It is then evicted before a second fails.
        lasted = context.clock.now - door.knocked_at > _AGAIN_S
        again, door.failed = door.failed, True
        is_sure = again or undialable or (lasted and context.peers.confirms(member))
        return Knocked(member, False, hops, accuser=context.me.name) if is_sure else None

    def _is_cut_off(self, member: Member) -> bool:
        """The route to its region has failed, and marks would leave that with no owners. From
        behind NAT, the region's voters and heads would have dialled this voter."""
        context, view, region = self._context, self._context.view, member.region
        if {(context.me.region, region), (region, context.me.region)} <= {*view.apart}:
            return True
        is_marked = context.undialable or member.name in view.undialable
        if is_marked or not context.voter or region == context.me.region:
            return False
        there = [name for name in context.core if view.members[name].region == region]
        return bool(there) and not any(map(context.confirms, there))


class Reports:
    """The leader's record of the knocks' results."""

    def __init__(self, context: Context) -> None:
        self._context, view = context, context.view
        self._reached: set[Member] = set()
        """Founders that have answered a knock."""
        self._reached_by: dict[Member, set[str]] = {}
        """For each newcomer that waits for a rank: the members whose knocks it has answered."""
        self._accusers: dict[Member, set[str]] = {}
        self._told_at = dict.fromkeys(
            map(view.members.__getitem__, view.undialable), context.clock.now
        )

    def untried(self, members: Iterable[Member]) -> set[str]:
        """Those of `members` that may yet prove undialable. Left with the votes, they might not
        reach each other, and could then not hand them back."""
        view, recent = self._context.view, self._admitted_within(_TRIAL_S)
        new = {x.name for x in members if x.name in recent or view.members.get(x.name) != x}
        seated = view.voters if all(view.members[name].stable for name in view.voters) else ()
        return new - {*seated}

    def awaited(self, founders: Collection[Member]) -> bool:
        """Whether the run's start has to wait for a knock. Of two founders only one votes."""
        return len(founders) > 2 and bool(self._pending(founders))

    def seatable(self, founders: Collection[Member]) -> set[str]:
        """Those that may vote while the run gathers."""
        return {each.name for each in founders} - self._pending(founders)

    def _pending(self, founders: Iterable[Member]) -> set[str]:
        """Those whose first knock has yet to tell."""
        view = self._context.view
        recent = self._admitted_within(_VERDICT_S + len(view.members) // _WALLED * _TURN_S)
        return {
            each.name
            for each in founders
            if view.members.get(each.name) != each
            or (
                each.name in recent
                and each not in self._reached
                and each.name not in view.undialable
            )
        }

    def held_back(self) -> set[str]:
        """Newcomers that are to wait for their knocks, in a run that has undialable members
        already.

        An undialable one that owned stripes would stall the sum. The wait ends once every voter
        and every undialable member has reached it.
        """
        view = self._context.view
        new = self._admitted_within(_VERDICT_S) - {*view.undialable} if _is_wary(view) else set()
        self._reached_by = {m: by for m, by in self._reached_by.items() if m.name in new}
        return new - {
            member.name
            for member, by in self._reached_by.items()
            if view.members.get(member.name) == member and by >= {*view.voters, *view.undialable}
        }

    def _admitted_within(self, seconds: float) -> set[str]:
        context, names = self._context, set[str]()
        index = context.view.index - 1
        while (entry := context.log.after(index)) and context.clock.now - entry.at < seconds:
            names.update(each.name for each in entry.record.admitted)
            index -= 1
        return names

    def take(self, report: Knocked, suspects: Collection[str]) -> None:
        member = report.member
        if report.by:
            if self._context.view.members.get(member.name) == member:
                self._reached_by.setdefault(member, set()).add(report.by)
        elif report.reached:  # Whoever still cannot dial it then says so again at once.
            self._told_at.pop(member, None)
            if not self._context.view.started:
                self._reached.add(member)
        elif self._context.view.members.get(member.name) == member and member.name not in suspects:
            self._told_at[member] = self._context.clock.now
            self._accusers.setdefault(member, set()).add(report.accuser)

    def undialable(self) -> tuple[str, ...]:
        view, now = self._context.view, self._context.clock.now
        self._told_at = {
            member: at
            for member, at in self._told_at.items()
            if now - at < _LEASE_S and view.has(member.name, member.incarnation)
        }
        self._accusers = {m: by for m, by in self._accusers.items() if m in self._told_at}
        return tuple(sorted(member.name for member in self._told_at))

    def disputed(self, suspects: Collection[str]) -> tuple[str, ...]:
        """As `View` has them. The fault may be the accuser's, unless others cannot reach that one
        either, and so confirm that the two have no link."""
        view, undialable = self._context.view, self.undialable()

        def is_confirmed(name: str) -> bool:
            accusers = self._accusers.get(view.members[name], set()) & view.members.keys()
            return len(accusers) > 1 or not accusers.isdisjoint((*undialable, *suspects))

        return tuple(
            name
            for name in undialable
            if name in view.voters and (name in view.disputed or name not in view.undialable)
            if not is_confirmed(name)
        )


def _is_wary(view: View) -> bool:
    """Whether newcomers wait for their knocks before they get a rank."""
    return bool(view.undialable) and view.is_striped(view.length)
