"""Workers with no sampler, whose steps can be told apart in the group's weights."""

import functools

import torch

from swarmfill.torch import DiLoCo, StreamingDiLoCo

ROUND = 40


def build(scheme, parts=20, values=64):
    """Each worker trains its own row, which is whole blocks in each part."""
    model = torch.nn.Module()
    model.weight = torch.nn.Parameter(torch.zeros(parts, 2, values))
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    if scheme == "diloco":
        outer = functools.partial(torch.optim.SGD, lr=1.0)
        return model, DiLoCo(model, optimizer, inner_steps=ROUND, outer=outer)
    options = {"parts": parts, "outer_momentum": 0, "precision": torch.float32}
    return model, StreamingDiLoCo(model, optimizer, inner_steps=ROUND, **options)


def step(model, row, worker, size=1.0):
    (-size * model.weight[:, row].sum()).backward()
    return worker.commit()
