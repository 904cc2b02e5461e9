"""Two workers of a tool, in processes that wait for each other's events."""

import copy
import functools
import json
import os
import random
import re
import signal
import time
from pathlib import Path

import numpy as np
import pytest
import torch

from swarmfill import ConfigError
from swarmfill.torch.state.sentinel import Sentinel
from swarmfill.updates.results import Update
from tests.torch.integrations.pairs import hear, hooks, tell
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import (
    Averaged,
    Judged,
    Loop,
    clips_by_value,
    fit,
    gated,
    numbering,
)
from tests.torch.integrations.tools import (
    DATA,
    Group,
    Trainer,
    alone,  # noqa: F401
    assert_same,
    job,
    lightning,
    loader_of,
    trainer_of,
    transformers,
)

pytestmark = pytest.mark.filterwarnings("ignore")


def test_one_worker_writes_a_checkpoint_that_is_asked_for_after_an_evaluation(together):
    def work(group, index):
        options = {"eval_strategy": "steps", "eval_steps": 2, "save_strategy": "no"}
        trainer, saved = trainer_of(group(), max_steps=6, **options), []
        trainer.add_callback(
            hooks(
                on_evaluate=lambda _, control: setattr(control, "should_save", True),
                on_save=lambda step, _: saved.append(step),
            )
        )
        trainer.train()
        return saved

    first, second = together(work)
    assert not {*first} & {*second}
    assert 6 in first + second


@pytest.mark.parametrize("hook", ["on_log", "on_evaluate"])
def test_a_callback_sees_that_a_checkpoint_is_due_and_may_call_it_off(together, hook):
    def decide(step, control):
        control.should_save &= step == 2

    def work(group, _):
        options = {"eval_strategy": "steps", "eval_steps": 2, "logging_steps": 2, "save_steps": 2}
        trainer = trainer_of(group(), max_steps=6, save_total_limit=1, **options)
        trainer.add_callback(hooks(**{hook: decide}))
        trainer.train()

    together(work)
    assert not {"checkpoint-4", "checkpoint-6"} & {*os.listdir("out")}


def test_a_checkpoint_that_was_called_off_is_not_made_up_when_its_writer_goes(alone):  # noqa: F811
    def decide(step, control):
        control.should_save &= step == 2

    def depart(step, _):
        if step == 4:
            trainer._due = trainer._due._replace(writer="another")
        trainer._orphaned |= step == 5

    options = {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 2, "save_total_limit": 1}
    trainer = trainer_of(alone(), max_steps=6, **options)
    trainer.add_callback(hooks(on_evaluate=decide, on_step_end=depart))
    trainer.train()
    assert os.listdir("out") == ["checkpoint-2"]


@pytest.mark.parametrize("wanted", [False, True])
@pytest.mark.parametrize(("hook", "due"), [("on_step_end", 3), ("on_evaluate", 2), ("on_log", 2)])
def test_a_worker_asks_its_own_callbacks_before_it_stands_in(alone, monkeypatch, hook, due, wanted):  # noqa: F811
    """At step 3 it hears of a checkpoint that another is to write, and that worker then leaves."""

    def follow(step, control):
        if step == 3:
            trainer._due = trainer.group.stamp._replace(step=due, writer="another")
            control.should_save = due == step
        trainer._orphaned |= step == 4

    def decide(step, control):
        control.should_save &= wanted or step != 3

    monkeypatch.setattr(Group, "leads", property(lambda group: group.step != 3))
    options = {"eval_strategy": "steps", "eval_steps": 3, "logging_steps": 3, "save_steps": 99}
    trainer = trainer_of(alone(), max_steps=5, **options)
    trainer.add_callback(hooks(on_step_end=follow))
    trainer.add_callback(hooks(**{hook: decide}))
    trainer.train()
    assert sorted(os.listdir("out")) == [*["checkpoint-4"] * wanted, "checkpoint-5"]


@pytest.mark.parametrize(
    ("chosen", "limit", "kept"), [((2,), 1, (2, 7)), ((2, 8), 2, (2, 8)), ((2, 8), 1, (8,))]
)
def test_a_made_up_checkpoint_does_not_count_for_the_limit(alone, chosen, limit, kept):  # noqa: F811
    """No hook runs before it, so a callback cannot call it off. It must cost no chosen one."""

    def decide(step, control):
        control.should_save &= step in chosen

    def lose_the_last_writer(step, _):
        if step in (5, 7):
            trainer._due = trainer.group.stamp._replace(step=step - 1, writer="another")
            trainer._orphaned = True

    options = {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 2}
    trainer = trainer_of(alone(), max_steps=8, save_total_limit=limit, **options)
    trainer.add_callback(hooks(on_evaluate=decide, on_step_end=lose_the_last_writer))
    trainer.train()
    assert sorted(os.listdir("out")) == [f"checkpoint-{step}" for step in kept]


def saves_of_a_subclass_that_renames(group, index):
    trainer = trainer_of(group(), max_steps=4, save_steps=4)

    class Renaming(type(trainer)):
        def _save_checkpoint(self, model, trial):
            super()._save_checkpoint(model, trial)
            os.rename("out/checkpoint-4", f"out/by{index}")

    trainer.__class__, saved = Renaming, []
    trainer.add_callback(hooks(on_save=lambda step, _: saved.append(step)))
    trainer.train()
    return saved


def test_a_checkpoint_that_a_subclass_renames_is_announced(alone):  # noqa: F811
    assert saves_of_a_subclass_that_renames(alone, 0) == [4]


def test_a_last_checkpoint_that_a_subclass_renames_is_written_once(together):
    assert sorted(together(saves_of_a_subclass_that_renames)) == [[], [4]]


def test_a_checkpoint_that_a_subclass_writes_by_itself_is_announced_once(together):
    def write(self, model, trial):
        Path(self.args.output_dir, f"checkpoint-{self.state.global_step}").mkdir()

    def work(group, _):
        trainer, saved = trainer_of(group(), max_steps=4, save_steps=4), []
        trainer.__class__ = type("Own", (type(trainer),), {"_save_checkpoint": write})
        trainer.add_callback(hooks(on_save=lambda step, _: saved.append(step)))
        trainer.train()
        return saved

    assert sorted(together(work)) == [[], [4]]


@pytest.fixture(params=[False, True], ids=["draft", "in place"])
def either_way(request, monkeypatch):
    """A test's own patch of a saving method would always have the checkpoint written in place."""
    monkeypatch.setattr(Trainer, "_shows_folder", lambda _: request.param)


@pytest.mark.usefixtures("either_way")
@pytest.mark.parametrize("where", ["before it writes", "while it writes"])
def test_a_writer_that_is_held_up_does_not_cost_the_last_checkpoint(together, where):
    def work(group, index):
        trainer = trainer_of(own := group(), max_steps=5, save_steps=3, save_total_limit=1)
        write = trainer._save_optimizer_and_scheduler

        def hold_up(*_):
            if own.step == 3 and own.leads:
                hear(f"{1 - index} done")
                time.sleep(1.1)  # `Trainer` goes by the files' times once they differ by 1 s.

        if where == "before it writes":
            trainer.add_callback(hooks(on_step_end=hold_up))
        else:
            trainer._save_optimizer_and_scheduler = lambda folder: (hold_up(), write(folder))
        trainer.train()
        return trainer.model.state_dict()

    weights, _ = together(work)
    assert os.listdir("out") == ["checkpoint-5"]
    saved = job.LlamaForCausalLM.from_pretrained("out/checkpoint-5")
    torch.testing.assert_close(saved.state_dict(), weights, rtol=0, atol=0)


@pytest.mark.usefixtures("either_way")
def test_another_worker_writes_the_last_checkpoint_if_its_writer_dies(together, monkeypatch):
    monkeypatch.setattr("swarmfill.torch.integrations.folders.SILENCE_S", 1.0)

    def work(group, index):
        trainer = trainer_of(group(), max_steps=2)
        write = trainer._save_optimizer_and_scheduler

        def die_once(folder):
            if not Path("died.event").exists():
                tell("died")
                os.kill(os.getpid(), signal.SIGKILL)
            write(folder)

        trainer._save_optimizer_and_scheduler = die_once
        return trainer.train().global_step

    assert set(together(work)) == {None, 2}
    left = sorted(re.sub(r"(@\w+)-.*", r"\1", each) for each in os.listdir("out"))
    beside = [f".swarmfill-checkpoint-2@{kind}" for kind in ("spare", "writer")]
    assert left in (["checkpoint-2"], [*beside, "checkpoint-2"])
    assert Path("out/checkpoint-2/optimizer.pt").exists()


def test_another_worker_writes_a_checkpoint_whose_writer_has_left(together):
    def work(group, index):
        trainer = trainer_of(own := group(), max_steps=10_000, save_steps=1000)

        def step_end(step, control):
            trainer.state.save_steps = 3 if step < 3 else 1000
            if step >= 3 and own.leads and not Path("left.event").exists():
                tell("left")
                own.close()
                os.kill(os.getpid(), signal.SIGKILL)
            control.should_training_stop = step >= 40 or any(Path("out").glob("checkpoint-*"))

        trainer.add_callback(hooks(on_train_begin=step_end, on_step_end=step_end))
        trainer.train()
        return os.listdir("out")

    (written,) = filter(None, together(work))
    assert len(written) == 1


def test_a_joiner_knows_the_best_checkpoint_and_stops_with_the_others(together):
    def work(group, index):
        options = {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 2, "max_steps": 40}
        options |= {"metric_for_best_model": "loss", "greater_is_better": True}
        trainer = trainer_of(group(), save_total_limit=1, dataset=job.dataset[-4:], **options)
        trainer.add_callback(transformers.EarlyStoppingCallback(4))
        if index:
            hear("under way")
            trainer.add_callback(hooks(on_train_begin=lambda *_: tell("joined")))
        else:
            wait = lambda step, _: step == 5 and (tell("under way"), hear("joined"))  # noqa: E731
            trainer.add_callback(hooks(on_step_begin=wait))
        return trainer.train().global_step, trainer.state.best_global_step

    assert together(work, size=1) == [(10, 2), (10, 2)]
    assert sorted(os.listdir("out")) == ["checkpoint-10", "checkpoint-2"]
    state = json.loads(Path("out/checkpoint-10/trainer_state.json").read_text())
    assert state["best_model_checkpoint"] == "out/checkpoint-2"


@pytest.mark.parametrize("patience", [1, 2])
def test_a_joiners_opening_evaluation_does_not_count_for_early_stopping(together, patience):
    def work(group, index):
        options = {"eval_strategy": "steps", "eval_steps": 4, "eval_on_start": True}
        options |= {"metric_for_best_model": "passed", "save_strategy": "no"}
        trainer, counts = trainer_of(group(), max_steps=24, **options), set()
        trainer.compute_metrics = lambda _: {"passed": trainer.state.global_step // 4}
        trainer.add_callback(stopper := transformers.EarlyStoppingCallback(patience))

        def begin(step, _):
            counts.add(stopper.early_stopping_patience_counter)
            if index:
                tell("joined")
            elif step == 5:
                tell("under way")
                hear("joined")

        trainer.add_callback(hooks(on_step_begin=begin, on_train_end=begin))
        if index:
            hear("under way")
        return trainer.train().global_step, counts

    assert together(work, size=1) == [(24, {0})] * 2


@pytest.mark.parametrize("tool", ["transformers", "lightning"])
def test_all_stop_early_with_one_model_though_their_evaluations_differ(together, tool):
    class Biased(Judged):
        def validation_step(self, batch):
            self.log("loss", -float(self.global_step * self.trainer.strategy.group.founds))

    def work(group, index):
        if tool == "lightning":
            stopper = lightning.pytorch.callbacks.EarlyStopping("loss", patience=1)
            module = fit(group(), Biased, callback=lambda: stopper, max_epochs=200)
            return module.trainer.global_step, module.state_dict()
        options = {"eval_strategy": "steps", "eval_steps": 2, "metric_for_best_model": "loss"}
        trainer = trainer_of(group(), max_steps=600, save_strategy="no", **options)
        trainer.add_callback(transformers.EarlyStoppingCallback(1, 9.0 if index else -9.0))
        if not index:
            trainer.callback_handler.callbacks[-1].early_stopping_patience = 1000
        return trainer.train().global_step, trainer.model.state_dict()

    torch.testing.assert_close(*together(work), rtol=0, atol=0)


def test_a_second_stage_does_not_join_the_end_of_the_first(together):
    def linger(*_):
        hear("second stage")
        time.sleep(2)  # The test passes without it, but would then pass without the fix too.

    def work(group, index):
        first = trainer_of(group(), max_steps=2, save_strategy="no")
        first.add_callback(hooks(on_epoch_end=linger) if not index else hooks())
        first.train()
        second = trainer_of(group(), max_steps=2, save_strategy="no", dataset=job.dataset[24:48])
        tell("second stage")
        second.train()
        return second.model.state_dict()

    torch.testing.assert_close(*together(work), rtol=0, atol=0)


def test_workers_with_one_seed_draw_their_own_noise_and_agree_between_epochs(together):
    def draw():
        return [random.random(), float(np.random.rand()), torch.rand(1).item()]

    def work(group, index):
        loop, noise, between = Loop(group()), [], []
        for _ in loop.accelerator.epochs(2):
            between += draw()
            for batch in loop.loader:
                noise += draw()
                loop.usual(batch)
        return noise, between[:3], draw(), len(between)

    (first, *ours), (second, *theirs) = together(work)
    assert first and second and len({*first, *second}) == len(first + second)
    assert ours[0] == theirs[0]
    assert ours == theirs or ours[-1] != theirs[-1]  # A late worker may pass a whole epoch.


def test_lightnings_hooks_after_a_step_draw_from_the_programs_generators(together):
    class Drawing(Judged):
        def on_train_batch_end(self, *_):
            self.seen.append(random.random())

    def work(group, index):
        random.seed(0)
        seen = fit(
            group(), Drawing, accumulate_grad_batches=1, max_epochs=1, limit_val_batches=0
        ).seen
        return next(each for each in seen if isinstance(each, float))

    assert together(work) == [random.Random(0).random()] * 2


def test_a_group_that_clips_by_value_is_refused_before_its_first_step(together):
    def work(group, index):
        def turn(loop, batch):
            tell(f"{index} began")
            hear(f"{1 - index} began")
            clips_by_value(loop, batch)

        loop = Loop(group())
        with pytest.raises(ConfigError, match="clip_grad_value_"):
            loop.run(turn)
        loop.accelerator.save_state(f"saved-{index}")
        return loop.group.step

    assert together(work) == [0, 0]


@pytest.mark.parametrize("automatic", [False, True])
def test_one_worker_writes_a_state_that_all_save(together, automatic):
    def work(group, index):
        loop, wrote = Loop(group(), **numbering(None) if automatic else {}), []
        loop.accelerator.register_save_state_pre_hook(lambda *_: wrote.append(index))
        loop.run(epochs=1)
        loop.accelerator.save_state("saved")
        (other := Loop(None, **numbering(None))).accelerator.register_for_checkpointing(
            loop.accelerator._progress
        )
        other.accelerator.load_state(None if automatic else "saved")
        assert_same(other.models, loop.models)
        return wrote

    first, second = together(work)
    assert len(first + second) == 1


def test_the_leader_is_a_worker_that_had_a_batch():
    from swarmfill import Sampler
    from swarmfill.torch.integrations import planned

    notes = {0: planned._IDLE, 1: Sampler.put_back(faulty=True)}
    update = Update(1, ("a", "b", "c", "d"), 4.0, b"", ranks=(0, 1, 2, 3), size=4, notes=notes)
    assert planned._leader_of(update) == "c"


def test_lightning_validates_the_end_of_an_epoch_that_is_shorter_than_planned(together):
    def work(group, index):
        options = {"max_epochs": 2, "accumulate_grad_batches": 1, "val_check_interval": 0.5}
        module = fit(group(), loader=loader_of(DATA[:22]), **options)
        seen = [each for each in module.seen if isinstance(each, tuple)]
        return module.trainer.global_step, max(e[2] for e in seen if e[0] == "validate")

    (end, first), (_, second) = together(work)
    assert max(first, second) == end


@pytest.mark.parametrize("first", [0, 2])
@pytest.mark.parametrize("hook", ["on_train_batch_end", "on_train_epoch_end"])
def test_an_average_whose_hook_leaves_out_an_update_is_refused(together, hook, first):
    kind = Averaged if "epoch" in hook else lightning.pytorch.callbacks.EMAWeightAveraging

    def work(group, _):
        if not first:
            return fit(group(), callback=gated(kind, hook, first)).state_dict()
        with pytest.raises(ConfigError, match=f"{hook} of Late.*should_update"):
            fit(group(), callback=gated(kind, hook, first))
        return {}

    torch.testing.assert_close(*together(work), rtol=0, atol=0)


def test_a_hook_sees_that_the_group_has_updated_its_average(together):
    class Noting(lightning.pytorch.callbacks.EMAWeightAveraging):
        def on_train_batch_end(self, trainer, module, *rest):
            super().on_train_batch_end(trainer, module, *rest)
            assert self._latest_update_step == trainer.global_step

    assert together(lambda group, _: fit(group(), callback=Noting).global_step) == [9, 9]


def test_workers_that_stop_early_within_an_epoch_end_with_one_average(together):
    def both():
        return [Averaged(), lightning.pytorch.callbacks.EarlyStopping("loss", 9.0, 1)]

    def work(group, _):
        module = fit(group(), callback=both, val_check_interval=2, check_val_every_n_epoch=None)
        assert (module.global_step, module.trainer.callbacks[0]._average_model.n_averaged) == (2, 1)
        return module.state_dict()

    torch.testing.assert_close(*together(work), rtol=0, atol=0)


@pytest.mark.parametrize("stops", [False, True], ids=["average", "early stopping"])
def test_a_joiner_ends_with_the_same_model_under_lightnings_callbacks(together, stops):
    class Waiting(Judged):
        def on_train_batch_start(self, batch, index):
            if not self.trainer.strategy.group.founds:
                tell("joined")
            elif self.global_step == 14:
                tell("under way")
                hear("joined")

    def callback():
        kinds = lightning.pytorch.callbacks
        return kinds.EarlyStopping("loss", 9.0) if stops else kinds.EMAWeightAveraging(decay=0.9)

    def work(group, index):
        if index:
            hear("under way")
        return fit(group(), Waiting, callback=callback, max_epochs=6).state_dict()

    torch.testing.assert_close(*together(work, size=1), rtol=0, atol=0)


def test_a_worker_that_joins_while_an_average_is_validated_gets_the_trained_weights(
    together, monkeypatch
):
    monkeypatch.setattr(Sentinel, "swapped", lambda _: False)  # As on a GPU.

    class Waiting(Judged):
        def validation_step(self, batch):
            if self.trainer.strategy.group.founds and self.global_step == 6:
                tell("validating")
                hear("joining")
                time.sleep(4)  # Time enough for a join, if it were served.

        def on_train_batch_start(self, batch, index):
            if self.global_step == 6 and not hasattr(self, "first"):
                self.first = copy.deepcopy(self.state_dict())
                tell(f"{self.trainer.strategy.group.founds} trains")
                hear("False trains")

    def work(group, index):
        if index:
            hear("validating")
            tell("joining")
        callback = functools.partial(lightning.pytorch.callbacks.EMAWeightAveraging, decay=0.9)
        return fit(group(), Waiting, callback=callback, num_sanity_val_steps=0).first

    torch.testing.assert_close(*together(work, size=1), rtol=0, atol=0)


def test_no_sample_is_read_before_the_loop_has_begun_its_epoch(together):
    """Each epoch has its own samples, in three batches for two workers."""

    def work(group, _):
        loop, seen = Loop(group(), shard := [torch.zeros(2)] * 6), []
        for epoch in loop.accelerator.epochs(3):
            shard[:] = [torch.full([2], 6.0 * epoch + at) for at in range(6)]
            for batch in loop.loader:
                seen += batch[:, 0].tolist()
                loop.usual(batch / 100)
        return seen

    assert set().union(*together(work)) == set(range(18))


def test_a_pair_goes_on_into_the_next_epoch_while_one_trainer_hangs(together):
    def work(group, index):
        def turn(loop, batch):
            if index and own.step:
                hear("went on")
            elif own.replica.loop_epoch:
                tell("went on")
            loop.usual(batch)

        Loop(own := group(), [torch.ones(2)] * 40).run(turn)
        return own.replica.steps_left()

    assert together(work)[0] == 0


@pytest.mark.parametrize("length", [201, 203])
def test_an_unreadable_sample_has_its_last_try_within_its_epoch(together, length):
    class Data(list):
        def __getitem__(self, at):
            return torch.ones(2) * (1 // (at != 4))

    def work(group, _):
        loop, epochs = Loop(own := group(), Data(range(length)), {"drop_last": True}), []
        for epoch in loop.accelerator.epochs(2):
            epochs.append(epoch)
            for batch in loop.loader:
                loop.usual(batch)
        return epochs, own.replica.sampler.skipped

    assert together(work) == [([0, 1], 2)] * 2
