"""The leader's part in a handover: it ends the old run, and starts the next without latecomers."""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Container

from msgspec.structs import replace

from swarmfill.group import bits
from swarmfill.group.context import Context
from swarmfill.group.events import MAX_NAMED, Handover, Stage
from swarmfill.group.leader.root_collector import RootCollector
from swarmfill.group.leader.selecting import Selection

_MINORITY_WAITS = 10
"""Under half of the members wait so many times as long for the rest."""
_CARRIERS = 5
_HEIRS = 3
"""So many trainers are among the addresses that all are told, even if only holders vote."""


class Closing:
    """The end is final, so it is decided only while those that would vote can keep a copy."""

    def __init__(self, context: Context, roots: RootCollector) -> None:
        self._context, self._roots = context, roots
        self._asked: Handover | None = None
        self._edited_at = -1

    def ask(self, handover: Handover) -> None:
        view = self._context.view
        is_cancelling = self._asked and not self._asked.stage and view.awaits(self._asked)
        if view.awaits(handover) and handover.stage < Stage.ENDED and not is_cancelling:
            self._asked = handover

    def next_stage(
        self, selection: Selection | None, contributors: int, going: Container[str]
    ) -> Handover | None:
        """What the next record must say, if the handover can move on."""
        view, now = self._context.view, self._context.clock.now
        if selection and selection.audit_result and selection.audit_result.unedited:
            self._edited_at = view.step
        asked = self._asked if self._asked and view.awaits(self._asked) else None
        if not (handover := view.handover):
            return asked if view.started else None
        if handover.stage is Stage.ENDED:
            return None
        left = (x for x in handover.holders if x in view.members and x not in view.undialable)
        carriers = [name for name in left if name not in view.ranked]
        # Without carriers the trainers vote, including any that the operator has never seen.
        can_end = carriers or (view.ranked and all(view.members[x].keeps_copy for x in view.ranked))
        if not can_end or (asked and not asked.stage):
            return replace(handover, stage=Stage.NONE)
        if handover.stage is Stage.DRAINING:
            is_deserted = not (view.ranked or handover.awaits_trainers)
            is_late = now - self._context.draining_since > handover.drain_s
            is_over = asked or is_deserted or is_late
            return replace(handover, stage=Stage.DRAINED) if is_over else None
        heard = self._roots.root_reports() if carriers else {}
        live = [x for x in carriers if x in heard and not heard[x].disputes and x not in going]
        if view.step > self._edited_at:  # A report from before an edit is of a copy that must pull.
            live = [x for x in live if heard[x].step > self._edited_at]
        if carriers and not live:  # They are about to be heard, or else to go.
            return None
        staying = [*dict.fromkeys((*live, *(x for x in carriers if x not in going)))][:_CARRIERS]
        root, sound = self._audited_root(selection, contributors)
        root = root if view.ranked else self._root_of(carriers)
        # Of an even number one has no vote, so that none is tied.
        return (
            self._ending(handover, root, sound, staying[: len(staying) - 1 | 1]) if root else None
        )

    def _audited_root(self, selection: Selection | None, givers: int) -> tuple[bytes, list[str]]:
        """With the trainers that hold it. Any doubt is dealt with by an ordinary step first."""
        view, result = self._context.view, selection and selection.audit_result
        if not (selection and result and result.root) or result.against:
            return b"", []
        if result.unedited:  # Only a step has the holders pull an edit.
            return b"", []
        names = (view.slots[rank] for rank in bits.ranks(givers & ~selection.outvoted))
        sound = [name for name in names if name in view.ranked]
        return result.root if sound else b"", sound

    def _root_of(self, carriers: Collection[str]) -> bytes:
        """With no trainer there is no audit, so most of the holders must agree."""
        roots = Counter(each.root for each in self._roots.claims() if each.name in carriers)
        if logged := self._context.view.logged_root:
            return logged if roots[logged] else b""
        return next((root for root, count in roots.items() if 2 * count > len(carriers)), b"")

    def _ending(
        self, handover: Handover, root: bytes, sound: list[str], carriers: list[str]
    ) -> Handover:
        view = self._context.view
        wanted = (name for name in handover.founders if name in sound)
        founders = sorted((*wanted, *sound), key=view.undialable.__contains__)[:1]
        fit = [name for name in sound if name not in view.undialable]
        listed = *founders, *carriers, *fit[:_HEIRS], *view.voters, *view.witnesses()
        known = [*dict.fromkeys(listed)][:MAX_NAMED]
        return replace(
            handover,
            stage=Stage.ENDED,
            founders=tuple(founders),
            root=root,
            size=max(len(view.ranked), 1),
            addresses=tuple(view.members[name].address for name in known),
            electors=tuple(view.ranked),
            heirs=tuple(name for name in known[1:] if name in fit),
            holders=tuple(carriers),
        )


class Founding:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._count, self._arrived_at = 0, context.clock.now
        self._began_at = context.clock.now

    def _awaits_holders(self) -> bool:
        """Their votes are spent, so the run must outlast a founder whose first batch fails."""
        view, now = self._context.view, self._context.clock.now
        present = sum(name in view.members for name in view.founding_holders)
        is_short = 2 * present <= len(view.founding_holders) > 0
        return is_short and now - self._began_at < view.holders_wait_s

    def size(self, count: int) -> int:
        """How many workers the run's first step waits for, now that it has `count`."""
        context, view, now = self._context, self._context.view, self._context.clock.now
        if not view.started and self._awaits_holders():
            return count + 1
        if view.started or (wait_s := view.founding_wait_s) is None:
            return view.founding_size
        if count > self._count:
            self._count, self._arrived_at = count, now
        is_coming = any(not peer.gossip.ready for peer in context.learners())
        if is_coming or 2 * count < view.founding_size:
            wait_s *= _MINORITY_WAITS
        return max(count, 1) if now - self._arrived_at > wait_s else view.founding_size
