"""Streaming DiLoCo's replicated state, and the `apply` that every worker runs on it.

It needs no model: all that `apply` reads is in the update or in the state that the group publishes.
"""

from __future__ import annotations

import logging
import threading
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np

from swarmfill.data.lending import staying
from swarmfill.errors import ProtocolError
from swarmfill.outer import buffers, last_word
from swarmfill.outer.dealer import Dealer
from swarmfill.outer.header import Header
from swarmfill.outer.momentum import for_group
from swarmfill.outer.notes import notes_of
from swarmfill.outer.outcome import Outcome
from swarmfill.outer.passes import (
    SCALE_BYTES,
    Own,
    Passes,
    Rows,
    Step,
    Values,
    blocks_in,
    row_bytes,
)
from swarmfill.outer.verdict import Memory, Verdict, announce, ceiling, judge
from swarmfill.roots import Seals
from swarmfill.state import pages
from swarmfill.updates.results import Update

log = logging.getLogger(__name__)

_STORED_AS: dict[str, np.dtype[Any]] = {
    "bfloat16": np.dtype(np.uint16),
    "float32": np.dtype(np.float32),
}


class OuterState:
    """A part is one array of two rows: the synced weights, and their momentum.

    `precision` is "bfloat16" or "float32". It is None if a subclass keeps the parts on a device.
    """

    def __init__(
        self, lengths: Sequence[int], precision: str | None, bits: int, dealer: Dealer | None = None
    ) -> None:
        self.names = [f"synced.{part}" for part in range(len(lengths))]
        self.arrays = [_zeros(length, _STORED_AS[precision]) for length in lengths if precision]
        self.bits, self.dealer = bits, dealer
        self._part_rows = blocks_in(max(lengths))
        self.buffers: dict[str, Any] = {}
        """The group's values of the model's buffers, as the module of that name keeps them."""
        self.carry_buffers(0)
        self.syncs = 0
        """How many have been applied."""
        self.outer: dict[str, float] = {}
        """The `outer_rate` and `outer_momentum` that the run was given, if any."""
        self.memory = Memory.of(len(lengths))
        """What the verdicts on the offers' sizes go by."""
        self.padding: list[list[slice]] = [[] for _ in lengths]
        """Each part's pieces of the embeddings' rows for padding, in the founder's model."""
        self.lock = threading.RLock()
        """Held while a part changes."""
        self.seals = Seals(fused=True, own=self.names)
        self._passes = Passes()
        self._spoiled: set[str] = set()

    def carry_buffers(self, values: int) -> None:
        """Each offer ends with the rows of a window of them."""
        self.windows = buffers.Windows(values, len(self.names))

    @property
    def rows(self) -> int:
        """Of every offer, since the group's gradients have one length."""
        return self._part_rows + self.windows.rows

    def buffer_rows(self, rows: Rows, sync: int) -> Rows:
        window = self.windows.at(sync)
        return rows[self._part_rows :][: window.stop - window.start]

    def clip(self, rows: Rows, limit: float) -> None:
        """Lowers an offer's largest scales, so that their norm is at most `limit`."""
        scales = rows[: self._part_rows, :SCALE_BYTES].view(np.uint16)[:, 0]
        most = np.float32(ceiling((scales.astype(np.uint32) << 16).view(np.float32), limit))
        np.minimum(scales, np.uint16(most.view(np.uint32) >> 16), out=scales)

    @property
    def update_bytes(self) -> int:
        return self.rows * row_bytes(self.bits)

    def touches(self, update: Update) -> list[str]:
        """The parts that `apply` may write."""
        headers = notes_of(last_word.heard(update)[0], Header)
        due = any(header.due for header in headers.values())
        return [self.names[self.syncs % len(self.names)]] if due else []

    def apply(self, update: Update, in_scope: Callable[[str], bool] = lambda _: True) -> Outcome:
        """During a join, a part that is not yet `in_scope` is left alone."""
        update, _ = last_word.heard(update)
        outcome = self._decide(update)
        turn, part = divmod(self.syncs, len(self.names))
        if outcome.sync is not None:
            if outcome.contributors and in_scope(self.names[part]):
                with self.lock:
                    self._step(part, self._step_of(update, outcome, part, turn), outcome)
            if outcome.contributors and self.buffers:
                self._step_buffers(update, outcome)
            self.syncs += 1
        return outcome._replace(finished=bool(self.dealer and self.dealer.deal(update, outcome)))

    def state_dict(self) -> dict[str, Any]:
        padding = [
            [part, each.start, each.stop] for part, own in enumerate(self.padding) for each in own
        ]
        sizes = self.memory.plain()
        own = {"syncs": self.syncs, "outer": dict(self.outer), "sizes": sizes, "padding": padding}
        return own | self.buffers

    def load_state_dict(self, state_dict: Mapping[str, Any]) -> None:
        """A checkpoint of an earlier release may have nothing but `syncs`."""
        self.syncs = state_dict["syncs"]
        self.outer = dict(state_dict.get("outer", {}))
        self.memory = Memory.of(len(self.names), state_dict.get("sizes"))
        self.buffers = {key: each for key, each in state_dict.items() if key == buffers.NOTE}
        if named := buffers.count(self.buffers):
            self.carry_buffers(named)
        if "padding" in state_dict:
            self.padding = [[] for _ in self.names]
            for part, start, stop in state_dict["padding"]:
                self.padding[part].append(slice(start, stop))

    def _decide(self, update: Update) -> Outcome:
        headers = {
            name: header if name in update.contributors else header._replace(weight=0.0)
            for name, header in notes_of(update, Header).items()
        }
        claims = {name: header.claim for name, header in headers.items()}
        if not any(header.due for header in headers.values()):
            return Outcome(None, headers, Verdict(self.memory.heard(claims)))
        part = self.syncs % len(self.names)
        verdict = judge(self.memory, part, claims, update.absent, dealt=bool(self.dealer))
        announce(verdict, f"Sync {self.syncs}")
        self.memory = verdict.memory.among(staying(update))
        if verdict.put_off:
            return Outcome(None, headers, verdict)
        if verdict.void:
            headers = {name: header._replace(weight=0.0) for name, header in headers.items()}
        self._name_spoiled({name for name, header in headers.items() if header.spoiled})
        return Outcome(self.syncs, headers, verdict)

    def _step_of(self, update: Update, outcome: Outcome, part: int, turn: int) -> Step:
        if len(update.payload) != self.update_bytes:
            sizes = f"{len(update.payload)} bytes, and this model's has {self.update_bytes}"
            raise ProtocolError(f"the group's update has {sizes}")
        rate = self.outer.get("outer_rate", 1.0)
        momentum = self.outer.get("outer_momentum", for_group(update.size))
        still = self.padding[part] * all(outcome.headers[n].still for n in outcome.contributors)
        return Step(update.payload, self.bits, update.weight, rate, momentum, turn, still)

    def _step_buffers(self, update: Update, outcome: Outcome) -> None:
        total = np.frombuffer(update.payload, np.uint8).reshape(self.rows, -1)
        mean = buffers.mean_in_rows(self.buffer_rows(total, self.syncs), self.bits, update.weight)
        senders = {name: (h.claim, h.weight) for name, h in outcome.headers.items() if h.weight}
        buffers.advance(self.buffers, self.windows.at(self.syncs), mean, senders)

    def _step(self, part: int, step: Step, outcome: Outcome) -> None:
        """A trainer's state does more here, for its live weights."""
        self._step_array(part, step, None)

    def _step_array(self, part: int, step: Step, own: Own | None) -> bool:
        """False if the part was damaged. The worker then repairs it, and must use nothing of it."""
        name, seals = self.names[part], self.seals
        fused = seals.takes(name)
        sound = fused or seals.check(name)
        read, written = self._passes.step(self.arrays[part], step, own)
        sound = seals.check(name, read) if fused else sound
        seals.wrote(name, written)
        return sound

    def _name_spoiled(self, names: set[str]) -> None:
        """Once for a spell of such syncs."""
        if new := ", ".join(sorted(names - self._spoiled)):
            log.warning("Sync %d left out %s: the training was not finite.", self.syncs, new)
        self._spoiled = names


def _zeros(length: int, dtype: np.dtype[Any]) -> Values:
    return np.frombuffer(pages.zeroed(2 * length * dtype.itemsize), dtype).reshape(2, length)
