"""The state of a program's own callbacks and registered objects is the group's."""

import collections
import contextlib
import functools
import logging
import os
import time
from pathlib import Path

import pytest
import torch

from swarmfill import ConfigError, JoinRefused
from swarmfill.state import codec
from swarmfill.torch.integrations import attachments, lockstep
from swarmfill.torch.integrations.hooked import Hooked, Kept
from tests.torch.integrations.pairs import hear, hooks, tell
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Counting, Large, Loop, Steps, fit
from tests.torch.integrations.tools import (
    DATA,
    lightning,
    loader_of,
    trainer_of,
)
from tests.torch.integrations.tools import alone as alone

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def impatient(monkeypatch):
    """The group goes on without a worker that is held up, as it does without a paused one."""
    monkeypatch.setattr(lockstep, "PATIENCE_S", 0.0)


def meet(group):
    """The second worker joins at step 5. No epoch ends, so every step has a batch for both."""
    if not group.founds:
        tell("joined")
    elif group.step == 5:
        tell("under way")
        hear("joined")


def under_trainer(group, note):
    trainer = trainer_of(group, dataset=DATA * 12, max_steps=30, save_strategy="no")
    trainer.add_callback(counting := Counting())
    trainer.add_callback(
        hooks(
            on_step_begin=lambda *_: meet(group),
            on_step_end=lambda *_: (note(counting.begun), note(counting.ended)),
        )
    )
    trainer.train()


def under_accelerate(group, note, kind=Steps):
    loop, steps = Loop(group, list(torch.ones(200, 2))), kind()
    loop.accelerator.register_for_checkpointing(loop.scheduler, steps, *loop.models)
    for _ in loop.accelerator.epochs(steps=30):
        for batch in loop.loader:
            meet(group)
            loop.usual(batch)
            steps.count += 1
            note(steps.count)


def under_lightning(group, note):
    class Batches(Steps, lightning.Callback):
        def on_train_batch_start(self, *_):
            meet(group)

        def on_train_batch_end(self, trainer, *_):
            self.count += 1
            note(self.count, trainer.global_step)

    options = {"max_epochs": -1, "max_steps": 30, "accumulate_grad_batches": 1}
    fit(group, loader=loader_of(DATA * 12), callback=Batches, limit_val_batches=0, **options)


def shortfalls(together, under):
    """By how much each worker's count fell short of the group's steps, whenever it had trained."""

    def work(group, index):
        if index:
            hear("under way")
        own, found = group(), []
        under(own, lambda count, step=None: found.append((step or own.step) - count))
        return set(found)

    return together(work, size=1)


@pytest.mark.parametrize("under", [under_trainer, under_accelerate, under_lightning])
def test_a_joiner_has_the_state_of_a_programs_own_callback(together, under):
    assert shortfalls(together, under) == [{0}, {0}]


def test_a_joiner_has_a_large_state_of_a_registered_object(together):
    assert shortfalls(together, functools.partial(under_accelerate, kind=Large)) == [{0}, {0}]


def test_a_worker_that_sits_a_step_out_has_counted_it(together):
    def work(group, _):
        loop, steps = Loop(own := group(), list(torch.ones(5, 2))), Steps()
        loop.accelerator.register_for_checkpointing(steps)
        for _ in loop.accelerator.epochs(1):
            for batch in loop.loader:
                loop.usual(batch)
                steps.count += 1
        return own.step - steps.count

    assert together(work) == [0, 0]


@pytest.mark.parametrize("data", [200, 100], ids=["a resume", "a new stage"])
def test_all_workers_begin_with_the_state_that_the_founder_restored(together, alone, data):
    def run(group, data, resume, steps):
        loop, counted, counts = Loop(group, list(torch.ones(data, 2))), Steps(), []
        loop.accelerator.register_for_checkpointing(counted)
        if resume:
            loop.accelerator.load_state("saved")
        for _ in loop.accelerator.epochs(steps=steps):
            for batch in loop.loader:
                counts.append(counted.count)
                loop.usual(batch)
                counted.count += 1
        return loop, counts[0]

    run(alone(), 200, False, 3)[0].accelerator.save_state("saved")
    assert together(lambda group, index: run(group(), data, not index, 6)[1]) == [3, 3]


@pytest.mark.parametrize(("until", "due"), [(5, [8]), (4, [4, 8])], ids=["passed", "reached"])
@pytest.mark.parametrize(
    "tool",
    [
        "trainer",
        {"val_check_interval": 4},
        {"val_check_interval": 4, "check_val_every_n_epoch": None},
        {"val_check_interval": 8, "accumulate_grad_batches": 2},
        {"val_check_interval": 0.03},
    ],
    ids=["trainer", "lightning", "across epochs", "accumulating", "by the data"],
)
def test_a_joiner_does_not_make_up_an_evaluation_that_its_state_holds(alone, tool, until, due):
    def commit_late(*arguments):
        """Meanwhile another worker evaluates step 4, and tells its state."""
        del group.worker.commit
        group.worker.commit(*arguments)
        while group.step < until:
            group.replica.sit_out(group.worker.core)
        group.replica.state.notes["told"] = until - 1, "another", codec.encode({}), until, 0

    def join(*_):
        if group.step == 2:
            hooked, group.worker.commit = Hooked([Kept.of(Steps())]), commit_late
            group._lockstep = lockstep.Lockstep(hooked, group.replica, group.worker, False)

    class Validations(lightning.Callback):
        on_train_batch_start = join

        def on_validation_end(self, *_):
            evaluated.append(group.step)

    group, evaluated = alone(), []
    if tool == "trainer":
        options = {"eval_strategy": "steps", "eval_steps": 4, "save_strategy": "no"}
        trainer = trainer_of(group, dataset=DATA * 12, max_steps=8, **options)
        note = lambda step, _: evaluated.append(step)  # noqa: E731
        trainer.add_callback(hooks(on_step_begin=join, on_evaluate=note))
        trainer.train()
    else:
        options = {"max_steps": 8, "accumulate_grad_batches": 1, **tool}
        fit(
            group,
            loader=loader_of(DATA * 12),
            callback=Validations,
            num_sanity_val_steps=0,
            **options,
        )
    assert evaluated == due


def test_a_survivor_that_has_sat_steps_out_tells_its_state_to_joiners(together):
    """The second worker outcounts the founder, leaves, and comes back as a joiner."""

    def batches(group, best):
        loop = Loop(group, list(torch.ones(2000, 2)))
        loop.accelerator.register_for_checkpointing(best)
        for _ in loop.accelerator.epochs(steps=70):
            for batch in loop.loader:
                yield 0
                loop.usual(batch)
                yield 1

    def survive(group):
        for stepped in batches(group, best := Steps()):
            if not stepped:
                meet(group)
                if group.step >= 50:
                    tell("alone")
                    hear("back")
            while stepped and 8 <= group.step < 40:
                best.count = -1
                group.replica.sit_out(group.worker.core)
            if stepped and group.step >= 44:
                hear("left")
        return best.count

    def work(group, index):
        if not index:
            return survive(group())
        hear("under way")
        for stepped in (first := batches(own := group(), Steps())):
            tell("joined")
            if stepped and own.step >= 44:
                own.close()
                first.close()
        tell("left")
        hear("alone")
        for _ in batches(group(), best := Steps()):
            tell("back")
        return best.count

    assert together(work, size=1) == [-1, -1]


class Average:
    """Of a model's weights, kept by the loop. It also holds what the group's steps change."""

    def __init__(self, loop):
        self.loop, self.values = loop, torch.zeros(100_000, 2)

    def update(self):
        self.values.lerp_(self.loop.models[0].bias.detach(), 0.1)

    def state_dict(self):
        return {"values": self.values, "schedule": self.loop.scheduler.state_dict()}

    def load_state_dict(self, state):
        self.values.copy_(state["values"])
        self.loop.scheduler.load_state_dict(state["schedule"])


@pytest.mark.parametrize("resumed", [False, True], ids=["joins", "is there for a resume"])
def test_a_large_average_that_the_loop_keeps_is_the_same_on_a_joiner(together, alone, resumed):
    def run(group, steps, resume):
        loop, seen = Loop(group, list(torch.ones(200, 2))), {}
        loop.accelerator.register_for_checkpointing(average := Average(loop))
        if resume:
            loop.accelerator.load_state("saved")
        for _ in loop.accelerator.epochs(steps=steps):
            for batch in loop.loader:
                if not resumed:
                    meet(group)
                loop.usual(batch)
                average.update()
                seen[group.step] = average.values[-1].tolist()
        return loop, seen

    def work(group, index):
        if index and not resumed:
            hear("under way")
        return run(group(), 30, resumed and not index)[1]

    if resumed:
        run(alone(), 3, False)[0].accelerator.save_state("saved")
    founder, joiner = together(work, size=1 + resumed)
    assert joiner[min(joiner)] == founder[min(joiner)]


@pytest.mark.parametrize("tool", ["trainer", "accelerate", "lightning"])
def test_hooks_run_for_a_step_with_no_batch_and_its_gradient_is_thrown_away(together, alone, tool):
    """Three batches for two workers, so one has none for the last step."""

    class Batches(Steps, lightning.Callback):
        def on_train_batch_end(self, *_):
            self.count += 1

    def run(group, counts):
        if tool == "trainer":
            trainer = trainer_of(group, dataset=DATA[:12], num_train_epochs=1, save_strategy="no")
            counting = Counting()
            trainer.add_callback(counting if counts else hooks())
            trainer.train()
            return counting.ended, trainer.model.state_dict()
        if tool == "lightning":
            steps, options = Batches(), {"accumulate_grad_batches": 1, "limit_val_batches": 0}
            callback = (lambda: steps) if counts else None
            module = fit(
                group, loader=loader_of(DATA[:6]), callback=callback, max_epochs=1, **options
            )
            return steps.count, module.state_dict()
        loop, steps = Loop(group, list(torch.arange(12.0).view(6, 2) / 10)), Steps()
        loop.accelerator.register_for_checkpointing(*[steps] * counts)
        loop.run(lambda loop, batch: (loop.usual(batch), steps.step(0)), epochs=1)
        return steps.count, loop.models.state_dict()

    def work(group, _):
        return run(group(), False), run(group(), True)

    (plain, ours), (other_plain, other) = together(work)
    assert sorted([plain[0], other_plain[0]]) == ([1, 2] if tool == "accelerate" else [0, 0])
    assert ours[0] == other[0] == 2
    torch.testing.assert_close(ours[1], plain[1])


@pytest.mark.usefixtures("impatient")
def test_a_late_worker_takes_the_count_and_keeps_what_only_it_has_noted(together):
    """The second worker notes a best metric at step 6, and is then slow to write it."""

    def work(group, index):
        loop, steps, best = Loop(own := group(), list(torch.ones(400, 2))), Steps(), Steps()
        loop.accelerator.register_for_checkpointing(steps, best)
        seen = []
        for _ in loop.accelerator.epochs(steps=30):
            for batch in loop.loader:
                loop.usual(batch)
                steps.count += 1
                seen.append((own.step, steps.count))
                if index and own.step == 6:
                    best.count = -1
                    hear("went on")
                    tell("back")
                elif not index and own.step == 10:
                    tell("went on")
                    hear("back")
        return best.count, seen

    (_, theirs), (best, ours) = together(work)
    assert best == -1 and len(ours) < 30
    assert all(step == count for step, count in theirs + ours)


class Noting(Steps):
    """A count beside a value that differs by worker, such as the last loss."""

    def state_dict(self):
        return {"count": self.count, "own": os.getpid()}


@pytest.mark.parametrize("kind", [Large, Noting])
@pytest.mark.usefixtures("impatient")
def test_a_late_worker_has_counted_every_step_in_any_state(together, kind):
    def work(group, index):
        loop, steps = Loop(own := group(), list(torch.ones(400, 2))), kind()
        loop.accelerator.register_for_checkpointing(steps)
        for _ in loop.accelerator.epochs(steps=30):
            for batch in loop.loader:
                loop.usual(batch)
                steps.count += 1
                if index and own.step == 6:
                    hear("went on")
                    tell("back")
                elif not index and own.step == 10:
                    tell("went on")
                    hear("back")
        return steps.count

    assert together(work) == [30, 30]


def hold_up(group, at, until):
    """The second worker's commit for the step `at` comes back only at the step `until`."""

    def commit_late(*arguments):
        del group.worker.commit
        group.worker.commit(*arguments)
        group.replica.telling_hooked = None
        while group.step < until:
            group.replica.sit_out(group.worker.core)

    if not group.founds and group.step == at - 1:
        group.worker.commit = commit_late


@pytest.mark.parametrize(("at", "until"), [(6, 13), (10, 11), (6, 24)])
def test_a_worker_that_is_late_over_an_epochs_end_keeps_what_it_notes_there(together, at, until):
    """An epoch has 10 steps."""

    def work(group, index):
        loop, steps, epochs, best = Loop(own := group(), [torch.ones(2)] * 40), *counts(3)
        loop.accelerator.register_for_checkpointing(steps, epochs, best)
        for epoch in loop.accelerator.epochs(3):
            for batch in loop.loader:
                hold_up(own, at, until)
                loop.usual(batch)
                steps.count += 1
            epochs.count += 1
            assert epochs.count == epoch + 1
            if index and not epoch:
                best.count = -1
        return own.step - steps.count, epochs.count, best.count

    assert together(work) == [(0, 3, 0), (0, 3, -1)]


def counts(number):
    return [Steps() for _ in range(number)]


@pytest.mark.parametrize("tool", ["trainer", "lightning", "across epochs", "by the data"])
@pytest.mark.parametrize(("every", "at", "until"), [(4, 4, 11), (4, 9, 13), (5, 8, 11)])
def test_a_worker_that_is_late_over_an_epochs_end_counts_each_evaluation_once(
    together,
    tool,
    every,
    at,
    until,
):
    """An epoch has 10 steps."""

    class Evaluations(Counting):
        def on_step_begin(self, *_, **__):
            hold_up(self.group, at, until)

        def on_step_end(self, *_, **__):
            pass

        def on_evaluate(self, *_, **__):
            self.ended += 1

        def state(self):
            return {"args": {}, "attributes": {"ended": self.ended}}

    class Validations(Steps, lightning.Callback):
        def on_train_batch_start(self, trainer, *_):
            hold_up(trainer.strategy.group, at, until)

        def on_validation_end(self, *_):
            self.count += 1

    def work(group, _):
        if tool == "trainer":
            options = {"eval_strategy": "steps", "eval_steps": every, "save_strategy": "no"}
            trainer = trainer_of(group(), dataset=(DATA * 4)[:80], max_steps=20, **options)
            trainer.add_callback(counted := Evaluations())
            counted.group = trainer.group
            trainer.train()
            return counted.ended
        options = {"max_epochs": 2, "accumulate_grad_batches": 1, "num_sanity_val_steps": 0}
        options["val_check_interval"] = every / 10 if tool == "by the data" else every
        options["check_val_every_n_epoch"] = None if tool == "across epochs" else 1
        counted = Validations()
        fit(group(), loader=loader_of((DATA * 2)[:40]), callback=lambda: counted, **options)
        return counted.count

    founder, late = together(work)
    assert late == founder >= 4


@pytest.mark.parametrize("piece_bytes", [63, 1000])
def test_a_joiner_has_a_state_that_is_too_large_for_a_description(
    together, monkeypatch, piece_bytes
):
    monkeypatch.setattr(attachments, "PIECE_BYTES", piece_bytes)
    assert shortfalls(together, functools.partial(under_accelerate, kind=Large)) == [{0}, {0}]


def test_the_group_waits_for_a_slow_worker_whose_hooks_have_a_state(together):
    def work(group, index):
        loop, seen = Loop(own := group(), list(torch.ones(48, 2))), []
        loop.accelerator.register_for_checkpointing(Steps())

        def turn(loop, batch):
            loop.usual(batch)
            seen.append(own.step)
            time.sleep(4.0 * (index and own.step == 6))  # The usual deadline is 2.4 s.

        loop.run(turn, epochs=1)
        return seen

    assert together(work) == [list(range(1, 13))] * 2


def test_what_a_commit_changes_stays_each_workers_and_the_rest_is_shared():
    ours, theirs = {"steps": 1, "seconds": 0.0}, {"steps": 0, "seconds": 9.0}
    hooked, other = (Hooked([Kept(each, each.copy, each.update)]) for each in (ours, theirs))
    before = hooked.read()
    ours["seconds"] += 1
    hooked.note_commit(before)
    assert not other.load(hooked.read(), {})
    assert theirs == {"steps": 1, "seconds": 9.0}


def test_a_late_worker_keeps_the_entries_that_the_missed_hooks_left_alone():
    theirs, ours = {"steps": 3, "best": 9.0}, {"steps": 3, "best": 0.5, "path": "best.pt"}
    teller, late = (Hooked([Kept(each, each.copy, each.update)]) for each in (theirs, ours))
    base = teller.read()
    theirs["steps"] = 5
    late.load(teller.read(), base)
    assert ours == {"steps": 5, "best": 0.5, "path": "best.pt"}


class Unusual(Steps):
    """Its count is in a deque, beside a value that cannot be sent."""

    size, folder = 0, staticmethod(lambda: Path("out"))

    def state_dict(self):
        recent = collections.deque([self.count], 3)
        return {"recent": recent, "folder": self.folder(), "average": torch.zeros(self.size)}

    def load_state_dict(self, state):
        assert (state["recent"].maxlen, state["folder"]) == (3, self.folder())
        self.count = state["recent"][0]


@pytest.mark.parametrize("size", [0, 1000])
def test_a_joiner_has_a_state_with_a_deque_and_a_path(together, monkeypatch, size):
    monkeypatch.setattr(Unusual, "size", size)
    assert shortfalls(together, functools.partial(under_accelerate, kind=Unusual)) == [{0}, {0}]


def test_a_joiner_has_a_large_state_that_holds_the_model_and_its_optimizer(together):
    class Wrapper(Large):
        def state_dict(self):
            return [super().state_dict(), *(each.state_dict() for each in self.held)]

        def load_state_dict(self, states):
            for each, state in zip([super(), *self.held], states, strict=True):
                each.load_state_dict(state)

    def under(group, note):
        loop, steps = Loop(group, list(torch.ones(200, 2))), Wrapper()
        steps.held = loop.models, loop.first
        loop.accelerator.register_for_checkpointing(steps)
        for _ in loop.accelerator.epochs(steps=30):
            for batch in loop.loader:
                meet(group)
                loop.usual(batch)
                steps.count += 1
                note(steps.count + group.worker.statistics().reloads)

    assert shortfalls(together, under) == [{0}, {0}]


def test_every_worker_tells_once_the_first_have_fallen_silent(together, monkeypatch):
    def work(group, index):
        if index:
            hear("under way")
        own, found = group(), []
        under_accelerate(own, lambda count: found.append((own.step - count, own._lockstep.stale)))
        return found

    monkeypatch.setattr(lockstep, "_TELLERS", 0)
    _, joiner = together(work, size=1)
    assert joiner[0] in ((0, False), (1, True)) and set(joiner[1:]) == {(0, False)}


def cut_off(monkeypatch):
    """No worker can be dialled for its large states."""

    def fetch(_, address):
        raise JoinRefused(f"{address} did not answer")

    monkeypatch.setattr(attachments, "fetch", fetch)


@pytest.mark.parametrize("allowed", [False, True])
@pytest.mark.parametrize(("kind", "why"), [(Large, "did not answer"), (Unusual, "a PosixPath")])
def test_a_joiner_that_cannot_get_a_state_is_refused_by_name(
    together, monkeypatch, kind, why, allowed
):
    def work(group, index):
        if index:
            hear("under way")
        own, counts = group(), []
        own._allow_stale = allowed
        try:
            under_accelerate(own, counts.append, kind)
        except JoinRefused as refusal:
            tell("joined")
            assert not counts
            return str(refusal)
        return own.save()._counts().stale

    cut_off(monkeypatch)
    monkeypatch.setattr(Unusual, "folder", staticmethod(lambda: Path(str(os.getpid()))))
    founder, joiner = together(work, size=1)
    assert founder is False
    assert joiner is True if allowed else f"state of {kind.__name__}" in joiner and why in joiner


@pytest.mark.usefixtures("impatient")
@pytest.mark.parametrize("kind", [Steps, Large])
def test_a_worker_that_is_late_over_the_runs_end_saves_no_short_state_unmarked(
    together, alone, kind
):
    """A small state is in the group's last step. A large one has gone with the other worker."""

    def make(group):
        loop, steps = Loop(group, list(torch.ones(400, 2))), kind()
        loop.accelerator.register_for_checkpointing(steps)
        return loop, steps

    def work(group, index):
        loop, steps = make(own := group())
        for _ in loop.accelerator.epochs(steps=10):
            for batch in loop.loader:
                loop.usual(batch)
                steps.count += 1
                if own.step == 10:
                    tell(f"{index} ended")
                    hear("1 ended")
                elif index and own.step >= 6:
                    hear("0 ended")
        loop.accelerator.save_state(f"saved{index}")

    def resume(folder, **options):
        loop, steps = make(alone(**options))
        loop.accelerator.load_state(folder)
        list(loop.accelerator.epochs(steps=10))
        return steps.count, loop.models.state_dict()

    together(work)
    count, weights = resume("saved0")
    if kind is Large:
        with pytest.raises(ConfigError, match="had missed steps"):
            resume("saved1")
    late = resume("saved1", allow_stale_callbacks=kind is Large)
    assert count == 10 and (late[0] == 10) == (kind is Steps)
    torch.testing.assert_close(late[1], weights)


@pytest.mark.parametrize(("at", "until"), [(6, 13), (10, 11), (6, 10), (6, 9)])
def test_a_large_state_is_fetched_in_the_epoch_of_the_loop(together, at, until):
    def work(group, _):
        loop, steps, epochs = Loop(own := group(), [torch.ones(2)] * 40), Large(), Large()
        loop.accelerator.register_for_checkpointing(steps, epochs)
        for epoch in loop.accelerator.epochs(3):
            for batch in loop.loader:
                hold_up(own, at, until)
                loop.usual(batch)
                steps.count += 1
                assert (steps.count != own.step) == own.save()._counts().stale
            epochs.count += 1
            assert epochs.count == epoch + 1
        return own.step - steps.count

    assert together(work) == [0, 0]


def test_a_joiner_that_outlives_a_large_states_last_holder_saves_the_weights(together):
    def work(group, index):
        if index:
            hear("under way")
        loop = Loop(own := group(), list(torch.ones(200, 2)))
        loop.accelerator.register_for_checkpointing(Large())
        logging.getLogger("swarmfill").addHandler(logging.FileHandler(f"{index}.log"))
        refused = pytest.raises(JoinRefused, match="state of Large")
        with refused if index else contextlib.nullcontext():
            for _ in loop.accelerator.epochs(steps=30):
                for batch in loop.loader:
                    meet(own)
                    if index:
                        hear("0 done")
                    elif own.step == 5:
                        own.close()
                        return
                    loop.usual(batch)

    together(work, size=1)
    assert "The run's last worker stops" in Path("1.log").read_text()


def test_hooks_run_for_a_step_whose_batch_is_none(together):
    def work(group, index):
        def collate(samples):
            values = [each[0].item() for each in samples]
            dropped.extend(values * (index and own.step == 3 and not dropped))
            return None if values == dropped else torch.stack(samples)

        own, steps, dropped = group(), Steps(), []
        loop = Loop(own, list(torch.arange(32.0).view(16, 2) / 32), loading={"collate_fn": collate})
        loop.accelerator.register_for_checkpointing(steps)
        loop.run(lambda loop, batch: (loop.usual(batch), steps.step(0)), epochs=1)
        return own.step, steps.count, len(dropped)

    assert together(work) == [(4, 4, 0), (4, 4, 2)]
