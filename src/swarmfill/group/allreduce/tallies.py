"""How a sum in stripes goes at and below one member, and what the leader reads from that."""

from __future__ import annotations

import functools
import statistics
import struct
from collections.abc import Collection, Iterable
from itertools import islice

from swarmfill.group import bits
from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.attempts import Attempts
from swarmfill.group.allreduce.holdouts import Lack, Reports
from swarmfill.group.context import Context
from swarmfill.group.failure_detector import HEARTBEAT_S
from swarmfill.group.messages import MAX_DIGESTS, Hop, Lacks, Tally

_REROUTING_S = 1.0
"""How long a member below a late one may need to get the last update from the leader."""

_QUIET_S = 2.25 * HEARTBEAT_S
"""What a member said before so long a silence no longer counts."""


@functools.lru_cache(maxsize=2)
def _ranks(packed: bytes) -> frozenset[int]:
    return frozenset(bits.ranks(int.from_bytes(packed, "little")))


class Tallies:
    def __init__(self, context: Context, attempts: Attempts) -> None:
        self._context, self._attempts, self._round = context, attempts, context.view.round
        self._gathered: tuple[object, list[int] | None] = None, None
        """The checksums that were last heard, and the contributors' among them."""

    def own(self, is_upward: bool = False) -> Tally | None:
        """Only children are added in, so that no count comes round again."""
        context, attempts = self._context, self._attempts
        if attempts.plan is None:
            return None
        headway, below = attempts.headway, attempts.tallies(map(context.peer, context.children()))
        moved_bytes = headway.moved_bytes + sum(each.moved_bytes for each in below)
        lacks, quiet = self._lacks_of(context.children() if is_upward else ())
        rates, checksums = dict[int, int](), dict[int, int]()
        for each in below if is_upward else ():
            rates |= each.rates
            checksums |= each.checksums
        if context.ranked:
            rank = context.topology.rank[context.me.name]
            if is_upward and (own := self._lack()):
                packed = self._packed(own.senders), self._packed(own.still)
                lacks[rank] = own.hop, *packed, own.at_s, 0
            if context.link_times.sent_rate:
                rates[rank] = context.link_times.sent_rate
            if headway.checksum is not None:
                checksums[rank] = headway.checksum
        digests = [headway.summed.digest] if headway.summed else []
        digests += (digest for each in below for digest in each.digests)
        return Tally(
            self._round,
            attempts.plan.attempt,
            bits.pack(attempts.holders),
            moved_bytes % (1 << 62),
            lacks,
            rates,
            tuple(dict.fromkeys(digests))[:MAX_DIGESTS],
            bits.pack(quiet),
            checksums,
            headway.has_lost_streams or any(each.has_lost_streams for each in below),
            self._usual_slack_s(below),
            attempts.plan.series,
        )

    # For the leader.

    def all(self) -> list[Tally]:
        return [*self._heard(), *filter(None, [self.own()])]

    @property
    def slack_s(self) -> float | None:
        """As `Tally` has it. Descriptions would be held up by a holdout."""
        return self._usual_slack_s(self._heard())

    def checksums(self) -> list[int]:
        """Its own entry and every contributor's, or none while one is missing."""
        context, plan, own = self._context, self._attempts.plan, self._attempts.headway.checksum
        if own is None or plan is None:
            return []
        heard = [each.checksums for each in self._heard()]
        if self._gathered[0] != (plan.attempt, heard):
            known = dict[int, int]()
            for each in heard:
                known |= each
            others = _ranks(plan.contributors) - {context.topology.rank.get(context.me.name)}
            found = [*map(known.__getitem__, others)] if known.keys() >= others else None
            self._gathered = (plan.attempt, heard), found
        return [] if self._gathered[1] is None else [own, *self._gathered[1]]

    def is_seconded(self) -> bool:
        """Whether another member holds the same total as this one."""
        summed = self._attempts.headway.summed
        return bool(summed and any(summed.digest in each.digests for each in self._heard()))

    def reports(self, awaited: int, direct: Collection[str], late: Iterable[str]) -> Reports:
        """Of the `awaited` ranks. Plans and reports may be held up by the `late`, as by the
        quiet."""
        context, attempts = self._context, self._attempts
        view, me = context.view, context.me.name
        below = (name for name in (*direct, *context.children()) if name in view.ranked)
        reports, quiet = self._lacks_of(name for name in below if name != me)
        # One that cannot reach its parent reports here, perhaps before this worker knows of that.
        missing = (view.slots[rank] for rank in bits.ranks(awaited & quiet & ~attempts.holders))
        reports = self._lacks_of(n for n in missing if n != me and context.confirms(n))[0] | reports
        lacks = {me: own} if (own := self._lack()) else {}
        for rank in bits.ranks(awaited):
            if report := reports.get(rank):
                hop, senders, still, at_s, behind = report
                named = self._named(senders, awaited), self._named(still, awaited)
                lacks[view.slots[rank]] = Lack(hop, *named, at_s, behind)
        # The word of a member that stops and goes may be stale, and so may what others say of it.
        owing = {name for lack in lacks.values() for name in lack.senders}
        fitful = (context.fitful((*direct, *context.children())).keys() - {me}) & {*lacks, *owing}
        lacks = {name: lack for name, lack in lacks.items() if name not in fitful}
        quiet_names = {view.slots[rank] for rank in bits.ranks(quiet & awaited)} - lacks.keys()
        quiet_names |= fitful
        unreported = {view.slots[n] for n in bits.ranks(awaited & ~attempts.holders)} - lacks.keys()
        trailing = (name for name, lack in lacks.items() if lack.behind)
        below_late = (context.topology.subtree(name) for name in {*quiet_names, *late, *trailing})
        rerouted = direct if attempts.age_s > _REROUTING_S else ()
        unseen = {n for n in unreported if not (n in rerouted and context.confirms(n))}
        hidden = unseen & {n for each in below_late for n in islice(each, 1, None)} - quiet_names
        unheard = (unreported | quiet_names) - hidden - {me}
        return Reports(lacks, unheard, hidden, attempts.age_s, quiet_names - {me})

    def _heard(self) -> list[Tally]:
        return self._attempts.tallies(self._context.peers.table.values())

    def _usual_slack_s(self, tallies: list[Tally]) -> float | None:
        said = (self._attempts.slack_s, *(each.slack_s for each in tallies))
        known = [each for each in said if each is not None]
        return statistics.median_high(known) if known else None

    def _lack(self) -> Lack | None:
        """None once it holds the total, or if it takes no part."""
        context, attempts = self._context, self._attempts
        if attempts.awaits_trainer:
            return Lack(Hop.FROM_TRAINER)
        if not (attempts.exchange and attempts.plan) or attempts.headway.summed:
            return None
        layout = stripes.layout(context.view, attempts.plan)
        return layout.lack(context.me.name, attempts.headway.awaited)._replace(at_s=attempts.age_s)

    def _lacks_of(self, names: Iterable[str]) -> tuple[Lacks, int]:
        """What is lacking at and below these members, and the ranks there that have gone quiet."""
        context, lacks, quiet = self._context, Lacks(), 0
        for name in names:
            peer = context.peer(name)
            heard_at = max(peer.heard_at, peer.watched_since or context.clock.now)
            if context.clock.now - heard_at > _QUIET_S + context.clock.allowance_s:
                quiet |= context.topology.mask(name)
                continue
            for tally in self._attempts.tallies([peer]):
                lacks |= tally.lacks
                quiet |= int.from_bytes(tally.quiet, "little") & self._attempts.receivers
            lacks |= self._earlier_lacks(peer.gossip.tally)
        return lacks, quiet

    def _earlier_lacks(self, tally: Tally | None) -> Lacks:
        """What a member that is still receiving an earlier total waits for, and those below it."""
        plan = self._attempts.plan
        if not (tally and plan and tally.series == plan.series and tally.round < self._round):
            return {}
        behind, lacks = self._round - tally.round, tally.lacks.items()
        return {rank: (*lack[:4], lack[4] + behind) for rank, lack in lacks if lack[1]}

    def _packed(self, names: Iterable[str]) -> bytes:
        rank = self._context.topology.rank
        ranks = [rank[name] for name in names if name in rank]
        return struct.pack(f"<{len(ranks)}H", *ranks)

    def _named(self, packed: bytes, among: int) -> tuple[str, ...]:
        if not packed:
            return ()
        ranks = struct.unpack_from(f"<{len(packed) // 2}H", packed)
        return tuple(self._context.view.slots[rank] for rank in ranks if among >> rank & 1)
