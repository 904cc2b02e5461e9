"""Labs that accept no connections."""

import pytest
from msgspec.structs import replace

from swarmfill.group.events import STRIPED_BYTES
from swarmfill.lab.checker.conditions import Conditions
from swarmfill.lab.checker.joins import JOIN_LIMIT_S
from tests.faults.playing import Played, load

SLOW_IN_STRIPES = pytest.mark.xfail(
    reason="with sums in stripes, a join from behind NAT can take over 2 s and cost over 1 s",
    raises=TimeoutError,
    strict=False,
)


@pytest.mark.parametrize(
    "update_bytes", [10_000, pytest.param(STRIPED_BYTES, marks=SLOW_IN_STRIPES)]
)
def test_a_run_goes_on_and_is_joined_through_its_last_open_port(tmp_path, update_bytes):
    played = replace(load("labs-behind-nat"), update_bytes=update_bytes)
    result = Played(played, tmp_path, timed=False)
    assert result.survivors == {"w1", "w2", "w3", "w4", "j0"}
    assert result.report.steps[-1].contributors == 5
    assert all(f"cannot dial {name} at" in result.logs for name in ("w2", "w3", "w4"))
    (join,) = result.run.attempts
    assert not Conditions(result.run, result.run.stage).lack(join, JOIN_LIMIT_S)
    if result.late:
        raise TimeoutError(result.late)
