"""Seeds of the simulator that break a promise."""

import pytest
from click.testing import CliRunner

from swarmfill.cli import main


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/fresh-seeds-fail.md")
@pytest.mark.parametrize("seed", [28006263, 28022494, 28040116, 28049663])
def test_a_fresh_seed_keeps_every_promise(seed):
    result = CliRunner().invoke(main, f"lab simulate --seed {seed}")
    assert f"Seed {seed} failed" not in result.output
