"""Runs a planner against the real streams until no block is missing."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence

from swarmfill import _native
from swarmfill.transfer import blocks, wire
from swarmfill.transfer.blocks import BLOCK_BYTES, Run
from swarmfill.transfer.fetch import swarm
from swarmfill.transfer.fetch.connections import AttemptFailed, Hearing
from swarmfill.transfer.fetch.streams import Feed
from swarmfill.transfer.schedule.planner import Order, Planner, Reading

STALL_S = 2 * wire.SILENCE_S
"""With no byte from anyone for this long, though some still answer pings, the step is given up."""
ALL_SILENT_S = 1.25
"""When no donor even answers pings for this long, and other members are known, a newer step from
those is likely to come sooner. A pull that has run longer has more to lose, and waits longer."""
LATE_PIN_S = 2.0
"""How long to wait, idle, for a donor that has yet to pin the step."""
MAX_BAD_BLOCKS = 3
_TICK_S = 0.005
"""At most. Ticks are shorter at the start and at the end."""
_REVIEW_S = 0.05


class Filler:
    def __init__(
        self,
        hearing: Hearing,
        chosen: wire.Pinned,
        sink: _native.Sink,
        have: bytearray,
        state_bytes: int,
    ) -> None:
        self._hearing, self._pinning, self._chosen = hearing, hearing.pinning, chosen
        self._sink, self._have, self._state_bytes = sink, have, state_bytes
        self._own_order: list[Run] = []
        self._idle_s = self._invested_s = 0.0

    async def fill(self, planner: Planner, after_tick: Callable[[], Awaitable[None]]) -> None:
        hearing, outlook = self._hearing, self._hearing.outlook
        began = reviewed_at = ticked_at = time.monotonic()
        received_bytes = 0
        while (missing := self._have.count(0)) or _native.CLAIMED in self._have:
            hearing.poll()
            hearing.open_streams()
            now, feeds = time.monotonic(), {feed.number: feed for feed in hearing.all_feeds()}
            readings = self._read(now)
            before, received_bytes = received_bytes, sum(f.received_bytes for f in feeds.values())
            outlook.observe(now, received_bytes, missing * BLOCK_BYTES, readings)
            for order in planner.plan(now, readings):
                self._send(feeds[order.donor], order)
            # A long tick was our own pause, or the caller's, and says nothing of the donors.
            tick_s, ticked_at = min(now - ticked_at, 0.1), now
            self._idle_s = 0.0 if received_bytes > before else self._idle_s + tick_s
            self._invested_s += tick_s * (not self._idle_s)
            if not readings or now - reviewed_at > _REVIEW_S:
                reviewed_at = now
                self._drop_if_all_silent()
                self._require_cover()
                self._meet_fellows()
            await after_tick()
            await asyncio.sleep(min(0.001 + min(now - began, outlook.left_s) / 100, _TICK_S))
        for feed in hearing.all_feeds():
            feed.refresh(time.monotonic())
        await after_tick()

    def _send(self, feed: Feed, order: Order) -> None:
        pack = self._hearing.outlook.should_pack(order.donor, order.width)
        for at in range(0, max(len(order.recall), 1), wire.MAX_RUNS):
            want = order.want if at + wire.MAX_RUNS >= len(order.recall) else ()
            recall = order.recall[at : at + wire.MAX_RUNS]
            feed.peer.send(wire.Want(tuple(want), tuple(recall), order.width, pack))

    def _read(self, now: float) -> dict[int, Reading]:
        """Of the donors that can serve. Drops those that have shown they cannot."""
        hearing = self._hearing
        readings: dict[int, Reading] = {}
        suspects: dict[int, Reading] = {}
        for feed in hearing.all_feeds():
            feed.refresh(now)
            if not (held := self._held(feed)):
                continue
            feed.attach(self._sink)
            if fault := self._fault(feed):
                hearing.drop_feed(feed, fault)
            elif feed.dialed:
                # One that has sent a bad block is used only as a last resort.
                saturated = hearing.saturated.get(feed.peer.address, False)
                reading = feed.reading(held)._replace(
                    fellow=self._is_fellow(feed), saturated=saturated
                )
                (suspects if feed.counters.bad_blocks else readings)[feed.number] = reading
        return readings or suspects

    def _is_fellow(self, feed: Feed) -> bool:
        fellowship = self._hearing.fellowship
        return fellowship is not None and fellowship.feeds.get(feed.peer.address) is feed

    def _held(self, feed: Feed) -> Sequence[Run]:
        address, fellowship = feed.peer.address, self._hearing.fellowship
        if fellowship and self._is_fellow(feed):
            if held := fellowship.held.get(address, ()):
                feed.dial(self._state_bytes // swarm.MAX_FELLOWS)
            return held
        candidate = self._pinning.candidates[address]
        held = candidate.pinned.held if candidate.pinned and not candidate.failure else ()
        return self._own_order if self._own_order and held == ((0, len(self._have)),) else held

    def _fault(self, feed: Feed) -> str | None:
        address = feed.peer.address
        if self._hearing.feeds.get(address) is feed:
            pinned = self._pinning.candidates[address].pinned
            if pinned and pinned.state_bytes != self._state_bytes:
                return "its state is of another size"
            if self._pinning.dissents(address) and not self._pinning.authority:
                return "it was outvoted"
        if feed.counters.bad_blocks > MAX_BAD_BLOCKS:
            return "it sent bad blocks"
        return None if feed.revive() else "its streams failed"

    def _drop_if_all_silent(self) -> None:
        hearing, limit_s = self._hearing, max(ALL_SILENT_S, self._invested_s)
        if self._idle_s < limit_s or not self._pinning.members.keys() - hearing.feeds.keys():
            return
        live = [at for at in hearing.feeds if not self._pinning.candidates[at].failure]
        if all(hearing.peers[address].silent_s > ALL_SILENT_S for address in live):
            for address in live:
                hearing.drop(address, f"silent for {self._idle_s:.1f} s")
                hearing.peers[address].task.cancel()

    def _require_cover(self) -> None:
        """Raises `AttemptFailed` once it is clear that some missing block will not come."""
        explain, step = self._pinning.explain, self._chosen.step
        if self._idle_s > STALL_S:
            raise AttemptFailed(explain(f"no donor of step {step} has sent for {STALL_S:.0f} s"))
        awaited = any(address in self._hearing.feeds for address in self._pinning.undecided())
        parts = [held for feed in self._hearing.all_feeds() if (held := self._held(feed))]
        if (awaited and self._idle_s < LATE_PIN_S) or len(self._have) in map(blocks.length, parts):
            return
        covered = bytearray(self._have)
        for held in parts:
            blocks.mark(covered, held)
        if 0 in covered:
            raise AttemptFailed(explain(f"no live donor holds all that is missing of step {step}"))

    def _meet_fellows(self) -> None:
        hearing, fellowship = self._hearing, self._hearing.fellowship
        if not fellowship or not hearing.fellows:
            return
        crowded = any(hearing.saturated.values())
        if fellowship.relaying or crowded or hearing.outlook.is_slow(swarm.WORTH_S):
            self._own_order = self._own_order or swarm.shuffled(len(self._have))
            fellowship.join(list(hearing.fellows), self._chosen, self._sink)
