"""Open bugs of revocation."""

import os
import signal

import pytest

import swarmfill
from swarmfill.ops import wire
from tests.cli.site import eventually
from tests.ops.runs import run as run


@pytest.mark.xfail(strict=True, reason="journal/bugs/revoke-misses-a-silent-standby.md")
def test_revoke_fails_while_a_forgotten_standby_is_paused(run):
    with run.found("a") as a, swarmfill.standby({}, id, run.config("b", a)) as spare:
        os.kill(pid := spare._engine.sidecar._process.result().pid, signal.SIGSTOP)
        try:
            eventually(lambda: not run.ask(a, wire.AskStatus(), wire.Status).group.learners)
            done = run.revoke_as_operator("thief", a)
        finally:
            os.kill(pid, signal.SIGCONT)
    assert done.exit_code == 1
