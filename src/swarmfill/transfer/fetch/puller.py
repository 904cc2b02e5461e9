"""Pulls one verified step from many members, trying newer steps until one can be had."""

from __future__ import annotations

import asyncio
import itertools
import logging
import random
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Self, TypeVar

from swarmfill.errors import ConfigError, CredentialsError, JoinRefused
from swarmfill.net import address as addresses
from swarmfill.net.credentials import Credentials
from swarmfill.state.layout import State
from swarmfill.transfer import wire
from swarmfill.transfer.fetch.attempt import Attempt
from swarmfill.transfer.fetch.connections import AttemptFailed, Hearing
from swarmfill.transfer.fetch.dialer import Dialer
from swarmfill.transfer.fetch.peer import Peer
from swarmfill.transfer.fetch.quorum import Pinning
from swarmfill.transfer.fetch.swarm import Fellowship
from swarmfill.transfer.report import Progress, Pulled, sources_of
from swarmfill.transfer.schedule.planner import EarliestFinish, PlannerFactory
from swarmfill.transfer.snapshot.keeper import Keeper

log = logging.getLogger(__name__)

T = TypeVar("T")
OnPinned = Callable[[bytes, int, Sequence[str], int], None]
"""Gets the run, the step, the addresses that may hold it (nearest first) and the state's size."""

PATIENCE_S = 10.0
"""How long to keep trying members that are unreachable or not ready."""
MAX_RETRIES = 6
DISCOVERED_DONORS = 8
REPAIR_S = 5.0
"""An outvoted member is left alone for this long, in which it should have repaired itself."""
LINGER_S = 0.1
"""After a pull its streams idle for this long, while the caller replays and hashes."""


class _Tally:
    """What adds up over the attempts of one pull, and whether there is to be another."""

    def __init__(self, patience_s: float, reuse: bool = False) -> None:
        self.began, self.reuse, self._patience_s = time.monotonic(), reuse, patience_s
        self.since = time.time_ns() // 1_000_000
        """Its place in donors' queues. A wrong clock costs a joiner only that much priority."""
        self.retries = self.wasted_bytes = self.wire_bytes = 0
        self.state_changed = self.compare = self._differs = self._striped = False
        self.reason = self._gave_up = ""
        self._give_up_at, self._pause_s = self.began + patience_s, 0.0

    def failed(self, pinning: Pinning, failure: str, known_members: int) -> float | None:
        """How long to pause before the next attempt. None if the pull is refused."""
        # Too few donors to give the state can still say that we have it already.
        self._differs |= bool(self.compare and pinning.verdict)
        self.compare = self.reuse and not self._differs and pinning.donors_needed > 0
        self._striped |= any(each.offer for each in pinning.candidates.values())
        self._give_up_at += pinning.queued_s
        self._pause_s = min(2 * self._pause_s + 0.01, 0.25)
        if pinning.chosen:
            log.info("Gave up step %d: %s", pinning.chosen.step, failure)
            self.retries, self._gave_up = self.retries + 1, failure
            self._give_up_at = time.monotonic() + self._patience_s
            # Joiners that took each other's slots must not do so again in step.
            longest_s = 0.03 * 2 ** min(self.retries, 6) * (self.retries > 1)
            self._pause_s = random.uniform(longest_s / 3, longest_s)
        self.reason = "; then ".join(dict.fromkeys(filter(None, (self._gave_up, failure))))
        late = time.monotonic() + self._pause_s > self._give_up_at + 1
        hopeless = (late or pinning.donors_needed > known_members) and not self.compare
        most = MAX_RETRIES * (3 if self._striped else 1)  # Stripes' slots are contended.
        return None if hopeless or self.retries > most else self._pause_s


def checked_neighbors(neighbors: Sequence[str]) -> tuple[str, ...]:
    unique = tuple(dict.fromkeys(neighbors))
    if not 0 < len(unique) <= wire.MAX_NEIGHBORS:
        raise ConfigError(f"Give from 1 to {wire.MAX_NEIGHBORS} neighbors to pull from.")
    for each in unique:
        addresses.parse(each)
    return unique


class Puller:
    """A blocking API. Callbacks and the state's methods run on the calling thread.

    With an `authority`, one of the neighbors, there is no vote: that one says what the step is,
    and the others' blocks count wherever they match its own. With `salvage`, standbys serve too,
    and one copy is enough once the group has stopped.
    """

    def __init__(
        self,
        credentials: Credentials,
        neighbors: Sequence[str],
        *,
        run: bytes | None = None,
        shards: int | None = None,
        discovery: bool = False,
        keeper: Keeper | None = None,
        address: str | None = None,
        authority: str | None = None,
        salvage: bool = False,
        patience_s: float = PATIENCE_S,
        planner: PlannerFactory = EarliestFinish,
        dialer: Dialer | None = None,
    ) -> None:
        self._neighbors = checked_neighbors([*([authority] if authority else []), *neighbors])
        if shards is not None and shards < 1:
            raise ConfigError(f"The shard count must be at least 1, not {shards}.")
        self._credentials, self._run, self._authority = credentials, run, authority
        self._shards, self._planner, self._salvage = shards, planner, salvage
        self._discovery, self._patience_s = discovery, patience_s
        self._keeper, self._address = keeper, address if keeper else None
        self._unfit: set[str] = set()
        self._join = secrets.token_bytes(16)
        self._attempts = itertools.count()
        self._peers: dict[str, Peer] = {}
        self._members: list[str] = []
        self._doubted: set[str] = set()
        self._outvoted: dict[str, float] = {}  # And when.
        self._dialer = dialer or Dialer(credentials)
        self._background = self._dialer.background

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._background.close(wait=False)

    def pull(
        self,
        state: State,
        *,
        reuse: bool = False,
        min_step: int = 0,
        on_pinned: OnPinned | None = None,
        on_progress: Callable[[Progress], None] | None = None,
    ) -> Pulled:
        """Loads one step into `state`. With `reuse`, blocks that it already has are not fetched.

        Raises `JoinRefused`, `LayoutMismatch` or `CredentialsError`.
        """
        tally = _Tally(self._patience_s, reuse)

        async def attempt(hearing: Hearing) -> Pulled:
            try:
                return await self._load(hearing, state, tally, on_pinned, on_progress)
            except AttemptFailed:
                for feed in hearing.all_feeds():
                    feed.refresh(time.monotonic())
                    tally.wasted_bytes += feed.counters.stored_bytes + feed.counters.wasted_bytes
                    tally.wire_bytes += feed.counters.wire_bytes
                    tally.state_changed |= feed.counters.stored_bytes > 0
                raise

        return self._background.run(self._persist(attempt, tally, min_step, None))

    def witness(self, min_step: int, count: int = 1) -> tuple[int, list[bytes]]:
        """A step from `min_step` on, and its root from `count` members, or all that answer."""

        async def attempt(hearing: Hearing) -> tuple[int, list[bytes]]:
            verdict = await hearing.until(lambda: hearing.pinning.verdict)
            return verdict.step, [vote.root for vote in hearing.pinning.votes][:count]

        return self._background.run(
            self._persist(attempt, _Tally(self._patience_s), min_step, count)
        )

    async def _persist(
        self,
        attempt: Callable[[Hearing], Awaitable[T]],
        tally: _Tally,
        min_step: int,
        witnesses: int | None,
    ) -> T:
        while True:
            pinning = self._pinning(min_step, witnesses, tally)
            dial_early = not (witnesses or tally.reuse)
            hearing = Hearing(next(self._attempts), pinning, self._reach, dial_early)
            linger_s = 0.0
            try:
                outcome = await attempt(hearing)
                linger_s = LINGER_S
                return outcome
            except AttemptFailed as failure:
                errors = [peer.error for peer in hearing.peers.values()]
                if errors and all(isinstance(error, CredentialsError) for error in errors):
                    raise CredentialsError(str(errors[0])) from None
                known = len({*self._neighbors, *pinning.members})
                if (pause_s := tally.failed(pinning, str(failure), known)) is None:
                    raise JoinRefused(tally.reason, tally.state_changed) from None
                min_step = pinning.newest_step
            finally:
                self._remember(hearing, linger_s)
            await asyncio.sleep(pause_s)

    def _pinning(self, min_step: int, witnesses: int | None, tally: _Tally) -> Pinning:
        shunned = {*self._outvoted, *self._unfit}
        members = [each for each in self._members if each not in self._outvoted]
        neighbors = [each for each in self._neighbors if each not in shunned]
        spare = [each for each in members if each not in shunned]
        # The outvoted are asked again only if nobody else is known: they may have been repaired.
        neighbors = neighbors or spare[:DISCOVERED_DONORS] or list(self._neighbors)
        if witnesses:
            neighbors.sort(key=self._distance)
        more = max(0, DISCOVERED_DONORS - len(neighbors)) if self._discovery else 0
        panel, relay = witnesses or 3, None if witnesses else self._address
        terms = self._join, self._run, min_step, tuple(neighbors), panel, more, relay, self._salvage
        return Pinning(
            wire.Terms(*terms, since=tally.since, retry=tally.retries > 1),
            time.monotonic(),
            own_name=self._credentials.name,
            copy=not witnesses,
            compare=tally.compare,
            members=members,
            doubted=self._doubted,
            unfit=shunned,
            authority=self._authority,
        )

    def _distance(self, address: str) -> tuple[bool, float]:
        peer = self._peers.get(address)
        return address in self._doubted, peer.rtt_s if peer and not peer.error else float("inf")

    def _reach(self, address: str) -> Peer:
        if address not in self._peers or self._peers[address].is_over:
            self._peers[address] = self._dialer.dial(address)
        return self._peers[address]

    def _remember(self, hearing: Hearing, linger_s: float) -> None:
        pinning = hearing.pinning
        self._members = list(pinning.members)
        self._doubted = {address for address, each in pinning.candidates.items() if each.failure}
        if pinning.chosen and pinning.chosen.ring:  # One that fails a ring fails the attempt.
            ring = {at: pinning.candidates.get(at) for at in pinning.chosen.ring}
            self._unfit |= {
                at for at, c in ring.items() if c and not c.moved_on and (c.failure or not c.pinned)
            }
        elif pinning.failure:  # Too few are left without them, and they may be back.
            self._unfit = set()
        now = time.monotonic()
        self._outvoted = {at: then for at, then in self._outvoted.items() if now - then < REPAIR_S}
        self._outvoted |= dict.fromkeys(self._dissenters(pinning), now)
        hearing.close(linger_s)

    def _dissenters(self, pinning: Pinning) -> dict[str, str]:
        return {
            address: each.name
            for address, each in pinning.candidates.items()
            if each.name and pinning.dissents(address) and not self._authority
        }

    async def _load(
        self,
        hearing: Hearing,
        state: State,
        tally: _Tally,
        on_pinned: OnPinned | None,
        on_progress: Callable[[Progress], None] | None,
    ) -> Pulled:
        pinning, on_caller = hearing.pinning, self._background.on_caller
        if prepare := getattr(state, "prepare", None):  # While the first pin is in flight.
            await hearing.until(lambda: any(c.asked for c in pinning.candidates.values()) or None)
            await on_caller(prepare)
        chosen = await hearing.until(lambda: pinning.chosen)
        pinned_s = time.monotonic() - tally.began
        if self._keeper and self._address:
            terms = wire.Terms(self._join, chosen.run)
            pin = wire.Pin(hearing.attempt, terms, chosen.step, None)
            hearing.fellowship = Fellowship(
                self._keeper, pin, lambda at: Peer(at, self._credentials)
            )
        if on_pinned:
            sources = [*hearing.holders(), *sorted(pinning.undecided(), key=self._distance)]
            await on_caller(on_pinned, chosen.run, chosen.step, sources, chosen.state_bytes)

        async def report(verified_bytes: int) -> None:
            if on_progress:
                await on_caller(on_progress, _progress(hearing, chosen, verified_bytes, tally))

        attempt = Attempt(
            hearing,
            chosen,
            planner=self._planner,
            shards=self._shards,
            on_caller=on_caller,
            on_progress=report,
        )
        load, description, verdict = await attempt.run(state, tally.reuse)
        self._run = chosen.run
        for feed in hearing.all_feeds():
            feed.refresh(time.monotonic())
        final = _progress(hearing, chosen, chosen.state_bytes, tally)
        await report(chosen.state_bytes)
        await on_caller(load.finish, description)
        feeds = [f for f in hearing.all_feeds() if f.dialed or f.peer.address in hearing.feeds]
        return Pulled(
            run=chosen.run,
            step=chosen.step,
            root=verdict.root,
            retries=tally.retries,
            wasted_bytes=final.wasted_bytes,
            wire_bytes=final.wire_bytes,
            state_bytes=chosen.state_bytes,
            bytes_by_source=final.bytes_by_source,
            sources=sources_of(feeds, tally.began, final.bytes_by_source),
            pinned_s=pinned_s,
            witnesses=tuple(name for name, v in pinning.voters.items() if v.root == verdict.root),
            outvoted=tuple(self._dissenters(pinning).values()),
        )


def _progress(
    hearing: Hearing, chosen: wire.Pinned, verified_bytes: int, tally: _Tally
) -> Progress:
    feeds = hearing.all_feeds()
    return Progress(
        step=chosen.step,
        verified_bytes=verified_bytes,
        total_bytes=chosen.state_bytes,
        bytes_by_source={feed.peer.name: feed.used_bytes for feed in feeds if feed.used_bytes},
        wasted_bytes=tally.wasted_bytes
        + sum(feed.counters.wasted_bytes + feed.rejected_bytes for feed in feeds),
        wire_bytes=tally.wire_bytes + sum(feed.counters.wire_bytes for feed in feeds),
        retries=tally.retries,
    )
