"""Every copy of a streaming run is damaged. Each worker keeps its own, and the files mend."""

import contextlib
import os
import tempfile
from pathlib import Path

import pytest
import torch.distributed as dist

from swarmfill import ConfigError, NotReproducible, SwarmfillError, checkpoint, restore
from tests.outer.flipping import LARGE, MOMENTUM, PARTS, PATIENCE_S, WEIGHTS, Model, Trainer
from tests.outer.test_flips import entered
from tests.torch.conftest import lab, one_thread, parent_of_ranks  # noqa: F401
from tests.worker.test_rescue import rescue_files


def keep_files_here():
    os.environ["TMPDIR"], tempfile.tempdir = str(Path.cwd()), None


def damaged(config, row, ahead):
    """Both bits flip at the same step of the group. Gives the state from just before."""
    keep_files_here()
    trainer, worker = entered(config, LARGE, 2)
    before = []
    if not dist.get_rank():
        core, commit = worker.core, worker.core.commit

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
        with pytest.raises(ConfigError, match="checkpoint.mend"):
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
def test_a_pair_with_flips_in_different_parts_loses_no_step(lab, row, ranks):  # noqa: F811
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
