"""Short batches, bad batches, skipped steps, and what the connectors refuse."""

import math
from pathlib import Path

import pytest
import torch

from swarmfill.errors import ConfigError
from swarmfill.torch.connectors import Swarm
from swarmfill.torch.connectors.swarm import next_step
from tests.torch.connectors.tools import JOBS, TOOLS, HuggingFace, Samples, llama, needs_titan
from tests.torch.nodes import hear, tell


def test_a_tool_that_skips_ahead_stops_at_each_multiple_that_it_acts_on():
    steps = [0]
    for due in (1, 9, 12, 13, 95, 103, 104):
        steps.append(next_step(steps[-1], due, [100, None, 10]))
    assert steps[1:] == [1, 9, 10, 13, 90, 100, 104]
    assert next_step(3, 50, [1]) == 50 and next_step(7, 2, [5]) == 8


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
    ]:
        with pytest.raises(ConfigError, match=name):
            HuggingFace(swarm, 1, 8, **{name: value})
    trainer = HuggingFace(swarm, 1, 8).trainer
    with pytest.raises(ConfigError, match="a Stream has none"):
        Trainer(llama(), trainer.args, train_dataset=Stream(), swarm=swarm)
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
