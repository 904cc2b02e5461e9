"""Open bugs of declared edits. Each test asserts what should happen."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from tests.ports import free_address


@pytest.mark.xfail(
    reason="journal/bugs/frequent-edits-keep-joiners-out.md",
    strict=False,
    raises=swarmfill.JoinRefused,
)
def test_a_joiner_gets_in_although_each_of_its_pulls_is_followed_by_an_edit(tmp_path):
    first, keys = free_address(), throwaway_run(tmp_path / "keys", "abc")
    states = {name: {"mask": np.zeros(64, np.float32)} for name in "abc"}

    def enter(name, **options):
        if name == "a":
            config = swarmfill.Config(credentials=keys[name], listen=first)
            return swarmfill.found(states[name], lambda _: None, config, size=2)
        config = swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=[first])
        return swarmfill.join(states[name], lambda _: None, config, **options)

    def edit_twice(worker):
        for _ in range(2):
            with worker.editing():
                states[worker.name]["mask"][:] = worker.step + 1
            worker.commit(np.ones(1))

    def on_progress(progress):
        if progress.verified_bytes == progress.total_bytes:
            list(threads.map(edit_twice, trainers))

    with ThreadPoolExecutor(2) as threads:
        trainers = list(threads.map(enter, "ab"))
        with trainers[0], trainers[1], enter("c", on_progress=on_progress):
            assert (states["c"]["mask"] == states["a"]["mask"]).all()
