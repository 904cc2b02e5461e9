"""Until the founder has given a gradient, nothing shows which length is the right one."""

import contextlib
import threading

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run


def test_a_misbuilt_newcomer_that_sets_the_length_raises_before_anything_is_trained(tmp_path):
    keys, state = throwaway_run(tmp_path, ["a", "b"]), {"w": np.zeros(8, np.float32)}

    def config(name, **settings):
        return swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", **settings)

    def apply(update):
        if len(update.mean):
            state["w"] -= update.mean

    def misbuilt():
        own = {"w": np.zeros(8, np.float32)}
        with (
            contextlib.suppress(swarmfill.SwarmfillError),
            swarmfill.join(own, id, config("b", neighbors=[founder.address])) as worker,
        ):
            while not over.is_set():
                worker.commit(np.ones(6))

    def idle():
        while True:
            founder.commit(None)
            over.wait(0.01)

    over = threading.Event()
    with swarmfill.found(state, apply, config("a")) as founder:
        (thread := threading.Thread(target=misbuilt, daemon=True)).start()
        try:
            with pytest.raises(ValueError, match="broadcast"):
                idle()
        finally:
            over.set()
    thread.join(60)
    assert not state["w"].any()
