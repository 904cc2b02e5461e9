"""Any weight from 1e-30 to 1e30 gives the right mean."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill.group.events import STRIPED_BYTES
from swarmfill.net.authority import throwaway_run
from swarmfill.updates import quantized
from tests.group.encoding import encoded

WEIGHTS = [1e-25, 1e-25, 1.0, 1e-30, 1e20, 1e-25]


@pytest.mark.parametrize("values", [4, STRIPED_BYTES // 4], ids=["trees", "stripes"])
def test_the_mean_of_small_gradients_with_tiny_weights(tmp_path, values):
    keys, updates = throwaway_run(tmp_path, ["a", "b"]), {}

    def apply(update):
        updates[update.step] = update.contributors, update.weight, update.mean[[0, -1]]

    def config(name, *neighbors):
        return swarmfill.Config(credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors)

    def train(worker, share):
        while worker.step < 3 * len(WEIGHTS):
            weight = share * WEIGHTS[worker.step % len(WEIGHTS)]
            worker.commit(np.full(values, share * 1e-20, np.float32), weight)

    with (
        swarmfill.found({}, apply, config("a")) as a,
        swarmfill.join({}, id, config("b", a.address)) as b,
        ThreadPoolExecutor(1) as thread,
    ):
        other = thread.submit(train, b, 3)
        train(a, 1)
        other.result()
    for step, (names, weight, mean) in updates.items():
        shares = np.array([{"a": 1, "b": 3}[name] for name in names])
        assert weight == pytest.approx(shares.sum() * WEIGHTS[(step - 1) % len(WEIGHTS)], abs=0)
        assert mean * 1e20 == pytest.approx(shares @ shares / shares.sum())


def test_the_mean_of_quantized_rows_with_a_tiny_weight(tmp_path):
    updates, keys = [], throwaway_run(tmp_path, ["a"])
    config = swarmfill.Config(credentials=keys["a"], listen="127.0.0.1:0")
    with swarmfill.found({}, updates.append, config, reduction="quantized4") as a:
        for value in 1e-20, 1e-5:
            a.commit(encoded(np.full(64, value, np.float32), "quantized4"), 1e-25)
    assert updates[0].mean * 1e20 == pytest.approx(1, rel=0.02)
    assert quantized.decode(updates[1].payload, "quantized4") * 1e30 == pytest.approx(1, rel=0.02)
