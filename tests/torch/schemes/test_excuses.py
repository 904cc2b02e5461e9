"""A held batch excuses a large offer that it may have caused, and no other."""

import torch

import swarmfill
from tests.torch.schemes.dilocos import MAKERS, each_scheme
from tests.torch.schemes.lockstep import keep_in_lockstep
from tests.torch.support import together


@each_scheme
def test_a_spike_on_the_worker_that_checks_an_earlier_spikes_batches_does_not_count(
    configs, monkeypatch, unhurried, scheme
):
    keep_in_lockstep(monkeypatch, 0)
    models, spikes = [torch.nn.ParameterList([torch.zeros(256)]) for _ in range(3)], []
    replicas = [
        MAKERS[scheme](
            *(model, torch.optim.SGD(model.parameters(), 1.0)),
            sampler=swarmfill.Sampler(200, inner_steps=4),
        )
        for model in models
    ]

    def loop(index, worker):
        was_marked = False
        for count, _ in enumerate(worker.batches(range(200))):
            marked = bool(replicas[index]._borrower.in_hand.record.held)
            second = not index and was_marked and not marked and len(spikes) == 1
            if spikes_now := second or (index, count) == (2, 19):
                spikes.append(index)
            models[index][0].grad = torch.full([256], 1e5 if spikes_now else 1.0)
            was_marked = marked
            worker.commit()

    together(configs, replicas, loop)
    assert spikes == [2, 0] and models[1][0].abs().max() < 200
