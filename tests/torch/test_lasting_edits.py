"""A declared edit reaches the copies that cannot make it, whenever its trainer goes."""

import contextlib
import sys
import threading
import time

import pytest
import safetensors.torch
import torch
from torch import nn

import swarmfill
from swarmfill import ConfigError, NotReproducible, checkpoint
from swarmfill.group.events import Behind
from swarmfill.torch.schemes.local.sync_thread import HUNG_S
from swarmfill.worker import edits
from tests.torch.edits import Tuned, each_scheme, frozen_in
from tests.torch.edits import folder as folder
from tests.torch.schemes.streaming import wait_for
from tests.torch.support import in_background, together
from tests.worker.rescue_files import rescue_files


@contextlib.contextmanager
def following(spare, config, tuned, worker):
    with spare.replica.standby(config) as standby:
        waiting, goal = in_background(standby.core.wait), worker.core.step + 5
        while standby.core.step < goal:
            tuned.train(worker, 2)
        try:
            yield standby.core, waiting
        finally:
            standby.core.interrupt()
            waiting.exception()


@each_scheme
@pytest.mark.parametrize("steps", [0, 1])
def test_the_last_trainer_leaves_once_a_standby_has_its_edit(
    configs, folder, scheme, steps, monkeypatch
):
    monkeypatch.setattr(edits, "WAIT_S", 0.0)  # As beside a standby that is slow.
    tuned, spare = Tuned(scheme), Tuned(scheme)
    with tuned.replica.found(configs[0]) as worker, following(spare, configs[1], tuned, worker):
        with worker.editing():
            tuned.frozen.mul_(3)
        tuned.train(worker, steps)
        last = worker.step
        worker.close()
        assert (spare.frozen == 3).all() and worker.step == last and not rescue_files(folder)


@each_scheme
def test_the_only_trainers_block_returns_once_a_lagging_standby_has_its_edit(configs, scheme):
    def apply_late(*arguments):
        del engine._apply
        time.sleep(1)
        return engine._apply(*arguments)

    tuned, spare = Tuned(scheme), Tuned(scheme)
    with (
        tuned.replica.found(configs[0]) as worker,
        following(spare, configs[1], tuned, worker) as (standby, _),
    ):
        engine = standby._engine
        engine._apply = apply_late
        tuned.train(worker, 2)
        last = worker.step
        with worker.editing():
            tuned.frozen.mul_(3)
        assert (spare.frozen == 3).all() and worker.step == last
        tuned.train(worker, 4)


def test_an_edit_that_outlasts_the_groups_patience_stops_only_its_trainer(configs, folder):
    def late():
        with pair[1].replica.join(configs[1]) as worker:
            while not end.wait(0.02):
                pair[1].train(worker, 1)
            pair[1].train(worker, 6)

    pair, go, end = [Tuned("diloco"), Tuned("diloco")], threading.Event(), threading.Event()
    begin, joiner = pair[1].replica.worker, pair[1].replica
    joiner.worker = lambda core: go.wait(60) and begin(core)
    with pair[0].replica.found(configs[0]) as worker, contextlib.ExitStack() as stack:
        joining, life = in_background(late), worker.core._engine.life
        stack.callback(end.set)
        stack.callback(go.set)
        while life.standing.members < 2:
            pair[0].train(worker, 1)
        with pytest.raises(NotReproducible, match="has gone on without this worker"):
            with worker.editing():
                worker.core.controls.set_patience(0)  # As after ten minutes.
                pair[0].frozen.mul_(3)
                go.set()
                while not (joiner._sync_thread and joiner._core.step > life.step + 1):
                    assert not joining.done()
                    time.sleep(0.05)
            pair[0].train(worker, 100)
    joining.result()
    (file,) = rescue_files(folder)
    assert (frozen_in(file) == 3).all()


def test_the_steps_in_which_it_waits_use_up_no_batch(configs, monkeypatch):
    monkeypatch.setattr(edits, "WAIT_S", 0.0)
    tuned, spare = (Tuned("replica", sampler=swarmfill.Sampler(100_000, 1)) for _ in range(2))
    with tuned.replica.found(configs[0]) as worker, following(spare, configs[1], tuned, worker):
        with worker.editing():
            tuned.frozen.mul_(3)
        due, last = [*tuned.replica.sampler.batch(0, 1)], worker.step
        with pytest.raises(SystemExit), worker:
            sys.exit(0)
        assert (spare.frozen == 3).all() and worker.step == last
        assert [*tuned.replica.sampler.batch(0, 1)] == due


def test_a_standby_applies_no_update_that_follows_an_edit_which_it_lacks(
    configs, tmp_path, folder, monkeypatch
):
    monkeypatch.setattr(edits, "WAIT_S", 1.0)
    tuned, spare, may_apply = Tuned("streaming"), Tuned("streaming"), threading.Event()
    tell = spare.replica._tell_progress
    spare.replica._tell_progress = lambda *progress: may_apply.wait(60) and tell(*progress)
    may_apply.set()
    with (
        tuned.replica.found(configs[0]) as worker,
        following(spare, configs[1], tuned, worker) as (standby, _),
    ):
        may_apply.clear()
        tuned.sync_on(worker, 2)
        with worker.editing():
            edited_at = worker.core.step
            tuned.frozen.mul_(3)
        assert worker.core.step > edited_at
        worker.core.interrupt()
        worker.close()
        may_apply.set()
        wait_for(lambda: standby._engine.life.phase.name == "STANDBY_REPAIRING")
        wait_for(lambda: standby._engine.keeper.is_savable)
        kept = standby.save(tmp_path / "kept")
        assert checkpoint.read(kept, "read")[0].step == edited_at and (frozen_in(kept) == 1).all()
        assert [bool((frozen_in(each) == 3).all()) for each in rescue_files(folder)] == [True]


@pytest.mark.parametrize("is_saved_again", [False, True])
def test_no_file_from_before_an_edit_mends_what_that_wrote(
    configs, tmp_path, folder, is_saved_again
):
    tuned, path = Tuned("streaming"), tmp_path / "saved"
    with pytest.raises(NotReproducible), tuned.replica.found(configs[0]) as worker:
        tuned.train(worker, 4)
        worker.save(path)
        with worker.editing():
            tuned.frozen.mul_(3)
        tuned.train(worker, 4)
        if is_saved_again:
            worker.save(path)
        tuned.frozen.data.view(torch.int32)[0, 0] ^= 1
        tuned.train(worker, 10_000)
    files = [*rescue_files(folder), path]
    if is_saved_again:
        assert (frozen_in(checkpoint.mend(files, tmp_path / "mended")) == 3).all()
    else:
        with pytest.raises(ConfigError, match=r"0\.weight"):
            checkpoint.mend(files, tmp_path / "mended")


@pytest.mark.parametrize("scheme", ["diloco", "streaming"])
def test_the_group_waits_for_the_only_trainer_while_it_edits(configs, scheme):
    tuned, asked = Tuned(scheme), [0.0]
    with tuned.replica.found(configs[0]) as worker:
        worker.core.controls.set_patience = asked.append
        with worker.editing():
            assert asked[-1] == HUNG_S
        assert asked[-1] == 0


class Shifted(Tuned):
    def _adapt(self, scheme, optimizer, **options):
        nn.init.zeros_(self.model[1].bias).requires_grad_(False)
        optimizer = torch.optim.SGD([self.model[1].weight], 0.01)
        return super()._adapt(scheme, optimizer, averaged_parameters=["1.bias"], **options)


@pytest.mark.parametrize("scheme", ["diloco", "streaming"])
@pytest.mark.parametrize("steps", [4, 5])
def test_an_edit_of_an_averaged_parameter_counts_at_once_and_only_once(
    configs, tmp_path, scheme, steps
):
    tuned, restored = Shifted(scheme), Shifted(scheme)
    with tuned.replica.found(configs[0]) as worker:
        tuned.train(worker, steps)
        with worker.editing():
            tuned.model[1].bias.fill_(0.3)
        swarmfill.restore(restored.replica.state, worker.save(tmp_path / "saved"))
        assert restored.model[1].bias == 0.3
        tuned.train(worker, 8)
        swarmfill.restore(restored.replica.state, worker.save(tmp_path / "saved"))
        assert restored.model[1].bias == 0.3 == tuned.model[1].bias


def test_no_pull_undoes_an_edit_that_has_reached_nobody(configs, folder):
    tuned = Tuned("streaming")
    with tuned.replica.found(configs[0]) as worker:
        tuned.train(worker, 4)
        with pytest.raises(NotReproducible, match="a pull would undo it"), worker.editing():
            tuned.frozen.mul_(3)
            behind = Behind("the updates are no longer kept", worker.core.controls.run, ())
            worker.core._engine.sidecar.post(behind)
    (file,) = rescue_files(folder)
    assert (frozen_in(file) == 3).all()


def test_an_edit_that_no_holder_could_take_is_refused(configs):
    tuned = Tuned("streaming")
    with tuned.replica.found(configs[0]) as worker:
        tuned.train(worker, 4)
        with pytest.raises(NotReproducible, match="another dtype or shape"), worker.editing():
            tuned.frozen.data = tuned.frozen.half()


def test_a_standby_takes_an_edit_that_changes_the_gradients_length(configs):
    tuned, spare = Tuned("replica"), Tuned("replica")
    with (
        tuned.replica.found(configs[0]) as worker,
        following(spare, configs[1], tuned, worker) as (standby, waiting),
    ):
        with worker.editing():
            tuned.model[1].bias.requires_grad_(False)
        goal = worker.step + 5
        while standby.step < goal and not waiting.done():
            tuned.train(worker, 1)
        assert not (waiting.done() or spare.model[1].bias.requires_grad)


@pytest.mark.parametrize("size", [2, 3])
def test_workers_that_sat_a_step_out_take_the_edit_that_followed_it(configs, size):
    def loop(at, worker):
        tuned = group[at]
        worker.core.controls.set_patience(60)
        tuned.train(worker, 4 - worker.step)
        done.wait(60)
        if at == size - 1:
            tuned.train(worker, 1)
            with worker.editing():
                tuned.frozen.mul_(3)
        else:
            worker._sit_out()  # As `batches` does for a worker that has none.
        tuned.train(worker, 1)  # The editor then leaves, while the others pull.
        return bool((tuned.frozen == 3).all())

    group, done = [Tuned("replica") for _ in range(size)], threading.Barrier(size)
    assert all(together(configs[:size], [each.replica for each in group], loop))


class Masked(Tuned):
    def _adapt(self, scheme, optimizer, **options):
        self.model.register_buffer("mask", torch.ones(4))
        return super()._adapt(scheme, optimizer, constant_buffers=["mask"], **options)


def mask_in(path):
    return safetensors.torch.load_file(path)["model.mask"]


@each_scheme
def test_an_edit_may_assign_a_constant_buffer(configs, tmp_path, scheme):
    tuned = Masked(scheme)
    with tuned.replica.found(configs[0]) as worker:
        tuned.train(worker, 2)
        with worker.editing():
            tuned.model.mask = torch.zeros(4)
        tuned.train(worker, 2)
        assert not (tuned.model.mask.any() or mask_in(worker.save(tmp_path / "saved")).any())


def test_so_may_after_step(configs, tmp_path):
    tuned = Masked("replica", after_step=lambda n: setattr(model, "mask", model.mask + 1))
    model = tuned.model
    with tuned.replica.found(configs[0]) as worker:
        tuned.train(worker, 2)
        assert (mask_in(worker.save(tmp_path / "saved")) == 3).all()


@each_scheme
def test_anywhere_else_it_may_only_be_copied_or_cast(configs, scheme):
    tuned = Masked(scheme)
    with tuned.replica.found(configs[0]) as worker:
        for change in torch.clone, torch.Tensor.half:
            tuned.model.mask = change(tuned.model.mask)
            tuned.train(worker, 1)
        tuned.model.mask = torch.zeros(4)
        with pytest.raises(NotReproducible, match=r"'model\.mask' was replaced"):
            tuned.train(worker, 1)


def test_nor_is_one_left_behind_before_the_run(configs):
    tuned = Masked("replica")
    tuned.model.mask = torch.zeros(4)
    with pytest.raises(ConfigError, match=r"'model\.mask' was replaced"):
        tuned.replica.found(configs[0])
