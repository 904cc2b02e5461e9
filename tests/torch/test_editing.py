"""A loop changes replicated tensors between two commits, in a declared block or outside one."""

import contextlib
import os
import signal
import threading
import time

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

from swarmfill import ConfigError, NotReproducible, SwarmfillError, checkpoint
from swarmfill.torch import Replica, StreamingDiLoCo
from swarmfill.torch.state.sharding import local
from tests.torch.edits import Tuned, each_scheme, frozen_in
from tests.torch.edits import folder as folder
from tests.torch.nodes import Job, whole
from tests.torch.schemes.streaming import wait_for
from tests.torch.support import bits, in_background, together
from tests.worker.rescue_files import is_marked, rescue_files


@each_scheme
def test_an_undeclared_edit_stops_by_name_and_leaves_a_file(configs, folder, scheme):
    tuned = Tuned(scheme)
    with (
        pytest.raises(NotReproducible, match=r"in 'model\.0\.weight'.*editing\(undo=True\)"),
        tuned.replica.found(configs[0]) as worker,
    ):
        tuned.train(worker, 4)
        thread = getattr(tuned.replica, "_sync_thread", None)
        with thread.held() if thread else contextlib.nullcontext():  # Not inside its `apply`.
            tuned.frozen.data.mul_(3)
        tuned.train(worker, 10_000)
    (file,) = rescue_files(folder)
    assert is_marked(file) and (frozen_in(file) == 3).all() and (tuned.frozen == 3).all()


def test_a_teacher_that_the_loop_moves_through_data_is_refused(configs):
    model, teacher = torch.nn.Linear(3, 1), torch.nn.Linear(3, 1)
    replica = Replica(model, torch.optim.SGD(model.parameters()), extra={"teacher": teacher})
    with replica.found(configs[0]) as worker, pytest.raises(NotReproducible):
        for _ in range(20):
            model(torch.ones(3)).backward()
            worker.commit()
            teacher.weight.data.lerp_(model.weight.data, 0.1)


@each_scheme
@pytest.mark.parametrize("rebinds", [False, True])
def test_a_declared_edit_reaches_a_save_a_standby_and_a_joiner(configs, tmp_path, scheme, rebinds):
    tuned, spare, late = (Tuned(scheme) for _ in configs)
    with tuned.replica.found(configs[0]) as worker, spare.replica.standby(configs[1]) as standby:
        waiting = in_background(standby.wait)
        while standby.core.step < 5:
            tuned.train(worker, 2)
        with worker.editing():
            if rebinds:
                tuned.frozen.data = tuned.frozen * 3
            else:
                tuned.frozen.mul_(3)
        assert (frozen_in(worker.save(tmp_path / "saved")) == 3).all()
        while not ((spare.frozen == 3).all() or waiting.done()):  # Its step moves during the pull.
            tuned.train(worker, 2)
        goal = worker.core.step + 5
        while standby.core.step < goal and not waiting.done():
            tuned.train(worker, 2)
        assert not waiting.done() and (spare.frozen == 3).all()
        joining = in_background(late.replica.standby, configs[2])
        while not joining.done():
            tuned.train(worker, 2)
        with joining.result():
            assert (late.frozen == 3).all() and (tuned.frozen == 3).all()
        standby.core.interrupt()
        waiting.exception()


def test_a_pair_of_replicas_edits_at_one_step(configs):
    pair, here = [Tuned("replica"), Tuned("replica")], threading.Barrier(2)

    def loop(at, worker):
        pair[at].train(worker, 3 - worker.step)
        here.wait(60)
        with worker.editing():
            pair[at].frozen.mul_(3)
        pair[at].train(worker, 6 - worker.step)
        return worker.statistics().reloads, bool((pair[at].frozen == 3).all())

    assert together(configs, [each.replica for each in pair], loop) == [(0, True)] * 2


@each_scheme
def test_one_of_a_pair_evaluates_other_weights_and_gets_its_own_back(configs, scheme):
    pair, done = [Tuned(scheme), Tuned(scheme)], threading.Barrier(2)

    def loop(at, worker):
        tuned = pair[at]
        tuned.train(worker, 4)
        if at:
            before = bits(tuned.model[1].parameters())
            with contextlib.suppress(KeyError), worker.editing(undo=True):
                tuned.frozen.add_(0.1).sub_(0.05)
                tuned.model[1].weight.data = torch.zeros(1, 256)
                with pytest.raises(ValueError, match="Leave the `editing` block"):
                    worker.commit()
                raise KeyError
            assert bits(tuned.model[1].parameters()) == before
        if scheme != "replica" and worker.core.size > 1:
            with pytest.raises(ConfigError, match="same step of the group"), worker.editing():
                pass
        tuned.train(worker, 20 - worker.step)
        done.wait(60)
        return worker.core.controls.mismatches, bool((tuned.frozen == 1).all())

    assert together(configs, [each.replica for each in pair], loop) == [(0, True)] * 2


def test_frozen_rows_that_are_swapped_during_a_sync_are_seen(configs):
    (model := torch.nn.Linear(16, 16)).weight.requires_grad_(False)
    replica = StreamingDiLoCo(model, torch.optim.SGD([model.bias]))
    with replica.found(configs[0]):
        replica.state.capture().watch()
        model.weight.data[:2] = 0
        capture = replica.state.capture()
        assert capture.swapped() or capture.watch()()


@each_scheme
@pytest.mark.parametrize("undo", [True, False])
def test_a_save_inside_the_block_is_refused_by_that_name(configs, tmp_path, scheme, undo):
    tuned, path = Tuned(scheme), tmp_path / "saved"
    with tuned.replica.found(configs[0]) as worker:
        with worker.editing(undo):
            tuned.frozen.data += 1
            with pytest.raises(SwarmfillError, match=r"Cannot save.* in `editing`"):
                worker.save(path)
        tuned.train(worker, 2)
        assert (frozen_in(worker.save(path)) == (1 if undo else 2)).all()


def test_a_swap_that_outlasts_syncs_reaches_no_checkpoint_and_costs_nothing(configs, tmp_path):
    tuned, path = Tuned("streaming"), tmp_path / "pulled"
    with tuned.replica.found(configs[0]) as worker:
        tuned.train(worker, 4)
        tuned.frozen.data[3:5] = 0
        tuned.sync_on(worker, 20)
        with pytest.raises(SwarmfillError, match="Cannot save"):
            worker.save(path)
        pulling = in_background(checkpoint.pull, configs[1], path)
        with contextlib.suppress(TimeoutError):
            pulling.exception(1)
        assert not path.exists()
        tuned.frozen.data[3:5] = 1
        while not pulling.done():
            tuned.train(worker, 2)
        tuned.train(worker, 4)
        assert (frozen_in(path if path.exists() else worker.save(path)) == 1).all()
        assert not worker.statistics().reloads


@pytest.mark.parametrize("kind", [torch.float32, torch.float16])
def test_frozen_weights_may_get_other_memory_for_an_evaluation(configs, tmp_path, kind):
    """As in PEFT's `merge_adapter(safe_merge=True)`, and in `model.half()`."""
    tuned = Tuned("streaming")
    with tuned.replica.found(configs[0]) as worker:
        tuned.train(worker, 4)
        with worker.editing(undo=True):
            tuned.frozen.data = (tuned.frozen * 3).to(kind)
            tuned.sync_on(worker, 20)
            checkpoint.pull(configs[1], tmp_path / "pulled")
        tuned.train(worker, 4)
        files = tmp_path / "pulled", worker.save(tmp_path / "saved")
    assert all((each == 1).all() for each in (tuned.frozen, *map(frozen_in, files)))


@pytest.mark.parametrize("kind", [torch.float32, torch.float16])
def test_but_not_for_good_unless_that_is_declared(configs, kind):
    tuned = Tuned("streaming")
    with (
        pytest.raises(NotReproducible, match=r"0\.weight"),
        tuned.replica.found(configs[0]) as worker,
    ):
        tuned.train(worker, 4)
        tuned.frozen.data = (tuned.frozen * 3).to(kind)
        tuned.model[0].forward = lambda given: given
        tuned.train(worker, 10_000)


def test_a_parameter_that_an_evaluation_has_replaced_comes_back(configs):
    """As when PEFT merges an adapter into quantized weights."""
    tuned = Tuned("replica")
    with tuned.replica.found(configs[0]) as worker, worker.editing(undo=True):
        tuned.model[0].weight = nn.Parameter(tuned.frozen * 3, requires_grad=False)
    assert tuned.model[0].weight is tuned.frozen


@each_scheme
@pytest.mark.parametrize("is_declared", [False, True])
def test_one_that_stays_replaced_is_refused_since_the_group_keeps_the_old(
    configs, folder, scheme, is_declared
):
    tuned, refused = Tuned(scheme), pytest.raises(NotReproducible, match=r"0\.weight' was replaced")
    with refused, tuned.replica.found(configs[0]) as worker:
        tuned.train(worker, 4)
        with worker.editing() if is_declared else contextlib.nullcontext():
            tuned.model.load_state_dict({"0.weight": tuned.frozen * 3}, strict=False, assign=True)
        tuned.train(worker, not is_declared)
    (file,) = rescue_files(folder)
    assert not is_marked(file) and (frozen_in(file) == 1).all()


def test_a_joiner_that_gets_its_rank_just_after_a_streaming_edit_takes_it(configs):
    pair, go, end = [Tuned("streaming"), Tuned("streaming")], threading.Event(), threading.Event()

    def late():
        with pair[1].replica.join(configs[1]) as worker:
            while not end.is_set():
                pair[1].train(worker, 1)

    begin = pair[1].replica.worker
    pair[1].replica.worker = lambda core: go.wait(60) and begin(core)
    with pair[0].replica.found(configs[0]) as worker:
        joining, life = in_background(late), worker.core._engine.life
        while life.standing.members < 2:
            pair[0].train(worker, 1)
        with worker.editing():
            pair[0].frozen.mul_(3)
            go.set()
            wait_for(lambda: pair[1].replica._sync_thread)
            time.sleep(0.2)  # For its request to reach the leader.
        while not (joining.done() or (pair[1].frozen == 3).all()):
            pair[0].train(worker, 1)
        pair[0].train(worker, 8)
        end.set()
    joining.result(60)
    assert all((each.frozen == 3).all() for each in pair)


def test_plain_diloco_does_not_seal_frozen_weights_that_change_during_apply(configs, folder):
    tuned, due = Tuned("diloco"), []
    tell = tuned.replica._tell_progress

    def inside_apply(*arguments):
        tuned.frozen.data[7] += due.pop() if due else 0
        tell(*arguments)

    tuned.replica._tell_progress = inside_apply
    with (
        pytest.raises(NotReproducible, match=r"in 'model\.0\.weight'"),
        tuned.replica.found(configs[0]) as worker,
    ):
        tuned.train(worker, 4)
        due.append(1)
        tuned.train(worker, 20)
    assert list(map(is_marked, rescue_files(folder))) == [True]


def test_so_one_of_a_pair_is_repaired(configs):
    pair, end = [Tuned("diloco"), Tuned("diloco")], threading.Event()
    tell, due = pair[1].replica._tell_progress, []

    def inside_apply(*arguments):
        pair[1].frozen.data[7] += due.pop() if due else 0
        tell(*arguments)

    def loop(at, worker):
        pair[at].train(worker, 4)
        due.extend([1] * at)
        while not (end.is_set() or (at and worker.statistics().reloads)):
            pair[at].train(worker, 1)
        end.set()
        return bool((pair[at].frozen == 1).all())

    pair[1].replica._tell_progress = inside_apply
    assert together(configs, [each.replica for each in pair], loop) == [True] * 2


def evaluating(config, scheme, kind):
    job = Job(scheme, kind)
    with job.replica.found(config) as worker:
        job.step(worker)
        before = [*map(whole, job.model.parameters())]
        with pytest.raises(ConfigError, match="several ranks"), worker.editing():
            pass
        with worker.editing(undo=True), torch.no_grad():
            for each in job.model.parameters():
                each.add_(1)
        assert [*map(whole, job.model.parameters())] == before
        job.step(worker)


@pytest.mark.parametrize(
    ("scheme", "kind"), [("replica", "ddp"), ("replica", "fsdp"), ("streaming", "fsdp")]
)
def test_each_rank_gets_its_rows_back(lab, scheme, kind):
    lab.run(2, evaluating, lab.config("a"), scheme, kind)


def entering_late(config):
    """Rank 1's rows lie in the state's own memory, which rank 0's sync thread may hash any time."""
    model = nn.Sequential(nn.Linear(1024, 1024).requires_grad_(False), nn.Linear(1024, 2))
    fully_shard(model, mesh=dist.init_device_mesh("cpu", (2,)))
    replica = StreamingDiLoCo(model, torch.optim.SGD(model[1].parameters(), 0.1), inner_steps=4)
    with replica.found(config) as worker:
        if not dist.get_rank():
            time.sleep(0.3)
            replica.state.seals.verify()
        with worker.editing(undo=True), torch.no_grad():
            local(model[0].weight).add_(1)
            model(torch.ones(1024))
        model(torch.ones(1024)).sum().backward()
        worker.commit()
        return worker.statistics().reloads


def test_no_rank_edits_before_rank_0_has_entered_the_block(lab):
    assert lab.run(2, entering_late, lab.config("a")) == [0, 0]


def outlasting_a_sync(config, edits):
    job = Job("diloco", "fsdp" if edits else "plain")
    worker = job.replica.join(config) if edits else job.replica.found(config, size=2)
    with worker:
        while worker.step < 24:
            if edits and worker.step in (8, 12):
                with worker.editing(undo=True), torch.no_grad():
                    local(job.bare.frozen.weight).add_(1)
                    time.sleep(0.5)
            job.step(worker)
        return worker.statistics().reloads


def test_plain_diloco_hashes_no_ranks_rows_inside_the_block(lab):
    sound = lab.start(1, outlasting_a_sync, lab.config("a"), False)
    editing = lab.start(2, outlasting_a_sync, lab.config("b", "a"), True)
    assert (lab.results(editing), lab.results(sound)) == ([0, 0], [0])


def failing(config, scheme, folder):
    """Rank 1 writes its rows only after rank 0 has left the block with an error."""
    job = Job(scheme, "fsdp")
    with job.replica.found(config) as worker:
        job.step(worker)
        with contextlib.suppress(KeyError), worker.editing(undo=True), torch.no_grad():
            if dist.get_rank():
                wait_for((folder / "left").exists)
                local(job.bare.frozen.weight).add_(1)
                (folder / "written").touch()
                wait_for((folder / "looked").exists)
            raise KeyError
        if not dist.get_rank():
            (folder / "left").touch()
            wait_for((folder / "written").exists)
            assert worker.core.controls._is_editing
            (folder / "looked").touch()
        for _ in range(8):
            job.step(worker)


@pytest.mark.parametrize("scheme", ["replica", "diloco"])
def test_after_an_error_rank_0_stays_in_the_block_until_all_have_left_it(lab, tmp_path, scheme):
    lab.run(2, failing, lab.config("a"), scheme, tmp_path)


def dying(config, folder):
    os.environ["TMPDIR"] = str(folder)
    model = nn.Sequential(nn.Linear(256, 256).requires_grad_(False), nn.Linear(256, 2))
    nn.init.ones_(model[0].weight)
    fully_shard(model, mesh=dist.init_device_mesh("cpu", (2,)))
    replica = StreamingDiLoCo(model, torch.optim.SGD(model[1].parameters(), 0.01), inner_steps=2)
    with replica.found(config) as worker:
        for _ in range(8):
            model(torch.ones(256)).sum().backward()
            worker.commit()
        with worker.editing(undo=True), torch.no_grad():
            local(model[0].weight).add_(1)
            if dist.get_rank():
                os.kill(os.getpid(), signal.SIGKILL)
            dist.barrier()


def test_rank_0_puts_back_the_rows_of_a_rank_that_dies_in_the_block(lab, folder):
    lab.ends(lab.start(2, dying, lab.config("a"), folder))
    (file,) = rescue_files(folder)
    assert not is_marked(file) and (frozen_in(file) == 1).all()
