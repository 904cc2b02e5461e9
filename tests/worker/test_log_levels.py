"""The sidecar logs what the trainer's loggers ask for."""

import logging

import numpy as np
import pytest

import swarmfill
from swarmfill.group.events import STRIPED_BYTES
from tests.worker.groups import Trainer
from tests.worker.groups import group as group


@pytest.mark.timeout(90)
def test_a_level_on_one_logger_of_the_group_reaches_the_sidecar(group, caplog):
    caplog.set_level(logging.WARNING, "swarmfill")
    caplog.set_level(logging.DEBUG, "swarmfill.group.leader")
    gradient, trainer = np.ones(STRIPED_BYTES // 4, np.float32), Trainer()
    with swarmfill.found(trainer.state, lambda update: None, group.config("a")) as worker:
        for _ in range(3):
            worker.commit(gradient)
    details = [each for each in caplog.records if each.levelno < logging.WARNING]
    assert any(" has a plan: " in each.getMessage() for each in details)
    assert all(each.name.startswith("swarmfill.group.leader") for each in details)
