"""A sampler's state: as it begins, as older releases saved it, and under new settings."""

from __future__ import annotations

import copy
import logging
from collections.abc import Mapping
from typing import Any

from swarmfill.errors import ConfigError
from swarmfill.state import restoring
from swarmfill.worker import blame
from swarmfill.worker.carrying import Ledger
from swarmfill.worker.leases import Lease, unpacked

log = logging.getLogger(__name__)

_SETTINGS = ("length", "batch_size", "epochs", "shuffle", "seed", "inner_steps")


def first_state(settings: Mapping[str, Any]) -> dict[str, Any]:
    return {
        **settings,
        "made_with": dict(settings),  # `apply` may change the others, such as to stop early.
        "orders": [],  # The shuffles before a restore: (first epoch without it, shuffle, seed).
        "steps": 0,
        "next": 0,  # The first position that was never handed out.
        "returned": [],
        "leases": {},  # By worker.
        "owed": {},  # This and the next are the `Ledger`'s.
        "partial": [],
        "open": None,  # With leases, the first position that has yet to be used.
        "record": blame.new_record(),
        "fatal": [],  # This and the next three are the `Bans`.
        "spared": [],
        "trial_from": None,
        "tried_from": None,
        "skipped": 0,
    }


def migrated(saved: Mapping[str, Any], seed: int) -> dict[str, Any]:
    """A copy in today's form. The first form counted shares, and had no seed unless it shuffled."""
    if "made_with" in saved:
        state = copy.deepcopy(first_state(saved["made_with"]) | dict(saved))
        state["record"] = blame.new_record() | state["record"]
        for cases in (state["returned"], *(each["batches"] for each in state["leases"].values())):
            cases[:] = [blame.new_case(0, 0) | c if isinstance(c, dict) else c for c in cases]
        state["returned"] = list(unpacked(state["returned"]))
        return state
    if "next_share" not in saved:
        raise ConfigError("What was saved in this sampler's place is not a Sampler's state.")
    shuffle = saved["seed"] is not None
    known = {**saved, "shuffle": shuffle, "seed": saved["seed"] if shuffle else seed}
    state = first_state({name: known[name] for name in _SETTINGS})
    length, size, count = saved["length"], saved["batch_size"], saved["inner_steps"]

    def position(batch: int) -> int:
        epoch, number = divmod(batch, -(-length // size))
        found = int(epoch * length + number * size)
        return found if saved["epochs"] is None else min(found, int(saved["epochs"] * length))

    state.update(steps=saved["steps"], skipped=saved["skipped"])
    state["next"] = position(saved["next_share"] * count)
    state["returned"] = [
        blame.new_case(position(batch), position(batch + 1))
        for share in saved["returned"]
        for batch in range(share * count, (share + 1) * count)
        if position(batch) < position(batch + 1)
    ]
    return state


def resumed(saved: Mapping[str, Any], settings: Mapping[str, Any]) -> dict[str, Any]:
    """Those of `settings` that differ from what the saved run began with replace the run's."""
    state = migrated(saved, settings["seed"])
    leased = (case for entry in state["leases"].values() for case in Lease.of(entry).cases)
    owed = [case for name in list(state["owed"]) for case in Ledger(state).recall(name)]
    returned = sorted([*state["returned"], *leased, *owed], key=lambda case: case["start"])
    state.update(returned=returned, leases={}, open=None, trial_from=None)
    changed = {name: new for name, new in settings.items() if new != state["made_with"][name]}
    for name, new in changed.items():
        restoring.log_replaced(f"the sampler's {name}", state["made_with"][name], new)
    if "length" in changed:
        log.warning("The data set is another one, so the sampler starts at its first epoch.")
        return first_state(settings)
    if changed.keys() & {"shuffle", "seed"}:  # An epoch that has begun must keep its order.
        begun = -(-state["next"] // state["length"])
        state["orders"].append((begun, state["shuffle"], state["seed"]))
    if size := changed.get("batch_size"):
        state.update(fatal=[], spared=[])  # They may only have been too many for the memory.
        state["returned"] = [
            {**blame.new_case(start, min(start + size, case["stop"])), "without": [*given_up]}
            for case in state["returned"]
            for given_up in [case["without"]]
            for start in range(case["start"], case["stop"], size)
        ]
    return state | changed | {"made_with": dict(settings)}
