"""A program that restores its file at each start keeps that file current, under every adapter."""

import pytest
import torch

import swarmfill
import swarmfill.torch
from swarmfill import checkpoint
from swarmfill.net.authority import throwaway_run


@pytest.mark.parametrize("kind", ["Replica", "DiLoCo", "StreamingDiLoCo"])
def test_each_restored_run_takes_the_file(tmp_path, kind):
    config = swarmfill.Config(credentials=throwaway_run(tmp_path, ["a"])["a"], listen="127.0.0.1:0")
    path, options = tmp_path / "step.safetensors", {} if kind == "Replica" else {"inner_steps": 2}
    steps = []
    for _ in range(3):
        model = torch.nn.Linear(64, 4)
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        replica = getattr(swarmfill.torch, kind)(model, optimizer, **options)
        step = swarmfill.restore(replica.state, path) if path.exists() else 0
        with replica.found(config, step=step) as worker:
            for _ in range(6):
                (loss := model(torch.ones(64)).square().mean()).backward()
                worker.commit(loss)
            assert worker.save(path) == path
        steps.append(checkpoint.read(path, "read")[0].step)
    assert 0 < steps[0] < steps[1] < steps[2]


@pytest.mark.parametrize("passes_step", [False, True])
@pytest.mark.parametrize("kind", ["DiLoCo", "StreamingDiLoCo"])
def test_a_second_founding_in_one_process_keeps_the_file(tmp_path, kind, passes_step):
    config = swarmfill.Config(credentials=throwaway_run(tmp_path, ["a"])["a"], listen="127.0.0.1:0")
    path, model, step = tmp_path / "step.safetensors", torch.nn.Linear(64, 4), 0
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    replica = getattr(swarmfill.torch, kind)(model, optimizer, inner_steps=2)
    for _ in range(2):
        with replica.found(config, step=step * passes_step) as worker:
            assert worker.step <= step
            for _ in range(6):
                (loss := model(torch.ones(64)).square().mean()).backward()
                worker.commit(loss)
            assert worker.save(path) == path
        step = worker.step
