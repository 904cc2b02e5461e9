"""What a trainer of plain DiLoCo offers and concludes in a drain, in a run without a sampler."""

import threading
import time

import pytest
import torch

from swarmfill.torch import DiLoCo
from tests.torch.schemes.dilocos import groups_weight
from tests.torch.schemes.plain_work import await_reload, lose_track
from tests.torch.schemes.streaming import PATIENCE_S, wait_for
from tests.torch.support import together


class Trainer:
    """It moves only its own weight, and an outer step adds the mean of the moves."""

    def __init__(self, index):
        self.index, self.model = index, torch.nn.ParameterDict({"weight": torch.zeros(64)})
        optimizer = torch.optim.SGD(self.model.parameters(), 1.0)
        self.replica = DiLoCo(
            self.model, optimizer, inner_steps=100, outer=lambda p: torch.optim.SGD(p, 1.0)
        )

    def step(self, worker):
        (-self.model["weight"][self.index]).backward()
        assert worker.commit().used

    def drain_step(self):
        return self.replica._drain_step(self.replica._sync_thread)


@pytest.mark.parametrize("midway", [False, True])
def test_a_round_of_no_steps_that_ends_as_the_trainer_begins_it_reaches_the_model(configs, midway):
    """w1 and w2 miss the drain's first round. w2 wakes as the round with w1's work is applied.

    One that replays many rounds may look again when it is `midway` through the end of the next.
    """
    trainers = [Trainer(index) for index in range(3)]
    ready, is_missed = threading.Barrier(3), threading.Event()
    is_summed, has_masters, is_midway = (threading.Event() for _ in range(3))

    def meet_in_the_window(replica):
        thread, apply = replica._sync_thread, replica.apply
        begin, keep = thread.begin, replica._keep_missed_work

        def late_apply(update):
            if "w1" in update.contributors:
                is_summed.set()
                assert has_masters.wait(PATIENCE_S)
            apply(update)

        def late_keep(judged):
            if "w1" in judged:
                is_midway.set()
                time.sleep(0.3)
            keep(judged)

        def late_begin():
            if has_masters.is_set():
                return begin()
            has_masters.set()
            wait_for(lambda: is_midway.is_set() if midway else thread._end)
            return False

        replica.apply, replica._keep_missed_work, thread.begin = late_apply, late_keep, late_begin

    def loop(index, worker):
        trainer = trainers[index]
        wait_for(lambda: worker.core.ranked and worker.core.size == 3)
        if index:
            trainer.step(worker)
        if index == 2:
            meet_in_the_window(trainer.replica)
        ready.wait(PATIENCE_S)
        if index:
            assert (is_missed, is_summed)[index - 1].wait(PATIENCE_S)
        give_up_at = time.monotonic() + PATIENCE_S
        while not trainer.replica._counted.has("w2", 0) and time.monotonic() < give_up_at:
            trainer.drain_step()
            is_missed.set()

    together(configs, [each.replica for each in trainers], loop)
    assert groups_weight(trainers[0].replica)[:3].tolist() == [0, 1, 1]


def test_a_round_that_a_pull_has_ended_does_not_show_that_all_work_is_in(configs):
    busy, puller = Trainer(0), Trainer(1)
    with busy.replica.found(configs[0]) as donor:
        busy.step(donor)
        with puller.replica.join(configs[1]) as worker:
            lose_track(worker, configs[0].listen)
            await_reload(puller)
            commit, is_drained = puller.drain_step()
            assert commit.reloaded and not is_drained
