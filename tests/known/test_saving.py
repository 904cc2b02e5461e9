"""Open bugs of `Trainer`'s and Accelerate's checkpoints. Each test asserts what should happen."""

import contextlib
import os
from pathlib import Path

import pytest

pytest.importorskip("torch")

import torch

from swarmfill import ConfigError
from swarmfill.torch.integrations import in_place
from swarmfill.torch.integrations.folders import STAMP
from tests.torch.conftest import configs, lab, one_thread  # noqa: F401
from tests.torch.test_integrations import Trainer, alone, trainer_of  # noqa: F401
from tests.torch.test_integrations_alone import Loop, group  # noqa: F401
from tests.torch.test_integrations_writers import Killed, kill, read, save, target  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore")


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(reason=reason, strict=True, raises=raises)


def train(own, kind=Trainer, **options):
    trainer = trainer_of(own, **{"max_steps": 1} | options)
    trainer.__class__ = kind
    with contextlib.suppress(Killed):
        trainer.train()


@known("The checkpoint counts as whole when Swarmfill's `_save_checkpoint` returns.")
def test_a_kill_in_a_subclasss_part_of_the_save_leaves_a_whole_checkpoint(group):  # noqa: F811
    class Own(Trainer):
        def _save_checkpoint(self, model, trial):
            super()._save_checkpoint(model, trial)
            if self.state.global_step == 2:
                kill()
            Path(f"out/checkpoint-{self.state.global_step}/head.pt").touch()

    train(group(), Own, max_steps=2, save_steps=1, save_total_limit=1)
    assert list(Path("out").glob("checkpoint-*/head.pt"))


@known("None of the program's files is deleted, and the next save makes the folder whole.")
def test_a_file_of_a_killed_save_is_no_part_of_the_next_checkpoint(target):  # noqa: F811
    save(target, 4, "a", "weights-4", "x", "y")
    save(target, 8, "a", "weights-8", kill)
    save(target, 6, "b", "weights-6", "x", "y", run=2)
    assert max(in_place.require_whole(target).glob("weights-*")).name == "weights-6"


@known("The hook takes out the paused writer's mark, so no copy is kept.", ConfigError)
def test_a_woken_writer_spoils_nothing_although_the_hook_unlinks_files(target, monkeypatch):  # noqa: F811
    def clear():
        for each in filter(Path.is_file, list(target.iterdir())):
            each.unlink()

    def others():
        for step in (8, 12):
            save(target, step, "b", clear, "x", "y")

    monkeypatch.setattr(in_place, "beating", lambda *_: contextlib.nullcontext())  # It is paused.
    save(target, 4, "a", clear, others, "x", "y")
    assert read(target) == ["b12"] * 2


@known("A save before the run leaves the stamp and the copy as they were.")
def test_a_save_before_the_run_counts_in_a_folder_where_a_writer_was_killed(group):  # noqa: F811
    def made():
        (loop := Loop(group())).accelerator.register_save_state_pre_hook(lambda *_: None)
        return loop

    def saves(loop, batch):
        loop.usual(batch)
        loop.accelerator.save_state("latest")

    os.mkdir("latest")
    Path("latest/.swarmfill-unfinished-1-a").write_text("latest")  # Its writer was killed.
    made().run(saves, epochs=1)
    (second := made()).accelerator.save_state("latest")
    (third := made()).accelerator.load_state("latest")
    assert torch.equal(third.models[0].weight, second.models[0].weight)


@known("Only file times tell that the mark is older than the last whole save.", FileNotFoundError)
def test_a_checkpoint_that_is_copied_without_its_times_keeps_an_added_file(target):  # noqa: F811
    save(target, 4, "a", "x", kill)
    save(target, 4, "b", run=2)
    (target / "head").write_text("own")
    os.utime(target / STAMP, (1, 1))  # It was copied before the mark.
    assert (in_place.require_whole(target) / "head").read_text() == "own"


@known("Only files are kept.")
def test_a_link_to_a_folder_that_is_made_before_a_save_over_an_earlier_one_stays(group):  # noqa: F811
    class Own(Trainer):
        def _save_checkpoint(self, model, trial):
            Path("out/checkpoint-1/data").symlink_to(Path("data").resolve())
            super()._save_checkpoint(model, trial)

    os.mkdir("data")
    train(group())
    train(group(), Own)
    assert Path("out/checkpoint-1/data").is_dir()


@known("A checkpoint that is written again keeps only this run's files.")
def test_a_resume_from_an_older_checkpoint_keeps_the_files_in_a_later_one(group):  # noqa: F811
    train(group(), max_steps=2, save_steps=1)
    Path("out/checkpoint-2/export.gguf").touch()
    trainer_of(group(), max_steps=2, save_steps=1).train("out/checkpoint-1")
    assert Path("out/checkpoint-2/export.gguf").exists()


@known("The last checkpoint is asked for again at the epoch's end, and keeps this run's files.")
def test_a_finished_run_that_saves_by_epochs_keeps_its_files_when_started_again(group):  # noqa: F811
    train(group(), save_strategy="epoch")
    Path("out/checkpoint-1/export.gguf").touch()
    trainer_of(group(), max_steps=1, save_strategy="epoch").train(True)
    assert Path("out/checkpoint-1/export.gguf").exists()
