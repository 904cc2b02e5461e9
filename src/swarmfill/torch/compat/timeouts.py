"""A function that torchtitan 0.3.0 calls after its first step, and that is new in PyTorch 2.14."""

from __future__ import annotations

import torch.distributed as dist


def supply_set_timeout() -> None:
    if not hasattr(dist, "set_timeout"):
        vars(dist)["set_timeout"] = dist.distributed_c10d._set_pg_timeout
