"""A bit flips in one rank's own frozen rows, under the schemes whose states have no seals."""

import pytest
import torch.distributed as dist

from swarmfill import NotReproducible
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
