"""Joins, repairs, audits and checkpoints of real workers, on a device and beside the CPU's."""

import time

import pytest
import torch

import swarmfill
from swarmfill import checkpoint
from swarmfill.torch import Quantized, optim
from swarmfill.torch.state.stream import TensorCapture, TensorLoad
from swarmfill.transfer import root_of
from tests.device.support import DEVICE
from tests.torch import rolling
from tests.torch.rolling import ROOMY_BYTES, assert_rolled, group  # noqa: F401
from tests.torch.schemes import streaming
from tests.torch.support import bits, loss_of

PAIRS = [("cpu", DEVICE), (DEVICE, "cpu")]
_reached = {}


@pytest.fixture(autouse=True)
def forget_steps():
    _reached.clear()


def considerate(trainer, training):
    """It waits for whoever is two updates behind, since the stand-in's replay is too slow to gain
    on a CPU. Not for ever: one that is being repaired skips updates."""
    step, apply = trainer.step, training.apply

    def noted(update):
        apply(update)
        _reached[id(trainer)] = update.step

    def waiting(worker):
        deadline, own = time.monotonic() + 3, _reached.get(id(trainer), 0)
        while min(_reached.copy().values(), default=own) < own - 1 and time.monotonic() < deadline:
            time.sleep(0.005)
        return step(worker)

    trainer.step, training.apply = waiting, noted
    return trainer


class Trainer(rolling.Trainer):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        considerate(self, self.training)


def portable(params):
    return [optim.AdamW(params, lr=0.01)]


@pytest.fixture
def no_whole_copies(monkeypatch):
    def guard(kind):
        def buffers(self, original=kind.buffers):
            assert not self.store(), "a state on a device was asked for its buffers"
            return original(self)

        monkeypatch.setattr(kind, "buffers", buffers)

    guard(TensorCapture), guard(TensorLoad)


@pytest.fixture
def members(no_whole_copies, group):  # noqa: F811
    return group


def test_pytorchs_optimizer_rolls_in_from_one_device_to_another(members):
    members.start(Trainer(0, device=DEVICE, ema_decay=0.9))
    trainer = Trainer(1, device=DEVICE, ema_decay=0.9)
    worker = trainer.training.join(members.config())
    assert_rolled(members.assert_trains_alike(trainer, worker), trainer)


@pytest.mark.parametrize("places", PAIRS, ids="-".join)
@pytest.mark.parametrize("compression", [lambda: None, Quantized], ids=["dense", "quantized"])
def test_a_device_and_a_cpu_roll_in_from_each_other(members, places, compression):
    founder, trainer = (
        Trainer(seed, portable, device=place, compression=compression())
        for seed, place in enumerate(places)
    )
    members.slack = 2  # The stand-in takes about as long to apply an update as a CPU takes to step.
    members.start(founder)
    worker = trainer.training.join(members.config())
    assert_rolled(members.assert_trains_alike(trainer, worker), trainer)


def test_a_state_with_no_parts_is_pulled_at_one_step(members):
    members.start(Trainer(0, device=DEVICE, after_step=int), ROOMY_BYTES)
    trainer = Trainer(1, device=DEVICE, after_step=int)
    assert members.assert_trains_alike(trainer, trainer.training.join(members.config())).parts == 1


def test_an_audit_finds_a_flip_on_the_device_and_the_cpus_repair_it(members):
    members.moment, loads = object, []
    trainer = Trainer(2, portable, device=DEVICE, after_load=lambda: loads.append(True))
    for each in (Trainer(0, portable), Trainer(1, portable), trainer):
        members.start(each)
    members.pass_steps(10)
    worker = members.members[2][1]
    trainer.model[7].table.data.view(torch.int32)[12345] ^= 1
    members.wait_for(lambda: len(loads) == 2 and worker.statistics().reloads)
    members.assert_alike(trainer, members.members[0][1].step + 10)
    assert [each.statistics().reloads for _, each in members.members] == [0, 0, 1]


@pytest.mark.usefixtures("no_whole_copies")
@pytest.mark.parametrize("places", PAIRS, ids="-".join)
def test_a_checkpoint_of_either_restores_into_the_other(configs, tmp_path, places):
    saved, restored = (Trainer(seed, portable, device=place) for seed, place in enumerate(places))
    with saved.training.found(configs[0]) as worker:
        for _ in range(3):
            saved.step(worker)
        checkpoint.pull(configs[1], path := tmp_path / "step.safetensors")
        own = worker.save(tmp_path / "own.safetensors")
    assert swarmfill.restore(restored.training.state, path) == 3
    assert restored.digest() == saved.digest()
    assert root_of(restored.training.state.capture())
    assert swarmfill.restore(restored.training.state, own) == 3
    assert restored.digest() == saved.digest()


@pytest.mark.parametrize("outer", ["cpu", DEVICE])
def test_a_streaming_joiners_model_is_written_during_its_pull(configs, outer):
    founder = streaming.Trainer(streaming.Rotary(0))
    joiner = streaming.Trainer(streaming.Rotary(1).to(DEVICE), outer_device=outer)
    joiner.replica._reset = None  # It would write a part afterwards.
    with founder.replica.found(configs[0]), joiner.replica.join(configs[1]):
        assert bits(joiner.model.parameters()) == bits(founder.model.parameters())


@pytest.mark.parametrize(
    ("places", "outer"), [(PAIRS[0], False), (PAIRS[0], True), (PAIRS[1], True)]
)
def test_a_streaming_joiner_on_meta_learns_with_a_founder_on_either_device(configs, places, outer):
    first, second = ({"outer_device": place} if outer else {} for place in places)
    founder = streaming.Trainer(streaming.Rotary(0).to(places[0]), **first)
    with torch.device("meta"):
        model = streaming.Rotary(1)
    joiner = streaming.Trainer(model, device=places[1], **second)
    considerate(founder, founder.replica), considerate(joiner, joiner.replica)
    with streaming.Run() as run:
        founding = run.start(founder, founder.replica.found(configs[0]))
        streaming.wait_for(lambda: founding.step > 60)
        worker = run.join(joiner, configs[1])
        assert worker.report.parts > 1, worker.report.fallback
        assert {each.device.type for each in model.state_dict().values()} == {places[1]}
        assert bits(model.frozen.parameters()) == bits(founder.model.frozen.parameters())
        joiner.until(worker, streaming.counts("w1"))
        run.start(joiner, worker)
    assert joiner.replica.state.tensors["synced.0"].device.type == (places[1] if outer else "cpu")
    streaming.assert_equal_states(founder, joiner)
    assert joiner.synced_loss() < loss_of(streaming.Rotary(0), 0, 0) / 4


@pytest.mark.parametrize("outer", ["cpu", DEVICE])
def test_a_streaming_joiner_pulls_early_from_a_founder_on_a_device(configs, outer):
    founder = streaming.Trainer(streaming.Rotary(0).to(DEVICE), outer_device=outer)
    with torch.device("meta"):
        model = streaming.Rotary(1)
    with founder.replica.found(configs[0]), swarmfill.prepare(configs[1]) as preparation:
        early = preparation._early
        streaming.wait_for(lambda: early._engine and early._engine.life.check.parts)
        joiner = streaming.Trainer(model, device=DEVICE, outer_device=outer)
        with joiner.replica.join(configs[1]) as worker:
            assert "move" in worker.report.phases
            assert bits(model.parameters()) == bits(founder.model.parameters())
    streaming.assert_equal_states(founder, joiner)


def test_a_streaming_checkpoint_is_cut_anew_on_a_device(configs, tmp_path):
    first = streaming.Trainer(streaming.Rotary(0))
    second = streaming.Trainer(streaming.Rotary(1).to(DEVICE), outer_device=DEVICE, parts=3)
    with first.replica.found(configs[0]) as worker:
        swarmfill.restore(second.replica.state, worker.save(tmp_path / "saved"))
    saved, restored = ([*each.replica._synced.tensors.values()] for each in (first, second))
    assert len(saved) != len(restored) and not restored[0].is_cpu
    assert torch.equal(torch.cat(saved, 1), torch.cat([each.cpu() for each in restored], 1))
