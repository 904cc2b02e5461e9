"""The examples of docs/integrations.md on real processes, and each tool's own features on one."""

import collections
import contextlib
import json
import math
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
import torch

from swarmfill import ConfigError, LayoutMismatch
from tests.torch.integrations.tools import (
    Group,
    Module,
    Strategy,
    accelerated,
    assert_near,
    assert_same,
    fitted,
    job,
    lightning,
    loader_of,
    trainer_of,
    transformers,
)
from tests.torch.integrations.tools import alone as alone
from tests.torch.support import bits

ROOT = Path(__file__).parents[3]


def rows(file):
    return [json.loads(line) for line in file.read_text().splitlines()]


def replayed(steps):
    """Plain PyTorch, with each step's samples as one batch."""
    model = job.build(ord("a"))
    optimizer, losses = torch.optim.AdamW(model.parameters(), weight_decay=0.0), []
    for rate, samples in steps:
        optimizer.param_groups[0]["lr"] = rate
        losses.append([])  # Every batch of a step may have been too late.
        if samples:
            loss = model(**torch.utils.data.default_collate([job.dataset[i] for i in samples])).loss
            loss.backward()
            losses[-1].append(loss.item())
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
    return model.state_dict(), losses


@pytest.mark.parametrize("tool", job.TOOLS)
def test_an_example_trains_through_a_kill_and_a_join(tool, tmp_path):
    assert sum(line.startswith("+") for line in job.EXAMPLES[tool].splitlines()) <= 5
    path = os.pathsep.join([str(ROOT), os.environ.get("PYTHONPATH", "")])
    with subprocess.Popen(
        [sys.executable, "-m", "tests.torch.job", tool],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": path, "OMP_NUM_THREADS": "1", "CUDA_VISIBLE_DEVICES": ""},
        start_new_session=True,
    ) as run:
        try:
            assert run.wait(240) == 0
        except subprocess.TimeoutExpired:
            os.killpg(run.pid, signal.SIGKILL)
            raise
    ends = {name: torch.load(tmp_path / f"end-{name}.pt") for name in "abd"}
    steps = rows(tmp_path / "steps-a.jsonl")
    offers = {
        (row["step"], name): row["samples"]
        for name in "abcd"
        for row in rows(tmp_path / f"offers-{name}.jsonl")
    }
    used = [[i for n in row["names"] for i in offers.get((row["step"], n), ())] for row in steps]

    assert not (tmp_path / "end-c.pt").exists()
    assert any((row["step"], "d") in offers and "d" in row["names"] for row in steps)
    assert collections.Counter(i for each in used for i in each) == dict.fromkeys(
        range(job.SAMPLES), 3
    )
    for end in ends.values():
        assert end["step"] == len(steps)
        assert end.get("epoch", 3) == 3
        assert bits(end["weights"].values()) == bits(ends["a"]["weights"].values())

    ticks, done = 3 * (19 if tool == "accelerate" else 7), 0
    for row, samples in zip(steps, used, strict=True):
        assert row["rate"] == pytest.approx(1e-2 * (1 - done * ticks // (3 * job.SAMPLES) / ticks))
        done += len(samples)
    weights, losses = replayed(zip((row["rate"] for row in steps), used, strict=True))
    torch.testing.assert_close(ends["a"]["weights"], weights, atol=1e-3, rtol=0)

    if tool == "transformers":
        *logs, summary = ends["a"]["logs"]
        assert summary["epoch"] == 3
        for before, log in zip([{"step": 0}, *logs], logs, strict=False):
            since = [loss for each in losses[before["step"] : log["step"]] for loss in each]
            mean = sum(since) / len(since) if since else math.nan
            assert log["loss"] == pytest.approx(mean, abs=1e-3, nan_ok=True)
            assert log["learning_rate"] == steps[log["step"] - 1]["rate"]
        assert len(logs) >= len(steps) // 4
        last = job.LlamaForCausalLM.from_pretrained(tmp_path / f"out/checkpoint-{len(steps)}")
        assert bits(last.state_dict().values()) == bits(ends["a"]["weights"].values())
    if tool == "lightning":
        saved = torch.load(ends["d"]["checkpoint"])
        assert (saved["epoch"], saved["global_step"]) == (2, len(steps))


# One worker, which can be compared with the tool alone. Its samples come in order.


@pytest.mark.parametrize(
    "options",
    [
        {"max_steps": 9, "eval_strategy": "steps", "eval_steps": 4, "save_steps": 4},
        {"num_train_epochs": 1.5, "eval_strategy": "epoch", "save_strategy": "epoch"},
        {"max_steps": 9, "eval_strategy": "steps", "eval_steps": 4, "save_steps": 4}
        | {"optim": "schedule_free_adamw", "lr_scheduler_type": "constant"},
    ],
    ids=["steps", "epochs", "schedule-free"],
)
def test_a_trainer_logs_evaluates_saves_and_resumes_as_it_does_alone(alone, options):
    plain, ours = trainer_of(None, "plain", **options), trainer_of(alone(), **options)
    plain.train()
    ours.train()
    assert_near(ours.model, plain.model)
    for our, their in zip(ours.state.log_history, plain.state.log_history, strict=True):
        for key in {"step", "epoch", "loss", "eval_loss", "learning_rate"} & their.keys():
            assert our[key] == pytest.approx(their[key], rel=1e-3), key
    saved = sorted(os.listdir("out"))
    assert saved == sorted(os.listdir("plain"))

    resumed = trainer_of(alone(), "resumed", **options)
    resumed.train(f"out/{saved[0]}")
    assert resumed.state.global_step == 9
    (assert_near if "optim" in options else assert_same)(resumed.model, ours.model)
    with pytest.raises(ConfigError, match="does not say which samples were used"):
        trainer_of(alone(), **options).train(f"plain/{saved[0]}")


def test_a_trainer_can_be_stopped_by_a_callback(alone):
    class Stop(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_training_stop |= state.global_step == 2

    trainer = trainer_of(alone(), max_steps=9)
    trainer.add_callback(Stop)
    assert trainer.train().global_step == 2
    assert not trainer.group.running


@pytest.mark.parametrize("length", [{"count": 2}, {"steps": 12}], ids=["epochs", "steps"])
def test_an_accelerator_trains_and_resumes_as_it_does_alone(alone, length):
    ours = accelerated(alone(clip_norm=0.5), **length)
    assert_near(ours, accelerated(None))
    assert_same(accelerated(alone(clip_norm=0.5), "saved", **length), ours)


def test_an_accelerator_does_not_clip_other_than_it_was_told(alone):
    with pytest.raises(ConfigError, match=r"Pass Group\(..., clip_norm=0.5\)"):
        accelerated(group := alone(), count=1)
    group.close()


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "options",
    [{"max_epochs": 2, "every": None}, {"max_steps": 12, "val_check_interval": 4}],
    ids=["epochs", "steps"],
)
def test_lightning_validates_saves_and_resumes_as_it_does_alone(alone, options):
    plain, ours = fitted(None, "plain", **options), fitted(alone(), "out", **options)
    assert_near(ours, plain)
    assert ours.seen == plain.seen
    saved = sorted(os.listdir("out"))
    assert saved == sorted(os.listdir("plain"))
    resumed = fitted(alone(), "resumed", f"out/{saved[0]}", **options)
    assert_same(resumed, ours)
    trained = [[each for each in module.seen if each[0] == "train"] for module in (resumed, ours)]
    assert trained[0] == trained[1][-len(trained[0]) :]


@pytest.mark.filterwarnings("ignore")
def test_what_a_joiner_could_not_replay_is_refused_at_the_start(alone):
    with pytest.raises(ConfigError, match="ReduceLROnPlateau follows a metric"):
        options = {"eval_strategy": "epoch", "metric_for_best_model": "loss"}
        trainer_of(alone(), lr_scheduler_type="reduce_lr_on_plateau", **options).train()
    with pytest.raises(ConfigError, match="load_best_model_at_end"):
        trainer_of(alone(), load_best_model_at_end=True, eval_strategy="steps")
    with pytest.raises(ConfigError, match="a length and indices"):
        trainer_of(alone(), dataset=torch.utils.data.ChainDataset([]), max_steps=1).train()
    with pytest.raises(ConfigError, match="clipping by value"):
        fitted(alone(), "out", gradient_clip_algorithm="value")
    with pytest.raises(ConfigError, match="2 processes or devices"):
        fitted(alone(), "out", devices=2)
    weighted = loader_of(sampler=torch.utils.data.WeightedRandomSampler([1.0] * 24, 24))
    with pytest.raises(ConfigError, match="the loader's WeightedRandomSampler"):
        lightning.Trainer(strategy=Strategy(alone()), devices=1).fit(Module(), weighted)


def test_a_joiner_that_plans_another_run_is_refused(configs):
    def start(group, epochs):
        model = job.build(0)
        optimizer = torch.optim.AdamW(model.parameters())
        options = {"accumulate": 1, "steps": None, "epochs": epochs, "epoch_steps": 12}
        group.start(model, optimizer, {}, loader_of(), **options)
        return group

    with (
        contextlib.closing(start(Group(found=True, config=configs[0]), 2)),
        pytest.raises(LayoutMismatch, match="the run's epochs"),
    ):
        start(Group(config=configs[1]), 3)
