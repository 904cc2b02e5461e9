"""A streaming run goes on from a checkpoint with other `inner_steps` and `parts`."""

import pytest
import torch

import swarmfill
from swarmfill import Sampler
from swarmfill.torch import StreamingDiLoCo
from tests.torch.schemes.streaming import Trainer
from tests.torch.support import Net, together


def laid_end_to_end(trainer):
    return torch.cat([*trainer.replica._synced.tensors.values()], dim=1)


@pytest.mark.parametrize(("inner_steps", "parts"), [(12, 6), (7, 7), (3, 3), (50, 1)])
def test_the_weights_the_momentum_and_the_inner_step_are_kept(
    configs, tmp_path, inner_steps, parts
):
    first = Trainer(overlap=0)
    with first.replica.found(configs[0]) as worker:
        first.run(worker, 20)
        path = worker.save(tmp_path / "saved")
    again, joiner = (Trainer(Net(n), inner_steps=inner_steps, parts=parts, bits=2) for n in (1, 2))
    swarmfill.restore(again.replica.state, path)
    assert laid_end_to_end(first)[1].any()
    assert torch.equal(laid_end_to_end(again), laid_end_to_end(first))

    def train(index, worker):
        trainer = (again, joiner)[index]
        began = worker.step, trainer.scheduler.last_epoch
        trainer.run(worker, 20 + 2 * inner_steps)
        return began

    (began, _), (joined, _) = both = together(configs, [again.replica, joiner.replica], train)
    assert began == 20 <= joined and all(step == epoch for step, epoch in both)
    assert joiner.replica._schedule == again.replica._schedule
    assert not torch.equal(laid_end_to_end(again), laid_end_to_end(first))


@pytest.mark.parametrize("parts", [8, 3, 1])
def test_a_batch_that_only_some_parts_have_carried_is_not_lost(configs, tmp_path, parts):
    """Each sample has a weight of its own in each of eight rows. `counts` has no rounding."""

    def build(parts):
        model = torch.nn.ParameterList([torch.zeros(8, 64)])
        optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
        optimizer.register_step_pre_hook(lambda *_: counts.add_(model[0].grad) is None or None)
        options = {"inner_steps": 8, "parts": parts, "overlap": 0, "sampler": Sampler(64, 2)}
        return model, StreamingDiLoCo(model, optimizer, outer_momentum=0, **options)

    counts = torch.zeros(8, 64)
    model, replica = build(4)
    with replica.found(configs[0]) as worker:
        for batch in worker.batches(range(64)):
            model[0][:, batch].sum().backward()
            if worker.commit().step == 12:
                break
        path = worker.save(tmp_path / "saved")
    model, replica = build(parts)
    step = swarmfill.restore(replica.state, path)
    counts = -model[0].detach().round()
    with replica.found(configs[0], step=step) as worker:
        for batch in worker.batches(range(64)):
            model[0][:, batch].sum().backward()
            worker.commit()
    assert counts.unique().tolist() == [1]
