"""A bit flips in a streaming worker's frozen weights, which its program can reach too."""

import contextlib
from pathlib import Path

import pytest
import safetensors.torch
import torch

from swarmfill import NotReproducible, SwarmfillError, checkpoint
from tests.outer.flipping import LARGE, PARTS, Model, Trainer
from tests.outer.workers import finish, keep_files_here, name_the_end
from tests.torch.conftest import lab, one_thread, parent_of_ranks  # noqa: F401
from tests.torch.nodes import hear, tell
from tests.torch.schemes.streaming import wait_for
from tests.worker.rescue_files import rescue_files


def holding_a_step(config, flips):
    """The group stays at one step, whose roots are logged, until the checkpoint has been taken."""
    model = Model(LARGE)
    model.frozen = torch.nn.Parameter(torch.ones(LARGE), requires_grad=False)
    replica = (trainer := Trainer(model)).replica
    worker = replica.join(config) if config.neighbors else replica.found(config, size=2)
    core, commit = worker.core, worker.core.commit

    def held(*arguments, **options):
        if core.step == PARTS:
            core.commit = commit
            wait_for(lambda: core.poll() or core._engine.life.table.step == PARTS)
            model.frozen.data[7] += flips
            tell(f"held {flips}")
            hear("taken")
        return commit(*arguments, **options)

    core.commit = held
    with contextlib.suppress(SwarmfillError), worker:
        trainer.until(worker, lambda _: Path("taken").exists())


def pulling(config):
    """Several times, since either worker may be the first to answer."""
    hear("held True", "held False")
    try:
        for path in map(Path, "vwxyz"):
            pulled, _ = checkpoint.pull(config, path)
            assert (safetensors.torch.load_file(path)["model.frozen"] == 1).all()
            assert len(pulled.witnesses) == 2
    finally:
        tell("taken")


def test_the_log_confirms_no_checkpoint_that_has_it(lab):  # noqa: F811
    flipped = lab.start(1, holding_a_step, lab.config("a"), True)
    sound = lab.start(1, holding_a_step, lab.config("b", "a"), False)
    lab.run(1, pulling, lab.config("c", "a"))
    lab.results(flipped), lab.results(sound)


def training(config, size, flips):
    """Says whether it went on, and whether its frozen weight is right in the end."""
    keep_files_here()
    model = Model(LARGE)
    model.frozen = torch.nn.Parameter(torch.ones(LARGE), requires_grad=False)
    replica, went_on = (trainer := Trainer(model)).replica, False
    worker = replica.join(config) if config.neighbors else replica.found(config, size=size)
    with contextlib.suppress(NotReproducible), worker:
        trainer.run(worker, 3 * PARTS - worker.step)
        model.frozen.data[7] += flips
        if flips:
            trainer.until(worker, lambda _: trainer.reloads)
            name_the_end(worker)
        finish(trainer, worker)
        went_on = True
    return went_on, bool((model.frozen == 1).all())


@pytest.mark.parametrize(
    ("ends", "kept"),
    [([(False, False)], [2]), ([(True, True)] * 2, []), ([(True, True)] * 3, [])],
    ids=["alone", "pair", "three"],
)
def test_any_other_copy_repairs_it_and_a_lone_worker_stops(lab, ends, kept):  # noqa: F811
    configs = [lab.config(name, "" if name == "a" else "a") for name in "abc"[: len(ends)]]
    workers = [lab.start(1, training, each, len(ends), not each.neighbors) for each in configs]
    assert [lab.results(each)[0] for each in workers] == ends
    files = map(safetensors.torch.load_file, rescue_files(lab.folder))
    assert sorted(each["model.frozen"][7] for each in files) == kept
