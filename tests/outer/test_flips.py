"""A bit flips at rest in a streaming worker's synced weights or momentum, on real processes."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import safetensors.torch
import torch
import torch.distributed as dist

from swarmfill import NotReproducible, SwarmfillError, checkpoint, restore
from swarmfill.outer.passes import Passes
from tests.outer.flipping import (
    LARGE,
    MOMENTUM,
    PARTS,
    PATIENCE_S,
    SMALL,
    WEIGHTS,
    Model,
    Trainer,
    assert_fetched_one_part,
    assert_sound,
    received,
)
from tests.outer.workers import bystander, digest, entered, finish, name_the_end
from tests.torch.conftest import lab, one_thread, parent_of_ranks  # noqa: F401
from tests.torch.nodes import hear, tell, told
from tests.torch.schemes.streaming import wait_for

SPREAD_OUT = {"inner_steps": 3 * PARTS, "parts": PARTS}
"""The model takes a few steps between two syncs."""
rows = pytest.mark.parametrize("row", [WEIGHTS, MOMENTUM], ids=["weights", "momentum"])
sizes = pytest.mark.parametrize("length", [LARGE, SMALL], ids=["large", "small"])


def victim(config, length, size, row, how="at its turn"):
    trainer, worker = entered(config, length, size)
    with worker:
        trainer.until(worker, lambda commit: len(commit.contributors) == size)
        trainer.run(worker, 2 * PARTS)
        if leads := not dist.get_rank():
            before = received(worker)
            ahead = {"at its turn": 1, "after its offer": 0}.get(how, PARTS - 1)
            flipped = trainer.flip_soon(row, ahead)
        if how == "through the model":
            assert flipped.wait(PATIENCE_S)
            trainer.spoil_the_model(worker)
        elif how == "when it is read":
            assert not leads or flipped.wait(PATIENCE_S)
            weights = trainer.replica.synced()["weight"]
            assert (weights if dist.get_world_size() == 1 else weights.full_tensor()).max() < 3
        trainer.until(worker, lambda _: trainer.reloads)
        name = config.credentials.name
        trainer.until(worker, lambda commit: name in commit.contributors)
        if leads and length == LARGE:
            assert_fetched_one_part(worker, before)
        name_the_end(worker)
        finish(trainer, worker)
    assert trainer.reloads == 1
    return digest(trainer)


def play(lab, names, victims_name, length, *damage, ranks=1):  # noqa: F811
    workers = []
    for name in names:
        arguments = lab.config(name, "" if name == "a" else "a"), length, len(names)
        if name == victims_name:
            workers.append(lab.start(ranks, victim, *arguments, *damage))
        else:
            workers.append(lab.start(1, bystander, *arguments))
    workers.insert(0, workers.pop(names.index(victims_name)))  # Its failure would hang the others.
    first, *others = (lab.results(each)[0] for each in workers)
    assert all(other == first for other in others)


@rows
@pytest.mark.parametrize(
    ("names", "name", "length"),
    [("ab", "a", LARGE), ("ab", "b", LARGE), ("abc", "a", LARGE), ("ab", "a", SMALL)],
)
def test_it_reaches_no_offer_and_only_that_part_is_fetched(lab, names, name, length, row):  # noqa: F811
    play(lab, names, name, length, row)


@pytest.mark.parametrize("how", ["after its offer", "through the model", "when it is read"])
def test_it_is_found_by_whatever_reads_it_first(lab, how):  # noqa: F811
    play(lab, "ab", "a", LARGE, WEIGHTS, how)


@pytest.mark.parametrize(("row", "how"), [(MOMENTUM, "at its turn"), (WEIGHTS, "when it is read")])
def test_a_worker_of_several_ranks_is_repaired(lab, row, how):  # noqa: F811
    play(lab, "ab", "b", LARGE, row, how, ranks=2)


def standing_by(config):
    trainer = Trainer(Model(LARGE))
    with trainer.replica.standby(config) as standby, ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(standby.wait)
        tell("standing")
        hear("repaired")
        standby.promote()
        with waiting.result() as worker:
            tell("promoted")
            trainer.run(trainer.watch(worker), 2 * PARTS)
    trainer.assert_untouched()


def beside_a_standby(config, row):
    trainer, worker = entered(config, LARGE, 1)
    with worker:
        trainer.until(worker, lambda _: told("standing"))
        trainer.run(worker, 4 * PARTS)
        trainer.flip_soon(row)
        trainer.until(worker, lambda commit: commit.reloaded)
        trainer.run(worker, 4 * PARTS)
        tell("repaired")
        trainer.until(worker, lambda _: told("promoted"))
    trainer.assert_untouched()


@rows
def test_a_standbys_copy_repairs_the_only_trainer(lab, row):  # noqa: F811
    trainer = lab.start(1, beside_a_standby, lab.config("a"), row)
    standby = lab.start(1, standing_by, lab.config("b", "a"))
    lab.results(trainer), lab.results(standby)


def alone(config, length, row, idles):
    """If it `idles`, its syncs have no offer, so that they name a part and write nothing."""
    trainer, worker = entered(config, length, 1, overlap=0)
    with pytest.raises(NotReproducible, match="bit has flipped") as stop, worker:
        trainer.run(worker, 2 * PARTS)
        for count in range(6 * PARTS):
            if count == PARTS:
                trainer.flip_soon(row)
            if idles and count < 3 * PARTS:
                (trainer.model() * torch.nan).backward()
                worker.commit()
            else:
                trainer.step(worker)
    assert trainer.largest_scale < 0.06
    with pytest.raises(SwarmfillError):
        trainer.replica.synced()
    with pytest.raises(NotReproducible, match="Restore a checkpoint"):
        trainer.replica.found(config)
    assert trainer.replica.synced(stale=True)["weight"].median() > 2.5
    return str(stop.value)


@rows
@pytest.mark.parametrize(("length", "idles"), [(LARGE, False), (SMALL, False), (LARGE, True)])
def test_a_lone_worker_stops_and_names_the_part(lab, length, row, idles):  # noqa: F811
    assert "synced." in lab.run(1, alone, lab.config("a"), length, row, idles)[0]


def saving(config, length, row):
    trainer, worker = entered(config, length, 1)
    with contextlib.suppress(NotReproducible), worker:
        trainer.run(worker, 2 * PARTS)
        worker.save("saved")
        assert trainer.flip_soon(row).wait(PATIENCE_S)
        with pytest.raises(SwarmfillError, match="bit has flipped"):
            worker.save("saved")
    step = restore(trainer.replica.state, "saved")
    with trainer.replica.found(config, step=step) as worker:
        trainer.run(worker, 2 * PARTS)
    assert trainer.replica.synced()["weight"].max() < 3
    trainer.assert_untouched()


@rows
@sizes
def test_a_lone_worker_saves_none_of_it_and_goes_on_from_its_checkpoint(lab, length, row):  # noqa: F811
    lab.run(1, saving, lab.config("a"), length, row)


def pausing(config, size, row=None):
    """No sync comes while the trainers pause, so only a donor's own check can find the damage."""
    trainer, worker = entered(config, LARGE, size)
    with contextlib.suppress(NotReproducible), worker:
        trainer.run(worker, 3 * PARTS - worker.step)
        if row is not None:
            hear(*["paused"] * (size - 1))
            assert trainer.flip_soon(row, PARTS - 1).wait(PATIENCE_S)
        tell("paused" if row is None else "flipped")
        hear("taken")
        trainer.run(worker, 8 * PARTS - worker.step)
        return "went on"


def copying(config, kind):
    hear("flipped")
    try:
        if kind == "pull":
            checkpoint.pull(config, Path("pulled"))
            return list(safetensors.torch.load_file("pulled").values())
        trainer = Trainer(Model(LARGE))
        with trainer.replica.standby(config):
            return [each.clone() for each in trainer.synced.tensors.values()]
    except SwarmfillError:
        return None
    finally:
        tell("taken")


@rows
@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("kind", ["pull", "join"])
def test_it_reaches_no_checkpoint_and_no_joiner(lab, kind, size, row):  # noqa: F811
    workers = [lab.start(1, pausing, lab.config("a"), size, row)]
    workers += [lab.start(1, pausing, lab.config("b", "a"), size)] if size > 1 else []
    (parts,) = lab.run(1, copying, lab.config("c", "a"), kind)
    ends = [lab.results(each)[0] for each in workers]
    if size > 1:
        assert len(parts) == PARTS and ends == ["went on"] * 2
        assert_sound(parts)
    else:
        assert parts is None and ends == [None] and not Path("pulled").exists()


def interrupted_in_a_repair(config, row):
    trainer, worker = entered(config, LARGE, 2)

    def failing(_):
        raise InterruptedError

    worker.core._engine._arrays.pulls.replace_part = failing
    with pytest.raises(InterruptedError), worker:
        trainer.run(worker, 2 * PARTS)
        trainer.flip_soon(row)
        trainer.until(worker, lambda _: False)
    name_the_end(worker)
    with pytest.raises(NotReproducible, match="Restore a checkpoint"):
        trainer.replica.found(config)
    with pytest.raises(SwarmfillError):
        trainer.replica.synced()


@rows
def test_a_repair_that_fails_leaves_the_part_marked(lab, row):  # noqa: F811
    other = lab.start(1, bystander, lab.config("a"), LARGE, 2)
    lab.run(1, interrupted_in_a_repair, lab.config("b", "a"), row)
    lab.results(other)


class Straying(Passes):
    def step(self, part, step, own=None):
        return super().step(part, step._replace(momentum=0.1), own)


def interrupted_with_damage_unseen(config):
    """Its `apply` goes wrong, so it is outvoted. The copy from before its repair is put back."""
    trainer, worker = entered(config, LARGE, 3)
    engine = worker.core._engine
    pinned = engine._fetching._pinned

    def failing(*arguments):
        trainer.flip(MOMENTUM)
        pinned(*arguments)
        raise InterruptedError

    engine._fetching._pinned = failing
    with pytest.raises(InterruptedError), worker:
        trainer.run(worker, 2 * PARTS)
        trainer.synced._passes = Straying()
        trainer.until(worker, lambda _: False)
    name_the_end(worker)
    assert not trainer.synced.seals.damaged
    with pytest.raises(NotReproducible, match="Restore a checkpoint"):
        trainer.replica.found(config)


def test_a_copy_that_is_put_back_gets_its_own_seals_back(lab):  # noqa: F811
    configs = lab.config("a"), lab.config("b", "a")
    others = [lab.start(1, bystander, config, LARGE, 3) for config in configs]
    lab.run(1, interrupted_with_damage_unseen, lab.config("c", "a"))
    assert lab.results(others[0]) == lab.results(others[1])


def training_on_the_damage(config):
    """The thread that syncs is held up until the model has taken two steps with the bad value."""
    trainer, worker = entered(config, LARGE, 1, inner_steps=3 * PARTS, parts=PARTS, overlap=8)
    thread, held, trained = trainer.replica._sync_thread, threading.Event(), threading.Event()
    settle = thread._settle
    with pytest.raises(NotReproducible), worker:
        trainer.run(worker, 3 * PARTS)
        wait_for(lambda: trainer.synced.syncs == PARTS)
        thread._settle = lambda: (held.set(), trained.wait(PATIENCE_S), settle())
        assert held.wait(PATIENCE_S)
        try:
            trainer.flip(WEIGHTS, PARTS - 1)
            trainer.spoil_the_model(worker)
            trainer.run(worker, 2)
            assert trainer.model.weight.median() < 1 and thread._box.staged
        finally:
            trained.set()
        trainer.run(worker, 10 * PARTS)
    assert trainer.largest_scale < 0.06


def test_no_other_part_is_offered_from_a_model_that_was_given_it(lab):  # noqa: F811
    lab.run(1, training_on_the_damage, lab.config("a"))


def flips_before_the_model_is_loaded(trainer):
    """The load has verified the part by then, and the other three will be offered first."""
    replica, take_load = trainer.replica, trainer.replica._take_load

    def flipping(*arguments):
        replica._take_load = take_load
        trainer.flip(WEIGHTS, PARTS - 1)
        take_load(*arguments)

    replica._take_load = flipping


def loading_the_damage(config, when):
    trainer = Trainer(Model(LARGE), **SPREAD_OUT)
    if when == "join":
        flips_before_the_model_is_loaded(trainer)
    with trainer.watch(trainer.replica.join(config)) as worker:
        if when == "repair":
            trainer.run(worker, 2 * PARTS)
            flips_before_the_model_is_loaded(trainer)
            trainer.flip_soon(MOMENTUM)
        trainer.until(worker, lambda _: trainer.reloads == (2 if when == "repair" else 1))
        name_the_end(worker)
        finish(trainer, worker)
    return digest(trainer)


def spread_out_bystander(config):
    trainer, worker = entered(config, LARGE, 2, **SPREAD_OUT)
    with worker:
        finish(trainer, worker)
    return digest(trainer)


@pytest.mark.parametrize("when", ["join", "repair"])
def test_nor_from_a_model_that_was_given_it_after_a_load(lab, when):  # noqa: F811
    other = lab.start(1, spread_out_bystander, lab.config("a"))
    assert lab.run(1, loading_the_damage, lab.config("b", "a"), when) == lab.results(other)


def saving_beside_a_copy(config, row):
    trainer, worker = entered(config, LARGE, 2)
    with worker:
        trainer.run(worker, 2 * PARTS)
        assert trainer.flip_soon(row, PARTS - 1).wait(PATIENCE_S)
        saved = safetensors.torch.load_file(worker.save("saved"))
        assert len(saved) == PARTS
        assert_sound(saved.values())
        name_the_end(worker)
        finish(trainer, worker)
    return digest(trainer)


@rows
def test_a_save_that_finds_it_waits_for_the_repair(lab, row):  # noqa: F811
    other = lab.start(1, bystander, lab.config("a"), LARGE, 2)
    assert lab.run(1, saving_beside_a_copy, lab.config("b", "a"), row) == lab.results(other)
