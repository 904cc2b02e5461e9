"""A rolling pull. It runs on a thread of its own, while the caller's thread applies the updates."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator, Sequence
from typing import Self

import msgspec

from swarmfill.errors import LayoutMismatch
from swarmfill.net.credentials import Credentials
from swarmfill.state.layout import Description, State
from swarmfill.state.parts import PartLoad, Parts
from swarmfill.transfer.fetch.dialer import Dialer
from swarmfill.transfer.fetch.puller import OnPinned, checked_neighbors
from swarmfill.transfer.report import Progress, Pulled
from swarmfill.transfer.rolling.bundles import COMMON, Division, Hashing, divided
from swarmfill.transfer.rolling.check import Faults, Outlook, Remedy
from swarmfill.transfer.rolling.fetcher import Fetcher, Restart, Unrollable


class Roller:
    """`begin`, and then `advance` before each update until `check` says that it is done.

    Any of them may raise `JoinRefused`, `Restart` or `Unrollable`.
    """

    def __init__(
        self,
        credentials: Credentials,
        neighbors: Sequence[str],
        state: State,
        parts: Parts,
        *,
        discovery: bool = False,
        shunned: frozenset[str] = frozenset(),
        dialer: Dialer | None = None,
    ) -> None:
        self._state, self._parts = state, parts
        neighbors = checked_neighbors(neighbors)
        dialer = dialer or Dialer(credentials, "swarmfill-roller")
        self._fetcher = Fetcher(credentials, neighbors, discovery, dialer.dial)
        self._fetcher.roster.shunned |= shunned
        self._background = dialer.background
        self._division: Division
        self._load: PartLoad
        self._settled: set[int] = set()
        self._checked_step: int | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Once this returns, nothing writes to the state."""
        self._background.run(self._fetcher.close())
        self._background.close(wait=False)

    def begin(
        self, run: bytes | None, min_step: int, own_bytes: int, reuse: bool, on_pinned: OnPinned
    ) -> tuple[bytes, int]:
        """Loads the common state, and starts on the parts. Returns its run and step."""
        fetcher = self._fetcher
        self._background.run(fetcher.start(run, min_step, own_bytes))
        prepare = getattr(self._state, "prepare", None)
        if prepare and (own := prepare()):  # While the first dial is in flight.
            divided(own, self._parts)
        outline = self._background.run(fetcher.outline())
        self._division = division = divided(outline.description.tensors, self._parts)
        # Where these are our own, every later comparison finds the same objects.
        description = msgspec.structs.replace(outline.description, tensors=division.tensors)
        self._load = self._open(description)
        if division.digest != outline.layout:
            raise Unrollable("the group declares other parts than this worker")
        buffers = self._load.buffers()
        if [each.nbytes for each in buffers] != [each.nbytes for each in description.tensors]:
            raise LayoutMismatch("state", "buffers of other sizes", f"{division.nbytes} bytes")
        on_pinned(outline.run, outline.step, outline.sources, division.nbytes)
        roots = Hashing(division, buffers, b"", range(1, len(division.bundles) * reuse)).run()
        self._background.run(fetcher.fetch(outline, division, buffers, roots or {}))
        offset = 0
        for buffer in division.window(buffers, COMMON, 0, len(outline.common)):
            if size := buffer.nbytes:
                buffer.cast("B")[:] = outline.common[offset : (offset := offset + size)]
        self._load.begin(description)
        return outline.run, outline.step

    def progress(self, wait: bool) -> Progress:
        """With `wait`, after some milliseconds, or once the last bundle has landed."""
        return self._background.run(self._fetcher.progress(wait))

    @contextlib.contextmanager
    def held(self) -> Iterator[None]:
        """Nothing more is ordered meanwhile."""
        self._fetcher.held = True
        try:
            yield
        finally:
            self._fetcher.held = False

    def advance(self) -> tuple[str, ...] | None:
        """The parts to which the next update must now be applied, or None if it has to wait."""
        scope = self._background.run(self._fetcher.advance())
        if scope is None:
            return None
        self._settle(scope)
        names = {name for bundle in scope for name in self._division.bundles[bundle].parts}
        return tuple(name for name in self._parts.names if name in names)

    def check(self) -> bool:
        """Whether the whole state is now known to be the group's, at the joiner's step."""
        fetcher, run = self._fetcher, self._background.run
        step = run(fetcher.checkable())
        if step is None or step == self._checked_step:
            return False
        self._checked_step = step
        everything = range(len(self._division.bundles))
        self._settle(everything)
        capture = self._state.capture()
        description = capture.describe()
        if description.tensors != self._division.tensors:
            raise Restart("the layout has changed")
        ours = Hashing(self._division, capture.buffers(), description.values, everything).run()
        while ours and run(fetcher.witnesses()) is Outlook.READY:
            if faults := run(fetcher.judge(ours)):
                if faults.wrong:
                    self._mend(faults, description)
                return not faults.wrong
        return False

    @property
    def rolled(self) -> bool:
        """`apply` has advanced every part, so the check was a check of `apply` too."""
        return self._fetcher.ledger.rolled

    def result(self) -> Pulled:
        return self._background.run(self._fetcher.result())

    def _open(self, description: Description) -> PartLoad:
        load = self._state.load(description)
        if not isinstance(load, PartLoad):
            raise Unrollable("the state's load cannot take one part at a time")
        return load

    def _settle(self, scope: Sequence[int]) -> None:
        if new := [bundle for bundle in scope if bundle not in self._settled]:
            self._settled.update(new)
            self._load.settle(
                [at for bundle in new for at in self._division.bundles[bundle].tensors]
            )

    def _mend(self, faults: Faults, description: Description) -> None:
        if faults.remedy is Remedy.RESTART:
            raise Restart("its common state was outvoted", frozenset(faults.corrupt))
        if faults.remedy is Remedy.PULL_WHOLE:
            names = self._division.bundles[min(faults.own or faults.wrong)].parts
            what = "the common state" if COMMON in faults.own else f"part {names[0]!r}"
            raise Unrollable(f"`apply` on some of the parts gave other bytes for {what}")
        self._load, self._checked_step = self._open(description), None
        self._settled -= faults.wrong
        self._background.run(self._fetcher.refetch(faults, self._load.buffers()))
