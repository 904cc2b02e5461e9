"""Open bugs and limits of `Replica` and its ranks."""

import subprocess
import sys

import pytest
import torch
from torch.nn.parallel import DistributedDataParallel

from swarmfill import NotReproducible, Sampler
from swarmfill.torch import Replica
from tests.torch import optimizers
from tests.torch.conftest import configs as configs
from tests.torch.conftest import lab as lab
from tests.torch.conftest import one_thread as one_thread
from tests.torch.conftest import parent_of_ranks as parent_of_ranks
from tests.torch.rolling import ROOMY_BYTES, Trainer
from tests.torch.rolling import group as group
from tests.torch.support import send


def known(entry, raises=AssertionError, strict=True):
    return pytest.mark.xfail(strict=strict, raises=raises, reason=f"journal/bugs/{entry}.md")


def counts_of_samples(config):
    torch.nn.init.zeros_((bare := torch.nn.Linear(3, 1, bias=False)).weight)
    model, optimizer = DistributedDataParallel(bare), torch.optim.SGD(bare.parameters(), 3.0)
    with Replica(model, optimizer, sampler=Sampler(3, 3)).found(config) as worker:
        for batch in worker.batches(torch.eye(3)):
            (-model(batch).mean()).backward()
            worker.commit(weight=len(batch))
    return bare.weight[0].tolist()


@known("some-shortages-in-a-step-end-the-worker", MemoryError)
def test_a_worker_outlives_a_step_that_finds_no_memory_once(configs):
    def fail_once(*_):
        hook.remove()
        raise MemoryError

    optimizer = torch.optim.SGD((model := torch.nn.Linear(3, 1)).parameters())
    with Replica(model, optimizer).found(configs[0]) as worker:
        hook = optimizer.register_step_pre_hook(fail_once)
        model(torch.ones(3)).backward()
        assert worker.commit().used


@known("each-joiner-tries-parts-again", strict=False)
def test_a_second_joiner_knows_that_the_optimizer_is_not_separable(group):
    trainers = [Trainer(at, lambda params: [optimizers.Normalized(params)]) for at in range(3)]
    group.start(trainers[0], ROOMY_BYTES)
    group.start(trainers[1], ROOMY_BYTES)
    group.start(trainers[2], ROOMY_BYTES)
    assert not trainers[2].scopes


@known("third-partys-optimizer-needs-probe-off", NotReproducible)
def test_a_third_partys_optimizer_with_equal_bits_may_have_other_strides():
    class Sign(torch.optim.Optimizer):
        def step(self):
            for param in self.param_groups[0]["params"]:
                param.data -= param.grad.sign()

    def state_of(weight):
        model = torch.nn.ParameterList([weight])
        return Replica(model, Sign(model.parameters(), {})).state

    send(state_of(torch.ones(4, 4)), joiner := state_of(torch.zeros(4, 4).T))
    assert all(each.all() for each in joiner.tensors.values())


WITHOUT_SYMBOLS = """
import ctypes, torch
real = ctypes.PyDLL
ctypes.PyDLL = lambda path, *rest: real("libm.so.6" if path == torch._C.__file__ else path, *rest)
import swarmfill.torch
"""


def ends_well(program):
    done = subprocess.run([sys.executable, "-c", program], stderr=subprocess.DEVNULL, timeout=120)
    return not done.returncode


@known("private-symbols-of-pytorch")
def test_the_adapter_runs_on_a_pytorch_without_its_private_symbols():
    assert ends_well(WITHOUT_SYMBOLS)
