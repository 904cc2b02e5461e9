"""Partial reductions, each with the set of ranks that it holds.

No audit sees a bit that flips in a sum. So each is computed twice, and carries the hash of the
result that was not kept. Its terms are compared with their own hashes in between.
"""

from __future__ import annotations

import math
from dataclasses import dataclass
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from swarmfill import shortage
from swarmfill.errors import ProtocolError
from swarmfill.group import bits
from swarmfill.group.events import STRIPED_BYTES, UNIT_BYTES, Contribute, Flaw, Reduction
from swarmfill.group.log.records import Payload, digest
from swarmfill.group.messages import Kind, Lot, Part, Timing
from swarmfill.net.frames import MAX_PAYLOAD_BYTES, allocate

if TYPE_CHECKING:
    from numpy import float32
    from numpy.typing import NDArray

_CHUNK_BYTES = 1 << 20


class _Piece(NamedTuple):
    weight: float
    data: Payload


@dataclass
class _Lot:
    contributors: int
    pieces: dict[int, _Piece]
    """For a gather, each rank's bytes. For a mean, the one sum, under any key. Empty if flawed."""
    striped: bool = False
    """It has each rank's weight, and no values."""
    digest: bytes = b""
    """As in `Lot`."""

    def ordered(self) -> list[_Piece]:
        return [self.pieces[rank] for rank in sorted(self.pieces)]


class Total(NamedTuple):
    weight: float
    sizes: tuple[int, ...]
    payload: Payload


class Sum:
    """Contributions of different kinds are summed apart, and the leader chooses among them."""

    def __init__(self, reduction: Reduction, skipped: int = 0) -> None:
        self._mean, self._unit_bytes = reduction != "gather", UNIT_BYTES[reduction]
        self._lots: dict[Kind, _Lot] = {}
        self.contributors = 0
        self.skipped = skipped
        """Ranks that said not to wait for them."""
        self.proven = 0
        """Ranks whose `apply` has matched the group's."""
        self.applied = 0
        """Ranks whose states have been through their own `apply`."""
        self.hash_s = 0.0
        """How long the slowest contributor takes to hash its state."""
        self.notes: dict[int, bytes] = {}
        self.timings: dict[int, Timing] = {}

    @classmethod
    def of(
        cls,
        reduction: Reduction,
        rank: int,
        contribution: Contribute,
        striped_bytes: int = STRIPED_BYTES,
    ) -> Sum:
        total, payload, flaw = cls(reduction), contribution.payload, contribution.flaw
        total.proven, total.hash_s = contribution.proven << rank, contribution.hash_s
        total.applied = contribution.applied << rank
        total.notes = {rank: contribution.note} if contribution.note else {}
        timing = Timing(contribution.next_length, contribution.period_s, slots=contribution.slots)
        total.timings = {} if timing == Timing() else {rank: timing}
        striped = total._mean and contribution.size_bytes >= striped_bytes
        piece: Payload = b"" if striped else payload
        is_added = total._mean and not (striped or flaw)
        hashed = (contribution.digest or digest(piece)) if is_added else b""
        if is_added and piece and contribution.weight != 1:
            trial = digest(_scaled(payload, contribution.weight))
            hashed = trial if digest(payload) == hashed else b""
            piece = _scaled(payload, contribution.weight)
        length = contribution.length if flaw else contribution.size_bytes
        kind = Kind(contribution.root, length if total._mean else 0, flaw)
        pieces = {} if flaw else {rank: _Piece(float(contribution.weight), piece)}
        total._put(kind, _Lot(1 << rank, pieces, striped, hashed))
        return total

    @classmethod
    def decode(
        cls,
        reduction: Reduction,
        size: int,
        part: Part,
        payload: Payload,
        striped_bytes: int = STRIPED_BYTES,
    ) -> Sum:
        total, offset = cls(reduction, bits.unpack(part.skipped, size)), 0
        total.proven, total.hash_s = bits.unpack(part.proven, size), part.hash_s
        total.applied = bits.unpack(part.applied, size)
        total.notes, total.timings = dict(part.notes), dict(part.timings)
        if sum(sum(lot.sizes) for lot in part.lots) != len(payload):
            raise ProtocolError("a part's sizes do not add up to its payload")
        for lot in part.lots:
            contributors = bits.unpack(lot.contributors, size)
            striped = total._mean and (lot.kind.length or 0) >= striped_bytes
            fits = total._fits(lot, contributors.bit_count(), striped)
            if contributors & total.contributors or not fits:
                raise ProtocolError("a part's contributors, weight or sizes are impossible")
            pieces: dict[int, _Piece] = {}
            ranks = bits.ranks(contributors)
            for rank, weight, length in zip(ranks, lot.weights, lot.sizes, strict=False):
                pieces[rank] = _Piece(weight, memoryview(payload)[offset : offset + length])
                offset += length
            total._put(lot.kind, _Lot(contributors, pieces, striped, lot.digest))
        return total

    def overlaps(self, other: Sum) -> bool:
        return bool(self.contributors & other.contributors)

    def add(self, other: Sum, keep: bool) -> None:
        """Ignores an overlapping sum, or a gradient would count twice.

        Unless it is to `keep` `other` as it was, it adds in that one's memory.
        """
        if not self.overlaps(other):
            self.skipped |= other.skipped
            self.proven |= other.proven
            self.applied |= other.applied
            self.notes |= other.notes
            self.timings |= other.timings
            self.hash_s = max(self.hash_s, other.hash_s)
            for kind, lot in other._lots.items():
                pieces = {
                    rank: _Piece(weight, _frozen(data) if keep else data)
                    for rank, (weight, data) in lot.pieces.items()
                }
                self._put(kind, _Lot(lot.contributors, pieces, lot.striped, lot.digest))

    def encode(self, round: int) -> tuple[Part, Payload]:
        self.shed()
        lots, data = [], list[Payload]()
        for kind, lot in self._lots.items():
            pieces = lot.ordered()
            weights, sizes = tuple(p.weight for p in pieces), tuple(len(p.data) for p in pieces)
            lots.append(Lot(kind, bits.pack(lot.contributors), weights, sizes, lot.digest))
            data += (piece.data for piece in pieces)
        skipped, proven, applied = map(bits.pack, (self.skipped, self.proven, self.applied))
        part = Part(round, False, skipped, tuple(lots), proven, self.hash_s, applied)
        part = msgspec.structs.replace(part, notes=dict(self.notes), timings=dict(self.timings))
        return part, _joined(data)

    def kinds(self) -> dict[Kind, int]:
        """The ranks that gave each kind of contribution."""
        return {kind: lot.contributors for kind, lot in self._lots.items()}

    def total(self, kind: Kind | None, without: int = 0) -> Total:
        """Only a sum in stripes can go `without` some ranks, and its payload is not here."""
        held = self._lots[kind].pieces if kind else {}
        pieces = [held[rank] for rank in sorted(held) if not without >> rank & 1]
        sizes = () if self._mean else tuple(len(piece.data) for piece in pieces)
        weight = math.fsum(piece.weight for piece in pieces)
        return Total(weight, sizes, _joined([piece.data for piece in pieces]))

    def digest_of(self, kind: Kind | None) -> bytes:
        """What a mean's total must hash to. Empty if it is damaged, or its values are not here."""
        return self._lots[kind].digest if kind else b""

    def shed(self) -> None:
        """Drops values until the rest fit one message: a gather's longest, or the rarest mean."""
        pieces = [
            (-lot.contributors.bit_count() if self._mean else len(piece.data), kind, rank)
            for kind, lot in self._lots.items()
            for rank, piece in lot.pieces.items()
        ]
        room = MAX_PAYLOAD_BYTES
        for _, kind, rank in sorted(pieces, key=lambda each: each[0]):
            lot = self._lots[kind]
            room -= len(lot.pieces[rank].data)
            if room < 0:
                dropped = lot.contributors if self._mean else 1 << rank
                del lot.pieces[rank]
                lot.contributors &= ~dropped
                if not lot.contributors:
                    del self._lots[kind]
                self._put(msgspec.structs.replace(kind, flaw=Flaw.OVERSIZE), _Lot(dropped, {}))

    def _fits(self, lot: Lot, contributors: int, striped: bool) -> bool:
        count = 0 if lot.kind.flaw else 1 if self._mean and not striped else contributors
        length = 0 if striped else lot.kind.length
        return (
            contributors > 0
            and len(lot.sizes) == len(lot.weights) == count
            and all(0 < weight <= 1e30 * contributors for weight in lot.weights)
            and (lot.kind.length or 0) % self._unit_bytes == 0
            and (not self._mean or all(size == length for size in lot.sizes))
        )

    def _put(self, kind: Kind, lot: _Lot) -> None:
        self.contributors |= lot.contributors
        held = self._lots.setdefault(kind, lot)
        if held is lot:
            return
        held.contributors |= lot.contributors
        if self._mean and not (kind.flaw or lot.striped):
            weights, data = zip(*held.pieces.values(), *lot.pieces.values(), strict=True)
            trial = digest(_added(*map(_frozen, data)))
            held.digest = trial if [*map(digest, data)] == [held.digest, lot.digest] else b""
            held.pieces = {0: _Piece(math.fsum(weights), _added(*data))}
        else:
            held.pieces |= lot.pieces


def _joined(pieces: list[Payload]) -> Payload:
    """Concatenates in chunks, since `bytes.join` would hold the GIL for the whole copy."""
    size = sum(map(len, pieces))
    if size <= _CHUNK_BYTES:
        return b"".join(pieces)
    if len(pieces) == 1:
        return _frozen(pieces[0])
    whole, at = allocate(size), 0
    for piece in map(_frozen, pieces):
        for start in range(0, len(piece), _CHUNK_BYTES):
            chunk = piece[start : start + _CHUNK_BYTES]
            whole[at : at + len(chunk)] = chunk
            at += len(chunk)
    return _frozen(whole)


def _frozen(piece: Payload) -> Payload:
    return memoryview(piece).toreadonly()


# numpy is imported on first use: the sidecar's start is on a join's critical path.


def peak_of(total: Payload, reduction: Reduction) -> float:
    """Infinite if it holds a NaN."""
    from swarmfill.group.allreduce import peaks

    peak = shortage.patiently(lambda: peaks.peak(total, reduction))
    return math.inf if math.isnan(peak) else peak


def _floats(data: Payload) -> NDArray[float32]:
    import numpy

    return numpy.frombuffer(data, numpy.float32)


def _scaled(data: Payload, weight: float) -> Payload:
    import numpy

    with numpy.errstate(all="ignore"):
        scaled = shortage.patiently(lambda: _floats(data) * numpy.float32(weight))
    return scaled.view(numpy.uint8).data


def _added(*pair: Payload) -> Payload:
    """In place in whichever is writable, which only memory that a sum owns is."""
    import numpy

    total, more = sorted(map(_floats, pair), key=lambda floats: not floats.flags.writeable)
    with numpy.errstate(all="ignore"):
        out = (
            total if total.flags.writeable else shortage.patiently(lambda: numpy.empty_like(total))
        )
        result = numpy.add(total, more, out=out)
    return result.view(numpy.uint8).data
