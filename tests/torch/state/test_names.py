"""A model's tensors have the bare model's names, whatever wraps it or its layers."""

import copy
import pickle

import pytest
import safetensors.torch
import torch
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import swarmfill
from swarmfill.torch import Replica, StreamingDiLoCo
from tests.torch import programs
from tests.torch.nodes import whole
from tests.torch.programs import SAMPLES, Nested
from tests.torch.runs import DATA, Run
from tests.torch.support import bits, replicated, send

PROGRAMS = ["sampled", "sampled_rounds", "sampled_streaming"]


def compiled(module):
    return torch.compile(module, backend="eager")


def sharded(module):
    return fully_shard(module, mesh=torch.distributed.init_device_mesh("cpu", (2,)))


def build(layers, around):
    """Its first layer is called as DDP calls the whole."""
    torch.manual_seed(0)
    model = bare = nn.Sequential()
    for name in ("module", "last"):
        layer = nn.Linear(4, 4)
        layer.register_buffer("mean", torch.rand(4))
        for wrap in layers:
            layer = wrap(layer)
        bare.add_module(name, layer)
    for wrap in around:
        model = wrap(model)
    return model, bare


def takes_the_synced_weights(config, layers, around):
    model, bare = build(layers, around)
    replica = StreamingDiLoCo(model, torch.optim.SGD(model.parameters()), inner_steps=2)
    replica.found(config).close()
    synced = replica.synced()
    names = list(build((), ())[0].state_dict())
    assert sorted(synced) == sorted(names)
    for target in (model, bare):
        own = copy.deepcopy(target.state_dict())
        for each in (*model.parameters(), *model.buffers()):
            nn.init.zeros_(each)
        assert not target.load_state_dict(synced, strict=False).unexpected_keys
        assert list(map(whole, model.state_dict().values())) == [whole(synced[n]) for n in names]
        target.load_state_dict(own)


@pytest.mark.parametrize(
    ("layers", "around"),
    [
        ([], [compiled]),
        ([checkpoint_wrapper], []),
        ([compiled, checkpoint_wrapper], [compiled, checkpoint_wrapper]),
        ([checkpoint_wrapper, compiled], [checkpoint_wrapper, compiled]),
    ],
)
def test_a_wrapped_model_and_the_one_within_take_the_synced_weights(configs, layers, around):
    takes_the_synced_weights(configs[0], layers, around)


def on_ranks(config):
    ddp = DistributedDataParallel
    takes_the_synced_weights(config, [], [ddp])
    takes_the_synced_weights(config, [checkpoint_wrapper], [ddp, compiled])
    takes_the_synced_weights(config, [compiled], [compiled, ddp, checkpoint_wrapper])
    takes_the_synced_weights(config, [checkpoint_wrapper, compiled, sharded], [sharded, compiled])


def test_so_does_a_model_on_several_ranks(lab):
    lab.run(2, on_ranks, lab.config("a"))


def test_a_copy_of_a_wrapped_model_takes_the_average():
    model, _ = build([checkpoint_wrapper, compiled], [])
    replica = Replica(model, torch.optim.SGD(model.parameters()), ema_decay=0.5)
    assert not copy.deepcopy(model).load_state_dict(replica.ema(), strict=False).unexpected_keys
    pickle.dumps(model._load_state_dict_pre_hooks)


@pytest.mark.parametrize("name", PROGRAMS)
@pytest.mark.parametrize("wrapped", [False, True])
def test_wrapped_and_bare_workers_join_and_restore_each_other(name, wrapped):
    program = getattr(programs, name)
    first = Run(program, model=Nested(0, wrapped))
    joiner, again = (Run(program, model=Nested(1, not wrapped)) for _ in range(2))
    send(first.state, joiner.state)
    assert replicated(joiner.state) == replicated(first.state)
    assert replicated(again.restore(first).state)[::2] == replicated(first.state)[::2]


@pytest.mark.parametrize("name", PROGRAMS)
@pytest.mark.parametrize("wrapped", [False, True])
def test_a_checkpoint_with_a_wrappers_names_restores_whole(name, wrapped, configs):
    run = Run(getattr(programs, name), model=Nested(1, wrapped))
    step = swarmfill.restore(run.state, path := DATA / f"028297a/{name}-wrapped.safetensors")
    ours = run.state.survey()[0].tensors
    for key, tensor in safetensors.torch.load_file(path).items():
        assert bits([ours[key.replace("_checkpoint_wrapped_module.", "")]]) == bits([tensor]), key
    assert run.model.inner.norm.num_batches_tracked >= 4
    with run.training.found(configs[0], step=step) as worker:
        for indices in worker.batches(range(40)):
            run.model(SAMPLES[indices]).backward()
            worker.commit()


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_checkpoint_of_028297a_goes_on_with_the_batches_that_it_had_not_used(name, configs):
    run, seen = Run(getattr(programs, name)), []
    step = swarmfill.restore(run.state, path := DATA / f"028297a/{name}.safetensors")
    ours = run.state.survey()[0].tensors
    for key, tensor in safetensors.torch.load_file(path).items():
        assert bits([ours[key]]) == bits([tensor]), key
    with run.training.found(configs[0], step=step) as worker:
        for indices in worker.batches(range(40)):
            run.model(SAMPLES[indices]).backward()
            worker.commit()
            seen.append(indices.tolist())
    batches = list(swarmfill.Sampler(40, 4, epochs=2).forecast(0, 1))
    assert seen == batches[4 if "rounds" in name else 5 :]
