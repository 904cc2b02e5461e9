"""A bit flips in one rank's own frozen rows, under the schemes whose states have no seals."""

import pytest
import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

from swarmfill import NotReproducible
from swarmfill.torch import StreamingDiLoCo
from swarmfill.torch.state.sharding import local
from tests.outer.workers import keep_files_here
from tests.torch.nodes import Job


def flipping(config, scheme, kind, steps, rank):
    keep_files_here()
    job = Job(scheme, kind)
    weight = job.bare.frozen.weight
    if kind == "fsdp":  # As rows on a GPU are from the whole.
        weight._local_tensor.data = weight._local_tensor.clone()
    with job.replica.found(config) as worker:
        for _ in range(steps):
            job.step(worker)
        local(weight.detach()).data[0, 0] += dist.get_rank() == rank
        with pytest.raises(NotReproducible) as raised:
            for _ in range(1 if rank else 12):
                job.step(worker)
    return "rows of the frozen 'model.frozen.weight'" in str(raised.value)


@pytest.mark.parametrize("scheme", ["replica", "diloco"])
@pytest.mark.parametrize(("kind", "steps"), [("fsdp", 0), ("fsdp", 5), ("ddp", 5)])
def test_no_step_is_taken_from_them(lab, scheme, kind, steps):
    assert lab.run(2, flipping, lab.config("a"), scheme, kind, steps, 1) == [True] * 2


def test_a_flip_in_the_state_itself_is_not_blamed_on_another_ranks_rows(lab):
    assert lab.run(2, flipping, lab.config("a"), "replica", "ddp", 5, 0) == [False] * 2


def with_drawn_tables(config):
    torch.manual_seed(dist.get_rank())
    model = torch.nn.Linear(8, 8)
    model.register_buffer("constant", torch.randn(8))
    model.register_buffer("transient", torch.randn(8), persistent=False)
    optimizer = torch.optim.SGD(fully_shard(model).parameters(), 0.01)
    replica = StreamingDiLoCo(model, optimizer, inner_steps=4, constant_buffers=["constant"])
    with replica.found(config) as worker:
        model(model.constant + model.transient).sum().backward()
        worker.commit()
    return model.constant.tolist(), model.transient.tolist()


def test_a_founders_ranks_all_get_the_tables_of_rank_0(lab):
    first, second = lab.run(2, with_drawn_tables, lab.config("a"))
    assert first == second
