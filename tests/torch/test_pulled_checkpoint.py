import torch
from safetensors.torch import load_file

import swarmfill
from swarmfill import checkpoint
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import Replica


def build(seed):
    torch.manual_seed(seed)
    model = torch.nn.Sequential(torch.nn.Linear(3, 5), torch.nn.BatchNorm1d(5)).bfloat16()
    return model, Replica(model, torch.optim.AdamW(model.parameters()))


def train(model, worker, steps):
    for _ in range(steps):
        batch = torch.randn(4, 3, generator=torch.Generator().manual_seed(worker.step))
        model(batch.bfloat16())[0].sum().backward()
        worker.commit()


def test_a_run_founded_from_a_checkpoint_goes_on_as_the_first_did(tmp_path):
    keys, path = throwaway_run(tmp_path, ["a", "operator"]), tmp_path / "step.safetensors"
    config = swarmfill.Config(credentials=keys["a"], listen="127.0.0.1:0")
    model, replica = build(0)
    with replica.found(config) as worker:
        train(model, worker, 3)
        operator = swarmfill.Config(credentials=keys["operator"], neighbors=[worker.address])
        checkpoint.pull(operator, path)
        assert torch.equal(load_file(path)["model.0.weight"], model[0].weight)
        train(model, worker, 3)
    again, replica = build(1)
    with replica.found(config, step=swarmfill.restore(replica.state, path)) as worker:
        train(again, worker, 3)
        assert worker.step == 6
    torch.testing.assert_close(again.state_dict(), model.state_dict(), rtol=0, atol=0)
