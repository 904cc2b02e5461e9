"""What keeps the host's work out of the time in which a GPU would wait for it."""

import pytest
import torch
import torch.distributed as dist
from torch.distributed.tensor import DTensor, Replicate
from torch.overrides import TorchFunctionMode

from swarmfill.torch.schemes.local.adam_rows import on_own_rows
from tests.torch.nodes import Job, Model, spread, whole

VARIANTS = [{}, {"fused": True}, {"foreach": True, "amsgrad": True}]


class Calls(TorchFunctionMode):
    """The functions' names, and those of the ones that write to DTensors."""

    def __init__(self):
        self.names, self.sharded_writes = [], []

    def __torch_function__(self, function, types, args=(), kwargs=None):
        self.names.append(name := function.__name__)
        first = args[0][0] if args and isinstance(args[0], list) and args[0] else args[:1]
        is_sharded = isinstance(first, DTensor) or any(isinstance(x, DTensor) for x in args[:1])
        if is_sharded and name.endswith("_") and not name.endswith("__"):
            self.sharded_writes.append(name)
        return function(*args, **kwargs or {})


def stepped(variant, on_rows, misplaces=False):
    model = spread(Model(0), "fsdp")
    optimizer = torch.optim.AdamW(model.parameters(), 0.05, **variant)
    for step in range(3):
        optimizer.zero_grad()
        model(torch.arange(4) + step + dist.get_rank()).backward()
        if misplaces:
            weight = model.embed.weight
            weight.grad = weight.grad.redistribute(placements=[Replicate()])
        with on_own_rows(optimizer if on_rows else torch.optim.SGD(model.parameters())):
            optimizer.step()
    states = [each["exp_avg"] for each in optimizer.state.values()]
    assert all(isinstance(each, DTensor) for each in states)
    return list(map(whole, [*model.parameters(), *states]))


def alike():
    plans = [*((each, False) for each in VARIANTS), ({}, True)]
    return [stepped(each, True, odd) == stepped(each, False, odd) for each, odd in plans]


def test_adam_on_a_ranks_own_rows_gives_the_bits_that_it_gives_on_dtensors(lab):
    assert all(map(all, lab.run(4, alike)))


def calls_in_a_commit(config, kind):
    job = Job("streaming", kind)
    with job.replica.found(config) as worker:
        job.step(worker)
        (loss := job.model(torch.arange(4))).backward()
        with Calls() as calls:
            worker.commit(loss)
    return calls.names, calls.sharded_writes


@pytest.mark.parametrize(("ranks", "kind"), [(1, "plain"), (2, "fsdp")])
def test_the_norm_is_asked_for_before_the_loss_is_read_and_no_dtensor_is_stepped(lab, ranks, kind):
    for names, sharded_writes in lab.run(ranks, calls_in_a_commit, lab.config("a"), kind):
        assert any("norm" in name for name in names[: names.index("item")])
        assert not sharded_writes


def refused_and_clipped(config):
    job = Job("streaming", "fsdp")
    with job.replica.found(config) as worker:
        (loss := job.model(torch.arange(4))).backward()
        with pytest.raises(ValueError, match="must be positive"):
            worker.commit(loss, 0)
        norm = torch.nn.utils.clip_grad_norm_(job.model.parameters(), 0.01)
        worker.commit(float(loss))
        return whole(norm), worker.gradient_norm


def test_a_commit_that_was_refused_leaves_no_norm_behind(lab):
    for before, after in lab.run(2, refused_and_clipped, lab.config("a")):
        assert before > 0.1 and after == pytest.approx(0.01, rel=1e-3)
