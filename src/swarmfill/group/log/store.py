"""The decided records that are still kept, for learners and for members that fell behind."""

from __future__ import annotations

from collections import deque
from typing import NamedTuple

from swarmfill.group.log.records import Payload, Record, View

CAP_BYTES = 96 << 20
"""Or a sixteenth of the state, if that is more."""
_FETCHED_CAPS = 10
"""So many times as much is kept for a learner that is fetching it. Its links take seconds to reach
their rate, and `CAP_BYTES` holds one second of a 7B model's updates."""
_CAP_ENTRIES = 16384
_KEEP_S = 60.0


class Entry(NamedTuple):
    record: Record
    payload: Payload
    view: View
    """After the record."""
    at: float
    member: bool
    """This worker is a member in `view`."""
    used: bool
    """Its contribution is in the update."""


class Log:
    def __init__(self, base: View, cap_bytes: int) -> None:
        self.base = self.view = base
        self.held_bytes = 0
        self._entries: deque[Entry] = deque()
        self._updates = 0
        """How many entries have a payload. DiLoCo takes many steps with none between two."""
        self.cap_bytes = max(cap_bytes, base.state_bytes // 16)
        self.fetched_cap_bytes = max(_FETCHED_CAPS * cap_bytes, self.cap_bytes)

    def append(self, entry: Entry) -> None:
        self._entries.append(entry)
        self.held_bytes += len(entry.payload)
        self._updates += bool(entry.payload)
        self.view = entry.view

    def trim(self, now: float, needed_index: int, fetching: bool = False) -> None:
        """Keeps the last update whatever its size and age, and one more if somebody needs it.

        A learner that is `fetching` gets two more, which would otherwise wait on its link.
        """
        spare, entries = 3 if fetching else 1, self._entries

        def may_go(entry: Entry) -> bool:
            cap_bytes = self.cap_bytes
            if entry.view.index > needed_index:
                cap_bytes = self.fetched_cap_bytes if fetching else cap_bytes
                passed = self._updates - bool(entry.payload) > spare
            else:
                passed = entry.view.step < self.view.step
            return passed and (self.held_bytes > cap_bytes or now - entry.at > _KEEP_S)

        while len(entries) > _CAP_ENTRIES or (entries and may_go(entries[0])):
            dropped = entries.popleft()
            self.held_bytes -= len(dropped.payload)
            self._updates -= bool(dropped.payload)
            self.base = dropped.view

    def after(self, index: int) -> Entry | None:
        """The entry that follows record `index`, if it is decided and still kept."""
        if self.base.index <= index < self.view.index:
            return self._entries[index - self.base.index]
        return None

    def view_at(self, step: int) -> View | None:
        """The latest view at `step`, if it is reached and still kept."""
        for entry in reversed(self._entries):
            if entry.view.step <= step:
                return entry.view if entry.view.step == step else None
        return self.base if self.base.step == step else None
