"""A run has the samples that its settings name, and its schedule ends with them."""

import collections
import contextlib
import functools
import logging.handlers
import math
import shutil
import signal
import time
from pathlib import Path

import pytest
import torch
from torch.optim.lr_scheduler import LambdaLR, LinearLR

from swarmfill import Sampler, Source
from swarmfill.data.length import expected
from swarmfill.errors import ConfigError
from swarmfill.torch.connectors import Swarm
from swarmfill.torch.connectors.planning import Fit, Plan
from tests.data.updates import restored, update
from tests.torch.connectors.tools import BATCH, JOBS, TOOLS, HuggingFace, Labelled, Samples
from tests.torch.nodes import KILLED, hear, tell

RATE = 5e-3


def life(config, sources, stop_at=None, tool="transformers", steps=-1, **options):
    """Gives how often it read each sample, its rates, and its warnings about the length."""

    def note(name, index):
        read[name, index] += 1
        if read.total() == stop_at:
            signal.raise_signal(signal.SIGTERM)

    logging.getLogger("swarmfill.torch.connectors").addHandler(
        warned := logging.handlers.BufferingHandler(100)
    )
    warned.setLevel(logging.WARNING)
    swarm = Swarm(1, "checkpoint", config=config, sources=sources, inner_steps=2)
    kind, read = Samples if tool == "titan" else Labelled, collections.Counter()
    kept = {name: each for name, each in sources.items() if each}
    data = {name: kind(each.length, functools.partial(note, name)) for name, each in kept.items()}
    job = JOBS[tool](swarm, steps, data, **options)
    read.clear()
    with pytest.raises(SystemExit) if stop_at else contextlib.nullcontext():
        job.trainer.train()
    return read, [each[3] for each in job.logs], [each.getMessage() for each in warned.buffer]


def run(lab, order, *arguments, **options):
    Path("found").write_text(order)
    return lab.run(1, functools.partial(life, **options), lab.config("a"), *arguments)[0]


def each_sample(name, length, times=1):
    return collections.Counter({(name, index): times for index in range(length)})


def test_epochs_are_the_default_for_each_source_and_the_rate_decays_with_all_of_them(lab):
    sources = {"web": Source(45, weight=0.6), "wiki": Source(6, weight=0.4, epochs=5)}
    read, rates, warnings = run(lab, "new", sources, num_train_epochs=2)
    assert read == each_sample("web", 45, 2) + each_sample("wiki", 6, 5) and not warnings
    assert max(rates) == RATE and rates[-1] == pytest.approx(RATE / 13)


@pytest.mark.parametrize(
    "change",
    [{"wiki": None}, {"code": Source(80)}, {"web": None, "wiki": None, "code": Source(16)}],
    ids=["dropped", "added", "replaced"],
)
def test_after_other_sources_the_rest_is_used_once_and_the_rate_decays_with_it(lab, change):
    """The last has a new plan that is no longer than the warm-up."""
    sources = {"web": Source(120), "wiki": Source(120)}
    before, *_ = run(lab, "new", sources, 16 * BATCH, num_train_epochs=1)
    after, rates, warnings = run(lab, "", sources | change, num_train_epochs=1)
    for name, source in (sources | change).items():
        assert not source or each_sample(name, source.length) <= before + after
    assert (before & after).total() <= 2 * BATCH and not warnings  # Those had yet to sync.
    assert rates == sorted(rates, reverse=True) and 0 < rates[-1] < min(RATE / 10, rates[0])


@pytest.mark.parametrize("tool", TOOLS)
def test_sources_that_cannot_fill_the_steps_are_named_and_get_a_schedule_for_theirs(lab, tool):
    sources = {"web": Source(104, epochs=1), "wiki": Source(16, epochs=1)}
    _, rates, (warning,) = run(lab, "new", sources, tool=tool, steps=30)
    assert "ask for 30 steps, but the sources are used up after 15" in warning
    Path("checkpoint").unlink()
    shutil.rmtree("titan-out", ignore_errors=True)
    assert run(lab, "new", sources, tool=tool, steps=15)[1:] == (rates, [])


def with_a_line(config, is_given):
    """A scheduler that is no `LambdaLR`, from the program or from its `create_scheduler`."""

    def create_scheduler(num_training_steps):
        line = LinearLR(trainer.optimizer, 1.0, 0.0, num_training_steps)
        trainer.lr_scheduler = trainer.lr_scheduler or line

    swarm = Swarm(1, "checkpoint", config=config, sources={"a": Source(4 * BATCH, epochs=1)})
    trainer = (job := HuggingFace(swarm, 8, {"a": Labelled(4 * BATCH)})).trainer
    if is_given:
        trainer.lr_scheduler = LinearLR(trainer.create_optimizer(), 1.0, 0.0, 4)
    else:
        trainer.create_scheduler = create_scheduler
    trainer.train()
    return [each[3] / RATE for each in job.logs]


@pytest.mark.parametrize("is_given", [False, True])
def test_another_scheduler_is_stretched_unless_the_program_has_chosen_its_length(lab, is_given):
    Path("found").write_text("new")
    (rates,) = lab.run(1, with_a_line, lab.config("a"), is_given)
    assert rates == pytest.approx([1, 0.75, 0.5, 0.25])


def test_a_source_with_no_end_needs_steps(lab):
    swarm = Swarm(
        1, "checkpoint", config=lab.config("a"), sources={"a": Source(9, epochs=math.inf)}
    )
    assert swarm.plan({"a": range(9)}, 4, steps=7).samples == 28
    with pytest.raises(ConfigError, match="Set max_steps"):
        swarm.plan({"a": range(9)}, 4, epochs=1)


def test_a_run_whose_epochs_were_a_count_of_samples_goes_on_by_its_sources(lab):
    """Until 81ce9419, every source was endless."""
    sources = {"web": Source(90, weight=0.5), "wiki": Source(10, weight=0.5)}
    old, seen = Sampler(sources, 4, epochs=None, samples=100, seed=0), []
    swarm = Swarm(1, "checkpoint", config=lab.config("a"), sources=sources)
    for _ in range(15):
        seen += old.batch(0, 1).located
        old.advance(update(1, [0]))
    new = restored(
        old.state, swarm.plan({"web": range(90), "wiki": range(10)}, 4, epochs=1).sampler
    )
    due = expected(new.state)
    while not new.done:
        seen += new.batch(0, 1).located
        new.advance(update(1, [0]))
    assert collections.Counter(seen) == each_sample("web", 90) + each_sample("wiki", 10, 3)
    assert due == len(seen)


def member(config, steps, revision):
    """The founder goes ever more slowly from its tenth batch, until the joiner has trained."""

    def on_read(index):
        read.append(index)
        batches, within = divmod(len(read), BATCH)
        if revision:
            tell("joiner trains")
        elif batches >= 10 and not within:
            tell("founder trains")
            until = time.monotonic() + min(0.1 * 1.5 ** (batches - 10), 8)
            while time.monotonic() < until and not Path("joiner trains").exists():
                time.sleep(0.02)

    read = []
    swarm = Swarm(1, "checkpoint", config=config, inner_steps=2, inner_revision=revision)
    job = HuggingFace(swarm, steps, 400, on_read, include_num_input_tokens_seen="all")
    (trainer := job.trainer).train()
    speeds = (x for x in trainer.state.log_history if "train_tokens_per_second" in x)
    last = [*speeds][-1]
    before = last["num_input_tokens_seen"] - last["train_tokens_per_second"] * last["train_runtime"]
    return [
        (x["epoch"], x["learning_rate"]) for x in trainer.state.log_history if "loss" in x
    ], before


def test_a_joiner_takes_the_runs_length_and_measures_its_speed_from_its_own_start(lab):
    Path("found").write_text("new")
    founder = lab.start(1, member, lab.config("a"), 50, 0)
    hear("founder trains")
    ((rates, before),) = lab.run(1, member, lab.config("b", "a"), 500, 1)
    assert lab.results(founder) and before > 100 * BATCH
    assert all(rate == pytest.approx(RATE * (1 - epoch), abs=RATE / 4) for epoch, rate in rates)


def skipping(config, end, **options):
    """Notes how many samples count as used at its first read, which is also its end."""

    def on_read(_):
        if not (noted := Path(f"used before {end}")).exists():
            noted.write_text(str(swarm.worker.samples_used))
            signal.raise_signal(signal.SIGKILL if "kill" in end else signal.SIGTERM)

    options |= {"closed": True, "skip_samples": 40, "inner_steps": 2}
    swarm = Swarm(1, "checkpoint", config=config, **options)
    with pytest.raises(SystemExit):
        HuggingFace(swarm, -1, 2000, on_read, num_train_epochs=1).trainer.train()


def test_a_closed_job_that_restores_by_itself_neither_repeats_a_skip_nor_forgets_it(lab):
    run(lab, "new", {"data": Source(2000)}, 2 * BATCH, num_train_epochs=1)
    Path("found").touch()
    ends = "kill", "a notice", "another notice"
    results = [lab.ends(lab.start(1, skipping, lab.config("a", "a"), end)) for end in ends]
    assert results == [[KILLED], [None], [None]]
    first, second, third = (int(Path(f"used before {end}").read_text()) for end in ends)
    assert 40 <= first == second and third <= second + BATCH


def test_nor_does_it_forget_one_that_nobody_has_saved_yet(lab):
    run(lab, "new", {"data": Source(2000)}, 2 * BATCH, num_train_epochs=1)
    Path("found").touch()
    ends, unsaved = ("kill", "another kill"), functools.partial(skipping, saves=False)
    results = [lab.ends(lab.start(1, unsaved, lab.config("a", "a"), end)) for end in ends]
    first, second = (int(Path(f"used before {end}").read_text()) for end in ends)
    assert results == [[KILLED]] * 2 and 40 <= first == second


def skipping_again(config):
    with pytest.raises(ConfigError, match="already had skip_samples=40"):
        skipping(config, "never")


def test_so_it_refuses_a_second_skip_that_it_could_not_tell_from_the_first(lab):
    run(lab, "new", {"data": Source(2000)}, 2 * BATCH, num_train_epochs=1)
    Path("found").touch()
    lab.ends(lab.start(1, skipping, lab.config("a", "a"), "kill"))
    Path("found").touch()
    lab.run(1, skipping_again, lab.config("a", "a"))
    assert Path("found").exists()


def test_a_scheduler_that_the_program_has_put_in_the_tools_place_stays():
    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    own = LambdaLR(optimizer, lambda _: 0.1)
    sampler = Sampler({"a": Source(16, epochs=1)}, 1, epochs=None, samples=40)

    def remake(steps):
        return [LambdaLR(optimizer, lambda step: 1 - step / steps)]

    (fit := Fit(Plan(sampler, 1, 1, 40, None), [own], remake)).follow_run()
    assert (fit.steps, own.lr_lambdas[0](8), optimizer.param_groups[0]["lr"]) == (16, 0.1, 0.1)
