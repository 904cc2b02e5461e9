"""Short batches, bad batches, skipped steps, and what the connectors refuse."""

import contextlib
import functools
import math
import signal
from pathlib import Path

import pytest
import torch

import swarmfill
from swarmfill.errors import ConfigError
from swarmfill.torch.connectors import Swarm
from swarmfill.torch.connectors.swarm import next_step
from tests.torch.connectors.tools import (
    JOBS,
    TOOLS,
    HuggingFace,
    Labelled,
    Samples,
    llama,
    needs_titan,
)
from tests.torch.nodes import hear, tell


def test_a_tool_that_skips_ahead_stops_at_each_multiple_that_it_acts_on():
    steps = [0]
    for due in (1, 9, 12, 13, 95, 103, 104):
        steps.append(next_step(steps[-1], due, [100, None, 10]))
    assert steps[1:] == [1, 9, 10, 13, 90, 100, 104]
    assert next_step(3, 50, [1]) == 50 and next_step(7, 2, [5]) == 8


def test_a_skip_past_an_evaluation_and_a_save_stops_at_both():
    assert [next_step(*each, [25, 20, 3]) for each in [(137, 151), (140, 152)]] == [140, 150]


def uneven(config, tool, length):
    """The third step's loss and gradient are NaN."""
    swarm, calls = Swarm(1, "checkpoint", config=config, inner_steps=4), []
    options = {"max_steps": -1, "num_train_epochs": 2} if tool == "transformers" else {}
    job = JOBS[tool](swarm, 6, length, **options)

    def spoil(module, inputs, output):
        calls.append(None)
        return output * math.nan if len(calls) == 5 else output

    embedding = next(m for m in job.model.modules() if isinstance(m, torch.nn.Embedding))
    embedding.register_forward_hook(spoil)
    job.trainer.train()
    return swarm.worker.samples_used, swarm.worker.tokens_used, [each[1] for each in job.logs]


@pytest.mark.parametrize("tool", TOOLS)
@pytest.mark.parametrize("length", [21, 17])
def test_ranks_pass_an_epochs_short_batch_and_a_gradient_that_is_not_finite(lab, tool, length):
    Path("found").write_text("new")
    (samples, tokens, losses), other = lab.run(2, uneven, lab.config("a"), tool, length)
    labels = 2 * sum(33 - index % 5 * 4 for index in range(length))
    assert (
        (samples, tokens)
        == other[:2]
        == ((48, 48 * 32) if tool == "titan" else (2 * length, labels))
    )
    assert all(3 < loss < 6 for loss in losses)


def mixed(config, tool, skipped):
    """Gives the samples that it read of each source. The first run ends on a notice."""

    def note(name, index):
        read[name].add(index)
        if not skipped and sum(map(len, read.values())) == 32:
            signal.raise_signal(signal.SIGTERM)

    sources = {"web": swarmfill.Source(900, weight=3), "code": swarmfill.Source(400, weight=1)}
    options = {"sources": sources, "skip_samples": skipped, "block": 4, "inner_steps": 2}
    swarm = Swarm(1, "checkpoint", config=config, **options)
    with pytest.raises(ConfigError, match="needs both"):
        JOBS[tool](swarm, 1, 8)
    kind, read = Samples if tool == "titan" else Labelled, {name: set() for name in sources}
    data = {name: kind(sources[name].length, functools.partial(note, name)) for name in sources}
    trainer = JOBS[tool](swarm, 30, data).trainer
    for each in read.values():
        each.clear()
    with contextlib.nullcontext() if skipped else pytest.raises(SystemExit):
        trainer.train()
    return [len(each) for each in read.values()], swarm.worker.samples_used


@pytest.mark.parametrize("tool", TOOLS)
def test_a_mixture_trains_and_a_restore_skips_some_of_it(lab, tool):
    Path("found").write_text("new")
    assert lab.run(1, mixed, lab.config("a"), tool, 0)[0][0] == [24, 8]
    Path("found").touch()
    ((counts, used),) = lab.run(1, mixed, lab.config("a"), tool, 80)
    assert used == 240 and 0 < sum(counts) <= 240 - 80 and counts[0] == 3 * counts[1]


def with_batch(config, workers, accumulation):
    """Both plans have 16 samples in a step."""
    hear(*["founded"] * bool(config.neighbors))
    swarm = Swarm(workers, "checkpoint", config=config)

    def on_read(_):
        tell("founded")
        hear("refused")

    HuggingFace(swarm, 2, 32, on_read, gradient_accumulation_steps=accumulation).trainer.train()


def test_a_joiner_with_another_batch_is_refused(lab):
    Path("found").write_text("new")
    founder = lab.start(1, with_batch, lab.config("a"), 2, 4)
    (error,) = lab.ends(lab.start(1, with_batch, lab.config("b", "a"), 4, 2))
    tell("refused")
    assert lab.results(founder) and "has 4 samples, and the run's has 8" in str(error)


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        return iter(())


def refused_by_hugging_face(config):
    from swarmfill.torch.connectors.transformers import Trainer

    with pytest.raises(ConfigError, match="Leave out clip_norm"):
        Swarm(1, "checkpoint", config=config, clip_norm=1.0)
    Path("found").write_text("new")
    swarm = Swarm(1, "checkpoint", config=config)
    for name, value in [
        ("auto_find_batch_size", True),
        ("train_sampling_strategy", "group_by_length"),
        ("accelerator_config", {"split_batches": True}),
    ]:
        with pytest.raises(ConfigError, match=name):
            HuggingFace(swarm, 1, 8, **{name: value})
    trainer = HuggingFace(swarm, 1, 8).trainer
    with pytest.raises(ConfigError, match="a Stream has none"):
        Trainer(llama(), trainer.args, train_dataset=Stream(), swarm=swarm)
    weighted = type("Weighted", (Trainer,), {"_get_train_sampler": lambda *_: [0] * 8})
    with pytest.raises(ConfigError, match="_get_train_sampler"):
        weighted(llama(), trainer.args, train_dataset=trainer.train_dataset, swarm=swarm).train()
    with torch.device("meta"):
        blank = llama()
    with pytest.raises(ConfigError, match="meta device"):
        Trainer(blank, trainer.args, train_dataset=trainer.train_dataset, swarm=swarm).train()
    with pytest.raises(ConfigError, match="resumes from its own checkpoint"):
        trainer.train(resume_from_checkpoint=True)
    return Path("found").exists()


def test_what_hugging_faces_trainer_cannot_do_in_a_swarm_is_refused_before_it_founds(lab):
    assert lab.run(1, refused_by_hugging_face, lab.config("a")) == [True]


def refused_by_torchtitan(config):
    from swarmfill.torch.connectors.titan import Trainer

    plain = JOBS["titan"](None, 2, 16).trainer
    plain.config.checkpoint.enable, plain.config.checkpoint.last_save_model_only = True, False
    Trainer.__base__(settings := plain.config).train()
    Path("found").write_text("new")
    swarm = Swarm(1, "checkpoint", config=config)
    with pytest.raises(ConfigError, match="resumed at step 2"):
        Trainer(settings, Samples(16), swarm).train()
    with pytest.raises(ConfigError, match="a Stream has none"):
        Trainer(settings, Stream(), swarm)
    with pytest.raises(ConfigError, match=r"shape \[9\], not \[33\]"):
        Trainer(settings, torch.zeros(4, 9), swarm)
    settings.parallelism.pipeline_parallel_degree = 2
    with pytest.raises(ConfigError, match="pipeline stages"):
        Trainer(settings, Samples(16), swarm)
    return Path("found").exists()


@needs_titan
def test_what_torchtitan_cannot_do_in_a_swarm_is_refused_before_it_founds(lab):
    assert lab.run(1, refused_by_torchtitan, lab.config("a")) == [True]
