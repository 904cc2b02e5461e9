"""A standby with a live worker's certificate is told, and that worker stays."""

import asyncio
import contextlib
import errno

import numpy as np
import pytest

import swarmfill
from swarmfill.ops import twins, wire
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


def test_the_watch_outlives_a_shortage_of_descriptors(monkeypatch):
    def status():
        raise errors.pop(0)

    errors = [OSError(errno.EMFILE, "Too many open files"), MemoryError(), LookupError()]
    monkeypatch.setattr(twins, "_LOOK_EVERY_S", 0)
    with pytest.raises(LookupError):
        asyncio.run(twins.watch(None, status, []))
