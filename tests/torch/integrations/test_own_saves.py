"""What a lone worker's own code writes in and beside a tool's checkpoint folder."""

import os
import random
import shutil
from pathlib import Path

import pytest
import torch

from swarmfill.torch.integrations import folders, in_place
from tests.torch import job
from tests.torch.integrations.programs import (
    Loop,
    fill,
    numbering,
    saves,
    saving_with,
    write_beside,
)
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import (
    Trainer,
    alone,  # noqa: F401
    assert_same,
    trainer_of,
    transformers,
)

pytestmark = pytest.mark.filterwarnings("ignore")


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


@pytest.mark.parametrize(("limit", "kept"), [(None, range(14)), (2, (12, 13))])
def test_checkpoints_numbers_go_on_under_another_writer(group, limit, kept):
    Loop(group(), **numbering(limit)).run(saves, epochs=1)
    (second := Loop(group(), **numbering(limit))).accelerator.load_state()
    second.run(saves)
    assert set(os.listdir("out/checkpoints")) == {f"checkpoint_{each}" for each in kept}
    (third := Loop(group(), **numbering(limit))).accelerator.load_state()
    assert_same(third.models, second.models)
