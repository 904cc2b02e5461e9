"""A joiner that never initialised its model still gets all that the model computes with."""

import functools
import mmap
from pathlib import Path
from unittest import mock

import pytest
import torch
from torch import nn

import swarmfill
from swarmfill.errors import ConfigError, LayoutMismatch, UnsupportedValue
from swarmfill.torch import Replica, TorchState
from tests.torch import programs
from tests.torch.nodes import Job
from tests.torch.programs import SAMPLES, Rotary
from tests.torch.runs import DATA, Run, plain
from tests.torch.support import Net, adamw, bits, loss_of, replicated, send, together, train


def on_meta(build=Rotary):
    with torch.device("meta"):
        return build()


def emptied():
    def used_memory(like, **options):
        memory = empty_like(like, **options)
        memory.numpy().flat = 3, 0, 1e30 if like.is_floating_point() else 7
        return memory

    empty_like = torch.empty_like
    with mock.patch("torch.empty_like", used_memory):
        return on_meta().to_empty(device="cpu")


class Cached(nn.Module):
    """Grows its table when asked for more, and keeps the size outside it."""

    def __init__(self, size=2):
        super().__init__()
        self.weight = nn.Parameter(torch.ones(1))
        self._grow(size)

    def forward(self, size):
        if size > self.size:
            self._grow(size)
        return self.table[:size].tolist()

    def _grow(self, size):
        self.size = size
        self.register_buffer("table", torch.arange(1.0, size + 1), persistent=False)


@pytest.mark.parametrize("program", [plain, programs.by_hand, programs.rounds])
@pytest.mark.parametrize("build", [on_meta, emptied])
def test_a_joiner_computes_the_founders_loss(program, build, configs):
    runs = [Run(program), Run(program, model=build())]

    def loop(index, worker):
        while worker.step < 4:
            runs[index].model(SAMPLES).backward()
            worker.commit()
        return runs[index].model(SAMPLES).item()

    assert len(set(together(configs, [run.training for run in runs], loop))) == 1


def test_a_model_on_meta_keeps_its_ties_its_strides_and_its_optimizer():
    def member(model):
        optimizer = torch.optim.Adagrad(model.parameters())
        return model, Replica(model, optimizer, ema_decay=0.5)

    founder, joiner = member(Net(0)), member(on_meta(lambda: Net(1)))
    train([founder], range(2))
    send(founder[-1].state, joiner[-1].state)
    train([founder, joiner], range(2, 4))
    assert replicated(joiner[-1].state) == replicated(founder[-1].state)
    assert joiner[0].head.weight is joiner[0].embed.weight
    assert joiner[0].conv.weight.stride() == founder[0].conv.weight.stride()
    assert loss_of(joiner[0], 0, 0) == loss_of(founder[0], 0, 0)


@pytest.mark.parametrize("place", ["extra", "seeded"])
@pytest.mark.parametrize("build", [on_meta, emptied])
def test_a_further_module_gets_its_buffers_too(place, build):
    teachers = Rotary(), build()
    send(*(adamw(0, **{place: {"teacher": each}})[-1].state for each in teachers))
    assert teachers[0](SAMPLES) == teachers[1](SAMPLES)


def test_a_cache_may_grow_on_one_worker_and_outlasts_a_reload():
    models = Cached(), on_meta(Cached)
    founder, joiner = map(TorchState, models)
    models[0](3)
    send(founder, joiner)
    assert models[1](2) == [1, 2]
    assert models[1](4) == [1, 2, 3, 4]
    assert replicated(founder) == replicated(joiner)
    send(founder, joiner)
    assert models[1](4) == [1, 2, 3, 4]


def test_a_cache_that_grew_before_the_join_is_not_cut_short():
    model = Cached()
    model(5)
    send(TorchState(Cached()), TorchState(model))
    assert model(5) == [1, 2, 3, 4, 5]


def test_equal_buffers_are_sent_once_and_a_view_of_a_weight_not_at_all():
    def build():
        layers = nn.ModuleList(nn.Linear(2, 2) for _ in range(3))
        for layer in layers:
            layer.register_buffer("mask", torch.ones(5, 5).tril(), persistent=False)
            layer.register_buffer("row", layer.weight.detach()[0], persistent=False)
        return layers

    founder, joiner = build(), build()
    state = TorchState(founder)
    assert sum("buffers" in spec.name for spec in state.capture().describe().tensors) == 1
    founder[0].weight.detach().add_(1)
    joiner[2].mask.zero_()
    send(state, TorchState(joiner))
    assert bits([*joiner.parameters(), *joiner.buffers()]) == bits(
        [*founder.parameters(), *founder.buffers()]
    )


def test_a_local_buffer_is_left_alone():
    runs = [Run(programs.by_hand, model=Rotary(0, t), local_buffers=["inv*"]) for t in (4, 9)]
    send(runs[0].state, runs[1].state)
    assert runs[1].model.inv_freq[1] == pytest.approx(1 / 3)
    with pytest.raises(UnsupportedValue, match="inv_freq"):
        Run(programs.by_hand, model=on_meta(), local_buffers=["inv*"])
    with pytest.raises(ConfigError, match="'nothing'"):
        Run(programs.by_hand, local_buffers=["nothing"])


def test_a_plain_tensor_on_meta_is_refused_by_name():
    model = Rotary()
    model.norm.table = torch.ones(2, device="meta")
    with pytest.raises(UnsupportedValue, match=r"model\.norm\.table"):
        Run(plain, model=model)


def test_a_model_without_values_cannot_found_a_run(configs):
    run, real = Run(plain, model=on_meta()), Rotary()
    with pytest.raises(ConfigError, match=r"model\.linear\.weight"):
        run.training.found(configs[0])
    run.model.load_state_dict(real.state_dict())
    with pytest.raises(ConfigError, match=r"model\.inv_freq"):
        run.training.found(configs[0])
    run.model.inv_freq = real.inv_freq
    with run.training.found(configs[0]):
        send(run.state, (joiner := Run(plain, model=emptied())).state)
    assert joiner.model(SAMPLES) == real(SAMPLES)


def nudged():
    model = Rotary()
    model.inv_freq.copy_(model.inv_freq.nextafter(torch.zeros(3)))
    return model


def emptied_and_reset():
    model = emptied()
    model.linear.reset_parameters()
    return model


@pytest.mark.parametrize("build", [on_meta, emptied, emptied_and_reset, nudged])
def test_a_restore_brings_the_buffers(build):
    first = Run(plain).train(2)
    second = Run(plain, model=build()).restore(first)
    second.state.begin_run()
    assert replicated(second.train(2).state) == replicated(first.train(2).state)


def recomputed(theta):
    """As a library does that loads pretrained weights into a model on the meta device."""
    model = emptied()
    model.inv_freq.copy_(Rotary(theta=theta).inv_freq)
    return model


@pytest.mark.parametrize("build", [Rotary, recomputed])
def test_a_restore_keeps_a_table_that_the_program_has_changed(build, caplog):
    second = Run(plain, model=build(theta=4.0)).restore(Run(plain).train(2), {"model": "program"})
    send(second.state, (joiner := Run(plain, model=on_meta())).state)
    assert joiner.model.inv_freq.tolist() == second.model.inv_freq.tolist() == [1, 0.5, 0.25]
    assert "'model.inv_freq'" in caplog.text


@pytest.mark.parametrize("how", ["in place", "through .data", "assigned"])
def test_a_table_that_is_computed_after_to_empty_is_not_taken_for_unset_memory(how):
    model, table = emptied(), Rotary(theta=4.0).inv_freq
    if how == "assigned":
        model.inv_freq = table
    else:
        (model.inv_freq if how == "in place" else model.inv_freq.data).copy_(table)
    with pytest.raises(ConfigError, match=r"'model\.inv_freq'"):
        Run(plain, model=model).restore(Run(plain).train(2))


def emptied_and_restored(scheme, path):
    job = Job(scheme, "fsdp", seed=None, prepare=lambda model: model.to_empty(device="cpu"))
    swarmfill.restore(job.replica.state, path)
    return job.bare.table.tolist()


@pytest.mark.parametrize("scheme", ["replica", "streaming"])
def test_a_sharded_model_restores_after_to_empty(lab, scheme):
    founder = Job(scheme, "plain")
    with founder.replica.found(lab.config("a")) as worker:
        path = worker.save(lab.folder / "saved")
    assert lab.run(2, emptied_and_restored, scheme, path) == [founder.bare.table.tolist()] * 2


def with_cosines(frequencies):
    model = Rotary()
    angles = torch.outer(torch.arange(4096.0), frequencies)
    model.register_buffer("cosines", angles.cos(), persistent=False)
    return model


def test_a_table_of_cosines_from_another_processor_needs_no_preference():
    """The last bit of a frequency is multiplied by the position."""
    frequencies = 1e4 ** -torch.linspace(0, 1, 8)
    saved = Run(plain, model=with_cosines(frequencies)).train(2)
    model = with_cosines(frequencies.nextafter(torch.zeros(8)))
    own = model.cosines.clone()
    assert torch.equal(Run(plain, model=model).restore(saved).model.cosines, own)


def test_a_checkpoint_without_the_buffers_is_refused_by_a_model_that_lacks_them_too():
    run = Run(programs.by_hand, model=on_meta())
    with pytest.raises(LayoutMismatch, match=r"'model\.inv_freq' is built on the meta device"):
        swarmfill.restore(run.state, DATA / "by_hand-2.safetensors", prefer={"*": "checkpoint"})


@pytest.mark.parametrize("kind", ["Replica", "DiLoCo"])
def test_building_the_adapter_touches_no_memory_that_a_join_will_overwrite(kind):
    def resident_bytes():
        return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE

    options = {"ema_decay": 0.5} if kind == "Replica" else {"inner_steps": 2}
    model = nn.Linear(1 << 14, 1 << 14, device="meta")
    optimizer, before = torch.optim.AdamW(model.parameters()), resident_bytes()
    training = getattr(swarmfill.torch, kind)(model, optimizer, **options)
    assert training.state.capture().describe().nbytes >= model.weight.nbytes
    assert resident_bytes() - before < model.weight.nbytes / 4


@pytest.mark.parametrize(
    "move", [nn.Module.double, lambda m: m.load_state_dict(Rotary().state_dict(), assign=True)]
)
def test_a_model_that_is_moved_after_it_was_handed_over_is_refused(move, configs):
    run = Run(plain)
    move(run.model)
    for enter in (run.training.found, run.training.join):
        with pytest.raises(ConfigError, match=r"'model\.linear\.weight' was replaced, or moved"):
            enter(configs[1])


def test_an_inner_optimizer_whose_state_is_on_meta_is_refused():
    model = on_meta()
    with pytest.raises(ConfigError, match="inner optimizer's state"):
        swarmfill.torch.DiLoCo(model, torch.optim.Adagrad(model.parameters()), inner_steps=2)


def test_a_restore_keeps_a_new_table_whose_values_are_all_equal():
    second = Run(plain, model=Rotary(theta=1.0)).restore(Run(plain).train(2), {"model": "program"})
    assert second.model.inv_freq.tolist() == [1, 1, 1]


@pytest.mark.parametrize("build", [on_meta, emptied])
def test_a_table_that_has_no_values_cannot_be_preferred(build):
    saved, run = Run(plain).train(2), Run(plain, model=build())
    with pytest.raises(ConfigError, match=r"'model\.inv_freq' is preferred.*no values"):
        run.restore(saved, {"*inv_freq": "program"})
    run.restore(saved, {"*inv_freq": "checkpoint", "*": "program"})
    assert run.model.inv_freq.tolist() == saved.model.inv_freq.tolist()


def with_scratch(model):
    model.norm.register_buffer("scratch", torch.ones(2), persistent=False)
    model.norm.to_empty(device="cpu")
    model.norm.reset_parameters()
    return model


@pytest.mark.parametrize("is_local", [False, True])
def test_a_buffer_that_to_empty_has_left_and_no_run_can_fill_is_refused(is_local, configs):
    options = {"local_buffers": ["*scratch"] * is_local}
    founder = Run(programs.by_hand)
    run = Run(programs.by_hand, model=with_scratch(Rotary()), **options)
    refused = functools.partial(pytest.raises, ConfigError, match=r"'model\.norm\.scratch'")
    with refused():
        run.restore(founder)
    with founder.training.found(configs[0]), refused():
        run.training.join(configs[1])
    run.model.norm.scratch.zero_()
    run.restore(founder)


def test_a_buffer_that_to_empty_has_left_cannot_found_a_run(configs):
    with pytest.raises(ConfigError, match=r"'model\.norm\.scratch'"):
        Run(plain, model=with_scratch(Rotary())).training.found(configs[0])


@pytest.mark.parametrize("place", ["extra", "seeded"])
def test_a_module_that_the_checkpoint_lacks_cannot_start_afresh_from_meta(place):
    teacher = nn.Linear(2, 2, device="meta")
    run = Run(programs.by_hand, **{place: {"teacher": teacher}})
    with pytest.raises(ConfigError, match=r"teacher\.weight.*meta device"):
        run.restore(Run(programs.by_hand))
