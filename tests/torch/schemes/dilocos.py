"""Both DiLoCos, set up so that one test can run under each."""

import pytest
import torch

from swarmfill.torch import DiLoCo, StreamingDiLoCo
from tests.torch.schemes.jobs import SCHEMES

OPTIONS = {"inner_steps": 4, "outer_momentum": 0, "precision": torch.float32, "overlap": 0}
MAKERS = {
    "diloco": lambda *built, **more: DiLoCo(*built, **SCHEMES["diloco"][1], **more),
    "1 part": lambda *built, **more: StreamingDiLoCo(*built, parts=1, **OPTIONS, **more),
    "4 parts": lambda *built, **more: StreamingDiLoCo(*built, parts=4, **OPTIONS, **more),
}
each_scheme = pytest.mark.parametrize("scheme", MAKERS)


def groups_weight(replica):
    """A wild worker's own live weights say nothing of the group's."""
    if isinstance(replica, StreamingDiLoCo):
        return replica.synced()["weight"]
    with replica._lock:
        return replica._vector.params[0].clone()
