"""Writers of a checkpoint under its real name that are paused, woken and killed."""

import contextlib
import errno
import os
import random
import shutil
import subprocess
import threading
import time
from pathlib import Path

import accelerate
import pytest
import torch

from swarmfill import ConfigError
from swarmfill.checkpoint.writers import heartbeating
from swarmfill.torch.integrations import folders, in_place, manifest, rotation, spares
from tests.torch.integrations.kills import Killed, dead_writer_of, kill
from tests.torch.integrations.programs import Steps, group, saving_with  # noqa: F401
from tests.torch.integrations.tools import (
    Trainer,
    alone,  # noqa: F401
    trainer_of,
    transformers,
)

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def target(tmp_path, monkeypatch):
    """No claim is touched, so each writer that waits for another takes that for dead."""
    monkeypatch.setattr(folders, "SILENCE_S", 0.1)
    for module in (folders, in_place):
        monkeypatch.setattr(module, "heartbeating", lambda *_: contextlib.nullcontext())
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
        in_place.write(target, claim, files, in_place.Layout("y"))


def read(target):
    return [(spares.require_whole(target) / name).read_text() for name in "xy"]


def hidden_beside(target):
    return sorted(each.name.partition("@")[2][:5] for each in target.parent.glob(".swarmfill-*"))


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


def test_a_writer_that_was_taken_for_dead_shows_that_it_still_writes(target, monkeypatch):
    def look():
        if not looked:
            looked.append(in_place._take_for_dead(*spares.marked_writers(target)))
        for _ in range(3000):
            if list(target.parent.glob(".swarmfill-latest@writer-*/turn")):
                return
            threading.Event().wait(0.01)
        pytest.fail("No other writer would wait for it.")

    looked = []
    monkeypatch.setattr(in_place, "heartbeating", heartbeating)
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


@pytest.mark.parametrize("end", [(), (kill,)], ids=["goes on", "is killed"])
def test_no_part_of_a_folder_that_was_rotated_away_under_its_writer_is_read(target, end):
    def rotate():
        save(later := target.with_name("later"), 8, "b")
        threading.Event().wait(2 * folders.SILENCE_S)
        by = folders.Draft(target.with_name("claim"), folders.Stamp(1, 8, "b"))
        rotation.rotate([target, later], 1, (), by, "y")
        target.mkdir()

    save(target, 4, "a", "x", rotate, "y", *end)
    assert not spares.whole(target) if end else read(target) == ["a4"] * 2


def test_no_save_begins_without_a_spare_because_another_writer_looked_in(target, monkeypatch):
    def copy(*arguments):
        monkeypatch.setattr(spares, "copy", usual)
        in_place.disturb_writers(target)
        usual(*arguments)

    save(target, 2, "a")
    usual = spares.copy
    monkeypatch.setattr(spares, "copy", copy)
    save(target, 4, "a", "x", kill)
    assert read(target) == ["a2"] * 2


def test_only_one_save_waits_for_a_dead_writer(target, monkeypatch):
    dead_writer_of(target)
    (spares.marked_writers(target)[0] / "turn").touch()
    save(target, 8, "b")
    monkeypatch.setattr(folders, "falls_silent", lambda _: pytest.fail("It waits again."))
    save(target, 12, "b")
    assert hidden_beside(target) == ["spare", "write"]


def test_saves_after_a_kill_need_no_room_for_a_third_copy(target, monkeypatch):
    def copy(*paths):
        if spares.beside(target, spares.SPARE):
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
    copy = spares.require_whole(target)
    assert [(copy / each).read_text() for each in ("config", "base/config")] == ["own", "linked"]
    assert not (copy / "new").exists()
    save(target, 4, "a")
    assert (target / "config").exists() and (base / "config").exists()


def test_a_bind_mount_is_claimed_from_inside(target, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EXDEV, "Invalid cross-device link")

    target.mkdir()
    assert spares.home_of(target) == target.parent
    monkeypatch.setattr(os, "rename", refuse)
    assert spares.home_of(target) == target


def test_a_hook_that_deletes_its_own_folder_leaves_the_checkpoint_before(target):
    save(target, 2, "a")
    save(target, 4, "a", lambda: shutil.rmtree(target), target.mkdir, "x", kill)
    assert read(target) == ["a2"] * 2


def test_a_resume_does_not_see_a_new_file_of_a_killed_save(target):
    save(target, 2, "a", "weights-2", "x", "y")
    os.utime(target / folders.STAMP, (1, 1))  # File times are coarse.
    save(target, 4, "a", "weights-4", kill)
    assert [each.name for each in spares.require_whole(target).glob("weights-*")] == ["weights-2"]
    assert read(target) == ["a2"] * 2


def test_a_hook_that_unlinks_its_folders_files_leaves_the_checkpoint_before(target):
    def clear():
        for each in filter(lambda each: each.is_file(), list(target.iterdir())):
            each.unlink()

    save(target, 2, "a")
    save(target, 4, "a", clear, "x", kill)
    assert read(target) == ["a2"] * 2
    save(target, 4, "a", clear, "x", "y")
    assert (read(target), hidden_beside(target)) == (["a4"] * 2, [])


def test_a_copy_of_an_unfinished_folder_alone_passes_for_no_checkpoint(target):
    save(target, 2, "a")
    save(target, 4, "a", "x", kill)
    shutil.copytree(target, copy := target.with_name("copy"))
    assert not spares.is_finished(copy, "y")


def test_a_hook_that_deletes_by_a_recursive_pattern_leaves_the_checkpoint_before(target):
    def clear():
        for each in list(target.rglob("*.pt")):
            each.unlink()

    save(target, 2, "a", "2.pt", "x", "y")
    save(target, 4, "a", clear, "4.pt", kill)
    found = spares.require_whole(target).glob("*.pt")
    assert ([each.read_text() for each in found], read(target)) == (["a2"], ["a2"] * 2)


@pytest.mark.parametrize("marked", [True, False])
def test_an_unfinished_folder_is_not_taken_for_the_best(group, marked):  # noqa: F811
    class Worker(Trainer):
        def evaluate(self, *_, **__):
            return {"eval_loss": {1: 0.2, 2: 0.1}.get(self.state.global_step, 1.0)}

        def _write(self, model, trial, made_up):
            if self.state.global_step != 2:
                super()._write(model, trial, made_up)
                return
            (folder := Path("out/checkpoint-2")).mkdir()  # Its writer was killed.
            if marked:
                dead_writer_of(folder)
                (folder / "trainer_state.json").write_text("{}")

    options = {"eval_strategy": "steps", "eval_steps": 1, "metric_for_best_model": "loss"}
    trainer = trainer_of(group(), max_steps=5, save_steps=1, save_total_limit=2, **options)
    trainer.__class__ = Worker
    trainer.train()
    assert trainer.state.best_model_checkpoint == "out/checkpoint-1"
    mark = [".swarmfill-checkpoint-2@writer-1-a"] * marked
    assert sorted(os.listdir("out")) == [*mark, "checkpoint-1", "checkpoint-5"]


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


def test_a_woken_writer_spoils_nothing_although_the_hook_unlinks_files(target):
    def clear():
        for each in filter(Path.is_file, list(target.iterdir())):
            each.unlink()

    def others():
        for step in (8, 12):
            save(target, step, "b", clear, "x", "y")

    save(target, 4, "a", clear, others, "x", "y")
    assert read(target) == ["b12"] * 2


def test_a_checkpoint_that_is_copied_without_its_times_keeps_an_added_file(target):
    save(target, 4, "a", "x", kill)
    save(target, 4, "b", run=2)
    (target / "head").write_text("own")
    os.utime(target / folders.STAMP, (1, 1))  # It was copied before the mark.
    assert (spares.require_whole(target) / "head").read_text() == "own"


def test_a_woken_writer_puts_back_no_log_that_has_grown(target):
    def overtake():
        save(target, 8, "b", "log", "x", "y")
        with (target / "log").open("a") as file:
            file.write(" and more")

    save(target, 4, "a", overtake, "x", "y")
    assert [(target / name).read_text() for name in ("x", "log")] == ["b8", "b8 and more"]
    assert read(target) == ["b8"] * 2


def save_by_draft(target, step, writer):
    def files(folder):
        folder.mkdir(parents=True)
        for name in "xy":
            (folder / name).write_text(f"{writer}{step}")

    stamp = folders.Stamp(1, step, writer)
    with (
        contextlib.suppress(Killed),
        folders.claim(target.parent, stamp, lambda: False, target.name) as claim,
    ):
        in_place.write_by_draft(target, claim, files, in_place.Layout("y"))


@contextlib.contextmanager
def interrupted(monkeypatch, at, act):
    """Calls `act` before that change of the file system, as a pause or a kill would come."""

    def counting(usual):
        def call(*arguments, **options):
            calls.append(usual)
            if len(calls) == at + 1:
                with monkeypatch.context() as inner:
                    for name, each in plain.items():
                        inner.setattr(os, name, each)
                    act()
            return usual(*arguments, **options)

        return call

    changes = "mkdir", "rename", "replace", "unlink", "link", "utime", "fsync"
    calls, plain = [], {name: getattr(os, name) for name in changes}
    with monkeypatch.context() as patch:
        for name, each in plain.items():
            patch.setattr(os, name, counting(each))
        yield calls


@pytest.mark.parametrize("second", [save, save_by_draft])
@pytest.mark.parametrize("first", [save, save_by_draft])
@pytest.mark.parametrize("later", [3, 4, 8])
def test_a_writer_may_be_paused_at_any_point_while_another_saves(
    target, monkeypatch, first, second, later
):
    monkeypatch.setattr(folders, "SILENCE_S", 0.0)
    for at in range(200):
        (folder := target / str(at) / "latest").mkdir(parents=True)
        (folder / "own").write_text("the user's")
        first(folder, 2, "a")
        with interrupted(monkeypatch, at, lambda f=folder: second(f, later, "b")) as calls:
            first(folder, 4, "a")
        if len(calls) <= at:
            return
        found = [(folder / name).read_text() for name in "xy"]
        assert found == read(folder) and found[0] == found[1], at
        assert found[0][1:] == str(max(later, 4)), at
        assert (folder / "own").read_text() == "the user's"
    pytest.fail("The save has more points than were tried.")


def coarsen_file_times(monkeypatch, tick_s=1.0):
    """As on a file system that counts whole seconds, and reuses its inodes. A tick begins now."""

    def files_in(folder):
        found = usual(folder).items()
        return {name: (0, size, (at - began) // (tick_s * 1e9)) for name, (_, size, at) in found}

    began = time.time_ns() - tick_s * 1e8
    usual = in_place.files_in
    monkeypatch.setattr(in_place, "files_in", files_in)


@pytest.mark.parametrize("careless", [False, True], ids=["exact", "coarse times and cp -r"])
@pytest.mark.parametrize("seed", range(40))
def test_saves_that_are_killed_at_any_points_leave_the_last_whole_checkpoint(
    target, monkeypatch, seed, careless
):
    """A copy of the disk stands for the kill, after which nothing is tidied."""
    monkeypatch.setattr(folders, "SILENCE_S", 0.0)
    if careless:
        coarsen_file_times(monkeypatch, 0.03)
    dice, whole = random.Random(seed), "a1"
    (folder := target / "1" / "latest").mkdir(parents=True)
    save(folder, 1, "a")
    for step in range(2, 7):
        writer, killed = dice.choice("abc"), target / str(step)

        def copy_disk(home=folder.parent, killed=killed):
            how = "-r" if careless else "-a"  # Only the second keeps hard links and times.
            subprocess.run(["cp", how, home, killed], check=True)

        with interrupted(monkeypatch, dice.randrange(70), copy_disk):
            dice.choice([save, save_by_draft])(folder, step, writer)
        folder = killed / "latest" if killed.exists() else folder
        found = read(folder)
        assert found == [f"{writer}{step}"] * 2 or (killed.exists() and found == [whole] * 2)
        whole = found[0]


def test_a_save_that_raises_leaves_the_folder_as_it_was(target):
    save(target, 2, "a")
    with pytest.raises(ZeroDivisionError):
        save(target, 4, "a", "x", lambda: 1 / 0)
    assert [(target / name).read_text() for name in "xy"] == read(target) == ["a2"] * 2
    assert not hidden_beside(target)


def wake_and_die(target):
    """A paused writer's one write, with no heartbeat after it."""
    (target / "x").write_text("a4")


def test_a_draft_is_moved_in_again_if_a_woken_writer_has_spoilt_it_unseen(target, monkeypatch):
    def move_files(*arguments):
        monkeypatch.setattr(folders, "move_files", usual)
        usual(*arguments)
        wake_and_die(target)

    save(target, 2, "a")
    dead_writer_of(target)
    usual = folders.move_files
    monkeypatch.setattr(folders, "move_files", move_files)
    save_by_draft(target, 8, "b")
    assert read(target) == ["b8"] * 2


@pytest.mark.parametrize("clock", [False, True])
@pytest.mark.parametrize("at", [0, 1, 2])
def test_a_writer_that_wakes_and_dies_spoils_no_save_of_the_programs_own_code(target, at, clock):
    """It wakes in any one pass of the save. With a `clock`, one file differs in every pass."""

    def files():
        for name in ("x", "y", *["clock"] * clock):
            (target / name).write_text(str(len(passes)) if name == "clock" else "b8")
        if len(passes) == at:
            wake_and_die(target)
        passes.append(at)

    save(target, 2, "a")
    dead_writer_of(target)
    passes = []
    with folders.claim(target.parent, folders.Stamp(1, 8, "b"), lambda: False) as claim:
        in_place.write(target, claim, files, in_place.Layout("y"))
    if clock:
        assert manifest.manifest_of(target).unchecked == ("clock",)
        (target / manifest.UNCHECKED).unlink()
    assert read(target) == ["b8"] * 2


@pytest.mark.parametrize("then", ["the operator looks", "it is saved again", "it is spoilt"])
def test_a_file_that_cannot_be_checked_beside_a_dead_writer_is_not_resumed_unasked(target, then):
    def files():
        (target / "x").write_text(f"b8 at {time.monotonic_ns()}")
        (target / "y").write_text("b8")

    save(target, 2, "a")
    dead_writer_of(target)
    with folders.claim(target.parent, folders.Stamp(1, 8, "b"), lambda: False) as claim:
        in_place.write(target, claim, files, in_place.Layout("y"))
    if then == "it is spoilt":
        wake_and_die(target)
    with pytest.raises(ConfigError, match="ruled out for x, which") as refusal:
        spares.require_whole(target)
    if then == "it is saved again":
        save(target, 9, "b")
    else:
        Path(str(refusal.value).partition("delete ")[2].removesuffix(" and resume again.")).unlink()
    assert (spares.require_whole(target) / "x").read_text().startswith("b")


def test_an_earlier_jobs_writer_that_wakes_mixes_a_save_of_accelerate_alone_too(tmp_path):
    def job(value):
        accelerator, model = accelerate.Accelerator(cpu=True), torch.nn.Linear(1, 1)
        torch.nn.init.constant_(accelerator.prepare(model).bias, value)
        accelerator.register_for_checkpointing(steps := Steps())
        steps.count = value
        return accelerator, model, steps

    def wake():
        with contextlib.suppress(Killed):
            earlier.save_state(tmp_path)
        return {"count": 8}

    (earlier, _, dying), (later, model, steps) = job(4), job(8)
    dying.state_dict, steps.state_dict = kill, wake
    later.save_state(tmp_path)
    later.load_state(tmp_path)
    assert (model.bias.item(), steps.count) == (4, 8)


def test_a_first_save_that_begins_again_within_one_tick_of_file_times_finishes(target, monkeypatch):
    coarsen_file_times(monkeypatch)
    acts = [lambda: in_place.disturb_writers(target)]
    save(target, 4, "a", "x", "y", lambda: acts and acts.pop()())
    assert read(target) == ["a4"] * 2


def test_a_save_within_one_tick_of_a_failed_one_has_all_of_its_files_kept(target, monkeypatch):
    coarsen_file_times(monkeypatch)
    with pytest.raises(ZeroDivisionError):
        save(target, 2, "a", "x", lambda: 1 / 0)
    save(target, 4, "a")
    save(target, 6, "a", "x", kill)
    assert read(target) == ["a4"] * 2


@pytest.mark.parametrize("tool", ["trainer", "accelerate"])
def test_the_tools_own_files_are_all_confirmed_beside_a_dead_writer(
    group,  # noqa: F811
    monkeypatch,
    tool,
):
    def beside_a_dead_writer(target, claim, *rest):
        name = f"{spares.WRITER}{claim.stamp.founded_ns}-dead"
        (dead := spares.path_for(target, target.parent, name)).mkdir(parents=True)
        (dead / spares.MARK).touch()
        write(target, claim, *rest)
        saved.append(target)

    saved, write = [], in_place.write
    monkeypatch.setattr(in_place, "write", beside_a_dead_writer)
    if tool == "trainer":
        monkeypatch.setattr(Trainer, "_shows_folder", lambda _: True)
        trainer_of(group(), max_steps=3, save_steps=1).train()
    else:
        saving_with(group(), lambda folder: torch.save(torch.ones(2), folder / "own.pt"))
    assert len(saved) == 3 and list(map(spares.require_whole, saved)) == saved


@pytest.mark.parametrize("end", [kill, lambda: 1 / 0], ids=["is killed", "raises"])
@pytest.mark.parametrize("first", [True, False], ids=["new folder", "over another"])
def test_only_the_new_files_of_an_unfinished_save_are_set_aside(target, first, end):
    target.mkdir()
    (target / "before").touch()
    if not first:
        save(target, 4, "a")
    with contextlib.suppress(ZeroDivisionError):
        save(target, 8, "a", (target / "of8").mkdir, "of8/own", "before", "x", end)
    (target / "after").touch()
    os.utime(target / "after", (later := time.time() + 60, later))
    save(target, 6, "b", run=2)
    assert manifest.files_in(spares.require_whole(target)).keys() == {"before", "after", *"xy"}
    assert not (target / "of8").exists()
    assert [each.read_text() for each in target.glob(".swarmfill-stray-*")] == ["a8"]


def test_an_earlier_runs_paused_writer_that_wakes_and_dies_spoils_no_save(target):
    def meanwhile():
        save(target, 8, "b", "x", lambda: wake_and_die(target), "y", run=2)
        found.append(read(target))

    found = []
    save(target, 4, "a", meanwhile, kill)
    assert found == [["b8"] * 2]


def test_a_save_is_made_once_beside_an_earlier_runs_dead_writer(target):
    def files():
        passes.append((target / "y").write_text(str(time.monotonic_ns())))

    passes = []
    save(target, 4, "a", "x", kill)
    with folders.claim(target.parent, folders.Stamp(2, 8, "b"), lambda: False) as claim:
        in_place.write(target, claim, files, in_place.Layout("y"))
    assert spares.require_whole(target) == target and len(passes) == 1
