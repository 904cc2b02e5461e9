"""A program leaves a DiLoCo in mid-epoch, and goes on with a new adapter and the same sampler."""

import gc
import weakref

import pytest
import torch

from swarmfill import ConfigError
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from tests.torch.schemes.stages import Program
from tests.torch.support import together


@pytest.mark.parametrize("weights", ["own", "synced"])
@pytest.mark.parametrize(
    ("scheme", "options"),
    [
        (Replica, {"probe": False}),
        (DiLoCo, {"inner_steps": 1}),
        (StreamingDiLoCo, {"first": 0, "parts": 5}),
    ],
)
def test_each_sample_counts_once_across_a_streaming_stage_and_the_next(
    configs, scheme, options, weights
):
    program = Program()
    with (first := program.adapter(StreamingDiLoCo)).found(configs[0]) as worker:
        program.train(worker, 30)
    if weights == "synced":
        program.model.load_state_dict(first.synced(), strict=False)
    assert program.counts_after(program.adapter(scheme, **options), configs[0]) == [1]


def test_the_next_stage_makes_up_for_what_another_worker_had_half_sent(configs):
    programs = Program(), Program()
    firsts = [each.adapter(StreamingDiLoCo) for each in programs]
    together(configs, firsts, lambda index, worker: programs[index].train(worker, 20))
    program = programs[0]
    assert program.counts_after(program.adapter(Replica, probe=False), configs[0]) == [1]


def test_the_steps_of_half_a_plain_round_are_not_dealt_again(configs):
    program = Program(inner_steps=8)
    with program.adapter(DiLoCo, inner_steps=8).found(configs[0]) as worker:
        program.train(worker, 12)
    assert program.counts_after(program.adapter(StreamingDiLoCo), configs[0]) == [1]


def test_weights_that_may_or_may_not_hold_the_unsent_steps_are_refused(configs):
    def first_stage():
        with (adapter := program.adapter(StreamingDiLoCo)).found(configs[0]) as worker:
            program.train(worker, 30)
        return weakref.ref(adapter)

    program = Program()
    first, before = first_stage(), program.sampler.state_dict()
    program.model[1].data.mul_(0.9)
    with pytest.raises(ConfigError, match="the model has been changed since its worker left"):
        program.adapter(Replica).found(configs[0]).close()
    gc.collect()
    assert program.sampler.state == before and first() is None


def test_edited_weights_are_refused_also_beside_an_unused_parameter(configs):
    program = Program()
    program.model[0] = torch.nn.Parameter(torch.arange(1.0, 9.0))
    with (first := program.adapter(StreamingDiLoCo, first=0)).found(configs[0]) as worker:
        program.train(worker, 30)
    first.synced()
    program.model[1].data.mul_(0.9)
    with pytest.raises(ConfigError, match="the model has been changed since its worker left"):
        program.adapter(Replica, probe=False).found(configs[0]).close()
