"""A lone worker does what the plain tool does, or refuses by name."""

import copy
import functools
import itertools
import math
import os
import queue
import random
import shutil
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
import torch

from swarmfill import ConfigError, descent
from swarmfill.checkpoint import ancestry
from swarmfill.data import spans
from swarmfill.net import revocation
from swarmfill.net.authority import Authority
from swarmfill.torch.integrations import folders, in_place, passing, stages
from tests.torch import job
from tests.torch.integrations.programs import (
    Averaged,
    Clocked,
    Judged,
    Loop,
    Steps,
    callbacks,
    clips_by_value,
    fill,
    fit,
    gated,
    lightning_trainer,
    numbering,
    saves,
    saving_with,
    timed_loader,
    write_beside,
)
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import (
    DATA,
    Accelerator,
    Group,
    Module,
    Strategy,
    Trainer,
    accelerate,
    accelerated,
    alone,  # noqa: F401
    assert_near,
    assert_same,
    fitted,
    loader_of,
    trainer_of,
    transformers,
)

pytestmark = pytest.mark.filterwarnings("ignore")

RELEASED = Path(__file__).parents[2] / "stored/torch/028297a"


class Unreadable(list):
    def __getitem__(self, index):
        if index == 5:
            raise OSError("damaged")
        return super().__getitem__(index)


# Trainer.

JUDGED = {"eval_strategy": "steps", "eval_steps": 2, "metric_for_best_model": "loss"}


@pytest.mark.parametrize(
    "options",
    [
        {"dataloader_drop_last": True, "dataset": job.dataset[:25]},
        {"dataloader_drop_last": True, "dataset": job.dataset[:23]},
        {"label_smoothing_factor": 0.1, "weight_decay": 0.1, "max_grad_norm": 0},
        {"lr_scheduler_type": "cosine", "optim": "adafactor"},
        {"eval_on_start": True, "logging_first_step": True, "eval_delay": 3, **JUDGED},
        {"save_steps": 2, "save_total_limit": 2, **JUDGED},
        {"save_steps": 3, "save_total_limit": 3, "greater_is_better": True, **JUDGED},
        {"save_strategy": "epoch", "save_only_model": True, "logging_strategy": "epoch"},
        {"auto_find_batch_size": True, "neftune_noise_alpha": 1e-9},
    ],
    ids=lambda options: next(iter(options)),
)
def test_a_trainers_options(group, options):
    options = {"num_train_epochs": 2} | options
    plain, ours = trainer_of(None, "plain", **options), trainer_of(group(), **options)
    theirs, our = plain.train(), ours.train()
    assert (our.global_step, our.training_loss) == pytest.approx(theirs[:2], rel=1e-4)
    assert_near(ours.model, plain.model)
    assert sorted(os.listdir("out")) == sorted(os.listdir("plain"))
    assert [row["step"] for row in ours.state.log_history] == [
        row["step"] for row in plain.state.log_history
    ]
    best = [Path(each.state.best_model_checkpoint or "").name for each in (ours, plain)]
    assert best[0] == best[1]


def test_a_checkpoint_is_whole_before_an_older_one_is_deleted(group, monkeypatch):
    seen, rmtree = [], shutil.rmtree

    def noting(path, **options):
        if Path(path).name.endswith("checkpoint-1"):
            seen.append(os.listdir("out/checkpoint-2"))
        rmtree(path, **options)

    monkeypatch.setattr(shutil, "rmtree", noting)
    trainer_of(group(), max_steps=2, save_steps=1, save_total_limit=1).train()
    assert seen == [os.listdir("out/checkpoint-2")]
    assert os.listdir("out") == ["checkpoint-2"]


def test_a_subclass_adds_to_its_checkpoint_and_to_the_folder_around_it(group):
    class WithHead(transformers.Trainer):
        def _save_checkpoint(self, model, trial):
            super()._save_checkpoint(model, trial)
            Path(self.args.output_dir, f"checkpoint-{self.state.global_step}/head").touch()
            with Path(self.args.output_dir, "steps").open("a") as file:
                file.write(str(self.state.global_step))

    trainer = trainer_of(group(), max_steps=3, save_steps=1, save_total_limit=2)
    trainer.__class__ = type("Worker", (Trainer, WithHead), {})
    trainer.train()
    assert sorted(os.listdir("out")) == ["checkpoint-2", "checkpoint-3", "steps"]
    assert (Path("out/steps").read_text(), len(list(Path("out").glob("*/head")))) == ("123", 2)
    assert torch.load("out/checkpoint-3/training_args.bin", weights_only=False).output_dir == "out"


def test_a_subclass_keeps_a_copy_of_its_last_checkpoint_and_a_link(group):
    class WithLast(transformers.Trainer):
        def _save_checkpoint(self, model, trial):
            super()._save_checkpoint(model, trial)
            home = Path(self.args.output_dir).absolute()
            if (home / "copy").exists():
                shutil.rmtree(home / "copy")
            shutil.copytree(folder := home / f"checkpoint-{self.state.global_step}", home / "copy")
            if (home / "head").exists():
                (home / "head").rename(home / "backup")
            (home / "head").write_text(str(self.state.global_step))
            (home / "logs/old").unlink(missing_ok=True)
            (home / "link").unlink(missing_ok=True)
            (home / "link").symlink_to(folder)

    Path("out/logs").mkdir(parents=True)
    Path("out/logs/own").write_text("kept")
    Path("out/logs/old").touch()
    trainer = trainer_of(group(), max_steps=3, save_steps=1)
    trainer.__class__ = type("Worker", (Trainer, WithLast), {})
    trainer.train()
    assert (Path("out/backup").read_text(), os.listdir("out/logs")) == ("2", ["own"])
    assert Path("out/link").samefile("out/checkpoint-3")
    assert_same(job.LlamaForCausalLM.from_pretrained("out/copy"), trainer.model)
    assert (Path("out/logs/own").read_text(), Path("out/logs/own").is_symlink()) == ("kept", False)


def save_in(home, act):
    """A save whose own code does `act` beside its folder."""
    target = home / "checkpoint-1"
    with folders.claim(home, folders.Stamp(1, 1, "a"), lambda: False) as claim:
        in_place.write(target, claim, lambda: (target.mkdir(), act(claim)), in_place.Layout("sign"))


@pytest.mark.parametrize("hard_links", [True, False])
@pytest.mark.parametrize("seed", range(25))
def test_the_folder_around_a_save_ends_as_it_would_alone(group, monkeypatch, seed, hard_links):
    def change(folder):
        dice = random.Random(seed)
        for turn in range(6):
            one, other = (folder / name for name in dice.sample(names, 2))
            how = dice.choice(["append", "delete", "rename", "rename"])
            if how == "append":
                with one.open("a") as file:
                    file.write(str(turn))
            elif one.exists():
                one.unlink() if how == "delete" else one.replace(other)

    def content(folder):
        assert not any(each.is_symlink() for each in folder.rglob("*"))
        return {name: (folder / name).read_text() for name in names if (folder / name).exists()}

    def unsupported(*_):
        raise PermissionError

    names, ours, plain = ["a", "b", "in/c", "in/d", "e"], Path("checkpoints"), Path("plain")
    for folder in (ours, plain):
        (folder / "in").mkdir(parents=True)
        for name in names[:-1]:
            (folder / name).write_text(name)
    if not hard_links:
        monkeypatch.setattr(Path, "hardlink_to", unsupported)
        monkeypatch.setattr(os, "link", unsupported)
    saving_with(group(), lambda given: change(given.parent), ["step{}", "last", None][seed % 3])
    for _ in range(3):
        change(plain)
    assert content(ours) == content(plain)


def test_what_a_subclass_writes_beside_its_checkpoint_is_kept(group):
    class WithHead(Trainer):
        def _save(self, output_dir, state_dict=None):
            super()._save(output_dir, state_dict)
            write_beside(output_dir, self.state.global_step)

    trainer = trainer_of(group(), max_steps=3, save_steps=1, save_total_limit=1)
    trainer.__class__ = WithHead
    trainer.train()
    assert sorted(os.listdir("out")) == ["checkpoint-3", "heads", "log"]
    assert (Path("out/log").read_text(), sorted(os.listdir("out/heads"))) == ("123", [*"123"])


@pytest.mark.parametrize("name", ["a new name", "one name", "automatic"])
def test_what_a_hook_writes_beside_a_checkpoint_is_kept(group, name):
    def turn(loop, batch):
        loop.usual(batch)
        if own.step <= 3:
            accelerator.save_state(f"checkpoints/{own.step if name == 'a new name' else 'last'}")

    accelerator = (loop := Loop(own := group())).accelerator
    accelerator.project_configuration.set_directories(".")
    accelerator.project_configuration.automatic_checkpoint_naming = name == "automatic"
    accelerator.register_save_state_pre_hook(lambda _, __, folder: write_beside(folder, own.step))
    loop.run(turn)
    assert sorted(os.listdir("checkpoints/heads")) == [*"123"]
    assert Path("checkpoints/log").read_text() == "123"


@pytest.mark.parametrize("name", ["step{}", "last", None])
@pytest.mark.parametrize("log", ["logs/saves", ".saves", ".logs/saves", "checkpoint-large/saves"])
def test_a_hook_appends_to_a_file_in_a_folder_beside_a_checkpoint(group, log, name):
    def note(folder):
        (folder.parent / log).parent.mkdir(exist_ok=True)
        with (folder.parent / log).open("a") as file:
            file.write(str(own.step))

    fill("checkpoints/checkpoint-large", 2001)
    fill("checkpoints/checkpoint-small", 1)
    saving_with(own := group(), note, name)
    assert Path("checkpoints", log).read_text() == "123"
    assert max(folders.stamp_of(each).step for each in Path("checkpoints").iterdir()) == 3
    assert Path("checkpoints/checkpoint-small/0").exists()


@pytest.mark.parametrize("through", ["the given folder", "the real path"])
def test_a_folder_that_is_deleted_during_a_save_stays_so(group, through):
    def delete(folder):
        if own.step == 1:
            home = folder.parent if through == "the given folder" else Path("checkpoints")
            shutil.rmtree(home / "export")

    fill("checkpoints/export/in", 2)
    saving_with(own := group(), delete, "last")
    assert os.listdir("checkpoints") == ["last"]


def test_a_writer_whose_claim_was_taken_away_replaces_nothing_beside_it(tmp_path):
    def late(claim):
        shutil.rmtree(claim.root)
        write_beside(tmp_path / "checkpoint-1", 1)

    (tmp_path / "log").write_text("earlier")
    save_in(tmp_path, late)
    assert (tmp_path / "log").read_text() == "earlier1"


@pytest.mark.parametrize("files", [1, 2001], ids=["small", "large"])
def test_a_hook_replaces_a_folder_beside_a_checkpoint(group, files):
    def renew(folder):
        if (last := folder.parent / "last").exists():
            shutil.rmtree(last)
        last.mkdir()
        (last / "step").write_text(str(own.step))

    fill("checkpoints/last", files)
    saving_with(own := group(), renew)
    assert Path("checkpoints/last/step").read_text() == "3"


@pytest.mark.parametrize(
    ("name", "last"), [("step{}", "step3"), ("last/", "last"), (None, "checkpoint_2")]
)
def test_a_hook_is_given_a_folder_of_the_name_that_was_asked_for(group, name, last):
    def mark(folder):
        Path(f"{folder}.json").write_text(str(own.step))
        (folder.parent / "link").unlink(missing_ok=True)
        (folder.parent / "link").symlink_to(folder.absolute())

    saving_with(own := group(), mark, name)
    assert Path(f"checkpoints/{last}.json").read_text() == "3"
    assert Path("checkpoints/link").samefile(f"checkpoints/{last}")
    assert folders.stamp_of(Path("checkpoints/link")).step == 3


def test_a_checkpoint_for_a_preemption_resumes(group):
    class Notice(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            manager.is_checkpoint_requested = state.global_step == 2

    whole = trainer_of(group(), "whole", max_steps=5)
    whole.train()
    first = trainer_of(group(), max_steps=5, enable_jit_checkpoint=True)
    (manager,) = (c.jit_manager for c in first.callback_handler.callbacks if "JIT" in repr(c))
    first.add_callback(Notice)
    assert first.train().global_step == 3
    Path("out/checkpoint-4").mkdir()  # As a kill leaves it.
    (resumed := trainer_of(group(), max_steps=5)).train(True)
    assert_same(resumed.model, whole.model)


def ends_an_epoch(trainer, step):
    class Ending(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_epoch_stop |= state.global_step == step

    trainer.add_callback(Ending)
    return trainer.train().global_step


@pytest.mark.parametrize("step", [6, 8], ids=["its last step", "in the last epoch"])
def test_a_callback_ends_an_epoch_as_under_trainer(group, step):
    ours, plain = (trainer_of(each, num_train_epochs=2) for each in (group(), None))
    assert ends_an_epoch(ours, step) == ends_an_epoch(plain, step)
    assert_near(ours.model, plain.model)


def test_a_callback_that_skips_to_the_next_epoch_is_refused(group):
    with pytest.raises(ConfigError, match="should_epoch_stop at step 2"):
        ends_an_epoch(trainer := trainer_of(group(), num_train_epochs=2), 2)
    trainer.save_model("saved")


def test_a_new_runs_checkpoints_outlast_the_later_steps_of_a_former_run(group):
    trainer_of(group(), max_steps=6, save_steps=2).train()
    (second := trainer_of(group(), max_steps=4, save_steps=1, save_total_limit=2)).train()
    assert sorted(os.listdir("out")) == ["checkpoint-3", "checkpoint-4"]
    assert_same(job.LlamaForCausalLM.from_pretrained("out/checkpoint-4"), second.model)


def test_a_step_without_a_batch_is_no_part_of_the_loss(group):
    data = Unreadable([DATA[0]] * 24)
    trainer = trainer_of(group(), dataset=data, max_steps=5, save_steps=1, learning_rate=0.0)
    loss = trainer.train().training_loss
    assert loss == pytest.approx(trainer.evaluate(data[:2])["eval_loss"], rel=1e-4)
    assert {"checkpoint-1", "checkpoint-5"} <= set(os.listdir("out"))


def test_a_share_without_a_label_has_no_weight(group, monkeypatch):
    from swarmfill.torch.member import NO_WEIGHT, Worker

    weights, commit = [], Worker.commit
    monkeypatch.setattr(Worker, "commit", lambda *args: (weights.append(args[2]), commit(*args)))
    unlabelled = [{**row, "labels": torch.full((6,), -100)} for row in DATA[:4]]
    trainer_of(group(), dataset=unlabelled + DATA[:4], max_steps=2).train()
    assert weights == [NO_WEIGHT, 20]


def test_a_lone_trainer_finds_a_batch_size(group):
    def small_device(module, args, kwargs):
        if len(kwargs["input_ids"]) > 1:
            raise torch.OutOfMemoryError("CUDA out of memory.")

    trainers = [
        trainer_of(each, max_steps=3, auto_find_batch_size=True) for each in (None, group())
    ]
    for each in trainers:
        each.model.register_forward_pre_hook(small_device, with_kwargs=True)
        each.train()
    assert_near(*(each.model for each in trainers))


def test_a_model_on_the_meta_device_is_refused_by_name(group):
    with torch.device("meta"):
        module = Module()
    for start in (
        lambda: Trainer(module.model, transformers.TrainingArguments(use_cpu=True), group=group()),
        lambda: Accelerator(cpu=True, group=group()).prepare(module),
        lambda: fitted(group(), "out", module=module),
    ):
        with pytest.raises(ConfigError, match="built on the meta device"):
            start()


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


class Staged(list):
    """Notes the `epoch` and the `stage` under which each sample is read."""

    def __init__(self):
        super().__init__(DATA)
        self.epoch, self.stage, self.reads = None, 0, []

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __getitem__(self, index):
        self.reads.append((self.epoch, self.stage))
        return super().__getitem__(index)


def test_samples_are_read_under_the_groups_epoch_and_after_the_epochs_callbacks(group):
    class Curriculum(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, **_):
            data.stage = int(state.epoch)

    trainer_of(group(), num_train_epochs=3, save_strategy="epoch").train()
    resumed = trainer_of(group(), "resumed", data := Staged(), num_train_epochs=3)
    resumed.add_callback(Curriculum)
    resumed.train("out/checkpoint-6")
    assert data.reads == [(1, 1)] * 24 + [(2, 2)] * 24


def test_an_outage_between_two_epochs_is_waited_out(group, monkeypatch):
    class Mounted(list):
        away = False

        def __getitem__(self, index):
            if self.away:
                raise FileNotFoundError(index)
            return super().__getitem__(index)

    def turn(loop, batch):
        loop.usual(batch)
        data.away = loop.group.step == 6

    data = Mounted(torch.ones(12, 2))
    clock = SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: setattr(data, "away", False))
    monkeypatch.setattr("swarmfill.torch.data.loader.time", clock)
    (loop := Loop(group(), data)).run(turn)
    assert (loop.group.step, loop.group.replica.sampler.skipped) == (12, 0)


def subclassed(own, dataset=DATA, **options):
    """A loader whose `__iter__` gives what `own` makes of PyTorch's."""

    class Subclassed(torch.utils.data.DataLoader):
        def __iter__(self):
            return iter(own(super().__iter__()))

    return Subclassed(dataset, 2, **options)


def sampled(kind, own):
    class Ordering(kind):
        def __iter__(self):
            return iter(own(super().__iter__()))

    return loader_of(sampler=Ordering(DATA))


def halved(batch):
    batch["input_ids"] //= 2
    return batch


def prefetched(batches):
    def fetch():
        for batch in itertools.chain(batches, [None]):
            ready.put(batch and {key: each.to("cpu", copy=True) for key, each in batch.items()})

    ready = queue.Queue(3)
    threading.Thread(target=fetch, daemon=True).start()
    return iter(ready.get, None)


RANDOM, SEQUENTIAL = torch.utils.data.RandomSampler, torch.utils.data.SequentialSampler


class Curriculum(torch.utils.data.DataLoader):
    epoch = -1

    def __iter__(self):
        self.epoch += 1
        return map(halved if self.epoch == 2 else dict, super().__iter__())


class SortedAtFirst(SEQUENTIAL):
    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        return iter([*super().__iter__()][:: -1 if self.epoch else 1])


@pytest.mark.parametrize(
    ("loader", "name"),
    [
        (loader_of(sampler=SEQUENTIAL(range(20))), "SequentialSampler"),
        (sampled(RANDOM, lambda order: (index // 2 * 2 for index in order)), "Ordering"),
        (sampled(RANDOM, sorted), "Ordering"),
        (sampled(SEQUENTIAL, lambda order: [*order][::-1]), "Ordering"),
        (subclassed(lambda batches: map(halved, batches)), "Subclassed"),
        (subclassed(lambda batches: itertools.islice(batches, 11)), "Subclassed"),
        (subclassed(itertools.cycle), "Subclassed"),
        (subclassed(lambda batches: [*batches][::-1]), "Subclassed"),
        (Curriculum(DATA, 2), "Curriculum"),
        (loader_of(sampler=SortedAtFirst(DATA)), "SortedAtFirst"),
        (subclassed(lambda _: loader_of(DATA[::-1])), "Subclassed"),
    ],
)
def test_a_loader_that_chooses_or_changes_its_samples_is_refused(group, loader, name):
    with pytest.raises(ConfigError, match=f"{name}.*Nothing was started"):
        fit(group(), loader=loader)


class Collator:
    length = 1

    def __call__(self, samples):
        return torch.utils.data.default_collate(samples)

    def grow(self):
        self.length += 1


def collating(change, collate=lambda loader: loader.collator):
    class Collating(torch.utils.data.DataLoader):
        length = 1

        def __iter__(self):
            change(self)
            return super().__iter__()

        def collate(self, samples):
            return self.collator(samples)

    loader = Collating(DATA, 2)
    loader.collator, loader.length = Collator(), 1
    loader.collate_fn = collate(loader)
    return loader


@pytest.mark.parametrize(
    "loader",
    [
        collating(lambda self: setattr(self.collate_fn, "length", 2)),
        collating(lambda self: setattr(self, "collate_fn", Collator())),
        collating(lambda self: hasattr(self.collate_fn, "grow") and self.collate_fn.grow()),
        collating(lambda self: self.collator.grow(), lambda self: self.collator.__call__),
        collating(lambda self: setattr(self, "length", 2), lambda self: self.collate),
    ],
)
def test_a_loader_that_changes_its_collator_is_refused_and_leaves_it_as_it_was(group, loader):
    with pytest.raises(ConfigError, match=r"Collating.*Nothing was started"):
        fit(group(), loader=loader)
    assert loader.length == loader.collator.length == 1


@pytest.mark.parametrize("collate", ["collator", "collate"])
def test_a_loader_that_only_reads_its_collator_trains(group, collate):
    loader = collating(lambda self: self.collator.length, lambda self: getattr(self, collate))
    assert_near(fit(group(), loader=loader), fit(None, loader=loader))


def test_a_loader_that_keeps_a_clock_in_the_object_that_collates_is_refused_before_the_run(group):
    """Nothing tells the clock from a count that changes later batches. Elsewhere it may be kept."""
    data = Clocked()
    with pytest.raises(ConfigError, match=r"Timed.*Nothing was started"):
        fit(own := group(), loader=timed_loader(data, data))
    assert not own.began
    assert_near(*(fit(g, loader=timed_loader(data, Clocked())) for g in (group(), None)))


def test_a_loader_that_changes_its_collator_from_outside_is_refused(group):
    loader = collating(lambda _: loader.collator.grow())
    with pytest.raises(ConfigError, match=r"Collating.*Nothing was started"):
        fit(group(), loader=loader)


@pytest.mark.parametrize("reader", ["the collator", "the data set"])
@pytest.mark.parametrize("change", [lambda n: n + 1, lambda _: 2], ids=["each epoch", "once"])
def test_a_loader_that_changes_its_batches_through_a_closure_is_refused(group, reader, change):
    def cut(row, by):
        return {
            key: each // settings["scale"] if by == reader else each for key, each in row.items()
        }

    class Rows(list):
        def __getitem__(self, index):
            return cut(super().__getitem__(index), "the data set")

    def collate(rows):
        return cut(torch.utils.data.default_collate(rows), "the collator")

    settings = {"scale": 1}
    kind = type(collating(lambda _: settings.update(scale=change(settings["scale"]))))
    with pytest.raises(ConfigError, match=r"Collating.*Nothing was started"):
        fit(group(), loader=kind(Rows(DATA), 2, collate_fn=collate))


@pytest.mark.parametrize("chance", [0.03, 0.1, 0.5])
def test_a_collator_with_a_generator_of_its_own_is_not_blamed_on_the_loader(chance):
    def collate(rows):
        return torch.tensor(rows) * (dice.random() < chance)

    loader = type(collating(lambda _: None))(range(1, 25), 2, collate_fn=collate)
    for seed in range(40):
        dice = random.Random(seed)
        passing.try_loader(loader, {}, 2)


def test_a_loader_that_leaves_out_a_later_batch_is_refused_before_its_step(group):
    def without_one(batches):
        return (each for each in batches if not each["input_ids"][0].equal(DATA[16]["input_ids"]))

    with pytest.raises(ConfigError, match=r"Subclassed.*Nothing was committed"):
        fit(own := group(), loader=subclassed(without_one))
    assert own.step == 4


@pytest.mark.parametrize(
    "loader", [subclassed(iter), subclassed(prefetched), sampled(SEQUENTIAL, list)]
)
def test_a_loader_that_only_passes_its_batches_on_trains(group, loader):
    ours, plain = fit(group(), loader=loader), fit(None, loader=loader)
    assert ours.seen == plain.seen
    assert_near(ours, plain)


def test_a_sampler_that_only_passes_its_shuffle_on_trains(group):
    usual = fit(group(), loader=loader_of(shuffle=True))
    assert_same(fit(group(), loader=sampled(RANDOM, list)), usual)


def test_a_loaders_own_iter_is_left_out_as_accelerate_leaves_it_out(group, monkeypatch):
    doubling = functools.partial(subclassed, lambda batches: (2 * each for each in batches))
    monkeypatch.setattr("tests.torch.integrations.programs.loader_of", doubling)
    assert_near(Loop(group()).run(), Loop(None).run())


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


def test_a_tool_that_lacks_an_overridden_name_is_refused(monkeypatch):
    import runpy

    monkeypatch.delattr(transformers.Trainer, "_clip_grad_norm")
    with pytest.raises(ConfigError, match="which has no _clip_grad_norm"):
        runpy.run_module("swarmfill.torch.integrations.transformers")


# Accelerate.


def zeroes_between_two_passes(loop, batch):
    loop.backward(batch)
    loop.second.zero_grad()
    loop.usual(batch + 1)


def skips_batches(loop, batch):
    if loop.index < 4:
        loop.scheduler.step()
    else:
        loop.usual(batch)


def drops_a_spike(loop, batch):
    loop.backward(batch)
    if loop.index == 2:
        loop.first.zero_grad()
        loop.second.zero_grad()
    loop.step()


@pytest.mark.parametrize(
    ("turn", "loading"),
    [
        (zeroes_between_two_passes, {}),
        (skips_batches, {}),
        (drops_a_spike, {}),
        (Loop.usual, {"drop_last": True}),
        (clips_by_value, {}),
    ],
)
def test_an_accelerate_loops_calls(group, turn, loading):
    ours, plain = (Loop(each, loading=loading).run(turn) for each in (group(), None))
    assert_near(ours, plain)


@pytest.mark.parametrize("inside", [False, True])
def test_a_zero_grad_at_the_top_of_a_loop_that_accumulates(group, inside):
    """Inside, plain Accelerate would throw away batches that the group counts as used."""

    def turn(loop, batch):
        if not (inside and loop.group):
            loop.first.zero_grad()
        with loop.accelerator.accumulate(loop.models):
            if inside and loop.group:
                loop.first.zero_grad()
            loop.usual(batch)

    data = list(torch.randn(12, 2))
    ours, plain = (Loop(g, data, gradient_accumulation_steps=3).run(turn) for g in (group(), None))
    assert_near(ours, plain)


def test_drop_last_gives_up_only_the_end_of_an_epoch_and_keeps_batches_full(group):
    seen = []

    def turn(loop, batch):
        seen.append(batch[:, 0].tolist())
        loop.usual(batch / 10)

    data = Unreadable(torch.arange(9.0)[:, None].expand(9, 2))
    Loop(group(), data, {"drop_last": True}).run(turn, epochs=1)
    assert sorted(seen) == [[0, 1], [2, 3], [4, 4], [6, 7]]


def test_drop_last_does_not_end_a_run_while_a_small_batch_is_still_out(group):
    (loop := Loop(group(), loading={"drop_last": True})).run(epochs=1)
    replica = loop.group.replica
    replica.sampler.state.update(open=4, returned=[spans.to_text(spans.Span(4, 1))])
    assert replica.steps_left() == 1


def test_a_step_with_no_gradient_after_the_loop_does_nothing(group):
    (loop := Loop(group())).run(epochs=1)
    loop.first.step()
    assert loop.group.step == 7


def steps_no_scheduler(loop, batch):
    loop.backward(batch)
    loop.first.step()
    loop.second.step()


def steps_one_optimizer(loop, batch):
    loop.backward(batch)
    loop.first.step()
    loop.scheduler.step()


def clips_one_model(loop, batch):
    loop.backward(batch)
    loop.accelerator.clip_grad_norm_(loop.models[0].parameters(), 1.0)
    loop.step()


def steps_by_fractions(loop, batch):
    steps_no_scheduler(loop, batch)
    loop.scheduler.step(epoch=(loop.index + 1) / 7)


def accumulates_more(loop, batch):
    loop.accelerator.gradient_accumulation_steps = 1 + loop.index // 2
    loop.usual(batch)


def breaks_off(loop, batch):
    loop.usual(batch)
    return "break"


@pytest.mark.parametrize(
    ("turn", "message", "step"),
    [
        (steps_no_scheduler, "each prepared scheduler once", 1),
        (steps_by_fractions, r"cannot follow scheduler.step\(0.14", 1),
        (accumulates_more, "change of gradient_accumulation_steps", 2),
        (steps_one_optimizer, "did not step an optimizer", 1),
        (clips_one_model, "only some of the trained parameters", 0),
        (breaks_off, "broke off an epoch", 1),
    ],
)
def test_an_accelerate_loop_that_the_group_cannot_follow(group, turn, message, step):
    loop = Loop(group(clip_norm=1.0))
    with pytest.raises(ConfigError, match=message):
        loop.run(turn)
    assert loop.group.step == step
    loop.accelerator.save_state("saved")


@pytest.mark.parametrize(("size", "found"), [(2, True), (1, False)])
def test_clipping_by_value_is_refused_in_a_group(configs, size, found):
    loop = Loop(Group(size, found=found, config=configs[0]))
    with pytest.raises(ConfigError, match="clip_grad_value_"):
        loop.accelerator.clip_grad_value_(loop.models.parameters(), 1.0)


@pytest.mark.parametrize("length", [{"count": 4}, {"steps": 28}, {}])
@pytest.mark.parametrize("where", ["before each batch", "before each epoch"])
def test_a_loop_that_trains_no_more_after_a_break_has_stopped(group, length, where):
    def run(own):
        loop, steps = Loop(own), 0
        for _ in loop.accelerator.epochs(**length) if own else range(4):
            if steps == 9 and where == "before each epoch":
                break
            for batch in loop.loader:
                if steps == 9:
                    break
                loop.usual(batch)
                steps += 1
        return loop.models

    assert_near(run(group()), run(None))


@pytest.mark.parametrize("gamma", [1.0, 0.9])
def test_a_scheduler_may_be_stepped_after_each_epoch_if_it_changes_no_rate(group, gamma):
    def run(own):
        (loop := Loop(own)).scheduler.scheduler.gamma = gamma
        for _ in loop.accelerator.epochs(2) if own else range(2):
            for batch in loop.loader:
                steps_no_scheduler(loop, batch)
                loop.models.zero_grad()
            loop.scheduler.step()
        return loop.models

    if gamma == 1:
        assert_near(run(group()), run(None))
    else:
        with pytest.raises(ConfigError, match="each prepared scheduler once"):
            run(group())


def test_a_scheduler_may_be_given_the_number_of_its_step(group):
    def run(own):
        def turn(loop, batch):
            steps_no_scheduler(loop, batch)
            loop.scheduler.step(next(steps))
            loop.models.zero_grad()

        steps = itertools.count(1)
        return Loop(own).run(turn)

    assert_near(run(group()), run(None))


def test_a_schedulers_count_may_jump_where_the_worker_has_missed_steps(group):
    def turn(loop, batch):
        if loop.index not in (1, 2, 3):
            steps_no_scheduler(loop, batch)
            loop.scheduler.step(loop.group.step - (loop.index > 0))

    (loop := Loop(group())).run(turn, epochs=1)
    assert loop.group.step == 7


@pytest.mark.parametrize("skipped", [0, 2])
def test_a_schedulers_count_may_lack_a_skipped_batch_also_after_a_resume(group, skipped):
    def run(steps, resume):
        loop, counted = Loop(group()), Steps()
        loop.accelerator.register_for_checkpointing(counted)
        if resume:
            loop.accelerator.load_state("saved")
        for _ in loop.accelerator.epochs(steps=steps):
            for batch in loop.loader:
                if loop.group.step != skipped:
                    steps_no_scheduler(loop, batch)
                    counted.count += 1
                    loop.scheduler.step(counted.count)
        loop.accelerator.save_state("saved")
        return counted.count

    assert [run(4, False), run(6, True)] == [3, 5]


def test_a_break_in_the_last_epoch_ends_the_run(group):
    def turn(loop, batch):
        loop.usual(batch)
        turns.append(batch)
        return "break" if len(turns) % 9 == 0 else None

    turns = []
    assert_near(*(Loop(each).run(turn) for each in (group(), None)))


@pytest.mark.parametrize("when", ["before an epoch", "before a step", "after a step", "after"])
def test_a_look_at_the_loaders_first_batch_changes_nothing(group, when):
    def look(now):
        if now == when:
            next(iter(loop.loader), None)

    loop = Loop(group())
    for _ in loop.accelerator.epochs(2):
        look("before an epoch")
        for index, batch in enumerate(loop.loader):
            look(index == 2 and "before a step")
            loop.usual(batch)
            look(index == 2 and "after a step")
        look("after")
    assert_near(loop.models, Loop(None).run())


def test_a_scheduler_need_not_be_stepped_once_it_changes_no_rate(group):
    def turn(loop, batch):
        steps_no_scheduler(loop, batch)
        loop.first.zero_grad()
        loop.second.zero_grad()

    def run(own):
        (loop := Loop(own)).scheduler.scheduler.gamma = 1.0
        return loop.run(turn)

    assert_near(run(group()), run(None))


def test_a_scheduler_that_the_loop_steps_late_is_refused_once_that_matters(group):
    def turn(loop, batch):
        loop.scheduler.scheduler.gamma = 0.9 if loop.index else 1.0
        (Loop.usual if loop.index else steps_no_scheduler)(loop, batch)

    with pytest.raises(ConfigError, match="each prepared scheduler once"):
        Loop(group()).run(turn, epochs=1)


def test_an_iterator_that_outlives_its_epoch_does_not_hide_the_next(group):
    loop, steps = Loop(group()), 0
    for _ in loop.accelerator.epochs(2):
        batches = iter(loop.loader)
        for _ in range(7):
            loop.usual(next(batches))
            steps += 1
    assert loop.group.step == steps == 14


def test_a_look_after_an_epochs_last_step_leaves_the_epochs_apart(group):
    def turn(loop, batch):
        loop.usual(batch)
        seen.append((loop.index, len(next(iter(loop.loader)))))

    seen = []
    Loop(group()).run(turn)
    assert [index for index, _ in seen] == [*range(7)] * 2


@pytest.mark.parametrize("breaks", [False, True])
def test_a_look_after_the_last_epoch_gives_a_batch(group, breaks):
    loop = Loop(group(), data := list(torch.randn(4, 2)))
    for _ in loop.accelerator.epochs(1):
        for batch in loop.loader:
            loop.usual(batch)
            if breaks and loop.group.step == 2:
                break
        assert next(iter(loop.loader)).equal(torch.stack(data[:2]))
        loop.backward(data[0])
        assert loop.models[0].weight.grad.any()
    assert len([*loop.loader]) == 2
    with pytest.raises(ConfigError, match="did not come from the prepared training loader"):
        loop.usual(data[0])


def test_a_training_loop_after_the_runs_end_changes_nothing(group):
    loop, turns = Loop(group()), 0
    for _ in loop.accelerator.epochs(steps=7):
        for batch in itertools.chain(loop.loader, loop.loader):
            loop.usual(batch)
            turns += 1
    assert (turns, loop.group.step) == (8, 7)
    assert_near(loop.models, Loop(None).run(epochs=1))


def test_a_subclasss_save_does_nothing_for_each_other_file_of_its_folder(group):
    class Own(transformers.Trainer):
        def _save_checkpoint(self, model, trial):
            super()._save_checkpoint(model, trial)
            made.append(sum(len(names) for _, _, names in os.walk("out")) - 50)

    fill("out/data", 50)
    trainer, made = trainer_of(group(), max_steps=1), []
    trainer.__class__ = type("Worker", (Trainer, Own), {})
    trainer.train()
    assert made[0] < 50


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


def test_a_save_that_is_killed_while_it_replaces_another_loads_as_one_step(group, monkeypatch):
    def move(path, target):
        replace(path, target)
        if not Path("killed").exists():
            shutil.copytree("out", "killed")

    replace = Path.replace
    (first := Loop(group())).run(epochs=1)
    first.accelerator.save_state("out/latest")
    shutil.copytree("out/latest", "before")
    (second := Loop(group())).accelerator.load_state("out/latest")
    second.run()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "replace", move)
        second.accelerator.save_state("out/latest")
    loops = [Loop(group()) for _ in range(2)]
    for loop, folder in zip(loops, ("killed/latest", "before"), strict=True):
        loop.accelerator.load_state(folder)
        loop.run(epochs=3)
    assert_same(*(loop.models for loop in loops))


@pytest.mark.parametrize("folder", ["saved", Path("saved")])
def test_a_hook_of_save_state_gets_the_kind_of_path_that_the_program_gave(group, folder):
    (loop := Loop(group())).run(epochs=1)
    seen = []
    loop.accelerator.register_save_state_pre_hook(lambda *arguments: seen.append(arguments[-1]))
    loop.accelerator.save_state(folder)
    assert [type(each) for each in seen] == [type(folder)]


def test_the_order_follows_the_seed(group):
    def order(seed):
        accelerator, seen = Accelerator(cpu=True, group=group()), []
        accelerate.utils.set_seed(seed)
        model = torch.nn.Linear(1, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.0)
        loader = loader_of(torch.arange(20.0)[:, None], shuffle=True)
        model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
        for _ in accelerator.epochs(1):
            for batch in loader:
                seen += batch.tolist()
                accelerator.backward(model(batch).sum())
                optimizer.step()
        return seen

    assert order(1) == order(1) != order(2)


def test_the_loop_sees_the_step_that_it_led_before_it_sits_one_out(group):
    seen = []

    def turn(loop, batch):
        loop.usual(batch)
        seen.append((loop.group.step, loop.group.leads))

    Loop(group(), Unreadable(torch.ones(12, 2))).run(turn, epochs=1)
    assert seen[:2] == [(1, True), (2, True)]


@pytest.mark.parametrize(("limit", "kept"), [(None, range(14)), (2, (12, 13))])
def test_checkpoints_numbers_go_on_under_another_writer(group, limit, kept):
    Loop(group(), **numbering(limit)).run(saves, epochs=1)
    (second := Loop(group(), **numbering(limit))).accelerator.load_state()
    second.run(saves)
    assert set(os.listdir("out/checkpoints")) == {f"checkpoint_{each}" for each in kept}
    (third := Loop(group(), **numbering(limit))).accelerator.load_state()
    assert_same(third.models, second.models)


def test_skip_first_batches_goes_on_with_the_samples_that_are_left(group):
    whole = Loop(group(), **numbering(None)).run(saves, epochs=1)
    (loop := Loop(group())).accelerator.load_state("out/checkpoints/checkpoint_2")
    loop.loader = loop.accelerator.skip_first_batches(loop.loader, 3)
    assert_same(loop.run(epochs=1), whole)

    loop = Loop(group())
    loop.loader = accelerate.skip_first_batches(loop.loader, 3)
    with pytest.raises(ConfigError, match="needs no skip_first_batches"):
        loop.run()


# Lightning.


@pytest.mark.parametrize(
    "options",
    [
        {"val_check_interval": 0.25},
        {"val_check_interval": 0.4},
        {"val_check_interval": 5},
        {"val_check_interval": "00:01:00:00"},
        {"val_check_interval": 7, "check_val_every_n_epoch": None},
        {"check_val_every_n_epoch": 2},
        {"max_steps": 8, "gradient_clip_val": 0.1},
        {"loader": loader_of(job.dataset[:25], drop_last=True)},
        {"callback": lambda: callbacks.EarlyStopping("loss", 9.0, 1)},
        {"callback": lambda: callbacks.EarlyStopping("loss", 9.0, 0), "min_epochs": 3},
        {"callback": lambda: callbacks.EMAWeightAveraging(decay=0.8, update_every_n_steps=2)},
        {"precision": "64-true"},
        *(
            {"callback": functools.partial(callbacks.GradientAccumulationScheduler, factors)}
            | {"accumulate_grad_batches": 1}
            for factors in ({0: 1}, {0: 4}, {0: 3, 1: 3, 3: 1})
        ),
    ],
    ids=lambda options: next(iter(options)),
)
def test_lightnings_options(group, options):
    ours, plain = fit(group(), **options), fit(None, **options)
    assert ours.seen == plain.seen
    assert_near(ours, plain)


@pytest.mark.parametrize(
    "hook",
    ["on_train_epoch_start", "on_train_epoch_end", "on_train_batch_end", "on_validation_epoch_end"],
)
def test_a_hook_may_look_at_the_loaders_first_batch(group, hook):
    def look(trainer, module, *_):
        if not trainer.sanity_checking:
            next(iter(trainer.train_dataloader))
            module.seen.append(trainer.current_epoch)

    callback = functools.partial(callbacks.LambdaCallback, **{hook: look})
    ours, plain = fit(group(), callback=callback), fit(None, callback=callback)
    assert ours.seen == plain.seen
    assert_near(ours, plain)


def test_early_stopping_passes_over_an_epoch_in_which_a_worker_had_no_batch(group):
    """So it is for one that joins just before an epoch's end."""

    def sit_out_the_epoch():
        del own.next_share
        while own.next_share():
            own.commit(None)

    own, stopper = group(), callbacks.EarlyStopping("loss", patience=9)
    own.next_share = sit_out_the_epoch
    assert fit(own, callback=lambda: stopper).trainer.global_step == 18
    assert stopper.strict


def test_early_stopping_does_not_count_an_old_metric_for_an_epoch_without_a_batch(group):
    class Improving(Judged):
        def validation_step(self, batch):
            self.log("loss", -float(self.global_step))

        def on_train_epoch_start(self):
            if self.current_epoch == 1:
                own.next_share = sit_out_the_epoch

    def sit_out_the_epoch():
        del own.next_share
        while own.next_share():
            own.commit(None)

    own, stopper = group(), callbacks.EarlyStopping("loss", patience=1)
    assert fit(own, Improving, callback=lambda: stopper).trainer.global_step == 18


def test_a_worker_that_begins_while_an_epoch_waits_for_a_batch_validates_its_end(group):
    """So it is for the replacement of the worker that died with that batch."""

    def found(*arguments):
        own.replica.sampler.state.update(
            next=32, open=4, returned=[spans.to_text(spans.Span(4, 4))]
        )
        Group._found(own, *arguments)

    own = group()
    own._found = found
    seen = fit(own, callback=lambda: callbacks.EarlyStopping("loss", patience=9)).seen
    assert ("validate", 0, 1) in seen


class RejectsAGradient(Judged):
    def optimizer_step(self, epoch, index, optimizer, closure):
        closure()
        if (epoch, index) != (1, 3):
            optimizer.step()


@pytest.mark.parametrize("frequency", [2, 3, 4, None])
def test_a_lightning_modules_own_choices_are_followed(group, frequency):
    class Seldom(Judged):
        def configure_optimizers(self):
            optimizers, (each_epoch, each_step) = super().configure_optimizers()
            return optimizers, [each_epoch, each_step | {"frequency": frequency}]

    module = Seldom if frequency else RejectsAGradient
    assert_near(fit(group(), module), fit(None, module))


def test_an_average_over_epochs_has_the_one_that_max_steps_cuts_short(group):
    options = {"callback": Averaged, "max_steps": 8}
    assert_near(fit(group(), **options), fit(None, **options))


@pytest.mark.parametrize("first", [0, 2])
@pytest.mark.parametrize(
    ("kind", "hook"),
    [(callbacks.EMAWeightAveraging, "on_train_batch_end"), (Averaged, "on_train_epoch_end")],
)
def test_a_lone_workers_hook_may_leave_out_an_update_of_its_average(group, kind, hook, first):
    late = gated(kind, hook, first)
    ours, plain = fit(group(), callback=late), fit(None, callback=late)
    assert ours.seen == plain.seen
    assert_near(ours, plain)


def test_nobody_joins_a_lone_worker_that_keeps_its_average_by_itself(group):
    (joiner := group()).founds = False
    with pytest.raises(ConfigError, match=r"Late has its own on_train_epoch_end.*should_update"):
        fit(joiner, callback=gated(Averaged, "on_train_epoch_end", 2))


@pytest.mark.parametrize("step", [3, 6, 8, 18])
def test_an_average_over_epochs_has_the_one_that_a_request_to_stop_cuts_short(group, step):
    class Stopping(Judged):
        def on_train_batch_end(self, *_):
            self.trainer.should_stop |= self.global_step == step

    assert_near(*(fit(each, Stopping, callback=Averaged) for each in (group(), None)))


def validated_through(group, hold, read):
    class Holding(Module):
        def on_train_start(self):
            self.held = hold(dict(self.named_parameters()))

        def validation_step(self, batch):
            self.seen.append(round(sum(each.sum() for each in read(self.held)).item(), 2))

    module = fit(group, Holding, callback=callbacks.EMAWeightAveraging, num_sanity_val_steps=0)
    return module.seen, [*map(id, read(module.held))] == [*map(id, module.parameters())]


@pytest.mark.parametrize("kind", [list, tuple, dict])
def test_a_parameter_in_a_plain_list_is_validated_with_its_average(group, kind):
    way = (dict, dict.values) if kind is dict else (lambda named: kind(named.values()), iter)
    assert validated_through(group(), *way) == validated_through(None, *way)


def test_a_parameter_in_a_plain_object_is_validated_with_its_average(group):
    way = lambda named: SimpleNamespace(**named), lambda held: vars(held).values()
    assert validated_through(group(), *way) == validated_through(None, *way)


@pytest.mark.parametrize(
    ("options", "hook", "refused"),
    [
        ({}, "on_train_epoch_end", True),
        ({"max_steps": 8}, "on_train_epoch_end", False),
        ({}, "on_train_end", False),
    ],
)
def test_a_limit_that_is_raised_during_the_run_is_refused_if_it_matters(
    group, options, hook, refused
):
    def extend(trainer, _):
        trainer.fit_loop.max_epochs = 5

    callback = functools.partial(callbacks.LambdaCallback, **{hook: extend})
    if refused:
        with pytest.raises(ConfigError, match="max_epochs"):
            fit(group(), callback=callback)
    else:
        assert_near(*(fit(each, callback=callback, **options) for each in (group(), None)))


def test_a_reset_after_resuming_a_finished_round_trains_another(group):
    def rounds(make):
        fit(make()).trainer.save_checkpoint("round.ckpt")
        module = fit(make(), resume="round.ckpt")
        module.trainer.fit_loop.epoch_progress.reset()
        module.trainer.fit(module, loader_of(), loader_of(DATA[:2]))
        return module

    ours, plain = rounds(group), rounds(lambda: None)
    assert ours.global_step == plain.global_step == 36
    assert_near(ours, plain)


def test_an_average_over_epochs_ends_as_lightnings(group):
    assert_near(fit(group(), callback=Averaged), fit(None, callback=Averaged))


class SkipsAnEpoch(Judged):
    def on_train_batch_start(self, batch, index):
        assert len(self.seen) < 100
        return -1 if index == 4 else None


class ChangesAccumulation(Judged):
    def on_train_epoch_start(self):
        self.trainer.accumulate_grad_batches = 2 - self.current_epoch % 2


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"callback": lambda: callbacks.StochasticWeightAveraging(0.1, 2)}, "WeightAveraging"),
        (
            {"callback": lambda: callbacks.GradientAccumulationScheduler({0: 4, 1: 2})}
            | {"accumulate_grad_batches": 1},
            "GradientAccumulationScheduler",
        ),
        ({"callback": callbacks.LearningRateFinder}, "LearningRateFinder"),
        ({"module": SkipsAnEpoch}, "skips the rest of an epoch"),
        ({"module": SkipsAnEpoch, "max_epochs": 1}, "skips the rest of an epoch"),
        ({"module": ChangesAccumulation}, "accumulate_grad_batches"),
    ],
)
def test_what_lightning_does_and_the_group_cannot_follow(group, options, message):
    with pytest.raises(ConfigError, match=message):
        fit(group(), **options)


def test_the_other_package_of_lightning_is_refused_by_name(group):
    other = pytest.importorskip("pytorch_lightning")
    with pytest.raises(ConfigError, match=r"import lightning\.pytorch as pl"):
        trainer = other.Trainer(strategy=Strategy(group()), devices=1, logger=False)
        trainer.fit(other.LightningModule(), loader_of())


@pytest.mark.parametrize("by", ["the loader", "a hook"])
def test_a_batch_that_is_none_is_skipped(group, by):
    calls = iter(range(40))

    def unless_damaged(batch):
        next(calls)  # It ends a worker that spins.
        return None if 2 <= batch["input_ids"][0, 0] < 20 else batch

    def collate(rows):
        return unless_damaged(torch.utils.data.default_collate(rows))

    module, loader = Module(), loader_of(collate_fn=collate if by == "the loader" else None)
    if by == "a hook":
        module.on_before_batch_transfer = lambda batch, _: unless_damaged(batch)
    lightning_trainer(own := group(), max_epochs=1, limit_val_batches=0).fit(module, loader)
    assert (len(module.seen), own.step) == (3, 6)


@pytest.mark.parametrize("options", [{"val_check_interval": 0.5}, {"max_steps": 16}])
def test_every_checkpoint_of_lightning_resumes_to_the_same_end(group, options):
    options = {"enable_checkpointing": True, **options}
    saver = functools.partial(callbacks.ModelCheckpoint, "out", save_top_k=-1)
    whole = fit(group(), callback=saver, **options)
    for file in sorted(Path("out").iterdir())[-4:]:
        resumed = fit(group(), resume=file, **options)
        assert resumed.trainer.global_step == whole.trainer.global_step, file
        assert_same(resumed, whole)


@pytest.mark.parametrize("samples", [24, 12])
def test_a_second_fit_trains_on(group, samples):
    def twice(group):
        trainer, module = lightning_trainer(group, max_epochs=2, limit_val_batches=0), Module()
        trainer.fit(module, loader_of())
        trainer.fit_loop.max_epochs = 3
        trainer.fit(module, loader_of(DATA[:samples]))
        return module

    ours, plain = twice(group()), twice(None)
    assert ours.seen == plain.seen
    assert ours.trainer.global_step == 12 + math.ceil(samples / 4)
    assert_near(ours, plain)


@pytest.mark.parametrize("samples", [24, 16])
@pytest.mark.parametrize("epoch", [0, 1])
def test_a_second_fit_begins_at_the_epoch_that_the_program_has_set(group, samples, epoch):
    def twice(group):
        trainer, module = lightning_trainer(group, max_epochs=2), Module()
        trainer.fit(module, loader_of())
        progress = trainer.fit_loop.epoch_progress
        progress.reset()
        progress.current.processed = progress.current.completed = epoch
        trainer.validate(module, loader_of(DATA[:2]), verbose=False)
        trainer.fit(module, loader_of(DATA[:samples]))
        return module

    ours, plain = twice(group()), twice(None)
    assert ours.trainer.global_step == plain.trainer.global_step == 12 + (2 - epoch) * samples // 4
    assert_near(ours, plain)


@pytest.mark.parametrize("collate", [lambda rows: rows.collate, lambda rows: rows])
def test_a_passing_loader_may_collate_with_a_method_of_its_data_set(group, collate):
    class Rows(list):
        def collate(self, samples):
            return torch.utils.data.default_collate(samples)

        __call__ = collate

    loader = collating(lambda self: None)
    loader = type(loader)(rows := Rows(DATA), 2, collate_fn=collate(rows))
    assert_near(fit(group(), loader=loader), fit(None, loader=loader))


def test_an_error_in_a_validation_leaves_the_trained_weights_in_the_model(group):
    class Failing(Judged):
        def on_train_batch_end(self, *_):
            self.trained = copy.deepcopy(self.state_dict())

        def validation_step(self, batch):
            raise ZeroDivisionError

    module, options = Failing(), {"callback": callbacks.EMAWeightAveraging}
    with pytest.raises(ZeroDivisionError):
        fit(group(), lambda: module, num_sanity_val_steps=0, **options)
    torch.testing.assert_close(module.state_dict(), module.trained, rtol=0, atol=0)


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


def test_a_step_without_a_batch_leaves_lightnings_average_alone(group):
    own, counts = group(), []
    averaging = callbacks.EMAWeightAveraging(decay=0.5)

    class Waiting(Module):
        def on_train_batch_end(self, *_):
            if self.global_step == 2 and not counts:
                for _ in range(2):
                    counts.append(int(averaging._average_model.n_averaged))
                    own.replica.discard(own.worker.core)

    fit(own, Waiting, callback=lambda: averaging)
    assert counts[0] == counts[1] > 0
