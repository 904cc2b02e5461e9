"""Brings a state's sources into line with a program's, at a run's start and at a restore."""

from __future__ import annotations

import logging
from collections.abc import Iterator, Mapping
from typing import Any

from msgspec.structs import replace

from swarmfill.data import catalog, dormant, phases, sources
from swarmfill.data.catalog import MOST_STREAMS, STREAM_SPACE, Catalog, Kept
from swarmfill.data.order import SampleOrder
from swarmfill.data.phases import Phase
from swarmfill.data.pool import BatchPool
from swarmfill.data.sources import MOST_SOURCES, PLAIN, SOURCE_SPACE
from swarmfill.data.spans import Span
from swarmfill.data.supply import Supply
from swarmfill.errors import ConfigError

log = logging.getLogger(__name__)

NO_SOURCES = {
    "catalog": Catalog().to_text(),
    "phases": [Phase(0, 0, (), (), ()).to_text()],
}
_SURELY_SOME = 32
"""A batch that should keep so many samples has some: a weave is never that uneven."""


def take_sources(state: dict[str, Any], settings: Mapping[str, Any]) -> None:
    """Each source goes on from where it was."""
    supply = Supply(state)
    old, reached = supply.catalog, supply.reached()
    new = _catalog(old, reached, settings)
    added = range(len(old.audiences), len(new.audiences))
    bases = [stream * STREAM_SPACE for stream in added]
    state |= {
        "catalog": new.to_text(),
        "phases": [*state["phases"], *(Phase(at, at, (), (), ()).to_text() for at in bases)],
        "lab_next": [*state["lab_next"], *bases],
        "lab_open": [*state["lab_open"], *(None for _ in added)],
    }
    supply = Supply(state)
    for stream, position in enumerate(supply.nexts):
        slots = tuple(slot for slot, each in enumerate(new.sources) if each.stream == stream)
        present = supply.present(stream)
        is_alone = len(slots) == 1 and not new.sources[slots[0]].dropped
        goes_on = is_alone and present.stop is None and present.slots == slots
        firsts = tuple(reached.get(slot, 0) for slot in slots)
        ended = Phase(position, position, slots, firsts, (0,) * len(slots))
        supply.begin(stream, replace(present, stage=-1) if goes_on else ended)
    supply.has_fresh(0)
    state |= supply.saved()


def has_misplaced(state: Mapping[str, Any]) -> bool:
    """Whether a phase still draws on a source that was dropped, or has gone to another stream."""
    kept = catalog.from_text(state["catalog"])
    return any(_misplaced(phase, kept) for phase in map(phases.from_text, state["phases"]))


def void(state: dict[str, Any]) -> tuple[BatchPool, list[Span]]:
    """Takes those sources out of the unused batches.

    A dropped source's samples are counted as skipped. The others get places in their sources' new
    streams. The caller must put those batches in the pool, and `commit` it. No lease may be out.
    """
    kept, pool = catalog.from_text(state["catalog"]), BatchPool(state)
    unused, before = pool.take_all(), pool.order
    texts, leaving = [], {}
    for phase in map(phases.from_text, state["phases"]):
        unfit = _misplaced(phase, kept)
        leaving[phase.start] = {slot for slot in unfit if not kept.sources[slot].dropped}
        texts.append(replace(phase, void=tuple(sorted({*phase.void, *unfit}))).to_text())
    state |= {"phases": texts, "returned": [], "quarantine": [], "aside": []} | dormant.none()
    moved = _move(state, [piece for span in unused for piece in _pieces(span, before, leaving)])
    pool = BatchPool(state)
    lost = sum(map(before.count, unused)) - sum(map(pool.order.count, (*unused, *moved)))
    pool.put(piece for span in unused for piece in not_empty(span, pool))
    pool.note_passed_over(lost, "of sources that were dropped")
    return pool, moved


def _pieces(
    span: Span, order: SampleOrder, leaving: Mapping[int, set[int]]
) -> Iterator[tuple[int, Span]]:
    """What each batch has of each slot that leaves its phase, at that source's own positions."""
    if not (phase := order.phase(span.start)) or not (slots := leaving[phase.start]):
        return
    for batch in span.unlike_batches():
        if only := batch.record.only:  # Its position says no more than its epoch.
            reached = phase.reached(order.lap(batch.start)[0])
            for slot in slots:
                if own := tuple(each for each in only if order.catalog.located(each)[0] == slot):
                    yield slot, replace(batch, start=reached[slot], size=len(own)).noting(only=own)
        else:
            for slot, first, stop in phase.split(batch.start, batch.stop):
                if slot in slots and first < stop:
                    yield slot, replace(batch, start=first, size=stop - first)


def _move(state: dict[str, Any], pieces: list[tuple[int, Span]]) -> list[Span]:
    """Gives those batches at new positions in their sources' streams. Neighbors share a phase."""
    runs: list[tuple[int, list[Span]]] = []
    for slot, batch in sorted(pieces, key=lambda each: (each[0], each[1].start)):
        if runs and (runs[-1][0], runs[-1][1][-1].stop) == (slot, batch.start):
            runs[-1][1].append(batch)
        else:
            runs.append((slot, [batch]))
    supply, moved = Supply(state), list[Span]()
    for slot, run in runs:
        first = run[0].start
        shift = supply.repeat(slot, first, run[-1].stop - first) - first
        moved += (replace(batch, start=batch.start + shift) for batch in run)
    count = supply.catalog.moved + sum(batch.size for batch in moved)
    state |= supply.saved() | {"catalog": replace(supply.catalog, moved=count).to_text()}
    return moved


def _misplaced(phase: Phase, kept: Catalog) -> set[int]:
    drawn = {slot for slot, count in zip(phase.slots, phase.counts, strict=True) if count}
    stream, held = kept.stream_of(phase.start), drawn.difference(phase.void)
    return {at for at in held if kept.sources[at].dropped or kept.sources[at].stream != stream}


def not_empty(span: Span, pool: BatchPool) -> Iterator[Span]:
    phase = pool.order.phase(span.start)
    uneven = 2 * len(phase.void) * len(phase.slots).bit_length() + 1 if phase else 1
    if pool.order.count(span) >= min(_SURELY_SOME, uneven, span.size) * span.count:
        yield span
    elif pool.order.count(span):
        empty = {at for at, each in enumerate(span.batches()) if not pool.order.count(each)}
        yield from (piece for at, piece in span.isolated(empty) if at not in empty)


def _catalog(old: Catalog, reached: Mapping[int, int], settings: Mapping[str, Any]) -> Catalog:
    declared, audiences = sources.declared_in(settings), list(old.audiences)
    known = {each.name: each for each in old.sources}
    added = [name for name, each in declared.items() if each and name not in known]
    found = []
    for slot, source in enumerate([*old.sources, *(Kept(name, ()) for name in added)]):
        position = reached.get(slot, 0)
        if not (own := declared.get(source.name)):
            if source.name not in declared and added and position and not source.dropped:
                raise _may_be_renamed(source.name, added[0])
            if not source.dropped:
                log.warning("The source %r is dropped, after %d samples.", source.name, position)
            found.append(replace(source, dropped=True))
            continue
        if position and own.length < source.length:
            raise ConfigError(
                f"Cannot restore: the source {source.name!r} has {own.length:,} samples, and the "
                f"saved run's had {source.length:,}. Nothing was loaded. A source may only grow at "
                f"its end. To replace it, pass {source.name!r}: None, and give this one a new name."
            )
        if old.sources and not source.editions:
            log.warning("The source %r is new, and begins at its first epoch.", source.name)
        elif position and own.length > source.length:
            more = own.length - source.length
            log.warning(
                "The source %r has %d more samples, which join its epoch.", source.name, more
            )
        audiences += [own.labs] * (own.labs not in audiences)
        editions = source.reordered(position, *catalog.order_of(own, settings)).editions
        found.append(
            Kept(source.name, editions, own.weights, own.epochs, audiences.index(own.labs))
        )
    is_too_long = len(found) > 1 and max(each.length for each in found) > SOURCE_SPACE
    if is_too_long or len(found) > 4 * MOST_SOURCES or len(audiences) > MOST_STREAMS:
        raise ConfigError(
            f"In all its life, a run may have {4 * MOST_SOURCES:,} sources of up to "
            f"{SOURCE_SPACE:,} samples, for {MOST_STREAMS} sets of labs. Nothing was loaded."
        )
    return Catalog(tuple(found), tuple(audiences), old.moved)


def _may_be_renamed(gone: str, added: str) -> ConfigError:
    plain = " That is the name of a plain sampler's samples." * (gone == PLAIN)
    return ConfigError(
        f"Cannot restore: the saved run's source {gone!r} is missing here, and {added!r} is new."
        f"{plain} Nothing was loaded. If it is the same data, keep its name, or its used samples "
        f"would come again. To drop it, pass {gone!r}: None."
    )
