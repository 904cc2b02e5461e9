"""The order in which the real sampler's leases give a text's sequences to the replicas."""

from unittest import mock

import torch

from benchmarks.curves.run import Run
from swarmfill import Sampler, Update
from swarmfill.data import shuffle
from swarmfill.data.lending import Lender, Report
from swarmfill.outer.schedule import Schedule

_DOCUMENT = 16


def starts(run: Run, tokens: int) -> torch.Tensor:
    """Each step's first tokens, replica by replica. A shard is a stretch of the text."""
    length, names = (tokens - 1) // run.context, tuple(map(str, range(run.replicas)))
    length -= length % _DOCUMENT * run.premixed
    block = length // run.shards if run.shards > 1 else 1
    sampler = Sampler(length, run.batch // run.replicas, epochs=None, seed=run.seed, block=block)
    lender, lead = Lender(sampler), Schedule.of(run.inner_steps, None, None, 10**9).lead
    steps, reports = [], {}
    for cached in shuffle.shuffled, shuffle._blocks_of:
        cached.cache_clear()
    with mock.patch.object(shuffle, "WINDOW", run.window):
        for step in range(run.steps):
            update = Update(step, names, 1.0, b"", ranks=tuple(range(len(names))), size=len(names))
            lender.settle(update, reports)
            lender.lend(update, names, lead, lead + lead // 2)
            leases = {name: lender.lease(name) for name in names}
            reports = {name: Report(each.number, each.first + 1) for name, each in leases.items()}
            batches = (sampler.order.samples(each.batch(each.first)) for each in leases.values())
            steps.append([index for batch in batches for index in batch])
    indices = torch.tensor(steps)
    if run.premixed:
        documents = torch.randperm(length // _DOCUMENT, generator=torch.Generator().manual_seed(0))
        indices = documents[indices // _DOCUMENT] * _DOCUMENT + indices % _DOCUMENT
    return indices * run.context
