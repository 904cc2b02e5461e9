"""Hands out samples so that each is trained on once an epoch, whoever comes and goes."""

from __future__ import annotations

import copy
import logging
import operator
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from swarmfill.errors import ConfigError
from swarmfill.worker.results import Update

log = logging.getLogger(__name__)

MAX_ATTEMPTS = 3
"""A share whose gradient was not finite this often, on more than one worker, is itself at fault."""
_FEISTEL_ROUNDS = 6


class Sampler:
    """Put `state` in the replicated state, and call `advance` in `apply`.

    The batches of all epochs are numbered, and a share is the `inner_steps` batches that one worker
    trains on for one step of the group. A share that was not used is handed out again.
    """

    def __init__(
        self,
        length: int,
        batch_size: int = 1,
        *,
        epochs: int | None = 1,
        shuffle: bool = True,
        seed: int = 0,
        inner_steps: int = 1,
    ) -> None:
        self.length = _whole("length", length)
        self.state: dict[str, Any] = {
            "length": self.length,
            "batch_size": _whole("batch_size", batch_size),
            "epochs": None if epochs is None else _whole("epochs", epochs),
            "seed": _whole("seed", seed, least=0) if shuffle else None,
            "inner_steps": _whole("inner_steps", inner_steps),
            "steps": 0,
            "next_share": 0,
            "returned": {},  # Each share that is due again, and on whom it was not finite.
            "skipped": 0,
        }
        """Plain values only. A join or a restore loads it in place, settings included."""

    def batch(self, rank: int, size: int, inner_step: int = 0) -> list[int]:
        """The indices to train on in the coming step. Empty if others have all that is left."""
        self._require_length(self.state)
        if not 0 <= rank < size:
            raise ValueError(f"There is no rank {rank} among {size} workers.")
        if not 0 <= inner_step < self.state["inner_steps"]:
            raise ValueError(f"A step has {self.state['inner_steps']} batches, not {inner_step}.")
        share = self._deal(size)[rank]
        return self._indices(share * self.state["inner_steps"] + inner_step)

    def advance(self, update: Update) -> None:
        """Call it once for each update, in `apply`."""
        self._require_length(self.state)
        failed = dict(zip(update.nonfinite_ranks, update.nonfinite, strict=True))
        self._advance(update.size, set(update.ranks), failed)

    def forecast(self, rank: int, size: int, inner_step: int = 0) -> Iterator[list[int]]:
        """For prefetching: this batch and the next ones, if nobody comes, goes or misses a step."""
        return copy.deepcopy(self)._play(rank, size, inner_step)

    @property
    def done(self) -> bool:
        """Every epoch is complete."""
        return not self._exists(self._first_open())

    @property
    def epoch(self) -> int:
        """How many epochs are complete."""
        if self.done:
            return int(self.state["epochs"])
        return int(self._first_open() * self.state["inner_steps"] // self._epoch_batches())

    @property
    def skipped(self) -> int:
        """How many samples were given up because their gradient was never finite."""
        return int(self.state["skipped"])

    def state_dict(self) -> dict[str, Any]:
        return copy.deepcopy(self.state)

    def load_state_dict(self, state_dict: Mapping[str, Any]) -> None:
        self._require_length(state_dict)
        self.state.update(copy.deepcopy(state_dict))

    def _deal(self, size: int) -> list[int]:
        """Each rank's share. The deal turns, or a slow rank would get its own back for ever."""
        shares = list(self.state["returned"])[:size]
        fresh = self.state["next_share"]
        shares += range(fresh, fresh + size - len(shares))
        turn = self.state["steps"] % size
        return shares[turn:] + shares[:turn]

    def _advance(self, size: int, used: set[int], failed: Mapping[int, str]) -> None:
        state = self.state
        returned = dict(state["returned"])
        for rank, share in enumerate(self._deal(size)):
            if not self._exists(share):
                continue
            state["next_share"] = max(state["next_share"], share + 1)
            failures = [*returned.pop(share, ()), *([failed[rank]] if rank in failed else ())]
            if rank in used:
                continue
            if len(failures) >= MAX_ATTEMPTS and len(set(failures)) >= min(size, 2):
                self._skip(share, failures)
            else:
                # Repeats on one broken worker prove nothing more, and must not grow the state.
                returned[share] = failures[-MAX_ATTEMPTS:]
        state["returned"] = dict(sorted(returned.items()))
        state["steps"] += 1

    def _skip(self, share: int, failures: list[str]) -> None:
        count = self.state["inner_steps"]
        batches = range(share * count, (share + 1) * count)
        indices = [index for batch in batches for index in self._indices(batch)]
        self.state["skipped"] += len(indices)
        log.warning(
            "Skipped %d samples, whose gradient was not finite on %s: %s",
            len(indices),
            ", then ".join(failures),
            indices,
        )

    def _play(self, rank: int, size: int, inner_step: int) -> Iterator[list[int]]:
        while indices := self.batch(rank, size, inner_step):
            yield indices
            inner_step = (inner_step + 1) % self.state["inner_steps"]
            if not inner_step:
                self._advance(size, set(range(size)), {})

    def _indices(self, batch: int) -> list[int]:
        epoch, number = divmod(batch, self._epoch_batches())
        if self.state["epochs"] is not None and epoch >= self.state["epochs"]:
            return []
        start = number * self.state["batch_size"]
        stop = min(start + self.state["batch_size"], self.length)
        places = np.arange(start, stop, dtype=np.uint64)
        if self.state["seed"] is not None:
            places = _permute(places, self.length, f"{self.state['seed']} {epoch}")
        indices: list[int] = places.tolist()
        return indices

    def _first_open(self) -> int:
        return int(min(self.state["returned"], default=self.state["next_share"]))

    def _exists(self, share: int) -> bool:
        epochs = self.state["epochs"]
        return epochs is None or share * self.state["inner_steps"] < epochs * self._epoch_batches()

    def _epoch_batches(self) -> int:
        return int(-(-self.length // self.state["batch_size"]))

    def _require_length(self, state: Mapping[str, Any]) -> None:
        if state["length"] != self.length:
            raise ConfigError(
                f"This worker's data set has {self.length:,} samples, and the run's has "
                f"{state['length']:,}. No sample was taken. Give every worker the same data set."
            )


def _whole(name: str, value: int, least: int = 1) -> int:
    if not (hasattr(value, "__index__") and least <= value < 1 << 63):
        raise ConfigError(f"{name} must be a whole number from {least} to 2**63 - 1, not {value!r}")
    return operator.index(value)


def _permute(places: NDArray[np.uint64], length: int, key: str) -> NDArray[np.uint64]:
    """Where a shuffle of `range(length)` puts these places: a Feistel network, with cycle walking.

    It needs no table, and unlike numpy's generators it is the same in every version of numpy.
    """
    half_bits = max(((length - 1).bit_length() + 1) // 2, 2)
    half, mask = np.uint64(half_bits), np.uint64((1 << half_bits) - 1)
    keys = [np.uint64(xxhash.xxh64_intdigest(key.encode(), n)) for n in range(_FEISTEL_ROUNDS)]
    outside = np.ones(len(places), np.bool_)
    while outside.any():
        left, right = places[outside] >> half, places[outside] & mask
        for each in keys:
            left, right = right, left ^ (_mix(right + each) & mask)
        places[outside] = left << half | right
        outside = places >= np.uint64(length)
    return places


def _mix(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """SplitMix64's finalizer."""
    values = (values ^ values >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ values >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return values ^ values >> np.uint64(31)
