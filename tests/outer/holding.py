"""Streaming trainers on threads, beside holders in processes that cannot import PyTorch."""

import contextlib
import dataclasses
import json
import os
import subprocess
import sys
import threading
import time

import torch
from click.testing import CliRunner

import swarmfill
from swarmfill.cli import main
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import StreamingDiLoCo
from tests.cli.site import eventually
from tests.ports import free_address
from tests.worker.crashes import kill_together

SAMPLES = 10_000
NAMES = ["w0", "w1", "w2", "h0", "h1", "h2", "operator"]
WITHOUT_TORCH = "import sys; sys.modules['torch'] = None; from swarmfill.cli import main; main()"


class Model(torch.nn.Module):
    """It has a padding row, tied weights, a frozen layer that is transposed, and buffers."""

    def __init__(self):
        super().__init__()
        self.words = torch.nn.Embedding(3000, 64, padding_idx=0)
        self.frozen = torch.nn.Parameter(torch.randn(64, 64).t(), requires_grad=False)
        self.norm = torch.nn.BatchNorm1d(64)
        self.head = torch.nn.Linear(64, 3000, bias=False)
        self.head.weight = self.words.weight
        self.register_buffer("table", torch.arange(64.0) / 64, persistent=False)

    def forward(self, rows):
        words = torch.cat([rows, rows + 1]) % 3000
        return self.head(self.norm(self.words(words) @ self.frozen) + self.table).square().mean()


def build(model):
    optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], 0.01)
    sampler = swarmfill.Sampler(SAMPLES, 2, epochs=None)
    return StreamingDiLoCo(model, optimizer, inner_steps=4, sampler=sampler)


class Trainer:
    def __init__(self, config):
        self.scheme, self.counted = build(Model()), 0
        self.worker = self.scheme.join(config) if config.neighbors else self.scheme.found(config)
        self._ending = False
        self._thread = threading.Thread(target=self._train)
        self._thread.start()

    def _train(self):
        with contextlib.suppress(swarmfill.WorkerClosed), self.worker as worker:
            for rows in worker.batches(range(SAMPLES)):
                self.scheme._model(rows).backward()
                self.counted += worker.name in worker.commit().contributors
                if self._ending:
                    break
                time.sleep(0.02)

    def train(self, syncs=8):
        """Returns once its work has counted in so many more."""
        wanted = self.counted + syncs
        eventually(lambda: self.counted >= wanted)

    def leave(self):
        self._ending = True
        self._thread.join()

    def interrupt(self):
        self.worker.core.interrupt()
        self.leave()

    @property
    def pid(self):
        """Of its sidecar, which is all that the group sees of it."""
        return self.worker.core._engine.sidecar._process.result().pid


class Run:
    def __init__(self, folder, stack):
        self.folder, self._stack = folder, stack
        self.stderr = None
        """Of the next holders."""
        self._credentials = throwaway_run(folder, NAMES)
        self.addresses = {name: free_address() for name in NAMES}

    def issue(self, name, *options):
        self._credentials[name], self.addresses[name] = self.folder / name, free_address()
        words = str(self._credentials[name]), f"--authority={self.folder}/authority", *options
        assert not CliRunner().invoke(main, ["cert", "issue", name, *words]).exit_code

    def config(self, name, *via):
        neighbors = [self.addresses[each] for each in via]
        return swarmfill.Config(
            credentials=self._credentials[name], listen=self.addresses[name], neighbors=neighbors
        )

    def trainer(self, name, *via, **settings):
        trainer = Trainer(dataclasses.replace(self.config(name, *via), **settings))
        self._stack.callback(trainer.interrupt)
        return trainer

    def holder(self, name, via, *arguments, **settings):
        """Returns its process once it holds the state."""
        process = self.start_holder(name, via, *arguments, **settings)
        assert process.stdout.readline().startswith("Holding ")
        return process

    def start_holder(self, name, via, *arguments, **settings):
        settings |= {"credentials": self._credentials[name], "listen": self.addresses[name]}
        process = subprocess.Popen(
            [sys.executable, "-c", WITHOUT_TORCH, "hold", self.addresses[via], *arguments],
            env=os.environ | {f"SWARMFILL_{k.upper()}": str(v) for k, v in settings.items()},
            stdout=subprocess.PIPE,
            stderr=self.stderr,
            text=True,
            start_new_session=True,
        )
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def command(self, *words):
        words = [self.addresses.get(word, word) for word in words]
        env = {"SWARMFILL_CREDENTIALS": str(self._credentials["operator"])}
        return CliRunner().invoke(main, words, env=env, catch_exceptions=False)

    def status(self, name):
        return json.loads(self.command("status", name, "--json").stdout)


def kill(*trainers):
    kill_together([each.pid for each in trainers])
