"""A trainer knows that its backlog is nearly full before its sidecar holds an update back."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.worker.driving import fetching
from tests.cli.site import eventually


@pytest.mark.parametrize(("length", "cap_bytes"), [(9_000, 100_000), (1, 10_000)])
def test_large_updates_and_tiny_ones_fill_it_too(tmp_path, monkeypatch, length, cap_bytes):
    def enter(how, name, *neighbors):
        config = swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)
        return how({"w": np.zeros(4, np.float32)}, id, config)

    monkeypatch.setattr(fetching, "MIN_BACKLOG_BYTES", cap_bytes)
    keys, gradient = throwaway_run(tmp_path, "ab"), np.ones(length, np.float32)
    with contextlib.ExitStack() as stack:
        worker = stack.enter_context(enter(swarmfill.found, "a"))
        worker.commit(gradient)
        with ThreadPoolExecutor() as pool:
            standing = pool.submit(enter, swarmfill.standby, "b", worker.address)
            eventually(lambda: worker.commit(gradient) and standing.done())
        sidecar = stack.enter_context(standing.result())._engine.sidecar
        assert eventually(lambda: worker.commit(gradient) and sidecar.is_backlog_nearly_full())
