"""The length that Lightning's trainer tells a program stays as it was planned."""

import pytest
import torch

from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import fit
from tests.torch.integrations.tools import DATA, Module, loader_of
from tests.torch.integrations.tools import alone as alone

pytestmark = pytest.mark.filterwarnings("ignore")


class Decaying(Module):
    def configure_optimizers(self):
        self.own, self.lengths = torch.optim.SGD(self.parameters(), 0.01), set()

        def factor(step):
            self.lengths.add(length := self.trainer.estimated_stepping_batches)
            return 1 - step / length

        scheduler = torch.optim.lr_scheduler.LambdaLR(self.own, factor)
        return [self.own], [{"scheduler": scheduler, "interval": "step"}]


def decay(group):
    return fit(group, Decaying, loader_of(DATA[:6]), accumulate_grad_batches=1)


def test_a_schedule_that_reads_the_trainers_length_ends_with_the_data(alone):
    assert decay(alone()).own.param_groups[0]["lr"] == 0


def test_a_worker_that_sits_out_reads_the_same_length(together):
    first, second = together(lambda group, _: sorted(decay(group()).lengths))
    assert first == second
    assert len(first) == 1
