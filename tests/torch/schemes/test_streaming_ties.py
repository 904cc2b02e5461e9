"""Under streaming, weights that share their memory get each sync once."""

from pathlib import Path

import pytest
import torch
from torch import nn

import swarmfill
from swarmfill.torch import StreamingDiLoCo
from tests.torch.support import together


def tied(how):
    torch.manual_seed(0)
    model = nn.Sequential(*(nn.Linear(16, 16, bias=False) for _ in range(3)))
    if how == "one Parameter":
        model[2].weight = model[0].weight
    elif how == "assign":
        model.load_state_dict(tied("one Parameter").state_dict(), assign=True)
    else:
        model[2].weight.data = model[0].weight.data
    return model


def streaming(model, **options):
    optimizer = torch.optim.SGD([p for p in model.parameters() if p.requires_grad], 1 / 64)
    return StreamingDiLoCo(model, optimizer, inner_steps=4, overlap=0, **options)


def train(model, worker):
    while worker.step < 24:
        sum(layer.weight.sum() for layer in model).backward()
        worker.commit()


@pytest.mark.parametrize("how", ["assign", "data"])
def test_they_train_as_one_parameter_does(configs, how):
    found = []
    for model in (tied("one Parameter"), tied(how)):
        with (replica := streaming(model)).found(configs[0]) as worker:
            train(model, worker)
        found.append(replica.synced())
    torch.testing.assert_close(*found)


@pytest.mark.parametrize("how", ["one Parameter", "data"])
def test_a_joiner_on_meta_is_tied_as_the_founder_is(configs, how):
    with torch.device("meta"):
        joiner = tied(how)
    models = [tied("assign"), joiner]
    together(configs, list(map(streaming, models)), lambda at, worker: train(models[at], worker))
    assert joiner[0].weight.data_ptr() == joiner[2].weight.data_ptr()


def test_the_second_names_gradient_is_checked_and_the_first_may_be_frozen(configs):
    model = tied("data")
    before = model[0].weight.requires_grad_(False).clone()
    with (replica := streaming(model)).found(configs[0]) as worker:
        model[2].weight.grad = torch.full((16, 16), torch.nan)
        assert not worker.commit().used
        train(model, worker)
    assert (before - replica.synced()["0.weight"]).min() > 20 / 64


def test_any_other_overlap_is_refused_and_columns_of_one_matrix_are_not():
    whole = torch.randn(8, 8)
    streaming(nn.ParameterList([whole[:, :4], whole[:, 4:]]))
    for view in (whole.t(), whole[2:4], whole.view(-1)):
        with pytest.raises(swarmfill.UnsupportedValue, match=r"shares memory with 'model\.0'"):
            streaming(nn.ParameterList([whole, view]))


@pytest.mark.parametrize("first", ["trained", "frozen"])
def test_a_checkpoint_of_22d16f27_restores_into_the_tied_model(configs, first):
    path = Path(__file__).parents[2] / f"stored/outer/tied-{first}-22d16f27.safetensors"
    model, untied = tied("data"), tied("data")
    untied[2].weight.data = untied[2].weight.data.clone()
    for each in model, untied:
        each[0].weight.requires_grad_(first == "trained")
    swarmfill.restore((apart := streaming(untied)).state, path)
    step, stored = swarmfill.restore((replica := streaming(model)).state, path), apart.synced()
    assert torch.equal(model[2].weight, stored["0.weight" if first == "trained" else "2.weight"])
    assert torch.equal(model[1].weight, stored["1.weight"])
    with replica.found(configs[0], step=step) as worker:
        assert worker.step == 8
        train(model, worker)
