"""A streaming run in which each sample marks a row of its own in each part.

To pin a release's formats, run this file with that release installed, and name a new folder in
`tests/stored/releases/`. The stored runs need the settings here to stay.
"""

import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch

import swarmfill
import swarmfill.torch

STORED = Path(__file__).parents[1] / "stored/releases"
SAMPLES, PARTS = 64, 2


def credentials(name, folder):
    """Git keeps no modes, and a key that everybody can read is refused."""
    copy = shutil.copytree(STORED / name, folder / name)
    for key in copy.rglob("*.key"):
        key.chmod(0o600)
    return copy


class Run:
    def __init__(self, mixed):
        self.model = torch.nn.ParameterDict({"marks": torch.zeros(PARTS, SAMPLES, 64)})
        self.data = torch.arange(SAMPLES)
        optimizer = torch.optim.SGD(self.model.parameters(), lr=1.0)
        more = {"sampler": swarmfill.Sampler(SAMPLES, batch_size=2)}
        if mixed:
            self.data = {"common": self.data[:48], "own": self.data[48:]}
            sources = {"common": swarmfill.Source(48), "own": swarmfill.Source(16, labs=["oslo"])}
            more = {"sampler": swarmfill.Sampler(sources, 2, block=4), "samples_per_step": 2}
        self.replica = swarmfill.torch.StreamingDiLoCo(
            self.model,
            optimizer,
            torch.optim.lr_scheduler.ConstantLR(optimizer, 1.0),
            inner_steps=4,
            parts=PARTS,
            outer_momentum=0.0,
            precision=torch.float32,
            **more,
        )

    def steps(self, worker):
        for batch in worker.batches(self.data):
            (-self.model["marks"][:, batch].sum()).backward()
            worker.commit(weight=len(batch))
            yield worker.step


def record(folder, scratch):
    keys = credentials("5155921", scratch)
    # The note lists the worker's address, where nothing may listen when a test dials it.
    listen = "127.0.0.1:1"
    config = swarmfill.Config(credentials=keys / "a1", listen=listen, handover_folder=folder)
    run = Run(mixed=hasattr(swarmfill, "Source"))
    command = [Path(sys.executable).with_name("swarmfill"), "handover", listen, "--drain=0"]
    try:
        with run.replica.found(config) as worker:
            for step in run.steps(worker):
                if step == 11:  # Some samples have reached only one part.
                    time.sleep(1)
                    subprocess.run([*command, "--yes", "--credentials", keys / "a1"], check=True)
    except swarmfill.HandedOver:
        pass


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record(Path(sys.argv[1]).absolute(), Path(scratch))
