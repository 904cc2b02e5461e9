"""What it takes to keep a trainer's work through the syncs that it misses."""

import dataclasses
from unittest import mock

import pytest
import torch

import swarmfill
from swarmfill.torch import StreamingDiLoCo
from tests.torch.schemes.streaming import wait_for


def tally(**options):
    """Each worker moves only its own row, which is a whole block in each of four parts."""
    model = torch.nn.ParameterList([torch.zeros(4, 2, 64)])
    options = {"inner_steps": 4, "outer_momentum": 0, "precision": torch.float32, **options}
    return model, StreamingDiLoCo(model, torch.optim.SGD(model.parameters(), 1.0), **options)


def test_a_joiners_first_step_keeps_no_copy_and_a_later_one_loses_no_work(configs):
    (ahead, founder), (behind, joiner) = tally(overlap=0), tally(overlap=3)

    def pass_two_rounds():
        for _ in range(8):
            (-7 * ahead[0][:, 0].sum()).backward()
            first.commit()
        wait_for(lambda: joiner._synced.syncs == founder._synced.syncs)
        return [each for each in joiner._synced.missed.values() if each is not None]

    with founder.found(configs[0]) as first, joiner.join(configs[1]) as second:
        (-7 * behind[0][:, 1].sum()).backward()
        assert not pass_two_rounds()
        second.commit()
        before = founder.synced()["0"][:, 0]
        assert before.min() > 0 and torch.equal(behind[0][:, 0], before)
        assert (behind[0][:, 1] == 7).all()
        assert pass_two_rounds()
        (0 * behind[0].sum()).backward()
        second.commit()
        assert (behind[0][:, 0] > before).all() and behind[0][:, 1].min() > 0


@pytest.mark.parametrize(("how", "copies"), [("found", 2), ("join", 3)])
def test_a_host_with_no_room_for_a_pause_is_refused_before_any_training(
    configs, monkeypatch, how, copies
):
    """A joiner has yet to write its weights and its momentum, and a founder its momentum."""
    model = torch.nn.Linear(4096, 4096, bias=False)
    replica = StreamingDiLoCo(model, torch.optim.SGD(model.parameters()))
    needed_bytes = copies * 2 * 4096**2 + 5 * replica.update_bytes()
    monkeypatch.setattr("swarmfill.headroom.free_memory_bytes", lambda: needed_bytes - 1)
    with pytest.raises(swarmfill.ConfigError, match=f"{needed_bytes:,} bytes.*Nothing was trained"):
        getattr(replica, how)(configs[how == "join"])
    monkeypatch.setattr("swarmfill.headroom.free_memory_bytes", lambda: needed_bytes)
    if how == "found":
        replica.found(configs[0]).close()


def test_the_totals_that_are_summed_ahead_need_room_too(configs, monkeypatch):
    model = torch.nn.Linear(4096, 4096, bias=False)
    replica = StreamingDiLoCo(model, torch.optim.SGD(model.parameters()), parts=10)
    needed_bytes = 2 * 2 * 4096**2 + (5 + 6) * replica.update_bytes()  # A step has one sync.
    monkeypatch.setattr("swarmfill.headroom.free_memory_bytes", lambda: needed_bytes - 1)
    with pytest.raises(swarmfill.ConfigError, match=f"{needed_bytes:,} bytes"):
        replica.found(configs[0])


def test_no_room_is_asked_for_pages_that_have_been_written(configs, monkeypatch):
    """By a join that then failed, or with the model's weights for `reuse_state`."""

    def build(**options):
        model = torch.nn.Linear(2048, 2048, bias=False)
        return StreamingDiLoCo(model, torch.optim.SGD(model.parameters()), **options)

    def leave_room_for(copies):
        free_bytes = copies * 2 * 2048**2 + 5 * founder.update_bytes()
        monkeypatch.setattr("swarmfill.headroom.free_memory_bytes", lambda: free_bytes)

    with (founder := build()).found(configs[0]):
        joiner = build(after_load=mock.Mock(side_effect=[ZeroDivisionError, None, None]))
        with pytest.raises(ZeroDivisionError):
            joiner.join(configs[1])
        leave_room_for(1)
        joiner.join(configs[1]).close()
        leave_room_for(2)
        build().join(dataclasses.replace(configs[2], reuse_state=True)).close()
