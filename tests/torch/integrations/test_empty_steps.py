"""A step in which nobody has a batch is not one of the program's steps."""

import os
import signal
from pathlib import Path

import pytest
import torch

from swarmfill.data import quarantine
from swarmfill.group import events
from swarmfill.torch.integrations import planned
from tests.torch.integrations.pairs import hear, hooks, tell
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Counting, Large, Loop, Steps, fit
from tests.torch.integrations.tools import DATA, lightning, loader_of, trainer_of
from tests.torch.integrations.tools import alone as alone

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("kind", [None, Steps, Large])
@pytest.mark.parametrize("dies", [False, True], ids=["wakes", "dies"])
def test_no_step_is_counted_while_a_stalled_worker_holds_the_last_batch(
    together, monkeypatch, dies, kind
):
    apply, trained = planned.PlannedReplica.apply, []

    def watch(replica, update):
        apply(replica, update)
        trained.append(update.weight >= 1)
        if trained.count(False) >= 3 and Path("stalled.event").exists():
            tell("waited")

    def work(group, _):
        loop, steps = Loop(own := group(), [torch.ones(2)] * 10), (kind or Steps)()
        loop.accelerator.register_for_checkpointing(*[steps] * bool(kind))

        def turn(loop, batch):
            has_last = own.replica.steps_left() == 1 and not own._is_padding
            if has_last and not Path("stalled.event").exists():
                tell("stalled")
                own.worker.core._engine.sidecar.tell(events.Patience(0.0))  # As if it were paused.
                hear("waited")
                if dies:
                    os.kill(os.getpid(), signal.SIGKILL)
            loop.usual(batch)
            steps.count += 1

        loop.run(turn, epochs=1)
        return own.step, sum(trained), steps.count if kind else own.step

    monkeypatch.setattr(planned.PlannedReplica, "apply", watch)
    results = list(filter(None, together(work)))
    assert Path("waited.event").exists() and results
    for step, with_a_batch, counted in results:
        assert step == with_a_batch == counted


def lose_batch(group, lost, steps=(2, 4)):
    """Once at each of those steps, the only worker's gradient is not used, as when it is late."""
    if group.step in steps and group.step not in lost:
        lost.append(group.step)
        group.worker._dealt_for = "an earlier step"


def test_a_trainer_trains_and_evaluates_as_if_no_step_had_been_empty(alone):
    def run(steps):
        options = {"eval_strategy": "steps", "eval_steps": 2, "save_strategy": "no"}
        trainer = trainer_of(group := alone(), dataset=DATA * 4, max_steps=6, **options)
        evaluated, lost = [], []
        trainer.add_callback(counting := Counting())
        trainer.add_callback(
            hooks(
                on_step_begin=lambda *_: lose_batch(group, lost, steps),
                on_evaluate=lambda step, _: evaluated.append(step),
            )
        )
        trainer.train()
        assert group.worker.core.step == 6 + len(steps)
        return trainer.state.global_step, group.replica.progress, evaluated, vars(counting)

    assert run((0, 2, 4)) == run(())


def test_lightning_trains_and_validates_as_if_no_step_had_been_empty(alone):
    def run(steps):
        class Batches(Steps, lightning.Callback):
            def on_train_batch_start(self, *_):
                lose_batch(group, lost, steps)

            def on_train_batch_end(self, *_):
                self.count += 1

            def on_validation_end(self, trainer, _):
                validated.append((trainer.global_step, self.count))

        group, validated, lost = alone(), [], []
        options = {"max_steps": 6, "accumulate_grad_batches": 1, "val_check_interval": 2}
        fit(group, loader=loader_of(DATA * 4), callback=Batches, **options)
        assert group.worker.core.step == 6 + len(steps)
        return group.step, group.replica.progress, validated

    assert run((0, 2, 4)) == run(())


def test_a_resume_after_empty_steps_takes_the_steps_that_are_left(alone, tmp_path):
    def run(steps, resume):
        loop, lost = Loop(group := alone(), [torch.ones(2)] * 40), []
        if resume:
            loop.accelerator.load_state(tmp_path / "saved")
        for _ in loop.accelerator.epochs(steps=steps):
            for batch in loop.loader:
                lose_batch(group, lost)
                loop.usual(batch)
        loop.accelerator.save_state(tmp_path / "saved")
        return group.step, group.replica.progress * 20

    assert [run(3, False), run(6, True)] == [(3, 3), (6, 6)]


def test_a_joiner_gets_a_large_state_although_it_first_asks_in_empty_steps(together, monkeypatch):
    monkeypatch.setattr(quarantine, "MAX_FAILURES", 1 << 30)  # A batch that is given up is a step.

    def work(group, index):
        if index:
            hear("under way")
        loop, steps = Loop(own := group(), [torch.ones(2)] * 200), Large()
        loop.accelerator.register_for_checkpointing(steps)
        for _ in loop.accelerator.epochs(steps=20):
            for batch in loop.loader:
                tell(f"{index} trains")
                loop.usual(batch)
                steps.count += 1
                asked = 0
                while not index and own.step == 5 and asked < 6:
                    tell("under way")
                    hear("1 trains")
                    own.replica.discard(own.worker.core)
                    asked += bool(own.replica._asked)
        return own.step, steps.count

    assert together(work, size=1) == [(20, 20)] * 2
