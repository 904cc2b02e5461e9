"""The values that the API hands to its caller."""

from __future__ import annotations

import contextlib
import functools
import itertools
import math
import weakref
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import cast

import numpy as np
from numpy.typing import NDArray

from swarmfill import shortage
from swarmfill.group.events import IN_ORDER, STRIPED_BYTES, Contribute, Reduction, Stepped
from swarmfill.net.frames import allocate
from swarmfill.transfer import Source
from swarmfill.updates import quantized
from swarmfill.updates.gradients import in_pieces

SKIPPED = object()
"""What the library's own `apply` returns if an update has contributors, and still steps nothing."""

IDLE_MARK = b"\xba\x7c\x1d\x1e\x9d\xf5\xc8\x03"
"""Ends the note of a member that did not ask its sampler for a batch. No `apply` sees it."""


class Means:
    """Reuses memory for large means, unless the program still has a view of the last one.

    Fresh pages can cost several times as much as the division. A gradient's memory is idle from
    the decision of its step until the next `commit`, so a member needs no other.
    """

    def __init__(self) -> None:
        self._memory = memoryview(b"")
        self._last: Callable[[], object] = type(None)
        self._gradient: Contribute | None = None

    @contextlib.contextmanager
    def after(self, gradient: Contribute | None) -> Iterator[None]:
        """Lets the means of later steps reuse the memory of `gradient`, within the block."""
        self._gradient = gradient
        try:
            yield
        finally:
            self.clear()

    def clear(self) -> None:
        self._memory, self._gradient = memoryview(b""), None

    def take(self, size_bytes: int, step: int = 0) -> NDArray[np.float32]:
        if size_bytes < STRIPED_BYTES:
            return shortage.patiently(lambda: np.empty(size_bytes // 4, np.float32))
        if (given := self._gradient) and given.step < step and len(given.payload) == size_bytes:
            self._memory, self._last = cast(memoryview, given.payload), type(None)
            self._gradient = None
        elif len(self._memory) != size_bytes or self._last() is not None:
            self._memory = allocate(size_bytes)
        mean = np.frombuffer(self._memory, np.float32)
        self._last = weakref.ref(mean)  # Each view of it keeps it alive.
        return mean


def _lowered(total: bytes, reduction: Reduction, lift: int) -> bytes:
    if reduction == "mean":
        return np.ldexp(np.frombuffer(total, np.float32), -lift).tobytes()
    return quantized.scaled(total, reduction, -lift)


@dataclass(frozen=True)
class Update:
    """What the group agreed on for one step. It is the same on every worker."""

    step: int
    """The state's step once this update has been applied."""
    contributors: tuple[str, ...]
    weight: float
    """The sum of the contributors' weights."""
    payload: bytes | memoryview
    sizes: tuple[int, ...] = ()
    ranks: tuple[int, ...] = ()
    """The contributors' ranks while they computed their gradients, in the same order."""
    size: int = 0
    """How many members had a rank while the gradients were computed."""
    nonfinite: tuple[str, ...] = ()
    """The members whose gradients were left out for not being finite."""
    nonfinite_ranks: tuple[int, ...] = ()
    scope: tuple[str, ...] = ()
    """The parts to advance, in the order of their declaration.

    The common state is always advanced too.
    """
    partial: bool = False
    """Some parts are not in `scope`: a join is still writing them, so they must be left alone."""
    declared: tuple[str, ...] = ()
    """The members in `nonfinite` that reported it themselves, with `commit(None)`."""
    notes: Mapping[int, bytes] = field(default_factory=dict)
    """The `note` that each member gave to `commit`, by rank."""
    absent: Mapping[str, int] = field(default_factory=dict)
    """The rank of each member that gave nothing."""
    departed: tuple[str, ...] = ()
    """The members that had a rank for this step, and have since left, died or been dropped."""
    reduction: Reduction = "mean"
    _means: Means = field(default_factory=Means, repr=False, compare=False)
    farewells: Mapping[str, int] = field(default_factory=dict, repr=False)
    """For the `Sampler`: the parting report of each member in `departed` that was not killed."""
    arrived: tuple[str, ...] = field(default=(), repr=False)
    """For the `Sampler`: the members that get their ranks with this step."""
    length: int = 0
    """The bytes in each of this step's gradients, even if none was used. 0 for a gather."""

    _lifted: tuple[bytes, float] | None = field(default=None, repr=False, compare=False)
    """The sum and the weight times a power of two, if the weights are too small for `payload`."""
    idle_ranks: frozenset[int] = field(default=frozenset(), repr=False)
    """For the `Sampler`: the ranks in `declared` that never asked for their batches."""

    @classmethod
    def of(cls, stepped: Stepped, scope: tuple[str, ...], partial: bool, means: Means) -> Update:
        payload, lifted = stepped.payload, None
        if not stepped.contributors:
            payload = shortage.patiently(lambda: bytes(stepped.length))
        if stepped.lift:
            lifted = payload, math.ldexp(stepped.weight, stepped.lift)
            with np.errstate(under="ignore"):
                payload = _lowered(payload, stepped.reduction, stepped.lift)
        notes, silent = dict(stepped.notes), stepped.nonfinite.values()
        idle = frozenset(rank for rank in silent if notes.get(rank, b"").endswith(IDLE_MARK))
        for rank in idle:
            notes[rank] = notes[rank].removesuffix(IDLE_MARK)
            if not notes[rank]:
                del notes[rank]
        return cls(
            stepped.step,
            stepped.contributors,
            stepped.weight,
            payload,
            stepped.sizes,
            stepped.ranks,
            stepped.size,
            tuple(stepped.nonfinite),
            tuple(stepped.nonfinite.values()),
            scope,
            partial,
            stepped.declared,
            notes,
            stepped.absent,
            stepped.departed,
            stepped.reduction,
            means,
            {name: said for name, said in stepped.farewells.items() if said >= IN_ORDER},
            stepped.arrived,
            stepped.length,
            lifted,
            idle,
        )

    @functools.cached_property
    def mean(self) -> NDArray[np.float32]:
        """The weighted mean of the gradients, flat, and zeros if there is no contributor.

        Division is exact to the bit on any machine.
        """
        if self.sizes:
            raise TypeError("This run gathers its contributions: read `update.contributions`.")
        payload, divisor = self._lifted or (self.payload, self.weight)
        if self.reduction not in ("mean", "gather"):
            return quantized.decode(payload, self.reduction) / np.float32(divisor or 1)
        total, weight = np.frombuffer(payload, np.float32), np.float32(divisor or 1)
        mean = self._means.take(len(payload), self.step)
        in_pieces(lambda at: np.divide(total[at], weight, out=mean[at]), len(total), total.itemsize)
        return mean

    @property
    def contributions(self) -> list[memoryview]:
        """Each contributor's bytes, in the order of `contributors`."""
        if self.contributors and not self.sizes:
            raise TypeError("This run averages its gradients: read `update.mean`.")
        edges = itertools.accumulate(self.sizes, initial=0)
        return [memoryview(self.payload)[start:end] for start, end in itertools.pairwise(edges)]

    parts = contributions
    """The name that `contributions` had in earlier releases."""


@dataclass(frozen=True)
class Commit:
    """What became of a gradient."""

    step: int
    """The worker's step now."""
    used: bool | None
    """Whether the gradient was part of the update.

    None if that is unknown: the gradient was sent, but the worker then reloaded past that step, or
    stopped waiting after a notice of preemption.
    """
    contributors: tuple[str, ...]
    """The contributors to the update that the gradient was meant for.

    Empty if the worker never saw that update.
    """
    reloaded: bool
    """The state was pulled again, so some steps were never given to `apply`."""


@dataclass(frozen=True)
class JoinReport:
    """How a join went. Times count from the call; sizes are uncompressed but for `wire_bytes`."""

    snapshot_step: int
    commit_step: int
    retries: int
    state_bytes: int
    wasted_bytes: int
    wire_bytes: int
    bytes_by_source: Mapping[str, int]
    sources: Mapping[str, Source]
    transfer_s: float
    join_s: float
    phases: Mapping[str, float]
    """When each phase ended: pin, pull, replay, verify, admit, and confirm.

    After an early pull they count from its start. It then also has: checked, when the copy was
    complete; called, when the program joined; and move, when the copy had become its state.
    """
    parts: int = 1
    """How many parts a rolling join pulled. 1 if the whole state was pulled at one step."""
    fallback: str = ""
    """Why a state that has parts had to be pulled whole.

    Empty after a rolling join, or if the state was too small to gain from one.
    """


@dataclass(frozen=True)
class Statistics:
    max_pause_s: float
    """The longest that serving one join has blocked the training thread."""
    reloads: int
    """How often the state was pulled again since the join."""
