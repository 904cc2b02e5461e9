"""An Accelerate loop may give `scheduler.step` a count of steps, and nothing else."""

import itertools
from unittest.mock import Mock

import pytest
import torch

from swarmfill import ConfigError
from swarmfill.torch.integrations import accelerate
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Loop
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import alone as alone

pytestmark = pytest.mark.filterwarnings("ignore")


def run(group, steps, counts, resume=False, skipped=()):
    """An epoch has 7 steps. The last save comes before the scheduler's step."""
    loop = Loop(group())
    if resume:
        loop.accelerator.load_state(resume)
    for _ in loop.accelerator.epochs(steps=steps):
        for batch in loop.loader:
            if loop.group.step not in skipped:
                loop.backward(batch)
                loop.first.step(), loop.second.step()
                if loop.group.step == steps:
                    loop.accelerator.save_state("early")
                loop.scheduler.step(*itertools.islice(counts, 1))
                loop.models.zero_grad()
    loop.accelerator.save_state("saved")
    return loop.group.step


@pytest.mark.parametrize("folder", ["saved", "early"])
@pytest.mark.parametrize("offset", [100, 1, -2, -10])
@pytest.mark.parametrize("counted", [False, True], ids=["no argument before", "a count before"])
def test_an_offset_is_refused_after_a_resume(group, counted, offset, folder):
    run(group, 10, itertools.count(1) if counted else ())
    with pytest.raises(ConfigError, match=rf"cannot follow scheduler.step\({11 + offset}\)"):
        run(group, 12, itertools.count(11 + offset), folder)


def test_a_count_may_lack_the_step_in_which_it_was_saved_and_no_other(group):
    run(group, 10, itertools.count(1))
    with pytest.raises(ConfigError, match="cannot follow"):
        run(group, 12, itertools.count(10), "saved")
    assert run(group, 12, itertools.count(10), "early") == 12


def test_an_offset_is_refused_after_a_skipped_first_batch(group):
    with pytest.raises(ConfigError, match="cannot follow"):
        run(group, 4, itertools.count(101), skipped=[0])


@pytest.mark.parametrize("folder", ["saved", "early"])
@pytest.mark.parametrize("first", [9, 11, 8], ids=["its own", "the group's", "the epoch's first"])
def test_a_count_that_lags_may_go_on_or_be_worked_out_again(group, first, folder):
    run(group, 10, itertools.count(1), skipped=[2, 5])
    assert run(group, 13, itertools.count(first), folder, skipped=[10]) == 13


def test_a_count_outlasts_a_resume_that_takes_no_step(group):
    run(group, 10, counts := itertools.count(1), skipped=[2, 5])
    run(group, 10, counts, "saved")
    (loop := Loop(group())).accelerator.load_state("saved")
    loop.accelerator.save_state("again")
    with pytest.raises(ConfigError, match="cannot follow"):
        run(group, 12, itertools.count(10), "again")
    assert run(group, 12, counts, "again") == 12


def test_a_checkpoint_without_the_count_takes_any_that_lags(group):
    run(group, 10, ())
    state = torch.load(path := "saved/custom_checkpoint_0.pkl")
    torch.save({key: state[key] for key in ("saved", "objects")}, path)
    with pytest.raises(ConfigError, match="cannot follow"):
        run(group, 12, itertools.count(111), "saved")
    assert run(group, 12, itertools.count(4), "saved") == 12


def test_a_pair_may_work_out_its_count_from_the_loaders_length(together):
    def work(group, _):
        for epoch in range(2):
            loop = Loop(group(), [torch.ones(2)] * 16)
            counts = itertools.count(epoch * len(loop.loader) + 1)
            if epoch:
                loop.accelerator.load_state("saved")
            for _ in loop.accelerator.epochs(steps=4 * (epoch + 1)):
                for batch in loop.loader:
                    loop.backward(batch)
                    loop.first.step(), loop.second.step()
                    loop.scheduler.step(next(counts))
            loop.accelerator.save_state("saved")
        return loop.group.step

    assert together(work) == [8, 8]


@pytest.mark.parametrize(("accumulate", "count"), [(2, 9), (4, 4), (4, 5)])
def test_a_resumed_count_may_be_rounded_once_for_all_epochs(accumulate, count):
    replica = Mock(sampler=Mock(epoch=2), epoch_step=0, progress=2.0)
    progress = accelerate._Progress(Mock(replica=replica, size=1, step=10))
    progress.counts.default_factory, schedule = Mock, Mock()
    progress.begin_counts([schedule], 9 / accumulate)
    assert count in progress.counts[id(schedule)].found.call_args.args[2]
