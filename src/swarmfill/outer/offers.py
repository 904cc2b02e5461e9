"""Turns the trainer's copies of parts into offers, each with its entry in the header."""

from __future__ import annotations

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

import numpy as np

from swarmfill.outer import buffers
from swarmfill.outer.excuses import Excuse
from swarmfill.outer.header import Entry
from swarmfill.outer.judging import would_defer
from swarmfill.outer.passes import Rows
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.screening import Claim, History, Offered
from swarmfill.outer.state import OuterState
from swarmfill.outer.weighing import weight_of_offer

T = TypeVar("T")
"""A tensor."""

_MOST_ROUNDS_EXCUSED = 8
"""An offer may be larger for having more steps, up to those of so many rounds. A sound one grows
with about their root, so a longer absence would only make room for a wild one."""


class Work(NamedTuple):
    """The steps that a part has been through and has yet to offer."""

    steps: int = 0
    weight: float = 0.0
    moves: int = 0
    """Those of the steps that had a gradient."""
    excuse: Excuse = Excuse()
    tokens: float = 0.0
    """The `weight`, less what had counted under other parts."""

    def plus(self, other: Work) -> Work:
        sums = self.steps + other.steps, self.weight + other.weight, self.moves + other.moves
        return Work(*sums, self.excuse.plus(other.excuse), self.tokens + other.tokens)


class Copy(NamedTuple, Generic[T]):
    """A copy of one part's live weights."""

    values: T
    spare: T
    """Their memory, as float32."""


@dataclass
class Offer(Generic[T]):
    sync: int
    rows: Rows
    size: float
    """The norm of its scales. It is infinite if the offer could spoil the group's weights."""
    still: int
    """See `Entry.still`."""
    base: T | None
    """On a device, the weights that it stands for. On the host they follow from the rows."""
    shift: T | None = None
    """Once the offer has counted, what to add to the live weights. It takes `base`'s memory."""


@dataclass
class Staged(Generic[T]):
    """A copy of one part's live weights, which waits for its sync."""

    copy: Copy[T] | None
    """None once its offer has been made."""
    work: Work
    reached: int
    """How many batches of the lease the trainer had been through."""
    moves: buffers.Values
    """How far the buffers in this sync's window have moved."""
    offer: Offer[T] | None = None
    clipped_to: float = 0.0
    is_hasty: bool | None = None
    """Whether the screening is expected to defer its offer. That is decided once, since an offer
    that is withdrawn has its sum made again."""

    @property
    def encoded(self) -> bool:
        return self.copy is None

    @property
    def spoiled(self) -> bool:
        """Whether the offer has turned out not to be finite."""
        return bool(self.offer and not math.isfinite(self.offer.size))


class Offers(Generic[T]):
    """Makes one worker's offers, on one thread at a time."""

    def __init__(
        self,
        name: str,
        synced: OuterState,
        quantize: Callable[[int, Copy[T]], Offer[T] | None],
        schedule: Schedule,
        history: History,
    ) -> None:
        self._name, self._synced, self._quantize = name, synced, quantize
        self._schedule, self._history, self._dealt = schedule, history, synced.dealer is not None
        self.are_plain = True
        """No offer has been clipped, muted, discounted or held back since this was last set."""

    def forecast(self, sync: int, staged: Staged[T]) -> tuple[Rows | None, float]:
        """The rows and weight that `make` will give if the offers stay plain."""
        offer, synced = self.encode(sync, staged), self._synced
        if not (offer and self.are_plain) or staged.spoiled or self._is_hasty(staged, offer):
            return None, 0.0
        buffers.write_rows(synced.buffer_rows(offer.rows, sync), staged.moves, synced.bits)
        return offer.rows, self._weight(staged.work)

    def make(self, sync: int, staged: Staged[T] | None, is_last: bool) -> tuple[Entry, Rows | None]:
        """Returns the header's entry for that sync, and the rows to send for it, if any.

        If it `is_last`, the trainer rests or drains, so no further step can join the offer.
        """
        part, memory = self._schedule.part(sync), self._synced.memory
        offer = self.encode(sync, staged) if staged else None
        if not (staged and offer) or staged.spoiled:
            return Entry(claim=self._history.claim(part, None)), None
        work = staged.work
        offered, excuse = self._offered(offer, work), work.excuse
        claim = self._history.claim(part, offered, excuse.size, excuse.steep)
        held, deferred = memory.holds(self._name, claim.life), memory.defers(self._name, claim.life)
        self.are_plain &= not (held or deferred)
        deferred = deferred or (not is_last and self._is_hasty(staged, offer))
        if offer.size and (deferred or (held and self._dealt)):
            return Entry(claim=claim), None  # With the rows, each sum would have to be made twice.
        claim = self._finish_rows(staged, offer, claim._replace(sent=True), held)
        self.are_plain &= (discount := memory.discount(self._name, claim.life)) == 1
        weight = self._weight(work) * discount
        return Entry(weight, staged.reached, offer.still, claim, tokens=work.tokens), offer.rows

    def owed(self, work: Work) -> float:
        """See `Entry.owed`."""
        is_held = self._synced.memory.holds(self._name, self._history.life)
        return self._weight(work) if work.moves and not is_held else 0.0

    def encode(self, sync: int, staged: Staged[T]) -> Offer[T] | None:
        """An offer is made once, and sent until its sync has happened.

        None while any part is damaged, since the model may have been trained with that.
        """
        if staged.copy:
            staged.offer, staged.copy = self._quantize(sync, staged.copy), None
        return None if self._synced.seals.damaged else staged.offer

    def _offered(self, offer: Offer[T], work: Work) -> Offered:
        steps = min(work.moves, _MOST_ROUNDS_EXCUSED * self._schedule.inner_steps)
        return Offered(offer.size, steps)

    def _is_hasty(self, staged: Staged[T], offer: Offer[T]) -> bool:
        if staged.is_hasty is None:
            part, offered = self._schedule.part(offer.sync), self._offered(offer, staged.work)
            claim = self._history.claim(part, None, staged.work.excuse.size)
            claim = claim._replace(offer=offered, largest=max(claim.largest, offered), sent=True)
            staged.is_hasty = would_defer(self._synced.memory, part, self._name, claim, self._dealt)
        return staged.is_hasty

    def _finish_rows(self, staged: Staged[T], offer: Offer[T], claim: Claim, held: bool) -> Claim:
        """Clips the offer if it must be, and adds the buffers' moves unless those must stay out."""
        synced, name = self._synced, self._name
        limit = synced.memory.limit(name, claim.life, self._schedule.part(offer.sync))
        if 0 < limit < (staged.clipped_to or offer.size):
            synced.clip(offer.rows, limit)
            staged.clipped_to = limit
        muted = held or name in buffers.outliers(synced.buffers, synced.windows.at(offer.sync))
        self.are_plain &= not (muted or staged.clipped_to)
        moves = np.zeros_like(staged.moves) if muted else staged.moves
        buffers.write_rows(synced.buffer_rows(offer.rows, offer.sync), moves, synced.bits)
        largest = float(np.abs(staged.moves).max(initial=0))
        return claim._replace(buffers=largest, muted=muted, clipped_to=staged.clipped_to)

    def _weight(self, work: Work) -> float:
        return weight_of_offer(work.weight, work.steps, self._schedule.inner_steps, self._dealt)
