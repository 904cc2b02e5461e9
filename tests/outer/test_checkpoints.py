"""Streaming checkpoints of earlier releases."""

import pytest
import safetensors.torch
import torch

import swarmfill
from swarmfill.outer.passes import Passes
from swarmfill.torch.schemes import quantizer
from swarmfill.updates import quantized
from tests.outer.recorded import DATA, ENDS_AT, KINDS, SAVED_AT, Program
from tests.torch import programs
from tests.torch.conftest import configs, one_thread  # noqa: F401
from tests.torch.support import bits


def assert_holds(replica, model, path):
    saved = safetensors.torch.load_file(path)
    parts = [saved[name] for name in replica._synced.names]
    assert bits(replica._synced.tensors.values()) == bits(parts)
    assert all(part[1].any() for part in parts)
    weights = torch.cat([part[0] for part in parts]).float()
    assert torch.equal(torch.cat([each.flatten() for each in model.parameters()]), weights)


@pytest.fixture
def ties_go_up(monkeypatch):
    """Offers are rounded as at 3bb0b7c. How a worker rounds its own is no part of the format.

    Nor are the levels of its rows, of which none was zero then.
    """
    monkeypatch.setitem(quantized.FOR_BITS, 4, "quantized4")
    monkeypatch.setitem(quantized.FOR_BITS, 2, "quantized2")
    offer = Passes.offer

    def as_then(self, part, live, rows, width, _flipped):
        hashes_and_norm = offer(self, part, live, rows, width)
        synced = torch.from_numpy(part[0])
        synced = synced.view(torch.bfloat16) if synced.itemsize == 2 else synced
        rows[:] = quantizer.Quantizer(width).encode(synced - torch.from_numpy(live)).numpy()
        return hashes_and_norm

    monkeypatch.setattr(quantizer, "_ties_go_down", lambda _: torch.tensor(False))
    monkeypatch.setattr(Passes, "offer", as_then)


@pytest.mark.usefixtures("ties_go_up")
@pytest.mark.parametrize("kind", KINDS)
def test_one_of_3bb0b7c_restores_whole_and_goes_on_as_that_release_did(kind, configs, tmp_path):  # noqa: F811
    program = Program(kind)
    step = swarmfill.restore(program.replica.state, path := DATA / f"{kind}-{SAVED_AT}.safetensors")
    assert_holds(program.replica, program.model, path)
    ours = program.train(configs[0], step, ENDS_AT, tmp_path / "later")
    ours, theirs = map(safetensors.torch.load_file, (ours, DATA / f"{kind}-{ENDS_AT}.safetensors"))
    assert ours.keys() == theirs.keys()
    assert bits(map(ours.get, theirs)) == bits(theirs.values())
    assert torch.equal(
        program.replica.synced()["weight"][3],
        Program(kind).model.weight[3].to(ours["synced.0"].dtype).float(),
    )


def test_one_of_028297a_restores_whole():
    _, replica = programs.sampled_streaming(model := programs.Rotary(1))
    path = DATA.parent / "torch/028297a/sampled_streaming.safetensors"
    swarmfill.restore(replica.state, path)
    assert_holds(replica, model, path)
    assert replica._synced.syncs == 5
