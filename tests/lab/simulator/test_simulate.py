import logging
import os
import subprocess
import sys

import pytest
from click.testing import CliRunner

from swarmfill.cli import main
from swarmfill.group.allreduce.sums import Sum
from swarmfill.lab.simulator import story
from tests.lab.simulator.staging import flip_in_apply, group, take_steps


@pytest.mark.parametrize("first", range(0, 100, 20))
def test_a_quick_set_of_seeds_keeps_every_promise(first):
    result = CliRunner().invoke(main, f"lab simulate --seed {first} --runs 20 --processes 2")
    assert result.exit_code == 0 and "20 of 20 runs" in result.output, result.output


def test_the_faults_are_not_logged_and_later_ones_are(caplog, monkeypatch):
    log = logging.getLogger("swarmfill.worker.life")
    monkeypatch.setattr(story, "play", lambda *_: log.error("A fault."))
    assert CliRunner().invoke(main, "lab simulate --trace").exit_code == 0
    log.warning("Later.")
    assert caplog.messages == ["Later."]


@pytest.mark.parametrize("seed", ["247", "248", "82"], ids=["whole", "in parts", "crowd"])
def test_a_seed_replays_exactly_whatever_the_hash_seed(seed):
    def trace(hash_seed):
        command = [sys.executable, "-m", "swarmfill", "lab", "simulate", "--seed", seed, "--trace"]
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        return subprocess.run(command, env=environment, capture_output=True, check=True).stdout

    assert b"record 5" in trace("1") == trace("2")


def test_a_failure_names_the_seed_that_replays_it(monkeypatch):
    total, play = Sum.total, story.play

    def broken_in_one_seed(seed, *tracer):
        with monkeypatch.context() as patch:
            if seed == 3:
                patch.setattr(Sum, "total", lambda *args: total(*args)._replace(weight=123.0))
            return play(seed, *tracer)

    monkeypatch.setattr(story, "play", broken_in_one_seed)
    result = CliRunner().invoke(main, "lab simulate --seed 0 --runs 500 --processes 1")
    assert result.exit_code == 1 and "Replay" in result.output, (result.exception, result.output)
    replay = CliRunner().invoke(main, result.output.split("Replay: swarmfill ")[1])
    assert replay.exit_code == 1 and "promise 4" in replay.output


def test_excuses_are_counted_by_whether_anybody_was_told(monkeypatch):
    def play(seed):
        take_steps(world := group(("a", "aa", "aaa", "aaa")[seed]), 5)
        if seed < 3:
            flip_in_apply(world, "w0")
        world.timeline.run(3)
        return world

    monkeypatch.setattr(story, "play", play)
    lines = CliRunner().invoke(main, "lab simulate --runs 4 --processes 1 --list-silent").output
    assert "Of 3 that had a wrong state, 1 stopped or asked, and 1 went on in silence." in lines
    assert "no right copy was alive: 0 stopped or asked, and 1 went on in silence." in lines
    assert lines.count("went on: ") == lines.count("Seed 0 went on: ") == 1
