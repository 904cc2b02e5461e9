"""A holder carries a streaming run to a trainer that has nothing, and other settings."""

import contextlib
import dataclasses
import signal

import pytest
import torch

import swarmfill
from swarmfill.torch import StreamingDiLoCo
from tests.cli.site import eventually
from tests.outer.holding import SAMPLES, Model, Run
from tests.torch.conftest import one_thread as one_thread


@pytest.fixture
def run(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


def test_a_fresh_trainer_goes_on_with_the_last_weights_once_the_holder_is_restarted(run):
    run.issue("spot", "--pool")
    old, settings = run.trainer("spot"), {"stable": "true", "handover_folder": run.folder / "kept"}
    holder = run.holder("h0", "spot", "--stay", **settings)
    eventually(lambda: len(run.status("h0")["group"]["members"]) == 2)
    old.train()
    assert "Start most of h0 again" in run.command("handover", "h0", "--yes").stdout
    assert "waits to be stopped" in holder.stdout.readline() and holder.poll() is None
    old.leave()
    holder.send_signal(signal.SIGTERM)
    assert holder.wait() == 0

    run.start_holder("h0", "spot", **settings)
    model = Model()
    optimizer = torch.optim.AdamW([x for x in model.parameters() if x.requires_grad], 0.01)
    sampler = swarmfill.Sampler(SAMPLES, 2, epochs=None)
    scheme = StreamingDiLoCo(model, optimizer, inner_steps=6, sampler=sampler)
    config = dataclasses.replace(run.config("spot", "h0"), listen=run.addresses["w1"])
    with scheme.join(config):
        for name, tensor in old.scheme.synced(stale=True).items():
            assert torch.equal(scheme.synced()[name], tensor), name
        eventually(lambda: len(run.status("w1")["group"]["members"]) == 2)
