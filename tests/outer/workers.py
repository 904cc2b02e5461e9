"""What the process of a streaming worker does from its entry to the group's last step."""

import os
import tempfile
from pathlib import Path

import torch.distributed as dist
import xxhash
from torch.distributed.fsdp import fully_shard

from tests.outer.flipping import Model, Trainer
from tests.torch.nodes import told


def entered(config, length, size, **options):
    model = Model(length)
    if dist.get_world_size() > 1:
        fully_shard(model, mesh=dist.init_device_mesh("cpu", (dist.get_world_size(),)))
    trainer = Trainer(model, **options)
    replica = trainer.replica
    worker = replica.join(config) if config.neighbors else replica.found(config, size=size)
    return trainer, trainer.watch(worker)


def finish(trainer, worker):
    """All stop at one step, once the victim has named it."""
    trainer.until(worker, lambda _: told("end"))
    trainer.run(worker, int(Path("end").read_text()) - worker.step)


def name_the_end(worker):
    if not dist.get_rank():
        Path("draft").write_text(str(worker.step + 60))
        Path("draft").rename("end")


def digest(trainer):
    if dist.get_rank():
        return None
    trainer.assert_untouched()
    return trainer.synced.syncs, [xxhash.xxh3_64_digest(each) for each in trainer.synced.arrays]


def bystander(config, length, size):
    trainer, worker = entered(config, length, size)
    with worker:
        finish(trainer, worker)
    assert not trainer.reloads
    return digest(trainer)


def keep_files_here():
    os.environ["TMPDIR"], tempfile.tempdir = str(Path.cwd()), None
