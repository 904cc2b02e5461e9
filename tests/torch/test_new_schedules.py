"""After a restore or a resume, a run has the rate that is due, or is refused by name."""

import copy
import functools
from fractions import Fraction
from types import SimpleNamespace

import pytest
import torch

import swarmfill
from swarmfill import ConfigError
from swarmfill.torch import Replica
from swarmfill.torch.integrations.planned import Plan, PlannedReplica
from swarmfill.torch.state import settings
from tests.torch.runs import Run
from tests.torch.schedulers import SCHEDULERS, stock, third
from tests.torch.state.components import Box
from tests.torch.support import replicated, train

pytestmark = pytest.mark.filterwarnings("ignore")

LENGTH = 24
NOT_TAKEN = {"CosineScheduler", "PolyScheduler", "LinearScheduler", "ProportionScheduler", "greedy"}
PLATEAUS = {"ReduceLROnPlateau", "reduce_lr_on_plateau"}
TAKEN = sorted(SCHEDULERS.keys() - NOT_TAKEN)


class Flat(Run):
    """Its loss never falls."""

    def __init__(self, program, **options):
        super().__init__(program, model=torch.nn.Linear(1, 1), **options)

    def train(self, steps):
        def backward(*_):
            (loss := 1 + 0 * self.model(torch.ones(1)).sum()).backward()
            return loss

        train([(self.model, self.training)], range(self.step, self.step + steps), backward)
        self.step += steps
        return self

    def rates(self, steps):
        return [(self["lr"], self.train(1))[0] for _ in range(steps)]


def program(model, make, rate=0.01, length=LENGTH, second=None, **options):
    groups = [{"params": model.weight}, {"params": model.bias, "lr": second or rate}]
    optimizer = torch.optim.SGD(groups, rate, momentum=0.5)
    return optimizer, Replica(model, optimizer, make(optimizer, rate, length), **options)


def run_of(kind, **options):
    return Flat(program, make=SCHEDULERS.get(kind, kind), probe=False, **options)


def test_no_scheduler_is_left_out():
    theirs = {each.__name__ for each in third.lr_scheduler.LR_SCHEDULERS.values()}
    assert {*stock.__all__, *theirs} - SCHEDULERS.keys() == {"LRScheduler"}


@pytest.mark.parametrize("kind", sorted(NOT_TAKEN))
def test_a_scheduler_that_the_group_cannot_step_is_refused_by_name(kind):
    with pytest.raises(ConfigError, match=f"(?i){kind}"):
        run_of(kind)


@pytest.mark.parametrize("kind", TAKEN)
def test_a_new_rate_or_length_applies_as_if_from_the_start(kind):
    first = run_of(kind)
    for step in (1, LENGTH - 3, LENGTH + 3):
        first.train(step - first.step)
        for new in ({}, {"rate": 0.004}, {"length": 2 * LENGTH}, {"rate": 0.1, "length": 12}):
            if kind == "OneCycleLR" and new and step > new.get("length", LENGTH):
                with pytest.raises(ConfigError, match=kind):
                    run_of(kind, **new).restore(first)
            else:
                due = run_of(kind, **new).train(step).rates(6)
                assert run_of(kind, **new).restore(first).rates(6) == pytest.approx(due), (
                    step,
                    new,
                )


def planned(model, kind, size, loaded=None, samples=72):
    """A tool's run of 3 epochs of 24 samples, in which one worker takes the batches of all."""
    optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.5)
    model.scheduler = scheduler = SCHEDULERS[kind](optimizer, 0.01, samples // size)
    if loaded:
        optimizer.load_state_dict(copy.deepcopy(loaded.optimizer.state_dict()))
        scheduler.load_state_dict(copy.deepcopy(loaded.model.scheduler.state_dict()))
    sampler = swarmfill.Sampler(24, size, epochs=3)
    if loaded:
        sampler.load_state_dict(sampler.resumed(loaded.training.sampler.state_dict()))
    plan = Plan(None, 3, size, ((False, Fraction(24 // size)),))
    return optimizer, PlannedReplica(
        plan, sampler, model, optimizer, [scheduler], None, {"probe": False}
    )


@pytest.mark.parametrize("samples", [72, 36], ids=["as long as the run", "past its end"])
@pytest.mark.parametrize(("old", "new"), [(3, 1), (1, 3)])
@pytest.mark.parametrize("kind", sorted({*TAKEN} - PLATEAUS))
def test_a_resume_with_another_size_follows_the_curve_of_one_of_the_sizes(kind, old, new, samples):
    make = functools.partial(Flat, planned, kind=kind, samples=samples)
    by_sample = [
        [rate for rate in make(size=size).rates(72 // size) for _ in range(size)]
        for size in (old, new)
    ]
    first = make(size=old)
    for used in (3, 48, 72):
        first.train(used // old - first.step)
        second = make(size=new, loaded=first)
        second.step, saved = first.step, (first.state.notes["paces"], first.training.save_curves())
        if kind == "a LambdaLR in phases":
            with pytest.raises(ConfigError, match="SequentialLR"):
                second.training.resume_paces(*saved)
        else:
            second.training.resume_paces(*saved)
            rates = second.rates((72 - used) // new)
            assert rates in [pytest.approx(each[used::new]) for each in by_sample], used


@pytest.mark.parametrize("kind", ["LambdaLR", "a subclass of LambdaLR", "a callable object"])
def test_a_checkpoint_with_no_curve_resumes_with_another_size(kind):
    first = Flat(planned, kind=kind, size=3).train(8)
    second = Flat(planned, kind=kind, size=1, loaded=first)
    second.step = first.step
    second.training.resume_paces(first.state.notes["paces"], ())
    assert second.rates(48)[::3] == pytest.approx(first.rates(16))


def test_a_short_cooldown_is_kept_by_a_resume_with_more_steps(monkeypatch):
    def cooled(optimizer, rate, length):
        return stock.LambdaLR(optimizer, lambda step: float(step < length))

    monkeypatch.setitem(SCHEDULERS, "cooled", cooled)
    first = Flat(planned, kind="cooled", size=3).train(8)
    second = Flat(planned, kind="cooled", size=1, loaded=first)
    second.step = first.step
    second.training.resume_paces(first.state.notes["paces"], first.training.save_curves())
    assert (second.rates(48), second["lr"]) == ([0.01] * 48, 0)


def test_a_function_that_reads_what_after_step_changes_is_not_taken_for_a_new_one():
    def steered(model):
        box, optimizer = Box(), torch.optim.SGD(model.parameters())
        scheduler = stock.LambdaLR(optimizer, lambda _: box.decay)
        steer = functools.partial(setattr, box, "decay")
        return optimizer, Replica(model, optimizer, scheduler, extra={"box": box}, after_step=steer)

    first = Flat(steered).train(3)
    assert replicated(Flat(steered).restore(first).state) == replicated(first.state)


def test_a_function_that_reads_a_variable_of_after_steps_is_not_taken_for_a_new_one():
    def steered(model):
        def steer(step):
            nonlocal decay
            decay = 1 / step

        decay, optimizer = 1.0, torch.optim.SGD(model.parameters())
        scheduler = stock.LambdaLR(optimizer, lambda _: decay)
        return optimizer, Replica(model, optimizer, scheduler, after_step=steer)

    first = Flat(steered).train(3)
    assert replicated(Flat(steered).restore(first).state) == replicated(first.state)


class Options(SimpleNamespace):
    def total(self):
        return self.train.length


READERS = {
    "an attribute": lambda options: options.train.length,
    "a method": lambda options: options.total(),
    "a key": lambda options: options.named["length"],
    "a loader": lambda options: len(options.loader),
    "a table": lambda options: options.table[-1].item(),
}


def reading(how):
    def make(optimizer, rate, length):
        read, table = READERS[how], torch.arange(length + 1)
        options = Options(train=Options(length=length), named={"length": length}, table=table)
        options.loader = torch.utils.data.DataLoader(range(length))
        return stock.LambdaLR(optimizer, lambda at: 1 - at / read(options))

    return make


@pytest.mark.parametrize("how", READERS)
def test_a_new_length_that_a_function_reads_from_an_object_applies_at_once(how):
    first = run_of(reading(how), length=4).train(4)
    assert run_of(reading(how), length=8).restore(first)["lr"] == 0.005


def test_a_function_that_its_checkpoint_has_no_record_of_is_asked_about(monkeypatch):
    make = functools.partial(run_of, reading("an attribute"))
    with monkeypatch.context() as patch:
        patch.setattr(settings, "_FUNCTIONS", "functions in another Python")
        first = make(length=4).train(2)
    assert make(length=4).restore(first)["lr"] == 0.005
    with pytest.raises(ConfigError, match=r"LambdaLR.*optimizer\.lr"):
        make(length=8).restore(first)
    for side, rate in (("program", 0.0075), ("checkpoint", 0.005)):
        assert make(length=8).restore(first, {"optimizer.lr": side})["lr"] == rate


def rates_of(run):
    return [group["lr"] for group in run.optimizer.param_groups]


def test_a_new_rate_for_one_group_keeps_a_plateaus_reductions_in_both():
    first = run_of("ReduceLROnPlateau").train(14)
    second = run_of("ReduceLROnPlateau", rate=0.005, second=0.01).restore(first)
    assert rates_of(second) == pytest.approx([0.005 / 8, 0.01 / 8])


def test_a_new_rate_for_one_group_keeps_what_the_program_has_done_to_another():
    (first := run_of("StepLR").train(2)).optimizer.param_groups[1]["lr"] = 1e-5
    assert rates_of(run_of("StepLR", rate=0.5, second=0.01).restore(first)) == [0.5, 1e-5]


def test_a_new_schedule_beside_a_plateau_asks_whose_rate_wins():
    def both(optimizer, rate, length):
        warm = stock.LinearLR(optimizer, total_iters=length // 12)
        return [warm, SCHEDULERS["ReduceLROnPlateau"](optimizer, rate, length)]

    first, second = run_of(both).train(14), run_of(both, length=12)
    with pytest.raises(ConfigError, match=r"ReduceLROnPlateau.*prefer="):
        second.restore(first)
    for side, rate in (("checkpoint", 0.01 / 8), ("program", 0.01)):
        assert rates_of(second.restore(first, {"*.lr": side})) == pytest.approx([rate] * 2)


def test_a_rate_that_its_multiplicative_schedule_does_not_give_is_asked_about():
    first, second = run_of("MultiplicativeLR").train(5), run_of("MultiplicativeLR")
    first.optimizer.param_groups[0]["lr"], before = 1e-5, replicated(second.state)
    with pytest.raises(ConfigError, match=r"MultiplicativeLR.*prefer="):
        second.restore(first)
    assert replicated(second.state) == before
    assert rates_of(second.restore(first, {"*.lr": "checkpoint"})) == rates_of(first)


def test_a_new_schedule_leaves_out_the_steps_in_which_nobody_had_a_batch():
    first = run_of("StepLR").train(6)
    first.step, first.state.notes["empty_steps"] = 10, 4
    assert run_of("LinearLR").restore(first)["lr"] == pytest.approx(0.0075)


class Outside:
    """A schedule that is no `LRScheduler`."""

    def __init__(self, optimizer):
        self.groups = lambda: optimizer.param_groups
        self.base_values = [group["lr"] for group in self.groups()]

    def update(self, step):
        for group, base in zip(self.groups(), self.base_values, strict=True):
            group["lr"] = base / step

    def state_dict(self):
        return {"base_values": self.base_values}

    def load_state_dict(self, state):
        vars(self).update(state)


def test_an_object_that_holds_the_old_rate_is_asked_about():
    def with_outside(model, rate):
        outside = Outside(optimizer := torch.optim.SGD(model.parameters(), rate))
        return optimizer, Replica(
            model, optimizer, extra={"own": outside}, after_step=outside.update
        )

    make = functools.partial(Flat, with_outside)
    first = make(rate=0.01).train(4)
    with pytest.raises(ConfigError, match=r"own\.base_values"):
        make(rate=0.5).restore(first)
    for side, rate in (("program", 0.5), ("checkpoint", 0.01)):
        assert make(rate=0.5).restore(first, {"own": side}).train(1)["lr"] == rate / 5
