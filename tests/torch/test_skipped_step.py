"""A step in which the optimizer does not run proves nothing of a joiner's."""

import math
import threading

import pytest

torch = pytest.importorskip("torch")

from swarmfill import NotReproducible  # noqa: E402
from swarmfill.torch import Replica  # noqa: E402
from tests.torch.optimizers import Momentum  # noqa: E402
from tests.torch.support import together  # noqa: E402


def test_a_skipped_step_gives_a_joiner_with_other_bits_no_say(configs):
    models = [torch.nn.Linear(2, 2) for _ in range(2)]
    optimizers = [Momentum(model.parameters()) for model in models]
    optimizers[1].factor = lambda *_: 1.5
    stopped = threading.Event()

    def stops(index, worker):
        try:
            while not stopped.is_set():
                scale = math.inf if worker.step < 8 else 1
                (models[index](torch.ones(2)).sum() * scale).backward()
                worker.commit()
            worker.commit()
        except NotReproducible:
            stopped.set()
            return True
        return False

    assert together(configs, list(map(Replica, models, optimizers)), stops) == [False, True]
