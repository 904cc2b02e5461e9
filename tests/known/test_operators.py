"""Open bugs of checkpoints and revocation."""

import pytest

from swarmfill import checkpoint
from tests.ops.runs import run  # noqa: F401


@pytest.mark.xfail(reason="Nothing there has the list.", raises=AssertionError, strict=True)
def test_a_run_founded_from_a_lone_older_file_knows_of_a_later_revocation(run):  # noqa: F811
    with run.found("a") as a:
        checkpoint.pull(run.config("timer", a), run.file)
        run.revoke("thief", a)
    with run.found("b", restore=True) as b:
        assert run.revoked_at(b) == ("thief",)
