import os
import subprocess
import sys

import pytest
from click.testing import CliRunner

from swarmfill.cli import main
from swarmfill.group.reduce.sums import Sum


def test_a_quick_set_of_seeds_keeps_every_promise():
    result = CliRunner().invoke(main, "lab simulate --seed 0 --runs 100 --processes 2")
    assert result.exit_code == 0 and "100 of 100 runs" in result.output, result.output


def test_a_member_that_is_evicted_while_it_repairs_itself_is_admitted_again():
    result = CliRunner().invoke(main, "lab simulate --seed 92215")
    assert result.exit_code == 0, result.output


@pytest.mark.parametrize("seed", ["247", "248"], ids=["whole", "in parts"])
def test_a_seed_replays_exactly_whatever_the_hash_seed(seed):
    def trace(hash_seed):
        command = [sys.executable, "-m", "swarmfill", "lab", "simulate", "--seed", seed, "--trace"]
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        return subprocess.run(command, env=environment, capture_output=True, check=True).stdout

    assert b"record 5" in trace("1") == trace("2")


def test_a_failure_names_the_seed_that_replays_it(monkeypatch):
    monkeypatch.setattr(Sum, "overlaps", lambda *_: False)
    result = CliRunner().invoke(main, "lab simulate --seed 0 --runs 500 --processes 1")
    assert result.exit_code == 1
    replay = CliRunner().invoke(main, result.output.split("Replay: swarmfill ")[1])
    assert replay.exit_code == 1 and "promise 4" in replay.output
