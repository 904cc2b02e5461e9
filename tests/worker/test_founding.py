import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run


@pytest.mark.parametrize("terms", [{"size": 5000}, {"size": 2.5}, {"size": "3"}, {"step": 1.5}])
def test_a_run_that_could_never_start_is_refused_at_once(terms):
    with pytest.raises(swarmfill.ConfigError, match="Cannot found a run"):
        swarmfill.found({}, print, swarmfill.Config(credentials="missing"), **terms)


def test_a_bit_that_flips_after_a_restore_founds_no_run(tmp_path):
    state, path = {"w": np.full(1000, 0.3, np.float32)}, tmp_path / "saved.safetensors"
    config = swarmfill.Config(credentials=throwaway_run(tmp_path, ["a"])["a"], listen="127.0.0.1:0")
    with swarmfill.found(state, print, config) as worker:
        worker.save(path)
    swarmfill.restore(state, path)
    state["w"].view(np.uint32)[7] ^= 1 << 30
    with pytest.raises(swarmfill.NotReproducible, match="one bit of 'w'"):
        swarmfill.found(state, print, config).close()
    swarmfill.restore(state, path)
    state["w"][:9] = 3
    swarmfill.found(state, print, config).close()
