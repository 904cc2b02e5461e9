"""Joiners of the same step pass verified blocks to each other, so that a burst adds capacity."""

from __future__ import annotations

import asyncio
import itertools
import random
from collections.abc import Callable, Sequence

from swarmfill import _native
from swarmfill.transfer import wire
from swarmfill.transfer.blocks import Run
from swarmfill.transfer.fetch.peer import Peer
from swarmfill.transfer.fetch.streams import Feed
from swarmfill.transfer.snapshot.keeper import Keeper

MAX_FELLOWS = 8
WORTH_S = 1.0
"""With less than this to go, the extra copy and connections cost more than they bring."""
_FIRST_NUMBER = 240
"""In the table of blocks, above any member's."""
_CHUNKS = 256
_MIRROR_S = 0.015


def shuffled(count: int) -> list[Run]:
    """All blocks, in an order of this joiner's own, so that it soon has what its fellows lack."""
    edges = sorted({count * at // _CHUNKS for at in range(_CHUNKS + 1)})
    runs = list(itertools.pairwise(edges))
    random.shuffle(runs)
    return runs


class Fellowship:
    """Fellows never vote, and their blocks are checked against the root like any others."""

    def __init__(self, keeper: Keeper, pin: wire.Pin, reach: Callable[[str], Peer]) -> None:
        self.feeds: dict[str, Feed] = {}
        self.held: dict[str, Sequence[Run]] = {}
        self._keeper, self._pin, self._reach = keeper, pin, reach
        self._mirror: asyncio.Task[None] | None = None

    @property
    def relaying(self) -> bool:
        return self._mirror is not None

    def join(self, fellows: Sequence[str], chosen: wire.Pinned, sink: _native.Sink) -> None:
        """Starts to offer our blocks, and asks some of these for theirs."""
        self._mirror = self._mirror or asyncio.create_task(self._offer(chosen, sink))
        fresh = [each for each in fellows if each not in self.feeds]
        for address in random.sample(fresh, min(len(fresh), MAX_FELLOWS - len(self.feeds))):
            feed = self.feeds[address] = Feed(self._reach(address), _FIRST_NUMBER + len(self.feeds))
            feed.peer.watch(self)

    def drop(self, address: str) -> None:
        self.held.pop(address, None)
        self.feeds[address].peer.task.cancel()
        self.feeds[address].stop()

    def close(self) -> None:
        """What we have offered stays on offer: it is a copy, which replay does not touch."""
        if self._mirror:
            self._mirror.cancel()
            self._mirror = None  # Its traceback would hold the copy in a cycle.
        for feed in self.feeds.values():
            feed.peer.watch(None)
            feed.peer.task.cancel()

    async def _offer(self, chosen: wire.Pinned, sink: _native.Sink) -> None:
        if shared := self._keeper.relay(chosen.run, chosen.step, chosen.state_bytes):
            while True:
                await asyncio.to_thread(sink.mirror, *shared)
                await asyncio.sleep(_MIRROR_S)

    # What the peers call.

    def on_reached(self, peer: Peer) -> None:
        pass

    def on_connected(self, peer: Peer) -> None:
        pin = self._pin
        peer.send(
            wire.Pin(pin.attempt, pin.terms, pin.step, self.feeds[peer.address].key, relay=True)
        )

    def on_answer(self, peer: Peer, answer: wire.Answer, payload: bytes) -> None:
        if isinstance(answer, wire.Refused):
            self.drop(peer.address)
        elif isinstance(answer, wire.Pinned) and answer.step == self._pin.step:
            self.held[peer.address] = answer.held

    def on_lost(self, peer: Peer) -> None:
        self.drop(peer.address)
