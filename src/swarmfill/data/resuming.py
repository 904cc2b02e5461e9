"""A sampler's state: as it begins, as it is loaded, and under new settings."""

from __future__ import annotations

import copy
import itertools
import logging
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from msgspec.structs import replace

from swarmfill.data import leases, old_samplers, parts
from swarmfill.data.pool import BatchPool, end_of
from swarmfill.data.quarantine import Health
from swarmfill.data.shuffle import SampleOrder
from swarmfill.data.spans import Record, Span, trimmed
from swarmfill.state import restoring

log = logging.getLogger(__name__)

_DEFAULTS: dict[str, Any] = {"fingerprint": None}
"""The settings that a stored state may lack."""


def first_state(settings: Mapping[str, Any]) -> dict[str, Any]:
    settings = _DEFAULTS | dict(settings)
    return {
        **settings,
        "made_with": dict(settings),  # `apply` may change the others, such as to stop early.
        "orders": [],  # The shuffles before a restore: (first epoch without it, shuffle, seed).
        "steps": 0,
        "next": 0,  # The first position that was never handed out.
        "returned": [],  # Spans with no record, as text and in order.
        "quarantine": [],  # Those with a record, and those that wait for one of them.
        "leases": {},  # By worker, its `Account` as text.
        "open": None,  # The first position in those three that is not merely owed.
        "aside": [],  # Spans of the present epoch that wait for its end, as text and in order.
        "parts": [],  # The cuts of a streaming model that the spans' `carried` refer to, as text.
        "owed": 0,  # How many samples the last worker was spared.
        "retrying": False,  # Some of those can be dealt, or have been.
        "health": Health({}).saved(),
        "fatal": [],  # The samples that are out for the rest of the run.
        "skipped": 0,
    }


def copied(state: Mapping[str, Any]) -> dict[str, Any]:
    """A deep copy that does not visit each text. It is made after every step."""
    found = {name: copy.copy(value) for name, value in dict(state).items()}
    found["health"] = {name: copy.copy(value) for name, value in found["health"].items()}
    return found | {"orders": copy.deepcopy(found["orders"])}


def migrated(saved: Mapping[str, Any], seed: int) -> dict[str, Any]:
    """A copy in today's form."""
    if "quarantine" in saved:
        state = _DEFAULTS | copied(saved) | {"made_with": _DEFAULTS | saved["made_with"]}
        return state | {key: list(saved.get(key, ())) for key in ("parts", "aside")}
    settings, values, unused = old_samplers.read(saved, seed)
    state = first_state(settings) | copy.deepcopy(values)
    pool = BatchPool(state, SampleOrder(state))
    pool.put(unused)
    pool.commit()
    return state


def resumed(saved: Mapping[str, Any], settings: Mapping[str, Any]) -> dict[str, Any]:
    """Those of `settings` that differ from what the saved run began with replace the run's."""
    state = migrated(saved, settings["seed"])
    changed = {name: new for name, new in settings.items() if new != state["made_with"][name]}
    for name, new in changed.items():
        restoring.log_replaced(f"the sampler's {name}", state["made_with"][name], new)
    if "length" in changed:
        log.warning("The data set is another one, so the sampler starts at its first epoch.")
        return first_state(settings)
    if changed.keys() & {"shuffle", "seed"}:  # An epoch that has begun must keep its order.
        begun = -(-state["next"] // state["length"])
        state["orders"].append((begun, state["shuffle"], state["seed"]))
    state |= changed | {"made_with": dict(settings)}
    size, found = changed.get("batch_size"), []
    if size and (last := _before_a_scrap(state)):
        state["next"] = last.stop
        found.append(last)
    pool = end_leases(state)
    if size:
        pool.banned = frozenset()  # They may only have been too many for the memory.
        stretches = _stretches([*pool.take_all(), *found], state["length"])
        pool.put_recut(piece for span in stretches for piece in _recut(span, size))
    pool.commit()
    return state


def end_leases(state: dict[str, Any]) -> BatchPool:
    """Gives a pool that has all their unused batches back. The caller must `commit` it."""
    pool = BatchPool(state, SampleOrder(state))
    pool.put(leases.unused(state["leases"].values()))
    state["leases"] = {}
    return pool


def cut_anew(state: dict[str, Any], cut: parts.Cut) -> None:
    """Makes these the model's parts. A state that names none is taken to have had them.

    A new part has carried a batch if all its values had. The old parts' counts are kept for the
    values of the others.
    """
    texts, text = state["parts"], cut.to_text()
    if not texts or texts[0] == text:
        state["parts"] = texts or [text]
        return
    cuts = list(map(parts.from_text, texts))
    *firsts, width = itertools.accumulate((each.parts for each in cuts), initial=0)
    ways = [
        [[first + at for at in old] for first, old in zip(firsts, sources, strict=True) if old]
        for sources in zip(*map(cut.sources, cuts), strict=True)
    ]
    pool, longest, recut = end_leases(state), 0, []
    for span in pool.take_all():
        had, longest = span.carried.ljust(width, b"\0"), max(longest, len(span.carried))
        has = bytes(max((min(had[at] for at in old) for old in each), default=0) for each in ways)
        recut.append(replace(span, carried=trimmed(has + had)))
    pool.put_recut(recut)
    pool.commit()
    state["parts"] = [text, *(t for t, at in zip(texts, firsts, strict=True) if at < longest)]


def _before_a_scrap(state: Mapping[str, Any]) -> Span | None:
    """The fresh samples to deal apart, if the new size would end this epoch on a batch of one."""
    size, left = state["batch_size"], -state["next"] % state["length"]
    left = left if (end := end_of(state)) is None else min(left, max(end - state["next"], 0))
    return Span(state["next"], min(left, size + 1)) if left % size == 1 else None


def _stretches(found: Iterable[Span], length: int) -> list[Span]:
    """Batches with nothing against them. Neighbors that the same parts lack become one."""
    joined: list[Span] = []
    for batch in sorted((b for span in found for b in span.batches()), key=lambda b: b.start):
        old, last = batch.record, joined[-1] if joined else None
        new = batch.with_record(Record(old.without, old.only, owed=old.owed))
        follows = last and last.stop == new.start and new.start % length and not old.only
        if last and follows and (last.carried, last.noted) == (new.carried, new.noted):
            joined[-1] = replace(last, size=last.size + new.size)
        else:
            joined.append(replace(new, serial=0))
    return joined


def _recut(batch: Span, size: int) -> Iterator[Span]:
    """Batches of at most that size. BatchNorm refuses one sample, so a last one gets a second."""
    edges, only = [*range(0, batch.size, size), batch.size], batch.record.only
    if size > 2 and len(edges) > 2 and batch.size % size == 1:
        edges[-2] -= 1
    if not (batch.carried or batch.noted) and (full := len(edges) - 3) > 0:
        yield Span(batch.start, size, full)
        del edges[:full]
    for first, stop in itertools.pairwise(edges):
        piece = replace(batch, start=batch.start + (0 if only else first), size=stop - first)
        yield piece.noting(only=only[first:stop])
