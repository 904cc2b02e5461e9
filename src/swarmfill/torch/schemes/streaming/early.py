"""A thread that makes the offers for the group's next step while the present one is summed.

It quantizes each copy as soon as the trainer has staged it, which frees the copy's memory. Once all
of the next step's syncs are due, it gives their offers early. See journal/two-sums-in-flight.md.
"""

from __future__ import annotations

import logging
import math
import threading
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import NamedTuple

import torch

from swarmfill import shortage
from swarmfill.group.events import Contribute
from swarmfill.outer.offers import Offers, Staged
from swarmfill.outer.packing import Packer
from swarmfill.outer.passes import Rows
from swarmfill.torch.device import devices
from swarmfill.worker import api

log = logging.getLogger(__name__)

LEAST_BYTES = 256 << 10
"""Smaller offers are not given early, since round trips make up nearly all of their sums' time."""
MOST_SYNCS = 5
"""The most syncs in a step. Two such steps in flight keep the links busy, and a fault repeats
both.
"""

_Weighted = Sequence[tuple[Rows | None, float]]


class _Step(NamedTuple):
    number: int
    syncs: range
    period_s: float = 0.0


class EarlyOffers:
    """`changed` guards `staged`. `due_at` gives the time at which so many syncs in all are due."""

    def __init__(
        self,
        core: api.Worker,
        offers: Offers[torch.Tensor],
        changed: threading.Condition,
        staged: Mapping[int, Staged[torch.Tensor]],
        due_at: Callable[[int], float],
    ) -> None:
        self._core, self._offers = core, offers
        self._changed, self._staged, self._due_at = changed, staged, due_at
        self.working = threading.Lock()
        """Held by whichever thread is making offers. It is taken before `changed`."""
        self._next = _Step(0, range(0))
        self._given: tuple[_Weighted, Contribute] | None = None
        self._packer = Packer()
        self._thread: threading.Thread | None = None
        self._is_closed = False

    def start(self, used: Collection[devices.Device]) -> None:
        """If no thread can be started, the sync thread makes each offer when it sends it."""
        thread = threading.Thread(target=self._run, args=[used], name="swarmfill-offers")
        thread.daemon = True
        self._thread = thread if shortage.try_start(thread) else None

    def close(self) -> None:
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
        if self._thread:
            self._thread.join()
        self._given = None

    def expect(self, step: int, syncs: range, period_s: float) -> None:
        """Says which syncs that step should carry. Call it with both locks held.

        Earlier syncs are left alone from now on. Their offers may be on their way, and `apply`
        must not take the offer of a newer copy for the one that was sent.
        """
        self._next = _Step(step, syncs, period_s)
        self._changed.notify_all()

    def take(self, offers: _Weighted) -> Contribute | None:
        """What was given early, if it holds exactly these offers. Called with `working`."""
        given, self._given = self._given, None
        if not (given and self._offers.are_plain and len(given[0]) == len(offers)):
            return None
        pairs = zip(given[0], offers, strict=True)
        return given[1] if all(a[0] is b[0] and a[1] == b[1] for a, b in pairs) else None

    def _run(self, used: Collection[devices.Device]) -> None:
        try:
            while self._await_work():
                with self.working, devices.aside(used):
                    self._work()
        except Exception as error:  # If it lasts, the sync thread meets it too, and raises it.
            log.info("Offers are no longer made ahead of their syncs: %r", error)

    def _await_work(self) -> bool:
        with self._changed:
            while not self._is_closed and self._first_raw() is None:
                if (wait_s := self._give_at() - time.monotonic()) <= 0:
                    break
                self._changed.wait(None if wait_s == math.inf else wait_s)
            return not self._is_closed

    def _work(self) -> None:
        with self._changed:
            step, raw, staged = self._next, self._first_raw(), dict(self._staged)
            if is_due := self._give_at() <= time.monotonic():
                self._next = step._replace(syncs=step.syncs[:0])
        if is_due:
            self._give(step, [self._offers.forecast(n, staged[n]) for n in step.syncs])
        elif raw is not None:
            self._offers.encode(raw, staged[raw])

    def _give(self, step: _Step, offers: _Weighted) -> None:
        if all(rows is not None for rows, _ in offers):
            packed = self._packer.pack(offers)
            given = self._core.controls.give_early(step.number, *packed, step.period_s)
            self._given = (offers, given) if given else None

    def _first_raw(self) -> int | None:
        first = self._next.syncs.start
        raw = (sync for sync, each in self._staged.items() if sync >= first and not each.encoded)
        return min(raw, default=None)

    def _give_at(self) -> float:
        syncs = self._next.syncs
        is_staged = syncs and all(sync in self._staged for sync in syncs)
        return self._due_at(syncs.stop) if is_staged else math.inf
