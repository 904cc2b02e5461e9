"""Equal states stay equal: a joiner's tensors lie in memory as the group's do."""

from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from torch import nn

import swarmfill
from swarmfill.errors import LayoutMismatch, NotReproducible
from swarmfill.torch import Replica, TorchState, optim
from swarmfill.torch.device import devices
from tests.torch.state.boxes import Box, refused
from tests.torch.state.models import Rotated
from tests.torch.support import Net, adamw, bits, replicated, send, train


def noise(*shape):
    return torch.randn(shape)


def overlapping(state, _):
    whole = noise(30)
    state.update(m=whole[3:27].view(4, 6), tail=whole[20::2])


CHANGES = {
    "row-major": lambda s, p: s.update(m=noise(4, 6)),
    "column-major": lambda s, p: s.update(m=noise(6, 4).T),
    "gaps": lambda s, p: s.update(m=noise(4, 12)[:, ::2]),
    "misalign": lambda s, p: s.update(m=noise(25)[1:].view(4, 6)),
    "expand": lambda s, p: s.update(m=noise(6).expand(4, 6)),
    "reshape": lambda s, p: s.update(m=noise(1, 7).T),
    "retype": lambda s, p: s.update(m=noise(4, 6).double()),
    "remove": lambda s, p: s.pop("m", None),
    "the parameter": lambda s, p: s.update(m=p.detach()),
    "part of the parameter": lambda s, p: s.update(a=p.detach()[1:3, 1:].T),
    "its bytes": lambda s, p: s.update(a=p.detach().view(torch.uint8)[1, 3:]),
    "nest": lambda s, p: s.update(bases=[noise(3, 3).T, noise(2, 2)]),
    "overlap": overlapping,
}


def lie(param, state):
    every = [param, *(t for v in state.values() for t in (v if isinstance(v, list) else [v]))]
    views = [tensor.detach().numpy() for tensor in every]
    return bits(every), [
        (t.stride(), t.data_ptr() % 64, [np.shares_memory(view, other) for other in views])
        for t, view in zip(every, views, strict=True)
    ]


changes = st.lists(st.sampled_from(sorted(CHANGES)), max_size=3)


@pytest.mark.parametrize("device", [None, devices.Device(torch.device("cpu"))])
@pytest.mark.parametrize("holder", ["optimizer", "object"])
@settings(max_examples=120, deadline=None, derandomize=True)
@given(changes, changes)
def test_a_load_gives_the_groups_strides_alignment_and_overlaps(device, holder, own, groups):
    def make(seed, names):
        torch.manual_seed(seed)
        model = nn.Linear(6, 4, bias=False)
        owner = torch.optim.SGD(model.parameters()) if holder == "optimizer" else Box()
        state = TorchState(model, {"owner": owner}, probe=False)

        def content():
            return owner.state[model.weight] if holder == "optimizer" else owner.content

        for name in names:
            CHANGES[name](content(), model.weight)
        return state, lambda: lie(model.weight, content())

    (source, theirs), (target, ours) = make(0, groups), make(1, own)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(devices, "of", lambda _: device)
        send(source, target)
    assert ours() == theirs()
    assert replicated(target) == replicated(source)


def test_a_joiner_stays_bit_equal_under_an_optimizer_with_a_column_major_basis():
    def make(seed):
        model = Net(seed, width=40)
        return model, Replica(model, Rotated(model.parameters()))

    donor, joiner = make(0), make(1)
    train([donor], range(3))
    send(donor[1].state, joiner[1].state)
    train([donor, joiner], range(3, 9))
    assert bits(joiner[0].parameters()) == bits(donor[0].parameters())


class Summing(torch.optim.Optimizer):
    """Takes its running sum in the order of the parameter's memory."""

    def __init__(self, params):
        super().__init__(params, {"lr": 0.01})

    @torch.no_grad()
    def step(self):
        for param in self.param_groups[0]["params"]:
            param.sub_(param.grad * param.as_strided([param.numel()], [1])[:5].sum(), alpha=0.01)


def in_format(seed, memory_format, kind):
    model = Net(seed).to(memory_format=memory_format)
    return model, Replica(model, kind(model.parameters()))


FORMATS = [torch.channels_last, torch.contiguous_format]


@pytest.mark.parametrize("formats", [FORMATS, FORMATS[::-1]])
@pytest.mark.parametrize("kind", [Summing, torch.optim.Adafactor])
def test_another_memory_format_is_refused_if_it_changes_the_step(formats, kind):
    donor, joiner = (in_format(0, each, kind)[1].state for each in formats)
    assert replicated(donor) == replicated(joiner)
    refused(NotReproducible, r"'model\.conv\.weight' has strides", donor, joiner)


@pytest.mark.parametrize("formats", [FORMATS, FORMATS[::-1]])
def test_another_memory_format_is_kept_if_it_does_not(formats):
    donor, joiner = (in_format(seed, each, optim.AdamW) for seed, each in enumerate(formats))
    train([donor], range(3))
    send(donor[1].state, joiner[1].state)
    train([donor, joiner], range(3, 9))
    assert joiner[0].conv.weight.is_contiguous(memory_format=formats[1])
    assert replicated(joiner[1].state) == replicated(donor[1].state)


def test_parameters_that_share_memory_on_one_side_only_are_refused():
    apart, shared = (nn.ParameterList([noise(3), noise(3)]) for _ in range(2))
    shared[1].data = shared[0].data
    for source, target in ((shared, apart), (apart, shared)):
        refused(LayoutMismatch, "shares with 'model", TorchState(source), TorchState(target))


def test_tensors_that_already_lie_as_the_groups_are_loaded_in_place():
    wholes = [noise(20), noise(20)]
    boxes = [Box(a=whole[1:7].view(2, 3).T, b=whole[7:]) for whole in wholes]
    send(*(TorchState(nn.Identity(), {"box": box}) for box in boxes))
    assert torch.equal(wholes[0][1:], wholes[1][1:])


def test_a_numpy_array_in_a_state_dict_keeps_its_order():
    content, box = {"c": np.ones((2, 3)), "f": np.arange(6.0).reshape(2, 3).T}, Box()
    send(*(TorchState(nn.Identity(), {"box": each}) for each in (Box(**content), box)))
    assert repr(box.content) == repr(content)
    assert [a.strides for a in box.content.values()] == [a.strides for a in content.values()]


def test_nested_state_is_not_cast_by_an_optimizers_own_loader():
    class Own(torch.optim.SGD):
        def load_state_dict(self, state_dict):
            super().load_state_dict(state_dict)

    models = [nn.Linear(2, 2).bfloat16() for _ in range(2)]
    optimizers = [Own(model.parameters()) for model in models]
    optimizers[0].state[models[0].weight]["bases"] = bases = [noise(2, 2).T]
    send(*(TorchState(m, {"o": o}) for m, o in zip(models, optimizers, strict=True)))
    (loaded,) = optimizers[1].state[models[1].weight]["bases"]
    assert (bits([loaded]), loaded.stride()) == (bits(bases), (1, 2))


def test_a_buffer_that_a_forward_pass_resized_is_taken_on():
    models = [nn.BatchNorm1d(2) for _ in range(2)]
    states = list(map(TorchState, models))
    models[0].running_mean = noise(5)
    send(*states)
    assert bits(models[1].buffers()) == bits(models[0].buffers())


def test_an_object_that_was_built_with_another_shape_is_refused():
    donor, joiner = (TorchState(nn.Identity(), {"box": Box(t=noise(n))}) for n in (2, 3))
    refused(LayoutMismatch, r"'box\.t' is float32\[3\] here", donor, joiner)


def test_a_checkpoint_that_says_nothing_of_places_restores():
    """It holds `adamw(0, probe=False)` after two steps, as the first release saved it."""
    model, optimizer, replica = adamw(1, probe=False)
    path = Path(__file__).parents[2] / "stored/torch/version-1.safetensors"
    assert swarmfill.restore(replica.state, path) == 2
    saved = safetensors.torch.load_file(path)
    weight = model.conv.weight
    mean = optimizer.state[weight]["exp_avg"]
    assert torch.equal(weight, saved["model.conv.weight"])
    assert torch.equal(mean, saved["optimizer.state.conv.weight.exp_avg"])
    assert mean.stride() == weight.stride() != weight.contiguous().stride()
