"""What counts as the same inner optimizer, rates and schedule, with no group."""

import argparse
import copy
import functools
import itertools
import logging
import math
import random
import sys
import threading
import time
import warnings

import msgspec
import numpy as np
import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler as stock

from swarmfill.errors import InnerMismatch
from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.outer import notes, recipe
from swarmfill.outer.header import Header
from swarmfill.outer.screening import Memory, Offered, Peak
from swarmfill.torch import optim
from swarmfill.torch.compat import stepping
from swarmfill.torch.schemes.local import curves
from swarmfill.torch.schemes.local.recipes import RecipeReader
from tests.torch.schedulers import SCHEDULERS, third, warmed

LOSS_DRIVEN = ("ReduceLROnPlateau", "reduce_lr_on_plateau", "greedy")


@pytest.fixture(autouse=True)
def untimed(monkeypatch):
    monkeypatch.setattr(curves, "_BUDGET_S", math.inf)


def built(make=torch.optim.AdamW, rate=3e-4, schedule=None, steps=0):
    model = nn.Linear(2, 2)
    optimizer = make(model.parameters(), lr=rate)
    schedulers = [schedule(optimizer)] if schedule else []
    for _ in range(steps):
        stepping.step_scheduler(schedulers[0], math.nan)
    return model, optimizer, schedulers


def reader(model, optimizer, schedulers=()):
    optimizers = optimizer if isinstance(optimizer, list) else [optimizer]
    return RecipeReader(optimizers, schedulers, {id(p): n for n, p in model.named_parameters()})


def of(*arguments, **options):
    return reader(*built(*arguments, **options)).read(0)


def made(name, rate=3e-4, length=600, steps=0):
    try:
        found = built(rate=rate, schedule=lambda o: SCHEDULERS[name](o, rate, length), steps=steps)
    except (TypeError, AttributeError):
        pytest.skip("It cannot be built so.")
    if name in LOSS_DRIVEN or not isinstance(found[2][0], stock.LRScheduler):
        pytest.skip("No DiLoCo takes it.")
    return found


@pytest.mark.parametrize("name", SCHEDULERS)
def test_every_schedule_equals_itself_however_far_it_was_stepped_and_is_left_as_it_was(name):
    run = reader(*made(name)).read(0)
    for steps in (0, 7, 200):
        model, optimizer, (scheduler,) = made(name, steps=steps)
        _, twin, (untouched,) = made(name, steps=steps)
        with warnings.catch_warnings(action="error"):
            own = reader(model, optimizer, [scheduler]).read(0)
        assert not own.difference(run) and not run.difference(own)
        for _ in range(60):
            assert optimizer.param_groups[0]["lr"] == twin.param_groups[0]["lr"]
            for each in (scheduler, untouched):
                stepping.step_scheduler(each, math.nan)


@pytest.mark.parametrize("name", SCHEDULERS)
def test_every_schedule_differs_at_another_rate_or_length(name):
    def played(*found):
        _, optimizer, (scheduler,) = found
        steps = (stepping.step_scheduler(scheduler, math.nan) for _ in range(500))
        return [optimizer.param_groups[0]["lr"] for _ in steps]

    run = reader(*made(name)).read(0)
    for options in ({"rate": 21e-4}, {"length": 720}):
        differs = played(*made(name, **options)) != played(*made(name))
        # Nothing says whether this one has been stepped, so only its base rate is compared.
        differs &= name != "REXScheduler" or "rate" in options
        assert bool(reader(*made(name, **options)).read(0).difference(run)) == differs


def cosine(optimizer, length=100_000, peak=1.0):
    return stock.LambdaLR(optimizer, lambda t: peak * (1 + math.cos(math.pi * t / length)) / 2)


def test_schedules_are_compared_by_their_values():
    run = of(schedule=lambda optimizer: stock.CosineAnnealingLR(optimizer, 100_000))
    assert not of(schedule=cosine).difference(run)
    assert not of(rate=1.0, schedule=lambda each: cosine(each, peak=3e-4)).difference(run)
    assert not of(rate=torch.tensor(3e-4), schedule=cosine).difference(run)
    assert not of(schedule=lambda each: stock.LambdaLR(each, lambda _: 1)).difference(of())
    assert of(rate=1.0, schedule=lambda each: cosine(each, peak=21e-4)).difference(run)
    assert of().difference(run)
    falling = of(schedule=lambda each: stock.MultiplicativeLR(each, lambda _: 0.999))
    assert not of(schedule=lambda each: stock.ExponentialLR(each, 0.999)).difference(falling)


def test_a_cooldown_that_begins_elsewhere_is_named_long_before():
    def cooling(start):
        return lambda each: stock.LambdaLR(each, lambda t: min(1, (1e6 - t) / (1e6 - start)))

    with pytest.raises(InnerMismatch, match=r"schedule for steps 524,288 to 1,048,575.*revision=1"):
        of(schedule=cooling(900_000)).require_fit(of(schedule=cooling(950_000)))


def test_a_function_that_is_slow_at_late_steps_is_compared_as_far_as_there_is_time(monkeypatch):
    run, asked = of(schedule=cosine), []
    monkeypatch.setattr(curves, "_BUDGET_S", -1)
    monkeypatch.setattr(curves, "only_compute", lambda _: True)  # This one is to be watched.
    own = of(schedule=lambda each: stock.LambdaLR(each, lambda t: asked.append(t) or 1))
    assert max(asked) < recipe.POINTS and own.curve and not own.difference(of())
    assert not of(schedule=cosine).difference(run)


def with_effects():
    """Schedules that do more than give a rate, and what would show that they were called."""
    layer, seen, rates, notes, stop = nn.Dropout(), [], itertools.count(1), {}, threading.Event()
    temperature, latest = torch.zeros(()), 0

    def sets_dropout(step):
        layer.p = step / 1000
        return 1.0

    def remembers(step):
        nonlocal latest
        latest = step
        return 1.0

    def takes_notes(step):
        notes["step"] = step
        return 1.0

    class Logging(stock.LRScheduler):
        def get_lr(self):
            print(self.last_epoch)
            return self.base_lrs

    def stepping_with(effect):
        class Own(stock.StepLR):
            def step(self):
                super().step()
                effect(self.last_epoch)

        return lambda each: Own(each, 10)

    class Annealing(stock.ExponentialLR):
        def step(self):
            super().step()
            layer.p = self.last_epoch / 2000

    functions = {
        "dropout": sets_dropout,
        "through another": lambda step: sets_dropout(step) / 2,
        "variable": remembers,
        "dict": takes_notes,
        "list": lambda step: seen.append(step) or 1.0,
        "tensor": lambda step: float(temperature.fill_(step)) + 1,
        "iterator": lambda step: 1 / next(rates),
        "flag": lambda step: 1.0 if step < 1000 else stop.set() or 0.0,
        "exit": lambda step: 1.0 if step < 1000 else sys.exit(),
        "print": lambda step: print(step) or 1.0,
        "log": lambda step: logging.getLogger("train").warning("%d", step) or 1.0,
        "dice": lambda step: random.uniform(0.9, 1.1),
        "clock": lambda step: 1 - time.monotonic() % 1,
    }
    made = {name: functools.partial(stock.LambdaLR, lr_lambda=f) for name, f in functions.items()}
    made["get_lr"], made["a step that prints"] = Logging, stepping_with(print)
    made["a step that calls"] = stepping_with(sets_dropout)
    made["a step that writes"] = lambda each: Annealing(each, 0.9)
    made["in phases"] = lambda each: warmed(each, stock.LambdaLR(each, sets_dropout))
    made["cyclic"] = lambda each: stock.CyclicLR(each, 1e-4, 1e-3, scale_fn=sets_dropout)
    return made, lambda: repr((layer.p, seen, rates, notes, stop.is_set(), temperature, latest))


@pytest.mark.parametrize("name", with_effects()[0])
def test_a_function_that_does_more_than_compute_is_not_called(name, capsys, caplog):
    schedules, effects = with_effects()
    first, second = (built(schedule=schedules[name]) for _ in range(2))
    before, _ = (effects(), len(caplog.records), random.getstate()), capsys.readouterr()
    run, own = (reader(*each).read(0) for each in (first, second))
    assert (effects(), len(caplog.records), random.getstate()) == before
    assert not capsys.readouterr().out and not own.difference(run)
    assert name == "cyclic" or of(rate=21e-4, schedule=schedules[name]).difference(run)


def test_a_function_that_only_computes_is_compared_however_it_is_written():
    def written(length):
        args, table = argparse.Namespace(steps=length), [1 - t / length for t in range(length)]
        settings, array = {"steps": length}, np.array(table)

        def checked(step):
            if step > args.steps:
                raise ValueError(f"step {step} is past the end")
            return min(1, np.clip(1 + np.cos(np.pi * step / settings.get("steps")), 0, 2))

        def halving(step):
            return 0.5 ** sum(step > each * length for each in (0.3, 0.6))

        return checked, halving, lambda step: table[step], lambda step: array[step].item()

    for functions in zip(written(600), written(600), written(720), strict=True):
        run, same, other = (of(schedule=lambda o, f=f: stock.LambdaLR(o, f)) for f in functions)
        assert not same.difference(run) and other.difference(run)


def test_a_recipe_does_not_vouch_for_a_rate_that_only_an_uncalled_function_gives():
    own = reader(*built(rate=1.0, schedule=with_effects()[0]["list"]))
    assert own.read(0) and not own.covers([0.3])


def test_a_scheduler_that_steps_something_else_too_is_not_run():
    class Annealing(stock.StepLR):
        def step(self):
            self.layer.p = self.last_epoch
            super().step()

    def annealing(optimizer):
        (scheduler := Annealing.__new__(Annealing)).layer = layer
        scheduler.__init__(optimizer, 10)
        return scheduler

    layer = nn.Dropout()
    run = of(schedule=annealing)
    assert layer.p == -1 and of(rate=21e-4, schedule=annealing).difference(run)


class FusedAdam(torch.optim.Optimizer):
    adam_w_mode = True

    def __init__(self, params, lr):
        super().__init__(params, {"lr": lr})


VARIANTS = {
    "fused": lambda params, lr: torch.optim.AdamW(params, lr, fused=True),
    "foreach": lambda params, lr: torch.optim.AdamW(params, lr, foreach=True),
    "portable": optim.AdamW,
    "a subclass": type("Logged", (torch.optim.AdamW,), {}),
    "Apex's": FusedAdam,
    "wrapped": lambda params, lr: third.Lookahead(torch.optim.AdamW(params, lr)),
    "other groups": lambda params, lr: torch.optim.AdamW(
        [{"params": [each]} for each in reversed(list(params))], lr
    ),
}


@pytest.mark.parametrize("make", VARIANTS.values(), ids=VARIANTS)
def test_a_variant_of_the_optimizer_is_the_same_kind(make):
    assert not of(make).difference(of())


def test_another_kind_or_another_parameters_rate_is_named():
    def fast(name):
        model = nn.Linear(2, 2)
        groups = [{"params": [p], "lr": 1 + (n == name)} for n, p in model.named_parameters()]
        return reader(model, torch.optim.SGD(groups)).read(0)

    assert of(torch.optim.SGD).difference(of()) == ("optimizer", "SGD", "AdamW")
    assert of(rate=21e-4).difference(of()) == ("learning rate", "0.0021", "0.0003")
    assert fast("bias").difference(fast("weight"))[:2] == ("learning rate", "1 to 2")


def test_a_rate_that_the_loop_sets_is_no_base_rate():
    (own := reader(*(found := built()))).read(0)
    group = found[1].param_groups[0]
    group["lr"] = 6e-4
    assert not own.read(0).difference(of(rate=6e-4))
    assert own.covers([6e-4]) and not own.covers([6e-3]) and own.covers([1e-4])
    group["lr"] = 1e-4
    assert not own.read(0).difference(of(rate=6e-4))


def test_nor_is_one_that_came_with_a_used_optimizers_state():
    model, optimizer, _ = built()
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    optimizer.param_groups[0]["lr"] = 1e-4
    own = reader(model, optimizer).read(0)
    assert not of().difference(own) and of(torch.optim.SGD).difference(own)


def test_only_a_higher_revision_replaces_the_record_and_an_older_one_must_match_it():
    old, new, typo = of(), of(rate=1e-4)._replace(revision=1), of(rate=1e-2)._replace(revision=1)
    new.require_fit(old)
    assert recipe.after(old, {"a": None, "b": new, "c": typo}) == new
    assert recipe.after(new, {"a": old, "c": typo}) == new and recipe.after(None, {"a": old}) == old
    new._replace(revision=0).require_fit(new)
    for each in (old, typo):
        with pytest.raises(InnerMismatch, match="inner_revision=2") as caught:
            each.require_fit(new)
    assert str(copy.copy(caught.value)) == str(caught.value)


def test_a_note_carries_a_recipe_only_if_it_is_new_and_fits():
    def sent(header, run):
        return msgspec.msgpack.decode(notes.encoded(header, of(), run), type=Header).recipe

    assert sent(Header(), None) == of() and not sent(Header(), of())
    room = MAX_NOTE_BYTES + 300 - len(notes.encoded(Header(lagging=("x" * 300,)), of(), None))
    assert sent(Header(lagging=("x" * room,)), None) == of()
    assert not sent(Header(lagging=("x" * (room + 1),)), None)


def test_the_memory_keeps_its_recipe_and_reads_the_peak_of_87b1b0e9():
    stored = {"medians": [[1.0, 4]], "standings": [], "peak": [2.0, 4, 0.1, 0.2, 12345, 66]}
    memory = Memory.of(1, stored).refounded(of())
    assert memory.peak == Peak(Offered(2.0, 4), 0.1, 0.2, 66)
    assert Memory.of(1, memory.plain()) == memory == memory.refounded(None)
