"""One host's process in a lab run: orders arrive on stdin, and its history leaves on stdout."""

from __future__ import annotations

import logging
import os
import queue
import signal
import sys
import threading
from typing import BinaryIO

import msgspec

import swarmfill
from swarmfill.lab.history import Recorder, Waiting
from swarmfill.lab.trainer import Job, Trainer
from swarmfill.lab.workload import Flaw

FOUNDING_S = 120.0


class _Order(msgspec.Struct, frozen=True, tag=True):
    pass


class Enter(_Order, frozen=True):
    """Founds or joins. At each of `stops`, a fraction of the state, the join waits for `GoOn`."""

    credentials: str
    listen: str
    advertise: str
    neighbors: tuple[str, ...]
    region: str
    snapshot_budget_bytes: int | None
    shards: int | None
    stops: tuple[float, ...]
    stable: bool = False
    early: bool = False
    """It only calls `prepare`. Another will follow."""


class GoOn(_Order, frozen=True):
    pass


class BePromoted(_Order, frozen=True):
    pass


class FlipBit(_Order, frozen=True):
    bit: int


class SpoilGradient(_Order, frozen=True):
    flaw: Flaw


class Hold(_Order, frozen=True):
    """Stops at the present step. Answered by `Waiting`."""


class Finish(_Order, frozen=True):
    """Goes on to `step`, and hashes the arrays there. Answered by `Waiting`."""

    step: int
    timeout_s: float


Order = Enter | GoOn | BePromoted | FlipBit | SpoilGradient | Hold | Finish


class Host:
    def __init__(self, job: Job, record: Recorder) -> None:
        self._job, self._record = job, record
        self._trainer = Trainer(job, record)
        self._entry: queue.Queue[Enter] = queue.Queue(2)
        self._go_on = threading.Semaphore(0)
        self._stops: list[float] = []

    def train(self) -> None:
        while (entry := self._entry.get()).early:
            swarmfill.prepare(self._config(entry))
        self._stops = list(entry.stops)
        self._trainer.run(self._config(entry), self._stop_if_due)

    def _config(self, entry: Enter) -> swarmfill.Config:
        first = self._job.role == "first"
        return swarmfill.Config(
            credentials=entry.credentials,
            listen=entry.listen,
            advertise=entry.advertise,
            neighbors=entry.neighbors,
            region=entry.region,
            discovery=False,
            founder_wait_s=FOUNDING_S * first,  # A later joiner's refusal is part of the result.
            snapshot_budget_bytes=entry.snapshot_budget_bytes,
            shards=entry.shards,
            stable=entry.stable,
            reuse_state=first,
        )

    def obey(self, orders: BinaryIO) -> None:
        for order in map(msgspec.json.Decoder(Order).decode, orders):
            match order:
                case Enter():
                    self._entry.put(order)
                case GoOn():
                    self._go_on.release()
                case BePromoted():
                    self._trainer.promote()
                case FlipBit():
                    self._trainer.corrupt(order.bit)
                case SpoilGradient():
                    self._trainer.spoil(order.flaw)
                case Hold():
                    self._record(Waiting(self._trainer.hold()))
                case Finish():
                    step = self._trainer.hold(order.step, order.timeout_s)
                    if step == order.step:
                        self._trainer.hash_final()
                    self._record(Waiting(step))
        os.killpg(os.getpid(), signal.SIGKILL)  # The lab has gone.

    def _stop_if_due(self, fraction: float) -> None:
        if any(stop <= fraction for stop in self._stops):
            self._stops = [stop for stop in self._stops if stop > fraction]
            self._go_on.acquire()


def main() -> None:
    # Private copies, so that nothing the trainer starts or prints can touch orders or history.
    orders, records = open(os.dup(0), "rb"), open(os.dup(1), "wb")  # noqa: SIM115
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    logging.basicConfig(level=sys.argv[2], format="%(created).3f %(name)s %(message)s")
    if '"role":"join"' in sys.argv[1]:
        os.environ["SAMP_J"] = "1"
    host = Host(msgspec.json.decode(sys.argv[1], type=Job), Recorder(records))
    threading.Thread(target=host.obey, args=(orders,), daemon=True).start()
    host.train()


if __name__ == "__main__":
    main()
