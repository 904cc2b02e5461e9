"""A streaming run's counts of samples and tokens, and a schedule that follows them."""

import itertools
import time

import pytest
import torch

import swarmfill
from swarmfill.errors import ConfigError, LayoutMismatch
from swarmfill.torch import Replica, StreamingDiLoCo
from swarmfill.torch.schemes.local import stopwatch
from tests.torch.support import in_background

STEPS, PLANNED, LENGTH = 40, 8, 40 * 8


def decay(step):
    if step > STEPS:
        raise ValueError("Some trainers' schedules do this.")
    return min(1, (STEPS - step) / 10)


class Trainer:
    """It is one of four planned workers. `rates` has each sample's."""

    def __init__(self, samples_per_step=PLANNED, schedule=decay):
        self.model, self.rates = torch.nn.Linear(8, 1), {}
        self.optimizer = torch.optim.SGD(self.model.parameters(), 1.0)
        self.scheduler = torch.optim.lr_scheduler.LambdaLR(self.optimizer, schedule)
        self.replica = StreamingDiLoCo(
            *(self.model, self.optimizer, self.scheduler),
            inner_steps=4,
            sampler=swarmfill.Sampler(LENGTH, 2, shuffle=False),
            samples_per_step=samples_per_step,
        )

    def run(self, worker, batches=None):
        for batch in itertools.islice(worker.batches(range(LENGTH)), batches):
            self.rates |= dict.fromkeys(batch.tolist(), self.optimizer.param_groups[0]["lr"])
            self.model(torch.ones(8)).sum().backward()
            worker.commit(weight=3 * len(batch))
        return worker.samples_used, worker.tokens_used


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr(stopwatch, "_OVERRUN_S", 1e9)


def test_a_lone_worker_gives_each_sample_its_planned_rate(configs, caplog):
    with (a := Trainer()).replica.found(configs[0]) as worker:
        assert a.run(worker) == (LENGTH, 3 * LENGTH)
    assert a.rates == {sample: decay(sample // PLANNED) for sample in range(LENGTH)}
    assert "schedule ends" not in caplog.text


def test_by_steps_the_same_run_is_warned_early_and_its_status_says_so(configs, caplog):
    a = Trainer(None, lambda step: max(decay(min(step, STEPS)), 0))
    with a.replica.found(configs[0]) as worker:
        a.run(worker, 5)
        assert "ends by its step 40, when 75% of the data will be left" in caplog.text
        meters = worker.core.controls.meter.read(time.monotonic())
    assert meters.late_share == pytest.approx(0.75, abs=0.02)
    assert (meters.learning.rate, meters.learning.gradient_norm) == (1, 3)


def test_a_joiner_takes_up_the_groups_place_and_both_end_with_exact_counts(configs):
    a, b = Trainer(), Trainer()
    with a.replica.found(configs[0]) as first:
        a.run(first, 130)
        with pytest.raises(LayoutMismatch, match=r"by 4 samples.*by 8 samples"):
            Trainer(4).replica.join(configs[2])
        with b.replica.join(configs[1]) as second:
            assert second.samples_used >= 250 and b.optimizer.param_groups[0]["lr"] < 1
            ends = [in_background(a.run, first), in_background(b.run, second)]
            ends = [each.result() for each in ends]
    assert ends == [(LENGTH, 3 * LENGTH)] * 2
    assert len(rates := a.rates | b.rates) == LENGTH and min(rates.values()) > 0


def test_a_restored_run_goes_on_from_its_counts(configs, tmp_path):
    with (a := Trainer()).replica.found(configs[0]) as worker:
        a.run(worker, 140)
        worker.save(tmp_path / "saved")
    step = swarmfill.restore((b := Trainer()).replica.state, tmp_path / "saved")
    with b.replica.found(configs[0], step=step) as worker:
        assert b.run(worker) == (LENGTH, 3 * LENGTH)
    assert max(b.rates.values()) <= 0.7 and b.rates[LENGTH - 1] == 0.1


def test_what_would_quietly_go_by_steps_is_refused(configs):
    with (a := Trainer()).replica.found(configs[0]) as worker:
        next(worker.batches(range(LENGTH)))
        a.scheduler.step()
        with pytest.raises(ValueError, match=r"Take scheduler\.step\(\) out"):
            worker.commit()
    with pytest.raises(ConfigError, match="needs a sampler"):
        StreamingDiLoCo(a.model, a.optimizer, samples_per_step=8)
    replica = Replica(model := torch.nn.Linear(1, 1), torch.optim.SGD(model.parameters()))
    with replica.found(configs[0]) as worker, pytest.raises(ConfigError, match="Only"):
        _ = worker.tokens_used
