"""Notices that steps have stopped, and says why."""

from __future__ import annotations

import math
from collections import deque

from msgspec.structs import replace

from swarmfill.group import bits
from swarmfill.group.context import Context
from swarmfill.group.events import Cause, Stalled
from swarmfill.group.failure_detector import Peer
from swarmfill.group.leader.root_collector import RETURN_S
from swarmfill.group.log.records import Member
from swarmfill.group.paxos.acceptor import LogReplica

_STALL_S = 1.5
"""How long a cause lasts, after the silence that showed it, before it is said."""
_OVERDUE_S = 10.0
_OVERDUE_STEPS = 5
_FIRST_STEP_S = 900.0
"""Nothing is known yet of how long a step takes, and a round of DiLoCo takes minutes."""
_FROZEN_S = 5.0
"""How long a `Freezing` is believed. A stay repeats it each second, and a hung trainer does not."""
_REPLAY_S = 1.0
"""A step that a newcomer hears of so soon may have been taken long ago."""
_NAMED = 12
_RUNNING = Stalled("")


def stranded(context: Context) -> Stalled:
    return Stalled(
        f"{context.me.name} holds step {context.stranded_at}, and no member can bring it up to "
        "date. `swarmfill pull` can save that copy, and `swarmfill recover` can start from it",
        "stranded",
    )


def overdue_s(usual_s: float | None) -> float:
    """After how long a step counts as a stall, given the usual one if that is known."""
    return max(_OVERDUE_S, _OVERDUE_STEPS * usual_s) if usual_s else _FIRST_STEP_S


class Stalls:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.current = _RUNNING
        self.inquorate_since: float | None = None
        self.is_trainer_behind = False
        self.ahead_of_successor = False
        """A recovered run has called, and would take this worker back."""
        self.frozen_below = self.frozen = False
        """Serving a pull holds up a trainer at or below this worker, or anywhere in the group."""
        self._frozen_until = -math.inf
        self._undecided_since: float | None = None
        self._searching_since: float | None = None
        """Since when this worker has led a group in which no member holds the state."""
        self._step, self._started = (b"", -1), False
        self._stepped_at = self._seen_at = self._said_at = self._polled_at = context.clock.now
        self._is_timing, self._following_since = False, context.clock.now
        self._gaps_s: deque[float] = deque(maxlen=64)

    @property
    def idle_s(self) -> float:
        """Since the last step, or since this worker began to follow."""
        return self._context.clock.now - self._seen_at

    def freezing(self, active: bool) -> None:
        self._frozen_until = self._context.clock.now + _FROZEN_S if active else -math.inf

    def poll(self, replica: LogReplica, quorate: bool, informant: Peer | None) -> None:
        """The `informant` is nearer to the leader, and so may know the cause."""
        context, now = self._context, self._context.clock.now
        self._discount_freezes(informant)
        if (step := (context.view.run, context.view.step)) != self._step:
            if step[0] != self._step[0]:
                self._is_timing, self._following_since = context.view.round == 0, now
            else:
                self._time_step()
            self._step, self._stepped_at, self.ahead_of_successor = step, now, False
            self._seen_at = now
        if context.view.started and not self._started:  # The founding was no part of a step.
            self._stepped_at = now
        self._started = context.view.started
        self.inquorate_since = None if quorate else self.inquorate_since or now
        undecided = replica.office and replica.office.undecided
        self._undecided_since = self._undecided_since or now if undecided else None
        is_searching = replica.office and context.view.stateless
        self._searching_since = self._searching_since or now if is_searching else None
        stall = self._find(replica, informant)
        reworded = stall.cause == self.current.cause and stall.cause in ("waiting", "founding")
        is_news = stall != self.current or stall.is_forlorn  # A repair drops the news at each try.
        if is_news and not (reworded and now - self._said_at < _OVERDUE_S / 2):
            self.current, self._said_at = stall, now
            context.outputs.append(stall)

    def end(self) -> None:
        """This worker has no view any more."""
        self.current, self.inquorate_since, self._step = _RUNNING, None, (b"", -1)

    def _time_step(self) -> None:
        """A step counts only if it was seen to begin, which one that is replayed was not."""
        context, now = self._context, self._context.clock.now
        if self._is_timing:
            self._gaps_s.append(now - self._stepped_at)
        is_level = all(p.state.step <= context.view.step for p in context.peers.table.values())
        self._is_timing = is_level and (self._is_timing or now - self._following_since > _REPLAY_S)

    def _discount_freezes(self, informant: Peer | None) -> None:
        """Time in which a trainer is held up by serving a pull is no part of a step."""
        context, now = self._context, self._context.clock.now
        peers = context.peers
        if self.frozen:
            self._stepped_at += now - self._polled_at
        self._polled_at = now
        self.frozen_below = (context.ranked and now < self._frozen_until) or any(
            peer.gossip.frozen_below and peers.hears(peer) for peer in peers.table.values()
        )
        told = informant is not None and informant.gossip.frozen and peers.hears(informant)
        self.frozen = self.frozen_below or told

    def _find(self, replica: LogReplica, informant: Peer | None) -> Stalled:
        context, now = self._context, self._context.clock.now
        view, office = context.view, replica.office
        if not view.members:
            return self._stopped("ended", "every member has left the run")
        if now - (self.inquorate_since or now) > _STALL_S:
            others = (view.members[name] for name in view.voters if name != context.me.name)
            stall = self._stopped("majority", _lost_majority(context))
            # A trainer that has steps left to apply may yet pass the others' last checkpoint.
            is_deserted = not self.is_trainer_behind and all(map(context.peers.gone, others))
            return replace(stall, is_deserted=is_deserted)
        if view.is_inherited and context.member and self.is_trainer_behind:
            reason = f"the run was left to {context.me.name}, whose trainer has yet to catch up"
            return self._stopped("stranded", f"{reason}. Stop that worker if it hangs for good")
        if office and now - (self._undecided_since or now) > _STALL_S:
            return self._stopped("jury", office.undecided)
        # A voter sees for itself whether there is a majority.
        told = informant.state if informant and informant.state.step <= view.step else None
        if told and told.stalled and not (context.voter and told.cause == "majority"):
            return Stalled(told.stalled, told.cause)
        if context.voter and (step := _step_of_waiting_voters(context)) > view.step:
            reason = f"step {step + 1} is overdue, and may need the vote of {context.me.name}"
            return self._stopped("waiting", f"{reason}, which is still catching up")
        waited_s = now - self._stepped_at - (0 if office else _STALL_S)
        if not view.started and waited_s > _OVERDUE_S:
            reason = f"the run has {view.worker_count} of its {view.founding_size} founding members"
            if absent := [name for name in view.founding_holders if name not in view.members]:
                reason += f". The holders {', '.join(absent)} have yet to join"
            return self._stopped("founding", reason)
        if waited_s > self._overdue_s(replica):
            if context.stranded_at is not None:
                return stranded(context)
            reason = f"step {view.step + 1} is overdue: {_delay(context, replica)}"
            is_forlorn = _is_forlorn(context, now - (self._searching_since or now))
            return self._stopped("waiting", reason, is_forlorn)
        return _RUNNING

    def _overdue_s(self, replica: LogReplica) -> float:
        """The median of the last steps, since a stall is among them too."""
        if self._context.view.stateless:  # No step is under way, however long they usually take.
            return _OVERDUE_S
        gaps_s = sorted(self._gaps_s)
        usual_s = gaps_s[len(gaps_s) // 2] if gaps_s else replica.round.pace_s
        return overdue_s(usual_s)

    def _stopped(self, cause: Cause, reason: str, is_forlorn: bool = False) -> Stalled:
        if self.ahead_of_successor:
            reason = (
                f"the run was recovered elsewhere from before step {self._context.view.step}, at "
                "which this worker is. Save its copy with `swarmfill pull`, or restart it to join "
                f"the recovered run. In its own, {reason}"
            )
        return Stalled(reason[:1000], cause, is_forlorn)


def _step_of_waiting_voters(context: Context) -> int:
    """A voter that replays the steps which it has missed sees no stall of its own."""
    peers = (p for p in context.peers.table.values() if p.state.cause == "waiting")
    voting = (p for p in peers if p.name in context.view.voters and context.peers.hears(p))
    return max((peer.state.step for peer in voting), default=-1)


def _is_forlorn(context: Context, searched_s: float) -> bool:
    """A standby is awaited until it has ended, and a silent dropped worker as in a tie."""
    peers, view = context.peers, context.view

    def may_live(member: Member) -> bool:
        return not peers.gone(member) or peers.reincarnated(member)

    if searched_s < _OVERDUE_S or context.root_report or any(map(may_live, view.followers)):
        return False
    if any(peer.state.root_report and peers.hears(peer) for peer in peers.table.values()):
        return False
    return searched_s > RETURN_S or not any(map(may_live, view.outcasts))


def _lost_majority(context: Context) -> str:
    """A vote belongs to a process, so a voter that has been restarted never returns."""
    view = context.view
    silent = [name for name in view.voters if not context.reaches(name)]
    restarted = context.peers.restarted(view.members[x] for x in silent if x in view.members)
    remedy = "Training goes on when they return, or after `swarmfill recover`"
    if len(view.voters) - len(restarted) < view.majority:
        remedy = "Only `swarmfill recover` helps"
    if view.handover:
        remedy = (
            "If the others have finished the handover, restart this worker: `swarmfill recover` "
            "would start a second run. Use that only if no worker has saved its copy"
        )
    if restarted:
        remedy += f". Restarted as new workers, with no vote: {', '.join(restarted)}"
    return (
        f"only {len(view.voters) - len(silent)} of the {len(view.voters)} voters can be reached, "
        f"and a step needs {view.majority}. {remedy}. Not reached: {', '.join(silent)}"
    )


def _delay(context: Context, replica: LogReplica) -> str:
    view, collection = context.view, replica.round.collection
    if view.stateless:
        return "no member holds the state"
    if not replica.office:
        return f"the proposer, {replica.leader}, has not got it decided"
    if not view.ranked:
        return "no member's trainer has called `commit` or `poll`"
    if names := replica.unreached():
        return f"its update is still on its way to or through {', '.join(names[:_NAMED])}"
    if replica.proposal:
        return "its update has not reached a majority of the voters"
    if not (collection.contributors or replica.round.pace_s):
        return "no trainer has given a gradient"
    awaited = context.active & ~collection.covered or context.active & ~collection.contributors
    if not awaited:
        return "every trainer has given its gradient, and their sum is not finished"
    names = [view.slots[rank] for rank in bits.ranks(awaited)]
    more = f" and {len(names) - _NAMED} more" if len(names) > _NAMED else ""
    return f"the gradients of {', '.join(names[:_NAMED])}{more} have not all arrived"
