"""The trained parameters laid end to end, and cut into parts of equal length."""

from __future__ import annotations

import bisect
import contextlib
import itertools
import random
from collections.abc import Callable, Iterable, Iterator, Sequence

import torch

from swarmfill.data.parts import edges
from swarmfill.outer.passes import Passes
from swarmfill.state.arrivals import Mirror
from swarmfill.torch.memory import HostViews, array_of, copy_values, takes_natively
from swarmfill.torch.schemes.dither import MORE_BITS, dithered
from swarmfill.torch.state.sharding import first_value, local, speaks_for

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
            rows, first = local(grad.to_dense() if grad.is_sparse else grad), first_value(param)
            with _flat(rows) as values:
                values[max(start - begins - first, 0) : max(end - begins - first, 0)] = 0
            if grad.is_sparse:
                param.grad = rows.to_sparse(grad.sparse_dim())
        begins += param.numel()


class Live:
    """Reads and writes the model's parts in logical order, whatever their memory format.

    Of sharded parameters, it reads and writes only the rows of this `rank`.
    """

    def __init__(
        self,
        params: Iterable[torch.Tensor],
        parts: int,
        copies: Copies = lambda _: (),
        rank: int = 0,
    ) -> None:
        self._params, self._copies = list(params), copies
        self._firsts = list(map(first_value, self._params))
        self._reads = all(speaks_for(param, rank) for param in self._params)
        self._starts = list(itertools.accumulate(map(torch.numel, self._params), initial=0))
        self._edges = edges(self._starts[-1], parts)
        self.ranges = list(itertools.pairwise(self._edges))
        self.lengths = [end - start for start, end in self.ranges]
        self._dice = random.Random(0)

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
        for _, param, own, flat in self._pieces(part) if self._reads else ():
            copy_values(out[flat], param.reshape(-1)[own])

    def read_changed(self, part: int, out: torch.Tensor) -> bool:
        """Copies only the changed pieces, since `out` may be more precise. True if there were
        any.
        """
        changed = False
        for _, param, own, flat in self._pieces(part) if self._reads else ():
            if not torch.equal(out[flat].to(param), values := param.reshape(-1)[own]):
                out[flat], changed = values, True
        return changed

    def write(self, part: int, values: torch.Tensor) -> None:
        for param, rows, own, flat in self._pieces(part):
            for each in self._copies(param):
                with _flat(each) as copy:
                    before, after = (
                        t.to(copy.device) for t in (rows.reshape(-1)[own], values[flat])
                    )
                    copy[own].sub_(before).add_(after)
            with _flat(rows) as weights:
                copy_values(weights[own], values[flat])

    def mirrors(self, part: int, dtype: torch.dtype) -> list[Mirror]:
        """The part's memory, for a caller that will write it from values of that type.

        There are none unless all of it can be written so.
        """
        pieces = [(rows, own, flat) for _, rows, own, flat in self._pieces(part)]
        if not all(takes_natively(rows, dtype) for rows, *_ in pieces):
            return []
        targets = [rows.view(-1)[own] for rows, own, _ in pieces]
        torch.autograd.graph.increment_version(targets)
        starts = (flat.start * dtype.itemsize for *_, flat in pieces)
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
        for param, rows, own, flat in self._pieces(part):
            for each in (rows, *self._copies(param)):
                with _flat(each) as weights:
                    _add(weights[own], values[flat].to(weights.device), turn)

    def _places(self, part: int) -> range:
        """The indices of the parameters that overlap the part."""
        start, end = self.ranges[part]
        return range(bisect.bisect(self._starts, start) - 1, bisect.bisect_left(self._starts, end))

    def _pieces(self, part: int) -> Iterator[tuple[torch.Tensor, torch.Tensor, slice, slice]]:
        """Each parameter in the part, its rows, and the shared range as each counts it."""
        start, end = self.ranges[part]
        for at in self._places(part):
            rows, begins = local(self._params[at]), self._starts[at] + self._firsts[at]
            low, high = max(start, begins), min(end, begins + rows.numel())
            if low < high:
                own, flat = slice(low - begins, high - begins), slice(low - start, high - start)
                yield self._params[at], rows, own, flat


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
