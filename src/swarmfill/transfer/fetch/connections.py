"""Drives one `Pinning` over real links, and fetches what members hold besides blocks."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import TypeVar

from swarmfill import _native
from swarmfill.transfer import wire
from swarmfill.transfer.fetch.peer import Peer
from swarmfill.transfer.fetch.quorum import Ask, Dial, Pinning
from swarmfill.transfer.fetch.streams import Feed, stop_later, stream_share
from swarmfill.transfer.fetch.swarm import Fellowship
from swarmfill.transfer.schedule.donor_queue import first_width
from swarmfill.transfer.schedule.estimates import Outlook

T = TypeVar("T")

_POLL_S = 0.02


class AttemptFailed(Exception):
    """This step cannot be had. A newer one may."""


class Hearing:
    def __init__(
        self,
        attempt: int,
        pinning: Pinning,
        reach: Callable[[str], Peer],
        dial_early: bool,
    ) -> None:
        self.pinning = pinning
        self.peers: dict[str, Peer] = {}
        self.feeds: dict[str, Feed] = {}
        self.fellows: dict[str, None] = {}
        """The other joiners of this step that donors have named."""
        self.saturated: dict[str, bool] = {}
        """What each donor has said of its NIC."""
        self.fellowship: Fellowship | None = None
        self.outlook = Outlook()
        self.attempt = attempt
        self._reach = reach
        self._dial_early = dial_early
        self._opened_blocks = 0
        self._describer: str | None = None
        self._payloads: dict[tuple[type, str], bytes] = {}
        self._news = asyncio.Event()
        self._began = time.monotonic()

    def poll(self) -> None:
        """Raises `AttemptFailed`."""
        self._act()
        if self.pinning.failure:
            raise AttemptFailed(self.pinning.failure)

    async def until(self, look: Callable[[], T | None]) -> T:
        while True:
            self._news.clear()
            self.poll()
            if (found := look()) is not None:
                return found
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_POLL_S):
                    await self._news.wait()

    def holders(self) -> list[str]:
        """The live members that have pinned the step, nearest first."""
        candidates = self.pinning.candidates.items()
        live = [address for address, each in candidates if each.pinned and not each.failure]
        return sorted(live, key=lambda address: self.peers[address].rtt_s)

    async def fetch(
        self, request: wire.Describe | wire.ListHashes, read: Callable[[bytes], T | None]
    ) -> tuple[str, T]:
        """From the nearest holder, or the next if it is slow or `read` rejects its answer.

        After the verdict, only those who voted for it are asked.
        """
        kind = wire.Described if isinstance(request, wire.Describe) else wire.Hashes
        asked: dict[str, float] = {}
        if kind is wire.Described and self._describer:
            asked[self._describer], self._describer = time.monotonic(), None

        def look() -> tuple[str, T] | None:
            for address in asked:
                if (payload := self._payloads.pop((kind, address), None)) is not None:
                    if (found := read(payload)) is not None:
                        return address, found
                    self.drop(address, "what it sent does not match the root")
            now, holders = time.monotonic(), self.holders()
            if not holders and not self.pinning.undecided():
                raise AttemptFailed(self.pinning.explain("every holder of the step was lost"))
            if not any(
                now < asked[at] + 0.1 + 8 * self.peers[at].rtt_s for at in asked if at in holders
            ):
                for address in holders:
                    if address not in asked and self._may_give(address):
                        asked[address] = now
                        self.peers[address].send(request)
                        break
                else:
                    self._require_hope(asked)
            return None

        return await self.until(look)

    def drop(self, address: str, reason: str) -> None:
        self.pinning.lost(address, reason)
        self.peers[address].send(wire.Release())
        if feed := self.feeds.get(address):
            feed.stop()

    def all_feeds(self) -> list[Feed]:
        return [*self.feeds.values(), *(self.fellowship.feeds.values() if self.fellowship else ())]

    def drop_feed(self, feed: Feed, reason: str) -> None:
        if self.fellowship and self.fellowship.feeds.get(feed.peer.address) is feed:
            self.fellowship.drop(feed.peer.address)
        else:
            self.drop(feed.peer.address, reason)

    def close(self, linger_s: float = 0.0) -> None:
        if self.fellowship:
            self.fellowship.close()
        for peer in self.peers.values():
            peer.watch(None)
            if linger_s:
                asyncio.get_running_loop().call_later(linger_s, peer.release)
            else:
                peer.release()
        stop_later(self.all_feeds(), linger_s)
        self.feeds, self.fellowship = {}, None

    def _may_give(self, address: str) -> bool:
        voted = self.pinning.candidates[address].vote is not None
        return not self.pinning.verdict or (voted and not self.pinning.dissents(address))

    def _require_hope(self, asked: dict[str, float]) -> None:
        fit = any(not self.pinning.dissents(address) for address in self.holders())
        waited_s = time.monotonic() - max(asked.values(), default=time.monotonic())
        if (not fit and not self.pinning.undecided()) or waited_s > 12 * wire.SILENCE_S:
            raise AttemptFailed(self.pinning.explain("no member of the majority answers"))

    def open_streams(self) -> None:
        """To the donors that are reached, and near enough to help before the end."""
        feeds = [
            feed
            for address, feed in self.feeds.items()
            if feed.peer.endpoint and not self.pinning.candidates[address].failure
        ]
        nearest_s, now = min((feed.peer.rtt_s for feed in feeds), default=0.0), time.monotonic()
        most, chosen = stream_share(len(self.feeds)), self.pinning.chosen
        for feed in feeds:
            if feed.dialed or self.outlook.is_worth(feed.peer.rtt_s, nearest_s, now - self._began):
                feed.dial(chosen.state_bytes if chosen else None, most)

    def _opening(self, feed: Feed | None) -> tuple[int, int]:
        """Each donor gets its own part of the state's end, once."""
        if feed and self._dial_early and not feed.opening:
            start, leisure = self._opened_blocks, self.outlook.has_time(feed.peer.rtt_s)
            count = min(feed.dialed, first_width(feed.peer.rtt_s, leisure))
            self._opened_blocks = min(start + count, _native.OPENING_BLOCKS)
            feed.opening = start, self._opened_blocks
        return (feed and feed.opening) or (0, 0)

    def _act(self) -> None:
        for action in self.pinning.poll(time.monotonic()):
            match action:
                case Dial(address, donor):
                    peer = self.peers[address] = self._reach(address)
                    if donor:
                        self.feeds[address] = Feed(peer, len(self.feeds) + 1)
                    peer.watch(self)
                case Ask(address, step, _, ring):
                    feed = self.feeds.get(address)
                    if feed and not self.pinning.chosen:
                        self._describer = self._describer or address
                    key, describe = feed.key if feed else None, address == self._describer
                    terms = self.pinning.terms_of(action)
                    place, opening = feed.number - 1 if feed else 0, self._opening(feed)
                    if ring:
                        place = ring.index(address) if address in ring else len(ring)
                    pin = wire.Pin(self.attempt, terms, step, key, describe, opening, place)
                    self.peers[address].send(pin)

    # What the peers call.

    def on_reached(self, peer: Peer) -> None:
        self.pinning.reached(peer.address)
        if self._dial_early:
            self.open_streams()

    def on_connected(self, peer: Peer) -> None:
        self.pinning.connected(peer.address, peer.name)
        self._act()
        self._news.set()

    def on_answer(self, peer: Peer, answer: wire.Answer, payload: bytes) -> None:
        if isinstance(answer, wire.Ping) or answer.attempt != self.attempt:
            return
        step = self.pinning.chosen.step if self.pinning.chosen else None
        if isinstance(answer, wire.Offered | wire.Pinned | wire.Root | wire.Refused):
            self.pinning.answered(peer.address, answer, time.monotonic())
            self._act()
        elif isinstance(answer, wire.Fellows):
            self.saturated[peer.address] = answer.saturated
            if len(self.fellows) < wire.MAX_NEIGHBORS:
                self.fellows |= dict.fromkeys(answer.addresses)
        elif isinstance(answer, wire.Described | wire.Hashes) and answer.step == step:
            self._payloads[type(answer), peer.address] = payload
        self._news.set()

    def on_lost(self, peer: Peer) -> None:
        self.drop(peer.address, str(peer.error) or "no answer")
        self._news.set()
