"""A model that is built without its weights keeps what its program computes."""

import threading

import psutil
import pytest
import torch
from torch import nn

from swarmfill.errors import ConfigError
from swarmfill.torch.state.building import without_weights
from tests.torch.programs import Rotary
from tests.torch.runs import Run, plain


class Unusual(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = nn.Linear(3, 3), nn.Linear(3, 3)
        self.first.gain = self.second.gain = gain = nn.Parameter(torch.ones(3), False)
        gain.is_exempt = True
        self.first.weight.data = torch.eye(3)
        self.second.weight.data.mul_(torch.arange(3.0))
        tables = {
            "computed": torch.arange(3.0).exp(),
            "drawn_alike": torch.rand(3, generator=torch.Generator().manual_seed(1)),
            "drawn": torch.randn(3) * torch.arange(3.0),
            "derived": self.second.bias.detach() + torch.ones(3),
            "copied": (copied := torch.zeros(3)),
        }
        tables["filled"] = nn.init.normal_(torch.empty(3))
        tables["rotation"] = nn.init.orthogonal_(torch.empty(3, 3))
        tables["like"] = torch.rand_like(tables["computed"])
        tables["ramp"] = torch.arange(9.0).view(3, 3)
        tables["ramp"] += torch.randn(3, 3) + torch.rand(1, device="cpu").item()
        copied.copy_(self.second.bias.detach())
        for name, table in tables.items():
            self.register_buffer(name, table, persistent=False)


def test_only_what_follows_from_weights_or_their_generator_has_no_values():
    with without_weights():
        model = Unusual()
    assert all(each.is_meta for each in model.parameters())
    assert (gain := model.first.gain) is model.second.gain
    assert gain.is_exempt and not gain.requires_grad and model.first.weight.requires_grad
    real, known = Unusual(), {n: each for n, each in model.named_buffers() if not each.is_meta}
    assert list(known) == ["computed", "drawn_alike"]
    assert all(torch.equal(each, getattr(real, name)) for name, each in known.items())


def test_a_weight_that_starts_as_zeros_takes_no_memory():
    process = psutil.Process()
    with without_weights():
        before, start = process.memory_info().rss, torch.zeros(1 << 27)
        assert process.memory_info().rss - before < start.nbytes / 2 and start[5] == 0
        nn.Module().weight = weight = nn.Parameter(start)
    assert weight.is_meta


WRITES = {
    "through data": lambda table: table.data.normal_(),
    "with rejection": lambda table: nn.init.trunc_normal_(table, a=-0.5, b=0.5),
    "into a part": lambda table: nn.init.xavier_uniform_(table[:2]),
    "into a transpose": lambda table: nn.init.orthogonal_(table.T),
    "by an index": lambda table: table.__setitem__(0, torch.empty(3).uniform_() * 2),
    "of a weight": lambda table: table[0].copy_(nn.Linear(3, 3).bias.detach()),
}


@pytest.mark.parametrize("how", WRITES)
def test_a_draw_takes_the_values_of_all_that_shares_its_memory(how):
    with without_weights():
        model, start, table = nn.Module(), torch.ones(3, 3), torch.ones(3, 3)
        row, ramp = table[2], torch.arange(3.0)
        WRITES[how](start)
        WRITES[how](table)
        model.weight, later, ramp = nn.Parameter(start), table + 1, ramp.type_as(table)
    assert model.weight.is_meta and table.is_meta and row.is_meta and later.is_meta
    assert ramp.tolist() == [0, 1, 2]


def test_another_thread_and_a_later_model_get_their_weights():
    built = []
    with without_weights():
        (thread := threading.Thread(target=lambda: built.append(nn.Linear(2, 2)))).start()
        thread.join()
    assert not any(each.weight.is_meta for each in (*built, nn.Linear(2, 2)))


def test_a_restore_sees_its_new_table():
    with without_weights():
        model = Rotary(theta=4.0)
    saved, run = Run(plain).train(2), Run(plain, model=model)
    with pytest.raises(ConfigError, match=r"'model\.inv_freq' is a non-persistent buffer"):
        run.restore(saved)
    run.restore(saved, {"*inv_freq": "program"})
    assert model.inv_freq.tolist() == [1, 0.5, 0.25]
    assert torch.equal(model.linear.weight, saved.model.linear.weight)
