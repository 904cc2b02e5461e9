"""The outer state as a trainer holds it: as tensors, with its offers and the shifts that follow.

On the host the native passes do the arithmetic, and on a device the tensor code of `rule`.
"""

from __future__ import annotations

import contextlib
import math
from collections.abc import Callable, Collection, Mapping, Sequence

import numpy as np
import torch

from swarmfill import shortage
from swarmfill.bulk import blocks
from swarmfill.outer import repeating, stillness
from swarmfill.outer.dealer import Dealer
from swarmfill.outer.offers import Copy, Offer
from swarmfill.outer.outcome import Sync
from swarmfill.outer.passes import BLOCK_VALUES, Own, Rows, Step, blocks_in
from swarmfill.outer.state import OuterState
from swarmfill.state.store import Range
from swarmfill.torch import memory
from swarmfill.torch.device import devices
from swarmfill.torch.device.ring import Ring
from swarmfill.torch.schemes.local.checksum import Checksum
from swarmfill.torch.schemes.quantizer import scales
from swarmfill.torch.schemes.streaming import rule
from swarmfill.torch.schemes.streaming.rule import Rule
from swarmfill.transfer.store import HostStore
from swarmfill.updates import gradients

_PIECE_VALUES = 1 << 17
_SPARE_COPIES = 2


class Synced(OuterState):
    """The outer state as tensors. Checkpoints store this class's name, so it must not change."""

    def __init__(
        self,
        lengths: Sequence[int],
        precision: torch.dtype,
        rule: Rule,
        device: torch.device | str = "cpu",
        dealer: Dealer | None = None,
    ) -> None:
        on_host = torch.device(device).type == "cpu"
        name = str(precision).removeprefix("torch.")
        super().__init__(lengths, name if on_host else None, rule.quantizer.bits, dealer)
        self.rule = rule
        if on_host:
            parts = [torch.from_numpy(each).view(precision) for each in self.arrays]
        else:
            parts = [torch.zeros((2, each), dtype=precision, device=device) for each in lengths]
        self.tensors = dict(zip(self.names, parts, strict=True))
        self.device = parts[0].device
        self._devices = devices.among(parts[:1])
        self._longest = max(lengths)
        self.narrow: Sequence[Sequence[tuple[slice, torch.dtype]]] = [()] * len(lengths)
        """By part, the ranges that the model holds less precisely. It gets the weights rounded, so
        offers and shifts are measured from the rounded ones."""
        self.coarse: Sequence[Sequence[tuple[slice, torch.dtype]]] = self.narrow
        """By part, the ranges that the model holds in 16 bits, whatever the precision here."""
        self.trainer: str | None = None
        """This worker's name, while it trains."""
        self.missed: dict[int, torch.Tensor | None] = {}
        """By part, the weights before the syncs that this worker missed, or None if it had no work
        to keep. `lock` guards it too."""
        self.holes: dict[int, list[slice]] = {}
        """By part, the ranges in which those weights may be damaged. Only these start again."""
        self.is_untrained = False
        """The trainer has joined and taken no step, so its live weights hold nothing to keep."""
        self.copied: set[int] = set()
        """The parts that have been copied into the model, and not checked since."""
        self.is_model_damaged = False
        """One of those has failed its check, and the model has not been written anew since."""
        self.is_budgeted = False
        """There was room for its own pages once. A join that has failed since may have taken it."""
        self.dropped: Collection[int] = ()
        """The syncs at which a trainer with no sampler drops its work, if it misses them."""
        self._offers: dict[int, Offer[torch.Tensor]] = {}
        """By sync, this worker's latest."""
        self.take_memory: Callable[[int], memoryview] = gradients.private_memory
        """For an offer's rows. The sync thread gives memory that its sidecar can read."""
        self.syncs_in_step = 1
        self._spares: list[torch.Tensor] = []
        self.ring: Ring | None = None
        """Where copies and shifts lie if they can, so that they reach the model with no copy."""

    def weights(self, part: int) -> torch.Tensor:
        return self.tensors[self.names[part]][0]

    def adopt(self, offered: Mapping[str, memoryview]) -> Collection[str]:
        """Takes an early copy's memory in the place of its own, unless that is on a device."""
        for at, (name, own) in enumerate(zip(self.names, self.arrays, strict=False)):
            self.arrays[at] = array = np.frombuffer(offered[name], own.dtype).reshape(own.shape)
            self.tensors[name].data = torch.from_numpy(array).view(self.tensors[name].dtype)
        return self.names[: len(self.arrays)]

    def room_bytes(self, has_weights: bool) -> int:
        """The host memory that this will still take: `missed`, and its own unwritten pages."""
        is_counted = self.syncs or self.is_budgeted or not self.arrays
        unwritten = 0 if is_counted else 1 if has_weights else 2
        return (1 + unwritten) * sum(self.weights(at).nbytes for at in range(len(self.names)))

    def _on_host(self, part: int, dtype: torch.dtype | None = None) -> torch.Tensor:
        """A copy of the part's weights, in huge pages, which take far less time to map."""
        weights = self.weights(part)
        copy = shortage.patiently(lambda: memory.zeros(weights.shape, dtype or weights.dtype))
        shortage.patiently(lambda: memory.copy_values(copy, weights))
        return copy

    def _add_rounding(self, part: int, to: torch.Tensor, weights: torch.Tensor, sign: int) -> None:
        """Adds or subtracts what the model cannot hold of these weights."""
        for place, dtype in self.narrow[part]:
            pieces = (torch.split(each[place], _PIECE_VALUES) for each in (to, weights))
            for target, exact in zip(*pieces, strict=True):
                target.add_((exact - exact.to(dtype)).to(to.device), alpha=sign)

    def _epsilons(self, part: int) -> torch.Tensor:
        """Of the model's type, for each block that it holds wholly in 16 bits."""
        count = len(self.weights(part)) if self.coarse[part] else 0
        found = shortage.patiently(lambda: np.zeros(blocks_in(count), np.float32))
        start, stop, kind = 0, 0, None
        for place, dtype in self.coarse[part]:
            start = start if (place.start, dtype) == (stop, kind) else place.start
            stop, kind = place.stop, dtype
            last = stop // BLOCK_VALUES if stop < count else None
            found[max(blocks_in(start), place.start // BLOCK_VALUES) : last] = torch.finfo(
                dtype
            ).eps
        return torch.from_numpy(found)

    def _take_spare(self, part: int) -> torch.Tensor:
        """Memory for a copy of the part's live weights, or for their shift."""
        with torch.inference_mode(False):  # Another thread will write it.
            if self.ring and (slot := self.ring.take()) is not None:
                return slot[: len(self.weights(part))]
            with contextlib.suppress(IndexError):
                return self._spares.pop().resize_(len(self.weights(part)))
            terms = [self._longest], torch.float32, self.device
            return shortage.patiently(lambda: memory.zeros(*terms)).resize_(len(self.weights(part)))

    def give_back(self, spare: torch.Tensor) -> None:
        """Returns a buffer for reuse, since fresh pages cost more than a pass over them."""
        is_slot = self.ring and self.ring.number_of(spare) is not None  # It returns by itself.
        if not is_slot and len(self._spares) < _SPARE_COPIES + self.syncs_in_step - 1:
            self._spares.append(spare)

    # The training thread.

    def meet(self) -> None:
        """Finishes the device's work. Call it before handing tensors to the sync thread.

        That thread has a stream of its own, and waits for no other. So each of the two finishes
        its work on a tensor before it lets the other have it.
        """
        for device in self._devices:
            device.meet()
        devices.finish(self._devices)

    def new_copy(self, part: int, dtype: torch.dtype) -> Copy[torch.Tensor]:
        """Where to copy the part's live weights, which `dtype` holds exactly."""
        spare = self._take_spare(part)
        return Copy(
            spare.view(dtype if self.arrays and not self.narrow[part] else spare.dtype)[
                : len(spare)
            ],
            spare,
        )

    def check(self, part: int) -> bool:
        """Whether what has been read of the part so far was sound. If not, a repair follows."""
        with self.lock:
            return self.seals.check(self.names[part])

    def check_next_copied(self) -> bool:
        """An offer takes the same lock, so none is made before the last check has ended."""
        with self.lock:
            if has_any := bool(self.copied):
                self.is_model_damaged |= not self._check_weights(self.copied.pop())
            return has_any

    def _check_weights(self, part: int) -> bool:
        """The model never gets the momentum, which is checked when it is next read."""
        if not (self.arrays and self.seals.takes(self.names[part])):
            return self.check(part)
        content = self.arrays[part].data.cast("B")
        size = min(blocks.block_count(len(content) // 2) * blocks.BLOCK_BYTES, len(content))
        scan = HostStore([content]).scan([Range((0,), 0, size)])
        hashes = b"".join(scan.run(blocks.thread_count(size)) or ())
        return self.seals.check(self.names[part], hashes, prefix=True)

    def is_sound_at_rest(self) -> bool:
        """Checks the parts once the worker has left.

        The program may since have changed its frozen weights, so a small part that was hashed
        together with others is checked only on suspicion.
        """
        parts = [at for at, n in enumerate(self.names) if self.seals.damaged or self.seals.takes(n)]
        return all(map(self.check, parts))

    def take_missed(self, part: int, live: torch.Tensor | None = None) -> torch.Tensor | None:
        """How far the syncs that this worker missed have moved a part. In any `holes`, it is the
        way from the `live` weights to the group's. None if the part turns out to be damaged.

        A trainer misses more of them meanwhile, so this must take far less time than a sync does.
        PyTorch would widen a whole operand into memory that it has yet to map, so it gets pieces.
        """
        with self.lock:
            self.meet()
            moved, before = self._on_host(part, torch.float32), self.missed[part]
            assert before is not None
            pieces = (torch.split(each, _PIECE_VALUES) for each in (moved, before))
            for new, old in zip(*pieces, strict=True):
                new.sub_(old)
            self._add_rounding(part, moved, before, 1)
            for hole in self.holes.get(part, ()):
                assert live is not None
                moved[hole] = self.weights(part)[hole] - live[hole]
            self._add_rounding(part, moved, self.weights(part), -1)
            # Once the model has a part unchecked, any flip in that costs the work of all parts.
            if self.dealer or not (self.trainer and self.seals.can_check(self.names[part])):
                self.copied.add(part)
            elif not self._check_weights(part):
                return None
            del self.missed[part]
            self.holes.pop(part, None)
            return moved

    def take_weights(self, part: int, spare: torch.Tensor | None) -> torch.Tensor:
        """A copy for the live weights to start again from. It holds every sync that was missed.

        It goes into the `spare` copy, since mapping new memory takes longer than filling it.
        """
        with self.lock:
            self.meet()
            self.missed.pop(part, None)
            self.holes.pop(part, None)
            weights = self.weights(part)
            if spare is None:
                spare = shortage.patiently(lambda: torch.empty_like(weights))
            memory.copy_values(copy := spare.resize_as_(weights), weights)
            self.meet()
            return copy

    # The threads that sync.

    def offer(self, sync: int, copy: Copy[torch.Tensor]) -> Offer[torch.Tensor] | None:
        """Makes this sync's offer, which uses up the copy. None if the part is damaged."""
        with self.lock:
            offer = self._offer(sync, copy.values)
        if self.arrays:
            self.give_back(copy.spare)
        return offer

    def _offer(self, sync: int, copy: torch.Tensor) -> Offer[torch.Tensor] | None:
        part = self.part(sync)
        weights, padding = self.weights(part), self.padding[part]
        self._add_rounding(part, copy, weights, 1)
        still = stillness.bits_of(torch.equal(copy[r].float(), weights[r].float()) for r in padding)
        # A model of 16 bits can offer the same block in every round. Its errors must then cancel.
        flipped = bool(self.coarse[part] and (sync // len(self.names)).bit_count() % 2)
        hashes = None
        if self.arrays:
            shape = self.rows, self.rule.quantizer.row_bytes
            rows: Rows = np.ndarray(shape, np.uint8, self.take_memory(math.prod(shape)))
            rows[blocks_in(len(copy)) :] = 0
            live = memory.array_of(copy)
            hashes, size = self._passes.offer(self.arrays[part], live, rows, self.bits, flipped)
        else:
            padding = stillness.still_in_all(padding, [still])
            rows, size = self._offer_on_device(part, copy, padding, flipped)
        self._offers = {at: each for at, each in self._offers.items() if self.syncs <= at != sync}
        if self.seals.check(self.names[part], hashes, prefix=True):
            self._offers[sync] = Offer(sync, rows, size, still, None if self.arrays else copy)
        return self._offers.get(sync)

    def _offer_on_device(
        self, part: int, copy: torch.Tensor, still: list[slice], flipped: bool
    ) -> tuple[Rows, float]:
        """`copy` becomes the weights that the offer stands for."""
        weights = self.weights(part)
        if (rows := self.rule.offer(weights, copy, self.rows, flipped)) is None:
            return np.empty(0, np.uint8), math.inf
        for each in still:
            copy[each] = weights[each]
        if self.coarse[part]:
            rule.keep_unmoved(weights, copy, rows, self._epsilons(part).to(self.device))
        rows = rows.cpu()
        return rows.numpy(), float(scales(rows).double().norm())

    def set_aside(self, offers: Sequence[Offer[torch.Tensor]]) -> bool:
        """Makes the load that follows a missed sync of every part, if the model is sound.

        Each offer gets the shift that it would have had from a sync that moves nothing. Damaged
        blocks start again, since their work could only be measured from the weights that are lost.
        """
        parts = range(len(self.names))
        with self.lock:
            if self.is_untrained or self.is_model_damaged:
                return False
            holes = {part: self._holes_in(part) for part in parts if not self.check(part)}
            lost = [part for part, known in holes.items() if not known]
            if self.copied & {*holes} or len(lost) == len(parts) or self.seals.is_exposed_damaged:
                return False
            self._offers = {}
            for offer in offers:
                offer.shift = None if self.part(offer.sync) in holes else self._undoing(offer)
            self.holes |= {part: self.holes.get(part, []) + new for part, new in holes.items()}
            self.missed |= dict.fromkeys(lost)
            self.missed |= {part: self._on_host(part) for part in parts if part not in self.missed}
            devices.finish(self._devices)
        return True

    def _holes_in(self, part: int) -> list[slice]:
        """The values whose weight or momentum lies in a damaged block. Empty if that is unknown."""
        length, weights = len(self.weights(part)), self.weights(part)
        size = blocks.BLOCK_BYTES // weights.itemsize
        bad = self.seals.bad_blocks(self.names[part]) if self.arrays else ()
        starts = (block * size - row for block in bad for row in (0, length))
        return [slice(max(at, 0), at + size) for at in starts if -size < at < length]

    def _undoing(self, offer: Offer[torch.Tensor]) -> torch.Tensor:
        part = self.part(offer.sync)
        if offer.base is not None:
            return rule.shift(self.weights(part), offer.base)
        shift, spare = self._take_spare(part), shortage.patiently(self.arrays[part].copy)
        still = Step(bytes(self.offer_bytes), self.bits, weight=1, rate=0, momentum=0, turn=0)
        self._passes.step(spare, still, self._own(part, offer, shift))
        return shift

    def _own(self, part: int, offer: Offer[torch.Tensor], shift: torch.Tensor) -> Own:
        still = stillness.still_in_all(self.padding[part], [offer.still])
        return Own(offer.rows, still, shift.numpy(), self._epsilons(part).numpy())

    def _step(self, part: int, step: Step, sync: Sync) -> None:
        """A trainer that keeps its work through a sync must know how far that moved the part."""
        counted, made = self.trainer in sync.counted, self._offers.pop(sync.number, None)
        offer = made if counted else None
        keeps = sync.number not in self.dropped
        if keeps and self.trainer and not counted and part not in self.missed:
            self.missed[part] = None if self.is_untrained else self._on_host(part)
        shift = offer.base if offer else None
        before = self._on_host(part) if offer and self.narrow[part] else None
        if not self.arrays:
            sound = self._step_on_device(part, step, offer)
        elif offer:
            shift = self._take_spare(part)
            sound = self._step_array(part, step, self._own(part, offer, shift))
        else:
            sound = self._step_array(part, step, None)
        if before is not None and shift is not None:
            self._add_rounding(part, shift, before, 1)
            self._add_rounding(part, shift, self.weights(part), -1)
            devices.finish(self._devices)
        if offer and shift is not None:
            holes = [] if sound else self._holes_in(part)
            for hole in holes:  # The repair that follows has them start again.
                shift[hole] = 0
            if sound or holes:
                offer.shift = shift

    def _step_on_device(self, part: int, step: Step, offer: Offer[torch.Tensor] | None) -> bool:
        name, outer = self.names[part], Rule(step.bits, step.rate, step.momentum)
        total = outer.quantizer.rows_of(step.total, self.rows).to(self.device)
        sound, whole = self.seals.check(name), self.tensors[name]

        def take(each: torch.Tensor) -> None:
            outer.apply(each[0], each[1], total, step.weight, step.turn, list(step.still))

        def summed(each: torch.Tensor) -> list[int]:
            take(each)
            return Checksum([each]).numbers()

        if self.seals.must_repeat(name):
            spare = shortage.patiently(lambda: torch.empty_like(whole))
            repeating.confirmed(summed, whole, spare, torch.Tensor.copy_)
        else:
            take(whole)
        self.seals.wrote(name)
        if offer and offer.base is not None:
            rule.shift(whole[0], offer.base)
        devices.finish(self._devices)
        return sound
