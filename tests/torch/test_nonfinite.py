"""One worker's NaN costs the group that gradient, and nothing more."""

import dataclasses
import math
from types import SimpleNamespace
from unittest import mock

import pytest
import torch

from swarmfill import Commit
from swarmfill.group.allreduce import peaks
from swarmfill.torch import DiLoCo, Quantized, Replica
from swarmfill.torch.state.finite import all_finite
from tests.torch.support import Net, adamw, bits, loss_of, send, together, update_from

pytestmark = pytest.mark.usefixtures("unhurried")
schemes = pytest.mark.parametrize("quantized", [False, True], ids=["dense", "quantized"])


def step(model, worker, spoil=False):
    """A spoiled batch is NaN from before the BatchNorm, so its statistics get it too."""
    with model.hidden.register_forward_hook(lambda m, i, out: out * (math.nan if spoil else 1)):
        loss = loss_of(model, worker.step, worker.rank)
    loss.backward()
    return worker.commit(loss)


def finite(model):
    return all(tensor.isfinite().all() for tensor in model.state_dict().values())


@schemes
def test_the_others_learn_while_one_worker_is_nan_and_it_comes_back(configs, quantized, caplog):
    members = [adamw(0, compression=Quantized() if quantized else None) for _ in range(3)]

    def loop(index, worker):
        model, results, losses = members[index][0], [], []
        while worker.step < 30:
            results.append(step(model, worker, spoil=index == 1 and 2 <= worker.step < 22))
            losses.append(worker.loss)
        return results, losses

    (_, losses), (results, _), _ = together(configs, [each[2] for each in members], loop)
    assert [each.used for each in results] == [True] * 2 + [False] * 20 + [True] * 8
    assert losses[21] < losses[1] / 2
    assert caplog.text.count("Step 3 left out w1") == 3
    assert all(finite(model) for model, _, _ in members)
    assert bits(members[1][0].parameters()) == bits(members[0][0].parameters())


@schemes
def test_a_step_with_no_finite_gradient_changes_nothing_and_no_joiner_gets_nan(configs, quantized):
    (model, _, replica), joiner = (
        adamw(seed, compression=Quantized() if quantized else None) for seed in range(2)
    )
    with replica.found(configs[0]) as worker:
        assert not step(model, worker, spoil=True).used  # Before the run has a length.
        step(model, worker)
        before = bits([*model.parameters(), model.norm.running_var])
        assert not step(model, worker, spoil=True).used and math.isnan(worker.loss)
        with joiner[2].join(configs[1]):
            assert bits([*joiner[0].parameters(), joiner[0].norm.running_var]) == before
        assert step(model, worker).used and finite(model)


def scaled(quantized=False):
    model, scaler = Net(0), torch.amp.GradScaler("cpu", init_scale=8.0)
    return model, scaler, adamw(0, model, scaler=scaler, compression=quantized and Quantized())[2]


@schemes
def test_all_back_off_together_but_one_worker_cannot_drive_the_scale_to_0(
    configs, quantized, caplog
):
    members = [scaled(quantized) for _ in range(2)]

    def loop(index, worker):
        (model, scaler, _), scales = members[index], []
        while worker.step < 6:
            scaler.scale(loss_of(model, worker.step, index)).backward()
            model.hidden.bias.grad[0] += math.inf if index and worker.step else 0
            worker.commit()
            scales.append(scaler.get_scale())
        return scales

    assert together(configs, [each[2] for each in members], loop) == [[8, 4, 2, 1, 1, 1]] * 2
    assert [each.getMessage()[:18] for each in caplog.records] == ["Step 5 left out w1"] * 2
    assert bits(members[0][0].parameters()) == bits(members[1][0].parameters())


def test_a_worker_that_fails_at_any_scale_stops_holding_the_scale_down(caplog):
    members = [scaled() for _ in range(2)]
    replica, scaler = members[0][2], members[0][1]

    def step(*failing):
        sound = tuple(name for name in ("w0", "w1", "w2") if name not in failing)
        update = dataclasses.replace(
            update_from(1, [replica.contribution()]),
            contributors=sound,
            nonfinite=failing,
            nonfinite_ranks=tuple(int(name[1]) for name in failing),
        )
        replica.apply(update)
        return scaler.get_scale()

    assert [step("w1") for _ in range(13)] == [4, 2, *[1] * 8, 8, 8, 8]
    assert "left out w1" in caplog.text
    send(replica.state, members[1][2].state)
    _, scaler, replica = members[1]
    assert step("w1") == 8
    assert step("w1", "w2") == 4, "another worker's overflow still counts"
    assert (step(), step("w1")) == (4, 2), "and so does its own, once it has been sound"


def test_a_step_without_a_loss_is_no_plateau():
    model = Net(0)
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, patience=1)
    replica = Replica(model, optimizer, plateau)
    for number in range(5):
        replica.apply(nothing_finite(number))
    assert optimizer.param_groups[0]["lr"] == 0.5


def test_a_long_spell_of_nan_on_every_worker_leaves_a_scale_that_works():
    model, scaler, replica = scaled()
    for number in range(200):
        replica.apply(nothing_finite(number))
    scaler.scale(loss_of(model, 0, 0)).backward()
    assert all_finite([replica.contribution()])


def nothing_finite(number):
    update = update_from(number, [torch.zeros(1).numpy()])
    return dataclasses.replace(update, contributors=(), weight=0.0, nonfinite=("w0",))


@schemes
@pytest.mark.parametrize("odd", [None, math.nan, math.inf, 1e38])
def test_a_missing_or_wild_loss_does_not_cost_a_healthy_gradient(configs, quantized, odd):
    members = [adamw(0, compression=Quantized() if quantized else None) for _ in range(2)]

    def loop(index, worker):
        loss_of(members[index][0], 0, index).backward()
        return worker.commit(odd if index else 2.0, weight=100).used, worker.loss

    assert together(configs, [each[2] for each in members], loop) == [(True, 2.0)] * 2


@pytest.mark.parametrize(("used", "reloaded"), [(None, True), (True, True), (False, True)])
def test_a_remainder_is_not_sent_again_after_a_reload(used, reloaded):
    model, _, replica = adamw(0, compression=Quantized())
    sent = []

    def commit(outcome, scale):
        core = SimpleNamespace(
            step=0, ranked=True, commit=lambda g, _, **__: sent.append(g) or outcome
        )
        core.controls = mock.Mock(mismatches=0)
        (loss_of(model, 0, 0) * scale).backward()
        replica.commit(core, None, 1.0)
        replica._compression.decode(update_from(1, sent[-1:]), replica._vector)
        return bool(replica._vector.values.any())

    assert commit(Commit(1, True, (), False), 1)
    assert commit(Commit(1, used, (), reloaded), 0), "a gradient of 0 carries the remainder"
    assert not commit(Commit(1, True, (), False), 0)


def test_only_what_turned_non_finite_is_put_back(configs):
    class Tally:
        def __init__(self):
            self.values = {"position": 0, "average": 1.0}

        def state_dict(self):
            return self.values

        def load_state_dict(self, values):
            self.values = values

    model, tally = Net(0), Tally()
    model.register_buffer("least", torch.full((2,), math.inf))
    replica = adamw(0, model, seeded={"tally": tally})[2]
    with replica.found(configs[0]) as worker:
        model.least[0] = 3
        step(model, worker)
        tally.values.update(position=1, average=math.nan)
        model.least[1], model.norm.running_var[0] = math.nan, math.inf
        assert step(model, worker).used
    assert tally.values == {"position": 1, "average": 1.0}
    assert model.least.tolist() == [3, math.inf] and model.norm.running_var.isfinite().all()


def test_finite_values_are_finite_even_if_their_norm_is_not():
    large = [torch.full((9,), 6e4, dtype=torch.float16), torch.full((9,), 3e38), torch.empty(0)]
    assert all_finite([*large, torch.eye(2).to_sparse(), 1.0, "text"])
    assert not all_finite([*large, (torch.eye(2) * math.inf).to_sparse()])


def diloco(kind=torch.optim.AdamW, scaler=None, **options):
    model = Net(0)
    optimizer = kind(model.parameters(), lr=0.02)
    return model, optimizer, DiLoCo(model, optimizer, None, scaler, inner_steps=4, **options)


@pytest.mark.parametrize("clip_norm", [None, 1.0])
@pytest.mark.parametrize("bad_steps", [[5], [4, 5, 6, 7]], ids=["batch", "round"])
def test_diloco_loses_only_the_nan_batches(configs, clip_norm, bad_steps, caplog):
    members = [diloco(clip_norm=clip_norm) for _ in range(2)]

    def loop(index, worker):
        results, losses = [], []
        while worker.step < 16:
            spoil = index == 1 and worker.step in bad_steps
            results.append(step(members[index][0], worker, spoil))
            losses.append(worker.loss)
        return results, losses

    (_, losses), (results, _) = together(configs, [each[2] for each in members], loop)
    assert [number for number, each in enumerate(results) if not each.used] == bad_steps
    assert ("w1" in results[7].contributors) == (len(bad_steps) == 1)
    assert "Skipped step 6 on w1" in caplog.text and losses[15] < losses[7] < losses[3]
    assert all(finite(model) for model, _, _ in members)


@pytest.mark.parametrize("kind", [torch.optim.AdamW, torch.optim.Adagrad])
def test_diloco_leaves_out_and_resets_a_worker_whose_optimizer_is_spoiled(configs, kind, caplog):
    scalers = [torch.amp.GradScaler("cpu", init_scale=8.0) for _ in range(2)]
    members = [diloco(kind, scaler) for scaler in scalers]

    def loop(index, worker):
        (model, optimizer, _), results = members[index], []
        while worker.step < 16:
            if index and worker.step == 5:
                for value in optimizer.state[model.hidden.weight].values():
                    value.fill_(math.nan if value.ndim else value)
            scalers[index].scale(loss_of(model, worker.step, worker.rank)).backward()
            results.append(worker.commit())
        return [set(each.contributors) for each in results[3::4]]

    both = {"w0", "w1"}
    assert together(configs, [each[2] for each in members], loop)[0] == [both, {"w0"}, both, both]
    assert caplog.text.count("Round 2 left out w1") == 2 and scalers[1].get_scale() == 8
    assert all(finite(model) for model, _, _ in members)
    assert bits(members[1][0].parameters()) == bits(members[0][0].parameters())


def test_the_core_sees_a_compressed_gradients_own_peak():
    model, _, replica = adamw(0, compression=Quantized())
    (loss_of(model, 0, 0) * 1e-4).backward()
    model.hidden.bias.grad[0] = -1 / 512
    sent = replica.contribution().data.cast("B")
    assert peaks.peak(sent.tobytes(), replica.reduction) == pytest.approx(1 / 512, rel=0.01)


def test_a_teachers_statistics_are_put_back_too(configs):
    model, teacher = torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2)
    replica = Replica(model, torch.optim.SGD(model.parameters()), extra={"teacher": teacher})
    with replica.found(configs[0]) as worker:
        for value in (1.0, math.nan, 1.0):
            inputs = torch.full((3, 2), value)
            (model(inputs) - teacher(inputs).detach()).sum().backward()
            worker.commit()
    assert teacher.running_mean.tolist() == pytest.approx([0.19, 0.19])
