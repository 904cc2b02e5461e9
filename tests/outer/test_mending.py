"""Every copy of a streaming run is damaged. Each worker keeps its own, and the files mend."""

import contextlib
import threading
from pathlib import Path

import pytest
import torch.distributed as dist

from swarmfill import ConfigError, JoinRefused, NotReproducible, SwarmfillError, checkpoint, restore
from swarmfill.checkpoint import file_format as form
from swarmfill.worker.checking.self_check import SelfCheck
from tests.outer.flipping import LARGE, MOMENTUM, PARTS, PATIENCE_S, WEIGHTS, Model, Trainer
from tests.outer.workers import bystander, entered, finish, keep_files_here, name_the_end
from tests.torch.conftest import lab, one_thread, parent_of_ranks  # noqa: F401
from tests.torch.nodes import hear, tell
from tests.torch.schemes.streaming import wait_for
from tests.worker.crashes import kill_together, sidecar_pid, voters
from tests.worker.rescue_files import rescue_files


def cut_off(*_):
    raise JoinRefused("no donor")


def damaged(config, row, ahead):
    """Both bits flip at one step, and neither can dial the other. Gives the state from before."""
    keep_files_here()
    trainer, worker = entered(config, LARGE, 2)
    before = []
    if not dist.get_rank():
        core, commit = worker.core, worker.core.commit
        core._engine._arrays.pulls.fetch_part = cut_off

        def flipping(*arguments, **options):
            if core.step == 2 * PARTS:
                core.commit = commit
                before.extend(each.tobytes() for each in trainer.synced.arrays)
                trainer.flip(row, ahead)
                trainer.synced.seals.verify()
            return commit(*arguments, **options)

        core.commit = flipping
    with pytest.raises(SwarmfillError), worker:
        trainer.run(worker, 8 * PARTS)
    return before


def resumed(config):
    files = rescue_files(Path.cwd())
    trainer = Trainer(Model(LARGE))
    assert len(files) == 2
    for each in files:
        with pytest.raises(ConfigError, match=r"checkpoint\.mend"):
            restore(trainer.replica.state, each)
        with pytest.raises(ConfigError, match="no file has a sound 'synced"):
            checkpoint.mend([each], "mended")
    step = restore(trainer.replica.state, checkpoint.mend(files, "mended"))
    parts = [each.tobytes() for each in trainer.synced.arrays]
    with trainer.watch(trainer.replica.found(config, step=step)) as worker:
        trainer.run(worker, 2 * PARTS)
    trainer.assert_untouched()
    return step, parts


@pytest.mark.parametrize(("row", "ranks"), [(WEIGHTS, 1), (MOMENTUM, 2)])
def test_a_pair_that_cannot_repair_itself_loses_no_step(lab, row, ranks):  # noqa: F811
    first = lab.start(1, damaged, lab.config("a"), row, 1)
    second = lab.start(ranks, damaged, lab.config("b", "a"), row, 2)
    before, other = lab.results(first)[0], lab.results(second)[0]
    assert before == other and lab.run(1, resumed, lab.config("c")) == [(2 * PARTS, before)]


def refused_its_save(config):
    keep_files_here()
    trainer, worker = entered(config, LARGE, 1)
    with contextlib.suppress(NotReproducible), worker:
        trainer.run(worker, 2 * PARTS)
        assert trainer.flip_soon(MOMENTUM).wait(PATIENCE_S)
        with pytest.raises(SwarmfillError, match="bit has flipped"):
            worker.save("saved")
    (file,) = rescue_files(Path.cwd())
    return restore(trainer.replica.state, checkpoint.mend([file], "kept", keep_damage=True))


def test_a_lone_worker_that_cannot_save_keeps_its_copy(lab):  # noqa: F811
    assert lab.run(1, refused_its_save, lab.config("a"))[0] > 0


def cut_off_in_its_repair(config):
    """It pulls the state, as one that has fallen behind does, and overwrites a sound part."""
    keep_files_here()
    SelfCheck.needs_parts = False
    trainer, worker = entered(config, LARGE, 2)
    engine, synced, marked = worker.core._engine, trainer.synced, []
    pinned = engine._fetching._pinned

    def failing(*arguments):
        flipped = synced.names.index(*engine._arrays.sealing.remains().damaged())
        pinned(*arguments)
        marked.extend([synced.names[flipped], synced.names[flipped - 1]])
        synced.tensors[marked[1]][WEIGHTS, 0] = 7
        raise InterruptedError

    engine._fetching._pinned = failing
    with pytest.raises(InterruptedError), worker:
        trainer.run(worker, 2 * PARTS)
        trainer.flip_soon(MOMENTUM)
        trainer.until(worker, lambda _: False)
    name_the_end(worker)
    (file,) = rescue_files(Path.cwd())
    contents = form.check(form.Stored(file), allow_damaged=True)
    assert (contents.step, dict(contents.damaged).keys()) == (worker.core.step, {*marked})


def test_a_repair_that_fails_leaves_a_file_of_the_parts_that_are_still_sound(lab):  # noqa: F811
    other = lab.start(1, bystander, lab.config("a"), LARGE, 2)
    lab.run(1, cut_off_in_its_repair, lab.config("b", "a"))
    lab.results(other)


def refused_a_repair(config):
    """It may be killed while it waits, so its file must be there by then."""
    keep_files_here()
    trainer, worker = entered(config, LARGE, 2)
    pulls, found = worker.core._engine._arrays.pulls, []
    fetch = pulls.fetch_part

    def second_try(*arguments):
        pulls.fetch_part = fetch
        found.extend(rescue_files(Path.cwd()))
        return fetch(*arguments)

    def refused_once(*_):
        pulls.fetch_part = second_try
        assert not rescue_files(Path.cwd())
        raise JoinRefused("no donor")

    pulls.fetch_part = refused_once
    with worker:
        trainer.run(worker, 2 * PARTS)
        trainer.flip_soon(MOMENTUM)
        trainer.until(worker, lambda _: trainer.reloads)
        name_the_end(worker)
        finish(trainer, worker)
    assert len(found) == 1 and not found[0].exists()


def test_a_worker_that_waits_for_a_donor_has_a_file_until_it_is_repaired(lab):  # noqa: F811
    other = lab.start(1, bystander, lab.config("a"), LARGE, 2)
    lab.run(1, refused_a_repair, lab.config("b", "a"))
    lab.results(other)


def stranded(config):
    """The bit flips while the group is stopped, and another thread than the worker's finds it."""
    keep_files_here()
    trainer, worker = entered(config, LARGE, 3)
    life = worker.core._engine.life

    def flip_and_wait():
        try:
            wait_for(lambda: "voters" in life.stalled)
            trainer.flip(MOMENTUM)
            trainer.synced.seals.verify()
            wait_for(lambda: rescue_files(Path.cwd()))
            tell("kept")
        finally:
            worker.core.interrupt()

    (thread := threading.Thread(target=flip_and_wait)).start()
    with pytest.raises(SwarmfillError), worker:
        trainer.until(worker, lambda _: False)
    thread.join()
    return Path("kept").exists(), len(rescue_files(Path.cwd()))


def dying(config):
    trainer, worker = entered(config, LARGE, 3)
    with contextlib.suppress(SwarmfillError), worker:
        trainer.run(worker, 2 * PARTS)
        name = config.credentials.name
        Path(f"{name}.pid").write_text(str(sidecar_pid(worker.core)))
        tell(f"{name} is done")
        hear("killed")


def test_damage_that_is_found_in_a_stopped_group_is_kept_at_once(lab):  # noqa: F811
    survivor = lab.start(1, stranded, lab.config("a"))
    others = [lab.start(1, dying, lab.config(name, "a")) for name in "bc"]
    hear("b is done", "c is done")
    wait_for(lambda: voters(lab.config("a")) == {*"abc"})
    kill_together([int(Path(f"{name}.pid").read_text()) for name in "bc"])
    tell("killed")
    assert lab.results(survivor) == [(True, 1)]
    assert [lab.results(each) for each in others] == [[None]] * 2
