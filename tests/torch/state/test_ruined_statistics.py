"""A forward pass on a flipped weight leaves no trace in the statistics."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn

from swarmfill.torch import Replica


@pytest.mark.timeout(120)
def test_a_repair_undoes_the_statistics_that_the_flipped_weight_gave(configs):
    def train(place):
        model = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2))
        model.register_buffer("own", torch.zeros(1))
        replica = Replica(model, torch.optim.SGD(model.parameters(), 0.01))
        with replica.join(configs[1]) if place else replica.found(configs[0], size=2) as worker:
            model.own.fill_(place)
            flips, together = bool(place), 0
            while together < 10:  # The founder must not leave during the repair.
                if flips and together == 5:
                    model[0].bias.detach().numpy()[0], flips = 1e18, False
                model(torch.randn(4, 2)).pow(2).mean().backward()
                together += len(worker.commit().contributors) == 2
        return model[1].running_mean.abs().max().item() < 100, model.own.item()

    with ThreadPoolExecutor(2) as threads:
        assert [*threads.map(train, range(2))] == [(True, 0), (True, 1)]
