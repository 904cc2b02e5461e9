"""What the parts of a simulated worker need of the world that they run in."""

from __future__ import annotations

import random
from collections.abc import Iterator
from typing import Protocol

from swarmfill.lab.simulator.checker import Checker
from swarmfill.lab.simulator.observed import Scene


class Environment(Scene, Protocol):
    """`World` says what each of these means."""

    checker: Checker
    chance: random.Random
    serials: Iterator[int]
    roots: dict[bytes, bytes]
    frozen_at: float

    def fault(self, who: str, what: str) -> None: ...
