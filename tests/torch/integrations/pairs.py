"""Two workers of a tool, in processes that wait for each other's events."""

import multiprocessing
import signal
import time
from pathlib import Path

import pytest
import torch

from tests.torch.integrations.tools import Group, transformers

PATIENCE_S = 120


def tell(event):
    Path(f"{event}.event").touch()


def told(event):
    return Path(f"{event}.event").exists()


def hear(event):
    give_up_at = time.monotonic() + PATIENCE_S
    while not told(event):
        assert time.monotonic() < give_up_at, event
        time.sleep(0.01)


def hooks(**methods):
    """A `Trainer`'s callback, whose methods take the step and the control."""

    def hook(method):
        return lambda _, args, state, control, **__: (method(state.global_step, control), None)[1]

    named = {name: hook(method) for name, method in methods.items()}
    return type("Hooks", (transformers.TrainerCallback,), named)()


def slow_down_for_the_joiner():
    """A joiner is waited for only once it has a rank. At full speed, a founder could take all of a
    short run's steps in the moment between the join and the joiner's first commit."""
    start, commit, met = Group.start, Group.commit, []

    def starting(self, *arguments, **options):
        result = start(self, *arguments, **options)
        if not self.founds:
            tell("1 entered")
        return result

    def committing(self, *arguments, **options):
        if self.worker.size > 1:
            met.append(True)
        if self.founds and not met and told("1 entered") and not told("1 done"):
            time.sleep(0.5)
        return commit(self, *arguments, **options)

    Group.start, Group.commit = starting, committing


@pytest.fixture
def together(configs, tmp_path, monkeypatch):
    """Gives what `work(make_group, index)` returns on each worker, or None if that was killed."""
    monkeypatch.chdir(tmp_path)
    processes = []

    def body(work, index, size):
        if size == 1:
            slow_down_for_the_joiner()
        result = work(lambda: Group(size, found=not index, config=configs[index]), index)
        torch.save(result, f"{index}.pt")
        tell(f"{index} done")

    def run(work, size=2):
        fork = multiprocessing.get_context("fork")
        processes.extend(fork.Process(target=body, args=(work, at, size)) for at in range(2))
        for each in processes:
            each.start()
        for each in processes:
            each.join(PATIENCE_S)
            assert each.exitcode in (0, -signal.SIGKILL)
        return [None if p.exitcode else torch.load(f"{at}.pt") for at, p in enumerate(processes)]

    yield run
    for each in processes:
        each.kill()
        each.join()
