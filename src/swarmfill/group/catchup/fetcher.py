"""Fetches large or overdue updates in slices, from many members at once, by earliest finish."""

from __future__ import annotations

import logging
import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from swarmfill.bulk.earliest_finish import deal
from swarmfill.errors import ProtocolError
from swarmfill.group.catchup.sharing import Sharers
from swarmfill.group.catchup.supplier import SliceOrder, SliceSupplier
from swarmfill.group.context import Context
from swarmfill.group.failure_detector import Peer
from swarmfill.group.log import records
from swarmfill.group.log.records import Payload, Record
from swarmfill.group.messages import MAX_LISTED, Fetch, Listed, Slice
from swarmfill.net.frames import allocate

log = logging.getLogger(__name__)

_AHEAD_BYTES = 160 << 20
"""How much is put together at once, or two updates if that is more."""
_MAPPED_BYTES = 1 << 20
_SLICES, _LEAST_BYTES, _MOST_BYTES = 64, 1 << 10, 4 << 20
"""An update is cut into so many equal slices, within these sizes."""
_PIECES, _LEAST_PIECE_BYTES, _PIECE_BYTES = 8, 128 << 10, 512 << 10
"""Peers ask each other for pieces, which are runs of slices. Each costs a link and two messages, so
there are only so many, unless that makes them larger than the last."""
_RACE_GAIN = 2.0
_RACE_S = 0.01
"""A slice is asked for twice only if the second copy should take half as long, less this."""
_SHARED_RACE_S = 0.3
_PING_S, _SILENCE_S = 0.2, 0.5
_PEER_WAIT_S, _STRAGGLER_S = 2.0, 1.0
"""How long a peer may take for its first answer, and for a piece when most others have come."""
_CROWDS_SLACK_S = 1.0
"""The few that fetch for a large crowd get so much longer, since all the rest draw on them."""
_HOLD_S, _MAX_HELD = 4 * _PEER_WAIT_S, 1 << 14


@dataclass
class _Download:
    record: Record
    size: int
    payload: memoryview | None = None
    gaps: list[int] = field(default_factory=list)
    """The start of each slice that nobody has been asked for, in order."""
    copies: dict[int, int] = field(default_factory=dict)
    """How many suppliers owe each of the other slices that have yet to come."""
    senders: set[str] = field(default_factory=set)
    lacking: set[str] = field(default_factory=set)
    doubted: bool = False
    """It did not match its digest. From one supplier at a time, it shows whose copy is bad."""
    is_shared: bool = False
    """Its pieces have been divided among the peers."""
    asked: dict[int, tuple[str, float]] = field(default_factory=dict)
    """By the start of each piece: the peer that is to send it, and since when."""
    pinged_at: float = 0.0
    oldest_since: float = math.inf
    most_at: float = math.inf
    """When three quarters of it had come."""
    landed: set[int] = field(default_factory=set)
    relayed: dict[int, str] = field(default_factory=dict)
    suspects: dict[int, tuple[str, bytes]] = field(default_factory=dict)
    """By slice: the peer that sent it. After a mismatch, also the digest of what that sent."""

    @property
    def slice_bytes(self) -> int:
        return min(max(math.ceil(self.size / _SLICES), _LEAST_BYTES), _MOST_BYTES)

    @property
    def piece_bytes(self) -> int:
        least_bytes = min(max(self.size // _PIECES, _LEAST_PIECE_BYTES), _PIECE_BYTES)
        return math.ceil(least_bytes / self.slice_bytes) * self.slice_bytes

    def piece_at(self, start: int) -> range:
        """The starts of the slices of the piece that begins there."""
        return range(start, min(start + self.piece_bytes, self.size), self.slice_bytes)

    def has_piece(self, start: int) -> bool:
        return start in self.landed and self.landed.issuperset(self.piece_at(start))

    def restart(self) -> None:
        self.gaps, self.copies, self.senders = [*range(0, self.size, self.slice_bytes)], {}, set()
        self.asked, self.landed, self.relayed = {}, set(), {}

    def slice_at(self, start: int) -> memoryview:
        return (self.payload or memoryview(b""))[start : start + self.slice_bytes]


class Fetcher:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.received_bytes = 0
        self._downloads: dict[int, _Download] = {}
        """By index, with no hole after the view's."""
        self._suppliers: dict[str, SliceSupplier] = {}
        self.sharers = Sharers(context)
        self._answered: dict[str, int] = {}
        """By peer: the record of which it last sent a slice."""
        self._pinged_at: dict[str, float] = {}
        """By peer: when the oldest ping that it has yet to answer was sent."""
        self._called_at = -math.inf
        self._held: dict[tuple[str, Fetch], float] = {}
        """The peers' requests for slices that have yet to come here, and when each was made."""

    @property
    def listed(self) -> int:
        """The index of the last record that it holds without its update, or -1."""
        return next(reversed(self._downloads), -1)

    @property
    def lacking(self) -> Collection[str]:
        """Those who have said that they do not have the next update, and never will."""
        return download.lacking if (download := self._next()) else ()

    def clear(self) -> None:
        self._downloads.clear()
        self._suppliers.clear()

    def take_over(self, rates: Mapping[str, float]) -> None:
        """The pull has ended, and leaves these rates free, by name. The last update of a join
        would otherwise come mostly over the one link on which the slices had beaten the pull."""
        for supplier in self._suppliers.values():
            supplier.speed_up(rates.get(supplier.peer.name, 0.0))

    def take_listed(self, listed: Listed) -> None:
        """Raises `ProtocolError`, since memory is set aside for the size that it gives."""
        if listed.size != records.payload_bytes(self._context.view, listed.record.update):
            raise ProtocolError("an update is listed with another size than its record's")
        index, applied = listed.record.index, self._context.view.index
        if index == max(self.listed, applied) + 1 <= applied + MAX_LISTED:
            self._downloads[index] = _Download(listed.record, listed.size)
            self._downloads[index].restart()

    def take_slice(self, peer: Peer, answer: Slice, payload: Payload) -> None:
        supplier = self._suppliers.get(peer.address)
        now = self._context.clock.now
        self.sharers.met.add(peer.address)
        if not supplier or not (order := supplier.answered(answer, len(payload), now)):
            self._take_from_peer(peer.address, answer, payload)
            return
        download = self._downloads.get(order.record)
        if download is None or download.payload is None:
            return
        if len(payload) != order.size:
            download.lacking.add(peer.address)
            self._cancel(order)
        elif download.copies.pop(order.start, 0):
            self._store(download, order.start, payload, peer.address)

    def serve(self, peer: Peer, fetch: Fetch) -> None:
        if not self._answer(peer.address, fetch) and len(self._held) < _MAX_HELD:
            self._held[peer.address, fetch] = self._context.clock.now

    def answer_held(self) -> None:
        """Sends the peers the slices that have come since they asked."""
        oldest = self._context.clock.now - _HOLD_S
        held = self._held.items()
        self._held = {key: at for key, at in held if at > oldest and not self._answer(*key)}

    def decline_held(self) -> None:
        """This worker will get no further update, so the peers have to ask somebody else."""
        context, held, self._held = self._context, self._held, {}
        for address, fetch in held:
            context.send(context.peers.at(address), Slice(fetch.index, fetch.start, fetch.stop))

    def finished(self) -> Iterator[tuple[Record, Payload]]:
        """Each record that follows the view, with an update that matches its digest."""
        self.answer_held()
        while download := self._next():
            update, payload = download.record.update, download.payload or b""
            if update and (summed := self._context.summed) and summed.digest == update.digest:
                del self._downloads[download.record.index]
                yield download.record, summed.payload
                continue
            if download.gaps or download.copies or download.asked:
                return
            if not payload or not update or records.digest(payload) == update.digest:
                del self._downloads[download.record.index]
                for start, (address, digest) in download.suspects.items():
                    if records.digest(download.slice_at(start)) != digest:
                        self.sharers.was_wrong(address)
                yield download.record, payload if len(payload) >= _MAPPED_BYTES else bytes(payload)
                continue
            if len(download.senders) == 1:
                log.warning("The member at %s sent a damaged update.", *download.senders)
                download.lacking |= download.senders
            for start, address in download.relayed.items():
                download.suspects[start] = address, records.digest(download.slice_at(start))
            download.doubted = True
            download.restart()

    def poll(self, peers: Sequence[Peer], most: int | None = None) -> None:
        """`peers` are the members to ask. What any other still owes is asked for again."""
        known, self._suppliers = self._suppliers, {}
        for peer in peers:
            supplier = known.get(peer.address)
            if supplier and supplier.peer is peer:
                self._suppliers[peer.address] = known.pop(peer.address)
            else:
                self._suppliers[peer.address] = SliceSupplier(peer)
        lost = [order for supplier in known.values() for order in supplier.orders]
        lost += [order for supplier in self._suppliers.values() for order in supplier.lost()]
        for order in lost:
            self._cancel(order)
        downloads = self._in_progress()[:most]
        if downloads:
            self._chase(downloads[0])
            self._call_strangers(downloads[0].record.index)
        for download in downloads:
            self._share(download)
        for place, download in enumerate(downloads):
            if download.gaps and any(each.has_room for each in self._holders(download)):
                self._order(download, downloads[place:])
        if downloads:
            self._race(downloads[0])

    def _next(self) -> _Download | None:
        index = self._context.view.index + 1
        while self._downloads and (first := next(iter(self._downloads))) < index:
            del self._downloads[first]
        return self._downloads.get(index)

    def _in_progress(self) -> list[_Download]:
        found: list[_Download] = []
        total_bytes = 0
        for count, download in enumerate(self._downloads.values()):
            total_bytes += download.size
            if count >= 2 and total_bytes > _AHEAD_BYTES:
                break
            if download.gaps or download.copies or download.asked:
                found.append(download)
        return found

    def _holders(self, download: _Download) -> list[SliceSupplier]:
        ahead = [
            each
            for each in self._suppliers.values()
            if each.peer.state.index >= download.record.index
        ]
        holders = [each for each in ahead if each.peer.address not in download.lacking]
        return holders[:1] if download.doubted else holders

    def _order(self, download: _Download, rest: list[_Download]) -> None:
        """Deals out all that is left. Each holder is asked for its share, as far as it has room,
        and the next poll deals again. One that is busy with an earlier update will soon hold it."""
        now, holders, size = self._context.clock.now, self._holders(download), download.slice_bytes
        count = math.ceil(sum(len(each.gaps) * each.slice_bytes for each in rest) / size)
        coming = [each for each in self._suppliers.values() if each.orders or each in holders]
        coming = holders if download.doubted else coming
        shares, _ = deal(count, {each: each.line(size, now) for each in coming if each.is_tried})
        while download.gaps:
            ready = [e for e in holders if e.has_room and (shares[e] > 0 or not e.is_tried)]
            if not ready:
                return
            shares[supplier := min(ready, key=lambda each: _finish_s(each, size, now))] -= 1
            self._ask(supplier, download, download.gaps.pop(0))

    def _race(self, download: _Download) -> None:
        """The oldest update holds up all the rest, so it does not wait for a supplier that lags."""
        now, holders = self._context.clock.now, self._holders(download)
        # Behind a shared link, a slice is mostly late for the peers' slices, as a second would be.
        least_s = _SHARED_RACE_S if self.sharers.addresses else _RACE_S
        for owner in self._suppliers.values():
            for order, wait_s in owner.forecast(now):
                if order.record != download.record.index or download.copies.get(order.start) != 1:
                    continue
                rivals = [each for each in holders if each is not owner and each.has_room]
                rival = min(rivals, key=lambda each: _finish_s(each, order.size, now), default=None)
                rival_s = _finish_s(rival, order.size, now) if rival else math.inf
                if rival and _RACE_GAIN * rival_s + least_s < wait_s:
                    self._ask(rival, download, order.start)

    def _ask(self, supplier: SliceSupplier, download: _Download, start: int) -> None:
        self._allocate(download)
        stop = min(start + download.slice_bytes, download.size)
        order = SliceOrder(download.record.index, start, stop, self._context.clock.now)
        download.copies[start] = download.copies.get(start, 0) + 1
        supplier.ask(order)
        self._context.send(supplier.peer, Fetch(order.record, start, stop))

    def _cancel(self, order: SliceOrder) -> None:
        download = self._downloads.get(order.record)
        if download and (copies := download.copies.pop(order.start, 0)):
            if copies > 1:
                download.copies[order.start] = copies - 1
            else:
                download.gaps = sorted([*download.gaps, order.start])

    def _allocate(self, download: _Download) -> None:
        if download.payload is None:
            size = download.size
            take = self._context.take if self._context.view.is_striped(size) else allocate
            download.payload = take(size) if size >= _MAPPED_BYTES else memoryview(bytearray(size))

    def _store(self, download: _Download, start: int, payload: Payload, sender: str) -> None:
        download.slice_at(start)[:] = payload
        download.senders.add(sender)
        download.landed.add(start)
        if 4 * len(download.landed) * download.slice_bytes >= 3 * download.size:
            download.most_at = min(download.most_at, self._context.clock.now)
        self.received_bytes += len(payload)

    # Sharing with the learners nearby.

    def _share(self, download: _Download) -> None:
        """Asks the peers for their pieces, and the next in line for those of a late peer."""
        now, sharers = self._context.clock.now, self.sharers
        if download.is_shared:
            starts = [
                start
                for start, (address, _) in download.asked.items()
                if address in download.lacking or not sharers.is_usable(address)
            ]
        else:
            download.is_shared, download.gaps = True, []
            starts = [*range(0, download.size, download.piece_bytes)]
        for start in starts:
            download.asked.pop(start, None)
            if address := sharers.first(start // download.piece_bytes, download.lacking):
                self._allocate(download)
                download.asked[start] = address, now
                self._ask_peer(address, download, start)
            else:
                download.gaps = sorted([*download.gaps, *download.piece_at(start)])

    def _ask_peer(self, address: str, download: _Download, start: int) -> None:
        fetch = Fetch(download.record.index, start, download.piece_at(start).stop)
        self._context.send(self._context.peers.at(address), fetch)

    def _chase(self, download: _Download) -> None:
        """Pings the peers that owe pieces of the oldest update, and gives up on the late ones.

        One that answers its pings is most likely waiting for the shared link, as everybody is. To
        fetch its pieces a second time would only fill that link further.
        """
        now, index = self._context.clock.now, download.record.index
        download.oldest_since = min(download.oldest_since, now)
        overdue = {n: each for n, each in download.asked.items() if now - each[1] > _PING_S}
        if overdue and now - download.pinged_at > _PING_S:
            download.pinged_at = now
            for start, (address, _) in overdue.items():
                self._pinged_at.setdefault(address, now)
                self._context.send(self._context.peers.at(address), Fetch(index, start, start))
                # A peer drops requests until it has a view, and then answers only later ones.
                if self._answered.get(address, math.inf) > index:
                    self._ask_peer(address, download, start)
        slack_s = _CROWDS_SLACK_S * self.sharers.is_crowd
        for address, asked_at in overdue.values():
            silence_s = _SILENCE_S if address in self._answered else _PEER_WAIT_S
            silence_s += self._context.clock.allowance_s + slack_s
            is_silent = now - self._pinged_at.get(address, now) > silence_s
            straggles = now - max(asked_at, download.most_at) > _STRAGGLER_S + slack_s
            if is_silent or straggles or now - max(asked_at, download.oldest_since) > _HOLD_S:
                self._pinged_at.pop(address, None)
                self.sharers.was_late(address)

    def _call_strangers(self, index: int) -> None:
        context = self._context
        if context.clock.now - self._called_at > _SILENCE_S:
            self._called_at = context.clock.now
            for address in sorted(self.sharers.strangers):
                context.send(context.peers.at(address), Fetch(index, 0, 0))

    def _take_from_peer(self, address: str, answer: Slice, payload: Payload) -> None:
        """A late answer is still welcome, unless the members have been asked meanwhile."""
        download = self._downloads.get(answer.index)
        self._pinged_at.pop(address, None)
        if not download or answer.start not in download.asked or answer.stop == answer.start:
            return
        if len(payload) == (piece := download.piece_at(answer.start)).stop - piece.start:
            del download.asked[answer.start]
            self._answered[address] = answer.index
            for start in piece:
                download.relayed[start] = address
                data = memoryview(payload)[start - piece.start :][: piece.step]
                self._store(download, start, data, address)
        else:
            download.lacking.add(address)

    def _answer(self, address: str, fetch: Fetch) -> bool:
        """False if the slice has yet to come here."""
        context, download = self._context, self._downloads.get(fetch.index)
        payload: Payload
        if fetch.start == fetch.stop:  # A ping.
            payload = b""
        elif fetch.index <= context.view.index:
            entry = context.log.after(fetch.index - 1)
            payload = memoryview(entry.payload)[fetch.start : fetch.stop] if entry else b""
        elif download and download.payload and download.has_piece(fetch.start):
            piece = download.piece_at(fetch.start)
            payload = download.payload[piece.start : piece.stop]
        elif self.sharers.neighbors:  # They may be waiting for the one that asks.
            payload = b""
        else:
            return False
        context.send(
            context.peers.at(address), Slice(fetch.index, fetch.start, fetch.stop), payload
        )
        return True


def _finish_s(supplier: SliceSupplier, size: int, now: float) -> float:
    line = supplier.line(size, now)
    return line.delay_s + line.cost_s
