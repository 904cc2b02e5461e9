"""After a notice of preemption, an error in the tool's loop still ends in a checkpoint."""

import os
import signal
from pathlib import Path

import pytest
import torch.distributed as dist

from swarmfill import checkpoint
from swarmfill.torch.connectors import Swarm
from tests.torch.connectors.tools import HuggingFace
from tests.torch.nodes import Ended


def fails_in_an_evaluation(config, failing, is_noticed, saves):
    """Any other rank waits for the failing one in a collective."""

    def evaluate(*_, **__):
        if dist.get_rank() not in failing:
            dist.barrier()
        if is_noticed:
            signal.raise_signal(signal.SIGTERM)
        raise RuntimeError("DataLoader worker is killed by signal")

    os.environ["TMPDIR"] = os.getcwd()
    swarm = Swarm(1, "checkpoint", config=config, inner_steps=2, saves=saves)
    trainer = HuggingFace(swarm, 30, 400, evaluate_every=9).trainer
    trainer.evaluate = evaluate
    try:
        trainer.train()
    except SystemExit:
        os._exit(0)  # At once, as a real rank does, which ends the others' collective.
    finally:
        os._exit(1)


@pytest.mark.parametrize(("ranks", "failing"), [(1, [0]), (2, [0, 1]), (2, [0]), (2, [1])])
def test_an_error_after_a_notice_saves_on_whichever_rank_it_comes(lab, ranks, failing):
    Path("found").write_text("new")
    ends = lab.ends(lab.start(ranks, fails_in_an_evaluation, lab.config("a"), failing, True, True))
    assert {ends[rank] for rank in failing} == {Ended(0)}
    assert checkpoint.read("checkpoint", "read")[0].step


@pytest.mark.parametrize(("is_noticed", "end"), [(True, Ended(0)), (False, Ended(1))])
def test_no_checkpoint_is_written_without_a_notice_or_without_saves(lab, is_noticed, end):
    Path("found").write_text("new")
    arguments = lab.config("a"), [0], is_noticed, not is_noticed
    assert lab.ends(lab.start(1, fails_in_an_evaluation, *arguments)) == [end]
    assert not Path("checkpoint").exists()
