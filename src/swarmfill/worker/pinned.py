"""The rolling join's rival: one pinned step, stripes sized by rate, and replay part by part.

It runs if `SWARMFILL_RIVAL` names the lab's scenario file. From that it takes the true rates of
its links, for nothing, so no way of measuring them could serve it better.
"""

from __future__ import annotations

import bisect
import contextlib
import itertools
import json
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, cast

from swarmfill.group import events
from swarmfill.state.layout import Capture, Description, State
from swarmfill.state.parts import PartLoad, Parts
from swarmfill.transfer import Pulled
from swarmfill.transfer.rolling.bundles import COMMON, Division
from swarmfill.worker.sidecar.launcher import Launcher

_LOOK_S = 0.01


def rates_of(scenario: str, name: str) -> dict[str, tuple[float, float]]:
    """Bytes a second and the round trip, from each host."""
    said = json.loads(Path(scenario).read_text())
    regions = {host["name"]: host["region"] for host in said["hosts"]}
    links = {frozenset((each["a"], each["b"])): each for each in said["regions"] + said["links"]}
    found = {
        other: links.get(frozenset((name, other))) or links[frozenset((regions[name], region))]
        for other, region in regions.items()
    }
    return {other: (link["gbps"] * 125e6, link["rtt_ms"] / 1000) for other, link in found.items()}


class Replay:
    """The state as the puller sees it. The parts that have landed are rolled forward meanwhile."""

    def __init__(
        self,
        state: State,
        parts: Parts,
        sidecar: Launcher,
        apply: Callable[[events.Stepped, tuple[str, ...]], None],
    ) -> None:
        self._state, self._parts, self._sidecar, self._apply = state, parts, sidecar, apply
        self._lock = threading.Lock()
        self._description: Description | None = None
        self._stored: list[tuple[int, int]] = []
        self.updates: list[events.Stepped] = []
        self.news: list[object] = []
        """What has come besides the updates."""

    def run(self, pull: Callable[[], Pulled]) -> Pulled:
        with ThreadPoolExecutor(1) as thread:
            pulling, ended = thread.submit(pull), False
            while not ended:
                with contextlib.suppress(TimeoutError):
                    ended = pulling.exception(_LOOK_S) is None or bool(pulling.result())
                with self._lock:
                    if self._description:
                        self._roll(self._description, ended)
        return pulling.result()

    def restart(self) -> None:
        """A step has been pinned, so whatever was rolled from an earlier one is void."""
        with self._lock:
            self._description, self._stored, self.updates, self.news = None, [], [], []

    def _roll(self, description: Description, ended: bool) -> None:
        if fresh := self._landed():
            # Late parts need the rate and the counters of the steps that they have missed.
            self._load.begin(description)
            self._load.settle([at for b in fresh for at in self._division.bundles[b].tensors])
            names = tuple(name for b in fresh for name in self._division.bundles[b].parts)
            for stepped in self.updates:
                self._apply(stepped, names)
            self._rolled += names
        for news in () if ended else self._sidecar.receive(0):
            if not isinstance(news, events.Stepped):
                self.news.append(news)
                continue
            self._apply(news, self._rolled)
            self.updates.append(news)
            self._sidecar.tell(events.Applied(news.step, pulling=True))

    def _landed(self) -> list[int]:
        fresh = []
        while self._stored:
            start, stop = self._stored.pop()
            at = bisect.bisect(self._edges, start) - 1
            while start < stop:
                size, bundle = min(stop, self._edges[at + 1]) - start, self._owners[at]
                self._left[bundle] -= size
                fresh += [bundle] * (size > 0 and not self._left[bundle])
                start, at = start + size, at + 1
        return fresh

    # `State` and `Load`, on the puller's threads.

    def capture(self) -> Capture:
        return self._state.capture()

    def prepare(self) -> None:
        cast(Any, self._state).prepare()

    def load(self, description: Description) -> Replay:
        self._load = cast(PartLoad, self._state.load(description))
        self._division = division = Division(description.tensors, self._parts)
        if division.bundles[COMMON].nbytes:
            raise NotImplementedError("the rival rewinds plain values, and no common arrays")
        self._edges = [0, *itertools.accumulate(each.nbytes for each in description.tensors)]
        self._owners = {at: b for b, each in enumerate(division.bundles) for at in each.tensors}
        self._left = [each.nbytes for each in division.bundles]
        self._rolled = division.bundles[COMMON].parts
        self._load.begin(description)
        self._description = description
        return self

    def buffers(self) -> Sequence[memoryview]:
        return self._load.buffers()

    blank_buffers = buffers

    def stored(self, start: int, end: int) -> None:
        self._stored.append((start, end))

    def finish(self, description: Description) -> None:
        """The values are those of the last update, and stay."""
