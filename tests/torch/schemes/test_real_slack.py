"""Plain DiLoCo with its real deadlines, on trainers that are processes."""

import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor

import torch

from swarmfill.torch import DiLoCo
from swarmfill.transfer import root_of
from tests.torch.support import Net, loss_of

STEPS = 30


def train(config, step_s):
    torch.set_num_threads(1)
    model = Net(0)
    replica = DiLoCo(model, torch.optim.SGD(model.parameters(), lr=0.01), inner_steps=10)
    counted = set()
    with replica.join(config) if config.neighbors else replica.found(config, size=3) as worker:
        while worker.step < STEPS:
            time.sleep(step_s)
            (loss := loss_of(model, worker.step, worker.rank)).backward()
            counted.update(worker.commit(loss).contributors)
        return worker.step, root_of(replica.state.capture()), worker.statistics().reloads, counted


def test_a_slow_trainer_stops_short_and_ends_with_the_groups_state(configs):
    with ProcessPoolExecutor(3, multiprocessing.get_context("spawn")) as pool:
        *ends, slow = pool.map(train, configs, (0.05, 0.05, 0.3))
    assert {each[:3] for each in (*ends, slow)} == {(STEPS, slow[1], 0)}
    assert set().union(*(each[3] for each in (*ends, slow))) >= {"w0", "w1"}
