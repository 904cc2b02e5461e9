"""Workers of plain DiLoCo whose weights count how often each step has reached the group."""

import torch

from swarmfill.group import events
from swarmfill.torch import DiLoCo
from tests.torch import nodes
from tests.torch.schemes.streaming import wait_for

ROUND = 8


class Counter(torch.optim.Optimizer):
    """As the outer optimizer, it counts the rounds in which each weight was moved."""

    def __init__(self, params):
        super().__init__(params, {})

    @torch.no_grad()
    def step(self):
        for param in self.param_groups[0]["params"]:
            if param.grad is not None:
                param.sub_(param.grad.sign())


class Model(torch.nn.Module):
    def __init__(self, places):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(places))
        self.frozen = torch.nn.Parameter(torch.ones(64), requires_grad=False)
        self.block = torch.nn.ModuleDict()

    def forward(self, place, size):
        return -size * self.weight[place] * self.frozen[0]


class Trainer:
    """Each step that moves anything moves a weight of its own."""

    def __init__(self, kind="plain", places=4096):
        self.model, self.commits = nodes.spread(Model(places), kind), []
        optimizer = torch.optim.SGD([self.model.weight], 1.0)
        self.replica = DiLoCo(self.model, optimizer, inner_steps=ROUND, outer=Counter, probe=False)

    def step(self, worker, size=1.0):
        self.model(len(self.commits), size).backward()
        commit = worker.commit()
        self.commits += [commit] if size else []
        return commit

    def count(self, worker):
        """Goes on until an offer of this worker's has counted, which begins a round."""
        while worker.name not in self.step(worker, 0.0).contributors:
            pass

    @property
    def counts(self):
        with self.replica._lock:
            (masters,) = self.replica._vector.params
            return {at: masters[at].item() for at in masters.nonzero().flatten().tolist()}


def once(steps):
    return dict.fromkeys(range(steps), 1)


def fall_behind(worker, source, when=lambda stepped: True, hears=False, before=bool):
    """At the first such step it loses the group's news, as through a link that is too slow."""
    engine, lost = worker.core._engine, []
    receive = engine.sidecar.receive

    def lossy(timeout_s):
        news = receive(timeout_s)
        for at, each in enumerate(() if lost else news):
            if isinstance(each, events.Stepped) and when(each):
                lost.append(before())
                behind = events.Behind("its updates are gone", engine.life.run, (source,))
                return [*news[: at + hears], behind]
        return news

    engine.sidecar.receive = lossy


def lose_track(worker, source):
    """Its next step begins with that news, and so with no check of its state."""
    life = worker.core._engine.life
    life.news.appendleft(events.Behind("its updates are gone", life.run, (source,)))


def await_reload(trainer):
    """It then waits for the trainer's next commit."""
    wait_for(lambda: trainer.replica._sync_thread._reloading)


def flip(tensor, replica):
    with replica._lock:
        tensor.data[-1] += 3
