"""Streaming DiLoCo's replicated state, and the `apply` that every worker runs on it.

It needs no model: all that `apply` reads is in the update or in the state that the group publishes.
"""

from __future__ import annotations

import functools
import itertools
import logging
import math
import threading
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import xxhash

from swarmfill.data.lending import staying
from swarmfill.errors import ProtocolError
from swarmfill.net.frames import allocate
from swarmfill.outer import buffers, last_word, repeating, stillness
from swarmfill.outer.counted import Counted
from swarmfill.outer.dealer import Dealer
from swarmfill.outer.header import Header
from swarmfill.outer.judging import judge
from swarmfill.outer.momentum import for_group
from swarmfill.outer.notes import notes_of
from swarmfill.outer.outcome import Outcome, Sync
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
from swarmfill.outer.screening import Memory, announce, ceiling
from swarmfill.roots import Seals
from swarmfill.state import codec, premapping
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
        self.shift = 0
        """The schedule's offset in inner steps. See `Schedule.shift`."""
        self.stopped_at = 0
        """`trained_to`, in a handover and while nobody has a batch. A next run begins there."""
        self.trained_to = 0
        """The last inner step that anybody has trained. It is -1 from an early checkpoint."""
        self.idle_steps = 0
        """The commits made meanwhile, which bring syncs about and are no inner steps."""
        self.tokens = 0.0
        """The weights of all steps, each by the share of the parts that have synced it."""
        self.outer: dict[str, float] = {}
        """The `outer_rate` and `outer_momentum` that the run was given, if any."""
        self.memory = Memory.of(len(lengths))
        """What the screenings on the offers' sizes go by."""
        self.counted = Counted()
        self.padding: list[list[slice]] = [[] for _ in lengths]
        """Each part's pieces of the embeddings' rows for padding, in the founder's model."""
        self.lock = threading.RLock()
        """Held while a part changes."""
        self.seals = Seals(fused=True, own=self.names, own_values=self.digest_of_values)
        self._passes = Passes()
        self._spoiled: set[str] = set()
        self._last_notes: tuple[object, dict[str, Header]] = None, {}

    def carry_buffers(self, values: int) -> None:
        """Sets how many buffer values are synced. Each offer ends with a window of them."""
        self.windows = buffers.Windows(values, len(self.names))

    @property
    def rows(self) -> int:
        """The number of rows in every offer, whichever part it is for."""
        return self._part_rows + self.windows.rows

    def buffer_rows(self, rows: Rows, sync: int) -> Rows:
        window = self.windows.at(sync)
        return rows[self._part_rows :][: window.stop - window.start]

    def clip(self, rows: Rows, limit: float) -> None:
        """Lowers an offer's largest scales, so that their norm is at most `limit`."""
        scales = rows[: self._part_rows, :SCALE_BYTES].view(np.uint16)[:, 0]
        sizes = scales & 0x7FFF  # The sign says which levels the row has.
        most = np.float32(ceiling((sizes.astype(np.uint32) << 16).view(np.float32), limit))
        scales -= sizes - np.minimum(sizes, np.uint16(most.view(np.uint32) >> 16))

    @property
    def offer_bytes(self) -> int:
        return self.rows * row_bytes(self.bits)

    def part(self, sync: int) -> int:
        return sync % len(self.names)

    def touches(self, update: Update) -> list[str]:
        """The parts that `apply` may write."""
        headers = self._headers(last_word.heard(update)[0])
        return [self.names[self.part(self.syncs + at)] for at in range(self._due(headers))]

    def apply(self, update: Update, in_scope: Callable[[str], bool] = lambda _: True) -> Outcome:
        """Takes the syncs that are due in order, and stops at one that must be put off.

        During a join, a part that is not yet `in_scope` is left alone.
        """
        update, _ = last_word.heard(update)
        outcome = self._decide(update)
        self._count_steps(outcome)
        for at, sync in enumerate(outcome.syncs):
            if sync.counted:
                total, part = self._total(update, at), self.part(sync.number)
                if in_scope(self.names[part]):
                    with self.lock:
                        self._step(part, self._step_of(sync, total, update.size), sync)
                if self.buffers:
                    self._step_buffers(sync, total)
                if not self.dealer:
                    self.counted.note(sync.number, sync.counted)
            self.syncs += 1
            self.tokens += math.fsum(each.tokens for each in sync.counted.values()) / len(
                self.names
            )
        finished = bool(self.dealer and self.dealer.deal(update, outcome))
        if finished:
            self.stopped_at = self.trained_to
        has_all = outcome.headers.keys() >= {*staying(update), *update.arrived}
        return outcome._replace(finished=finished, has_all=has_all)

    def state_dict(self) -> dict[str, Any]:
        padded = itertools.compress(itertools.count(), self.padding)
        padding = [[part, each.start, each.stop] for part in padded for each in self.padding[part]]
        sizes = self.memory.plain()
        own = {"syncs": self.syncs, "outer": dict(self.outer), "sizes": sizes, "padding": padding}
        own["trained_to"], own["tokens"] = self.trained_to, self.tokens
        rare = {"shift": self.shift, "stopped_at": self.stopped_at, "idle_steps": self.idle_steps}
        given = rare | {"counted": self.counted.stored()}
        return own | {name: value for name, value in given.items() if value} | self.buffers

    def digest_of_values(self) -> bytes:
        """Of the plain values that only `apply` and a load may change."""
        dealt = self.dealer.state if self.dealer else None
        return xxhash.xxh3_128_digest(codec.encode([self.state_dict(), dealt]))

    def load_state_dict(self, state_dict: Mapping[str, Any]) -> None:
        """A checkpoint of an earlier release may have nothing but `syncs`."""
        self.syncs, self.shift = state_dict["syncs"], state_dict.get("shift", 0)
        self.stopped_at = state_dict.get("stopped_at", 0)
        self.trained_to = state_dict.get("trained_to", -1)
        self.idle_steps, self.tokens = (
            state_dict.get("idle_steps", 0),
            state_dict.get("tokens", 0.0),
        )
        self.outer = dict(state_dict.get("outer", {}))
        self.memory = Memory.of(len(self.names), state_dict.get("sizes"))
        self.counted = Counted(state_dict.get("counted", b""))
        self.buffers = {key: each for key, each in state_dict.items() if key == buffers.NOTE}
        if named := buffers.count(self.buffers):
            self.carry_buffers(named)
        if "padding" in state_dict:
            self.padding = [[] for _ in self.names]
            for part, start, stop in state_dict["padding"]:
                self.padding[part].append(slice(start, stop))

    def _count_steps(self, outcome: Outcome) -> None:
        """Once the data has ended, a trainer that wakes adds no step, unless its work counts."""
        headers = outcome.headers.values()
        if self.dealer and self.dealer.is_done and not outcome.contributors:
            self.stopped_at = self.trained_to
            return
        self.trained_to = max([self.trained_to, *(each.trained_to for each in headers)])
        has_stopped = bool(self.stopped_at)
        if outcome.syncs:
            self.idle_steps = max(self.idle_steps, *(each.idle_steps for each in headers))
            all_rest = {each.rests for each in headers if not each.hung} == {True}
            has_stopped = all_rest or any(each.draining for each in headers)
        self.stopped_at = self.trained_to if has_stopped else 0

    def _headers(self, update: Update) -> dict[str, Header]:
        """`touches` and `apply` both read them."""
        notes, headers = self._last_notes
        if notes is not update.notes:
            self._last_notes = update.notes, (headers := notes_of(update, Header))
        return headers

    def _due(self, headers: Mapping[str, Header]) -> int:
        """How many of the step's syncs some trainer has reached."""
        due = max(map(min, {(each.due, len(each.entries)) for each in headers.values()}), default=0)
        return max(min(due, len(self.names)), 0)  # No part comes twice.

    def _decide(self, update: Update) -> Outcome:
        headers = self._headers(update)
        if not (due := self._due(headers)):
            claims = {name: header.entries[0].claim for name, header in headers.items()}
            return Outcome(headers, memory=self.memory.heard(claims))
        members, senders = staying(update), set(update.contributors)
        syncs, held, dealt = list[Sync](), set[str](), bool(self.dealer)
        for at, number in enumerate(range(self.syncs, self.syncs + due)):
            entries = {name: header.entry(at) for name, header in headers.items()}
            claims = {name: entry.claim for name, entry in entries.items()}
            # A worker that has just been held drops its later offers. It sent only their sizes.
            claims |= {name: claims[name]._replace(offer=None) for name in held}
            screening = judge(self.memory, self.part(number), claims, update.absent, dealt)
            announce(screening, f"Sync {number}")
            self.memory = screening.memory.among(members)
            if screening.put_off:
                break
            counted = {n: each for n, each in entries.items() if each.weight and n in senders}
            owed = math.fsum(each.owed for each in entries.values())
            syncs.append(Sync(number, {} if screening.void else counted, screening, owed))
            held.update(screening.held)
        if syncs:
            self.memory = self.memory.revised({name: each.recipe for name, each in headers.items()})
            self._name_spoiled({name for name, header in headers.items() if header.spoiled})
        return Outcome(headers, syncs, screening if screening.put_off else None, screening.memory)

    def _total(self, update: Update, at: int) -> memoryview:
        """The sum of the offers for one of the step's syncs."""
        size, payload = self.offer_bytes, memoryview(update.payload)
        if len(payload) % size or len(payload) < (at + 1) * size:
            sizes = f"{len(payload)} bytes, and each of this model's parts takes {size}"
            raise ProtocolError(f"the group's update has {sizes}")
        return payload[at * size : (at + 1) * size]

    def _step_of(self, sync: Sync, total: memoryview, group_size: int) -> Step:
        turn, part = divmod(sync.number, len(self.names))
        rate = self.outer.get("outer_rate", 1.0)
        momentum = self.outer.get("outer_momentum", for_group(group_size))
        still = stillness.still_in_all(self.padding[part], {e.still for e in sync.counted.values()})
        return Step(total, self.bits, sync.weight + sync.owed, rate, momentum, turn, still)

    def _step_buffers(self, sync: Sync, total: memoryview) -> None:
        rows = self.buffer_rows(np.frombuffer(total, np.uint8).reshape(self.rows, -1), sync.number)
        mean = buffers.mean_in_rows(rows, self.bits, sync.weight)
        senders = {name: (entry.claim, entry.weight) for name, entry in sync.counted.items()}
        buffers.advance(self.buffers, self.windows.at(sync.number), mean, senders)

    def _step(self, part: int, step: Step, sync: Sync) -> None:
        """A trainer's state does more here, for its live weights."""
        self._step_array(part, step, None)

    def _step_array(self, part: int, step: Step, own: Own | None) -> bool:
        """Takes one part's outer step. False if the part was damaged, and so must be repaired."""
        name, seals = self.names[part], self.seals
        fused = seals.takes(name)
        sound = fused or seals.check(name)
        array, take = self.arrays[part], functools.partial(self._passes.step, step=step, own=own)
        if seals.must_repeat(name):
            spare = np.frombuffer(allocate(array.nbytes), array.dtype).reshape(array.shape)
            read, written = repeating.confirmed(take, array, spare, self._passes.copy)
        else:
            read, written = take(array)
        sound = seals.check(name, read) if fused else sound
        seals.wrote(name, written)
        return sound

    def _name_spoiled(self, names: set[str]) -> None:
        """Warns of workers whose training was not finite, once for each series of such syncs."""
        if new := ", ".join(sorted(names - self._spoiled)):
            log.warning("Sync %d left out %s: the training was not finite.", self.syncs, new)
        self._spoiled = names


def _zeros(length: int, dtype: np.dtype[Any]) -> Values:
    memory = premapping.taken(2 * length * dtype.itemsize, premapping.Use.STATE)
    return np.frombuffer(memory, dtype).reshape(2, length)
