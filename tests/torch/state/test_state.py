"""Each way in which a naive copy of a PyTorch job's state goes wrong."""

import gc
import math
import threading
from collections import Counter

import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from torch import nn
from torch.optim import lr_scheduler

from swarmfill.errors import ConfigError, LayoutMismatch, ProtocolError, UnsupportedValue
from swarmfill.state.layout import Description
from swarmfill.state.tree import Tree
from swarmfill.torch import Replica, TorchState
from tests.torch.state.boxes import Box, refused
from tests.torch.support import Net, adamw, bits, loss_of, optimizer_bits, replicated, send, train


def trained(make=adamw, steps=3):
    donor = make(0)
    train([donor], range(steps))
    return donor


def test_an_empty_optimizer_is_allocated_from_the_manifest_and_never_stepped():
    donor, joiner = trained(), adamw(1)
    assert not joiner[1].state
    send(donor[2].state, joiner[2].state)
    assert optimizer_bits(joiner[1]) == optimizer_bits(donor[1])
    assert {state["step"].item() for state in joiner[1].state.values()} == {3}
    assert joiner[0].frozen.weight not in joiner[1].state
    assert joiner[0].unused.weight not in joiner[1].state


def test_the_layout_may_grow_and_a_joiner_may_be_ahead_of_it():
    def make(seed):
        model = Net(seed)
        return adamw(seed, model, after_step=lambda step: model.frozen.requires_grad_(step >= 5))

    donor, early, late, ahead = trained(make), make(1), make(2), trained(make, 9)
    send(donor[2].state, early[2].state)
    send(donor[2].state, ahead[2].state)
    assert ahead[0].frozen.weight not in ahead[1].state
    train([donor, early, ahead], range(3, 8))
    send(donor[2].state, late[2].state)
    train([donor, early, ahead, late], range(8, 10))
    assert late[1].state[late[0].frozen.weight]["step"] == 5
    assert len({replicated(member[2].state) for member in (donor, early, ahead, late)}) == 1


def test_reading_writes_nothing_and_calls_state_dict_only_on_the_training_thread():
    model, optimizer, replica = adamw(0)
    threads, before = set(), bits(model.parameters())
    optimizer.register_state_dict_pre_hook(lambda _: threads.add(threading.current_thread()))
    model.register_state_dict_pre_hook(lambda *_: threads.add(threading.current_thread()))
    capture = replica.state.capture()
    reader = threading.Thread(target=lambda: (capture.describe(), capture.buffers()))
    reader.start()
    reader.join()
    assert threads == {threading.current_thread()}
    assert not optimizer.state
    assert bits(model.parameters()) == before


class WideMomentum(torch.optim.Optimizer):
    def __init__(self, params):
        super().__init__(params, {"lr": 0.1})

    @torch.no_grad()
    def step(self):
        for param in self.param_groups[0]["params"]:
            if param.grad is not None:
                wide = self.state[param].setdefault("wide", torch.zeros(param.shape))
                param.sub_(wide.mul_(0.9).add_(param.grad) * 0.1)


class OwnLoader(WideMomentum):
    def load_state_dict(self, state_dict):
        super().load_state_dict(state_dict)
        self.seen = len(state_dict["state"])


@pytest.mark.parametrize("kind", [WideMomentum, OwnLoader])
def test_float32_state_of_bfloat16_parameters_is_not_cast(kind):
    def make(seed):
        model = Net(seed).bfloat16()
        optimizer = kind(model.parameters())
        return model, optimizer, Replica(model, optimizer)

    donor, joiner = trained(make), make(1)
    send(donor[2].state, joiner[2].state)
    assert {state["wide"].dtype for state in joiner[1].state.values()} == {torch.float32}
    assert optimizer_bits(joiner[1]) == optimizer_bits(donor[1])
    assert getattr(joiner[1], "seen", len(donor[1].state)) == len(donor[1].state)


def test_an_optimizer_with_its_parameters_in_another_order_is_refused():
    model = Net(1)
    optimizer = torch.optim.AdamW(list(model.parameters())[::-1], lr=0.01)
    match = "'model.norm.bias' is parameter 0 of group 0 of 'optimizer' here but parameter 10"
    refused(LayoutMismatch, match, trained()[2].state, Replica(model, optimizer).state)


def test_tied_weights_are_sent_once_and_stay_tied():
    donor, joiner = trained(), adamw(1)
    weight = joiner[0].embed.weight
    send(donor[2].state, joiner[2].state)
    assert joiner[0].head.weight is joiner[0].embed.weight is weight
    assert bits([weight]) == bits([donor[0].head.weight])
    assert not any("head" in spec.name for spec in donor[2].state.capture().describe().tensors)


DTYPES = "float64 float32 bfloat16 float16 float8_e4m3fn float8_e5m2 complex64 int64 uint8"


@settings(max_examples=60, deadline=None, derandomize=True)
@given(
    st.sampled_from(DTYPES.split()),
    st.lists(st.integers(0, 4), max_size=3),
    st.booleans(),
    st.booleans(),
)
def test_any_dtype_shape_and_strides_arrive_in_logical_order(dtype, shape, turn_ours, turn_theirs):
    def model(seed, turned):
        kind = getattr(torch, dtype)
        order = list(range(len(shape)))[:: -1 if turned else 1]
        torch.manual_seed(seed)
        raw = torch.randint(60, (math.prod(shape) * kind.itemsize * 2 + 16,), dtype=torch.uint8)
        values = raw.view(kind)[:: 2 if turned else 1][: math.prod(shape)]
        module = nn.Module()
        module.w = nn.Parameter(values.view([shape[i] for i in order]).permute(order), False)
        return module

    donor, joiner = model(0, turn_theirs), model(1, turn_ours)
    strides, address = joiner.w.stride(), joiner.w.data_ptr()
    send(TorchState(donor), TorchState(joiner))
    assert (joiner.w.stride(), joiner.w.data_ptr()) == (strides, address)
    if joiner.w.numel():
        pair = [each.w.clone(memory_format=torch.contiguous_format) for each in (donor, joiner)]
        assert bits(pair[:1]) == bits(pair[1:])


def test_optimizer_state_takes_its_parameters_strides():
    joiner = adamw(1)
    send(trained()[2].state, joiner[2].state)
    weight = joiner[0].conv.weight
    assert not weight.is_contiguous()
    assert joiner[1].state[weight]["exp_avg"].stride() == weight.stride()


def test_a_buffer_outlives_its_tensor():
    model = nn.Linear(600, 600, bias=False)
    expected = model.weight.detach().numpy().tobytes()
    (buffer,) = TorchState(model).capture().buffers()
    model.double()
    del model
    gc.collect()
    assert torch.ones(600, 600).all() and buffer == expected


def test_plain_values_keep_their_types():
    content = {
        "keys": {1: "int", "1": "str", (2, 3): None},
        "counter": Counter({5: 2}),
        "best": math.inf,
        "numpy": np.float64(0.1),
        "dtype": torch.bfloat16,
        "size": torch.Size([2]),
    }
    box = Box()
    send(*(TorchState(nn.Identity(), {"box": each}) for each in (Box(**content), box)))
    assert repr(box.content) == repr(content)


SCHEDULERS = {
    "milestones": lambda o: lr_scheduler.MultiStepLR(o, [2, 6, 6]),
    "plateau": lambda o: lr_scheduler.ReduceLROnPlateau(o, patience=1, threshold=0.5),
    "cycle": lambda o: lr_scheduler.OneCycleLR(o, 0.05, total_steps=20),
    "lambda": lambda o: lr_scheduler.LambdaLR(o, lambda step: step / 10),
    "sequence": lambda o: lr_scheduler.SequentialLR(
        o, [lr_scheduler.LinearLR(o), lr_scheduler.CosineAnnealingLR(o, 9)], [6]
    ),
}


@pytest.mark.parametrize("schedule", SCHEDULERS.values(), ids=SCHEDULERS)
def test_a_joiner_has_the_groups_rate_and_follows_its_schedule(schedule):
    def make(seed):
        model = Net(seed)
        optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
        return model, optimizer, Replica(model, optimizer, schedule(optimizer))

    donor, joiner = trained(make, 4), make(1)
    send(donor[2].state, joiner[2].state)
    rates = set()
    for step in range(4, 10):
        assert joiner[1].param_groups[0]["lr"] == donor[1].param_groups[0]["lr"]
        rates.add(donor[1].param_groups[0]["lr"])
        train([donor, joiner], [step])
    assert len(rates) > 1
    assert replicated(joiner[2].state) == replicated(donor[2].state)


def test_scalars_are_read_afresh_at_each_capture_and_digested():
    _, optimizer, replica = trained()
    earlier, before = replica.state.capture(), replicated(replica.state)
    optimizer.param_groups[0]["lr"] = 0.5
    assert replicated(replica.state) != before
    assert earlier.describe().values == before[1]


def test_batch_norm_is_seeded_from_between_steps_and_not_digested():
    donor, joiner = trained(), adamw(1)
    before, statistics = replicated(donor[2].state), bits(donor[0].buffers())
    capture = donor[2].state.capture()
    loss_of(donor[0], 7, 0)
    assert bits(donor[0].buffers()) != statistics
    assert replicated(donor[2].state) == before
    joiner[2].state.load(capture.describe()).finish(capture.describe())
    assert bits(joiner[0].buffers()) == statistics


def test_constant_buffers_are_replicated_and_large_seeded_ones_refused():
    model = nn.Module()
    model.register_buffer("mask", torch.zeros(17 << 20, dtype=torch.uint8))
    model.scale = nn.Parameter(torch.ones(1))
    optimizer = torch.optim.SGD(model.parameters())
    with pytest.raises(UnsupportedValue, match=r"'model\.mask'.*constant_buffers"):
        Replica(model, optimizer)
    with pytest.raises(ConfigError, match="no buffer matches 'musk'"):
        Replica(model, optimizer, constant_buffers=["musk"])
    description = Replica(model, optimizer, constant_buffers=["m*"]).state.capture().describe()
    assert [spec.name for spec in description.tensors] == ["model.scale", "model.mask"]


def test_seeded_objects_and_extra_state_are_copied_but_not_digested():
    class Noted(nn.Linear):
        def get_extra_state(self):
            return self.note

        def set_extra_state(self, note):
            self.note = note

    states, boxes, models = [], [Box(seen=torch.ones(2)), Box()], [Noted(1, 1), Noted(1, 1)]
    for model, box, note in zip(models, boxes, "ab", strict=True):
        model.note = note
        states.append(TorchState(model, seeded={"box": box}))
    send(*states)
    assert (models[1].note, boxes[1].content["seen"].tolist()) == ("a", [1, 1])
    boxes[1].content["seen"] += 1
    assert replicated(states[0]) == replicated(states[1])


def test_random_state_is_neither_copied_nor_used():
    donor, model = trained(), Net(1)
    before = torch.get_rng_state()
    send(donor[2].state, adamw(1, model)[2].state)
    assert torch.equal(torch.get_rng_state(), before)


def test_the_after_load_hook_refreshes_a_copy_of_the_weights():
    donor, model, offloaded = trained(), Net(1), []
    joiner = adamw(1, model, after_load=lambda: offloaded.extend(bits(model.parameters())))
    send(donor[2].state, joiner[2].state)
    assert offloaded == bits(donor[0].parameters())


def test_master_weights_outside_the_model_are_replicated():
    def make(seed):
        model = Net(seed).bfloat16()
        masters = [param.detach().float() for param in model.parameters()]
        optimizer = torch.optim.AdamW(masters, lr=0.01)

        def refresh(_step):
            for param, master in zip(model.parameters(), masters, strict=True):
                param.detach().copy_(master)

        return model, masters, Replica(model, optimizer, after_step=refresh)

    def backward(member, step, rank):
        loss = loss_of(member[0], step, rank)
        loss.backward()
        for param, master in zip(member[0].parameters(), member[1], strict=True):
            master.grad, param.grad = None if param.grad is None else param.grad.float(), None
        return loss

    donor, joiner = make(0), make(1)
    train([donor], range(3), backward)
    send(donor[2].state, joiner[2].state)
    train([donor, joiner], range(3, 6), backward)
    assert bits(joiner[1]) == bits(donor[1]) != bits(make(0)[1])


def test_a_compiled_model_has_the_same_names():
    model = Net(1)
    send(TorchState(Net(0)), TorchState(torch.compile(model, backend="eager")))
    assert bits(model.parameters()) == bits(Net(0).parameters())


def test_a_sharded_tensor_is_refused_by_name():
    from torch.distributed.tensor import DeviceMesh, DTensor, Shard

    torch.distributed.init_process_group(
        "gloo", rank=0, world_size=1, store=torch.distributed.HashStore()
    )
    try:
        model = nn.Linear(2, 2)
        model.bias = nn.Parameter(
            DTensor.from_local(torch.ones(2), DeviceMesh("cpu", [0]), [Shard(0)])
        )
        with pytest.raises(UnsupportedValue, match=r"'model\.bias'.*sharded"):
            TorchState(model)
    finally:
        torch.distributed.destroy_process_group()


@pytest.mark.parametrize(
    ("model", "content", "match"),
    [
        (nn.Identity(), {"deep": [object()]}, r"'box\.deep\.0'.*object"),
        (nn.Identity(), {"t": torch.eye(2).to_sparse()}, r"'box\.t'.*sparse"),
        (nn.Identity(), {"t": torch.ones(1, device="meta")}, r"'box\.t'.*meta"),
        (nn.LazyLinear(1), {}, r"'model\.weight'.*forward pass"),
    ],
)
def test_an_unsupported_value_is_refused_at_the_start_by_its_path(model, content, match):
    with pytest.raises(UnsupportedValue, match=match):
        TorchState(model, {"box": Box(**content)})


def test_a_value_that_turns_unsupported_later_is_raised_on_the_training_thread():
    box = Box()
    state = TorchState(nn.Identity(), {"box": box})
    box.content["late"] = print
    with pytest.raises(UnsupportedValue):
        state.capture().describe()
    with pytest.raises(UnsupportedValue, match=r"box\.late"):
        state.capture()


def other_buffers():
    model = Net(1)
    model.norm.running_mean = torch.zeros(3)
    return adamw(1, model)[2]


def other_optimizer():
    model = Net(1)
    return Replica(model, torch.optim.SGD(model.parameters()))


@pytest.mark.parametrize(
    ("make", "match"),
    [
        (lambda: adamw(1, Net(1, width=12))[2], r"embed.weight' is float32\[11, 12\] here"),
        (lambda: adamw(1, Net(1).bfloat16())[2], "embed.weight' is bfloat16"),
        (lambda: adamw(1, Net(1, tied=False))[2], "head.weight' is not tied here"),
        (lambda: adamw(1, clip_norm=1)[2], "'clip_norm' is 1.0 here but None"),
        (lambda: adamw(1, extra={"ema": Box()})[2], "'ema' is Box here but missing"),
        (other_buffers, r"running_mean' is float32\[3\] here"),
        (other_optimizer, "'optimizer' is torch's SGD here but torch's AdamW"),
    ],
)
def test_another_model_is_refused_by_name_before_anything_is_loaded(make, match):
    refused(LayoutMismatch, match, trained()[2].state, make().state)


def test_a_group_of_plain_arrays_is_refused():
    refused(LayoutMismatch, "PyTorch model", Tree({"w": np.ones(2)}), adamw(0)[2].state)


def test_a_manifest_whose_sizes_lie_is_refused():
    good = trained()[2].state.capture().describe()
    last = good.tensors[-1]
    liar = type(last)(last.name, last.dtype, last.shape, last.nbytes + 4)
    with pytest.raises(ProtocolError, match=last.name):
        adamw(1)[2].state.load(Description((*good.tensors[:-1], liar), good.values, good.seeded))
