"""The leader's part in a handover: it ends the old run, and starts the next without latecomers."""

from __future__ import annotations

from msgspec.structs import replace

from swarmfill.group import bits
from swarmfill.group.context import Context
from swarmfill.group.events import MAX_NAMED, Handover, Stage
from swarmfill.group.leader.selecting import Selection

_MINORITY_WAITS = 10
"""Under half of the members wait so many times as long for the rest."""
_CARRIERS = 5
_HEIRS = 3
"""So many trainers are among the addresses that all are told, even if only holders vote."""


class Closing:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._asked: Handover | None = None
        self._draining_since: float | None = None

    def ask(self, handover: Handover) -> None:
        if self._context.view.stage < handover.stage < Stage.ENDED:
            self._asked = handover

    def next_stage(self, selection: Selection | None, contributors: int) -> Handover | None:
        """What the next record must say, if the handover can move on."""
        view, now = self._context.view, self._context.clock.now
        asked = self._asked if self._asked and self._asked.stage > view.stage else None
        if not (handover := view.handover):
            return asked if view.started else None
        if handover.stage is Stage.DRAINING:
            self._draining_since = self._draining_since or now
            if asked or now - self._draining_since > handover.drain_s:
                return replace(handover, stage=Stage.DRAINED)
        elif handover.stage is Stage.DRAINED and selection:
            return self._ending(handover, selection, contributors)
        return None

    def _ending(
        self, handover: Handover, selection: Selection, contributors: int
    ) -> Handover | None:
        """An audit that leaves any doubt is dealt with by an ordinary step first."""
        view, audit_result = self._context.view, selection.audit_result
        sound = (view.slots[rank] for rank in bits.ranks(contributors & ~selection.outvoted))
        holders = dict.fromkeys(name for name in sound if name in view.ranked)
        if not (audit_result and audit_result.root and holders) or audit_result.against:
            return None
        wanted = (name for name in handover.founders if name in holders)
        founder = min((*wanted, *holders), key=view.undialable.__contains__)
        fit = [name for name in holders if name not in view.undialable][:_HEIRS]
        left = (x for x in handover.holders if x in view.members and x not in view.undialable)
        carriers = [name for name in left if name not in view.ranked][:_CARRIERS]
        carriers = carriers[: len(carriers) - 1 | 1]  # So that no vote is tied.
        listed = founder, *carriers, *fit, *view.voters, *view.witnesses()
        known = [*dict.fromkeys(listed)][:MAX_NAMED]
        heirs = (name for name in known[1:] if name in holders and name not in view.undialable)
        return replace(
            handover,
            stage=Stage.ENDED,
            founders=(founder,),
            root=audit_result.root,
            size=len(view.ranked),
            addresses=tuple(view.members[name].address for name in known),
            electors=tuple(view.ranked),
            heirs=tuple(heirs),
            holders=tuple(carriers),
        )


class Founding:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._count, self._arrived_at = 0, context.clock.now

    def size(self, count: int) -> int:
        """How many workers the run's first step waits for, now that it has `count`."""
        context, view, now = self._context, self._context.view, self._context.clock.now
        if view.started or (wait_s := view.founding_wait_s) is None:
            return view.founding_size
        if count > self._count:
            self._count, self._arrived_at = count, now
        is_coming = any(not peer.gossip.ready for peer in context.learners())
        if is_coming or 2 * count < view.founding_size:
            wait_s *= _MINORITY_WAITS
        return max(count, 1) if now - self._arrived_at > wait_s else view.founding_size
