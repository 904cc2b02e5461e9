"""A thread that makes and deposits the offers for later syncs while the present ones are summed.

It quantizes each copy as soon as the trainer has staged it, which frees the copy's memory.
"""

from __future__ import annotations

import logging
import threading
import time
from collections.abc import Collection

import torch

from swarmfill import shortage
from swarmfill.outer.consignor import Consignor
from swarmfill.outer.offers import Offers, Staged
from swarmfill.outer.outbox import Outbox
from swarmfill.torch.device import devices

log = logging.getLogger(__name__)


class Depositor:
    """`changed` guards the outbox."""

    def __init__(
        self,
        consignor: Consignor,
        offers: Offers[torch.Tensor],
        changed: threading.Condition,
        box: Outbox[torch.Tensor],
    ) -> None:
        self._consignor, self._offers, self._changed, self._box = consignor, offers, changed, box
        self.working = threading.Lock()
        """Held by whichever thread makes offers or deposits. It is taken before `changed`."""
        self._first = 0
        self._seen: object = None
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

    def go_on_from(self, sync: int) -> None:
        """Call it with both locks held.

        Earlier syncs are left alone from now on. Their offers may be on their way, and `apply`
        must not take the offer of a newer copy for the one that was sent.
        """
        self._first, self._seen = sync, None
        self._changed.notify_all()

    def _run(self, used: Collection[devices.Device]) -> None:
        try:
            while self._await_work():
                with self.working, devices.aside(used):
                    self._work()
        except Exception as error:  # If it lasts, the sync thread meets it too, and raises it.
            log.info("Offers are no longer made ahead of their syncs: %r", error)

    def _await_work(self) -> bool:
        with self._changed:
            self._changed.wait_for(lambda: self._is_closed or self._seen != self._state())
            return not self._is_closed

    def _state(self) -> object:
        return self._box.is_leased, [(sync, id(each)) for sync, each in self._box.staged.items()]

    def _work(self) -> None:
        """One offer at a time, since the sync thread may be waiting for its turn."""
        consignor = self._consignor
        with self._changed:
            staged = {n: each for n, each in sorted(self._box.staged.items()) if n >= self._first}
            is_offering = self._box.is_leased and self._offers.are_plain
            self._seen, wanted = self._state(), consignor.wanted(staged) if is_offering else []
        consignor.keep_only([sync for sync in wanted if self._is_sent(sync, staged[sync])])
        for sync, each in staged.items():
            if not each.encoded:
                self._offers.encode(sync, each)
            elif sync in wanted and not self._is_sent(sync, each):
                if (offer := self._offers.forecast(sync, each))[0] is None:
                    continue
                consignor.put(sync, offer, time.monotonic())
            else:
                continue
            self._seen = None
            return

    def _is_sent(self, sync: int, staged: Staged[torch.Tensor]) -> bool:
        return self._consignor.holds(sync, staged.offer.rows if staged.offer else None)
