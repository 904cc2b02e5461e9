"""The planner of a joiner that has peers: other joiners, which serve each other. Pure.

To *import* a part group is to fetch it from the members. Each joiner announces its imports as
*claims*, and imports only what no near peer has claimed or holds. So each byte crosses a link that
they share about once, and a faster joiner imports more. See journal/swarm.md.
"""

from __future__ import annotations

import bisect
import heapq
import itertools
import math
from collections import Counter
from collections.abc import Mapping, Sequence

from swarmfill.bulk.flow import FAR_S, JUMP_RATE, LEAST_RATE
from swarmfill.bulk.rendezvous import priority
from swarmfill.transfer.fetch.ledger import Draft, Ledger
from swarmfill.transfer.fetch.planner import Planner
from swarmfill.transfer.fetch.roster import Terms
from swarmfill.transfer.fetch.supplier import Offer, Supplier

_JOINERS_PER_DONOR = 2
"""So many of a swarm share each far donor. More streams would only overflow the shared link."""
_PATIENCE, _PATIENCE_RTTS, _PATIENCE_S = 2, 6, 0.1
"""A claim may take this many times as long as an own import would, and so much more."""
_SLOWER, _SLOWER_S = 4, 0.25
"""A peer is passed over if it takes this many times as long as another source, and so much more."""
_TRIES = 2
_RATE_SPAN_S = 2.0
_MEETING_S = 0.25
"""For so long, a joiner that has yet to hear any of its peers imports little."""
_CROSSING_S = 0.3
"""Claims that are heard within this time of each other were made independently."""
_FEW_DRAFTS, _OPEN_S = 8, 4.0
"""Beyond a few, the drafts at peers hold no more than the joiner's link may carry in this time."""
_CROWDS_DRAFTS, _CROWDS_OPEN_S = 7, 0.3
"""The same where peers give turns, so that no draft waits in a peer's queue."""
_CROWDS_MUTE_S = 1.5
"""Peers in a crowd are often late for want of a core, and then send what was given up after all."""
_HIGHEST_PRIORITY = 1 << 64
_LASTING = 8
"""There is a choice of so many part groups, so that joiners still differ in what they fetch."""
_LARGE_SHARE = 0.15
"""A part group is passed on only once it is whole, so none over this share is waited for."""


class SwarmPlanner(Planner):
    """With no peers, it is a `Planner`."""

    def __init__(self, terms: Terms, ledger: Ledger, sink: int) -> None:
        super().__init__(ledger, sink, 1, terms.jump_rate)
        self._name, self._address = terms.own_name, terms.address or ""
        self._swarm, self._silent = set[str](), set[str]()
        self._priorities: dict[str, list[int]] = {}
        """By address: each joiner's priority for each part group."""
        self._owners = [self._address] * len(ledger.shape.shards)
        """By part group: the address of the joiner with the highest priority for it."""
        self.imported: set[int] = set()
        """The part groups that this joiner has begun to import, and has not given up."""
        self.importers: list[Supplier] = []
        """The members that it imports from."""
        self.most_shards = max(map(len, ledger.shape.shards))
        """The number of shards in the largest part group."""
        self.waited_at = -math.inf
        """When this joiner last sat idle, waiting for a part group that a peer had claimed."""
        self.takes_turns = False
        """It is one of a large swarm, in which each sends to a few at a time."""
        self._held_nearby = frozenset[int]()
        self.wanted: set[str] = set()
        """The names of those from whom it would order a part group if it were its turn."""
        self._ranks = [-each for each in self._priorities_of(self._address)]
        sizes = enumerate(ledger.shape.part_group_bytes)
        self._large = {n for n, size in sizes if size > _LARGE_SHARE * ledger.shape.nbytes}
        self._from_peers: dict[Draft, Supplier] = {}
        self._began_at: dict[Draft, float] = {}
        self._lone_drafts: set[Draft] = set()
        """The drafts that began before this joiner had either a peer or a first byte."""
        self._overridden: dict[int, frozenset[str]] = {}
        """By part group: the peers that had claimed or held it when its import began."""
        self._awaited: dict[int, tuple[frozenset[str], float]] = {}
        """By part group: whose claims this joiner has been idle for, and since when."""
        self._failures = Counter[tuple[str, int]]()
        """How often each peer has failed to give each part group."""
        self._import_bytes, self._import_s = 0, 0.0

    @property
    def size(self) -> int:
        return 1 + len(self._swarm)

    def meet(self, swarm: set[str], silent: set[str]) -> None:
        """Takes the near peers' addresses. The `silent` ones have yet to tell of their claims."""
        if swarm != self._swarm:
            everybody = [self._address, *sorted(swarm)]
            rows = zip(*map(self._priorities_of, everybody), strict=True)
            self._owners = [everybody[row.index(max(row))] for row in rows]
        self._swarm, self._silent = swarm, silent

    def _priorities_of(self, address: str) -> list[int]:
        if address not in self._priorities:
            part_groups = range(len(self._shape.shards))
            self._priorities[address] = [priority(address, each) for each in part_groups]
        return self._priorities[address]

    def _is_presumed_claimed(self, part_group: int) -> bool:
        """Whether a silent peer is likely importing this.

        It cannot say so before its sidecar is up. In a large swarm it may have chosen any, so each
        joiner keeps to its own share until all are heard.
        """
        if not self._silent or part_group in self._large:
            return False
        owner = self._owners[part_group]
        return owner != self._address if self.takes_turns else owner in self._silent

    def read(self, now: float, offers: Mapping[str, Offer], held: bool = False) -> list[int]:
        members = (d for d in self.donors.values() if d.name in offers and not d.offer.peer)
        if (busy := [each for each in members if each.queue]) and not held:
            self._import_s += now - self._now
            self._import_bytes += sum(
                offers[d.name].reading.received_bytes - d.flow.reading.received_bytes for d in busy
            )
        return super().read(now, offers, held)

    def _assign(self) -> None:
        ledger, suppliers = self._ledger, self.donors.values()
        is_crowd = self.takes_turns or self._from_peers or any(d.offer.peer for d in suppliers)
        if self.size == 1 and not is_crowd:
            self.importers = [*suppliers]
            super()._assign()
            self._lone_drafts = {*ledger.drafts.values()} if not self._import_bytes else set()
            return
        peers = [each for each in suppliers if each.offer.peer and each.is_able(self._now)]
        # In a crowd some peer has always stalled, and what it holds has reached others by then.
        near = [d for d in suppliers if d.offer.near_peer and (self.takes_turns or not d.stalled)]
        former, self.importers = self.importers, self._choose_importers()
        for peer in (each for each in former if each.offer.peer and each not in self.importers):
            self._from_peers |= dict.fromkeys((peer.queue | peer.planned).values(), peer)
        self._drop_slow_peers(peers)
        self._drop_duplicate_imports([each for each in near if not each.stalled])
        for peer in peers if self.takes_turns else ():
            peer.flow.mute_s = _CROWDS_MUTE_S
        local = (d.held for d in peers if self.takes_turns and d.flow.reading.rtt_s <= FAR_S)
        self._held_nearby = frozenset[int]().union(*local)
        self._fetch_from(peers)
        self._relieve_importers(peers)
        self._want_turns(peers)
        self._import(peers, near)
        self.imported |= {n for n, draft in ledger.drafts.items() if draft not in self._from_peers}
        self.imported -= ledger.free
        rate = sum(each.flow.rate for each in suppliers if each.queue) or self._import_rate
        self.finish_s = self._left_bytes / max(min(rate, self._intake.ceiling), 1.0)

    @property
    def _import_rate(self) -> float:
        if self._import_bytes < self._shape.shard_bytes:
            return max(sum(each.flow.rate for each in self.importers), 1.0)
        return self._import_bytes / self._import_s

    # From the peers.

    def _fetch_from(self, peers: Sequence[Supplier]) -> None:
        """Orders whole part groups from the peers, in whatever version each has."""
        free = self._ledger.free
        useful = [each for each in peers if each.planned or not each.held.isdisjoint(free)]
        holders = Counter(itertools.chain.from_iterable(each.held & free for each in useful))
        for peer in sorted(useful, key=Supplier.finish_s):
            hungry = peer.is_hungry
            while hungry and (peer.planned or self._open_at(peer, useful, holders)):
                peer.push(self._now, next(iter(peer.planned)))
                hungry = peer.appetite_bytes > 0
            while self.takes_turns and peer.planned:  # Others wait for it, so it is never idle.
                peer.push(self._now, next(iter(peer.planned)))

    def _want_turns(self, peers: Sequence[Supplier]) -> None:
        """With enough under way it keeps its places, and passes on each turn that comes."""
        free, is_full = self._ledger.free, self._has_enough_open()
        self.wanted = {
            each.name
            for each in peers
            if (not is_full or (each.offer.queued and each.name in self.wanted))
            and any(self._can_give(each, n) for n in self._sought(each) & free)
        }

    def _sought(self, peer: Supplier) -> frozenset[int]:
        """A far peer's streams fill queues, so it is asked only for what the region lacks."""
        return peer.held - self._held_nearby if peer.flow.reading.rtt_s > FAR_S else peer.held

    def _open_at(self, peer: Supplier, peers: Sequence[Supplier], holders: Counter[int]) -> bool:
        """Begins the part group with the fewest `holders`, so that it soon has more sources."""
        if peer.offer.queued or self._has_enough_open():
            return False
        sought = self._sought(peer)
        options = [n for _, n in self._free if n in sought]
        lasting = self._lasting(peer, options)
        options.sort(key=lambda n: (n not in lasting, holders[n], -self._ranks[n]))
        if (part_group := next((n for n in options if self._can_give(peer, n)), None)) is None:
            return False
        size, shards = self._shape.part_group_bytes[part_group], self._shape.shards[part_group]
        full = peer.queue and len(shards) > peer.room
        if full or self._is_too_slow(peer, peer.finish_s(size), part_group, peers):
            return False
        self._begin_at(peer, part_group)
        return True

    def _has_enough_open(self) -> bool:
        """The peers share the joiner's link, so with more drafts each would only take longer."""
        rate = self._intake.ceiling if self._intake.ceiling < math.inf else JUMP_RATE
        open_bytes = sum(self._shape.part_group_bytes[each.part_group] for each in self._from_peers)
        few, open_s = (
            (_CROWDS_DRAFTS, _CROWDS_OPEN_S) if self.takes_turns else (_FEW_DRAFTS, _OPEN_S)
        )
        return len(self._from_peers) >= few and open_bytes > rate * open_s

    def _lasting(self, peer: Supplier, part_groups: Sequence[int]) -> set[int]:
        """Those that were written last. Where parts are written in turn, they will last longest.

        Once a part group has been written again, no other peer can send the rest of a slow draft.
        """
        if not (part_groups and (position := peer.offer.position)):
            return set()
        versions = {n: position.version(self._shape.layout, n) for n in part_groups}
        least = min(heapq.nlargest(_LASTING, versions.values()))
        return {n for n, version in versions.items() if version >= least}

    def _begin_at(self, peer: Supplier, part_group: int) -> None:
        size, shards = self._shape.part_group_bytes[part_group], self._shape.shards[part_group]
        del self._free[bisect.bisect_left(self._free, (size, part_group))]
        self._assign_to_peer(peer, self._ledger.open(part_group, opener=peer.name), shards)
        self.imported.discard(part_group)

    def _relieve_importers(self, peers: Sequence[Supplier]) -> None:
        """A peer that has nothing else to give takes over an import that would come far later."""
        idle = (d for d in peers if d.offer.near_peer and not (d.owed_bytes or d.flow.young))
        idle = (each for each in idle if not each.offer.queued)
        members = (d for d in self.importers if not (d.offer.peer or d.flow.young))
        slow = [each for each in members if each.end_s() > _SLOWER_S]
        for peer in idle if slow else ():
            if draft := self._slow_import(peer, slow):
                self._start_again(draft, "a peer is far quicker", failed=False)
                self._begin_at(peer, draft.part_group)
                self._fetch_from([peer])

    def _slow_import(self, peer: Supplier, members: Sequence[Supplier]) -> Draft | None:
        """The last in some member's queue, if none of it has come and the peer can give it."""
        for member in sorted(members, key=Supplier.end_s, reverse=True):
            draft = next(reversed((member.planned or member.queue).values()), None)
            if draft and self._can_give(peer, draft.part_group) and not self._come_bytes(draft):
                size = self._shape.part_group_bytes[draft.part_group]
                if member.end_s() > _SLOWER * peer.finish_s(size) + _SLOWER_S:
                    return draft
        return None

    def _can_give(self, peer: Supplier, part_group: int) -> bool:
        if part_group not in peer.held or self._failures[peer.name, part_group] >= _TRIES:
            return False
        return peer.has(self._shape.shards[part_group])

    def _is_too_slow(
        self, peer: Supplier, end_s: float, part_group: int, peers: Sequence[Supplier]
    ) -> bool:
        """Whether the peer would end well after the rest, and another source is far quicker."""
        if peer.flow.young or end_s < _SLOWER_S + 2 * self.finish_s:
            return False
        size = self._shape.part_group_bytes[part_group]
        others = (
            d.finish_s(size)
            for d in peers
            if d is not peer and not d.offer.queued and self._can_give(d, part_group)
        )
        return end_s > _SLOWER * min([size / self._import_rate, *others]) + _SLOWER_S

    def _drop_slow_peers(self, peers: Sequence[Supplier]) -> None:
        for draft, peer in list(self._from_peers.items()):
            part_group = draft.part_group
            if self._ledger.drafts.get(part_group) is draft:
                serves = peer in peers and not peer.holds.isdisjoint(draft.missing)
                if serves and not self._is_too_slow(peer, peer.end_s(), part_group, peers):
                    continue
                come_bytes = self._come_bytes(draft)
                heir = self._heir(draft, peer, peers) if come_bytes else None
                if not heir and peer.flow.mute and self.donors.get(peer.name) is peer:
                    # A pause is waited out for as long as it would take to get so far again.
                    again_s = come_bytes / max(peer.flow.meter.mean(_RATE_SPAN_S), LEAST_RATE)
                    if peer.flow.meter.silent_s < min(again_s, _RATE_SPAN_S):
                        continue
                self._failures[peer.name, part_group] += 1
                if heir:
                    self._forget(shards := sorted(draft.missing), keep=False)
                    self._assign_to_peer(heir, draft, shards)
                    continue
                self._start_again(draft, "a peer is slow or gone", failed=False)
            del self._from_peers[draft]

    def _heir(self, draft: Draft, failed: Supplier, peers: Sequence[Supplier]) -> Supplier | None:
        """The quickest other peer that can send the rest of a draft, in the same version."""
        holders = (d for d in peers if d is not failed and self._can_give(d, draft.part_group))
        able = (each for each in holders if self._may_take(each, draft, min(draft.missing)))
        return min(able, key=Supplier.finish_s, default=None)

    def _assign_to_peer(self, peer: Supplier, draft: Draft, shards: Sequence[int]) -> None:
        self._from_peers[draft] = peer
        for shard in shards:
            peer.assign(draft, shard)

    def _come_bytes(self, draft: Draft) -> int:
        left_bytes = sum(self._ledger.left[each] for each in draft.missing)
        return self._shape.part_group_bytes[draft.part_group] - left_bytes

    # From the members.

    def _choose_importers(self) -> list[Supplier]:
        """Every near member, and this joiner's share of the far ones.

        If the members' pools cannot hold a part group, the peers that have finished count too.
        """
        suppliers, needed = self.donors.values(), self.most_shards
        members = [each for each in suppliers if not each.offer.peer]
        if sum(d.offer.most_shards if d.offer.position else math.inf for d in members) < needed:
            members = [each for each in suppliers if not each.partial]
        members = [each for each in members if not each.offer.queued] or members
        far = [each for each in members if each.flow.reading.rtt_s >= FAR_S]
        far.sort(key=lambda d: (d.stalled, priority(f"{self._name} {d.name}", 0)))
        spare = far[math.ceil(_JOINERS_PER_DONOR * len(far) / self.size) :]
        while spare and sum(d.all_room for d in members if d not in spare) < needed:
            del spare[0]
        return [each for each in members if each not in spare]

    def _import(self, peers: Sequence[Supplier], near: Sequence[Supplier]) -> None:
        """The usual rules share out the next few part groups among the importers."""
        sizes, importers = self._shape.part_group_bytes, self.importers
        wanted = self._importable(peers, near) if any(d.is_hungry for d in importers) else []
        self.wanted.update(each.name for each in importers if wanted)
        if wanted and all(each.offer.queued for each in importers):
            wanted, self.waited_at = [], self._now
        if self._silent and not near and self._import_s < _MEETING_S:
            del wanted[max(0, len(importers) - len(self._ledger.drafts)) :]
        ahead_bytes = sum(each.ahead_bytes for each in importers)
        others, self._free = self._free, []
        for part_group in wanted:
            if ahead_bytes <= 0 and len(self._free) >= len(importers):
                break
            ahead_bytes -= sizes[part_group]
            others.remove((sizes[part_group], part_group))
            bisect.insort(self._free, (sizes[part_group], part_group))
            self._overridden[part_group] = frozenset(d.name for d in near if d.covers(part_group))
        former = (d for d in self.donors.values() if d.owed_bytes and not d.offer.peer)
        if donors := [*dict.fromkeys((*importers, *former))]:
            self._assign_among(donors, importers)
        self._free = sorted(others + self._free)

    def _importable(self, peers: Sequence[Supplier], near: Sequence[Supplier]) -> list[int]:
        """The part groups that no near peer covers, or else those that peers are slow to give."""
        free = sorted((each for _, each in self._free), key=self._ranks.__getitem__)
        given_up = [key for key, count in self._failures.items() if count >= _TRIES]
        held = (each.held - {n for name, n in given_up if name == each.name} for each in near)
        covered = set[int]().union(*held, *(each.claims - self._large for each in near))
        if uncovered := [n for n in free if not (n in covered or self._is_presumed_claimed(n))]:
            far = set[int]().union(*(d.held | d.claims for d in peers if not d.offer.near_peer))
            positions = (d.offer.position for d in self.importers if not d.offer.peer)
            given = frozenset[int]().union(*(each.claims for each in positions if each))
            return sorted(uncovered, key=lambda n: n in far or n in given)
        givers = [d for d in peers if d.offer.near_peer and not d.held.isdisjoint(free)]
        # One that owes nothing by now has been passed over, whatever rate might be hoped of it.
        rate = sum(math.inf if d.flow.young else d.flow.hoped_rate for d in givers if d.owed_bytes)
        rate = math.inf if any(each.offer.queued for each in givers) else rate
        awaited = {n for n in free if not any(self._can_give(d, n) for d in givers)}
        if any(each.flow.reading.rtt_s < FAR_S for each in self.importers):
            # With no crowd to relieve, a near member is as good a source as a near standby.
            is_faster = self._import_rate > rate or not any(d.partial for d in near)
        else:  # A second crossing would hold up the part groups that have yet to cross once.
            margin: float = _PATIENCE
            if self._import_bytes < self._shape.shard_bytes:  # Its rate is only a guess.
                is_new = any(d.owed_bytes and d.flow.meter.busy_s < _SLOWER_S for d in givers)
                margin = math.inf if is_new else _SLOWER
            is_faster = self._import_rate > margin * rate and not awaited
        late = [n for n in free if n in awaited and self._is_late(n, near)]
        idle = sum(not each.owed_bytes for each in self.importers)
        return late[:idle] + [n for n in free if is_faster and n not in awaited]

    def _is_late(self, part_group: int, near: Sequence[Supplier]) -> bool:
        """Whether the peers that claimed a part group are overdue with it.

        A new claim starts the wait again, so only one joiner at a time takes over.
        """
        claimers = frozenset(each.name for each in near if part_group in each.claims)
        known, since = self._awaited.setdefault(part_group, (claimers, self._now))
        if not claimers <= known:
            self._awaited[part_group] = claimers | known, self._now
            return False
        import_s = self._shape.part_group_bytes[part_group] / self._import_rate
        rtt_s = max(each.flow.reading.rtt_s for each in self.importers)
        patience_s = _PATIENCE * import_s + _PATIENCE_RTTS * rtt_s + _PATIENCE_S
        if self.takes_turns:  # Or many would take over before any had heard of another.
            patience_s += _CROWDS_MUTE_S * (2 + self._ranks[part_group] / _HIGHEST_PRIORITY)
        late = self._now - since > patience_s
        self.waited_at = self.waited_at if late else self._now
        return late

    def _drop_duplicate_imports(self, near: Sequence[Supplier]) -> None:
        """Two joiners may claim a part group before either has heard the other."""
        ledger, shape = self._ledger, self._shape
        began, self._began_at = self._began_at, {}
        for part_group, draft in list(ledger.drafts.items()):
            if draft in self._from_peers or part_group in self._large:
                continue
            if 2 * self._come_bytes(draft) > shape.part_group_bytes[part_group]:
                continue
            own, known = priority(self._name, part_group), self._overridden.get(part_group, ())
            rivals = [d for d in near if d.covers(part_group) and d.name not in known]
            yields = any(part_group in d.held or priority(d.name, part_group) > own for d in rivals)
            # A claim that comes long after this one is a takeover, by a peer that is idle. In a
            # crowd it may only have been heard late, and both would yield.
            began_at = self._began_at[draft] = began.get(draft, self._now)
            yields |= bool(rivals) and not self.takes_turns and self._now - began_at > _CROSSING_S
            # What it had ordered before it knew of the swarm, every other joiner has ordered too.
            if yields or (draft in self._lone_drafts and (self._swarm or self.takes_turns)):
                self._start_again(draft, "a peer imports it", failed=False)
