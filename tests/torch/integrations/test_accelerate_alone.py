"""A lone worker does what plain Accelerate does, or refuses by name."""

import itertools

import pytest
import torch

from swarmfill import ConfigError
from swarmfill.data import spans
from tests.torch.integrations.programs import (
    Loop,
    Steps,
    Unreadable,
    clips_by_value,
    numbering,
    saves,
)
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import (
    Accelerator,
    Group,
    accelerate,
    alone,  # noqa: F401
    assert_near,
    assert_same,
    loader_of,
)

pytestmark = pytest.mark.filterwarnings("ignore")


def zeroes_between_two_passes(loop, batch):
    loop.backward(batch)
    loop.second.zero_grad()
    loop.usual(batch + 1)


def skips_batches(loop, batch):
    if loop.index < 4:
        loop.scheduler.step()
    else:
        loop.usual(batch)


def drops_a_spike(loop, batch):
    loop.backward(batch)
    if loop.index == 2:
        loop.first.zero_grad()
        loop.second.zero_grad()
    loop.step()


@pytest.mark.parametrize(
    ("turn", "loading"),
    [
        (zeroes_between_two_passes, {}),
        (skips_batches, {}),
        (drops_a_spike, {}),
        (Loop.usual, {"drop_last": True}),
        (clips_by_value, {}),
    ],
)
def test_an_accelerate_loops_calls(group, turn, loading):
    ours, plain = (Loop(each, loading=loading).run(turn) for each in (group(), None))
    assert_near(ours, plain)


@pytest.mark.parametrize("inside", [False, True])
def test_a_zero_grad_at_the_top_of_a_loop_that_accumulates(group, inside):
    """Inside, plain Accelerate would throw away batches that the group counts as used."""

    def turn(loop, batch):
        if not (inside and loop.group):
            loop.first.zero_grad()
        with loop.accelerator.accumulate(loop.models):
            if inside and loop.group:
                loop.first.zero_grad()
            loop.usual(batch)

    data = list(torch.randn(12, 2))
    ours, plain = (Loop(g, data, gradient_accumulation_steps=3).run(turn) for g in (group(), None))
    assert_near(ours, plain)


def test_drop_last_gives_up_only_the_end_of_an_epoch_and_keeps_batches_full(group):
    seen = []

    def turn(loop, batch):
        seen.append(batch[:, 0].tolist())
        loop.usual(batch / 10)

    data = Unreadable(torch.arange(9.0)[:, None].expand(9, 2))
    Loop(group(), data, {"drop_last": True}).run(turn, epochs=1)
    assert sorted(seen) == [[0, 1], [2, 3], [4, 4], [6, 7]]


def test_drop_last_does_not_end_a_run_while_a_small_batch_is_still_out(group):
    (loop := Loop(group(), loading={"drop_last": True})).run(epochs=1)
    replica = loop.group.replica
    replica.sampler.state.update(open=4, returned=[spans.to_text(spans.Span(4, 1))])
    assert replica.steps_left() == 1


def test_a_step_with_no_gradient_after_the_loop_does_nothing(group):
    (loop := Loop(group())).run(epochs=1)
    loop.first.step()
    assert loop.group.step == 7


def steps_no_scheduler(loop, batch):
    loop.backward(batch)
    loop.first.step()
    loop.second.step()


def steps_one_optimizer(loop, batch):
    loop.backward(batch)
    loop.first.step()
    loop.scheduler.step()


def clips_one_model(loop, batch):
    loop.backward(batch)
    loop.accelerator.clip_grad_norm_(loop.models[0].parameters(), 1.0)
    loop.step()


def steps_by_fractions(loop, batch):
    steps_no_scheduler(loop, batch)
    loop.scheduler.step(epoch=(loop.index + 1) / 7)


def accumulates_more(loop, batch):
    loop.accelerator.gradient_accumulation_steps = 1 + loop.index // 2
    loop.usual(batch)


def breaks_off(loop, batch):
    loop.usual(batch)
    return "break"


@pytest.mark.parametrize(
    ("turn", "message", "step"),
    [
        (steps_no_scheduler, "each prepared scheduler once", 1),
        (steps_by_fractions, r"cannot follow scheduler.step\(0.14", 1),
        (accumulates_more, "change of gradient_accumulation_steps", 2),
        (steps_one_optimizer, "did not step an optimizer", 1),
        (clips_one_model, "only some of the trained parameters", 0),
        (breaks_off, "broke off an epoch", 1),
    ],
)
def test_an_accelerate_loop_that_the_group_cannot_follow(group, turn, message, step):
    loop = Loop(group(clip_norm=1.0))
    with pytest.raises(ConfigError, match=message):
        loop.run(turn)
    assert loop.group.step == step
    loop.accelerator.save_state("saved")


@pytest.mark.parametrize(("size", "found"), [(2, True), (1, False)])
def test_clipping_by_value_is_refused_in_a_group(configs, size, found):
    loop = Loop(Group(size, found=found, config=configs[0]))
    with pytest.raises(ConfigError, match="clip_grad_value_"):
        loop.accelerator.clip_grad_value_(loop.models.parameters(), 1.0)


@pytest.mark.parametrize("length", [{"count": 4}, {"steps": 28}, {}])
@pytest.mark.parametrize("where", ["before each batch", "before each epoch"])
def test_a_loop_that_trains_no_more_after_a_break_has_stopped(group, length, where):
    def run(own):
        loop, steps = Loop(own), 0
        for _ in loop.accelerator.epochs(**length) if own else range(4):
            if steps == 9 and where == "before each epoch":
                break
            for batch in loop.loader:
                if steps == 9:
                    break
                loop.usual(batch)
                steps += 1
        return loop.models

    assert_near(run(group()), run(None))


@pytest.mark.parametrize("gamma", [1.0, 0.9])
def test_a_scheduler_may_be_stepped_after_each_epoch_if_it_changes_no_rate(group, gamma):
    def run(own):
        (loop := Loop(own)).scheduler.scheduler.gamma = gamma
        for _ in loop.accelerator.epochs(2) if own else range(2):
            for batch in loop.loader:
                steps_no_scheduler(loop, batch)
                loop.models.zero_grad()
            loop.scheduler.step()
        return loop.models

    if gamma == 1:
        assert_near(run(group()), run(None))
    else:
        with pytest.raises(ConfigError, match="each prepared scheduler once"):
            run(group())


def test_a_scheduler_may_be_given_the_number_of_its_step(group):
    def run(own):
        def turn(loop, batch):
            steps_no_scheduler(loop, batch)
            loop.scheduler.step(next(steps))
            loop.models.zero_grad()

        steps = itertools.count(1)
        return Loop(own).run(turn)

    assert_near(run(group()), run(None))


def test_a_schedulers_count_may_jump_where_the_worker_has_missed_steps(group):
    def turn(loop, batch):
        if loop.index not in (1, 2, 3):
            steps_no_scheduler(loop, batch)
            loop.scheduler.step(loop.group.step - (loop.index > 0))

    (loop := Loop(group())).run(turn, epochs=1)
    assert loop.group.step == 7


@pytest.mark.parametrize("skipped", [0, 2])
def test_a_schedulers_count_may_lack_a_skipped_batch_also_after_a_resume(group, skipped):
    def run(steps, resume):
        loop, counted = Loop(group()), Steps()
        loop.accelerator.register_for_checkpointing(counted)
        if resume:
            loop.accelerator.load_state("saved")
        for _ in loop.accelerator.epochs(steps=steps):
            for batch in loop.loader:
                if loop.group.step != skipped:
                    steps_no_scheduler(loop, batch)
                    counted.count += 1
                    loop.scheduler.step(counted.count)
        loop.accelerator.save_state("saved")
        return counted.count

    assert [run(4, False), run(6, True)] == [3, 5]


def test_a_break_in_the_last_epoch_ends_the_run(group):
    def turn(loop, batch):
        loop.usual(batch)
        turns.append(batch)
        return "break" if len(turns) % 9 == 0 else None

    turns = []
    assert_near(*(Loop(each).run(turn) for each in (group(), None)))


@pytest.mark.parametrize("when", ["before an epoch", "before a step", "after a step", "after"])
def test_a_look_at_the_loaders_first_batch_changes_nothing(group, when):
    def look(now):
        if now == when:
            next(iter(loop.loader), None)

    loop = Loop(group())
    for _ in loop.accelerator.epochs(2):
        look("before an epoch")
        for index, batch in enumerate(loop.loader):
            look(index == 2 and "before a step")
            loop.usual(batch)
            look(index == 2 and "after a step")
        look("after")
    assert_near(loop.models, Loop(None).run())


def test_a_scheduler_need_not_be_stepped_once_it_changes_no_rate(group):
    def turn(loop, batch):
        steps_no_scheduler(loop, batch)
        loop.first.zero_grad()
        loop.second.zero_grad()

    def run(own):
        (loop := Loop(own)).scheduler.scheduler.gamma = 1.0
        return loop.run(turn)

    assert_near(run(group()), run(None))


def test_a_scheduler_that_the_loop_steps_late_is_refused_once_that_matters(group):
    def turn(loop, batch):
        loop.scheduler.scheduler.gamma = 0.9 if loop.index else 1.0
        (Loop.usual if loop.index else steps_no_scheduler)(loop, batch)

    with pytest.raises(ConfigError, match="each prepared scheduler once"):
        Loop(group()).run(turn, epochs=1)


def test_an_iterator_that_outlives_its_epoch_does_not_hide_the_next(group):
    loop, steps = Loop(group()), 0
    for _ in loop.accelerator.epochs(2):
        batches = iter(loop.loader)
        for _ in range(7):
            loop.usual(next(batches))
            steps += 1
    assert loop.group.step == steps == 14


def test_a_look_after_an_epochs_last_step_leaves_the_epochs_apart(group):
    def turn(loop, batch):
        loop.usual(batch)
        seen.append((loop.index, len(next(iter(loop.loader)))))

    seen = []
    Loop(group()).run(turn)
    assert [index for index, _ in seen] == [*range(7)] * 2


@pytest.mark.parametrize("breaks", [False, True])
def test_a_look_after_the_last_epoch_gives_a_batch(group, breaks):
    loop = Loop(group(), data := list(torch.randn(4, 2)))
    for _ in loop.accelerator.epochs(1):
        for batch in loop.loader:
            loop.usual(batch)
            if breaks and loop.group.step == 2:
                break
        assert next(iter(loop.loader)).equal(torch.stack(data[:2]))
        loop.backward(data[0])
        assert loop.models[0].weight.grad.any()
    assert len([*loop.loader]) == 2
    with pytest.raises(ConfigError, match="did not come from the prepared training loader"):
        loop.usual(data[0])


def test_a_training_loop_after_the_runs_end_changes_nothing(group):
    loop, turns = Loop(group()), 0
    for _ in loop.accelerator.epochs(steps=7):
        for batch in itertools.chain(loop.loader, loop.loader):
            loop.usual(batch)
            turns += 1
    assert (turns, loop.group.step) == (8, 7)
    assert_near(loop.models, Loop(None).run(epochs=1))


def test_the_order_follows_the_seed(group):
    def order(seed):
        accelerator, seen = Accelerator(cpu=True, group=group()), []
        accelerate.utils.set_seed(seed)
        model = torch.nn.Linear(1, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.0)
        loader = loader_of(torch.arange(20.0)[:, None], shuffle=True)
        model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
        for _ in accelerator.epochs(1):
            for batch in loader:
                seen += batch.tolist()
                accelerator.backward(model(batch).sum())
                optimizer.step()
        return seen

    assert order(1) == order(1) != order(2)


def test_the_loop_sees_the_step_that_it_led_before_it_sits_one_out(group):
    seen = []

    def turn(loop, batch):
        loop.usual(batch)
        seen.append((loop.group.step, loop.group.leads))

    Loop(group(), Unreadable(torch.ones(12, 2))).run(turn, epochs=1)
    assert seen[:2] == [(1, True), (2, True)]


def test_skip_first_batches_goes_on_with_the_samples_that_are_left(group):
    whole = Loop(group(), **numbering(None)).run(saves, epochs=1)
    (loop := Loop(group())).accelerator.load_state("out/checkpoints/checkpoint_2")
    loop.loader = loop.accelerator.skip_first_batches(loop.loader, 3)
    assert_same(loop.run(epochs=1), whole)

    loop = Loop(group())
    loop.loader = accelerate.skip_first_batches(loop.loader, 3)
    with pytest.raises(ConfigError, match="needs no skip_first_batches"):
        loop.run()
