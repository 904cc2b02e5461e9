"""One joiner at one donor."""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from typing import Protocol

from swarmfill.bulk.flow import Steering
from swarmfill.bulk.pacer import Path
from swarmfill.bulk.throttle import Throttle
from swarmfill.transfer import wire
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.orders import Outlet, SinkOrders


class Send(Protocol):
    def __call__(self, answer: wire.Answer, payload: bytes = b"", /) -> None: ...


@dataclass(eq=False)
class Session:
    name: str
    request: wire.Open
    send: Send
    outlet: Outlet | None
    tuned: bool = False
    is_local: bool = False
    """The joiner is on the donor's own machine."""
    account: SinkOrders | None = None
    replies: dict[tuple[type, int], tuple[ipc.Message, bytes]] = field(default_factory=dict)
    """Cached replies, by kind of read and step, for other joiners at the same step."""
    beside: tuple[str, ...] = ()
    """The addresses of the workers that were on the joiner's machine when it came."""
    reserved: int = 0
    drifted: bool = False
    """The state's layout has changed since it came."""
    stay: int | None = None
    stay_until: float = 0.0
    wanted: wire.Runs = ()
    """The shards that its latest `Stay` still wants."""
    opened: wire.Opened | None = None
    reached: wire.Reached | None = None
    """The last `Opened` and `Reached` that the joiner was sent."""
    opened_at: float = 0.0
    steering: Steering | None = None
    throttle: Throttle = field(default_factory=Throttle)
    _is_throttled: bool = False

    @property
    def number(self) -> int:
        return self.request.session

    @property
    def may_stay(self) -> bool:
        """Whether this pull may have training wait for it, if nothing else can serve it."""
        return self.request.salvage or bool(self.request.address) or self.drifted

    def steer(self, steering: Steering) -> None:
        """Sends at the rate that the joiner asks for, or at the throttle's if that is lower."""
        self.steering = steering
        if self.outlet:
            rate = min(steering.rate or math.inf, self.throttle.rate)
            self.outlet.steer(
                steering.window_bytes, steering.width, rate if rate < math.inf else 0.0
            )

    def observe(self, now: float, path: Path | None) -> None:
        """Updates the throttle from the path's counters. None turns the throttle off."""
        before = self.throttle.rate
        if path:
            self.throttle.observe(now, path)
        elif self._is_throttled:
            self.throttle = Throttle()
        self._is_throttled = path is not None
        if self.steering and self.throttle.rate != before:
            self.steer(self.steering)
