"""A worker without a sampler that leaves while another trains on."""

import threading

from tests.torch.schemes.dilocos import groups_weight
from tests.torch.schemes.streaming import PATIENCE_S
from tests.torch.schemes.unsent import ROUND, build, step
from tests.torch.support import together


def leavers_row(configs, scheme, before_leaving):
    (models, replicas), stepped = zip(build(scheme), build(scheme), strict=True), threading.Event()

    def loop(index, worker):
        if index:
            assert all(step(models[1], 1, worker).used for _ in range(3))
            before_leaving(models[1])
            stepped.set()
            return
        step(models[0], 0, worker)
        assert stepped.wait(PATIENCE_S)
        while replicas[1]._sync_thread or worker.step < 3 * ROUND:
            step(models[0], 0, worker)

    together(configs, replicas, loop)
    return groups_weight(replicas[0])[:, 1]
