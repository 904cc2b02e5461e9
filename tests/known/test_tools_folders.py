"""Limits of the tools' checkpoint folders."""

import os
import subprocess

import pytest

from swarmfill.torch.integrations import spares
from tests.torch.conftest import configs as configs
from tests.torch.conftest import one_thread as one_thread
from tests.torch.integrations.kills import dead_writer_of, kill, save
from tests.torch.integrations.pairs import hooks
from tests.torch.integrations.tools import alone as alone
from tests.torch.integrations.tools import trainer_of


def known(entry):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{entry}.md")


@known("other-programs-read-a-mix")
def test_another_program_reads_one_step_after_a_kill(tmp_path):
    save(target := tmp_path / "latest", 2)
    save(target, 4, kill)
    assert (target / "x").read_text() == "2"


@known("command-clears-a-mount-point")
def test_a_command_that_clears_a_mount_point_leaves_the_checkpoint_before(tmp_path, monkeypatch):
    monkeypatch.setattr(spares, "_is_mount", lambda _: True)
    save(target := tmp_path / "latest", 2)
    save(target, 4, lambda: (subprocess.run(["find", target, "-mindepth", "1", "-delete"]), kill()))
    assert spares.is_finished(target, "y")


@known("woken-writer-dies-unseen")
def test_an_earlier_runs_writer_that_has_lost_its_lock_spoils_no_save(tmp_path):
    save(target := tmp_path / "latest", 2)
    dead_writer_of(target)
    late = ["4"]
    save(target, 8, lambda: late and (target / "x").write_text(late.pop()))
    assert (spares.require_whole(target) / "x").read_text() == "8"


@known("made-up-checkpoint-cannot-be-called-off")
@pytest.mark.filterwarnings("ignore")
def test_a_callback_that_calls_off_every_checkpoint_gets_none(alone):
    def lose_the_writer(step, _):
        if step == 3:
            trainer._due = trainer.group.stamp._replace(step=2, writer="another")
            trainer._orphaned = True

    def call_off(_, control):
        control.should_save = False

    trainer = trainer_of(alone(), max_steps=4, eval_strategy="steps", eval_steps=2, save_steps=2)
    trainer.add_callback(hooks(on_evaluate=call_off, on_step_end=lose_the_writer))
    trainer.train()
    assert not os.listdir("out")
