"""A model with frozen weights for a loop to edit, under each scheme."""

import functools
import tempfile

import pytest
import safetensors.torch
import torch
from torch import nn

from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from tests.torch.schemes.streaming import wait_for

SCHEMES = {
    "replica": Replica,
    "diloco": functools.partial(DiLoCo, inner_steps=2),
    "streaming": functools.partial(StreamingDiLoCo, inner_steps=2),
}
each_scheme = pytest.mark.parametrize("scheme", SCHEMES)


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(folder := tmp_path / "rescue"))
    monkeypatch.setattr(tempfile, "tempdir", None)
    folder.mkdir()
    return folder


class Tuned:
    """A head on frozen weights that fill four blocks."""

    def __init__(self, scheme, **options):
        self.model = nn.Sequential(nn.Linear(256, 256, bias=False), nn.Linear(256, 1))
        self.frozen = nn.init.ones_(self.model[0].weight).requires_grad_(False)
        optimizer = torch.optim.SGD(self.model[1].parameters(), 0.01)
        self.replica = self._adapt(scheme, optimizer, **options)

    def _adapt(self, scheme, optimizer, **options):
        return SCHEMES[scheme](self.model, optimizer, **options)

    def train(self, worker, steps):
        end = worker.step + steps
        while worker.step < end:
            self.model(torch.full([256], 1e-3)).square().sum().backward()
            worker.commit()

    def sync_on(self, worker, steps):
        """The sync thread takes steps without its trainer, as when the others train on."""
        thread, end = self.replica._sync_thread, worker.core.step + steps
        with thread._changed:
            thread._send_at = lambda now: now if worker.core.step < end else now + 0.05
            thread._changed.notify_all()
        wait_for(lambda: worker.core.step >= end)
        del thread._send_at


def frozen_in(path):
    return safetensors.torch.load_file(path)["model.0.weight"]
