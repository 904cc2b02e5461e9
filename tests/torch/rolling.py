"""A group of PyTorch trainers, each a thread, whose joins are rolling pulls."""

import contextlib
import dataclasses
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import xxhash
from torch import nn

from swarmfill.torch import DiLoCo, Replica
from tests.torch.optimizers import SEPARABLE
from tests.worker.trickle import one_part_group_at_a_time

BUDGET_BYTES = 3 << 20
"""Under the size of the weights alone, so that the state has to roll."""
ROOMY_BYTES = 60 << 20


class Trainer:
    """Its rate changes at every step, its gradient is clipped, and every fifth step is skipped."""

    def __init__(self, seed, make=SEPARABLE["AdamW"], inner_steps=None, device="cpu", **options):
        torch.manual_seed(seed)
        self.model = nn.Sequential(*(nn.Linear(64, 64) for _ in range(12)))
        for layer in self.model:
            layer.register_buffer("table", torch.rand(1 << 16))
        self.model[3].weight.data = self.model[3].weight.data.T
        if make is SEPARABLE["fused"]:
            self.model[3].weight.data = self.model[3].weight.data.contiguous()
        self.device = device
        self.model.to(device)
        self.optimizers = make(list(self.model.parameters()))
        schedulers = [torch.optim.lr_scheduler.ExponentialLR(o, 0.99) for o in self.optimizers]
        options |= {"clip_norm": 0.01, "constant_buffers": ["*.table"]}
        self.training = (
            DiLoCo(self.model, self.optimizers, schedulers, inner_steps=inner_steps, **options)
            if inner_steps
            else Replica(self.model, self.optimizers, schedulers, **options)
        )
        self.digests, self.scopes, self.skipped = {}, set(), 0
        self.local, self.changes = bool(inner_steps), 0
        self._apply, self.training.apply = self.training.apply, self.apply

    def apply(self, update):
        self._apply(update)
        if update.partial:
            self.scopes.add(update.scope)
            self.skipped += not update.contributors
        else:
            # A DiLoCo worker's model is its trainer's, and goes on while updates are applied.
            named = self.training.state.tensors.items()
            group = {name.removeprefix("model."): each.detach() for name, each in named}
            self.digests[update.step] = self.digest(group if self.local else {})
            self.changes += bool(update.contributors) or not self.local

    def digest(self, instead=()):
        """Read without the adapter, so that it cannot vouch for itself."""
        own = [] if self.local else self.optimizers
        states = [o.state[p] for o in own for p in self.model.parameters() if p in o.state]
        weights = self.model.state_dict() | dict(instead)
        values = [*weights.values(), *torch.utils._pytree.tree_leaves(states)]
        arrays = (torch.as_tensor(each).detach().cpu().float().numpy() for each in values)
        return xxhash.xxh3_128_digest(b"".join(array.tobytes() for array in arrays))

    def step(self, worker):
        loss = (
            self.model(torch.ones(2, 64, device=self.device) * math.sin(worker.step))
            .square()
            .mean()
        )
        (loss * (math.inf if worker.core.step % 5 == 4 else 1)).backward()
        return worker.commit(loss)


class Group:
    def __init__(self, configs, stack):
        self.configs, self.stack, self.members = configs, stack, []
        self._threads, self._stop = stack.enter_context(ThreadPoolExecutor(3)), threading.Event()
        self._jobs = []
        self.slack = 0
        """After each step, a member rests for so many times as long."""

    def config(self, budget_bytes=BUDGET_BYTES):
        own = self.configs[len(self.members)]
        return dataclasses.replace(own, snapshot_budget_bytes=budget_bytes)

    def start(self, trainer, budget_bytes=BUDGET_BYTES, steps=3):
        enter = trainer.training.join if self.members else trainer.training.found
        self.run(trainer, enter(self.config(budget_bytes)))
        self.pass_steps(steps)

    def run(self, trainer, worker):
        def train():
            with worker:
                took_s = 0.0
                while not self._stop.wait(0.01 + self.slack * min(took_s, 0.15)):
                    began = time.monotonic()
                    trainer.step(worker)
                    took_s = time.monotonic() - began

        self.members.append((trainer, worker))
        self._jobs.append(self._threads.submit(train))
        self.stack.callback(self._jobs[-1].result)
        self.stack.callback(self._stop.set)

    def wait_for(self, condition):
        deadline = time.monotonic() + 60
        while not condition():
            assert not any(job.done() and [job.result()] for job in self._jobs)
            assert time.monotonic() < deadline
            time.sleep(0.005)

    def pass_steps(self, count):
        founder = self.members[0][1].core
        goal = founder.step + count
        self.wait_for(lambda: founder.step >= goal)

    def moment(self):
        """A pull gets one part group for each step."""
        return self.members[0][1].core.step if self.members else 0

    def assert_trains_alike(self, trainer, worker):
        """Gives the report."""
        self.run(trainer, worker)
        self.assert_alike(trainer, worker.report.commit_step + 6)
        assert worker.statistics().reloads == 0
        return worker.report

    def assert_alike(self, trainer, step):
        founder = self.members[0][0]
        self.wait_for(lambda: step in trainer.digests and step in founder.digests)
        assert trainer.digests[step] == founder.digests[step]
        assert len(set(founder.digests.copy().values())) > founder.changes / 2


@pytest.fixture
def group(configs, monkeypatch):
    with contextlib.ExitStack() as stack:
        group = Group(configs, stack)
        one_part_group_at_a_time(monkeypatch, lambda: group.moment())
        yield group


def assert_rolled(report, trainer):
    assert (report.parts > 1, report.fallback, report.retries) == (True, "", 0)
    assert len(trainer.scopes) > 2
