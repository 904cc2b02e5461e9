"""A sampler's state: as it begins, as it is loaded, and under new settings."""

from __future__ import annotations

import copy
import logging
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from swarmfill.data import old_samplers
from swarmfill.data.leases import Account
from swarmfill.data.pool import BatchPool
from swarmfill.data.quarantine import Health
from swarmfill.data.shuffle import SampleOrder
from swarmfill.data.spans import Record, Span, trimmed
from swarmfill.state import restoring

log = logging.getLogger(__name__)


def first_state(settings: Mapping[str, Any]) -> dict[str, Any]:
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
        return copied(saved)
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
    accounts = list(map(Account.from_text, state["leases"].values()))
    state |= changed | {"made_with": dict(settings), "leases": {}}
    pool = BatchPool(state, SampleOrder(state))
    for account in accounts:
        pool.put([*account.uncarried(), *account.ahead()])
    if size := changed.get("batch_size"):
        pool.banned = frozenset()  # They may only have been too many for the memory.
        pool.put([piece for span in pool.take_all() for piece in _recut(span, size)])
    pool.commit()
    return state


def with_new_parts(saved: Mapping[str, Any], sources: Sequence[Sequence[int]]) -> dict[str, Any]:
    """`sources` lists, for each new part of a streaming model, the old ones that it overlaps.

    A new part has carried a batch only if all of those had. So no batch is lost.
    """
    state = migrated(saved, saved.get("seed", 0))
    accounts = list(map(Account.from_text, state["leases"].values()))
    state["leases"] = {}
    pool = BatchPool(state, SampleOrder(state))
    unused = [span for each in accounts for span in (*each.uncarried(), *each.ahead())]
    repeated = 0
    for span in (*pool.take_all(), *unused):
        counts = [
            [span.carried[at] if at < len(span.carried) else 0 for at in old] for old in sources
        ]
        repeated += max(max(each) - min(each) for each in counts)
        pool.put([replace(span, carried=trimmed(bytes(map(min, counts))))])
    pool.commit()
    if repeated:
        log.warning(
            "About %d batches had reached only some of the old parts, and will count twice in some "
            "of the weights. A multiple of the old number of parts avoids that.",
            repeated,
        )
    return state


def _recut(span: Span, size: int) -> Iterator[Span]:
    """Batches of at most that size, with nothing against them."""
    old = span.record
    for batch in span.batches():
        for first in range(0, batch.size, size):
            record = Record(old.without, old.only[first : first + size], owed=old.owed)
            start = batch.start + (0 if old.only else first)
            yield Span(start, min(size, batch.size - first), carried=batch.carried).with_record(
                record
            )
