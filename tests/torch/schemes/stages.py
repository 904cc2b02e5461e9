"""A program of several stages, whose weights show how often each sample has counted."""

import torch

from swarmfill import Sampler
from swarmfill.torch import StreamingDiLoCo

LENGTH = 120


class Program:
    """Each sample has a weight of its own in each row of the second table, and adds 1 to it."""

    def __init__(self, inner_steps=1):
        self.model = torch.nn.ParameterList(torch.zeros(12, LENGTH, 64) for _ in range(2))
        self.sampler = Sampler(LENGTH, inner_steps=inner_steps)

    def adapter(self, scheme, first=1, **options):
        self.optimizer = torch.optim.SGD(list(self.model)[first:], lr=1)
        if scheme is StreamingDiLoCo:
            options |= {"inner_steps": 12, "precision": torch.float32, "outer_momentum": 0}
        return scheme(self.model, self.optimizer, sampler=self.sampler, **options)

    def train(self, worker, batches=None):
        for count, batch in enumerate(worker.batches(range(LENGTH)), 1):
            (-self.model[1][:, batch].sum()).backward()
            worker.commit()
            if count == batches:
                break

    def counts_after(self, adapter, config):
        """How often each sample has reached each weight, once that adapter has used them all."""
        table = self.model[1]
        counts = (table.detach() > 0.25).float()

        def count(*_):
            if table.grad is not None:
                counts.sub_(table.grad)

        self.optimizer.register_step_pre_hook(count)
        with adapter.found(config) as worker:
            self.train(worker)
        return counts.unique().tolist()
