"""Saves to a folder that already holds something, or that is on another disk."""

import os
import shutil
import tempfile
import time
from pathlib import Path

import pytest

from swarmfill import ConfigError
from swarmfill.torch.integrations import folders, trainer_saving
from tests.torch.test_integrations import (
    Trainer,
    alone,  # noqa: F401
    assert_same,
    trainer_of,
    transformers,
)
from tests.torch.test_integrations_alone import (
    Loop,
    group,  # noqa: F401
    numbering,
    saves,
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

    (folder := Path("out/checkpoint-2")).mkdir(parents=True)  # Its writer was killed.
    (folder / ".swarmfill-unfinished-1-a").write_text(folder.name)
    (first := made()).train()
    assert list(folder.glob(".swarmfill-whole-*"))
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

    def kill():
        if Path("out/checkpoint-2/trainer_state.json").exists() and not Path("killed").exists():
            shutil.copytree("out", "killed")
        return usual()

    first = trainer_of(own := group(), max_steps=3, save_steps=1)
    first.__class__, usual, own.save = Own, own.save, kill
    first.train()
    (resumed := trainer_of(group(), "killed", max_steps=3)).train(True)
    assert resumed._initial_global_step == 1
    assert_same(resumed.model, first.model)


def test_a_file_written_just_before_a_save_over_an_earlier_checkpoint_stays(group):  # noqa: F811
    class Own(Trainer):
        def _save_checkpoint(self, model, trial):
            time.sleep(0.05)  # File times are coarse.
            Path("out/checkpoint-1").mkdir(parents=True, exist_ok=True)
            Path("out/checkpoint-1/head.pt").write_text(text)
            super()._save_checkpoint(model, trial)

    for text in ("first", "second"):
        trainer = trainer_of(group(), max_steps=1)
        trainer.__class__ = Own
        trainer.train()
        assert Path("out/checkpoint-1/head.pt").read_text() == text


def test_a_writer_that_is_paused_while_it_keeps_such_files_displaces_nothing(tmp_path, monkeypatch):
    def save(writer):
        with folders.claim(tmp_path, folders.Stamp(2, 1, writer), lambda: False, writer) as draft:
            draft.folder.mkdir()
            (draft.folder / "trainer_state.json").write_text(writer)
            draft.finish()
            trainer_saving._place(draft, target)

    def pause(*paths):
        monkeypatch.setattr(shutil, "copy2", usual)
        usual(*paths)
        (taken_for_dead,) = folders.claims_in(tmp_path)
        save("b")
        shutil.rmtree(taken_for_dead)

    (target := tmp_path / "checkpoint-1").mkdir()
    for name in ("trainer_state.json", "head", "tail"):
        (target / name).write_text("own")
        time.sleep(0.05)  # File times are coarse.
    usual = shutil.copy2
    monkeypatch.setattr(shutil, "copy2", pause)
    save("a")
    found = [(target / name).read_text() for name in ("trainer_state.json", "head", "tail")]
    assert found == ["b", "own", "own"]


@pytest.mark.xfail(reason="Swarmfill's files come later.", raises=ConfigError, strict=True)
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


def train(own, kind=Trainer):
    trainer = trainer_of(own, max_steps=1)
    trainer.__class__ = kind
    trainer.train()


def test_files_that_are_copied_in_before_a_save_over_an_earlier_checkpoint_stay(group):  # noqa: F811
    class Own(Trainer):
        def _save_checkpoint(self, model, trial):
            time.sleep(0.05)  # File times are coarse.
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
    train(group())
    assert not Path("out/checkpoint-1/pytorch_model.bin").exists()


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
