"""Chooses whom to ask for decided records: always as a learner, and as a member when behind."""

from __future__ import annotations

import itertools
import math
from typing import NamedTuple

from swarmfill.bulk.flow import FAR_S
from swarmfill.group.catchup.fetcher import Fetcher
from swarmfill.group.catchup.pace import LearnerPace, Shortfall
from swarmfill.group.context import Context
from swarmfill.group.events import NEAR_SOURCES, Pulling
from swarmfill.group.exchange import ROOMY, is_kept
from swarmfill.group.failure_detector import SILENCE_S, Peer
from swarmfill.group.log.records import View
from swarmfill.group.messages import ANY_BYTES, Listed, TooOld

_STALL_S = 1.0
_NO_ANSWER_S, _DESERTED_S = 15.0, 2.0
"""The second holds if the sources' hosts say that nobody is there."""
_MAX_REFUSALS = 3
_SECOND_OPINION_S = 3.0
"""How long to look for a source with a longer log."""
_MAX_SOURCES = 64
_MOST_MISSES = 2
"""After so many sources in a row, most members may be dead. One that is heard comes next."""
LARGE_BYTES = 512 << 10
"""A smaller update is pushed by one source, which saves a round trip, unless that is too slow."""
_LATE_S = 0.5
_LINK_TEST_S = 8.0
_FETCHING_S = 30.0
"""It goes back to one source when no update has been large or late for this long."""
_SUPPLIERS, _CROWDS_SUPPLIERS, _FEW = 8, 2, 2
_SETTLING_S = 2.0
"""One that is still a learner so long after its pull is a standby, and in no hurry."""
_STRUGGLING_S = 1.5
"""So far behind, it takes twice as many suppliers."""


class Failure(NamedTuple):
    reason: str
    hopeless: bool = False
    is_too_old: bool = False


class Follower:
    def __init__(self, context: Context, sources: tuple[str, ...], large_bytes: int) -> None:
        self._context, self._lone_large_bytes = context, large_bytes
        self.sources = [each for each in dict.fromkeys(sources) if each != context.me.address]
        self.source: str | None = None
        self.failure: Failure | None = None
        self.refusal: TooOld | None = None
        """The last since it made progress."""
        self.pace = LearnerPace(context)
        self._heard_at = self._progress_at = self._refused_at = context.clock.now
        self._began = self._answered_at = self._picked_at = context.clock.now
        self._refusals: set[str] = set()
        self._misses = 0
        self.fetcher = Fetcher(context)
        self.suppliers: list[str] = []
        """Whom it asks for slices of updates. Nobody while the source sends them whole."""
        self.whole_bytes = large_bytes
        self._fetching_until = 0.0
        self._width = _SUPPLIERS
        self._pulled_at, self._is_settled = math.inf, False
        self._is_starved = False
        """Its neighbors in a crowd have brought nothing for long, and none is ahead of it."""
        self._pushed_bytes = 0
        self._view: View | None = None
        self._members: object = None
        self._update_bytes = 0
        self._step_s = 0.0
        self._stepped_at = context.clock.now

    @property
    def first_sources(self) -> list[str]:
        """Whom it asks for its first view. The nearest alone would not do: the pull fills that
        link first, and what is lost there again and again may come only once the pull is over."""
        if not self.source:
            return []
        willing = (each for each in self.sources[:NEAR_SOURCES] if each not in self._refusals)
        return list(dict.fromkeys((self.source, *willing)))

    @property
    def has_kept_pace(self) -> bool:
        """It has followed for a while, and a heartbeat that was not queued shows it to be level."""
        now, heard = self._context.clock.now, self.ahead_of(-1)
        fresh = any(now - peer.echo < _LATE_S + 2 * peer.least_rtt_s for peer in heard)
        level = all(peer.state.step <= self._context.view.step + 1 for peer in heard)
        return now - self._began > _LINK_TEST_S and fresh and level

    @property
    def _large_bytes(self) -> int:
        """An update that is pushed crosses a shared link once for each learner behind it."""
        source = self._context.peers.table.get(self.source or "")
        if source and 0 < source.least_rtt_s < FAR_S and not self.fetcher.sharers.is_crowd:
            return self._lone_large_bytes
        return self._lone_large_bytes // (1 + len(self.fetcher.sharers.addresses))

    @property
    def _waits_for_peers(self) -> bool:
        """Its updates come through other learners, so their rate says nothing of its own links."""
        return bool(self.fetcher.sharers.addresses)

    def rename(self, dialled: str, advertised: str) -> None:
        renamed = (advertised if each == dialled else each for each in self.sources)
        self.sources = list(dict.fromkeys(renamed))
        if self.source == dialled:
            self.source = advertised

    def progressed(self, update_bytes: int | None) -> None:
        now = self._progress_at = self._context.clock.now
        self._refusals.clear()
        self._misses, self.refusal = 0, None
        if update_bytes is not None:
            self._update_bytes = update_bytes or self._update_bytes
            self._step_s, self._stepped_at = now - self._stepped_at, now

    def pulling(self, report: Pulling) -> None:
        self.pace.pulled_bytes = report.bytes_by_source
        self.fetcher.sharers.replace(report.peers, report.far_peers)
        self.whole_bytes = min(self.whole_bytes, self._large_bytes)

    def finish_pull(self) -> None:
        pace, took_s = self.pace, self._context.clock.now - self._began
        if not pace.pulled and took_s > 0:
            self.fetcher.take_over({name: n / took_s for name, n in pace.pulled_bytes.items()})
        pace.finish_pull()
        self._pulled_at = min(self._pulled_at, self._context.clock.now)

    def pushed(self, update_bytes: int) -> None:
        self._pushed_bytes += update_bytes

    def take_listed(self, listed: Listed) -> None:
        self.fetcher.take_listed(listed)
        self._update_bytes = listed.size or self._update_bytes
        if listed.size > self._large_bytes:
            self._fetching_until = self._context.clock.now + _FETCHING_S

    def stop(self) -> None:
        """It asks nobody for anything."""
        self.source = None
        self._stop_fetching()

    def refused(self, peer: Peer, refusal: TooOld) -> None:
        self.refusal = refusal
        if peer.address == self.source:
            if not self._refusals:
                self._refused_at = self._context.clock.now
            self._refusals.add(peer.address)
            self.source = None

    def poll_as_member(self, view: View, upstream: str | None, has_update: bool = False) -> None:
        """What comes down the tree arrives before the heartbeat that announces it, or not at all.

        If it `has_update` from the stripes, or soon will, it asks for the records alone.
        """
        context, ahead = self._context, self.ahead_of(view.index)
        if has_update:
            self.suppliers, self.whole_bytes = [], 0
            self.pace.restart()  # It does not see what the stripes bring.
        elif ahead and context.last_plan and context.last_plan[0].offer_bytes:
            self._fetch_missed(view, ahead)
        else:
            self._stop_fetching()
        if not ahead:
            self.source, self._progress_at = None, context.clock.now
            return
        willing = [peer.address for peer in ahead if peer.address not in self._refusals]
        if not willing or len(self._refusals) >= _MAX_REFUSALS:
            if not self._may_be_arriving(view):
                self._too_old(view.step)
        elif self.source not in willing:
            waited_s = context.clock.now - self._progress_at
            roomy = context.with_room([*map(context.peers.at, willing)])
            self.source = next((each.address for each in roomy if each.address == upstream), None)
            if not self.source and (
                upstream in (None, *willing) or waited_s > _STALL_S + 2 * self._step_s
            ):
                self.source = min(roomy, key=lambda peer: peer.rtt_s).address

    def poll_as_learner(self, view: View | None, step: int) -> None:
        context, now = self._context, self._context.clock.now
        self._view, ahead = view, self.ahead_of(view.index if view else -1)
        if not ahead and view:
            self._progress_at = now
        if self.source and self._failing(context.peers.at(self.source), view, ahead):
            self._demote(self.source)
        if heard := self.ahead_of(-1):
            self._heard_at = now
        if heard or (view and self._feeding_unannounced()):
            self._answered_at = now
        self.pace.unheard(now - self._heard_at)
        if view and any(map(self._is_flowing, heard)):
            self._keep_pace(view, heard)
        else:  # A cut says nothing of the links' rates.
            self.pace.restart()
        if self.source is None and not self.failure:
            self._pick(view, ahead, step)
        if view:
            self._fetch(view, self._most_at_once(view, ahead))
        if self._refusals and now - self._refused_at > _SECOND_OPINION_S:
            self._too_old(view.step if view else step)
        elif now - self._answered_at > _NO_ANSWER_S and (view is None or not self.pace.pulled):
            self.failure = Failure("no member of the run answers")
        elif now - self._answered_at > _DESERTED_S and view is None and self._is_deserted():
            self.failure, self.sources = Failure("no member of the run answers"), []

    def _is_deserted(self) -> bool:
        return bool(self.sources) and self._are_gone(self.sources)

    def _are_gone(self, addresses: list[str]) -> bool:
        """Their hosts say that nobody is there."""
        return all(peer and peer.refused for peer in map(self._context.peers.table.get, addresses))

    def ahead_of(self, index: int) -> list[Peer]:
        peers = self._context.peers
        return [
            peer
            for peer in peers.table.values()
            if peer.state.index > index and peers.hears(peer) and peers.reachable(peer)
        ]

    def _is_flowing(self, peer: Peer) -> bool:
        """Unlike `hears`, it makes no allowance for a host that lags, which would hide a cut."""
        return self._context.clock.now - peer.heard_at <= SILENCE_S + 2 * peer.rtt_s

    def _feeding_unannounced(self) -> bool:
        """The source's bytes are arriving, and its first heartbeat is still queued behind them."""
        peers = self._context.peers
        source = peers.table.get(self.source) if self.source else None
        return source is not None and not source.heartbeat_at and peers.hears(source)

    def _is_source_clogged(self) -> bool:
        """Its heartbeats wait behind the updates that it pushes, and so can show no lag."""
        peers, now = self._context.peers, self._context.clock.now
        if not (source := peers.table.get(self.source or "")) or not peers.is_sending(source):
            return False
        return now - max(source.echo, self._began) > _STRUGGLING_S + 2 * source.least_rtt_s

    def _may_be_arriving(self, view: View) -> bool:
        """A member is sending a payload, and a heartbeat behind that may say that it is ahead."""
        context = self._context
        level = (peer for peer in context.peers.table.values() if peer.state.index == view.index)
        return any(context.is_member(peer) and context.peers.is_sending(peer) for peer in level)

    def _failing(self, source: Peer, view: View | None, ahead: list[Peer]) -> bool:
        """It is dead, or it knows no more than this worker while somebody else does."""
        context = self._context
        if not context.peers.reachable(source):
            # Once all have failed, they take turns, since each refusal would cause the next dial.
            is_in_vain = view is not None and self._misses > len(self.sources) > 0
            return not is_in_vain or context.clock.now - self._picked_at > _STALL_S / len(
                self.sources
            )
        waited_s = context.clock.now - self._progress_at
        if view is None:
            return source.name != "" and source.state.index < 0 and waited_s > _STALL_S
        level = source.state.index <= view.index
        if source.heartbeat_at and level and not view.has(source.name, source.incarnation):
            return True
        return bool(ahead) and level and waited_s > _STALL_S + 2 * self._step_s

    def _demote(self, source: str) -> None:
        self._add_members()
        self.sources = [*(each for each in self.sources if each != source), source]
        self.source, self._misses = None, self._misses + 1

    def _pick(self, view: View | None, ahead: list[Peer], step: int) -> None:
        """The listed sources in turn, then the other members, those of this region first."""
        context = self._context
        self._add_members()
        options = [peer.address for peer in ahead if view]
        sure: list[str] = []
        if view and (self._misses >= _MOST_MISSES or context.me.standby):
            level = ahead or filter(context.is_member, self.ahead_of(view.index - 1))
            sure = [peer.address for peer in sorted(level, key=lambda peer: peer.rtt_s)]
        usable = [each for each in (*sure, *self.sources, *options) if each not in self._refusals]
        if self._refusals and (self._are_gone(usable) or len(self._refusals) >= _MAX_REFUSALS):
            self._too_old(view.step if view else step)
            return
        # A peer that is ahead has records to give even if it has stalled. It may be waiting for
        # this very worker.
        working = (each for each in usable if each in options or self._promising(each))
        self.source = next(working, usable[0] if usable else None)
        self._progress_at = self._picked_at = context.clock.now

    def _add_members(self) -> None:
        context, view = self._context, self._view
        if view:
            self._members = view.members
            members = sorted(view.members.values(), key=lambda m: m.region != context.me.region)
            members.sort(key=lambda member: member.name in view.undialable)
            addresses = dict.fromkeys(m.address for m in members if m.name != context.me.name)
            listed = [each for each in self.sources if each in addresses]
            local = self._local_members(view) if self._is_settled else []
            self.sources = list(dict.fromkeys([*local, *listed, *addresses]))[:_MAX_SOURCES]

    def _local_members(self, view: View) -> list[str]:
        """A few that are likely to be near: those on this host, and then those of this region."""
        me = self._context.me
        others = [m for m in view.members.values() if m.name not in (me.name, *view.undialable)]
        host = me.address.rpartition(":")[0]
        beside = [m.address for m in others if host and m.address.rpartition(":")[0] == host]
        return [*beside, *(m.address for m in others if m.region == me.region)][: _SUPPLIERS // 2]

    def _promising(self, address: str) -> bool:
        peers = self._context.peers
        peer = peers.table.get(address)
        return peer is None or (peers.reachable(peer) and not peer.state.stalled)

    def _fetch_missed(self, view: View, ahead: list[Peer]) -> None:
        """A member takes the totals that its stripes have not brought from many, since no one
        link may have room for them."""
        last = max((peer.state for peer in ahead), key=lambda state: state.step)
        self._view, self._fetching_until = view, self._context.clock.now + _FETCHING_S
        is_stuck = self._context.clock.now - self._progress_at > _STRUGGLING_S
        self._width = 2 * _SUPPLIERS if is_stuck or last.step > view.step + 1 else _SUPPLIERS
        self._fetch(view, self._most_at_once(view, ahead))

    def _most_at_once(self, view: View, ahead: list[Peer]) -> int | None:
        """The owners may still send the totals of the later steps, so a link that has no room for
        both takes one at a time."""
        if not (ahead and self._is_tight()):
            return None
        last = max((peer.state for peer in ahead), key=lambda state: state.step)
        return 1 if is_kept(last.step - view.step, last.made_bytes - view.made_bytes) else None

    def _is_tight(self) -> bool:
        """A link that has just slowed may have ended no sum since, and so has no new rate."""
        context, me = self._context, self._context.me.name
        plan, slots = context.last_plan or (None, ())
        if not (plan and plan.needed_rate and context.ranked):
            return False
        rates = context.link_times.sent_rate, plan.rates_by_name(slots).get(me, 0.0)
        is_low = any(0 < rate < ROOMY * plan.needed_rate for rate in rates)
        return is_low or me in context.view.slow_links

    def _few_suppliers(self, view: View) -> list[str]:
        """For a tight link, which the streams of many would overflow until it hears nobody.

        Each such member begins with others. Its source stands in while they lack the update.
        """
        context, slow = self._context, {*view.slow, *view.slow_links, *view.undialable}
        near = view.trees.get(context.me.region, ())
        fit = [n for n in near if n in view.ranked and n not in slow and n != context.me.name]
        turn = context.topology.rank.get(context.me.name, 0) % max(len(fit), 1)
        names = (*fit[turn:], *fit[:turn])
        peers = [*map(context.peer, itertools.islice(filter(context.trusts, names), _FEW))]
        source = None if any(peer.state.index > view.index for peer in peers) else self.source
        return [*filter(None, (*(peer.address for peer in peers), source))]

    def _far_suppliers(self, view: View) -> list[str]:
        """While it struggles and no supplier in its region has the update: a member each of a few
        further regions, since the route from the others' may be the slow part."""
        context = self._context
        if self._width == _SUPPLIERS or not context.ranked:
            return []
        ahead = (peer for peer in self.ahead_of(view.index) if peer.address in self.suppliers)
        tried = {view.members[peer.name].region for peer in ahead if context.is_member(peer)}
        if context.me.region in tried:
            return []
        unfit, turn = {*view.slow_links, *view.undialable}, context.topology.rank[context.me.name]
        fit = (
            [name for name in names if name in view.ranked and name not in unfit]
            for region, names in view.trees.items()
            if region not in (context.me.region, *tried)
        )
        chosen = (view.members[names[turn % len(names)]].address for names in fit if names)
        return [*itertools.islice(chosen, _FEW)]

    def _fetch(self, view: View, most: int | None = None) -> None:
        """It works on the `most` oldest updates at once."""
        context, now = self._context, self._context.clock.now
        rtt_s = context.peers.at(self.source).rtt_s if self.source else 0.0
        if self.pace.behind_s > _LATE_S + 2 * rtt_s or self._is_source_clogged():
            self._fetching_until = now + _FETCHING_S
        if self.pace.behind_s > _STRUGGLING_S:
            self._width = 2 * _SUPPLIERS
        if now >= self._fetching_until and self.fetcher.listed <= view.index:
            self.suppliers, self.whole_bytes, self._width = [], self._large_bytes, _SUPPLIERS
            self.fetcher.clear()
            return
        settles = not self._is_settled and now - self._pulled_at > _SETTLING_S
        # A crowd's pulls end together, and their backlogs would all fall on the members.
        in_crowd = self.fetcher.sharers.is_crowd and not (context.ranked or self._is_settled)
        settles &= not (in_crowd and self.pace.behind_s > _LATE_S)
        if settles or view.members is not self._members:
            self._is_settled |= settles
            self._add_members()
        if self._is_settled and context.ranked:  # Those that pulled beside it may be long gone.
            self.fetcher.sharers.replace(())
        table, reachable = context.peers.table, context.peers.reachable
        self.suppliers, self.whole_bytes = [], 0
        if self._is_tight():
            self.fetcher.sharers.replace(())
            self.suppliers = self._few_suppliers(view)
            self.suppliers = [*dict.fromkeys((*self.suppliers, *self._far_suppliers(view)))]
            self.fetcher.poll([*map(context.peers.at, self.suppliers)], most)
            return
        if (
            in_crowd
            and not settles
            and self.fetcher.sharers.neighbors
            and self._fetch_in_crowd(view)
        ):
            return
        spare = self._width
        if spare == _SUPPLIERS and not self._is_settled:  # Its peers fetch most of each update.
            spare = max(_CROWDS_SUPPLIERS, spare // (1 + len(self.fetcher.sharers.addresses)))
        for address in dict.fromkeys(filter(None, (self.source, *self.sources))):
            self.suppliers.append(address)  # One that is silent is still watched, for its return.
            spare -= address not in table or reachable(table[address])
            if not spare or len(self.suppliers) >= 2 * self._width:
                break
        self.suppliers = [*dict.fromkeys((*self.suppliers, *self._far_suppliers(view)))]
        asked = [table[at] for at in self.suppliers if at in table and reachable(table[at])]
        if context.ranked:  # A fast link is no use if it lacks the update too.
            asked = context.with_room([p for p in asked if p.state.index > view.index] or asked)
        near = [peer for peer in asked if 0 < peer.least_rtt_s < FAR_S and context.is_member(peer)]
        if context.attached:  # Its neighbors may have missed the same update.
            near = [peer for peer in near if peer.state.index > view.index]
        if near and self._is_settled and self._width == _SUPPLIERS:
            asked = near  # The updates have crossed into this region already.
            self.fetcher.sharers.replace(())
        self.fetcher.poll(asked, most)

    def _fetch_in_crowd(self, view: View) -> bool:
        """Fetches from other learners. False if they have failed it, and the members must serve."""
        peers, sharers = self._context.peers, self.fetcher.sharers
        self.suppliers = sharers.suppliers()
        asked = [each for each in map(peers.at, self.suppliers) if peers.reachable(each)]
        asked = [each for each in asked if not each.foreign]
        lacking, waited_s = self.fetcher.lacking, self._context.clock.now - self._progress_at
        if any(each.state.index > view.index and each.address not in lacking for each in asked):
            self._is_starved = False
        elif not asked or waited_s > sharers.patience_s(lacking):
            self._is_starved = True
        if not self._is_starved:
            self.fetcher.poll(asked)
        return not self._is_starved

    def _stop_fetching(self) -> None:
        self.suppliers, self.whole_bytes, self._fetching_until = [], ANY_BYTES, 0.0
        self.fetcher.clear()
        self.pace.restart()

    def _keep_pace(self, view: View, heard: list[Peer]) -> None:
        self.pace.is_relayed = self.fetcher.sharers.is_crowd
        fed_bytes = self._pushed_bytes + self.fetcher.received_bytes
        shortfall = self.pace.measure(view, heard, self._update_bytes, fed_bytes)
        if shortfall and not (self._refusals or self._waits_for_peers):
            self._give_up(shortfall)

    def _give_up(self, shortfall: Shortfall) -> None:
        self.failure = Failure(
            f"this worker cannot keep up: updates of {self._update_bytes:,} bytes need "
            f"{shortfall.needed * 8e-6:,.1f} Mbit/s, and all of its links together carried "
            f"{shortfall.carried * 8e-6:,.1f}. It is {shortfall.lag} steps behind",
            hopeless=not self._waits_for_peers,
        )

    def _too_old(self, step: int) -> None:
        if shortfall := self.pace.overtaken(self._refused_at):
            self._give_up(shortfall)
        else:
            self.failure = Failure(
                f"the updates after step {step} are no longer kept", is_too_old=True
            )
