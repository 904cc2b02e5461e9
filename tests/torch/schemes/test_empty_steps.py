"""A step that every worker sits out changes nothing that the training goes by."""

from fractions import Fraction

import pytest
import torch

import swarmfill
from swarmfill import Sampler
from swarmfill.torch import Replica
from swarmfill.torch.integrations.planned import Plan, PlannedReplica
from swarmfill.torch.member import NO_WEIGHT
from tests.torch.support import Net, bits, loss_of, update_from


class Program:
    def __init__(self, planned=False):
        self.model, self.steps = Net(0), 0
        optimizer = torch.optim.AdamW(self.model.parameters(), lr=0.01)
        self.scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        self.scaler = torch.amp.GradScaler("cpu")
        objects = self.model, optimizer, [self.scheduler], self.scaler
        if planned:
            plan = Plan(20, None, 4, ((True, Fraction(1)),))
            self.replica = PlannedReplica(plan, Sampler(12, 4), *objects, {"ema_decay": 0.5})
        else:
            self.replica = Replica(*objects, ema_decay=0.5)

    def backward(self):
        self.scaler.scale(loss_of(self.model, 0, 0)).backward()

    def apply(self, weight):
        self.steps += 1
        self.replica.apply(update_from(self.steps, [self.replica.contribution()], [weight]))

    def held(self):
        average = bits(self.replica.ema().values())
        return self.scheduler.get_last_lr(), self.scaler.state_dict(), average


@pytest.mark.parametrize("planned", [False, True])
def test_a_step_without_a_batch_moves_no_average_schedule_or_scale(planned, configs):
    program = Program(planned)
    with program.replica.found(configs[0]) as worker:
        for _ in range(2):
            program.backward()
            worker.commit()
        before = program.held()
        for _ in range(3):
            program.replica.discard(worker.core)
        assert program.held() == before
        program.backward()
        worker.commit()
        assert program.scheduler.last_epoch == 3


def test_a_batch_that_a_tools_loop_skips_moves_its_schedule_as_in_the_tool_alone():
    program = Program(planned=True)
    program.apply(NO_WEIGHT)
    assert program.scheduler.last_epoch == 1


@pytest.mark.parametrize("goes_on", [True, False], ids=["goes on", "begins again"])
def test_a_step_without_a_batch_is_not_counted_also_after_a_restore(configs, tmp_path, goes_on):
    def train(replica, step):
        with replica.found(configs[0], step=step) as worker:
            for _ in range(2):
                assert replica.discard(worker.core).step == worker.step
                loss_of(replica._model, 0, 0).backward()
                assert worker.commit().step == worker.step == hooked[-1]
            worker.save(tmp_path / f"from {len(hooked)}")

    def make():
        model = Net(0)
        return Replica(model, torch.optim.SGD(model.parameters(), 0.1), after_step=hooked.append)

    hooked = []
    train(make(), 0)
    step = swarmfill.restore((second := make()).state, tmp_path / "from 2")
    train(second, step if goes_on else 0)
    assert hooked == ([1, 2, 3, 4] if goes_on else [1, 2, 1, 2])


def test_a_second_found_at_the_workers_step_continues_its_run(configs, tmp_path):
    program, step, file = Program(), 0, tmp_path / "saved.safetensors"
    for empty in 3, 0:
        with program.replica.found(configs[0], step=step) as worker:
            for _ in range(empty):
                program.replica.discard(worker.core)
            program.backward()
            assert worker.commit().step == step + 1
            assert worker.save(file) == file
        step = worker.step
