"""What a streaming step costs between the ranks: no copy by rank 0, and few waits."""

import torch

from swarmfill.torch.device import ring
from swarmfill.torch.schemes.local import spread
from tests.torch.nodes import Job

STEPS = 3 * ring.SLOTS
WAITS = (5 + 1) * STEPS + 2 * STEPS // 4 + 1
"""One of a step's is for the model's frozen layer, which every rank checks, twice in the first.
Two more are at the end of each round, to see whether the training is still finite."""


def counting(config, slots):
    """Gives the weights, rank 0's copies through the window, and its waits for the others."""
    copies, waits, job = [], [], Job("streaming", "fsdp", length=8 * (STEPS + 9), overlap=0)
    held = [job.replica._synced.ring.take() for _ in range(ring.SLOTS - slots)]
    links = job.replica.team.node.links
    with job.replica.found(config) as worker:
        batches, receive = worker.batches(range(job.sampler.length)), links.receive
        spread.copy_values = lambda to, values: (copies.append(len(to)), to.copy_(values))
        links.receive = lambda *arguments: (waits.append(None), receive(*arguments))[1]
        for _ in range(STEPS):
            job.step(worker, next(batches))
        counts = len(copies), len(waits)
    return job.weights(), counts, all(map(torch.is_tensor, held))


def test_parts_pass_through_the_ring_and_a_full_ring_costs_only_copies(lab):
    weights, (copies, waits), _ = lab.run(2, counting, lab.config("a"), ring.SLOTS)[0]
    assert (copies, waits) == (0, WAITS)
    assert lab.run(2, counting, lab.config("a"), 0)[0] == (
        weights,
        (2 * STEPS, WAITS + STEPS),
        True,
    )
