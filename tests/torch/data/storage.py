"""A data set whose servers come and go, on a clock that only its reads and the loader advance."""

import contextlib
import dataclasses
from types import SimpleNamespace

from swarmfill import Sampler
from swarmfill.torch.data import loader
from tests.data.updates import update


class Storage:
    length = 200_000

    def __init__(self, monkeypatch):
        self.now_s = self.waited_s = self.read_s = self._back_at_s = 0.0
        self.ruined, self._is_away = (), bool
        clock = SimpleNamespace(monotonic=lambda: self.now_s, sleep=self._sleep)
        clock.time = lambda: 1.8e9 + self.now_s
        monkeypatch.setattr(loader, "time", clock)

    def go_away(self, is_away):
        self._is_away, self._back_at_s = is_away, self.now_s + 20

    def _sleep(self, seconds):
        self.now_s += seconds
        self.waited_s += seconds

    def __len__(self):
        return self.length

    def __getitem__(self, index):
        if index in self.ruined or (self.now_s < self._back_at_s and self._is_away(index)):
            raise OSError("it cannot be read")
        self.now_s += self.read_s
        return index


class Forgiving(Storage):
    def __getitem__(self, index):
        with contextlib.suppress(OSError):
            return super().__getitem__(index)
        return None


def without_nones(samples):
    return [each for each in samples if each is not None]


def train(sampler, dataset, steps, reader=None, **options):
    """A lone worker's steps. Without a `reader`, it is a new worker."""
    reader = reader or loader.Loader(sampler, dataset, options)
    for _ in range(steps):
        if sampler.done:
            break
        batch, notes = reader.load(0, 1, 0), {}
        if isinstance(batch, loader.Unreadable):
            notes[0] = Sampler.put_back(faulty=True, samples=batch.samples)
        sampler.advance(dataclasses.replace(update(1, [0]), notes=notes))
    return reader


def skipped_in_the_end(sampler, reader):
    """Passes over the epoch's remaining fresh batches, and trains on all others."""
    sampler.state["next"] = sampler.length - sampler.state["batch_size"]
    while not sampler.done:
        train(sampler, None, 1, reader)
    return sampler.skipped
