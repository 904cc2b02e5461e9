"""A streaming trainer whose weights show how often each sample has counted."""

import torch

from swarmfill import Sampler
from swarmfill.torch import StreamingDiLoCo
from tests.torch.data.samples import LENGTH
from tests.torch.schemes.streaming import record_last_books, shares_of


class Trainer:
    """A sample's gradient touches only its own weight in each of four rows, which are the parts.

    `seen` has those that it trained on. `total` is the sum of all offers that the group applied,
    without the noise of their 4 bits.
    """

    def __init__(self, length=LENGTH, **options):
        self.model, self.seen = torch.nn.ParameterList([torch.zeros(4, length)]), []
        self.sampler, self.length = Sampler(length, 2), length
        self.optimizer = optimizer = torch.optim.SGD(self.model.parameters(), lr=1.0)
        options = {"inner_steps": 4, "outer_momentum": 0, "precision": torch.float32, **options}
        self.replica = StreamingDiLoCo(self.model, optimizer, sampler=self.sampler, **options)
        self.books = record_last_books(self.replica)
        self.total, synced = torch.zeros(4, length), self.replica._synced
        apply = synced.apply

        def adding_up(*arguments):
            # `synced()` would note the trainer's weights at a moment that it did not choose.
            before = self.replica._copy_synced(True)["0"]
            outcome = apply(*arguments)
            after = self.replica._copy_synced(True)["0"]
            for sync in outcome.syncs:
                own = slice(*self.replica._live.ranges[synced.part(sync.number)])
                self.total.view(-1)[own] += (
                    (after - before).view(-1)[own] * shares_of(sync)
                ).round()
            return outcome

        synced.apply = adding_up

    def weights(self):
        return self.replica.synced()["0"]

    def run(self, worker, dataset=None, each=lambda count: 1, **options):
        """`each` gives the factor of a batch's loss, or None to leave."""
        with worker:
            for count, batch in enumerate(worker.batches(dataset or range(self.length), **options)):
                if (factor := each(count)) is None:
                    return
                (self.model[0][:, batch].sum() * factor).backward()
                self.seen += batch.tolist() if worker.commit().used else []


def assert_each_counts_once(*lives):
    assert sum(each.total for each in lives).unique().tolist() == [-1]
