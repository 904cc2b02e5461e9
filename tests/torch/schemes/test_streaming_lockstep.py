"""Streaming DiLoCo on real groups whose timing has no say, against the rule written out."""

import statistics

import pytest
import torch

from swarmfill.torch.schemes.local.live import Live
from swarmfill.torch.schemes.streaming.rule import Rule, shift
from tests.torch.schemes.lockstep import keep_in_lockstep
from tests.torch.schemes.streaming import Trainer, assert_equal_states, record_steps_of_syncs
from tests.torch.support import Net, bits, loss_of, sum_of_rows, together

STEPS, INNER_STEPS, MOMENTUM = 90, 6, 0.9


def by_the_rule(width, parts, overlap, summed_at):
    """Three models, the group's weights by part, and the mean loss of each step.

    `summed_at` has the group's step for each sync, which seeds the rounding of its sum.
    """
    trainers, rule = [Trainer(Net(0)) for _ in range(3)], Rule(width, 1.0, MOMENTUM)
    lives = [Live((p for p in t.model.parameters() if p.requires_grad), parts) for t in trainers]

    def read(live, part):
        live.read(part, values := torch.empty(live.lengths[part]))
        return values

    synced = [read(lives[0], part).bfloat16() for part in range(parts)]
    momenta, stride, bases, losses = (
        list(map(torch.zeros_like, synced)),
        INNER_STEPS // parts,
        {},
        [],
    )
    for live in lives:
        for part in range(parts):
            live.write(part, synced[part])
    for step in range(1, STEPS + overlap + 1):
        if step <= STEPS:
            losses.append(0)
            for index, trainer in enumerate(trainers):
                (loss := loss_of(trainer.model, step - 1, index)).backward()
                trainer.optimizer.step()
                trainer.optimizer.zero_grad()
                trainer.scheduler.step()
                losses[-1] += loss.item() / 3
            if step % stride == 0:
                bases[step] = [read(live, (step // stride - 1) % parts) for live in lives]
        if copies := bases.pop(due := step - overlap, None):
            turn, part = divmod(due // stride - 1, parts)
            offers = [rule.offer(synced[part], base) for base in copies]
            weight = min(due, INNER_STEPS)
            total = sum_of_rows(offers, [weight] * 3, summed_at[due // stride - 1])
            rule.apply(synced[part], momenta[part], total, 3 * weight, turn)
            for live, base in zip(lives, copies, strict=True):
                if step <= STEPS:
                    live.add(part, shift(synced[part], base))
    return [trainer.model for trainer in trainers], synced, losses


@pytest.mark.parametrize(("width", "parts", "overlap"), [(4, 6, 2), (2, 2, 3)])
def test_three_workers_follow_the_rule_exactly(configs, monkeypatch, width, parts, overlap):
    keep_in_lockstep(monkeypatch, overlap)
    summed_at = record_steps_of_syncs(monkeypatch)
    options = {"bits": width, "parts": parts, "overlap": overlap, "outer_momentum": MOMENTUM}
    trainers = [Trainer(Net(seed), inner_steps=INNER_STEPS, **options) for seed in range(3)]

    def loop(index, worker):
        commits = []
        for step in range(STEPS):
            (loss := loss_of(trainers[index].model, step, index)).backward()
            commits.append(worker.commit(loss))
        return commits, worker.loss

    results = together(configs, [trainer.replica for trainer in trainers], loop)
    models, synced, losses = by_the_rule(width, parts, overlap, summed_at)
    assert statistics.mean(losses[STEPS // 2 :]) < losses[0] / 4  # Over several of its swings.
    assert_equal_states(*trainers)
    assert bits(map(trainers[0].replica._synced.weights, range(parts))) == bits(synced)
    for trainer, model, (commits, loss) in zip(trainers, models, results, strict=True):
        assert bits(trainer.model.parameters()) == bits(model.parameters())
        assert loss == pytest.approx(losses[-1])
        merged = [sorted(commit.contributors) for commit in commits if commit.contributors]
        assert merged == [["w0", "w1", "w2"]] * ((STEPS - overlap) * parts // INNER_STEPS)
