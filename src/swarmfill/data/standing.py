"""How far a run has come through its sources. Each function reads a copy of a sampler's state."""

from __future__ import annotations

import bisect
import functools
import math
from collections.abc import Mapping
from typing import Any

from swarmfill.data import aside, balance, catalog, phases, spans
from swarmfill.data.catalog import STREAM_SPACE, Catalog
from swarmfill.data.supply import Supply, dealt_in
from swarmfill.ops.report import SourceShare


def is_done(state: Mapping[str, Any]) -> bool:
    supply = Supply(state)
    return not (state["retrying"] or any(_is_open(state, supply, at) for at in supply.awaited))


def owed(state: Mapping[str, Any]) -> int:
    """What is parked or kept from the last worker, and what given-up streams have left."""
    if not ((given_up := balance.given_up(state["balance"])) and is_done(state)):
        return int(state["owed"])
    supply, texts = Supply(state), (*state["returned"], *state["quarantine"], *state["aside"])
    order, unused = supply.order, (s for s in map(spans.from_text, texts) if not s.record.owed)
    dealt = sum(order.count(span) for span in unused if order.exists(span.start))
    fresh = 0
    for stream in filter(supply.has_fresh, given_up):
        front = supply.nexts[stream] - supply.reserved[stream]
        for slot, position in supply.present(stream).reached(front).items():
            source = supply.catalog.sources[slot]
            end = source.end(state["epochs"]) or source.epoch_at(position).stop
            fresh += max(end - position, 0) if source.weight_at(supply.count_in_force) else 0
    return int(state["owed"] + state["lent"] + dealt + fresh)


def settled(state: Mapping[str, Any]) -> int:
    """How many samples lie before each stream's first unused one."""
    first, *others = firsts(state)
    return max(dealt_in({**state, "next": first, "lab_next": others, "reserved": ()}), 0)


def failures(state: Mapping[str, Any], name: str) -> tuple[int, int]:
    """How many of that source's samples are given up or put aside, and of how many."""
    supply, through = Supply(state), settled(state)
    slot = supply.catalog.names.index(name)
    blamed, read = aside.count_blamed(state["aside"], slot), max(through - state["passed_over"], 0)
    if len(supply.catalog.sources) == 1:
        return state["skipped"] + blamed, read
    first = firsts(state)[supply.catalog.sources[slot].stream]
    phase = supply.order.phase(first)
    own = phase.reached(first).get(slot, 0) if phase else supply.reached()[slot]
    return state["skipped_in"].get(name, 0) + blamed, own * read // max(through, 1)


def least_epoch(state: Mapping[str, Any]) -> int:
    supply, texts = Supply(state), state["phases"]
    reached = supply.reached()
    # A source that has changed its labs may have unused samples in several streams and phases.
    for stream, (unused, fresh) in enumerate(zip(firsts(state), supply.nexts, strict=True)):
        at = bisect.bisect(state["aside"], spans.key_of(stream * STREAM_SPACE))
        first = min((unused, *map(spans.turn_of, state["aside"][at : at + 1])))
        since, until = (phases.place_of(texts, each) for each in (first, fresh))
        for phase in map(phases.from_text, texts[max(since, 0) : until + 1]):
            given = zip(phase.reached(max(first, phase.start)).items(), phase.counts, strict=True)
            for (slot, position), count in given:
                if count and slot not in phase.void:
                    reached[slot] = min(reached[slot], position)
    found = []
    for slot, source in enumerate(supply.catalog.sources):
        if not source.dropped and any(weight for _, weight in source.weights):
            position, end = reached[slot], source.end(state["epochs"])
            found.append(source.epoch_at(position if end is None else min(position, end)).number)
    return min(found)


def total(state: Mapping[str, Any]) -> int | None:
    """The run's samples. It is None if they do not end, or if that depends on the weights."""
    kept = catalog.from_text(state["catalog"])
    found, dropped = _ends(kept, state["epochs"])
    if found is not None and dropped:
        found += sum(map(Supply(state).reached().__getitem__, dropped))
    return min(filter(None, [found, state["samples"]]), default=None)


def progress(state: Mapping[str, Any]) -> dict[str, SourceShare]:
    supply = Supply(state)
    kept, count, reached = supply.catalog, supply.count_in_force, supply.reached()
    weights = [supply.weight(stream) for stream in supply.streams]
    tallies = balance.tallies(state["balance"], len(weights))
    all_weights, recent = math.fsum(weights), math.fsum(each.recent for each in tallies)
    found = {}
    for slot, source in enumerate(kept.sources):
        if source.dropped:
            continue
        position, end, tally = reached[slot], source.end(state["epochs"]), tallies[source.stream]
        is_live = weights[source.stream] and (end is None or position < end)
        weight = source.weight_at(count) if is_live else 0.0
        within = weight and weight / weights[source.stream]
        epoch, labs = source.epoch_at(position), kept.audiences[source.stream]
        found[source.name] = SourceShare(
            source.name,
            position,
            epoch.number + (position - epoch.start) / epoch.edition.length,
            weight and weight / all_weights,
            within * tally.recent / recent if recent else weight and weight / all_weights,
            round(within * tally.behind),
            labs,
            tally.readers if labs else None,
            _is_open(state, supply, source.stream),
        )
    return found


def _is_open(state: Mapping[str, Any], supply: Supply, stream: int) -> bool:
    first = (state["open"], *state["lab_open"])[stream]
    return supply.has_fresh(stream) or (first is not None and supply.order.exists(first))


def firsts(state: Mapping[str, Any]) -> list[int]:
    """Each stream's first position that is not used."""
    pairs = zip(
        (state["open"], *state["lab_open"]), (state["next"], *state["lab_next"]), strict=True
    )
    return [fresh if first is None else min(first, fresh) for first, fresh in pairs]


@functools.lru_cache(16)
def _ends(kept: Catalog, epochs: float | None) -> tuple[int | None, list[int]]:
    """The samples of the sources that are to be used up, and the slots of the idle ones."""
    found, idle = 0, []
    for slot, source in enumerate(kept.sources):
        if source.dropped or not any(weight for _, weight in source.weights):
            idle.append(slot)
        elif (end := source.end(epochs)) is None or not source.weights[-1][1]:
            return None, []
        else:
            found += end
    return found, idle
