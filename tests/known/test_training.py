"""Open bugs of training. Each test asserts what should happen."""

import threading

import pytest

pytest.importorskip("torch")

import torch

from swarmfill.torch import StreamingDiLoCo
from tests.torch.conftest import configs, lab, one_thread, parent_of_ranks  # noqa: F401


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(reason=reason, strict=True, raises=raises)


def copies_aside(config):
    from tests.device.stand_in import PLACE, StandIn

    model, threads = torch.nn.Linear(8, 8), set()
    aside = StandIn.aside
    StandIn.aside = lambda self: threads.add(threading.current_thread().name) or aside(self)
    optimizer = torch.optim.SGD(model.parameters())
    replica = StreamingDiLoCo(model, optimizer, inner_steps=2, overlap=0, outer_device=PLACE)
    offer, offered_aside = replica._synced.rule.offer, []

    def spy(*arguments):
        offered_aside.append(threading.current_thread().name in threads)
        return offer(*arguments)

    replica._synced.rule.offer = spy
    with replica.found(config) as worker:
        model.bias.sum().backward()
        worker.commit()
    return offered_aside[0]


@known("On a GPU, the thread that syncs shares the trainer's stream.")
def test_the_thread_that_syncs_does_not_queue_behind_the_training(lab):  # noqa: F811
    assert lab.run(1, copies_aside, lab.config("a")) == [True]
