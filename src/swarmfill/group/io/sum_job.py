"""One member's share of the sum of one slot: its memory and its arithmetic."""

from __future__ import annotations

import socket
from collections.abc import Mapping

from swarmfill import _native
from swarmfill.group.allreduce.depot import Intake, Stock
from swarmfill.group.allreduce.stripes import Circuit
from swarmfill.group.events import ROW_FORMS
from swarmfill.group.exchange import Exchange, Term
from swarmfill.group.io.step_streams import landed_in, open_sink
from swarmfill.group.io.wiring import Wiring

_MARKED_SLOTS = 1 << 20


class SumJob:
    def __init__(
        self, exchange: Exchange, slot: int, wiring: Wiring, update: memoryview, staging: memoryview
    ) -> None:
        self.exchange, self.slot, self._wiring = exchange, slot, wiring
        self.update, self.staging, layout = update, staging, wiring.layout(slot)
        self.circuit = Circuit(exchange.duties, wiring.ships_own, wiring.in_place)
        self.intake = Intake(exchange, slot)
        self.position = slot % _MARKED_SLOTS * len(update)
        """Its marks are of this place, so that one slot's values cannot pass for another's."""
        self._turn = slot if exchange.plan.offer_bytes else exchange.step
        self.sinks: dict[str, _native.Sink] = {}
        self._due_from = {name: {*stripes} for name, stripes in layout.due_from.items()}
        """Both are by sender, for as long as something is to come from it."""
        self._terms_of: dict[tuple[int, str], Term | None] = {}
        # Once only: making one waits for every page fault in it, and streams will cause many.
        terms = update if wiring.in_place else staging
        self._totals, self._terms = (_native.Memory([each], True) for each in (update, terms))
        if wiring.in_place:
            own, piece_bytes = exchange.contribution, exchange.duties[0].stop
            values, weight = (own.payload, own.weight) if own else (b"", 1.0)
            self._terms.add_to(values, weight, min(piece_bytes, _native.BLOCK_BYTES))
        self.worked_bytes = self._added = 0
        self._unmarked = {
            stripe for stripe, duty in enumerate(exchange.duties) if duty.feeders or not duty.parent
        }
        """The stripes whose additions have yet to be marked."""

    @property
    def whole_bytes(self) -> int:
        """So many of the first hold the total."""
        count = self.circuit.whole_stripes
        return self.exchange.duties[count - 1].stop if count else 0

    @property
    def marks(self) -> int | None:
        """Of what its additions have made, less what they have used. None until all are done."""
        return None if self._unmarked else self._added + self._terms.marks()

    def expect(self, sender: str, bell: socket.socket) -> None:
        """Tells the sender's streams where the stripes go that have yet to come from it."""
        layout, (inbound, offset) = self._wiring.layout(self.slot), self._wiring.inbound[sender]
        if former := self.sinks.pop(sender, None):
            former.seal()
        if sender not in layout.due_from:  # It numbers only the sinks that it ships to.
            return
        due = self._due_from.get(sender, ())
        spans = [(self._totals, 0, 0)] * len(layout.shared[sender])
        for stripe in due:
            start, stop, parent = self.exchange.duties[stripe][:3]
            memory = self._totals if sender == parent else self._terms
            place = layout.places.get((stripe, sender), start)
            spans[layout.shards[stripe, sender]] = memory, place, stop - start
        inbound.expect(offset + self.slot, sink := open_sink(offset + self.slot, spans, bell))
        if due:
            self.sinks[sender] = sink

    def close(self) -> None:
        for sink in self.sinks.values():
            sink.seal()
        self.sinks.clear()

    def collect(self) -> int:
        """Takes in all that has landed from its streams. Returns how many bytes."""
        wiring, layout, size_bytes = self._wiring, self._wiring.layout(self.slot), 0
        for sender, sink in [*self.sinks.items()]:
            due = self._due_from[sender]
            for shard, weight in landed_in(sink):
                due.discard(stripe := layout.shared[sender][shard])
                start, stop, parent = self.exchange.duties[stripe][:3]
                if (place := layout.places.get((stripe, sender))) is not None:
                    self._terms_of[stripe, sender] = self.staging[place:][: stop - start], weight
                self.circuit.landed(stripe, sender)
                if wiring.in_place and sender != parent and self.circuit.is_fed(stripe):
                    self._unmarked.discard(stripe)
                size_bytes += stop - start
            if not due:
                self.sinks.pop(sender).seal()
        return size_bytes

    def draw(self, exchange: Exchange, stocks: Mapping[str, Stock[memoryview]]) -> None:
        for stripe, sender, term in self.intake.take(exchange, stocks):
            self._terms_of[stripe, sender] = term
            self.circuit.landed(stripe, sender)
            self.worked_bytes += 1

    def ship(self) -> int:
        """Returns how many bytes it has sent."""
        wiring, layout, size_bytes = self._wiring, self._wiring.layout(self.slot), 0
        for stripe, name, is_own in self.circuit.ships():
            if wire := wiring.outbound.get(name):
                start, stop = self.exchange.duties[stripe][:2]
                own = self.intake.own_term(stripe) if is_own else None
                values, weight = own or (self.update[start:stop], 1.0)
                shard = layout.shards[stripe, name]
                wire.streams.ship(shard, values, weight, wire.offset + self.slot)
                size_bytes += stop - start
        if size_bytes:  # The blocks that this worker serves make way for them.
            _native.cede_pace(size_bytes)
        return size_bytes

    def add(self, stripes: list[int]) -> None:
        for stripe in stripes:
            start, stop = self.exchange.duties[stripe][:2]
            self._add_up(stripe, self.update[start:stop])

    def check(self, stripes: list[int], spare: memoryview) -> None:
        """Marks a second sum, so a fault in either leaves the checksums unbalanced."""
        for stripe in stripes:
            duty, at = self.exchange.duties[stripe], self.position
            terms = self._add_up(stripe, again := spare[: duty.stop - duty.start])
            self._added += _native.mark(again, at + duty.start, 1.0)
            self._added -= sum(_native.mark(term, at + duty.start, w) for term, w in terms)
            for name in duty.feeders:  # Their memory is free long before the step is decided.
                del self._terms_of[stripe, name]
            self._unmarked.discard(stripe)

    def _add_up(self, stripe: int, out: memoryview) -> list[Term]:
        """Returns the terms."""
        fed = (self._terms_of[stripe, name] for name in self.exchange.duties[stripe].feeders)
        if terms := [*filter(None, (self.intake.own_term(stripe), *fed))]:
            _native.add_up(out, terms, ROW_FORMS[self.exchange.reduction], self._turn)
        else:
            out[:] = bytes(len(out))
        return terms
