"""What `pull` makes of a standby that has outlived every member."""

import time

import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from tests.worker.groups import Trainer
from tests.worker.groups import group as group


@pytest.mark.timeout(120)
def test_a_copy_that_has_changed_since_its_last_step_is_saved_aside(group, tmp_path, caplog):
    trainer, spare = Trainer(), Trainer(1)
    with swarmfill.found(trainer.state, trainer.apply, group.config("a")) as founder:
        config = group.config("b", neighbors=[founder.address])
        standby = swarmfill.standby(spare.state, spare.apply, config)
        waiting = group.threads.submit(standby.wait)
        for _ in range(3):
            founder.commit(np.ones(4))
    with standby:
        while "Every member has left the run" not in caplog.text:
            assert not waiting.done()
            time.sleep(0.02)
        operator = group.config("new", neighbors=[standby.address])
        assert checkpoint.pull(operator, tmp_path / "sound")[1].path == tmp_path / "sound"
        spare.state["weights"].view(np.uint32)[7] ^= 1
        assert "may be wrong" in checkpoint.pull(operator, tmp_path / "file")[1].reason
        assert not (tmp_path / "file").exists()
