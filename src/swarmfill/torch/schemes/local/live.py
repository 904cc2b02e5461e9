"""The trained parameters laid end to end, and cut into parts of equal length."""

from __future__ import annotations

import bisect
import contextlib
import itertools
import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import torch

from swarmfill.data.parts import edges
from swarmfill.outer.passes import Passes
from swarmfill.state.arrivals import Mirror
from swarmfill.torch.device import devices
from swarmfill.torch.device.ring import Ring, ring_bytes, shared_pages
from swarmfill.torch.memory import HostViews, array_of, copy_values, takes_natively
from swarmfill.torch.schemes.dither import MORE_BITS, dithered
from swarmfill.torch.state.regions import Region
from swarmfill.torch.state.sharding import local, note_write, region_of, speaks_for

Copies = Callable[[torch.Tensor], Sequence[torch.Tensor]]
"""For a parameter, this rank's rows of an optimizer's own copies. They move as it does."""


def mute_gradients(params: Iterable[torch.Tensor], spans: Sequence[Sequence[int]]) -> None:
    """Takes the gradient away from these ranges of the values. Each rank does its own rows."""
    begins = 0
    for param in params:
        for start, end in spans:
            if (grad := param.grad) is None or end <= begins or begins + param.numel() <= start:
                continue
            if start <= begins and begins + param.numel() <= end:
                param.grad = None
                continue
            rows = local(grad.to_dense() if grad.is_sparse else grad)
            with _flat(rows) as values:
                values[region_of(param).own(start - begins, end - begins)] = 0
            if grad.is_sparse:
                param.grad = rows.to_sparse(grad.sparse_dim())
        begins += param.numel()


class _Piece(NamedTuple):
    """What a rank holds of one parameter in one part."""

    param: torch.Tensor
    rows: torch.Tensor
    own: slice
    """Of the `rows`, seen flat."""
    region: Region
    start: int
    """Where the part begins among the parameter's values. It may be before the first."""

    @property
    def values(self) -> torch.Tensor:
        return self.rows.reshape(-1)[self.own]

    def among(self, part: torch.Tensor) -> torch.Tensor:
        return self.region.take(part, self.start)

    def copy_to(self, part: torch.Tensor) -> None:
        for target, source in self.region.pairs(part, self.start, self.values):
            copy_values(target, source)


class Live:
    """Reads and writes the model's parts in logical order, whatever their memory format.

    Of sharded parameters, it reads and writes only this rank's values. See
    `Sharding.speaker`.
    """

    def __init__(
        self,
        params: Iterable[torch.Tensor],
        parts: int,
        copies: Copies = lambda _: (),
        speaker: int | None = None,
    ) -> None:
        self._params, self._copies = list(params), copies
        self._regions = list(map(region_of, self._params))
        self._speaks = [speaks_for(param, speaker) for param in self._params]
        self._starts = list(itertools.accumulate(map(torch.numel, self._params), initial=0))
        self._edges = edges(self._starts[-1], parts)
        self.ranges = list(itertools.pairwise(self._edges))
        self.lengths = [end - start for start, end in self.ranges]
        self._dice = random.Random(0)
        self.ring: Ring | None = None

    def use_ring(self) -> Ring | None:
        """For parts that come from the host. A model that is there itself needs none."""
        if used := devices.among(map(local, self._params)):
            self.ring = Ring(shared_pages(ring_bytes(max(self.lengths))), used)
        return self.ring

    def _pin(self, values: torch.Tensor) -> None:
        if self.ring and (number := self.ring.number_of(values)) is not None:
            self.ring.pinned(number)

    def dtype_of(self, part: int) -> torch.dtype:
        """The dtype of a copy that holds the part exactly, and that an offer can be made from."""
        narrow = all(self._params[at].dtype is torch.bfloat16 for at in self._places(part))
        return torch.bfloat16 if narrow else torch.float32

    def narrow(self, part: int) -> list[tuple[slice, torch.dtype]]:
        """The part's ranges that the model holds in 16 bits, on whichever rank."""
        start, starts, params = self._edges[part], self._starts, self._params
        return [
            (slice(max(starts[at] - start, 0), starts[at + 1] - start), params[at].dtype)
            for at in self._places(part)
            if params[at].dtype in MORE_BITS
        ]

    def read(self, part: int, out: torch.Tensor) -> None:
        self._pin(out)
        for piece in self._pieces(part, spoken_for=True):
            piece.copy_to(out)

    def read_changed(self, part: int, out: torch.Tensor) -> bool:
        """Copies only the changed pieces, since `out` may be more precise. True if there were
        any.
        """
        changed = False
        for piece in self._pieces(part, spoken_for=True):
            if not torch.equal(piece.among(out).to(piece.rows), piece.values):
                piece.copy_to(out)
                changed = True
        return changed

    def write(self, part: int, values: torch.Tensor) -> None:
        for piece in self._pieces(part):
            new = piece.among(values)
            for each in self._copies(piece.param):
                with _flat(each) as copy:
                    copy[piece.own].sub_(piece.values.to(copy.device)).add_(new.to(copy.device))
            with _flat(piece.rows) as weights:
                copy_values(weights[piece.own], new)
        self._note_write(part)

    def mirrors(self, part: int, dtype: torch.dtype) -> list[Mirror]:
        """The part's memory, for a caller that will write it from values of that type.

        There are none unless all of it can be written so.
        """
        pieces = list(self._pieces(part))
        firsts = [p.region.first - p.start for p in pieces if p.region.first is not None]
        if len(firsts) < len(pieces) or not all(takes_natively(p.rows, dtype) for p in pieces):
            return []
        targets = [piece.values for piece in pieces]
        torch.autograd.graph.increment_version(targets)
        self._note_write(part)
        starts = (max(first, 0) * dtype.itemsize for first in firsts)
        widens = (each.dtype is not dtype for each in targets)
        return list(map(Mirror, starts, HostViews(targets).buffers, widens))

    def write_landed(self, part: int, values: torch.Tensor, mirrored: bool) -> None:
        """Writes what a pull has not: everything, unless it has filled the `mirrors`."""
        if not mirrored:
            self.write(part, values)

    def addresses(self) -> list[int]:
        return [local(param).data_ptr() for param in self._params]

    def add(self, part: int, values: torch.Tensor) -> None:
        turn = self._dice.getrandbits(16)  # A dither that follows from the last would be biased.
        self._pin(values)
        for piece in self._pieces(part):
            shift = piece.among(values).to(piece.rows.device)
            for each in (piece.rows, *self._copies(piece.param)):
                with _flat(each) as weights:
                    _add(weights[piece.own], shift.to(weights.device), turn)
        self._note_write(part)

    def _note_write(self, part: int) -> None:
        for at in self._places(part):
            note_write(self._params[at])

    def _places(self, part: int) -> range:
        """The indices of the parameters that overlap the part."""
        start, end = self.ranges[part]
        return range(bisect.bisect(self._starts, start) - 1, bisect.bisect_left(self._starts, end))

    def _pieces(self, part: int, spoken_for: bool = False) -> Iterator[_Piece]:
        start, end = self.ranges[part]
        for at in self._places(part):
            param, region, begins = self._params[at], self._regions[at], self._starts[at]
            own = region.own(start - begins, end - begins)
            if own.start < own.stop and (self._speaks[at] or not spoken_for):
                yield _Piece(param, local(param), own, region, start - begins)


def _add(weights: torch.Tensor, shift: torch.Tensor, turn: int) -> None:
    """Adds in place. An offer's rounding error is often under half a level of 16 bits, and would be
    lost without a dither. On a CPU, PyTorch adds to bfloat16 very slowly, so native code does.
    """
    if weights.is_cpu and (weights.dtype, shift.dtype) == (torch.bfloat16, torch.float32):
        Passes().add(array_of(weights), array_of(shift), turn)
        torch.autograd.graph.increment_version(weights)
    elif weights.dtype in MORE_BITS:
        # A GPU's NaN has all bits set, and the dither would carry it over to zero.
        exact = weights.float().add_(shift).nan_to_num_(torch.nan, torch.inf, -torch.inf)
        weights.copy_(dithered(exact, turn, weights.dtype))
    else:
        weights.add_(shift)


@contextlib.contextmanager
def _flat(tensor: torch.Tensor) -> Iterator[torch.Tensor]:
    """Its values in logical order, for writing."""
    in_order = tensor.contiguous()
    yield in_order.view(-1)
    if in_order is not tensor:
        tensor.copy_(in_order)
