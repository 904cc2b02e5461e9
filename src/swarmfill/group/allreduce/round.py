"""One round of contributions, from the trainers up the trees to the leader.

A member seals one sum for a round, made of its children's sealed sums. So any two sums are nested
or disjoint, however they were rerouted, and the leader can always combine what reaches it.
"""

from __future__ import annotations

import math
import statistics
from collections.abc import Iterable

import msgspec

from swarmfill.errors import ProtocolError
from swarmfill.group import bits
from swarmfill.group.allreduce import checksums, stripes
from swarmfill.group.allreduce.attempts import Attempts
from swarmfill.group.allreduce.moments import Moments
from swarmfill.group.allreduce.sums import Sum, peak_of
from swarmfill.group.allreduce.tallies import Tallies
from swarmfill.group.context import Context
from swarmfill.group.events import Contribute, Flaw, Reduction
from swarmfill.group.exchange import HEAVIEST, lifted
from swarmfill.group.failure_detector import Peer
from swarmfill.group.log.records import Payload, digest
from swarmfill.group.members.stragglers import TrainerWatch
from swarmfill.group.messages import Hop, Kind, Part, Receipt, Remark, StripePlan, Timing

_MINORITY_WAIT_S = 30.0
"""With fewer than half of the trainers finished, the rest get this long before their deadline.
A newcomer, or one that gives no values, may have skipped an evaluation that they are busy with."""
_PACED_WAIT_S, _PACED_STEPS = 2.0, 3
"""The same if a seasoned member has computed its gradient."""
_ELECTION_S = 1.5
_LEAST_EXACT = 2.0**-80
"""Below this peak, a sum's small values come near the end of float32's range."""
_ROUNDING, _TRIFLE = 2.0, 1e-30
"""Rounding cannot take a sum above so many times its bound, with so much added."""


class Collection:
    """The disjoint sums that have reached the leader."""

    def __init__(self, reduction: Reduction) -> None:
        self._reduction = reduction
        self._sums: list[Sum] = []
        self._total: Sum | None = None
        self._weights: dict[Kind, float] = {}
        self.contributors = self.covered = 0
        self.closed = 0
        """Ranks below a member that has sealed. They can now arrive only directly."""
        self.remarks: dict[int, Remark] = {}

    def add(self, new: Sum, subtree: int) -> None:
        self.closed |= subtree
        self.covered |= new.skipped
        rest = [held for held in self._sums if held.contributors & ~new.contributors]
        if new.contributors and not any(held.overlaps(new) for held in rest):
            self._sums, self._total, self._weights = [*rest, new], None, {}
            self.contributors |= new.contributors
            self.covered |= new.contributors

    @property
    def peak(self) -> float:
        return max((each.peak for each in self.remarks.values()), default=0.0)

    def weight(self, kind: Kind) -> float:
        if kind not in self._weights:
            self._weights[kind] = self.total().total(kind).weight
        return self._weights[kind]

    def total(self) -> Sum:
        if self._total is None:
            self._total = Sum(self._reduction)
            for part in self._sums:
                self._total.add(part, keep=True)
            self._total.shed()
        return self._total


class Round:
    def __init__(
        self, context: Context, trainer: TrainerWatch, opening: bool, recalled: bool = False
    ) -> None:
        """A `recalled` round repeats the last one, because an audit was called."""
        self._recalled = recalled
        self._context, self._trainer, self._opening = context, trainer, opening
        self.number = context.view.round
        self.collection = Collection(context.view.reduction)
        self.pace_s = 0.0
        self.attempts = Attempts(context)
        self.tallies = Tallies(context, self.attempts)
        self.moments = Moments(context)
        self.entered = False
        """This worker's gradient is in the round."""
        self.contribution: Contribute | None = None
        """That gradient, if it is to be summed in stripes."""
        self.superseded = False
        """The trainer has since offered another, which came too late to replace it."""
        self._began = context.clock.now
        self._first_ready_s: float | None = None
        self._is_pacemaker = False
        self._paced_s = math.inf
        self._leaderless_s: float | None = None
        """What the round has lost to a change of leaders. That is no part of the pace."""
        self._subtotal = Sum(context.view.reduction)
        self._remarks: dict[int, Remark] = {}
        self._arrived: set[str] = set()
        self._sealed: tuple[Part, Payload] | None = None
        self._late: tuple[Part, Payload] | None = None
        """Its gradient, if that came after it had sealed a skip."""
        self._collected: set[bool] = set()

    @property
    def age_s(self) -> float:
        return self._context.clock.now - self._began

    @property
    def period_s(self) -> float:
        """For the leader: the training that the step stands for. 0 if trainers wait for the sum."""
        timings = self.collection.total().timings.values()
        return statistics.median([each.period_s for each in timings if each.period_s] or [0.0])

    @property
    def must_count(self) -> list[str]:
        """For the leader: those whose trainers have asked for `Patience`."""
        timings, slots = self.collection.total().timings, self._context.view.slots
        return [
            slots[rank] for rank, each in timings.items() if each.must_count and rank < len(slots)
        ]

    def cut(self, ranks: int) -> tuple[int, int]:
        """For the leader: a plan's `offer_bytes` and `first_slot`, by most of these ranks."""
        timings = self.collection.total().timings
        said = (timings.get(rank, Timing()).slots for rank in bits.ranks(ranks))
        cuts = sorted((slots.offer_bytes, slots.first) if slots else (0, 0) for slots in said)
        return cuts[len(cuts) // 2] if cuts else (0, 0)

    def is_early(self, plan: StripePlan) -> bool:
        """For the leader: whether a newcomer has offered in a slot that goes without it."""
        timings, ranks = self.collection.total().timings, self._context.topology.rank
        for name in plan.starts.keys() & ranks.keys():
            slots = timings.get(ranks[name], Timing()).slots
            if slots and slots.skipped < min(slots.count, plan.starts[name] - slots.first):
                return True
        return False

    def passers(self, length: int) -> int:
        """For the leader: the ranks whose slots are all empty. They keep their part in the sum."""
        total = self.collection.total()
        declared = sum(ranks for kind, ranks in total.kinds().items() if kind.flaw is Flaw.DECLARED)
        said = ((rank, each.slots) for rank, each in total.timings.items())
        fitting = (1 << rank for rank, slots in said if slots and slots.size_bytes == length)
        return declared and declared & sum(fitting)

    def receive(self, name: str, part: Part, payload: Payload) -> None:
        view, topology = self._context.view, self._context.topology
        total = Sum.decode(view.reduction, len(view.slots), part, payload, view.least_striped_bytes)
        if any(rank >= len(view.slots) for rank in part.remarks):
            raise ProtocolError("a part has a remark of nobody's")
        if part.direct:
            self.collection.add(total, topology.subtree_mask(name))
            # A gradient that came after its own skip says more than that did.
            known = self.collection.remarks
            known |= {n: each for n, each in part.remarks.items() if not (each.root and n in known)}
        elif not self._sealed and topology.parent(name) == self._context.me.name:
            self._subtotal.add(total, keep=False)
            self._remarks |= part.remarks
            self._arrived.add(name)

    def poll(self, leader: str, excused: bool) -> None:
        """With `excused`, this worker's trainer is not waited for."""
        context = self._context
        if context.ranked and not (self.entered or context.resting):
            self._enter()
        self.attempts.poll(self.contribution)
        if not context.ranked:
            return
        if not self._sealed:
            if not self.entered and self.pace_s:
                self._trainer.judge(self.pace_s, context.view.state_bytes, self._opening)
            excused = excused or context.resting or self._trainer.absent or self._trainer.repairing
            if not (self.entered or excused) or any(map(self._awaits, context.children())):
                return
            if not self.entered:
                self._subtotal.skipped |= context.topology.mask(context.me.name)
                self._remarks |= self._last_word()
            self._sealed = self._encode(self._subtotal, self._remarks)
            self._subtotal = Sum(context.view.reduction)
        parent = context.parent()
        if parent:
            self._send(context.peer(parent), self._sealed, Receipt.SKIP, direct=False)
        if self._late:
            self._send_direct(leader, self._late, Receipt.GRADIENT)
        if not parent or leader == context.me.name or context.peer(leader).state.want:
            self._send_direct(leader, self._sealed, Receipt.SKIP)

    def note_moments(self, leads: bool) -> None:
        context, attempts, headway = self._context, self.attempts, self.attempts.headway
        self.moments.note(planned=attempts.plan, committed=self.entered, sealed=self._sealed)
        if attempts.exchange and headway.moved_bytes:
            layout = stripes.layout(context.view, attempts.exchange.plan)
            lacking = layout.lack(context.me.name, headway.awaited).hop
            hops = (hop for hop in Hop if Hop.FROM_TRAINER < hop < Hop.FROM_OWNER)
            self.moments.note(**{hop.name.lower(): hop < lacking for hop in hops})
        self.moments.note(summed=headway.summed, marked=headway.checksum is not None)
        if leads:
            self.moments.note(
                all_described=not context.active & ~self.collection.covered,
                all_marked=self.tallies.checksums(),
                most_hold=3 * attempts.holders.bit_count() >= 2 * context.active.bit_count(),
            )

    def is_possible(self, kind: Kind) -> bool:
        """For the leader, once it holds the total: whether the gradients could have given it.

        No audit sees a sum, and a bit that flips high in a value's exponent would ruin every state.
        """
        view, collection = self._context.view, self.collection
        if view.reduction == "gather":
            return True
        weight, _, payload = collection.total().total(kind)
        striped = view.is_striped(kind.length)
        peak = self.attempts.headway.peak if striped else peak_of(payload, view.reduction)
        if peak >= _ROUNDING * weight * (collection.peak or math.inf) + _TRIFLE:
            return False
        if striped:
            return not checksums.total(self.tallies.checksums())
        return digest(payload) == collection.total().digest_of(kind)

    def better_lift(self, kind: Kind | None) -> int | None:
        """For the leader: the view's next `lift`, if a mean would be inexact with the present."""
        view = self._context.view
        if not kind or view.reduction == "gather":
            return None
        weight = self.collection.weight(kind)
        if view.lift and weight >= HEAVIEST:
            return 0
        underflows = weight < 1 / HEAVIEST and 0 < weight * self.collection.peak < _LEAST_EXACT
        return view.lift - math.frexp(weight)[1] if underflows else None

    def receipt(self, name: str) -> Receipt:
        rank = self._context.topology.rank.get(name)
        if rank is not None and self.collection.covered >> rank & 1:
            return Receipt.GRADIENT if self.collection.contributors >> rank & 1 else Receipt.SKIP
        return Receipt.NOTHING

    def merged(self, child: str) -> bool:
        """As a parent, it has no more use for the child's part."""
        return child in self._arrived or self._sealed is not None

    def ready(self) -> int:
        """Trainers at or below this worker that have finished."""
        return self.entered + sum(map(self._ready_at, self._context.children()))

    def sets_pace(self, direct: Iterable[str] = ()) -> bool:
        """As `Gossip` has it."""
        context = self._context
        below = (context.peer(n) for n in (*context.children(), *direct) if n != context.me.name)
        heard = any(p.gossip.sets_pace and p.state.round == self.number for p in below)
        return self._is_pacemaker or heard

    def set_pace(self, direct: list[str]) -> None:
        """For the leader: starts the stragglers' deadlines once the group is waiting for them."""
        context = self._context
        if self.pace_s:
            return
        if self._leaderless_s is None:
            late_s = self.age_s - (context.last_step_s or math.inf)
            self._leaderless_s = min(max(0.0, late_s), _ELECTION_S)
        ready = sum(self._ready_at(name) for name in direct if name != context.me.name)
        ready += 0 if context.parent() else self.ready()
        ready = max(ready, self.collection.contributors.bit_count())
        if ready:
            elapsed_s = self.age_s - self._leaderless_s
            self._first_ready_s = self._first_ready_s or elapsed_s
            overdue = elapsed_s > _MINORITY_WAIT_S + 10 * self._first_ready_s
            if not (self._opening or self._recalled) and self.sets_pace(direct):
                self._paced_s = min(self._paced_s, elapsed_s)
                step_s = max(self._paced_s, context.last_step_s)
                overdue |= elapsed_s > _PACED_WAIT_S + _PACED_STEPS * step_s
            if 2 * ready >= len(context.view.ranked) or overdue:
                self.pace_s = self._first_ready_s if overdue else elapsed_s

    def _ready_at(self, name: str) -> int:
        peer = self._context.peer(name)
        return peer.gossip.ready if peer.state.round == self.number else 0

    def _enter(self) -> None:
        context, contribution = self._context, self._trainer.contribution
        if contribution is None or contribution.step != context.view.step:
            return
        if self._recalled and not contribution.root:
            return  # The audit was called after it was given, so the trainer gives it again.
        if lift := context.view.lift:
            weight = lifted(contribution.weight, lift)
            contribution = msgspec.structs.replace(contribution, weight=weight)
        self.entered, rank = True, context.topology.rank[context.me.name]
        own = Sum.of(context.view.reduction, rank, contribution, context.view.least_striped_bytes)
        is_seasoned = context.view.ranked[context.me.name] <= context.view.step
        self._is_pacemaker = is_seasoned and bool(contribution.size_bytes) and not contribution.flaw
        if self._trainer.patience_s:
            timing = own.timings.get(rank, Timing())
            own.timings[rank] = msgspec.structs.replace(timing, must_count=True)
        if context.view.is_striped(contribution.size_bytes):
            self.contribution = contribution
        remarks = {rank: Remark(contribution.peak, contribution.lineage, contribution.parts)}
        if self._sealed:
            self._late = self._encode(own, remarks)
        else:
            self._subtotal.add(own, keep=True)
            self._remarks |= remarks

    def _last_word(self) -> dict[int, Remark]:
        context, told = self._context, self._context.root_report
        if not (told and told.root and told.step == context.view.step):
            return {}
        rank = context.topology.rank[context.me.name]
        return {rank: Remark(0.0, told.lineage, told.parts, told.root)}

    def _encode(self, total: Sum, remarks: dict[int, Remark]) -> tuple[Part, Payload]:
        part, payload = total.encode(self.number)
        return msgspec.structs.replace(part, remarks=remarks), payload

    def _awaits(self, child: str) -> bool:
        context = self._context
        if self.attempts.leaves_out(child):
            return False
        me = context.me.name
        is_fitful = context.is_fitful(me) and not context.is_relayed(me)
        if context.resting or self.attempts.leaves_out(me) or is_fitful:
            return False  # Its children send their parts straight to the leader.
        if child in self._arrived:
            return False
        if self.attempts.counts_on(child) and context.may_wake(child):
            return True  # A new link to the leader would take it several spells of running.
        if not context.relies_on(child):
            return False
        return not context.lagging(child) or self._has_no_other_way(child)

    def _has_no_other_way(self, child: str) -> bool:
        """The plan counts on it, or may, and its part cannot go straight to the leader."""
        context, plan = self._context, self.attempts.plan
        if not (context.is_relayed(child) and context.view.is_striped(context.view.length)):
            return False
        if not plan:
            return not context.far_behind(context.peer(child).state.index)
        return bool(int.from_bytes(plan.contributors, "little") & context.topology.mask(child))

    def _send_direct(self, leader: str, sealed: tuple[Part, Payload], enough: Receipt) -> None:
        context, late = self._context, sealed is self._late
        if leader != context.me.name:
            if context.trusts(leader):
                self._send(context.peer(leader), sealed, enough, direct=True)
        elif late not in self._collected:
            self._collected.add(late)
            self.receive(leader, msgspec.structs.replace(sealed[0], direct=True), sealed[1])

    def _send(
        self, peer: Peer, sealed: tuple[Part, Payload], enough: Receipt, direct: bool
    ) -> None:
        held = peer.gossip.receipt >= enough if direct else peer.gossip.merged
        lacking = peer.state.round == self.number and not held
        if peer.due((Part, enough, direct), self.number, self._context.clock.now, lacking):
            self._context.send(peer, msgspec.structs.replace(sealed[0], direct=direct), sealed[1])
