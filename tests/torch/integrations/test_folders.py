"""Saves to a folder that already holds something, or that is on another disk."""

import contextlib
import os
import shutil
import tarfile
import tempfile
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
import torch

from swarmfill import ConfigError
from swarmfill.torch.integrations import spares, trainer_saving
from tests.torch.integrations.kills import Killed, dead_writer_of, kill
from tests.torch.integrations.programs import (
    Loop,
    group,  # noqa: F401
    numbering,
    saves,
    with_weights_by_hooks,
)
from tests.torch.integrations.tools import (
    Trainer,
    alone,  # noqa: F401
    assert_near,
    assert_same,
    trainer_of,
    transformers,
)

pytestmark = pytest.mark.filterwarnings("ignore")


def test_an_adapter_is_resumed_from_a_folder_that_has_a_hidden_copy(group):  # noqa: F811
    peft = pytest.importorskip("peft")

    class Own(Trainer):
        def _save(self, output_dir, state_dict=None):
            super()._save(output_dir, state_dict)

    def made():
        plain = trainer_of(None, max_steps=2)
        model = peft.get_peft_model(plain.model, peft.LoraConfig(r=2, target_modules="all-linear"))
        return Own(model, plain.args, train_dataset=plain.train_dataset, group=group())

    dead_writer_of(folder := Path("out/checkpoint-2"))
    (first := made()).train()
    assert spares.newest_spare(folder)
    (second := made()).train(True)
    assert second._initial_global_step == 2
    assert_same(second.model, first.model)


@pytest.mark.parametrize("hooked", [False, True])
def test_numbered_checkpoints_may_be_on_another_disk(group, hooked):  # noqa: F811
    if not os.path.isdir("/dev/shm") or os.stat("/dev/shm").st_dev == os.stat(".").st_dev:
        pytest.skip("It needs a second file system.")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as disk:
        os.makedirs("out", exist_ok=True)
        os.symlink(disk, "out/checkpoints")
        first = Loop(group(), **numbering(2))
        if hooked:
            first.accelerator.register_save_state_pre_hook(lambda *_: None)
        first.run(saves, epochs=1)
        assert sorted(os.listdir(disk)) == ["checkpoint_5", "checkpoint_6"]
        (second := Loop(group(), **numbering(2))).accelerator.load_state()
        assert_same(second.models, first.models)


def test_a_skipped_save_does_not_make_an_earlier_runs_checkpoint_this_runs(group):  # noqa: F811
    class Own(Trainer):
        def _save_checkpoint(self, model, trial):
            if self.state.global_step != 2:
                super()._save_checkpoint(model, trial)

    trainer_of(group(), max_steps=2).train()
    trainer = trainer_of(group(), max_steps=3, save_steps=1, save_total_limit=2)
    trainer.__class__ = Own
    trainer.train()
    assert sorted(os.listdir("out")) == ["checkpoint-1", "checkpoint-3"]


def test_a_killed_save_is_passed_over_although_save_model_is_replaced(group):  # noqa: F811
    class Own(Trainer):
        def save_model(self, output_dir, _internal_call=False):
            self._save(output_dir)

        def _best(self, trial):
            if Path("out/checkpoint-2/trainer_state.json").exists() and not Path("killed").exists():
                shutil.copytree("out", "killed")

    first = trainer_of(group(), max_steps=3, save_steps=1)
    first.__class__ = Own
    first.train()
    (resumed := trainer_of(group(), "killed", max_steps=3)).train(True)
    assert resumed._initial_global_step == 1
    assert_same(resumed.model, first.model)


def test_a_file_written_just_before_a_save_over_an_earlier_checkpoint_stays(group):  # noqa: F811
    class Own(Trainer):
        def _save_checkpoint(self, model, trial):
            Path("out/checkpoint-1").mkdir(parents=True, exist_ok=True)
            Path("out/checkpoint-1/head.pt").write_text(text)
            super()._save_checkpoint(model, trial)

    for text in ("first", "second"):
        trainer = trainer_of(group(), max_steps=1)
        trainer.__class__ = Own
        trainer.train()
        assert Path("out/checkpoint-1/head.pt").read_text() == text


def test_a_copy_that_a_lower_class_makes_of_its_checkpoint_can_be_resumed(group):  # noqa: F811
    class Own(transformers.Trainer):
        def _save_checkpoint(self, model, trial):
            super()._save_checkpoint(model, trial)
            shutil.copytree("out/checkpoint-1", "kept")

    first = trainer_of(group(), max_steps=1)
    first.__class__ = type("Worker", (Trainer, Own), {})
    first.train()
    (second := trainer_of(group(), max_steps=1)).train("kept")
    assert_same(second.model, first.model)


def train(own, kind=Trainer, **options):
    trainer = trainer_of(own, **{"max_steps": 1} | options)
    trainer.__class__ = kind
    with contextlib.suppress(Killed):
        trainer.train()


def test_files_that_are_copied_in_before_a_save_over_an_earlier_checkpoint_stay(group):  # noqa: F811
    class Own(Trainer):
        def _save_checkpoint(self, model, trial):
            shutil.copytree("code", "out/checkpoint-1/code")
            super()._save_checkpoint(model, trial)

    os.mkdir("code")
    Path("code/model.py").touch()
    os.utime("code/model.py", (1, 1))
    train(group())
    train(group(), Own)
    assert Path("out/checkpoint-1/code/model.py").exists()


def test_a_checkpoint_takes_over_no_weights_of_the_one_that_it_replaces(group):  # noqa: F811
    train(group())
    os.utime("out/checkpoint-1/trainer_state.json", (1, 1))  # As after a download.
    Path("out/checkpoint-1/model.safetensors").rename("out/checkpoint-1/pytorch_model.bin")
    own = Path("out/checkpoint-1/pytorch_model.bin").read_bytes()
    train(group())
    assert not Path("out/checkpoint-1/pytorch_model.bin").exists()
    assert Path("out/checkpoint-1/pytorch_model.bin.replaced").read_bytes() == own


def test_saving_code_may_use_what_its_save_model_returns(group):  # noqa: F811
    class Own(Trainer):
        def save_model(self, output_dir=None, _internal_call=False):
            super().save_model(output_dir, _internal_call)
            return Path(output_dir)

        def _save_rng_state(self, output_dir):
            (self.save_model(f"{output_dir}/average", True) / "note").touch()

    train(group(), Own)
    assert Path("out/checkpoint-1/average/note").exists()


def test_a_finished_run_that_is_started_again_keeps_the_files_in_its_checkpoint(group):  # noqa: F811
    trainer_of(group(), max_steps=1).train()
    Path("out/checkpoint-1/export.gguf").touch()
    trainer_of(group(), max_steps=1).train(True)
    assert Path("out/checkpoint-1/export.gguf").exists()


def test_a_kill_in_a_subclasss_part_of_the_save_leaves_a_whole_checkpoint(group):  # noqa: F811
    class Own(Trainer):
        def _save_checkpoint(self, model, trial):
            super()._save_checkpoint(model, trial)
            if self.state.global_step == 2:
                kill()
            Path(f"out/checkpoint-{self.state.global_step}/head.pt").touch()

    train(group(), Own, max_steps=2, save_steps=1, save_total_limit=1)
    assert list(Path("out").glob("checkpoint-*/head.pt"))


@pytest.mark.parametrize("first", [False, True], ids=["after its base", "before it"])
def test_a_folder_that_a_subclass_was_writing_is_not_resumed_from(group, first):  # noqa: F811
    class Own(Trainer):
        def _save_checkpoint(self, model, trial):
            if not (first and self.state.global_step == 2):
                super()._save_checkpoint(model, trial)
            if self.state.global_step == 2:
                kill()

    train(group(), max_steps=2, save_steps=1)
    train(group(), Own, max_steps=2, save_steps=1)
    assert trainer_saving.whole_for("out/checkpoint-2") == "out/checkpoint-1"
    shutil.rmtree("out/checkpoint-1")
    with pytest.raises(ConfigError, match="own _save_checkpoint did not finish"):
        trainer_of(group(), max_steps=3).train(True)


def test_a_save_before_the_run_counts_in_a_folder_where_a_writer_was_killed(group):  # noqa: F811
    def made():
        (loop := Loop(group())).accelerator.register_save_state_pre_hook(lambda *_: None)
        return loop

    def saves(loop, batch):
        loop.usual(batch)
        loop.accelerator.save_state("latest")

    dead_writer_of(Path("latest"))
    made().run(saves, epochs=1)
    (second := made()).accelerator.save_state("latest")
    (third := made()).accelerator.load_state("latest")
    assert torch.equal(third.models[0].weight, second.models[0].weight)


def test_a_link_to_a_folder_that_is_made_before_a_save_over_an_earlier_one_stays(group):  # noqa: F811
    class Own(Trainer):
        def _save_checkpoint(self, model, trial):
            Path("out/checkpoint-1/data").symlink_to(Path("data").resolve())
            super()._save_checkpoint(model, trial)

    os.mkdir("data")
    train(group())
    train(group(), Own)
    assert Path("out/checkpoint-1/data").is_dir()


def test_a_resume_from_an_older_checkpoint_keeps_the_files_in_a_later_one(group):  # noqa: F811
    train(group(), max_steps=2, save_steps=1)
    Path("out/checkpoint-2/export.gguf").touch()
    trainer_of(group(), max_steps=2, save_steps=1).train("out/checkpoint-1")
    assert Path("out/checkpoint-2/export.gguf").exists()


def test_a_finished_run_that_saves_by_epochs_keeps_its_files_when_started_again(group):  # noqa: F811
    train(group(), save_strategy="epoch")
    Path("out/checkpoint-1/export.gguf").touch()
    trainer_of(group(), max_steps=1, save_strategy="epoch").train(True)
    assert Path("out/checkpoint-1/export.gguf").exists()


@pytest.mark.parametrize("own_code", [False, True])
def test_a_checkpoint_keeps_no_optimizer_of_the_one_that_it_replaces(group, own_code):  # noqa: F811
    class Own(Trainer):
        def _save(self, output_dir, state_dict=None):
            super()._save(output_dir, state_dict)

    train(group())
    train(group(), Own if own_code else Trainer, save_only_model=True)
    assert not list(Path("out").glob("*/optimizer.pt*"))
    assert os.listdir("out") == ["checkpoint-1"]


def test_older_checkpoints_are_deleted_after_a_callback_has_saved_one(group):  # noqa: F811
    class Saves(transformers.TrainerCallback):
        def on_step_end(self, *_, **__):
            trainer._save_checkpoint(trainer.model, None)

    trainer = trainer_of(group(), max_steps=3, save_strategy="no", save_total_limit=1)
    trainer.add_callback(Saves)
    trainer.train()
    assert os.listdir("out") == ["checkpoint-3"]


def test_a_file_of_a_killed_save_is_no_part_of_the_next_checkpoint(group):  # noqa: F811
    def files_after_a_kill(own, folder):
        def hook(*_):
            Path(folder, f"weights-{step}").touch()
            if step == 8:
                kill()

        (loop := Loop(own)).run(epochs=1)
        loop.accelerator.register_save_state_pre_hook(hook)
        for step in (4, 8, 6):  # noqa: B007
            with contextlib.suppress(Killed):
                loop.accelerator.save_state(folder)
        return sorted(each.name for each in Path(folder).glob("weights-*"))

    ours, plain = files_after_a_kill(group(), "ours"), files_after_a_kill(None, "plain")
    assert ours == ["weights-4", "weights-6"] and plain == [*ours, "weights-8"]


@pytest.fixture
def recorded(group):  # noqa: F811
    """Makes `out` one of the folders that 3bb0b7c has left."""
    with tarfile.open(
        Path(__file__).parents[2] / "stored/torch/3bb0b7c/tools-folders.tar.gz"
    ) as file:
        file.extractall("recorded", filter="data")
    return lambda name: os.rename(f"recorded/{name}", "out")


@pytest.mark.parametrize(
    ("name", "step"),
    [("whole", 2), ("killed", 2), ("saved-after-a-kill", 4), ("killed-among-renames", 3)],
)
def test_an_accelerate_folder_of_3bb0b7c_resumes_and_is_saved_over(group, recorded, name, step):  # noqa: F811
    def made():
        return Loop(group()) if "renames" in name else with_weights_by_hooks(Loop(group()))

    recorded(name)
    (loop := made()).accelerator.load_state("out/latest")
    assert loop.accelerator._progress.saved._counts().step == step
    torch.testing.assert_close(loop.run(epochs=1).state_dict(), made().run(epochs=1).state_dict())
    loop.accelerator.save_state("out/latest")
    assert spares.whole(Path("out/latest")) == Path("out/latest")
    assert not list(Path("out/latest").glob(".swarmfill-[uw]*"))
    (again := made()).accelerator.load_state("out/latest")
    assert_same(again.models, loop.models)


def test_a_trainers_folder_of_3bb0b7c_resumes_from_before_its_killed_save(group, recorded):  # noqa: F811
    recorded("trainer")
    (resumed := trainer_of(group(), max_steps=3, save_steps=1)).train(True)
    assert resumed._initial_global_step == 1
    (whole := trainer_of(group(), "whole", max_steps=3)).train()
    assert_near(resumed.model, whole.model)
    assert spares.whole(Path("out/checkpoint-2")) == Path("out/checkpoint-2")


@pytest.mark.parametrize("fault", ["a writer was killed before", "this save is killed"])
def test_weights_that_no_save_wrote_outlast_a_save_beside_a_kill(group, fault):  # noqa: F811
    class Own(Trainer):
        def _save(self, output_dir, state_dict=None):
            kill()

    if fault == "a writer was killed before":
        dead_writer_of(Path("out/checkpoint-1"))
    train(group())
    Path("out/checkpoint-1/pytorch_model.bin").write_text("own")
    if fault == "this save is killed":
        train(group(), Own)
    train(group())
    assert [each.name for each in Path("out/checkpoint-1").glob("*.replaced")] == [
        "pytorch_model.bin.replaced"
    ]
    assert Path("out/checkpoint-1/pytorch_model.bin.replaced").read_text() == "own"


def test_weights_that_are_set_aside_replace_none_that_were_so_before(group):  # noqa: F811
    train(group())
    for text in ("first", "second"):
        Path("out/checkpoint-1/pytorch_model.bin").write_text(text)
        train(group())
    found = Path("out/checkpoint-1").glob("pytorch_model.bin.*")
    assert sorted(each.read_text() for each in found) == ["first", "second"]


@pytest.mark.parametrize("skips", [False, True])
def test_a_save_over_a_checkpoint_with_no_manifest_sets_nothing_aside(group, skips):  # noqa: F811
    class Skips(transformers.Trainer):
        def _save_checkpoint(self, model, trial):
            pass

    train(group())
    Path("out/checkpoint-1/.swarmfill-manifest.json").unlink()
    before = sorted(Path("out/checkpoint-1").glob("[!.]*"))
    train(group(), type("Worker", (Trainer, Skips), {}) if skips else Trainer)
    assert sorted(Path("out/checkpoint-1").glob("[!.]*")) == before


@pytest.mark.parametrize("resumes", [False, True])
def test_a_deleted_folders_spare_is_read_only_by_a_run_that_came_from_it(group, resumes):  # noqa: F811
    """A hook may have deleted it just before a kill, or the user, in order to begin afresh."""

    def killed_in_a_save(loop):
        loop.accelerator.register_save_state_pre_hook(lambda *_: kill())
        with contextlib.suppress(Killed):
            loop.accelerator.save_state("latest")

    (first := Loop(group())).run(epochs=1)
    first.accelerator.save_state("latest")
    killed_in_a_save(first)
    shutil.rmtree("latest")
    second, third = Loop(group()), Loop(group())
    if resumes:
        second.accelerator.load_state("latest")
    second.run()
    killed_in_a_save(second)
    if resumes:
        third.accelerator.load_state("latest")
        assert_same(third.models, first.models)
    else:
        with pytest.raises(ConfigError, match="did not finish"):
            third.accelerator.load_state("latest")


def test_a_push_to_the_hub_uploads_no_draft_mark_or_spare(group, monkeypatch):  # noqa: F811
    from huggingface_hub.utils import filter_repo_objects

    def upload_folder(folder_path, ignore_patterns=None, **_):
        found = (each for each in Path(folder_path).rglob("*") if each.is_file())
        names = (str(each.relative_to(folder_path)) for each in found)
        uploads.append(sorted(filter_repo_objects(names, ignore_patterns=ignore_patterns)))
        return mock.Mock()

    uploads, api = [], SimpleNamespace(upload_folder=upload_folder)
    monkeypatch.setattr(transformers.trainer, "hf_api", lambda: api)
    dead_writer_of(Path("out/checkpoint-1"))
    trainer = trainer_of(group(), max_steps=1)
    trainer.args.push_to_hub, trainer.hub_model_id, trainer.push_in_progress = True, "own", None
    trainer.create_model_card = lambda **_: None
    trainer.train()
    trainer.push_to_hub()
    assert len(uploads) == 2 and all("model.safetensors" in each for each in uploads)
    assert not [name for each in uploads for name in each if "swarmfill" in name]
