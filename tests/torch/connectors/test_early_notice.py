"""A notice that comes between the join and the first batch."""

import signal
from pathlib import Path

import pytest
import torch.distributed as dist

from swarmfill.torch.connectors import Swarm
from tests.torch.connectors.tools import HuggingFace


def noticed_by_rank_1(config):
    def notice(*_):
        if dist.get_rank() and not Path("noticed").exists():
            Path("noticed").touch()
            signal.raise_signal(signal.SIGTERM)

    job = HuggingFace(Swarm(1, "checkpoint", config=config), 4, 32, eval_on_start=True)
    job.model.register_forward_pre_hook(notice)
    with pytest.raises(SystemExit):
        job.trainer.train()
    return len(job.logs)


def test_a_notice_to_one_rank_before_the_first_batch_is_the_whole_workers(lab):
    Path("found").write_text("new")
    assert lab.run(2, noticed_by_rank_1, lab.config("a")) == [1, 1]
    assert Path("checkpoint").exists()
