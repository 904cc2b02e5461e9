"""`poll` on a worker that has to pull the state, and is refused."""

import time

import numpy as np
import pytest

import swarmfill
from swarmfill import headroom
from swarmfill.group import events
from tests.worker.groups import Trainer, commit_until_used, group  # noqa: F401


@pytest.fixture
def refused(group, monkeypatch):  # noqa: F811
    """A member that has fallen behind. Each pull overwrites some of its state, and then fails."""

    def refuse(_):
        tries.append(None)
        assert len(tries) < 20
        engine._arrays.withdraw()
        engine.keeping.run(engine.keeper.writes())
        engine._arrays.unload()
        trainer.state["weights"][:100] = np.nan
        raise swarmfill.JoinRefused("nobody answers", True)

    group.start("ab")
    trainer, tries = Trainer(), []
    with swarmfill.join(trainer.state, trainer.apply, group.config("new")) as worker:
        commit_until_used(worker, np.ones(4))
        engine = worker._engine
        # The group is not heard meanwhile, so no news can be what starts the next try.
        news = [[events.Behind("it is too far behind", engine.life.run, ())]]
        with monkeypatch.context() as patch:
            patch.setattr(engine.sidecar, "receive", lambda _: news.pop() if news else [])
            patch.setattr(engine._fetching, "_pull", refuse)
            yield worker, trainer, tries, patch.undo
    group.assert_agrees(trainer)


def test_poll_returns_although_no_member_can_be_pulled_from(refused, tmp_path):
    """It returns with the old state whole, and a worker that only polls is still repaired."""
    worker, trainer, tries, heal = refused
    step, weights = worker.step, trainer.state["weights"].copy()
    assert not worker.poll().reloaded and len(tries) == 1
    while len(tries) < 3:
        time.sleep(0.05)
        assert worker.poll() is None
        assert worker.step == step and (trainer.state["weights"] == weights).all()
    assert swarmfill.restore(Trainer().state, worker.save(tmp_path / "step.safetensors")) == step
    heal()
    while not ((result := worker.poll()) and result.reloaded):
        time.sleep(0.02)
    commit_until_used(worker, np.ones(4))


def test_news_does_not_keep_a_poll_trying(refused):
    worker, _, tries, heal = refused
    sidecar = worker._engine.sidecar
    receive, stall = sidecar.receive, events.Stalled("a voter is silent")
    sidecar.receive = lambda timeout_s: receive(timeout_s) or [stall]
    for count in range(1, 4):
        worker.poll()
        assert len(tries) == count
    heal()
    commit_until_used(worker, np.ones(4))


def test_a_commit_finishes_the_repair_that_a_poll_began_and_drops_its_gradient(refused):
    worker, _, _, heal = refused
    worker.poll()
    heal()
    result = worker.commit(np.full(4, 1e9))
    assert result.reloaded and not result.used
    commit_until_used(worker, np.ones(4))


def test_a_worker_with_no_room_for_a_repairs_copy_keeps_its_state_until_there_is(
    group,  # noqa: F811
    monkeypatch,
    tmp_path,
    caplog,
):
    group.start("ab")
    trainer = Trainer()
    with swarmfill.join(trainer.state, trainer.apply, group.config("new")) as worker:
        commit_until_used(worker, np.ones(4))
        sidecar, step, weights = (
            worker._engine.sidecar,
            worker.step,
            trainer.state["weights"].copy(),
        )
        news = [[events.Behind("it is too far behind", worker._engine.life.run, ())]]
        with monkeypatch.context() as patch:
            patch.setattr(headroom, "free_memory_bytes", lambda: 0)
            patch.setattr(headroom, "is_in_memory", lambda _: True)
            receive = sidecar.receive
            patch.setattr(
                sidecar, "receive", lambda wait_s: news.pop() if news else receive(wait_s)
            )
            while "no room for a copy" not in caplog.text:
                worker.poll()
        assert swarmfill.restore(saved := Trainer().state, worker.save(tmp_path / "file")) == step
        assert (saved["weights"] == weights).all()
        assert worker.commit(np.ones(4)).reloaded
        commit_until_used(worker, np.ones(4))
    group.assert_agrees(trainer)
