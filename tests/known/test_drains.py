"""Open bugs of a handover's drain. Each test asserts what should happen."""

import contextlib
import dataclasses
import os
import signal
import time

import pytest
import torch

import swarmfill
from swarmfill.errors import NoRunFound
from swarmfill.torch import DiLoCo
from tests.torch.conftest import configs as configs
from tests.torch.conftest import one_thread as one_thread
from tests.torch.operators import hand_over
from tests.torch.schemes.streaming import PATIENCE_S, wait_for
from tests.torch.support import in_background, together
from tests.worker.crashes import sidecar_pid, voters

DRAIN_S = 15


class WaitedInVain(Exception):
    pass


def build():
    model = torch.nn.ParameterDict({"weight": torch.zeros(64)})
    return DiLoCo(model, torch.optim.SGD(model.parameters(), 0.01), inner_steps=100)


@pytest.mark.xfail(
    reason="journal/bugs/drain-waits-for-a-restarted-worker.md", strict=False, raises=WaitedInVain
)
def test_a_drain_does_not_wait_for_a_worker_that_has_been_restarted(configs, tmp_path):
    workers = {}

    def loop(index, worker):
        workers[index] = worker
        with contextlib.suppress(swarmfill.SwarmfillError):
            wait_for(lambda: worker.core.controls.handover)
            if index == 2:
                os.kill(sidecar_pid(worker.core), signal.SIGKILL)
            while True:
                worker.commit()
        worker.close()
        if index == 2:
            restart()

    def restart():
        with contextlib.suppress(NoRunFound):
            build().join(dataclasses.replace(kept[2], founder_wait_s=1)).close()

    kept = [dataclasses.replace(each, handover_folder=tmp_path / "kept") for each in configs[:3]]
    running = in_background(together, kept, [build() for _ in kept], loop)
    wait_for(lambda: len(workers) == 3 and len(voters(configs[0])) == 3)
    began = time.monotonic()
    hand_over(configs[1], configs[0].listen, f"--drain={DRAIN_S}")
    took_s = time.monotonic() - began
    running.result(PATIENCE_S)
    if took_s > DRAIN_S:
        raise WaitedInVain


class Raced(Exception):
    pass


@pytest.mark.xfail(
    reason="journal/bugs/waiting-drain-takes-empty-steps.md", strict=False, raises=Raced
)
def test_a_drain_that_only_waits_takes_few_steps(configs, tmp_path):
    workers, rates = {}, []

    def loop(index, worker):
        workers[index] = worker
        with contextlib.suppress(swarmfill.SwarmfillError):
            wait_for(lambda: worker.core.controls.handover)
            if index == 2:
                os.kill(sidecar_pid(worker.core), signal.SIGKILL)
            began, step = time.monotonic(), worker.core.step
            try:
                while True:
                    worker.commit()
            finally:
                rates.append((worker.core.step - step) / (time.monotonic() - began))

    kept = [dataclasses.replace(each, handover_folder=tmp_path / "kept") for each in configs[:3]]
    running = in_background(together, kept, [build() for _ in kept], loop)
    wait_for(lambda: len(workers) == 3 and len(voters(configs[0])) == 3)
    hand_over(configs[1], configs[0].listen, "--drain=8")
    running.result(PATIENCE_S)
    if max(rates) > 10:
        raise Raced
