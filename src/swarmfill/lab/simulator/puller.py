"""Drives the production pinning through a pull or a witnessing, with blocks as timed messages."""

from __future__ import annotations

import functools
from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, cast

from swarmfill.errors import JoinRefused
from swarmfill.lab.simulator.donor import Answer, Session
from swarmfill.lab.simulator.model import Blocks, root_of
from swarmfill.lab.simulator.timeline import Lane
from swarmfill.transfer import wire
from swarmfill.transfer.fetch.puller import MAX_RETRIES, PATIENCE_S
from swarmfill.transfer.fetch.quorum import Dial, Pinning

if TYPE_CHECKING:
    from swarmfill.lab.simulator.sidecar import Sidecar
    from swarmfill.lab.simulator.world import World

_POLL_S = 0.05


@dataclass(frozen=True)
class Result:
    run: bytes
    step: int
    roots: list[bytes]
    """The verdict comes first."""
    state: Blocks
    retries: int


@dataclass
class _Peer:
    sidecar: Sidecar
    session: Session
    heard_at: float
    pinged_at: float


class Puller:
    """With `witnesses`, gathers that many roots and no blocks."""

    def __init__(
        self,
        world: World,
        name: str,
        lane: Lane,
        terms: wire.Terms,
        witnesses: int | None,
        on_pinned: Callable[[bytes, int, list[str]], None],
        on_done: Callable[[Result | JoinRefused], None],
    ) -> None:
        self._world, self._name, self._lane, self._terms = world, name, lane, terms
        self._witnesses, self._on_pinned, self._on_done = witnesses, on_pinned, on_done
        self._retries, self._block_count = 0, len(world.job.first_state)
        self._give_up_at = world.timeline.now + PATIENCE_S
        self._pinning: Pinning | None = None
        self._peers: dict[str, _Peer] = {}
        self._blocks: dict[int, int] = {}
        self._requested: dict[int, str] = {}
        self._announced = self._cancelled = False
        self._attempt(terms.min_step, [], set())

    def cancel(self) -> None:
        self._cancelled = True
        self._close()

    def _attempt(self, min_step: int, members: list[str], doubted: set[str]) -> None:
        if self._cancelled:
            return
        terms = self._terms
        neighbors = sorted(terms.neighbors, key=lambda a: (a in doubted, self._rtt_s(a)))
        self._pinning = pinning = Pinning(
            wire.Terms(terms.join, terms.run, min_step, tuple(neighbors), self._witnesses or 3),
            self._world.timeline.now,
            own_name=self._name,
            copy=not self._witnesses,
            members=members,
            doubted=doubted,
        )
        self._blocks, self._requested, self._announced = {}, {}, False
        self._lane.later(0.0, self._tick, pinning)

    def _close(self) -> None:
        for address, peer in self._peers.items():
            self._to(address, peer, peer.sidecar.donor.release, peer.session)
        self._pinning, self._peers = None, {}

    def _tick(self, pinning: Pinning) -> None:
        if pinning is not self._pinning:
            return
        self._lane.later(_POLL_S, self._tick, pinning)
        now = self._world.timeline.now
        for address, peer in self._peers.items():
            if now - peer.heard_at > wire.SILENCE_S:
                pinning.lost(address, "silent")
            elif now - peer.pinged_at >= wire.PING_S:
                peer.pinged_at = now
                self._to(address, peer, self._pinged, address, peer)
        self._act(pinning)

    def _act(self, pinning: Pinning) -> None:
        if pinning is not self._pinning:
            return
        for action in pinning.poll(self._world.timeline.now):
            if isinstance(action, Dial):
                delay_s = 2 * self._rtt_s(action.address)
                self._lane.later(delay_s, self._connect, pinning, action)
            else:
                peer = self._peers[action.address]
                self._to(action.address, peer, peer.sidecar.donor.pin, peer.session, action.step)
        if pinning.failure:
            self._retry(pinning, pinning.failure)
        elif self._witnesses and pinning.verdict:
            self._finish(pinning, [vote.root for vote in pinning.votes][: self._witnesses])
        elif not self._witnesses and pinning.chosen:
            self._fetch(pinning, pinning.chosen)

    def _fetch(self, pinning: Pinning, chosen: wire.Pinned) -> None:
        live = {at: each for at, each in pinning.candidates.items() if not each.failure}
        if not self._announced:
            self._announced = True
            sources = sorted(live, key=lambda a: (not live[a].pinned, self._rtt_s(a)))
            self._on_pinned(chosen.run, chosen.step, sources)
        if verdict := pinning.verdict:
            self._blocks = {
                number: block
                for number, block in self._blocks.items()
                if root_of((block,)) == verdict.root[8 * number : 8 * number + 8]
            }
            if len(self._blocks) == self._block_count:
                self._finish(pinning, [verdict.root])
                return
        holders = [
            address
            for address, each in live.items()
            if each.pinned and each.pinned.held and not pinning.dissents(address)
        ]
        self._requested = {n: at for n, at in self._requested.items() if at in holders}
        for number in range(self._block_count):
            if number in self._blocks or number in self._requested:
                continue
            if not holders:
                if not pinning.undecided():
                    self._retry(pinning, pinning.explain("every holder of the step was lost"))
                return
            address = self._requested[number] = holders[number % len(holders)]
            took_s = self._rtt_s(address) + self._world.job.transfer_s
            self._lane.later(took_s, self._block, pinning, address, number)

    def _block(self, pinning: Pinning, address: str, number: int) -> None:
        if pinning is not self._pinning or self._requested.pop(number, None) != address:
            return
        peer = self._peers[address]
        lane = peer.sidecar.lane
        if not (lane.dead or lane.stops) and self._world.network.joined(self._name, address):
            block = peer.sidecar.donor.block(peer.session, number)
            root = pinning.verdict.root if pinning.verdict else None
            if block is None or (root and root_of((block,)) != root[8 * number : 8 * number + 8]):
                pinning.lost(address, "it sent a bad block")
            else:
                self._blocks[number] = block
        self._act(pinning)

    def _finish(self, pinning: Pinning, roots: list[bytes]) -> None:
        chosen = cast(wire.Pinned, pinning.chosen)
        state = tuple(block for _, block in sorted(self._blocks.items()))
        self.cancel()
        self._on_done(Result(chosen.run, chosen.step, roots, state, self._retries))

    def _retry(self, pinning: Pinning, failure: str) -> None:
        now = self._world.timeline.now
        self._world.trace(self._name, f"gave up an attempt: {failure}")
        self._close()
        if pinning.chosen:
            self._retries, self._give_up_at = self._retries + 1, now + PATIENCE_S
        if self._retries > MAX_RETRIES or now > self._give_up_at:
            self._on_done(JoinRefused(failure))
            return
        doubted = {address for address, each in pinning.candidates.items() if each.failure}
        members = list(pinning.members)
        self._lane.later(0.1, self._attempt, pinning.newest_step, members, doubted)

    # The control links.

    def _rtt_s(self, address: str) -> float:
        return self._world.network.rtt_s(self._name, address)

    def _connect(self, pinning: Pinning, dial: Dial, waited_s: float = 0.0) -> None:
        network, address, now = self._world.network, dial.address, self._world.timeline.now
        sidecar = cast("Sidecar | None", network.listening.get(address))
        if pinning is not self._pinning:
            return
        if not network.joined(self._name, address) or (sidecar and sidecar.lane.stops):
            if waited_s < PATIENCE_S:
                self._lane.later(1.0, self._connect, pinning, dial, waited_s + 1.0)
                return
            sidecar = None
        if sidecar is None:
            pinning.lost(address, "no connection")
        else:
            answer = functools.partial(self._from, address, self._answered, pinning, address)
            session = Session(answer, pinning.terms, dial.donor, self._name)
            self._peers[address] = _Peer(sidecar, session, now, now)
            pinning.connected(address, address)
        self._act(pinning)

    def _to(self, address: str, peer: _Peer, call: Callable[..., None], *arguments: Any) -> None:
        """A message that meets a cut is sent again, as TCP would."""
        if self._world.network.joined(self._name, address):
            peer.sidecar.lane.later(self._rtt_s(address) / 2, call, *arguments)
        elif self._peers.get(address) is peer:
            self._lane.later(1.0, self._to, address, peer, call, *arguments)

    def _from(self, address: str, call: Callable[..., None], *arguments: Any) -> None:
        if self._world.network.joined(self._name, address):
            self._lane.later(self._rtt_s(address) / 2, call, *arguments)
        elif address in self._peers:
            self._lane.later(1.0, self._from, address, call, *arguments)

    def _pinged(self, address: str, peer: _Peer) -> None:
        peer.sidecar.donor.table.renew(peer.session, self._world.timeline.now)
        peer.heard_at = self._world.timeline.now

    def _answered(self, pinning: Pinning, address: str, answer: Answer | None) -> None:
        if answer is None:
            pinning.lost(address, "it closed the link")
        else:
            pinning.answered(address, answer, self._world.timeline.now)
        self._act(pinning)
