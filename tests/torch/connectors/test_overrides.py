"""Each method of a tool that a program may replace is called, or refused by name."""

import ast
import dataclasses
import inspect
import itertools
import textwrap
from pathlib import Path

import pytest
import torch
from torch.utils import data

from swarmfill.errors import ConfigError
from swarmfill.torch.connectors import Swarm
from tests.torch.connectors.tools import BATCH, ROOT, HuggingFace, Titan, needs_titan, weights_of

ONLY_AFTER_A_REFUSAL = {"_update_auto_batch_size", "get_resumed_dataloader", "_load_rng_state"}
"""They serve auto_find_batch_size and resume_from_checkpoint."""
SETTINGS_LEFT_OUT = {"fp16"}
"""The tool's clipping reads it. `commit` takes the loss scaler from the optimizer."""


def attributes_in(function, owner):
    tree = ast.parse(textwrap.dedent(inspect.getsource(function)))
    found = (each for each in ast.walk(tree) if isinstance(each, ast.Attribute))
    return {each.attr for each in found if ast.unparse(each.value) in owner}


def reached(kind, first):
    """The methods that this one calls, by any way, and the settings that those read."""
    methods, settings, waiting = set(), set(), [first]
    while waiting:
        name = waiting.pop()
        if name not in methods and inspect.isfunction(method := getattr(kind, name, None)):
            methods.add(name)
            waiting += attributes_in(method, ["self"])
            settings |= attributes_in(method, ["args", "self.args"])
    return methods, settings


def bypassed_of_hugging_face():
    from swarmfill.torch.connectors import transformers as connector

    plain, own = (
        reached(kind, "_inner_training_loop")
        for kind in (connector.Trainer.__base__, connector.Trainer)
    )
    saving = reached(connector.Trainer.__base__, "_save_checkpoint")
    methods = plain[0] - own[0] - saving[0] | {"_inner_training_loop"}
    return (
        methods,
        plain[1] - own[1] - saving[1],
        saving[0],
        connector.REPLACED,
        connector.UNWRITTEN,
    )


def test_the_lists_have_all_that_hugging_faces_loop_uses_and_the_connectors_does_not(lab):
    ((methods, settings, saving, refused, unwritten),) = lab.run(1, bypassed_of_hugging_face)
    assert methods - ONLY_AFTER_A_REFUSAL == refused.keys()
    assert settings == SETTINGS_LEFT_OUT and saving >= {*unwritten}
    manual = (ROOT / "docs/trainers.md").read_text()
    assert all(f"`{name}`" in manual for name in (*refused, *unwritten))


def subclassed(trainer, after=False, **methods):
    """With `after`, they lie behind the connector's, as those of a library of trainers do."""
    kind = type(trainer)
    bases = (kind, type("Library", (kind.__base__,), methods)) if after else (kind,)
    trainer.__class__ = type("Own", bases, {} if after else methods)
    return trainer


def loader_of(make):
    def get_train_dataloader(self):
        return self.accelerator.prepare(make(self.train_dataset, collate_fn=self.data_collator))

    return {"get_train_dataloader": get_train_dataloader}


class Endless(data.DataLoader):
    def __iter__(self):
        return itertools.cycle(super().__iter__())


def refused_of_hugging_face(config):
    from swarmfill.torch.connectors.transformers import REPLACED

    swarm = Swarm(1, "checkpoint", config=config)
    orders = {
        "SubsetRandomSampler": {"sampler": data.SubsetRandomSampler(range(4))},
        "WeightedRandomSampler": {"sampler": data.WeightedRandomSampler([1] * 8, 8)},
        "RandomSampler": {"sampler": data.RandomSampler(range(8), replacement=True)},
        "SequentialSampler": {"sampler": data.SequentialSampler(range(4))},
        "list": {"batch_sampler": [[0, 1], [0, 1]]},
    }
    cases = [(name, True, {name: id}) for name in REPLACED] + [
        (name, False, loader_of(lambda *a, own=own, **k: data.DataLoader(*a, **k, **own)))
        for name, own in orders.items()
    ]
    cases += [("Endless", False, {"get_train_dataloader": lambda self: Endless(range(8))})]
    for name, after, methods in cases:
        with pytest.raises(ConfigError, match=f"{name} (from|of)"):
            subclassed(HuggingFace(swarm, 1, 8).trainer, after, **methods).train()
    assert Path("found").exists()
    lazy = {"get_batch_samples": lambda self, batches, *_: ([next(batches)], None)}
    with pytest.raises(ConfigError, match="get_batch_samples has left out"):
        subclassed(HuggingFace(swarm, 1, 8).trainer, **lazy).train()


def test_what_hugging_faces_connector_cannot_follow_is_refused_by_name(lab):
    Path("found").write_text("new")
    lab.run(1, refused_of_hugging_face, lab.config("a"))


def followed_of_hugging_face(config):
    """The loader holds samples out, and has another batch size than the settings."""

    def get_batch_samples(self, *arguments):
        batches, items = type(self).__base__.get_batch_samples(self, *arguments)
        sizes.append([len(each["labels"]) for each in batches])
        return batches, 2 * items

    def make(dataset, **options):
        return data.DataLoader(data.Subset(dataset, range(10, 34)), 3, **options)

    sizes, swarm = [], config and Swarm(1, "checkpoint", config=config, inner_steps=50, parts=1)
    job = HuggingFace(swarm, -1, 40, num_train_epochs=2, max_grad_norm=-1)
    subclassed(job.trainer, get_batch_samples=get_batch_samples, **loader_of(make)).train()
    return sizes, job.logs


def test_hugging_face_follows_the_programs_loader_and_its_get_batch_samples(lab):
    Path("found").write_text("new")
    plain = lab.start(1, followed_of_hugging_face, None)
    ((sizes, logs),) = lab.run(1, followed_of_hugging_face, lab.config("a"))
    ((due_sizes, due_logs),) = lab.results(plain)
    assert sizes == due_sizes == [[3] * 4] * 4
    torch.testing.assert_close(logs, due_logs, rtol=2e-4, atol=0)


def used_by_torchtitans_loop():
    from torchtitan.trainer import Trainer

    parts = "optimizers", "lr_schedulers", "checkpointer"
    methods = [getattr(Trainer, name) for name in reached(Trainer, "train")[0]]
    return {
        part: {name for each in methods for name in attributes_in(each, [f"self.{part}"])}
        for part in parts
    }


@needs_titan
def test_torchtitans_loop_uses_no_other_methods_of_its_parts_than_the_manual_accounts_for(lab):
    (used,) = lab.run(1, used_by_torchtitans_loop)
    assert used == {
        "optimizers": {"step", "zero_grad"},
        "lr_schedulers": {"step", "get_metrics"},
        "checkpointer": {"load", "save", "maybe_wait_for_staging"},
    }


def followed_of_torchtitan(config):
    """The container bounds some weights, and the generator masks ever more labels."""
    from torchtitan.components.optimizer import OptimizersContainer

    class Bounding(OptimizersContainer):
        @dataclasses.dataclass(kw_only=True, slots=True)
        class Config(OptimizersContainer.Config):
            pass

        def zero_grad(self, set_to_none=True):
            calls.append("zero_grad")
            super().zero_grad(set_to_none)

        @torch.no_grad()
        def step(self, closure=None):
            super().step()
            self.model_parts[0].lm_head.weight.clamp_(-0.05, 0.05)
            calls.append(weights_of(self.model_parts[0])["lm_head.weight"])

    def batch_generator(self, loader):
        for count, (inputs, labels) in enumerate(type(self).__base__.batch_generator(self, loader)):
            labels[:, :count] = -100
            yield inputs, labels

    def change(settings):
        settings.optimizer = Bounding.Config(param_groups=settings.optimizer.param_groups)

    terms, calls = {"inner_steps": 50, "parts": 1, "precision": torch.float32}, []
    swarm = config and Swarm(1, "checkpoint", config=config, shuffle=False, **terms)
    job = Titan(swarm, 4, 4 * BATCH, change=change)
    subclassed(job.trainer, batch_generator=batch_generator).train()
    return job.logs, calls[::2], calls[1::2]


@needs_titan
def test_torchtitan_runs_the_programs_container_and_its_batch_generator(lab):
    Path("found").write_text("new")
    plain = lab.start(2, followed_of_torchtitan, None)
    logs, zeroed, weights = lab.run(2, followed_of_torchtitan, lab.config("a"))[0]
    due_logs, due_zeroed, due_weights = lab.results(plain)[0]
    assert zeroed == due_zeroed == ["zero_grad"] * 4
    torch.testing.assert_close((logs, weights), (due_logs, due_weights), rtol=2e-4, atol=2e-5)


def refused_of_torchtitan(config):
    def ahead(self, loader):
        yield from itertools.pairwise(loader)

    swarm = Swarm(1, "checkpoint", config=config)
    subclassed((trainer := Titan(swarm, 2, 16).trainer).lr_schedulers, step=id)
    with pytest.raises(ConfigError, match="the step of Own"):
        trainer.train()
    library = type(subclassed(trainer, after=True, should_continue_training=id))
    with pytest.raises(ConfigError, match="should_continue_training"):
        library(trainer.config, range(16), swarm)
    assert Path("found").exists()
    for name, method in ("batch_generator", ahead), ("should_continue_training", lambda _: True):
        Path("found").write_text("new")
        trainer = Titan(Swarm(1, "checkpoint", config=config), 2, 16).trainer
        with pytest.raises(ConfigError, match=name):
            subclassed(trainer, **{name: method}).train()


@needs_titan
def test_what_torchtitans_connector_cannot_follow_is_refused_by_name(lab):
    Path("found").write_text("new")
    lab.run(1, refused_of_torchtitan, lab.config("a"))
