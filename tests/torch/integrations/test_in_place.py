"""Saves in which the program's own code is given the checkpoint's folder."""

import contextlib
import os
import random
import shutil
import threading
from pathlib import Path

import pytest
import torch

from swarmfill import ConfigError
from swarmfill.torch.integrations import folders, in_place, spares
from tests.torch.integrations.programs import (
    Loop,
    fill,
    group,  # noqa: F401
    numbering,
    saves,
    saving_with,
    with_weights_by_hooks,
    write_beside,
)
from tests.torch.integrations.tools import (
    Trainer,
    alone,  # noqa: F401
    assert_same,
    trainer_of,
    transformers,
)

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(params=["a subclass", "a hook"])
def saving(request, group):  # noqa: F811
    """Runs three saves to `checkpoints`, which call `act` with their folder and step."""

    def run(act):
        class Own(Trainer):
            def _save(self, output_dir, state_dict=None):
                super()._save(output_dir, state_dict)
                act(Path(output_dir), own.step)

        own = group()
        if request.param == "a hook":
            saving_with(own, lambda folder: act(folder, own.step), "checkpoint-{}")
            return
        trainer = trainer_of(own, "checkpoints", max_steps=3, save_steps=1)
        trainer.__class__ = Own
        trainer.train()

    return run


@pytest.fixture
def make(group):  # noqa: F811
    return group


def test_a_renamed_folder_is_where_a_kill_would_leave_it(saving):
    def rename(folder, step):
        (folder.parent / f"samples{step - 1}").rename(folder.parent / f"samples{step}")
        assert len(os.listdir(f"checkpoints/samples{step}")) == 5

    fill("checkpoints/samples0", 5)
    saving(rename)
    assert len(os.listdir("checkpoints/samples3")) == 5


@pytest.mark.parametrize(("name", "files"), [("samples", 2001), (".samples", 1)])
def test_each_version_of_a_renamed_folder_is_kept(saving, name, files):
    def renew(folder, step):
        (folder.parent / name).rename(folder.parent / f"before{step}")
        fill(folder.parent / name, step + 1)

    fill(f"checkpoints/{name}", files)
    saving(renew)
    names = "before1", "before2", "before3", name
    assert [len(os.listdir(f"checkpoints/{each}")) for each in names] == [files, 2, 3, 4]


def test_exports_are_rotated_by_their_real_times(saving):
    def export(folder, step):
        fill(new := folder.parent / f"export{step}", 1)
        os.utime(new, (step, step))
        exports = sorted(folder.parent.glob("export*"), key=os.path.getmtime)
        assert [os.path.getmtime(each) for each in exports] == [*range(1, step + 1)][-3:]
        for old in exports[:-2]:
            shutil.rmtree(old)

    saving(export)
    assert {each.name for each in Path("checkpoints").glob("export*")} == {"export2", "export3"}


def test_a_log_that_is_named_like_a_checkpoint_is_appended_to(saving):
    def note(folder, _):
        with (folder.parent / "checkpoint-history.txt").open("a") as file:
            file.write(folder.name.removeprefix("checkpoint-"))

    saving(note)
    assert Path("checkpoints/checkpoint-history.txt").read_text() == "123"


@pytest.mark.parametrize("by", ["its class", "a patch"])
def test_what_a_model_writes_beside_its_checkpoint_is_kept(make, by):
    def save(model, folder, **options):
        kind.save_pretrained(model, folder, **options)
        write_beside(folder, trainer.state.global_step)

    kind = type(model := (trainer := trainer_of(make(), max_steps=3, save_steps=1)).model)
    if by == "its class":
        model.__class__ = type("Own", (kind,), {"save_pretrained": save})
    else:
        model.save_pretrained = save.__get__(model)
    trainer.train()
    assert Path("out/log").read_text() == "123"


def test_a_plain_trainers_checkpoint_has_no_name_until_it_is_whole(make, monkeypatch):
    def noting(*args, **options):
        seen.append(Path("out/checkpoint-1").exists())
        write(*args, **options)

    seen, write = [], torch.save
    monkeypatch.setattr(torch, "save", noting)
    trainer_of(make(), max_steps=1).train()
    assert seen and not any(seen)


def test_a_hook_may_clear_the_folder_around_its_own(make):
    def clear(folder):
        for each in {*folder.parent.iterdir()} - {folder}:
            shutil.rmtree(each)

    saving_with(make(), clear)
    assert os.listdir("checkpoints") == ["step3"]
    Loop(make()).accelerator.load_state("checkpoints/step3")


@pytest.mark.parametrize("after", ["_save", "_save_checkpoint"])
@pytest.mark.parametrize("resume", [True, "killed/checkpoint-3"])
def test_a_subclasss_unfinished_checkpoint_costs_no_older_one(make, resume, after):
    def save(self, *args, **options):
        getattr(transformers.Trainer, after)(self, *args, **options)
        if self.state.global_step == 3:
            shutil.copytree("out", "killed")

    own = type("Own", (transformers.Trainer,), {after: save})
    options = {"max_steps": 4, "save_steps": 1, "save_total_limit": 1}
    first = trainer_of(make(), **options)
    first.__class__ = type("Worker", (Trainer, own), {})
    first.train()
    assert os.listdir("out") == ["checkpoint-4"]
    (resumed := trainer_of(make(), "killed", **options)).train(resume)
    assert resumed._initial_global_step == 2
    assert_same(resumed.model, first.model)


def test_a_checkpoint_that_a_subclass_numbers_anew_is_rotated_like_any(make):
    class Own(transformers.Trainer):
        def _save_checkpoint(self, model, trial):
            super()._save_checkpoint(model, trial)
            step = self.state.global_step
            os.rename(f"out/checkpoint-{step}", f"out/checkpoint-{step:03}")

    trainer = trainer_of(make(), max_steps=3, save_steps=1, save_total_limit=2)
    trainer.__class__ = type("Worker", (Trainer, Own), {})
    trainer.train()
    kept = {each.parent.name for each in Path("out").glob("*/model.safetensors")}
    assert kept == {"checkpoint-002", "checkpoint-003"}


@pytest.mark.parametrize("name", ["latest", None], ids=["one name", "automatic"])
def test_a_save_that_is_killed_after_its_hook_leaves_the_one_before(make, name, monkeypatch):
    def kill():
        if first.group.step == 3:
            shutil.copytree("out", "killed")

    def turn(loop, batch):
        loop.usual(batch)
        loop.accelerator.save_state(name and f"out/{name}")

    def options():
        return {} if name else numbering(1)

    first = with_weights_by_hooks(Loop(make(), **options()), kill)
    first.run(turn, epochs=1)
    assert not list(Path("out").rglob(".swarmfill-*@*"))
    shutil.rmtree("out")
    os.rename("killed", "out")
    monkeypatch.setattr(folders, "SILENCE_S", 0.5)
    second = with_weights_by_hooks(Loop(make(), **options()))
    second.accelerator.load_state(name and f"out/{name}")
    assert second.accelerator._progress.saved._counts().step == 2
    assert_same(second.run(turn, epochs=1), first.models)
    # The former run's writer may only be paused.
    assert len(list(Path("out").glob(".swarmfill-*@spare-*"))) == (1 if name else 0)


def test_an_unfinished_folder_is_refused_by_name(make):
    loop = with_weights_by_hooks(Loop(make(), **numbering(None)), lambda: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        loop.run(saves)
    with pytest.raises(ConfigError, match="checkpoint_0 did not finish"):
        Loop(make(), **numbering(None)).accelerator.load_state()


def test_an_empty_folder_is_not_resumed_from_beside_checkpoints_with_no_stamp(make):
    (first := Loop(make(), **numbering(None))).run(saves)
    for each in (stamps := list(Path("out").rglob(folders.STAMP))):
        each.unlink()
    (stamps[0].parent.parent / "checkpoint_999").mkdir()
    (second := Loop(make(), **numbering(None))).accelerator.load_state()
    assert_same(second.models, first.models)


def save(target, step, writer, between=lambda: None):
    def files():
        for name in "xy":
            (target / name).write_text(str(step))
            between()

    stamp = folders.Stamp(1, step, writer)
    with folders.claim(target.parent, stamp, lambda: False, target.name) as claim:
        target.mkdir(exist_ok=True)
        in_place.write(target, claim, files, in_place.Layout("y"))


def read(target):
    return [(spares.require_whole(target) / name).read_text() for name in "xy"]


@pytest.fixture
def overtaken(tmp_path, monkeypatch):
    """Gives a folder whose writer of step 4 was paused while another wrote step `later`."""

    def run(later):
        def pause():
            if not paused:
                paused.append(True)
                save(target, later, "b")

        paused, target = [], tmp_path / "latest"
        save(target, 2, "a")
        save(target, 4, "a", pause)
        return target

    monkeypatch.setattr(folders, "SILENCE_S", 0.1)
    for module in (folders, in_place):
        monkeypatch.setattr(module, "heartbeating", lambda *_: contextlib.nullcontext())
    return run


@pytest.mark.parametrize("later", [4, 8])
def test_a_writer_that_wakes_spoils_no_later_checkpoint(overtaken, later):
    assert read(target := overtaken(later)) == [str(later)] * 2
    assert os.listdir(target.parent) == [target.name]


def test_another_program_reads_one_step_after_a_writer_has_woken(overtaken):
    target = overtaken(8)
    assert [(target / name).read_text() for name in "xy"] == ["8", "8"]


@pytest.mark.parametrize("seed", range(10))
def test_writers_of_one_folder_take_turns(tmp_path, seed):
    def dawdle():
        threading.Event().wait(dice.random() / 50)

    dice, target = random.Random(seed), tmp_path / "latest"
    writers = [
        threading.Thread(target=save, args=(target, step, str(step), dawdle))
        for step in dice.sample(range(1, 5), 4)
    ]
    for each in writers:
        each.start()
        dawdle()
    for each in writers:
        each.join()
    assert [(target / name).read_text() for name in "xy"] == read(target) == ["4", "4"]
