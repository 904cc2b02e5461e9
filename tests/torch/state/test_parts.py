"""Parts, against a load and partial updates that are driven by hand."""

import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR
from torch.optim.optimizer import register_optimizer_step_post_hook

from swarmfill import Sampler
from swarmfill.errors import ConfigError
from swarmfill.torch import DiLoCo, Quantized, Replica, optim
from swarmfill.torch.state import separable
from tests.torch import optimizers
from tests.torch.optimizers import SEPARABLE
from tests.torch.state.boxes import Box
from tests.torch.state.by_hand import advance, roll
from tests.torch.support import Net, adamw, bits, replicated, send


class CopyingBox(Box):
    def load_state_dict(self, content):
        self.content = {key: tensor.clone() for key, tensor in content.items()}


def replica(seed, kind="AdamW", dtype=torch.float32, **options):
    model = Net(seed).to(dtype)
    if kind == "fused":  # It needs the gradient and the state to have the parameter's strides.
        model = model.to(memory_format=torch.contiguous_format)
    stepped = SEPARABLE[kind](list(model.parameters()))
    schedulers = [CosineAnnealingLR(each, 40) for each in stepped]
    return model, Replica(model, stepped, schedulers, **options)


def rolled(make, seed=0):
    donor, joiner = make(0), make(1)
    assert donor[1].state.unparted == ""
    for step in range(3):
        advance(*donor, step)
    step = roll(donor, joiner[1], seed)
    assert replicated(joiner[1].state) == replicated(donor[1].state)
    for later in range(step, step + 2):
        joiner[1].apply(advance(*donor, later))
    assert replicated(joiner[1].state) == replicated(donor[1].state)
    assert bits(joiner[0].parameters()) == bits(donor[0].parameters())
    assert all(param.isfinite().all() for param in donor[0].parameters())
    return donor, joiner


@pytest.mark.parametrize("clip_norm", [None, 0.05])
@pytest.mark.parametrize("kind", SEPARABLE)
def test_partial_steps_give_the_bits_of_whole_ones(kind, clip_norm):
    rolled(lambda seed: replica(seed, kind, clip_norm=clip_norm), seed=f"{kind}{clip_norm}")


@pytest.mark.parametrize(
    "options",
    [
        lambda: {"compression": Quantized(4)},
        lambda: {"scaler": torch.amp.GradScaler("cpu", growth_interval=2)},
        lambda: {"sampler": Sampler(1000)},
        lambda: {"kind": "copying", "dtype": torch.bfloat16},
        lambda: {"kind": "portable", "dtype": torch.bfloat16, "probe": False},
        lambda: {"extra": {"box": CopyingBox(turned=torch.rand(3, 4).T)}},
    ],
    ids=["quantized", "scaler", "sampler", "cast", "unprobed", "extra"],
)
def test_the_rest_of_a_replica_rolls_too(options):
    rolled(lambda seed: replica(seed, **options()))


@pytest.mark.parametrize("outer", [{}, {"outer": optim.AdamW}])
def test_diloco_rolls_and_starts_its_round_from_the_whole_state(outer):
    def make(seed):
        model = Net(seed)
        return model, DiLoCo(model, torch.optim.SGD(model.parameters()), inner_steps=2, **outer)

    rolled(make)
    donor, joiner = make(0), make(1)
    advance(*donor, 0)
    roll(donor, joiner[1], 0, first_step=1)
    joiner[1].state.complete()
    assert bits(joiner[0].parameters()) == bits(donor[0].parameters())


def test_the_average_follows_its_parameter_and_leaves_out_skipped_steps():
    donor, joiner = rolled(lambda seed: replica(seed, ema_decay=0.9))
    assert bits(joiner[1].ema().values()) == bits(donor[1].ema().values())
    model, training = replica(0, ema_decay=0.9)
    expected = torch.optim.swa_utils.AveragedModel(
        model, multi_avg_fn=torch.optim.swa_utils.get_ema_multi_avg_fn(0.9)
    )
    for step in range(8):
        advance(model, training, step)
        if step != 4:
            expected.update_parameters(model)
    torch.testing.assert_close(training.ema(), dict(expected.module.named_parameters()))
    with pytest.raises(ConfigError, match="ema_decay"):
        replica(0, ema_decay=1)
    with pytest.raises(ConfigError, match="ema_decay"):
        replica(0)[1].ema()
    with pytest.raises(ConfigError, match="model's own"):
        Replica(model, optim.SGD([torch.zeros(1)]), ema_decay=0.9)


def test_after_load_runs_once_and_sees_one_step():
    seen = []

    def make(seed):
        model, training = replica(seed, after_load=lambda: seen.append(bits(model.parameters())))
        return model, training

    donor, joiner = make(0), make(1)
    advance(*donor, 0)
    step = roll(donor, joiner[1], 0, first_step=1)
    assert not seen
    expected = bits(donor[0].parameters())
    joiner[1].apply(advance(*donor, step))
    joiner[1].state.complete()
    assert seen == [expected]


def test_constant_buffers_and_further_modules_are_parts_of_their_own():
    def make(seed):
        model = Net(seed)
        model.register_buffer("table", torch.rand(500))
        extra = {"teacher": Net(seed + 10)}
        return model, adamw(seed, model, constant_buffers=["table"], extra=extra)[2]

    parts = rolled(make)[1][1].state.parts
    assert parts.of("model.table") == "model.table" != parts.of("model.embed.weight")
    assert parts.of("teacher.embed.weight") == parts.of("teacher.head.weight") is not None


def test_parts_do_not_depend_on_training_or_freezing():
    trained, fresh = replica(0), Net(1).requires_grad_(True)
    advance(*trained, 0)
    again = Replica(trained[0], list(trained[1]._optimizers.values()))
    ours, theirs = (
        trained[1].state.parts,
        Replica(fresh, [optim.SGD(fresh.parameters())]).state.parts,
    )
    assert ours.names == theirs.names == again.state.parts.names
    for spec in trained[1].state.capture().describe().tensors:
        param = spec.name.replace("optimizer0.state.", "model.")
        assert ours.of(spec.name) == theirs.of(param) is not None


def test_small_parameters_are_gathered_and_overlapping_ones_stay_together():
    shared = torch.zeros(8)
    model = nn.ParameterList([shared[:6], *(torch.zeros(6) for _ in range(638)), shared[2:]])
    parts = Replica(model, optim.SGD(model.parameters())).state.parts
    assert len(parts.names) == 32
    assert parts.of("model.0") == parts.of("model.639") != parts.of("model.638")


def test_a_load_that_reads_the_tensors_runs_again_once_they_have_arrived():
    def make(seed):
        optimizer = optimizers.Deriving((model := Net(seed)).parameters())
        return optimizer, (model, Replica(model, optimizer))

    (theirs, donor), (ours, joiner) = make(0), make(1)
    advance(*donor, 0)
    roll(donor, joiner[1], 0, first_step=1)
    joiner[1].state.complete()
    assert ours.seen == theirs.momenta()


@pytest.mark.parametrize(
    "register",
    [
        lambda each: each.register_step_pre_hook(lambda *_: None),
        lambda each: each.register_step_post_hook(lambda *_: None),
        lambda each: each.register_load_state_dict_post_hook(lambda *_: None),
        lambda _: register_optimizer_step_post_hook(lambda *_: None),
    ],
)
def test_a_hook_makes_one_part_for_as_long_as_it_is_there(register):
    _, optimizer, training = adamw(0)
    with register(optimizer):
        training.division.review()
    assert training.state.parts is None
    assert "hook, which may touch any parameter" in training.state.unparted
    training.division.review()
    assert training.state.parts and not training.state.unparted


def test_other_obstacles_are_named():
    def reason(kind=optim.SGD, **options):
        state = Replica(model, kind(model.parameters()), **options).state
        assert state.parts is None
        return state.unparted

    model = Net(0)
    assert "after_step" in reason(after_step=print)
    assert "probe=False" in reason(optimizers.Momentum, probe=False)
    assert "'box.big' belongs to no" in reason(extra={"box": Box(big=torch.zeros(1 << 22))})
    assert "shares memory" in reason(extra={"box": Box(view=model.embed.weight.detach()[1])})


def test_a_state_with_parts_still_loads_whole():
    donor, joiner = replica(0, "copying", ema_decay=0.5), replica(1, "copying", ema_decay=0.5)
    advance(*donor, 0)
    send(donor[1].state, joiner[1].state)
    joiner[1].apply(advance(*donor, 1))
    assert replicated(joiner[1].state) == replicated(donor[1].state)


@pytest.mark.parametrize("wrap", [torch.compile, torch.no_grad()])
def test_a_step_that_is_wrapped_around_the_schedulers_is_known_beforehand(wrap):
    model = Net(0)
    optimizer = torch.optim.AdamW(model.parameters())
    scheduler = torch.optim.lr_scheduler.LinearLR(optimizer)
    assert not Replica(model, optimizer, scheduler).state.unparted
    optimizer.step = wrap(optimizer.step)
    assert "step() replaced" in Replica(model, optimizer, scheduler).state.unparted


def test_a_class_whose_step_is_compiled_is_one_part():
    class Compiled(torch.optim.SGD):
        step = torch.compile(torch.optim.SGD.step, backend="eager")

    assert "compiled step()" in separable.hook_of(Compiled(Net(0).parameters()))
