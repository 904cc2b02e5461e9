"""A run whose handover is cancelled in its drain trains on, and can be handed over later."""

import contextlib
import subprocess
import sys

import pytest
import torch

import swarmfill
from swarmfill.group.events import Stage
from swarmfill.torch import DiLoCo, StreamingDiLoCo
from swarmfill.worker.controls import Controls
from tests.cli.site import eventually
from tests.outer import holding
from tests.torch.conftest import one_thread as one_thread


@pytest.mark.parametrize("scheme", [StreamingDiLoCo, DiLoCo])
def test_the_trainers_take_batches_again(scheme, tmp_path, monkeypatch):
    def build(model):
        optimizer = torch.optim.AdamW([x for x in model.parameters() if x.requires_grad], 0.01)
        rounds = {"inner_steps": 4} if scheme is DiLoCo else {}
        sampler = swarmfill.Sampler(holding.SAMPLES, 2, epochs=None, **rounds)
        return scheme(model, optimizer, inner_steps=4, sampler=sampler)

    monkeypatch.setattr(holding, "build", build)
    with contextlib.ExitStack() as stack:
        run, kept = holding.Run(tmp_path, stack), {"handover_folder": tmp_path / "kept"}
        trainers = run.trainer("w0", **kept), run.trainer("w1", "w0", **kept)
        trainers[1].train(2)
        words = run.addresses["w0"], "--yes", f"--credentials={run.config('operator').credentials}"
        with pytest.MonkeyPatch.context() as patch:
            drained = set()
            patch.setattr(Controls, "say_drained", lambda own: drained.add(id(own)))
            with subprocess.Popen([sys.executable, "-m", "swarmfill", "handover", *words]) as order:
                eventually(lambda: drained and run.status("w0")["group"]["handover"])
                assert not run.command("recover", "w0", "--cancel-handover").exit_code
            assert order.returncode == 1
        for each in trainers:
            each.train()
        assert run.status("w0")["group"]["handover"] == Stage.NONE
        assert not run.command("handover", "w0", "--yes").exit_code
