"""The state of a program's own callbacks and registered objects is the group's."""

import functools
import os
import random

import pytest
import torch

from swarmfill.state import codec
from swarmfill.torch.integrations.hooked import Hooked, Kept, choose
from swarmfill.torch.integrations.missed import Missed, Telling
from tests.torch.integrations.pairs import hear, hooks, tell, together  # noqa: F401
from tests.torch.integrations.programs import Loop, Steps, fit
from tests.torch.integrations.tools import (
    DATA,
    alone,  # noqa: F401
    lightning,
    loader_of,
    trainer_of,
    transformers,
)

pytestmark = pytest.mark.filterwarnings("ignore")


class Counting(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
    def __init__(self):
        self.begun = self.ended = 0

    def on_step_begin(self, args, state, control, **_):
        self.begun += 1

    def on_step_end(self, args, state, control, **_):
        self.ended += 1

    def state(self):
        return {"args": {}, "attributes": vars(self).copy()}


class Large(Steps):
    def state_dict(self):
        return {"count": self.count, "average": torch.zeros(1000)}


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


def shortfalls(together, under):  # noqa: F811
    """By how much each worker's count fell short of the group's steps, whenever it had trained."""

    def work(group, index):
        if index:
            hear("under way")
        own, found = group(), []
        under(own, lambda count, step=None: found.append((step or own.step) - count))
        return set(found)

    return together(work, size=1)


@pytest.mark.parametrize("under", [under_trainer, under_accelerate, under_lightning])
def test_a_joiner_has_the_state_of_a_programs_own_callback(together, under):  # noqa: F811
    assert shortfalls(together, under) == [{0}, {0}]


def test_a_joiner_has_a_large_state_of_a_registered_object(together):  # noqa: F811
    assert shortfalls(together, functools.partial(under_accelerate, kind=Large)) == [{0}, {0}]


@pytest.mark.parametrize("seed", range(20))
def test_a_joiner_takes_the_tellers_count_and_then_keeps_its_own(seed):
    def worker(steps=None):
        return (counted := Steps()), Hooked([Kept.of(counted)], steps)

    dice, workers, told = random.Random(seed), [worker(0), *(worker() for _ in range(5))], (0, b"")
    for step in range(1, 60):
        if dice.random() < 0.2:
            workers[dice.randrange(1, 6)] = worker()
        busy = [
            (rank, *each) for rank, each in enumerate(workers) if not rank or dice.random() < 0.6
        ]
        tellings = [hooked.before_commit(rank, told) for rank, _, hooked in busy]
        told = max([told, *filter(None, tellings)])
        for _, steps, hooked in busy:
            due = steps.count + 1 if steps.count else step
            hooked.after_commit(step, told)
            steps.count += 1
            assert steps.count == due


def test_a_worker_that_falls_behind_keeps_what_only_it_has_noted(alone):  # noqa: F811
    """While it writes the third step's checkpoint, another worker goes on, and tells."""
    loop, steps = Loop(group := alone()), Steps()
    loop.accelerator.register_for_checkpointing(steps)
    for _ in loop.accelerator.epochs(1):
        for batch in loop.loader:
            loop.usual(batch)
            if group.step == 3:
                steps.count = -1
                (theirs := Steps()).count = 5
                (teller := Hooked([Kept.of(theirs)], 5)).after_commit(5, (0, b""))
                group.replica.state.notes["hooked"] = teller.before_commit(0, (0, b""))
    assert steps.count == -1


def test_a_worker_that_sits_a_step_out_has_counted_it(together):  # noqa: F811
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
def test_all_workers_begin_with_the_state_that_the_founder_restored(together, alone, data):  # noqa: F811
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


def test_every_worker_tells_once_the_first_have_fallen_silent():
    hooked = Hooked([Kept.of(Steps())], 7)
    hooked.after_commit(8, (7, b""))
    assert [bool(hooked.before_commit(9, (steps, b""))) for steps in (7, 6)] == [False, True]


def test_what_a_commit_changes_stays_each_workers_and_the_rest_is_shared():
    ours, theirs = {"steps": 1, "seconds": 0.0}, {"steps": 0, "seconds": 9.0}
    hooked, other = (Hooked([Kept(each, each.copy, each.update)], None) for each in (ours, theirs))
    hooked.before_commit(0, (0, b""))
    ours["seconds"] += 1
    hooked.after_commit(1, (0, b""))
    other.catch_up(hooked.before_commit(0, (0, b"")))
    assert theirs == {"steps": 1, "seconds": 9.0}


def test_a_joiner_that_has_passed_steps_loads_again_after_what_it_makes_up():
    teller, late = Hooked([Kept.of(Steps())], 7), Hooked([Kept.of(steps := Steps())], None)
    teller.after_commit(8, (0, b""))
    late.after_commit(9, told := teller.before_commit(0, (0, b"")), passed=True)
    steps.count += 1
    teller.after_commit(9, told)
    assert not late.before_commit(1, told)
    late.after_commit(10, teller.before_commit(0, told))
    assert steps.count == 0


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
def test_a_joiner_does_not_make_up_an_evaluation_that_its_state_holds(alone, tool, until, due):  # noqa: F811
    def commit_late(*arguments):
        """Meanwhile another worker evaluates step 4, and tells its state."""
        del group.worker.commit
        group.worker.commit(*arguments)
        while group.step < until:
            group.replica.sit_out(group.worker.core)
        group.replica.state.notes["hooked"] = until - 1, codec.encode({})

    def join(*_):
        if group.step == 2:
            group._hooked, group.worker.commit = Hooked([], None), commit_late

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


def test_a_worker_that_is_held_up_over_an_epochs_end_counts_it_once(alone):  # noqa: F811
    def commit_late(*arguments):
        """Meanwhile another worker ends the epoch, and tells its state in the next."""
        del group.worker.commit
        group.worker.commit(*arguments)
        (theirs := Steps()).count = 1
        (teller := Hooked([Kept.of(theirs)], 7)).after_commit(7, (0, b""))
        while group.step < 8:
            if group.step == 7:
                group.replica.telling_hooked = teller.before_commit(0, (0, b""))
            group.replica.sit_out(group.worker.core)

    loop, epochs, counts = Loop(group := alone()), Steps(), []
    loop.accelerator.register_for_checkpointing(epochs)
    for _ in loop.accelerator.epochs(2):
        for batch in loop.loader:
            if group.step == 3:
                group.worker.commit = commit_late
            loop.usual(batch)
        epochs.count += 1
        counts.append(epochs.count)
    assert counts == [1, 2]


@pytest.mark.parametrize(
    ("state", "arrives"),
    [
        (torch.ones(1000), True),
        ([0.5] * 1000, True),
        (print, False),
        ({"the model's": (WEIGHTS := torch.ones(1000))[1:]}, False),
        (torch.ones(20_000), False),
    ],
)
def test_a_state_arrives_or_is_named_and_costs_no_other(state, arrives, caplog, monkeypatch):
    monkeypatch.setattr("swarmfill.torch.integrations.hooked.MAX_LARGE_BYTES", 50_000)
    hooked = Hooked([Kept(odd := Large(), lambda: state, id), Kept.of(steps := Steps())], 0)
    hooked.after_commit(1, (0, b""))
    steps.count, loaded = 1, []
    joiner = Hooked([Kept(odd, dict, loaded.append), Kept.of(theirs := Steps())], None)
    joiner.catch_up(told := hooked.before_commit(0, (0, b"")))
    if joiner.lacks_large(told):
        joiner.load_large(hooked.pack_large({WEIGHTS.untyped_storage().data_ptr()}))
    assert theirs.count == 1
    torch.testing.assert_close(loaded, [state] * arrives)
    assert caplog.text.count("A joiner will lack the state of Large") == (not arrives)


def test_a_joiner_that_lacks_a_state_does_not_pass_for_a_worker_that_has_it(caplog):
    def worker(steps=None):
        return Hooked([Kept.of(Large()), Kept.of(Steps())], steps)

    founder, lacking, later = worker(7), worker(), worker()
    founder.after_commit(8, (0, b""))
    told = founder.before_commit(0, (0, b""))
    assert lacking.lacks_large(told)
    lacking.load_large(b"")
    lacking.after_commit(9, told)
    assert not lacking.before_commit(0, told)

    caplog.clear()  # The founder leaves, and another worker joins.
    lacking.after_commit(10, told := (1, told[1]))
    assert later.lacks_large(lacking.before_commit(0, told))
    later.load_large(lacking.pack_large(()))
    assert "A joiner will lack the state of Large, since its source lacks it too" in caplog.text


def test_a_survivor_that_has_sat_steps_out_tells_its_state_to_joiners(together):  # noqa: F811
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


@pytest.mark.parametrize(
    ("tellings", "staying", "kept"),
    [
        ([(20, b"new", "b")], "ab", (124, b"old", "a")),
        ([(20, b"new", "b")], "b", (20, b"new", "b")),
        ([(125, b"last", "a"), (20, b"new", "b")], "b", (20, b"new", "b")),
        ([(125, b"last", "a")], "b", (1, b"last", "a")),
        ([], "b", (1, b"old", "a")),
    ],
)
def test_a_departed_workers_state_is_kept_only_until_another_is_told(tellings, staying, kept):
    assert choose([(124, b"old", "a"), *tellings], set(staying)) == kept


def test_a_joiner_whose_teller_leaves_in_its_first_step_takes_the_later_state():
    teller, late = Hooked([Kept.of(theirs := Steps())], 7), Hooked([Kept.of(ours := Steps())], None)
    teller.after_commit(8, (0, b""))
    late.catch_up(teller.before_commit(0, (0, b"")))
    theirs.count = 9
    late.after_commit(10, (1, teller.before_commit(0, (0, b""))[1]))
    assert ours.count == 9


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
def test_a_large_average_that_the_loop_keeps_is_the_same_on_a_joiner(together, alone, resumed):  # noqa: F811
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
def test_hooks_run_for_a_step_with_no_batch_and_its_gradient_is_thrown_away(together, alone, tool):  # noqa: F811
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


def test_a_late_worker_takes_the_count_and_keeps_what_only_it_has_noted(together):  # noqa: F811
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


@pytest.mark.xfail(reason="A late worker keeps its own.", raises=AssertionError, strict=True)
@pytest.mark.parametrize("kind", [Large, Noting])
def test_a_late_worker_has_counted_every_step_in_any_state(together, kind):  # noqa: F811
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
def test_a_worker_that_is_late_over_an_epochs_end_keeps_what_it_notes_there(together, at, until):  # noqa: F811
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
            if index and not epoch:
                best.count = -1
        return own.step - steps.count, epochs.count, best.count

    assert together(work) == [(0, 3, 0), (0, 3, -1)]


def counts(number):
    return [Steps() for _ in range(number)]


@pytest.mark.parametrize("tool", ["trainer", "lightning", "across epochs", "by the data"])
@pytest.mark.parametrize(("every", "at", "until"), [(4, 4, 11), (4, 9, 13), (5, 8, 11)])
def test_a_worker_that_is_late_over_an_epochs_end_counts_each_evaluation_once(
    together,  # noqa: F811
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


def test_a_late_worker_loads_only_from_the_teller_whose_state_was_its_own(caplog):
    """Another teller has seen more steps, but never knew the best metric."""

    def told(*values):
        objects = counts(len(values))
        for each, value in zip(objects, values, strict=True):
            each.count = value
        return Hooked(map(Kept.of, objects), 0).founding()[1]

    steps, best, own = objects = counts(3)
    steps.count, best.count, own.count = 3, -1, -2
    late, missed = Hooked(map(Kept.of, objects), 3), Missed()
    for step in (4, 5, 6):
        missed.hear("a", Telling(step, step - 1, told(step - 1, 0, 0)), later_epoch=False)
    for step in (4, 5):
        missed.hear("b", Telling(step, step - 1, told(step - 1, -1, 0)), later_epoch=False)
    late.before_commit(2, (0, b""))
    late.after_commit(6, (5, told(5, 0, 0)), passed=True, missed=missed.take())
    assert [each.count for each in objects] == [5, -1, -2]
    assert caplog.text.count("This worker was late, so its Steps lacks") == 1


@pytest.mark.xfail(reason="It only gets a warning.", raises=AssertionError, strict=True)
def test_a_joiner_has_a_state_that_is_too_large_for_a_description(together, monkeypatch):  # noqa: F811
    monkeypatch.setattr("swarmfill.torch.integrations.hooked.MAX_LARGE_BYTES", 3000)
    assert shortfalls(together, functools.partial(under_accelerate, kind=Large)) == [{0}, {0}]
