"""Open bugs of declared edits."""

import contextlib
import threading
import time

import pytest

from tests.torch.conftest import configs as configs
from tests.torch.edits import Tuned
from tests.torch.edits import folder as folder
from tests.torch.support import in_background


def comes_true(is_true, seconds, meanwhile=lambda: time.sleep(0.02)):
    end = time.monotonic() + seconds
    while not is_true() and time.monotonic() < end:
        meanwhile()
    return is_true()


def outlives_its_trainer(configs, scheme, before=lambda tuned, spare, worker: None):
    """Whether a standby gets an edit whose trainer saves it, and then goes without a close."""
    tuned, spare = Tuned(scheme), Tuned(scheme)
    with tuned.replica.found(configs[0]) as worker, spare.replica.standby(configs[1]) as standby:
        waiting = in_background(standby.core.wait)
        comes_true(lambda: standby.core.step > 5, 20, lambda: tuned.train(worker, 2))
        before(tuned, spare, worker)
        with worker.editing():
            tuned.frozen.mul_(3)
        worker.save(configs[0].credentials.parent / "saved")
        worker.core.interrupt()
        has_edit = comes_true(lambda: bool((spare.frozen == 3).all()), 2)
        standby.core.interrupt()
        waiting.exception(30)
    return has_edit


@pytest.mark.xfail(strict=False, reason="journal/bugs/edit-with-no-step-dies-with-its-trainer.md")
def test_a_saved_edit_that_no_commit_has_followed_reaches_a_standby(configs):
    assert outlives_its_trainer(configs, "replica")


@pytest.mark.xfail(strict=False, reason="journal/bugs/kill-before-an-edits-pull-stops-the-run.md")
def test_a_lagging_standby_has_an_edit_once_its_block_has_returned(configs):
    def lag(tuned, spare, worker):
        tell = spare.replica._tell_progress

        def once_late(*progress):
            spare.replica._tell_progress = tell
            time.sleep(5)

        spare.replica._tell_progress = once_late
        tuned.sync_on(worker, 2)

    assert outlives_its_trainer(configs, "streaming", lag)


@pytest.mark.xfail(strict=False, reason="journal/bugs/very-long-edit-ties-with-a-joiner.md")
def test_a_plain_diloco_edit_that_outlasts_the_groups_patience_reaches_a_joiner(configs):
    pair, go, end = [Tuned("diloco"), Tuned("diloco")], threading.Event(), threading.Event()

    def late():
        with pair[1].replica.join(configs[1]) as worker:
            while not end.wait(0.02):
                pair[1].train(worker, 1)

    begin = pair[1].replica.worker
    pair[1].replica.worker = lambda core: go.wait(60) and begin(core)
    with pair[0].replica.found(configs[0]) as worker, contextlib.ExitStack() as stack:
        joining, life = in_background(late), worker.core._engine.life
        stack.callback(joining.exception, 30)
        stack.callback(end.set)
        stack.callback(go.set)
        comes_true(lambda: life.standing.members > 1, 20, lambda: pair[0].train(worker, 1))
        with worker.editing():
            worker.core.controls.set_patience(0)  # As after ten minutes.
            pair[0].frozen.mul_(3)
            go.set()
            joiner = pair[1].replica
            comes_true(lambda: joiner._sync_thread and joiner._core.ranked, 45)
        assert comes_true(lambda: (pair[1].frozen == 3).all(), 10, lambda: pair[0].train(worker, 1))
