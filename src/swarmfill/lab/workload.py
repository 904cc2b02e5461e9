"""What the synthetic trainers train: enough to recompute every gradient, update and state."""

from __future__ import annotations

import functools
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

PERIOD_WORDS = 65_521
"""Gradients repeat with this period. A prime, so that no misplaced piece of one lines up."""
LARGEST_VALUE = 1024
"""Sums of up to 16,384 such whole numbers are exact in float32, in any order."""

STREAMING_PARTS = 100

Flaw = Literal["nan", "length"]
Defect = Literal["apply", "length", "inseparable"]
"""What is wrong with a worker's program: its step, the length of all its gradients, or only its
claim that the parts can be advanced apart."""


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    seed: int
    state_bytes: int
    tensors: int
    update_bytes: int
    streaming: bool = False
    """Each step rewrites the next part. `tensors`, `dense` and `parts` then say nothing."""
    dense: bool = False
    parts: bool = True
    reduction: Literal["mean", "gather"] = "mean"
    state_file: str | None = None
    """A safetensors file to take the state from, in place of drawing it."""

    def draw(self, *labels: object) -> int:
        """A 64-bit number that depends only on the seed and the labels."""
        return xxhash.xxh3_64_intdigest(repr((self.seed, *labels)).encode())

    def generator(self, *labels: object) -> np.random.Generator:
        return np.random.Generator(np.random.SFC64(self.draw(*labels)))


def digest_of(parts: Iterable[bytes | memoryview]) -> str:
    hasher = xxhash.xxh3_128()
    for part in parts:
        hasher.update(part)
    return hasher.hexdigest()


class Gradients:
    """Each gradient is a window on one table of whole numbers, so it costs nothing to make."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._words = -(-workload.update_bytes // 4)

    @functools.cached_property
    def table(self) -> NDArray[np.float32]:
        generator = self._workload.generator("gradients")
        period = generator.integers(-LARGEST_VALUE, LARGEST_VALUE, PERIOD_WORDS)
        return np.resize(period.astype(np.float32), self._words + PERIOD_WORDS)

    def of(self, host: str, step: int) -> NDArray[np.float32]:
        """What `host` computes on the state of `step`."""
        start = self._workload.draw("gradient", host, step) % PERIOD_WORDS
        return self.table[start : start + self._words]

    def spoiled(self, host: str, step: int, flaw: Flaw) -> NDArray[np.float32]:
        """The same with one value that is not a number, or with one value more."""
        gradient = self.of(host, step)
        if flaw == "length":
            return np.append(gradient, np.float32(1))
        gradient = gradient.copy()
        gradient[self._workload.draw("nan", host, step) % len(gradient)] = np.nan
        return gradient

    def update_digest(self, contributors: Sequence[str], step: int) -> str:
        """The digest of the update that leads to `step`, if exactly these hosts contribute."""
        gradients = [self.of(host, step - 1) for host in contributors]
        if self._workload.reduction == "gather":
            return digest_of(gradient.data for gradient in gradients)
        total = np.zeros(min(self._words, PERIOD_WORDS), np.float32)
        for gradient in gradients:
            total += gradient[: len(total)]
        total /= np.float32(max(1, len(gradients)))
        return digest_of(
            total[: self._words - start].data for start in range(0, self._words, len(total))
        )
