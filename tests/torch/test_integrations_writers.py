"""Writers of a checkpoint under its real name that are paused, woken and killed."""

import contextlib
import errno
import os
import shutil
import threading
from pathlib import Path

import pytest

from swarmfill import ConfigError
from swarmfill.torch.integrations import folders, in_place
from tests.torch.test_integrations import (
    Trainer,
    alone,  # noqa: F401
    trainer_of,
    transformers,
)
from tests.torch.test_integrations_alone import group  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore")


class Killed(BaseException):
    pass


def kill():
    raise Killed


@pytest.fixture
def target(tmp_path, monkeypatch):
    """No claim is touched, so each writer that waits for another takes that for dead."""
    monkeypatch.setattr(folders, "SILENCE_S", 0.1)
    monkeypatch.setattr(folders, "beating", lambda *_: contextlib.nullcontext())
    return tmp_path / "latest"


def save(target, step, writer, *acts, run=1):
    """Each of `acts` is a file to write, or a call that is made in the first try only."""

    def files():
        target.mkdir(exist_ok=True)
        for act in acts or "xy":
            if isinstance(act, str):
                (target / act).write_text(f"{writer}{step}")
            elif act not in done:
                done.append(act)
                act()

    done, stamp = [], folders.Stamp(run, step, writer)
    with (
        contextlib.suppress(Killed),
        folders.claim(target.parent, stamp, lambda: False, target.name) as claim,
    ):
        in_place.write(target, claim, files, "y")


def read(target):
    return [(in_place.require_whole(target) / name).read_text() for name in "xy"]


def remove_claims(target):
    for each in folders.claims_in(target.parent):
        shutil.rmtree(each)


@pytest.mark.parametrize("end", [(), (kill,)], ids=["goes on", "is killed"])
@pytest.mark.parametrize("first", [True, False], ids=["new folder", "over another"])
@pytest.mark.parametrize(("run", "step"), [(1, 4), (1, 8), (2, 2), (2, 8)])
def test_a_woken_writer_spoils_nothing_whatever_the_step_or_run(target, run, step, first, end):
    if not first:
        save(target, 2, "a")
    save(target, 4, "a", "x", lambda: save(target, step, "b", run=run), "y", *end)
    assert read(target) == [f"b{step}"] * 2


def test_a_woken_writer_does_not_finish_over_an_earlier_steps_files(target):
    save(target, 2, "a")
    save(target, 8, "a", "x", lambda: save(target, 4, "b"), "y")
    assert read(target) == ["a8"] * 2


def test_a_save_is_made_again_if_a_writer_with_no_claim_wrote_meanwhile(target):
    def wake():
        go_on.set()
        paused.join()

    began, go_on = threading.Event(), threading.Event()
    save(target, 2, "a")
    paused = threading.Thread(target=save, args=(target, 4, "a", began.set, go_on.wait, "x", kill))
    paused.start()
    began.wait()
    remove_claims(target)
    save(target, 8, "b", "x", wake, "y")
    assert read(target) == ["b8"] * 2


def test_a_writer_whose_claim_was_removed_shows_that_it_still_writes(target):
    def look():
        for _ in range(3000):
            if list(target.parent.glob(".swarmfill-draft-*/writes-latest")):
                return
            threading.Event().wait(0.01)
        pytest.fail("No other writer would wait for it.")

    target.mkdir()
    save(target, 4, "a", "x", lambda: remove_claims(target), look, "y")
    assert read(target) == ["a4"] * 2


def test_a_checkpoint_that_was_written_over_with_no_copy_is_refused(target):
    def overtake():
        remove_claims(target)
        (other := target.with_name("other")).mkdir()
        save(other, 8, "b")
        shutil.rmtree(target)
        other.rename(target)

    save(target, 4, "a", overtake, "x", kill)
    with pytest.raises(ConfigError, match="did not finish"):
        read(target)


def test_a_folder_that_was_rotated_away_under_its_writer_is_not_stamped(target):
    def rotate():
        remove_claims(target)
        save(target.with_name("later"), 8, "b")
        shutil.rmtree(target)
        target.mkdir()
        mark.touch()  # As `Trainer` has it once its weights are written.

    mark = in_place._mark_of(target, folders.Stamp(1, 4, "a"))
    save(target, 4, "a", "x", rotate, "y")
    assert not in_place.whole(target)


def test_no_save_begins_without_a_copy_because_another_writer_looked_in(target, monkeypatch):
    def writers(*args):
        return {Path("other"): 0.0} if looks and looks.pop() else usual(*args)

    save(target, 2, "a")
    looks, usual = [True, False], in_place._writers
    monkeypatch.setattr(in_place, "_writers", writers)
    save(target, 4, "a", "x", kill)
    assert read(target) == ["a2"] * 2


def test_only_one_save_waits_for_a_dead_writer(target):
    (dead := target.parent / ".swarmfill-draft-1-4-latest-0").mkdir()
    (dead / "writes-latest").touch()
    save(target, 8, "b")
    assert not folders.claims_in(target.parent)


def test_saves_after_a_kill_need_no_room_for_a_third_copy(target, monkeypatch):
    def copy(*paths):
        if list(target.glob(".swarmfill-whole-*")):
            raise OSError(errno.ENOSPC, "No space left on device")
        usual(*paths)

    usual = shutil.copy2
    monkeypatch.setattr(shutil, "copy2", copy)
    save(target, 2, "a")
    save(target, 4, "a", "x", kill)
    save(target, 8, "b")
    (target / "x").write_text("a late write")
    assert read(target) == ["b8"] * 2


def test_the_copy_leads_to_the_programs_other_files(target):
    (base := target.with_name("base")).mkdir()
    (base / "config").write_text("linked")
    save(target, 2, "a")
    (target / "base").symlink_to(base)
    (target / "config").write_text("own")
    save(target, 4, "a", "x", "new", kill)
    copy = in_place.require_whole(target)
    assert [(copy / each).read_text() for each in ("config", "base/config")] == ["own", "linked"]
    assert not (copy / "new").exists()
    save(target, 4, "a")
    assert (target / "config").exists() and (base / "config").exists()


def test_a_bind_mount_is_claimed_from_inside(target, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EXDEV, "Invalid cross-device link")

    target.mkdir()
    assert in_place.home_of(target) == target.parent
    monkeypatch.setattr(os, "rename", refuse)
    assert in_place.home_of(target) == target


@pytest.mark.xfail(reason="The copy is inside the folder.", raises=ConfigError, strict=True)
def test_a_hook_that_deletes_its_own_folder_leaves_the_checkpoint_before(target):
    save(target, 2, "a")
    save(target, 4, "a", lambda: shutil.rmtree(target), target.mkdir, "x", kill)
    assert read(target) == ["a2"] * 2


def test_a_resume_does_not_see_a_new_file_of_a_killed_save(target):
    save(target, 2, "a", "weights-2", "x", "y")
    os.utime(target / folders.STAMP, (1, 1))  # File times are coarse.
    save(target, 4, "a", "weights-4", kill)
    assert [each.name for each in in_place.require_whole(target).glob("weights-*")] == ["weights-2"]
    assert read(target) == ["a2"] * 2


def test_a_hook_that_unlinks_its_folders_files_leaves_the_checkpoint_before(target):
    def clear():
        for each in filter(lambda each: each.is_file(), list(target.iterdir())):
            each.unlink()

    killed = target.with_name("killed")
    save(target, 2, "a")
    save(target, 4, "a", clear, "x", lambda: shutil.copytree(target, killed), "y")
    assert (read(killed), read(target)) == (["a2"] * 2, ["a4"] * 2)


@pytest.mark.xfail(reason="The copy is inside the folder.", raises=AssertionError, strict=True)
def test_a_hook_that_deletes_by_a_recursive_pattern_leaves_the_checkpoint_before(target):
    def clear():
        for each in list(target.rglob("*.pt")):
            each.unlink()

    save(target, 2, "a", "2.pt", "x", "y")
    save(target, 4, "a", clear, "4.pt", kill)
    found = in_place.require_whole(target).glob("*.pt")
    assert ([each.read_text() for each in found], read(target)) == (["a2"], ["a2"] * 2)


@pytest.mark.parametrize("marked", [True, False])
def test_an_unfinished_folder_is_not_taken_for_the_best(group, marked):  # noqa: F811
    class Worker(Trainer):
        def evaluate(self, *_, **__):
            return {"eval_loss": {1: 0.2, 2: 0.1}.get(self.state.global_step, 1.0)}

        def _write(self, model, trial):
            if self.state.global_step != 2:
                super()._write(model, trial)
                return
            (folder := Path("out/checkpoint-2")).mkdir()  # Its writer was killed.
            if marked:
                (folder / ".swarmfill-unfinished-1-a").write_text(folder.name)

    options = {"eval_strategy": "steps", "eval_steps": 1, "metric_for_best_model": "loss"}
    trainer = trainer_of(group(), max_steps=5, save_steps=1, save_total_limit=2, **options)
    trainer.__class__ = Worker
    trainer.train()
    assert trainer.state.best_model_checkpoint == "out/checkpoint-1"
    assert sorted(os.listdir("out")) == ["checkpoint-1", "checkpoint-5"]


def test_a_save_that_a_subclass_skips_leaves_an_earlier_runs_checkpoint_alone(group):  # noqa: F811
    class Own(transformers.Trainer):
        def _save_checkpoint(self, model, trial):
            if self.state.global_step == 2:
                super()._save_checkpoint(model, trial)

    def look():
        return {each.name: each.read_bytes() for each in Path("out/checkpoint-1").iterdir()}

    trainer_of(group(), max_steps=1).train()
    before, trainer = look(), trainer_of(group(), max_steps=2, save_steps=1)
    trainer.__class__ = type("Worker", (Trainer, Own), {})
    trainer.train()
    assert look() == before
    assert Path("out/checkpoint-2/trainer_state.json").exists()
