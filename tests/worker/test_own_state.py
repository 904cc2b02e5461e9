"""The manual's `State` of one's own, through a join, an operator's commands and a restore."""

import json
import logging
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors
from click.testing import CliRunner

import swarmfill
from swarmfill.cli import main
from swarmfill.net.authority import throwaway_run
from tests.pages import example


def vector(size=1000):
    exec(example("reference.md", "A state of your own"), names := {})
    state = names["Vector"](size)
    return state, lambda update: np.add(state.array, update.mean, out=state.array)


@pytest.fixture
def config(tmp_path):
    keys = throwaway_run(tmp_path, ["a", "b", "operator"])
    return lambda name, *neighbors: swarmfill.Config(
        credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors
    )


def test_it_is_joined_and_another_layout_is_refused(config):
    (founder, apply), stop = vector(), threading.Event()
    with swarmfill.found(founder, apply, config("a")) as first, ThreadPoolExecutor() as threads:

        def train():
            while not stop.wait(0.02):
                first.commit(np.ones(1000))

        first.commit(np.ones(1000))
        training = threads.submit(train)
        try:
            with pytest.raises(swarmfill.LayoutMismatch):
                swarmfill.join(*vector(999), config("b", first.address))
            joiner, apply = vector()
            with swarmfill.join(joiner, apply, config("b", first.address)) as second:
                assert second.step > 0 and (joiner.array == second.step).all()
        finally:
            stop.set()
        training.result()


def test_operators_are_told_what_its_steps_count_and_why_it_is_one_part(config, tmp_path, caplog):
    def run(*words):
        words += (worker.address, "--credentials", str(config("operator").credentials))
        return CliRunner().invoke(main, words, catch_exceptions=False).stdout

    (state, apply), path = vector(), tmp_path / "saved.safetensors"
    state.unit, state.unparted = "round", "it is a single vector"
    caplog.set_level(logging.INFO, "swarmfill")
    with swarmfill.found(state, apply, config("a")) as worker:
        worker.commit(np.ones(1000))
        assert re.search(r"^round +1", run("status"), re.M)
        assert json.loads(run("status", "--json"))["unit"] == "round"
        assert "Wrote round 1 " in run("pull", str(path))
    assert re.search("one part.*it is a single vector", caplog.text)
    with safetensors.safe_open(path, "numpy") as file:
        assert file.metadata()["swarmfill.unit"] == "round"
    restored, _ = vector()
    assert swarmfill.restore(restored, path) == 1 and (restored.array == 1).all()
