"""Under either DiLoCo, no sound worker is cut or refused for its rate. Nor is a wild one yet."""

import math
import threading

import pytest
import torch
from torch import nn

from swarmfill.torch import DiLoCo, StreamingDiLoCo
from tests.torch.support import together
from tests.torch.test_inner import SCHEMES

OPTIONS = {"inner_steps": 4, "outer_momentum": 0, "precision": torch.float32, "overlap": 0}
MAKERS = {
    "diloco": lambda *built: DiLoCo(*built, **SCHEMES["diloco"][1]),
    "1 part": lambda *built: StreamingDiLoCo(*built, parts=1, **OPTIONS),
    "4 parts": lambda *built: StreamingDiLoCo(*built, parts=4, **OPTIONS),
}
each_scheme = pytest.mark.parametrize("scheme", MAKERS)


def sgd(rate):
    return lambda params: torch.optim.SGD(params, rate)


def moves_of_the_first(configs, scheme, makers, factor=1.0, rate=None, most_steps=math.inf):
    """The most that its weights went for each step, over eight syncs with the last worker.

    That one's gradients are `factor` times the others'. `rate` is what each loop sets by hand.
    Steps past `most_steps` are not counted, or a late start of the last would hide its move.
    """
    models = [nn.Linear(64, 1) for _ in makers]
    optimizers = [make(m.parameters()) for m, make in zip(models, makers, strict=True)]
    replicas = list(map(MAKERS[scheme], models, optimizers))
    before, counted, last = models[0].weight.detach().clone(), [], len(makers) - 1
    ended = threading.Event()

    def train(index, worker):
        while len(counted) < 8 and not ended.is_set():
            if rate:
                optimizers[index].param_groups[0]["lr"] = rate(worker.step)
            models[index].weight.grad = torch.full((1, 64), factor if index == last else 1.0)
            if f"w{last}" in worker.commit().contributors and not index:
                moved = (before - models[0].weight).abs().max().item()
                counted.append(moved / min(worker.step, most_steps))

    def loop(index, worker):
        try:
            train(index, worker)
        finally:
            ended.set()

    together(configs, replicas, loop)
    return max(counted)


@pytest.mark.parametrize("scheme", ["diloco", "4 parts"])
@pytest.mark.parametrize(
    ("rates", "factor", "bound"),
    [([1e-3, 1e-3, 1.0], 1.0, 2e-3), ([1.0, 1e-3, 1e-3], 1.0, 2e-3), ([1e-3] * 3, 1e4, 0.025)],
    ids=["a joiner's rate", "the founder's rate", "gradients"],
)
@pytest.mark.xfail(reason="Each guard that was tried has harmed sound workers.", strict=True)
def test_one_workers_wild_offers_are_held_back(configs, scheme, rates, factor, bound):
    assert moves_of_the_first(configs, scheme, list(map(sgd, rates)), factor, most_steps=32) < bound


@each_scheme
def test_a_sound_worker_trains_on_where_most_have_a_far_too_low_rate(configs, scheme):
    assert moves_of_the_first(configs, scheme, [sgd(1e-5), sgd(1e-5), sgd(1e-3)]) > 1e-4


@each_scheme
def test_a_fresh_worker_trains_on_when_a_resumed_schedule_restarts(configs, scheme):
    def rate(step):
        return 1e-5 if step % 6 < 4 else 1e-3

    assert moves_of_the_first(configs, scheme, [sgd(1e-5), sgd(1e-3)], rate=rate) > 1e-4


@each_scheme
def test_optimizers_of_one_name_may_need_very_different_rates(configs, scheme):
    adam, plain = (type("Own", (kind,), {}) for kind in (torch.optim.Adam, torch.optim.SGD))
    makers = [lambda params: adam(params, 1e-3), lambda params: plain(params, 0.1)]
    assert 1e-4 < moves_of_the_first(configs, scheme, makers, factor=0.01) < 2e-3
