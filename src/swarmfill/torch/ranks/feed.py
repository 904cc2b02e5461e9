"""Divides each of the worker's batches among its ranks, which load their own samples."""

from __future__ import annotations

import copy
import logging
import threading
from typing import Any

import msgspec

from swarmfill.data import ledger
from swarmfill.data.leases import Lease
from swarmfill.data.outages import Usual
from swarmfill.data.sampler import Sampler
from swarmfill.errors import ConfigError
from swarmfill.torch.data.loader import Loader, Seen, Unreadable
from swarmfill.torch.ranks.node import Node

log = logging.getLogger(__name__)

_Sent = tuple[dict[str, Any], Lease | None, int, dict[str, Usual]]


class Feed:
    """The samplers of the other ranks mirror rank 0's."""

    def __init__(self, node: Node, sampler: Sampler | None) -> None:
        self._node, self._sampler = node, sampler
        # A thread may advance rank 0's at any moment, so it too loads from a mirror.
        self._mirror = copy.deepcopy(sampler) if node.leads else sampler
        self._sent = b""
        self._take, self._load = node.order(self._take_state), node.task(self._load_own)
        self.loader: Loader
        self.batch: Any = None
        """This rank's samples of the last batch that was loaded."""
        self.is_short = False
        """On rank 0: it had fewer samples than pieces, so every rank has them all."""
        self._seen = Seen()
        self._warned = False

    @property
    def repeats(self) -> int:
        """On rank 0: how many ranks have each sample."""
        return self._node.size // (1 if self.is_short else self._node.share.among)

    def new_loader(self, dataset: Any, options: dict[str, Any]) -> Loader:
        assert self._mirror
        state, among = self._mirror.state, self._node.share.among
        sizes = [size for _, size in state["ramp"]] or [state["batch_size"]]
        if (size := min(sizes)) < among:
            raise ConfigError(
                f"A batch of {size} cannot be divided among {among} ranks. The sampler's "
                "batch_size is a whole worker's."
            )
        size = max(sizes, key=lambda each: each % among)
        if size % among and self._node.leads and not self._warned:
            self._warned = True
            log.warning(
                "A batch of %d does not divide evenly among %d ranks, and DDP and FSDP2 weigh the "
                "ranks equally. Unless the loop scales its loss for that, some samples count for "
                "more than others.",
                *(size, among),
            )
        return Loader(self._mirror, dataset, options, *self._node.share, seen=self._seen)

    def show_live(self) -> None:
        """On rank 0, as a call begins."""
        if self._sampler:
            self._sampler.shown = None

    def show_mirror(self) -> None:
        """On rank 0, as it ends. The loop must take the branches that the other ranks take."""
        if self._sampler and self._mirror:
            self._sampler.shown = threading.get_ident(), self._mirror

    def hand_out(self) -> None:
        if sampler := self._sampler:
            # One call copies it all, so no other thread runs in between.
            state = sampler.state | ledger.none()
            packed = msgspec.msgpack.encode(
                [state, sampler.lease, sampler.in_hand, sampler.usual_reads]
            )
            if packed != self._sent:
                self._take(packed)
                self._sent = packed

    def load(self, rank: int, size: int, inner_step: int) -> Unreadable | None:
        """On rank 0, in the place of a `Loader`. If any rank's samples fail, the batch does."""
        assert self._mirror and self._sampler
        self.hand_out()
        short = len(self._mirror.batch(rank, size, inner_step)) < self._node.share.among
        failures = [each for each in self._load(rank, size, inner_step) if each is not None]
        self._sampler.usual_reads = self._mirror.usual_reads
        if failures:
            return Unreadable(sorted({sample for each in failures for sample in each}))
        self.is_short = short
        return None

    def _take_state(self, packed: bytes) -> None:
        assert self._mirror
        state, lease, self._mirror.in_hand, usual = msgspec.msgpack.decode(packed, type=_Sent)
        self._mirror.state.update(state)
        self._mirror.lease, self._mirror.usual_reads = lease, usual

    def _load_own(self, rank: int, size: int, inner_step: int) -> list[int] | None:
        self.batch = self.loader.load(rank, size, inner_step)
        return self.batch.samples if isinstance(self.batch, Unreadable) else None
