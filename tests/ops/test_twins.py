"""A standby with a live worker's certificate is told, and that worker stays."""

import asyncio
import contextlib
import errno
import signal
import time

import numpy as np
import pytest

import swarmfill
from swarmfill.ops import twins, wire
from tests.cli.site import eventually
from tests.ops.runs import run as run


@pytest.mark.timeout(120)
@pytest.mark.parametrize("name", ["a", "b"], ids=["a member's", "a standby's"])
def test_a_standby_with_a_certificate_that_is_in_use_raises(run, name):
    with run.found("a") as a, contextlib.ExitStack() as stack:
        b = stack.enter_context(swarmfill.standby({}, id, run.config("b", a)))
        with pytest.raises(swarmfill.CredentialsError, match=f"of {name} is already in use"):
            stack.enter_context(swarmfill.standby({}, id, run.config(name, a))).wait()
        assert a.commit(np.ones(4)).used
        assert run.ask(b, wire.AskStatus(), wire.Status).donor.holds_state


LOOKS_S = (twins._LOOKS + 1) * twins._LOOK_EVERY_S


@pytest.fixture
def handler():
    before = signal.signal(signal.SIGTERM, lambda *_: None)
    yield
    signal.signal(signal.SIGTERM, before)


def status(run, worker):
    return run.ask(worker, wire.AskStatus(), wire.Status)


def holder_of(name, run, worker):
    return {x.name: x.address for x in status(run, worker).group.members}.get(name)


@pytest.mark.timeout(120)
def test_a_standby_outlives_a_predecessor_that_is_slow_to_leave(run, handler):
    with run.found("a") as a, swarmfill.join({}, id, run.config("b", a)) as old:
        signal.raise_signal(signal.SIGTERM)
        with swarmfill.standby({}, id, run.config("b", a)) as new:
            time.sleep(LOOKS_S)
            assert status(run, new).donor.holds_state and status(run, old).group.member


@pytest.mark.timeout(120)
def test_a_displaced_trainer_outlives_its_long_step(run):
    with (
        run.found("a") as a,
        swarmfill.join({}, id, run.config("b", a)) as incumbent,
        swarmfill.join({}, id, run.config("b", a)),
    ):
        time.sleep(LOOKS_S)
        assert status(run, incumbent).donor.holds_state


@pytest.mark.timeout(120)
def test_a_leaving_trainer_takes_its_place_back_only_if_its_successor_goes(run, handler):
    with run.found("a") as a, swarmfill.join({}, id, run.config("b", a)) as old:
        signal.raise_signal(signal.SIGTERM)
        with swarmfill.join({}, id, run.config("b", a)) as new:
            eventually(lambda: holder_of("b", run, old) == new.address)
            for _ in range(2):
                assert not old.commit(np.ones(4)).used
                assert holder_of("b", run, a) == new.address
        eventually(lambda: holder_of("b", run, a) == old.address)


def test_a_program_that_trains_on_after_its_save_is_no_longer_leaving(run, handler):
    with run.found("a") as a:
        signal.raise_signal(signal.SIGTERM)
        eventually(lambda: status(run, a).is_leaving)
        a.save(run.file)
        a.commit(np.ones(4))
        eventually(lambda: not status(run, a).is_leaving)


def test_the_watch_outlives_a_shortage_of_descriptors(monkeypatch):
    def status():
        raise errors.pop(0)

    errors = [OSError(errno.EMFILE, "Too many open files"), MemoryError(), LookupError()]
    monkeypatch.setattr(twins, "_LOOK_EVERY_S", 0)
    with pytest.raises(LookupError):
        asyncio.run(twins.watch(None, status, []))
