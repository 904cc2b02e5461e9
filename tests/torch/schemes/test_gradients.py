"""A loop that would not learn, or whose ranks would drift apart, is told so."""

import ctypes
import functools

import pytest
import torch
import torch.distributed as dist
from torch.distributed._composable import replicate
from torch.nn.parallel import DistributedDataParallel

from swarmfill import UnsupportedValue
from swarmfill.torch import DiLoCo, Replica
from tests.torch.support import together

schemes = pytest.mark.parametrize(
    "scheme", [Replica, functools.partial(DiLoCo, inner_steps=2)], ids=["replica", "diloco"]
)


def captured(scheme):
    """As after a CUDA graph's capture: every later backward pass writes into these gradients."""
    model = torch.nn.Linear(4, 1)
    model(torch.ones(4)).sum().backward()
    training = scheme(model, torch.optim.SGD(model.parameters(), 0.1))
    return model, [param.grad for param in model.parameters()], training


@schemes
def test_a_replayed_graph_is_refused_and_the_remedy_works(configs, scheme):
    model, static, training = captured(scheme)
    with training.found(configs[0]) as worker:
        with pytest.raises(ValueError, match=r"not learning.*CUDA graph"):
            for _ in range(6):
                for grad in static:
                    grad.numpy().fill(1)  # Like a kernel's write, it leaves the version alone.
                worker.commit()
        for _ in range(4):
            before = model.weight.detach().clone()
            for param, grad in zip(model.parameters(), static, strict=True):
                param.grad = grad.fill_(1)
            assert worker.commit().used and not torch.equal(model.weight, before)


@schemes
def test_one_gradient_that_is_written_to_its_old_tensor_is_named(configs, scheme):
    model, static, training = captured(scheme)
    with training.found(configs[0]) as worker:
        worker.commit()
        model.weight.grad = torch.ones(1, 4)
        static[1].fill_(2)
        with pytest.raises(ValueError, match=r"'model\.bias'"):
            worker.commit()
        assert worker.step == 1 and model.weight.grad is not None


@schemes
def test_a_worker_without_gradients_is_warned_once_while_others_learn(configs, scheme, caplog):
    members = [captured(scheme) for _ in range(2)]

    def loop(index, worker):
        while worker.step < 8:
            if not index:
                members[0][0](torch.ones(4)).sum().backward()
            assert worker.commit().used

    together(configs, [each[2] for each in members], loop)
    assert caplog.text.count("adds only zeros") == 1


@schemes
@pytest.mark.parametrize(
    ("wrap", "path"),
    [
        (lambda model: torch.nn.Sequential(DistributedDataParallel(model)), "model.0"),
        (replicate, "model"),
    ],
)
def test_ddp_is_refused_unless_it_wraps_the_whole_model(scheme, wrap, path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    try:
        model = wrap(torch.nn.Linear(2, 2))
        with pytest.raises(UnsupportedValue, match="DistributedDataParallel") as refusal:
            scheme(model, torch.optim.SGD(model.parameters()))
        assert refusal.value.path == path
    finally:
        dist.destroy_process_group()


def test_a_graph_that_holds_part_of_the_backward_pass_is_noticed(configs):
    model = torch.nn.Linear(1, 1)
    replica, fixed = Replica(model, torch.optim.SGD(model.parameters())), torch.ones(1, 1)
    model.weight.grad = fixed
    with replica.found(configs[0]) as worker, pytest.raises(ValueError, match="weight"):
        for value in range(5):
            ctypes.c_float.from_address(fixed.data_ptr()).value = value + 1  # As a replay writes.
            model.bias.sum().backward()
            worker.commit()
