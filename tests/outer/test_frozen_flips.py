"""A bit flips in a streaming worker's frozen weights, which its program can reach too."""

import contextlib
from pathlib import Path

import pytest
import safetensors.torch
import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

from swarmfill import NotReproducible, SwarmfillError, checkpoint
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from swarmfill.torch.state.sharding import local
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


def test_no_offer_comes_from_a_flipped_frozen_weight(lab):  # noqa: F811
    model = torch.nn.Linear(1, 1, bias=False)
    model.base = torch.nn.Parameter(torch.zeros(64, 64), requires_grad=False)
    torch.nn.init.ones_(model.weight)
    optimizer = torch.optim.SGD([model.weight], 0.1)
    replica = StreamingDiLoCo(model, optimizer, inner_steps=1)
    with pytest.raises(NotReproducible), replica.found(lab.config("a")) as worker:
        while True:
            if worker.step >= 5:
                model.base.data[0, 0] = 2.0  # One bit.
            (model.weight * model.base.sum()).sum().backward()
            worker.commit()
    assert replica.synced(stale=True)["weight"].item() == 1


def with_constant_buffers():
    model = torch.nn.Linear(1, 8, bias=False)
    torch.nn.init.ones_(model.weight)
    model.register_buffer("base", torch.zeros(64, 64))
    model.register_buffer("base_mask", torch.ones(3, dtype=torch.bool))
    model.register_buffer("base_count", torch.tensor(3))
    model.register_buffer("base_of_none", torch.zeros(0))
    return model, torch.optim.SGD([model.weight], 0.1)


def test_nor_from_a_flipped_constant_buffer(lab):  # noqa: F811
    model, optimizer = with_constant_buffers()
    replica = StreamingDiLoCo(model, optimizer, inner_steps=1, constant_buffers=["base*"])
    with pytest.raises(NotReproducible), replica.found(lab.config("a")) as worker:
        while True:
            if worker.step >= 5:
                model.base.data[0, 0] = 2.0
            (model.weight * model.base.sum()).sum().backward()
            worker.commit()
    assert (replica.synced(stale=True)["weight"] == 1).all()


def flipping_a_ranks_buffer(config, scheme):
    """Gives the commits that passed, and the error."""
    keep_files_here()
    model, optimizer = with_constant_buffers()
    wrapped, passed = DistributedDataParallel(model), 0
    options = {} if scheme is Replica else {"inner_steps": 2}
    with scheme(wrapped, optimizer, constant_buffers=["base*"], **options).found(config) as worker:
        try:
            while passed < 8:
                if passed == 5 and dist.get_rank():
                    model.base.data[0, 0] = 2.0
                wrapped(model.base.sum().reshape(1)).sum().backward()
                worker.commit()
                passed += 1
        except NotReproducible as error:
            return passed, str(error).split(" differ")[0]
    return passed, ""


@pytest.mark.parametrize("scheme", [Replica, DiLoCo, StreamingDiLoCo])
def test_a_flip_in_one_ranks_constant_buffer_stops_that_very_commit(lab, scheme):  # noqa: F811
    ends = lab.run(2, flipping_a_ranks_buffer, lab.config("a"), scheme)
    assert ends == [(5, "Rank 1's rows of the frozen 'model.base'")] * 2


def adapting(config, size, flips, wrap=None, from_step=5):
    """The adapter's gradient is zero unless the base has changed. Says how the worker ended."""
    keep_files_here()
    model = torch.nn.Linear(1, 8, bias=False)
    torch.nn.init.ones_(model.weight)
    model.base = torch.nn.Parameter(torch.zeros(64, 64), requires_grad=False)
    if wrap:
        fully_shard(model, mesh=dist.init_device_mesh("cpu", (dist.get_world_size(),)))
    replica = StreamingDiLoCo(model, torch.optim.SGD([model.weight], 0.1), inner_steps=1)
    worker = replica.join(config) if config.neighbors else replica.found(config, size=size)
    if wrap == "apart":  # As rows on a GPU are from the whole.
        model.base._local_tensor.data = model.base._local_tensor.clone()
    flips &= dist.get_rank() == dist.get_world_size() - 1
    with contextlib.suppress(NotReproducible), worker:
        while worker.step < 40:
            if flips and worker.step >= from_step:
                flips, local(model.base.detach())[0, 0] = False, 2.0
            model.weight.grad = torch.zeros_like(model.weight)
            local(model.weight.grad).add_(local(model.base.detach()).sum())
            worker.commit()
        return bool((local(replica.synced()["weight"]) == 1).all())
    return "stopped"


@pytest.mark.parametrize(
    ("ranks", "wrap", "end"), [(1, None, True), (2, "shared", True), (2, "apart", "stopped")]
)
def test_no_step_from_it_reaches_the_group(lab, ranks, wrap, end):  # noqa: F811
    sound = lab.start(1, adapting, lab.config("a"), 2, False)
    flipped = lab.start(ranks, adapting, lab.config("b", "a"), 2, True, wrap)
    assert (lab.results(sound), lab.results(flipped)) == ([True], [end] * ranks)


def test_nor_does_one_from_a_flip_in_a_ranks_own_rows_before_its_first_commit(lab):  # noqa: F811
    sound = lab.start(1, adapting, lab.config("a"), 2, False)
    flipped = lab.start(2, adapting, lab.config("b", "a"), 2, True, "apart", 0)
    assert (lab.results(sound), lab.results(flipped)) == ([True], ["stopped"] * 2)


def flipped_on_the_way_in(config, wrap):
    """The last rank's bit flips as soon as it has its rows. Says what the first commit did."""
    keep_files_here()
    model = torch.nn.Linear(1, 8, bias=False)
    torch.nn.init.ones_(model.weight)
    model.base = torch.nn.Parameter(torch.zeros(64, 64), requires_grad=False)
    if wrap == "fsdp":
        fully_shard(model, mesh=dist.init_device_mesh("cpu", (2,)))
    wrapped = DistributedDataParallel(model) if wrap == "ddp" else model
    due = [dist.get_rank() == dist.get_world_size() - 1]

    def flip():
        if due and due.pop():
            local(model.base.detach())[0, 0] = 2.0

    optimizer = torch.optim.SGD([model.weight], 0.1)
    replica = StreamingDiLoCo(wrapped, optimizer, inner_steps=1, after_load=flip)
    if wrap == "fsdp":  # As rows on a GPU are from the whole.
        model.base._local_tensor.data = model.base._local_tensor.clone()
    with replica.join(config) if config.neighbors else replica.found(config) as worker:
        flip()
        model.weight.grad = torch.zeros_like(model.weight)
        local(model.weight.grad).add_(local(model.base.detach()).sum())
        try:
            worker.commit()
        except NotReproducible as error:
            return "stopped" if "Rank 1's rows of the frozen 'model.base'" in str(error) else error
        return "repairs" if replica.state.seals.damaged or worker.statistics().reloads else "missed"


@pytest.mark.parametrize("wrap", ["fsdp", "ddp"])
def test_a_founders_first_commit_finds_a_flip_in_a_ranks_rows(lab, wrap):  # noqa: F811
    assert lab.run(2, flipped_on_the_way_in, lab.config("a"), wrap) == ["stopped"] * 2


@pytest.mark.parametrize(("wrap", "ends"), [(None, ["repairs"]), ("fsdp", ["stopped"] * 2)])
def test_a_joiners_first_commit_finds_a_flip_from_inside_its_join(lab, wrap, ends):  # noqa: F811
    sound = lab.start(1, adapting, lab.config("a"), 2, False)
    flipped = lab.start(len(ends), flipped_on_the_way_in, lab.config("b", "a"), wrap)
    assert (lab.results(flipped), lab.results(sound)) == (ends, [True])
