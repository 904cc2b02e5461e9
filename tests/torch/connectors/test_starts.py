"""What a connector does before its first step."""

import datetime
import os
import signal
import time
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

from swarmfill.errors import ConfigError
from swarmfill.torch.connectors import Swarm
from swarmfill.worker import orders
from tests.ports import free_address
from tests.torch.connectors.tools import HuggingFace, Samples, Titan, as_torchrun_would, needs_titan
from tests.torch.nodes import hear, meet, tell


class Lazy(Samples):
    """It notes the process that first read it, as a data set does that opens its file then."""

    opened_by = None

    def __getitem__(self, index):
        self.opened_by = self.opened_by or os.getpid()
        if self.opened_by != os.getpid():
            tell("a file is shared")
        return super().__getitem__(index)


def with_loaders(config):
    """It has no `set_timeout` but PyTorch's own, or the connector's."""
    from swarmfill.torch.connectors.titan import Trainer

    settings, swarm = Titan(None, 2, 16).trainer.config, Swarm(1, "checkpoint", config=config)
    forks = {"num_workers": 2, "multiprocessing_context": "fork"}
    if dist.set_timeout is dist.distributed_c10d._set_pg_timeout:
        del dist.set_timeout
    with pytest.raises(ConfigError, match=r"shape \[9\], not \[33\]"):
        Trainer(settings, torch.zeros(4, 9), swarm, **forks)
    with pytest.raises(ConfigError, match="of type dict"):
        Trainer(settings, [{"input_ids": torch.zeros(33)}], swarm)
    Trainer(settings, Lazy(16), swarm, **forks).train()
    return swarm.worker.samples_used


@needs_titan
def test_torchtitans_loaders_each_open_the_data_set_and_its_first_step_needs_no_shim(lab):
    Path("found").write_text("new")
    assert lab.run(1, with_loaders, lab.config("a")) == [16]
    assert not Path("a file is shared").exists()


def waiting(config, port):
    """Rank 0 decides a while after the other has begun to wait. With a port, they have no group."""

    def how_to_start(*_):
        hear("rank 1 is there")
        time.sleep(0.3)
        tell("decided")
        return "new"

    rank, orders.how_to_start = dist.get_rank(), how_to_start
    as_torchrun_would()
    if port:
        meet("the group is up")
        dist.destroy_process_group()
        os.environ["MASTER_PORT"] = port
    tell(f"rank {rank} is there")
    found = Swarm(1, "checkpoint", config=config) and Path("decided").exists()
    if port:
        dist.init_process_group("gloo", timeout=datetime.timedelta(seconds=100))
    return found


@pytest.mark.parametrize("has_group", [False, True])
def test_other_ranks_wait_in_the_swarm_until_rank_0_knows_how_to_start(lab, has_group):
    port = None if has_group else free_address().rpartition(":")[2]
    assert lab.run(2, waiting, lab.config("a"), port) == [True, True]


def refused(config):
    with pytest.raises(ConfigError, match="checkpoint is missing"):
        Swarm(1, "checkpoint", config=config)


def test_every_rank_hears_why_rank_0_cannot_start(lab):
    Path("found").touch()
    lab.run(2, refused, lab.config("a"))


def noticed_at_once(config, rank):
    def notice(*_):
        if dist.get_rank() == rank and not job.model.training:
            signal.raise_signal(signal.SIGTERM)

    swarm = Swarm(1, "checkpoint", config=config)
    job = HuggingFace(swarm, 50, 400, evaluate_every=100, eval_on_start=True)
    job.model.register_forward_pre_hook(notice)
    with pytest.raises(SystemExit):
        job.trainer.train()
    return swarm.worker.step


@pytest.mark.parametrize("rank", [0, 1])
def test_a_notice_to_one_rank_in_the_first_evaluation_ends_all_with_a_checkpoint(lab, rank):
    Path("found").write_text("new")
    assert max(lab.run(2, noticed_at_once, lab.config("a"), rank)) <= 1
    assert Path("checkpoint").exists()
