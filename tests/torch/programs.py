"""The programs whose checkpoints, each after four steps of the group, are in `stored/torch/`.

`NAME-1` was saved by commit 5155921, and `NAME-2` by 8fad8a0. So the defaults here must stay.
Those in `stored/torch/028297a/` were saved by that commit, after five batches.
"""

import torch
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.optim import lr_scheduler

import swarmfill
import swarmfill.torch

SAMPLES = torch.linspace(-1, 1, 120).view(40, 3)


class Rotary(nn.Module):
    def __init__(self, seed=0, theta=100.0):
        super().__init__()
        torch.manual_seed(seed)
        self.linear, self.norm = nn.Linear(3, 4), nn.BatchNorm1d(4)
        self.register_buffer("inv_freq", theta ** -torch.linspace(0, 1, 3), persistent=False)

    def forward(self, x):
        return (self.norm(self.linear(x * self.inv_freq)) - x[:, :1]).square().mean()


def scheduled(model, lr=0.01, weight_decay=0.01, total=20, **options):
    optimizer = torch.optim.AdamW(model.parameters(), lr, weight_decay=weight_decay)
    phases = [
        lr_scheduler.LinearLR(optimizer, 0.5, total_iters=2),
        lr_scheduler.CosineAnnealingLR(optimizer, total),
    ]
    scheduler = lr_scheduler.SequentialLR(optimizer, phases, [2])
    scaler = torch.amp.GradScaler("cpu", init_scale=4.0, growth_interval=3)
    options = {"clip_norm": 1.0, **options}
    return optimizer, swarmfill.torch.Replica(model, optimizer, scheduler, scaler, **options)


def sampled(model, lr=0.01, **options):
    optimizer = torch.optim.AdamW(model.parameters(), lr)
    options = {"ema_decay": 0.9, "sampler": swarmfill.Sampler(40, 4, epochs=2), **options}
    return optimizer, swarmfill.torch.Replica(model, optimizer, **options)


def by_hand(model, lr=0.01, **options):
    optimizer = torch.optim.SGD(model.parameters(), lr, momentum=0.9)

    def halve(step):
        optimizer.param_groups[0]["lr"] /= 2

    return optimizer, swarmfill.torch.Replica(model, optimizer, after_step=halve, **options)


def rounds(model, inner_steps=2, **options):
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    scheduler = lr_scheduler.StepLR(optimizer, 1, 0.5)
    training = swarmfill.torch.DiLoCo(
        model, optimizer, scheduler, inner_steps=inner_steps, **options
    )
    return optimizer, training


def sampled_rounds(model, **options):
    return rounds(model, sampler=swarmfill.Sampler(40, 4, epochs=2, inner_steps=2), **options)


def sampled_streaming(model, **options):
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    sampler = swarmfill.Sampler(40, 4, epochs=2)
    options = {"inner_steps": 4, "overlap": 0, "sampler": sampler, **options}
    return optimizer, swarmfill.torch.StreamingDiLoCo(model, optimizer, **options)


class Nested(nn.Module):
    """If `wrapped`, each kind of tensor lies within activation checkpointing."""

    def __init__(self, seed=0, wrapped=False):
        super().__init__()
        inner = Rotary(seed)
        inner.norm.bias = inner.linear.bias
        if wrapped:
            inner.norm = checkpoint_wrapper(inner.norm)
        self.inner = checkpoint_wrapper(inner) if wrapped else inner

    def forward(self, x):
        return self.inner(x)
