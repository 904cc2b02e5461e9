"""A callback's state that lacks steps never reaches a checkpoint unmarked."""

import contextlib
import dataclasses
from pathlib import Path

import pytest
import torch

from swarmfill.torch.integrations.padding import PaddedWorker
from tests.torch.integrations.pairs import hear, hooks, tell
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Loop, Steps, callbacks, fit
from tests.torch.integrations.tools import DATA, loader_of, trainer_of, transformers

pytestmark = pytest.mark.filterwarnings("ignore")


class Large(Steps):
    def state_dict(self):
        return {"count": self.count, "average": torch.zeros(1000)}


def counting(group, samples, kind=Steps):
    loop, steps = Loop(group, [torch.ones(2)] * samples), kind()
    loop.accelerator.register_for_checkpointing(steps)
    return loop, steps


def outcome(group, steps):
    """By how much the count is short, and whether a checkpoint would say so."""
    return group.step - steps.count, group.save()._counts().stale


@pytest.mark.parametrize("padded", [True, False], ids=["padded", "no padding loads"])
def test_a_member_that_never_has_a_batch_counts_each_step_or_is_marked(
    together, monkeypatch, padded
):
    def work(group, _):
        loop, steps = counting(own := group(), 2)
        loop.run(lambda loop, batch: (loop.usual(batch), steps.step(0)), epochs=1)
        return outcome(own, steps)

    if not padded:
        monkeypatch.setattr(PaddedWorker, "padding", lambda _: None)
    assert sorted(together(work)) == [(0, False), (0, False) if padded else (1, True)]


@pytest.mark.parametrize("kind", [Steps, Large])
def test_a_survivor_that_lacks_a_step_stays_marked_and_so_does_its_joiner(together, kind):
    """An epoch has 10 steps. The second worker is away from step 6 until the founder leaves."""

    def train(group, each):
        loop, steps = counting(group, 40, kind)
        for _ in loop.accelerator.epochs(steps=1_000_000):
            for batch in loop.loader:
                each(False)
                loop.usual(batch)
                steps.count += 1
                if each(True):
                    with contextlib.closing(group):
                        return outcome(group, steps)
        return None

    def survive(own):
        def commit_late(*arguments):
            del own.worker.commit
            own.worker.commit(*arguments)
            own.replica.telling_hooked = None
            while own.step < 16:
                own.replica.sit_out(own.worker.core)

        def each(stepped):
            if own.step == 5 and not stepped:
                own.worker.commit = commit_late
            elif own.step >= 26 and not Path("address").exists():
                Path("address").write_text(own.worker.address)
                tell("alone")
                hear("back")
            return stepped and Path("0 done.event").exists()

        return train(own, each)

    def work(group, index):
        if index:
            return survive(group())
        train(own := group(), lambda stepped: stepped and own.step >= 16)
        hear("alone")
        again = group()
        again.founds = False
        again.config = dataclasses.replace(again.config, neighbors=[Path("address").read_text()])
        turns = []

        def three_turns(stepped):
            tell("back")
            turns.append(stepped)
            return sum(turns) == 3

        return train(again, three_turns)

    assert [(short > 0, is_marked) for short, is_marked in together(work)] == [(True, True)] * 2


@pytest.mark.parametrize("tool", ["trainer", "accelerate", "lightning"])
def test_the_usual_callbacks_do_not_make_the_group_wait_for_a_hung_trainer(together, tool):
    def work(group, index):
        def hang(*_):
            if index and own.step == 3:
                hear("went on")
            elif not index and own.step >= 6:
                tell("went on")

        class Progress(callbacks.TQDMProgressBar):
            on_train_batch_start = hang

        own = group()
        if tool == "trainer":
            options = {"eval_strategy": "steps", "eval_steps": 4, "save_strategy": "no"}
            options |= {"metric_for_best_model": "loss", "max_steps": 12}
            trainer = trainer_of(own, dataset=DATA * 12, **options)
            stopping = transformers.EarlyStoppingCallback(9)
            for each in (stopping, transformers.ProgressCallback(), hooks(on_step_begin=hang)):
                trainer.add_callback(each)
            trainer.train()
        elif tool == "lightning":
            usual = [callbacks.EarlyStopping("loss", patience=9), callbacks.Timer(), Progress()]
            options = {"max_steps": 12, "val_check_interval": 8, "enable_progress_bar": True}
            options["enable_checkpointing"] = True
            fit(own, loader=loader_of(DATA * 12), callback=lambda: usual, **options)
        else:
            loop = Loop(own, [torch.ones(2)] * 200)
            loop.accelerator.register_for_checkpointing(loop.scheduler)
            for _ in loop.accelerator.epochs(steps=12):
                for batch in loop.loader:
                    hang()
                    loop.usual(batch)
        return own.step, own.save()._counts().stale

    assert together(work) == [(12, False)] * 2
