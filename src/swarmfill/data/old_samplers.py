"""Reads the older forms of the sampler's state. None has sources, and some have a dict a batch."""

from __future__ import annotations

import bisect
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import msgspec

from swarmfill.data import ledger, quarantine
from swarmfill.data.catalog import Catalog, Kept
from swarmfill.data.leases import Account
from swarmfill.data.order import SampleOrder
from swarmfill.data.phases import Phase
from swarmfill.data.shuffle import Edition
from swarmfill.data.sources import PLAIN
from swarmfill.data.spans import Record, Span
from swarmfill.errors import ConfigError

_SETTINGS = ("length", "batch_size", "epochs", "shuffle", "seed", "inner_steps")
_KEPT = (*_SETTINGS, "steps", "next", "fatal", "skipped")

Read = tuple[dict[str, Any], dict[str, Any], list[Span]]
"""The settings that the run began with, the values that are kept, and the unused batches."""


def read(saved: Mapping[str, Any], seed: int) -> Read:
    """The leases end, since no worker of an earlier release can be in this run."""
    if "made_with" not in saved:
        return _read_shares(saved, seed)
    values = {name: saved[name] for name in _KEPT if name in saved} | one_source(saved)
    values["health"] = quarantine.Health(saved["record"]).saved()
    leased = (each for lease in saved.get("leases", {}).values() for each in lease["batches"])
    masks = saved.get("partial", [])
    unused = [
        _span(batch, _mask_at(masks, batch["start"]))
        for batch in _unpacked([*saved["returned"], *leased])
    ]
    unused += (span for debt in saved.get("owed", {}).values() for span in _uncarried(debt))
    # Spared samples were counted as skipped when their batch went. That batch is owed instead.
    order, length = SampleOrder(values), saved["length"]
    waiting = {index for span in unused if span.record.raised for index in order.samples(span)}
    spared = [index for index in saved.get("spared", ()) if index not in waiting]
    first = min((span.start for span in unused), default=saved["next"])
    start, size = max(first // length - 1, 0) * length, saved["batch_size"]
    for at in range(0, len(spared), size):
        only, strikes = tuple(spared[at : at + size]), quarantine.MAX_STRIKES - 1
        record = Record(only=only, half=True, owed=True, lost=2, strikes=strikes, spared=True)
        unused.append(Span(start, len(only), noted=record))
    values["skipped"] = max(values["skipped"] - len(spared), 0)
    return dict(saved["made_with"]), values, unused


def one_source(saved: Mapping[str, Any]) -> dict[str, Any]:
    """The catalog and the phase that give the same order.

    Each of `orders` is a shuffle before a restore: the first epoch without it, and its settings.
    """
    length, editions, epoch = saved["length"], list[Edition](), 0
    for end, shuffle, seed in *saved.get("orders", ()), (None, saved["shuffle"], saved["seed"]):
        if end is None or end > epoch:
            editions.append(Edition(epoch * length, epoch, length, seed if shuffle else None, 1))
            epoch = end or 0
    return {
        "catalog": Catalog((Kept(PLAIN, tuple(editions)),)).to_text(),
        "phases": [Phase(0, None, (0,), (0,), (1,), 1.0, 0).to_text()],
    }


def leases(saved: Mapping[str, Any]) -> dict[str, Any]:
    """Each account was one text."""
    accounts = ledger.Ledger(ledger.none())
    for name, text in saved["leases"].items():
        accounts.add(name, msgspec.json.decode(text, type=Account))
    return accounts.close()[0]


def _unpacked(batches: Iterable[Any]) -> Iterator[Mapping[str, Any]]:
    for each in batches:
        if isinstance(each, Mapping):
            yield each
        else:
            start, size, count = each
            for at in range(start, start + size * count, size):
                yield {"start": at, "stop": at + size}


def _mask_at(masks: list[list[Any]], position: int) -> int:
    """Each entry is a start, a stop, and the parts that have carried what lies between."""
    at = bisect.bisect(masks, position, key=lambda entry: entry[0]) - 1
    return int(masks[at][2], 16) if at >= 0 and position < masks[at][1] else 0


def _uncarried(debt: Mapping[str, Any]) -> Iterator[Span]:
    """The batches that one worker had trained on, and that some part lacked."""
    carried = debt["carried"]
    for stretch in debt["stretches"]:
        for at in range(stretch["count"]):
            since = (1 << part for part, n in enumerate(carried) if stretch["serial"] + at < n)
            if (mask := int(stretch["before"], 16) | sum(since)) != (1 << len(carried)) - 1:
                start = stretch["start"] + at * stretch["size"]
                batch = {"start": start, "stop": start + stretch["size"], **stretch["history"]}
                yield _span(batch, mask)


def _span(batch: Mapping[str, Any], mask: int) -> Span:
    lists = "without", "faults", "workers", "missing"
    numbers = "half", "doubts", "excused", "due", "lost", "since", "overruns"
    known: dict[str, Any] = {name: tuple(batch[name]) for name in lists if name in batch}
    known |= {name: batch[name] for name in numbers if name in batch}
    lost, raised = batch.get("lost", 0), bool(batch.get("raised"))
    # Its deaths did not convict it under the rules of the time, so they do not now.
    each = quarantine.SURE_STRIKES if batch.get("among", 1) == 1 else 1
    known |= {"strikes": min(lost * each, quarantine.MAX_STRIKES - 1), "raised": raised}
    carried = bytes(mask >> part & 1 for part in range(mask.bit_length()))
    span = Span(batch["start"], batch["stop"] - batch["start"], carried=carried)
    return span.noting(**known, spared=raised or lost > 1)


def _read_shares(saved: Mapping[str, Any], seed: int) -> Read:
    """The first form counted shares, and had no seed unless it shuffled."""
    if "next_share" not in saved:
        raise ConfigError("What was saved in this sampler's place is not a Sampler's state.")
    shuffle = saved["seed"] is not None
    known = {**saved, "shuffle": shuffle, "seed": saved["seed"] if shuffle else seed}
    length, size, count = saved["length"], saved["batch_size"], saved["inner_steps"]

    def position(batch: int) -> int:
        epoch, number = divmod(batch, -(-length // size))
        found = int(epoch * length + number * size)
        return found if saved["epochs"] is None else min(found, int(saved["epochs"] * length))

    unused = [
        Span(position(batch), position(batch + 1) - position(batch)).noting(workers=(*names[:2],))
        for share, names in saved["returned"].items()
        for batch in range(share * count, (share + 1) * count)
        if position(batch) < position(batch + 1)
    ]
    values: dict[str, Any] = {"steps": saved["steps"], "skipped": saved["skipped"]}
    values |= one_source(known) | {"next": position(saved["next_share"] * count)}
    return {name: known[name] for name in _SETTINGS}, values, unused
