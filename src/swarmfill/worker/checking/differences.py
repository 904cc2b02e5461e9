"""Names what differs between two workers' states, which the roots of an audit cannot.

Each worker hears an audit's result while it still holds that step. If the roots differ, the workers
concerned hash each tensor and plain value, and the first few ranks send their hashes to the others.
"""

from __future__ import annotations

import logging
import threading
from collections.abc import Iterator
from typing import Any

import xxhash

from swarmfill.bulk import blocks
from swarmfill.errors import SwarmfillError
from swarmfill.group.events import AuditResult
from swarmfill.state import codec
from swarmfill.state.layout import Capture, State
from swarmfill.state.store import Range
from swarmfill.transfer.store import store_of
from swarmfill.worker.sidecar import pipe

log = logging.getLogger(__name__)

WAIT_S = 5.0
"""How long a worker that stops waits for another's fingerprints."""
_SENDERS = 3
_NAMED = 3
_DEPTH = 4
"""How deep nested values are named. This reaches one setting of an optimizer's group."""
_BYTES = 8


class Differences:
    def __init__(self, name: str) -> None:
        self._name = name
        self._due: AuditResult | None = None
        self._changed = threading.Condition()
        self._step = -1
        self._own: dict[str, bytes] = {}
        """This worker's fingerprints at `_step`, kept until a difference has been found."""
        self._theirs: list[pipe.Fingerprints] = []
        self._found = ""

    def note(self, news: object) -> None:
        if not isinstance(news, AuditResult):
            return
        # The repair of a state whose parts are logged is not worth a hash of all of it.
        if news.root is None or news.against or (news.outvoted and not news.parts):
            self._due = news

    def take(self, state: State, step: int, rank: int | None) -> pipe.Fingerprints | None:
        """Returns the fingerprints to send, if any. Call it while the state is whole at `step`."""
        if not (audit_result := self._due) or audit_result.step > step:
            return None
        self._due, wrong = None, (*audit_result.against, *audit_result.outvoted)
        asks = (audit_result.root is None and not audit_result.settles) or self._name in wrong
        sends = rank is not None and rank < _SENDERS
        if audit_result.step < step or not (asks or sends):
            return None
        try:
            own = _fingerprints(state.capture())
        except Exception:  # It only explains, and must not end a sound worker.
            log.exception("Could not hash the state's tensors one by one")
            return None
        if asks:
            with self._changed:
                self._step, self._own = step, own
                self._compare()
        return pipe.Fingerprints(step, b"".join(own.values()), wrong) if sends else None

    def hear(self, theirs: pipe.Fingerprints) -> None:
        """Takes a peer's fingerprints, on any thread. They may come before the audit result."""
        with self._changed:
            self._theirs = [*self._theirs[-_SENDERS:], theirs]
            self._compare()

    def explain(self, error: SwarmfillError) -> None:
        """Appends the latest difference that was found to the error's message."""
        with self._changed:
            self._changed.wait_for(lambda: self._found or not self._own, WAIT_S)
            if self._found:
                error.args = (f"{error} {self._found}",)

    def _compare(self) -> None:
        for step, digests, peers in ((t.step, t.digests, t.peers) for t in self._theirs):
            known = {digests[at : at + _BYTES] for at in range(0, len(digests), _BYTES)}
            names = [name for name, digest in self._own.items() if digest not in known]
            if step == self._step and names:
                more = f", and {len(names) - _NAMED} more" if len(names) > _NAMED else ""
                listed = ", ".join(map(repr, names[:_NAMED])) + more
                self._own = {}
                self._found = f"At step {step}, this worker differed from {peers[0]} in {listed}."
                log.warning("%s", self._found)
                self._changed.notify_all()


def _fingerprints(capture: Capture) -> dict[str, bytes]:
    """Hashes each tensor and plain value with its name, so that names need not be sent."""
    description = capture.describe()
    filled = {at: spec for at, spec in enumerate(description.tensors) if spec.nbytes}
    ranges = [Range([at], 0, spec.nbytes) for at, spec in filled.items()]
    hashes = store_of(capture).scan(ranges).run(blocks.thread_count(description.nbytes)) or []
    contents = {spec.name: each for spec, each in zip(filled.values(), hashes, strict=True)}
    try:
        values = dict(_leaves(codec.decode(description.values, lambda plain: plain), "", 0))
    except SwarmfillError:  # A state of the program's own may encode them as it likes.
        values = {"": description.values}
    contents |= {path or "plain values": v for path, v in values.items() if path not in contents}
    return {name: xxhash.xxh3_64_digest(name.encode() + each) for name, each in contents.items()}


def _leaves(value: Any, path: str, depth: int) -> Iterator[tuple[str, bytes]]:
    if depth < _DEPTH and isinstance(value, list) and value and isinstance(value[0], dict):
        value = dict(enumerate(value))
    if depth < _DEPTH and isinstance(value, dict) and value:
        for key, item in value.items():
            yield from _leaves(item, codec.child_path(path, key), depth + 1)
    else:
        yield path, codec.encode(value)
