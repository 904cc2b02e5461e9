"""Without a sampler, a worker of plain DiLoCo keeps its round's work through a pull or a repair."""

import functools
import os
import signal
from pathlib import Path

import pytest
import torch

from swarmfill.group.log.store import CAP_BYTES
from tests.torch.nodes import hear, tell
from tests.torch.schemes.plain_work import (
    ROUND,
    Trainer,
    await_reload,
    fall_behind,
    flip,
    lose_track,
    once,
)
from tests.torch.schemes.streaming import wait_for
from tests.worker.crashes import sidecar_pid

LARGE = 1 << 21

pytestmark = pytest.mark.usefixtures("unhurried")


@pytest.fixture
def pair(configs):
    """The founder soon counts as hung, so the other's rounds end when it finishes them."""
    founder, trainer = Trainer(), Trainer()
    with founder.replica.found(configs[0]) as donor:
        founder.step(donor, 0.0)
        with trainer.replica.join(configs[1]) as worker:
            trainer.count(worker)
            yield trainer, worker, donor.address


def finish(trainer, worker, steps):
    """Takes one further step, which the reload finds in the model, and sends all."""
    await_reload(trainer)
    assert trainer.step(worker).reloaded
    trainer.count(worker)
    trainer.count(worker)
    assert trainer.counts == once(steps)


def test_a_pull_in_a_round_costs_no_step(pair):
    trainer, worker, source = pair
    for _ in range(3):
        trainer.step(worker)
    fall_behind(worker, source)
    finish(trainer, worker, 4)
    assert all(each.used for each in trainer.commits)


@pytest.mark.parametrize("hears", [False, True], ids=["unheard", "heard"])
def test_an_offer_that_counted_before_a_pull_counts_once(pair, hears):
    trainer, worker, source = pair
    fall_behind(worker, source, lambda stepped: worker.name in stepped.contributors, hears)
    while not trainer.step(worker).reloaded:
        pass
    trainer.count(worker)
    trainer.count(worker)
    assert trainer.counts == once(len(trainer.commits))
    assert all(each.used for each in trainer.commits)


@pytest.mark.parametrize("is_found", [True, False], ids=["found", "hidden by a pull"])
def test_damage_that_the_model_never_got_costs_no_step(pair, is_found):
    trainer, worker, source = pair
    for _ in range(3):
        trainer.step(worker)
    damage = functools.partial(flip, trainer.replica._vector.params[0], trainer.replica)
    damage() if is_found else fall_behind(worker, source, before=damage)
    finish(trainer, worker, 4)


@pytest.mark.parametrize("is_found", [True, False], ids=["found", "hidden by a pull"])
@pytest.mark.parametrize("where", ["masters", "frozen"])
def test_steps_on_damaged_weights_do_not_count(pair, where, is_found):
    trainer, worker, source = pair
    replica = trainer.replica
    with replica._sync_thread.held():
        flip(trainer.model.frozen if where == "frozen" else replica._vector.params[0], replica)
        replica._restart()
        assert trainer.step(worker).used
        if not is_found:
            lose_track(worker, source)
    await_reload(trainer)
    assert not trainer.step(worker).used
    trainer.count(worker)
    assert trainer.counts == once(0)


def test_a_second_worker_keeps_nothing_of_the_first(configs):
    founder, trainer = Trainer(), Trainer()
    with founder.replica.found(configs[0]) as donor:
        founder.step(donor, 0.0)
        with trainer.replica.join(configs[1]) as worker:
            trainer.count(worker)
            trainer.step(worker)
            founder.count(donor)
            wait_for(lambda: trainer.replica._missed)
        trainer.model.weight.data.fill_(-2.0)
        with trainer.replica.join(configs[1]) as worker:
            trainer.count(worker)
            assert trainer.counts == once(0)


# On real processes.


def stay(config, founds):
    """It trains only while the other is paused, so that the pause comes in that one's round."""
    trainer = Trainer(places=LARGE)
    with (trainer.replica.found if founds else trainer.replica.join)(config) as worker:
        trainer.step(worker, 0.0)
        tell(f"{worker.name} is in")
        hear("paused")
        last = worker.step + ROUND * (CAP_BYTES // (4 * LARGE) + 4)
        while worker.step < last:  # The group then no longer has the updates that it has missed.
            trainer.step(worker, 0.0)
        tell(f"{worker.name} has passed")
        hear("done")
        return trainer.counts


def pause(config, kind, is_damaged):
    trainer = Trainer(kind, LARGE)
    with trainer.replica.join(config) as worker:
        trainer.count(worker)
        for _ in range(3):
            assert trainer.step(worker).used
        if not torch.distributed.get_rank():
            with trainer.replica._sync_thread.held():
                if is_damaged:
                    flip(trainer.replica._vector.params[0], trainer.replica)
                Path("pids").write_text(f"{os.getpid()} {sidecar_pid(worker.core)}")
                tell("ready")
                hear("resumed")
        hear("resumed")
        trainer.count(worker)
        trainer.count(worker)
        reloads = worker.statistics().reloads
    tell("done")
    return reloads


@pytest.mark.parametrize(
    "kind, is_damaged", [("plain", False), ("fsdp", False), ("plain", True)], ids=str
)
def test_a_pause_and_an_eviction_cost_no_sound_step(lab, kind, is_damaged):
    a = lab.start(1, stay, lab.config("a"), True)
    c = lab.start(1, stay, lab.config("c", "a"), False)
    d = lab.start(1, stay, lab.config("d", "a"), False)
    hear("a is in", "c is in", "d is in")
    b = lab.start(1 + (kind == "fsdp"), pause, lab.config("b", "ac"), kind, is_damaged)
    hear("ready")
    pids = [int(each) for each in Path("pids").read_text().split()]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        tell("paused")
        hear("a has passed", "c has passed", "d has passed")
        os.kill(d[0][0], signal.SIGKILL)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    tell("resumed")
    assert all(lab.results(b))
    assert lab.results(a) == lab.results(c) == [once(0 if is_damaged else 3)]
