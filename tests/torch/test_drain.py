"""A handover of a run without a sampler carries the steps of a worker that is paused in it."""

import dataclasses
import os
import signal
import threading
from concurrent.futures import wait

import pytest
import torch

import swarmfill
from swarmfill.torch import DiLoCo, StreamingDiLoCo
from tests.torch.operators import hand_over
from tests.torch.schemes.dilocos import groups_weight
from tests.torch.schemes.plain_work import fall_behind
from tests.torch.schemes.streaming import PATIENCE_S, wait_for
from tests.torch.support import in_background, together
from tests.worker.crashes import sidecar_pid, voters

each_diloco = pytest.mark.parametrize("make", [StreamingDiLoCo, DiLoCo])


@each_diloco
def test_a_drain_waits_for_a_worker_that_is_dropped_in_it(configs, tmp_path, make):
    hand_over_with_a_pause(configs, tmp_path, make, lambda worker: None)


@each_diloco
def test_so_does_a_trainer_that_has_pulled_past_that_drop(configs, tmp_path, make):
    lost = []

    def miss_the_drop(worker):
        when, note = lambda stepped: "w2" in stepped.departed, lambda: lost.append(worker)
        fall_behind(worker, configs[0].listen, when, before=note)

    hand_over_with_a_pause(configs, tmp_path, make, miss_the_drop)
    assert lost


@pytest.mark.parametrize("arrived", [(), ("w1",)])
def test_a_plain_round_has_not_heard_one_that_gets_its_rank_with_its_end(configs, arrived):
    class Told(DiLoCo):
        def apply(self, update):
            super().apply(dataclasses.replace(update, arrived=arrived))

    model = torch.nn.Linear(2, 2)
    replica = Told(model, torch.optim.SGD(model.parameters(), 0.01), inner_steps=100)
    with replica.found(configs[0]) as worker:
        model(torch.ones(2)).sum().backward()
        worker.commit()
        assert replica._drain_step(replica._sync_thread)[1] == (not arrived)


def hand_over_with_a_pause(configs, tmp_path, make, prepare_second):
    """Each worker moves its own row, and no sync is due before the handover."""
    models = [torch.nn.ParameterDict({"weight": torch.zeros(3, 64)}) for _ in range(3)]
    replicas = [make(m, torch.optim.SGD(m.parameters(), 0.01), inner_steps=100) for m in models]
    workers, is_back = {}, threading.Event()

    def loop(index, worker):
        while not worker.core.ranked or index not in workers:
            models[index]["weight"][index].sum().backward()
            if worker.commit().used and worker.core.ranked:
                workers[index] = worker
        with pytest.raises(swarmfill.HandedOver):
            assert index < 2 or is_back.wait(PATIENCE_S)
            while True:
                wait_for(lambda: worker.core.controls.handover or index == 2)
                worker.commit()

    kept = [dataclasses.replace(each, handover_folder=tmp_path / "kept") for each in configs[:3]]
    running = in_background(together, kept, replicas, loop)
    wait_for(lambda: len(workers) == 3 and len(voters(configs[0])) == 3)
    prepare_second(workers[1])
    command = in_background(hand_over, configs[1], configs[0].listen)
    wait_for(lambda: workers[0].core.controls.handover)
    os.kill(paused := sidecar_pid(workers[2].core), signal.SIGSTOP)
    try:
        wait_for(lambda: workers[0].core.size == 2 or command.done())
        wait([command], timeout=3)
    finally:
        os.kill(paused, signal.SIGCONT)
        is_back.set()
    command.result(PATIENCE_S), running.result(PATIENCE_S)
    assert (groups_weight(replicas[0]) < 0).all()
