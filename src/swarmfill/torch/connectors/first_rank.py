"""Lets a worker's other ranks wait for rank 0 without a limit, which no collective can."""

from __future__ import annotations

import functools
import json
import os
import time
from collections.abc import Callable
from typing import TypeVar

import torch.distributed as dist
from torch._C._distributed_c10d import PrefixStore, Store
from torch.distributed.rendezvous import rendezvous

from swarmfill.errors import ConfigError, SwarmfillError

T = TypeVar("T")

_POLL_S = 0.02


def answer(decide: Callable[[], T]) -> T:
    """Every rank calls this, with a process group or before it, and only rank 0 runs `decide`.

    Its result is of plain values. If it raises, so do the others.
    """
    if not (met := _meeting()):
        return decide()
    store, rank = met
    # torchrun keeps its store when it starts the ranks again.
    store = PrefixStore(f"swarmfill {os.environ.get('TORCHELASTIC_RESTART_COUNT')}", store)
    key = f"answer {store.add(f'questions of {rank}', 1)}"
    if not rank:
        try:
            result = decide()
        except Exception as error:
            store.set(key, json.dumps([None, str(error), isinstance(error, ConfigError)]))
            raise
        store.set(key, json.dumps([result, None, False]))
        return result
    while not store.check([key]):
        time.sleep(_POLL_S)
    result, failure, is_refusal = json.loads(store.get(key))
    if failure is not None:
        raise (ConfigError if is_refusal else SwarmfillError)(failure)
    return result


def _meeting() -> tuple[Store, int] | None:
    """The ranks' store and this one's number, if there are several."""
    if dist.is_available() and dist.is_initialized():
        return dist.distributed_c10d._get_default_store(), dist.get_rank()
    return _launchers_store() if int(os.environ.get("WORLD_SIZE", 1)) > 1 else None


@functools.cache
def _launchers_store() -> tuple[Store, int]:
    """It is kept, since rank 0 may be its server, which the process group then shares."""
    store, rank, _ = next(rendezvous("env://"))
    return store, rank
