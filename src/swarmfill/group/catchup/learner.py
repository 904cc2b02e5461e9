"""Chooses whom to ask for decided records: always as a learner, and as a member when behind."""

from __future__ import annotations

from typing import NamedTuple

from swarmfill.group.catchup.pace import Pace, Shortfall
from swarmfill.group.context import Context
from swarmfill.group.log.records import View
from swarmfill.group.membership.failure_detector import Peer
from swarmfill.group.messages import Disconnect

_STALL_S = 1.0
_NO_ANSWER_S = 15.0
_MAX_REFUSALS = 3
_SECOND_OPINION_S = 3.0
"""How long to look for a source with a longer log."""
_MAX_TRIALS = 4
_MAX_SOURCES = 64
_MARGIN = 1.25
"""Arrivals are counted in whole updates and blocks, which can hide this much."""


class Failure(NamedTuple):
    reason: str
    hopeless: bool = False


class Follower:
    def __init__(self, context: Context, sources: tuple[str, ...]) -> None:
        self._context = context
        self.sources = [each for each in dict.fromkeys(sources) if each != context.me.address]
        self.source: str | None = None
        self.failure: Failure | None = None
        self.pace = Pace(context)
        self._heard_at = self._progress_at = self._refused_at = context.clock.now
        self._answered_at = context.clock.now
        self._refusals: set[str] = set()
        self._rates: dict[str, float] = {}
        """Bytes a second from each source that proved too slow."""
        self._view: View | None = None
        self._update_bytes = 0
        self._step_s = 0.0
        self._stepped_at = context.clock.now

    def rename(self, dialled: str, advertised: str) -> None:
        renamed = (advertised if each == dialled else each for each in self.sources)
        self.sources = list(dict.fromkeys(renamed))
        if self.source == dialled:
            self.source = advertised

    def progressed(self, update_bytes: int | None) -> None:
        now = self._progress_at = self._context.clock.now
        self._refusals.clear()
        if update_bytes is not None:
            self._update_bytes = update_bytes
            self.pace.fed_bytes += update_bytes
            self._step_s, self._stepped_at = now - self._stepped_at, now

    def refused(self, peer: Peer) -> None:
        if peer.address == self.source:
            if not self._refusals:
                self._refused_at = self._context.clock.now
            self._refusals.add(peer.address)
            self.source = None

    def poll_as_member(self, view: View, upstream: str | None) -> None:
        """What comes down the tree arrives before the beat that announces it, or not at all."""
        context = self._context
        ahead = self.ahead_of(view.index)
        if not ahead:
            self.source, self._progress_at = None, context.clock.now
            return
        willing = [peer.address for peer in ahead if peer.address not in self._refusals]
        if not willing or len(self._refusals) >= _MAX_REFUSALS:
            self._too_old(view.step)
        elif self.source not in willing:
            waited_s = context.clock.now - self._progress_at
            self.source = upstream if upstream in willing else None
            if not self.source and (not upstream or waited_s > _STALL_S + 2 * self._step_s):
                self.source = min(willing, key=lambda each: context.peers.at(each).rtt_s)

    def poll_as_learner(self, view: View | None, step: int) -> None:
        context, now = self._context, self._context.clock.now
        self._view, ahead = view, self.ahead_of(view.index if view else -1)
        if not ahead and view:
            self._progress_at = now
        if self.source and self._failing(context.peers.at(self.source), view, ahead):
            self._demote(self.source)
        foremost = max(self.ahead_of(-1), key=lambda peer: peer.stance.step, default=None)
        if foremost:
            self._heard_at = now
        if foremost or (view and self._feeding_unannounced()):
            self._answered_at = now
        self.pace.unheard(now - self._heard_at)
        if view and self.source and foremost:
            self._keep_pace(self.source, view, foremost)
        if self.source is None and not self.failure:
            self._pick(view, ahead, step)
        if self._refusals and now - self._refused_at > _SECOND_OPINION_S:
            self._too_old(view.step if view else step)
        elif now - self._answered_at > _NO_ANSWER_S and (view is None or not self.pace.pulled):
            self.failure = Failure("no member of the run answers")

    def ahead_of(self, index: int) -> list[Peer]:
        peers = self._context.peers
        return [
            peer
            for peer in peers.table.values()
            if peer.stance.index > index and peers.hears(peer) and peers.reachable(peer)
        ]

    def _feeding_unannounced(self) -> bool:
        """The source's bytes are arriving, and its first beat is still queued behind them."""
        peers = self._context.peers
        source = peers.table.get(self.source) if self.source else None
        return source is not None and not source.beat_at and peers.hears(source)

    def _failing(self, source: Peer, view: View | None, ahead: list[Peer]) -> bool:
        """It is dead, or it knows no more than this worker while somebody else does."""
        context = self._context
        if not context.peers.reachable(source):
            return True
        waited_s = context.clock.now - self._progress_at
        if view is None:
            return source.name != "" and source.stance.index < 0 and waited_s > _STALL_S
        level = source.stance.index <= view.index
        if source.beat_at and level and not view.has(source.name, source.incarnation):
            return True
        return bool(ahead) and level and waited_s > _STALL_S + 2 * self._step_s

    def _demote(self, source: str) -> None:
        self._add_members()
        self.sources = [*(each for each in self.sources if each != source), source]
        self.source = None

    def _pick(self, view: View | None, ahead: list[Peer], step: int) -> None:
        """The listed sources in turn, then the other members, those of this region first."""
        context = self._context
        self._add_members()
        options = [peer.address for peer in ahead if view]
        usable = [
            each
            for each in (*self.sources, *options)
            if each not in self._refusals and each not in self._rates
        ]
        if self._refusals and (not usable or len(self._refusals) >= _MAX_REFUSALS):
            self._too_old(view.step if view else step)
            return
        # Somebody who is known to be ahead beats somebody who failed.
        table = context.peers.table
        working = (each for each in usable if each not in table or self._promising(table[each]))
        self.source = next(working, usable[0] if usable else None)
        self._progress_at = context.clock.now
        self.pace.restart()
        if self.source is None:
            self._rates.clear()

    def _add_members(self) -> None:
        context, view = self._context, self._view
        if view:
            members = sorted(view.members.values(), key=lambda m: m.region != context.me.region)
            addresses = dict.fromkeys(m.address for m in members if m.name != context.me.name)
            listed = [each for each in self.sources if each in addresses]
            self.sources = list(dict.fromkeys([*listed, *addresses]))[:_MAX_SOURCES]

    def _promising(self, peer: Peer) -> bool:
        return self._context.peers.reachable(peer) and not peer.stance.stalled

    def _keep_pace(self, source: str, view: View, foremost: Peer) -> None:
        """Moves to a faster source, or gives up if there is none."""
        context, pace = self._context, self.pace
        shortfall = pace.measure(view.step, foremost, self._update_bytes)
        if pace.caught_up:
            self._rates.clear()
        if shortfall is None:
            return
        if not pace.alone:
            pulled = {m.address: pace.pulled_bytes.get(m.name, 0) for m in view.members.values()}
            self.sources.sort(key=lambda each: -pulled.get(each, 0))
            if _MARGIN * shortfall.all_links < shortfall.needed:
                self._give_up(shortfall, "all of its links together", shortfall.all_links)
            elif pulled.get(self.sources[0], 0) > 2 * (pulled.get(source, 0) + pace.fed_bytes):
                context.outputs.append(Disconnect(source))
                self.source = None
            return
        self._rates[source] = shortfall.carried
        context.outputs.append(Disconnect(source))
        self._demote(source)
        if len(self._rates) >= min(_MAX_TRIALS, len(self.sources)):
            best = f"the best of {len(self._rates)} links tried"
            self._give_up(shortfall, best, max(self._rates.values()))

    def _give_up(self, shortfall: Shortfall, links: str, carried: float) -> None:
        self.failure = Failure(
            f"this worker cannot keep up: updates of {self._update_bytes:,} bytes need "
            f"{shortfall.needed * 8e-6:,.1f} Mbit/s, and {links} carried {carried * 8e-6:,.1f}. "
            f"It is {shortfall.lag} steps behind",
            hopeless=True,
        )

    def _too_old(self, step: int) -> None:
        if shortfall := self.pace.shortfall:
            self._give_up(shortfall, "its link", max([shortfall.carried, *self._rates.values()]))
        else:
            self.failure = Failure(f"the updates after step {step} are no longer kept")
