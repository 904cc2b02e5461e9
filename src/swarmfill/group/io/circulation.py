"""Works on the open sums of one series. The loop only passes on word of what has become whole.

One thread adds while others check, mark and hash, so a step's digest comes with its last stripe.
"""

from __future__ import annotations

import asyncio
import socket
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import Executor

from swarmfill.group.allreduce.depot import Stock
from swarmfill.group.allreduce.series import Series
from swarmfill.group.context import Summed
from swarmfill.group.exchange import Dispatch, Exchange
from swarmfill.group.io.shelves import Shelves
from swarmfill.group.io.step_streams import Inbound
from swarmfill.group.io.step_total import StepTotal
from swarmfill.group.io.sum_job import SumJob
from swarmfill.group.io.wiring import Wire, Wiring
from swarmfill.net.frames import allocate

_SUMS_AT_ONCE, _BYTES_AT_ONCE = 4, 1 << 20


class Circulation:
    def __init__(self, exchange: Exchange, workers: Executor, bell: socket.socket) -> None:
        self.series, self.wiring = Series[SumJob](exchange), Wiring(exchange)
        self.total: StepTotal | None = None
        """None between two plans."""
        self.stirred = asyncio.Event()
        self._workers, self._bell = workers, bell
        self._spare = allocate(exchange.duties[0].stop + 1)
        self._most_sums = max(_SUMS_AT_ONCE, _BYTES_AT_ONCE // exchange.duties[0].stop)
        self._adding: tuple[asyncio.Future[None], SumJob, list[int]] | None = None
        self._checking: asyncio.Future[None] | None = None
        self._unchecked: deque[tuple[SumJob, list[int]]] = deque()

    def follow(
        self, exchange: Exchange, update: memoryview, totals: Shelves, stagings: Shelves
    ) -> StepTotal:
        """Takes up a plan of its series, whose total is to go into `update`."""
        wiring, plan = self.wiring, exchange.plan
        wiring.follow(exchange)

        def begin(slot: int) -> SumJob:
            own = update if len(plan.slots) == 1 and slot in plan.slots else None
            own = own or totals.take(plan.offer_bytes)
            staging = stagings.take(wiring.layout(slot).staging_bytes + 1)
            job = SumJob(exchange.for_slot(slot), slot, wiring, own, staging)
            for sender in wiring.inbound:
                job.expect(sender, self._bell)
            return job

        for job in self.series.follow(exchange, begin):
            job.close()
        for inbound, offset in wiring.inbound.values():
            inbound.forget(offset + plan.first_slot)
        self.total = StepTotal(exchange, self.series.due, update)
        self.stirred.set()
        return self.total

    def connect(self, sender: str, wire: Wire[Inbound]) -> None:
        self.wiring.inbound[sender] = wire
        for job in self.series.jobs.values():
            job.expect(sender, self._bell)

    def close(self) -> None:
        for job in self.series.jobs.values():
            job.close()
        for inbound, _ in self.wiring.inbound.values():
            inbound.rest()

    def collect(self) -> int:
        """Returns how many bytes have landed."""
        return sum(job.collect() for job in self.series.jobs.values() if job.sinks)

    def ship(self) -> int:
        return sum(job.ship() for job in self.series.jobs.values())

    def add(self, stocks: Mapping[str, Stock[memoryview]], dispatch: Dispatch | None) -> None:
        exchange = self.series.exchange
        if self._adding and self._adding[0].done():
            (future, job, stripes), self._adding = self._adding, None
            future.result()
            for stripe in stripes:
                job.worked_bytes += exchange.duties[stripe].stop - exchange.duties[stripe].start
                job.circuit.summed(stripe)
            self._unchecked.append((job, stripes))
        for job in self.series.travelling():
            job.intake.take_own(exchange, dispatch)
            job.draw(exchange, stocks)
            if self._adding or not job.intake.has_own:
                continue
            if stripes := job.circuit.sums(self._most_sums):
                self._adding = self._beside(job.add, stripes), job, stripes

    def check(self) -> None:
        """The stripes travel meanwhile."""
        if self._checking and self._checking.done():
            self._checking = self._checking.result()
        if self._unchecked and not self._checking:
            unchecked, self._unchecked = self._unchecked, deque()
            self._checking = self._beside(self._check, unchecked)

    def gather(self, total: StepTotal) -> None:
        exchange = total.exchange
        if not (total.entering or exchange.is_awaiting):
            total.entering = self._beside(total.enter, exchange)
        if total.entering and total.entering.done():
            total.entering.result()
        if total.hashing and total.hashing.done():
            total.hashing = total.hashing.result()
        if not total.hashing and (piece := total.next_piece()):
            total.hashing = self._beside(total.hash, piece)
        if total.summed or total.hashing or total.hashed_bytes < len(total.update):
            return
        is_entered = exchange.is_awaiting or (total.entering and total.entering.done())
        if is_entered and all(job.marks is not None for job in total.jobs):
            total.summed = Summed(total.update.toreadonly(), total.hasher.digest())

    def _check(self, unchecked: deque[tuple[SumJob, list[int]]]) -> None:
        for job, stripes in unchecked:
            job.check(stripes, self._spare)

    def _beside(self, work: Callable[..., None], given: object) -> asyncio.Future[None]:
        future = asyncio.get_running_loop().run_in_executor(self._workers, work, given)
        future.add_done_callback(lambda _: self.stirred.set())
        return future
