"""Tells whether tensors still have the values that they had, without a copy.

A version would miss a write through `.data`, and count one that was undone.
"""

from __future__ import annotations

from collections.abc import Iterable

import torch

from swarmfill.torch.state.sharding import local

_WORD_BYTES = 8


class Checksum:
    """A checksum of this rank's rows. It reads them once in place, and waits for no device."""

    def __init__(self, tensors: Iterable[torch.Tensor]) -> None:
        self._sums = [_sum_of_bits(local(each)) for each in tensors]

    @property
    def values(self) -> set[int]:
        """Each tensor's, but for those of zeros, which tell no model from another."""
        return set(self.numbers()) - {0}

    def numbers(self) -> list[int]:
        """Each tensor's, in one transfer from the device."""
        if not self._sums:
            return []
        return torch.stack([each.to(self._sums[0].device) for each in self._sums]).tolist()

    def matches(self, other: Checksum) -> bool:
        return self.numbers() == other.numbers()


def _sum_of_bits(rows: torch.Tensor) -> torch.Tensor:
    """Whole numbers add up exactly, so the change of one value among billions shows."""
    data = rows.contiguous().as_strided([rows.numel()], [1]).view(torch.uint8)
    if spare := -len(data) % _WORD_BYTES:
        data = torch.cat([data, data.new_zeros(spare)])
    elif data.storage_offset() % _WORD_BYTES:
        data = data.clone()
    return data.view(torch.int64).sum()
