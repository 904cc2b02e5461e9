"""A streaming trainer whose synced state can be damaged, and whose offers would show that."""

import math
import queue
import threading
import time

import numpy as np
import torch

from swarmfill.group.allreduce import peaks
from swarmfill.torch import StreamingDiLoCo

PARTS, PATIENCE_S = 4, 120
LARGE, SMALL = 100_003, 50
"""Values in a part. Small parts are hashed and sent together."""
WEIGHTS, MOMENTUM = 0, 1


class Model(torch.nn.Module):
    """Its weights move from 2.5 towards 2.7. If any is over 10, all get a far larger gradient."""

    def __init__(self, length):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.full((PARTS, length), 2.5))

    def forward(self):
        weight = self.weight
        return (weight - 2.7).square().sum() / 2 + weight.sum() * 20 * (weight.max() > 10)


class Trainer:
    def __init__(self, model, **options):
        self.model, optimizer = model, torch.optim.SGD(model.parameters(), 0.1)
        options = {"inner_steps": PARTS, "outer_momentum": 0.5, **options}
        self.replica = StreamingDiLoCo(model, optimizer, **options)
        self.synced, self.largest_scale, self.reloads = self.replica._synced, 0.0, 0
        self._orders = queue.SimpleQueue()

    def watch(self, worker):
        """Sees each offer, and runs the orders between two steps of the group."""
        if not self.replica.team or self.replica.team.node.leads:
            commit, consignor = worker.core.commit, self.replica._sync_thread._consignor
            put = consignor.put

            def seen(sync, offer, now):
                if offer[0] is not None:
                    scale = peaks.scales(peaks.rows(offer[0].tobytes(), "quantized4")).max()
                    self.largest_scale = float(np.maximum(self.largest_scale, scale))
                put(sync, offer, now)

            def watched(offer, *arguments, **options):
                while not self._orders.empty():
                    self._orders.get()()
                return commit(offer, *arguments, **options)

            worker.core.commit, consignor.put = watched, seen
        return worker

    def flip(self, row, ahead=1):
        """In the part that syncs so many turns after the coming one. A weight becomes about 40."""
        part = self.synced.tensors[self.synced.names[(self.synced.syncs + ahead) % PARTS]]
        part.view(torch.int16)[row, -7:-6].bitwise_xor_(0x4000 if row == MOMENTUM else 0x200)

    def flip_soon(self, *arguments):
        """Gives an event that is set once it has."""
        done = threading.Event()
        self._orders.put(lambda: (self.flip(*arguments), done.set()))
        return done

    def step(self, worker):
        self.model().backward()
        commit = worker.commit()
        self.reloads += commit.reloaded
        return commit

    def until(self, worker, done):
        deadline = time.monotonic() + PATIENCE_S
        while not done(self.step(worker)):
            assert time.monotonic() < deadline

    def run(self, worker, steps):
        end = worker.step + steps
        self.until(worker, lambda _: worker.step >= end)

    def spoil_the_model(self, worker):
        """The trainer then starts again from the synced weights of every part."""
        self.model.weight.data[0, 0] = math.nan
        self.step(worker)

    def assert_untouched(self):
        assert self.largest_scale < 0.06
        assert_sound(self.synced.tensors.values())


def received(worker):
    """The bytes of its join and its repairs, and the pulls that those took."""
    progress = worker.core._engine._account._total
    return (progress.wire_bytes, progress.retries + 1) if progress else (0, 0)


def assert_fetched_one_part(worker, before=(0, 0)):
    part_bytes, progress = 4 * LARGE, worker.core._engine._account._total
    assert 0 < sum(progress.bytes_by_source.values()) <= part_bytes
    wire_bytes, pulls = np.subtract(received(worker), before)
    assert wire_bytes < 1.1 * part_bytes and pulls == 1, (wire_bytes / part_bytes, pulls)


def assert_sound(parts):
    for part in (each.cpu().float() for each in parts):
        assert (part[WEIGHTS] - 2.6).abs().max() < 0.5 and part[MOMENTUM].abs().max() < 0.5
