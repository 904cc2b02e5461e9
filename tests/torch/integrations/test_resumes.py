"""A lone worker resumes from a tool's checkpoint, with the same data or with other data."""

import functools
from pathlib import Path

import msgspec
import pytest
import torch

from swarmfill import descent
from swarmfill.checkpoint import ancestry
from swarmfill.net import revocation
from swarmfill.net.authority import Authority
from swarmfill.torch.integrations import stages
from tests.torch import job
from tests.torch.integrations.programs import (
    Loop,
    Steps,
    fit,
)
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import (
    DATA,
    Accelerator,
    accelerate,
    accelerated,
    alone,  # noqa: F401
    assert_near,
    fitted,
    loader_of,
    trainer_of,
    transformers,
)

pytestmark = pytest.mark.filterwarnings("ignore")


RELEASED = Path(__file__).parents[2] / "stored/torch/028297a"


@pytest.mark.parametrize("accumulate", [1, 4])
def test_a_schedule_ends_with_the_data_after_a_resume_with_other_steps(group, accumulate):
    options = {"num_train_epochs": 2, "warmup_steps": 0, "logging_steps": 1}
    trainer_of(group(), save_strategy="epoch", **options).train()
    resumed = trainer_of(group(), "resumed", **options)
    resumed.args.gradient_accumulation_steps = accumulate
    resumed.train("out/checkpoint-6")
    rates, steps = (
        [row["learning_rate"] for row in resumed.state.log_history[6:-1]],
        12 // accumulate,
    )
    assert rates == pytest.approx([5e-3 * (1 - at / steps) for at in range(steps)])


def test_a_schedule_ends_with_the_data_after_a_resume_with_another_length(group):
    options = {"num_train_epochs": 2, "warmup_steps": 0, "logging_steps": 1}
    trainer_of(group(), save_strategy="epoch", **options).train()
    (resumed := trainer_of(group(), "resumed", DATA[:20], **options)).train("out/checkpoint-6")
    rates = [row["learning_rate"] for row in resumed.state.log_history[6:-1]]
    assert rates == pytest.approx([5e-3, 4e-3, 3e-3, 2e-3, 1e-3])


def test_a_tools_checkpoint_carries_the_revocations(group, configs, tmp_path, monkeypatch):
    monkeypatch.setattr(revocation, "restored", set())
    entry = Authority.load(tmp_path / "run/authority").revoke("w2")
    listed = Path(configs[0].credentials, revocation.REVOKED_FILE)
    listed.write_bytes(msgspec.json.encode([entry]))
    trainer_of(group(), max_steps=1).train()
    listed.unlink()
    trainer_of(group(), max_steps=2).train("out/checkpoint-1")
    assert revocation.read(listed) == [entry]


@pytest.mark.parametrize("tool", job.TOOLS)
def test_a_resume_keeps_the_average_and_extra_objects(group, tool):
    def run(resume):
        steps = Steps()
        own = group(ema_decay=0.9, extra={"steps": steps}, after_step=steps.step, clip_norm=0.5)
        if tool == "transformers":
            trainer_of(own, max_steps=6, save_steps=4).train(resume and "out/checkpoint-4")
        elif tool == "accelerate":
            accelerated(own, resume and "saved", steps=6)
        else:
            fitted(own, "out", resume and "out/epoch=0-step=4.ckpt", max_steps=6)
        return steps.count, own.replica.ema()

    torch.testing.assert_close(run(None), run(True), rtol=0, atol=0)


@pytest.mark.parametrize("tool", job.TOOLS)
def test_a_tools_checkpoint_of_028297a_resumes(group, tool):
    def run(resume):
        if tool == "accelerate":
            return accelerated(group(clip_norm=0.5), resume and RELEASED / "accelerate", count=2)
        if tool == "lightning":
            return fitted(group(), "out", resume and RELEASED / "lightning.ckpt", max_epochs=2)
        trainer = trainer_of(group(), num_train_epochs=2)
        trainer.train(resume and str(RELEASED / "trainer"))
        return trainer.model

    assert_near(run(True), run(None))


@pytest.mark.parametrize(("epochs", "scheduled"), [(2, True), (3, False), (3, True)])
def test_an_accelerate_run_that_resumes_on_new_data_trains_on_all_of_it(group, epochs, scheduled):
    def turn(loop, batch):
        seen.append(len(batch))
        loop.usual(batch)

    first, seen = Loop(group()), []
    first.run()
    first.accelerator.save_state("saved")
    (second := Loop(group(), list(torch.randn(10, 2)))).accelerator.load_state("saved")
    if not scheduled:
        second.accelerator._schedulers.clear()
    second.run(turn, epochs)
    assert sum(seen) == 10 * epochs


def stage(group, samples, epochs, schedule, resume=None):
    """Gives the rate of each step. It saves after each epoch."""
    make = functools.partial(Accelerator, group=group) if group else accelerate.Accelerator
    accelerator, model, rates = make(cpu=True), torch.nn.Linear(1, 1), []
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    model, optimizer, loader, scheduler = accelerator.prepare(
        model, optimizer, loader_of(torch.ones(samples, 1)), schedule(optimizer)
    )
    if resume:
        accelerator.load_state(resume)
    for epoch in accelerator.epochs(epochs) if group else range(epochs):
        for batch in loader:
            rates.append(optimizer.param_groups[0]["lr"])
            accelerator.backward(model(batch).sum())
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
        accelerator.save_state(f"{'ours' if group else 'plain'}-{samples}-{epoch}")
    return rates


def linear(steps):
    return lambda optimizer: transformers.get_linear_schedule_with_warmup(optimizer, 0, steps)


@pytest.mark.parametrize(
    "schedule",
    [linear(8 + 9), lambda optimizer: torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)],
    ids=["over both stages", "exponential"],
)
def test_a_second_stage_goes_on_with_its_schedule_as_accelerate_does(group, schedule):
    stage(group(), 8, 2, schedule)
    stage(None, 8, 2, schedule)
    plain = stage(None, 6, 3, schedule, "plain-8-1")
    assert stage(group(), 6, 3, schedule, "ours-8-1") == pytest.approx(plain)


@pytest.mark.parametrize(("saved", "epochs", "first"), [(1, 3, 0), (1, 2, 0), (0, 3, 0), (0, 2, 4)])
def test_a_schedule_that_is_made_for_the_new_data_ends_with_it(group, saved, epochs, first):
    stage(group(), 8, 2, linear(8))
    rates = stage(group(), 7, epochs, linear(steps := 4 * epochs), f"ours-8-{saved}")
    assert rates == pytest.approx([1 - at / steps for at in range(first, steps)])


def test_a_stage_that_a_break_has_ended_is_noted(group, monkeypatch):
    monkeypatch.setattr(stages, "_left", {})
    loop = Loop(group())
    for _ in loop.accelerator.epochs(2):
        loop.usual(next(iter(loop.loader)))
        break
    assert [*stages._left.values()] == [1]


def with_trainer(group, resumes):
    trainer_of(group, max_steps=1 + resumes).train(resumes or None)


def with_accelerate(group, resumes):
    loop = Loop(group)
    if resumes:
        loop.accelerator.load_state("saved")
    loop.run(epochs=1 + resumes)
    loop.accelerator.save_state("saved")


def with_lightning(group, resumes):
    module = fit(group, resume="saved.ckpt" if resumes else None, max_epochs=1 + resumes)
    module.trainer.save_checkpoint("saved.ckpt")


@pytest.mark.parametrize("train", [with_trainer, with_accelerate, with_lightning])
def test_a_run_that_is_resumed_from_a_tools_checkpoint_continues_the_saved_one(
    group, monkeypatch, train
):
    """So `swarmfill pull` lets it take over the saved run's file."""
    train(first := group(), False)
    monkeypatch.setattr(ancestry, "_records", [])  # As in a new process.
    train(second := group(), True)
    saved, resumed = (each.worker.core._engine.life.run for each in (first, second))
    assert saved and resumed and saved != resumed and descent.are_related(saved, resumed)
