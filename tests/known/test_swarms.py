"""Open bugs of the connectors to torchtitan and Trainer."""

import os
import signal
from pathlib import Path

import pytest

from swarmfill.torch.connectors import Swarm
from tests.torch.conftest import lab as lab
from tests.torch.connectors.conftest import parent_of_ranks as parent_of_ranks
from tests.torch.connectors.tools import HuggingFace


def used_at_first(config, options):
    """Its first read notes the samples that count as used, and ends it."""

    def on_read(_):
        Path("used").write_text(str(swarm.worker.samples_used))
        os.kill(os.getpid(), signal.SIGKILL if options else signal.SIGTERM)

    swarm = Swarm(1, "checkpoint", config=config, inner_steps=2, **options)
    with pytest.raises(SystemExit):
        HuggingFace(swarm, 500, 400, on_read).trainer.train()


@pytest.mark.xfail(strict=False, reason="journal/bugs/unsaved-skip-is-forgotten.md")
def test_a_closed_job_keeps_a_skip_that_nobody_has_saved_yet(lab):
    Path("found").write_text("new")
    lab.run(1, used_at_first, lab.config("a"), {})
    Path("found").touch()
    options, used = {"closed": True, "saves": False, "skip_samples": 40}, []
    for _ in range(2):
        Path("used").unlink()
        lab.ends(lab.start(1, used_at_first, lab.config("a", "a"), options))
        used.append(int(Path("used").read_text()))
    assert used[1] == used[0]
