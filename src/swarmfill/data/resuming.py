"""A sampler's state: as it begins, as it is loaded, and under new settings."""

from __future__ import annotations

import copy
import itertools
import logging
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from swarmfill.data import balance, dormant, ledger, old_samplers, parts, revising, sources, untried
from swarmfill.data.pool import BatchPool
from swarmfill.data.quarantine import Health
from swarmfill.data.spans import Parked, Record, Span, trimmed
from swarmfill.data.supply import Supply, dealt_in
from swarmfill.errors import ConfigError
from swarmfill.state import restoring

log = logging.getLogger(__name__)

_DEFAULTS: dict[str, Any] = {
    "fingerprint": None,
    "sources": None,
    "block": 1,
    "samples": None,
    "ramp": (),
}
"""The settings that a stored state may lack."""
_REPLACED = "made_with", "orders"


def first_state(settings: Mapping[str, Any]) -> dict[str, Any]:
    state = _empty_state(settings)
    revising.take_sources(state, state["made_with"])
    return state


def _empty_state(settings: Mapping[str, Any]) -> dict[str, Any]:
    settings = _DEFAULTS | dict(settings)
    return {
        **settings,
        "made_with": dict(settings),  # `apply` may change the others, such as to stop early.
        **revising.NO_SOURCES,  # A `Catalog`, and the `Phase`s that are in use, all as text.
        "steps": 0,
        "next": 0,  # The first position of stream 0 that was never handed out.
        "returned": [],  # Spans with no record, as text and in order.
        "quarantine": [],  # Those with a record, and those that wait for one of them.
        **ledger.none(),
        "open": None,  # The first position in those three that is not merely owed.
        "lab_next": [],  # The same two for the labs' streams.
        "lab_open": [],
        "reserves": "",  # Each stream's `Shelf`, as text.
        "reserved": [],  # How many samples each of those holds.
        "balance": "",  # Each stream's `Tally`.
        "aside": [],  # Spans that wait for the end of a source's epoch, as text and in order.
        **dormant.none(),
        "parts": [],  # The cuts of a streaming model that the spans' `carried` refer to, as text.
        "owed": 0,  # How many samples are parked, or were kept from the last worker.
        "retrying": False,  # Some of those can be dealt, or have been.
        "health": Health({}).saved(),
        "fatal": [],  # The samples that are out for the rest of the run.
        "skipped": 0,
        "skipped_in": {},  # By source, those that failed there.
        "untried": "",  # By slot, the last epoch whose samples may be untried, if not 0.
        "lead": 0,  # The most batches that all leases have had room for.
        "last_skip": 0,  # The count that the latest restore with a skip asked for. See `migrated`.
        "passed_over": 0,  # How many samples restores have skipped.
    }


def copied(state: Mapping[str, Any]) -> dict[str, Any]:
    """A deep copy that does not visit each text. It is made after every step."""
    found = {name: copy.copy(value) for name, value in dict(state).items()}
    found["health"] = {name: copy.copy(value) for name, value in found["health"].items()}
    return found


def migrated(saved: Mapping[str, Any], seed: int) -> dict[str, Any]:
    """A copy in today's form.

    If it has no record of its last skip, `last_skip` is the negative of the most that this can
    have asked for.
    """
    state = _migrated(saved, seed)
    if "last_skip" not in saved:
        state["last_skip"] = -state["passed_over"]
    if "lead" not in saved:
        counts = ledger.Ledger(state).counts_ahead()
        state["lead"] = len(counts) * max(counts.values(), default=0)
    return state


def _migrated(saved: Mapping[str, Any], seed: int) -> dict[str, Any]:
    if "catalog" in saved:
        later = {"parts": [], "reserves": "", "reserved": [], "skipped_in": {}}
        return later | {"untried": ""} | dormant.none() | copied(saved)
    if "quarantine" in saved:
        kept = {name: each for name, each in copied(saved).items() if name not in _REPLACED}
        return (
            _empty_state(saved["made_with"])
            | kept
            | old_samplers.one_source(saved)
            | old_samplers.leases(saved)
        )
    settings, values, unused = old_samplers.read(saved, seed)
    state = _empty_state(settings) | copy.deepcopy(values)
    pool = BatchPool(state)
    pool.put(unused)
    pool.commit()
    return state


def resumed(
    saved: Mapping[str, Any], settings: Mapping[str, Any], appended: bool = False, skip: int = 0
) -> dict[str, Any]:
    """Those of `settings` that differ from what the saved run began with replace the run's.

    A plain sampler of another length has other data, unless that was only `appended` to.
    """
    state = migrated(saved, settings["seed"])
    state["balance"] = balance.renewed(state["balance"])
    before = state["made_with"]
    changed = {name: new for name, new in settings.items() if not is_same(new, before[name])}
    for name, new in changed.items():
        if name != "sources":
            restoring.log_replaced(f"the sampler's {name}", before[name], new)
    if "length" in changed and not (appended or settings["sources"] or before["sources"]):
        if skip:
            raise ConfigError("Cannot skip samples of another data set. Nothing was loaded.")
        log.warning(
            "The data set is another one, so the sampler starts at its first epoch. If samples "
            "were only added at its end, pass appended=True, and no used one comes again."
        )
        return first_state(settings) | {"last_skip": state["last_skip"]}
    pool = end_leases(state)
    if skip:  # Under the saved run's weights, since it is that run's samples that are meant.
        pool.pass_over(skip)
        state["last_skip"] = skip
    if changed:
        pool.put(pool.reserves.release())
    pool.commit()
    old_size = state["batch_size"]  # A skip may have passed a step of the ramp.
    state |= changed | {"made_with": _DEFAULTS | dict(settings)}
    if changed.keys() & {"batch_size", "ramp"}:
        ramp = settings["ramp"] or ((0, settings["batch_size"]),)
        state["batch_size"] = ramp[sources.stage_at(ramp, dealt_in(state))][1]
    if changed.keys() & {"sources", "length", "epochs", "shuffle", "seed", "block"}:
        revising.take_sources(state, settings)
    if revising.has_misplaced(state):
        pool, moved = revising.void(state)
        _put_in_size(moved, pool, state["batch_size"])
        pool.commit()
    pool = BatchPool(state)
    pool.quarantine = list(map(_due, (*pool.quarantine, *pool.dormant.take_all())))
    if (size := state["batch_size"]) != old_size:
        pool.banned = frozenset()  # They may only have been too many for the memory.
        _put_in_size([*pool.take_all(), *_before_scraps(pool.supply)], pool, size)
    pool.commit()
    if changed or skip:
        state["untried"] = untried.after_restore(pool.supply)
    return state


def _due(span: Span) -> Span:
    """A restore may have mended the program or the data, so what is parked gets another try."""
    if span.record.parked in (Parked.NO, Parked.STOCK):
        return span
    return span.noting(parked=Parked.REST if span.is_spare else Parked.DUE, rounds=0)


def is_same(ours: Any, theirs: Any) -> bool:
    """A setting may have come through a format that has no tuples."""
    return bool(ours == theirs) or msgspec.json.encode(ours) == msgspec.json.encode(theirs)


def end_leases(state: dict[str, Any]) -> BatchPool:
    """Gives a pool that has all their unused batches back. The caller must `commit` it."""
    pool = BatchPool(state)
    pool.put(ledger.unused(state))
    state |= ledger.none()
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


def _before_scraps(supply: Supply) -> Iterator[Span]:
    """The fresh samples to deal apart, if the new size would end an epoch on a batch of one."""
    for stream, start in enumerate(list(supply.nexts)):
        size, left = supply.batch_size, supply.left_in_lap(stream)
        if left % size == 1 and supply.order.lap(start)[0] < start:
            yield (span := Span(start, min(left, size + 1)))
            supply.move(stream, span.stop)


def _put_in_size(found: Iterable[Span], pool: BatchPool, size: int) -> None:
    recut = (piece for span in _stretches(found, pool) for piece in _recut(span, size))
    pool.put_recut(piece for span in recut for piece in revising.not_empty(span, pool))


def _stretches(found: Iterable[Span], pool: BatchPool) -> list[Span]:
    """Batches with no count against them. Neighbors that the same parts lack become one."""
    joined: list[Span] = []
    batches = (batch for span in found for batch in span.unlike_batches())
    for batch in sorted(batches, key=lambda each: each.start):
        old, last = batch.record, joined[-1] if joined else None
        new = batch.with_record(Record(old.without, old.only, owed=old.owed))
        if old.control:  # Its next trial fills it up to the new size.
            new = batch
        elif old.spared:  # The last worker still does not get it.
            new = new.noting(lost=1, spared=True, raised=old.raised)
        elif batch.is_spare or (old.parked == Parked.STOCK and old.only):
            new = new.noting(parked=Parked.REST)
        follows = last and last.stop == new.start > pool.epoch_of(new) and not old.only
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
