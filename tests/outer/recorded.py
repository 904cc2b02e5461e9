"""The program of the checkpoints in `stored/outer/`. Commit 3bb0b7c ran this file to write them.

Its arithmetic is exact, so that it goes on with the same bits on any machine.
"""

import sys
import tempfile
from pathlib import Path

import torch

import swarmfill
import swarmfill.torch
from swarmfill.net.authority import throwaway_run

DATA = Path(__file__).parents[1] / "stored/outer"
SAVED_AT, ENDS_AT = 5, 12
KINDS = {
    "bfloat16": {"outer_rate": 0.7, "outer_momentum": 0.8},
    "float32": {"precision": torch.float32, "bits": 2},
}


class Program:
    def __init__(self, kind, padding=3, **options):
        self.model = torch.nn.Embedding(9, 37, padding_idx=padding)
        self.model.weight.data.copy_(torch.arange(9 * 37).view(9, 37) / 64)
        optimizer = torch.optim.SGD(self.model.parameters(), lr=1.0)
        options = {"inner_steps": 3, "parts": 3, "overlap": 0, **KINDS[kind], **options}
        self.replica = swarmfill.torch.StreamingDiLoCo(self.model, optimizer, **options)

    def step(self, worker, rows=range(9)):
        slopes = (torch.arange(37) * (worker.step + 3) % 17 - 7) / 256
        (self.model(torch.tensor(rows)) * slopes).sum().backward()
        worker.commit()

    def train(self, config, step, until, path):
        with self.replica.found(config, step=step) as worker:
            while worker.step < until:
                self.step(worker)
            return worker.save(path)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        (keys,) = throwaway_run(Path(folder) / "run", ["w0"]).values()
        config = swarmfill.Config(credentials=keys, listen="127.0.0.1:0")
        for kind in KINDS:
            saved, later = (
                Path(sys.argv[1]) / f"{kind}-{n}.safetensors" for n in (SAVED_AT, ENDS_AT)
            )
            Program(kind).train(config, 0, SAVED_AT, saved)
            again = Program(kind)
            again.train(config, swarmfill.restore(again.replica.state, saved), ENDS_AT, later)
