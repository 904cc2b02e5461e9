"""Streaming trainers on real groups, with a thread for each."""

import copy
import math
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import torch

from swarmfill.outer.state import OuterState
from swarmfill.torch import StreamingDiLoCo
from tests.torch.support import Net, loss_of, replicated

PATIENCE_S = 120


class Trainer:
    def __init__(self, model=None, **options):
        self.model = model or Net(0)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=0.01)
        self.scheduler = torch.optim.lr_scheduler.LambdaLR(self.optimizer, lambda n: 0.999**n)
        # Over rounds this short a momentum of 0.9 makes the loss swing, and timing picks where
        # in a swing a run ends. With this one it falls steadily, whenever the syncs come.
        options = {"inner_steps": 6, "outer_momentum": 0.5, **options}
        self.replica = StreamingDiLoCo(self.model, self.optimizer, self.scheduler, **options)
        self.books = record_last_books(self.replica)

    def step(self, worker, factor=1.0):
        loss = loss_of(self.model, worker.step, worker.rank) * factor
        loss.backward()
        return worker.commit(loss)

    def run(self, worker, total):
        commits = []
        while worker.step < total:
            commits.append(self.step(worker))
        return commits

    def until(self, worker, done):
        deadline = time.monotonic() + PATIENCE_S
        while not done(commit := self.step(worker)):
            assert time.monotonic() < deadline
        return commit

    def synced_loss(self):
        model = copy.deepcopy(self.model)
        model.load_state_dict(self.replica.synced(), strict=False)
        return loss_of(model, 0, 0).item()


class Run:
    """Trainers that go on in the background until the block ends, and then stop at one step."""

    def __init__(self):
        self._pool, self._futures, self._workers = ThreadPoolExecutor(3), [], []
        self.total, self._joining = math.inf, False

    def join(self, trainer, config):
        """The others rest between steps meanwhile. They share its interpreter, and at full speed
        they would leave its replay too little of that to gain on them."""
        self._joining = True
        try:
            return trainer.replica.join(config)
        finally:
            self._joining = False

    def start(self, trainer, worker):
        def loop():
            with worker:
                while worker.step < self.total:
                    began = time.monotonic()
                    trainer.step(worker)
                    if self._joining:
                        time.sleep(min(3 * (time.monotonic() - began), 0.05))

        self._workers.append(worker)
        self._futures.append(self._pool.submit(loop))
        return worker

    def __enter__(self):
        return self

    def __exit__(self, kind, *_):
        self.total = 0 if kind else max(worker.step for worker in self._workers) + 60
        for future in self._futures:
            future.result()


def wait_for(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def _books(replica):
    return copy.deepcopy((replica._synced.state_dict(), replica.sampler.state_dict()))


def record_last_books(replica):
    """By the group's step, from the data's end on."""
    books, find = {}, weakref.ref(replica)

    def recording(update):
        type(own := find()).apply(own, update)
        if own._dealer.is_done:
            books[update.step] = _books(own)

    if replica.sampler:
        replica.apply = recording
    return books


def assert_equal_states(*trainers):
    """After the data's end, the group takes empty steps until all have left. Those change only the
    books, for example by striking out whoever has left, so the books are compared step by step."""
    replicas = [trainer.replica for trainer in trainers]
    states, books = [replicated(each.state) for each in replicas], {}
    have_finished = all(each.finished() for each in replicas)
    for replica, (tensors, values, data) in zip(replicas, states, strict=True):
        assert (tensors, data) == (states[0][0], states[0][2])
        assert books.setdefault(replica._core.step if have_finished else None, values) == values
    if have_finished:
        first = min(replicas, key=lambda each: each._core.step)
        assert all(each.books[first._core.step] == _books(first) for each in trainers)


def record_steps_of_syncs(monkeypatch):
    """By sync, the group's step on which its offers were made."""
    steps, apply = {}, OuterState.apply

    def recording(state, update, *more):
        outcome = apply(state, update, *more)
        steps.update({sync.number: update.step - 1 for sync in outcome.syncs})
        return outcome

    monkeypatch.setattr(OuterState, "apply", recording)
    return steps


def counts(name):
    return lambda commit: name in commit.contributors


class Rotary(Net):
    def __init__(self, seed):
        super().__init__(seed, width=64)
        self.register_buffer("inv_freq", 100 ** -torch.linspace(0, 1, 11), persistent=False)

    def forward(self, tokens):
        return super().forward(tokens) * self.inv_freq


def shares_of(sync):
    """Among how many workers of equal weight a sync has divided its sum."""
    return len(sync.counted) * (1 + sync.owed / sync.weight) if sync.counted else 0
