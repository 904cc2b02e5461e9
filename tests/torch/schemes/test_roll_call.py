"""When a round of plain DiLoCo ends, on a simulated clock."""

import math

import pytest

from swarmfill.torch.schemes.diloco.roll_call import PATIENCE_S, Answer, Timetable, closes

TICK_S = 0.01


class Trainer:
    """`step_s` gives the length of the step that begins at a moment."""

    def __init__(self, inner_steps, step_s, now=0.0):
        self.inner_steps, self.step_s = inner_steps, step_s
        self.timetable = Timetable(inner_steps, now, founding=not now)
        self.left, self.offered, self.missed = inner_steps, 0, False
        self.resume(now)

    def resume(self, now):
        self.timetable.resumed(now)
        self.ends_at = now + self.step_s(now)

    def tick(self, now):
        timetable = self.timetable
        if self.ends_at is not None and now >= self.ends_at - 1e-9:
            timetable.stepped(now)
            self.ends_at, self.left = None, self.left - (not self.missed)
            if self.missed:
                self.missed = False
                self.resume(now)
            elif not timetable.fits(now, self.left) or timetable.may_overrun(now):
                self.offered = self.inner_steps - self.left
        if self.ends_at is None and timetable.fits(now, self.left):
            self.resume(now)

    def answers(self, now, closing):
        if not closing:
            return now >= self.timetable.call_at(now, self.left)
        return self.ends_at is None or self.missed or now >= self.timetable.give_up_at(now)

    def next_round(self, now):
        self.timetable.round_ended(now)
        self.left, self.offered, self.missed = self.inner_steps, 0, self.ends_at is not None
        if not self.missed:
            self.resume(now)


def rounds(inner_steps, steps_s, count, joins_at=()):
    """Each round's length, and how many steps each worker offered."""
    group = [Trainer(inner_steps, step_s) for step_s in steps_s]
    found, began, closing, said, joins_at = [], 0.0, False, {}, list(joins_at)
    for tick in range(10**6):
        now = tick * TICK_S
        if joins_at and now >= joins_at[0]:
            group.append(Trainer(inner_steps, steps_s[0], joins_at.pop(0)))
        for name, each in enumerate(group):
            each.tick(now)
            if name not in said and each.answers(now, closing):
                said[name] = each.timetable.answer(now, each.left), each.offered
        if len(said) < len(group):
            continue
        if closing:
            found.append((now - began, [said[name][1] for name in sorted(said)]))
            began, closing = now, False
            for each in group:
                each.next_round(now)
        else:
            closing = closes(answers := {name: answer for name, (answer, _) in said.items()})
            for name, each in enumerate(group):
                each.timetable.heard(now, answers, name, closing)
        said = {}
        if len(found) == count:
            return found
    raise AssertionError("the rounds have stopped")


def steady(step_s):
    return lambda now: step_s


SIZES = pytest.mark.parametrize(
    ("inner_steps", "step_s"), [(25, 0.4), (500, 0.4), (8, 20), (8, 0.05)]
)


@SIZES
def test_equal_workers_do_every_step_and_wait_for_nothing(inner_steps, step_s):
    for took_s, offered in rounds(inner_steps, [steady(step_s)] * 3, 3):
        assert offered == [inner_steps] * 3 and took_s < inner_steps * step_s + 0.1


@SIZES
@pytest.mark.parametrize("fast", [1, 2])
def test_a_worker_four_times_slower_offers_a_quarter_and_sets_no_pace(inner_steps, step_s, fast):
    steps_s = [steady(step_s)] * fast + [steady(4 * step_s)]
    for took_s, offered in rounds(inner_steps, steps_s, 4)[1:]:
        assert offered[:-1] == [inner_steps] * fast and took_s < inner_steps * step_s + 0.1
        assert inner_steps // 4 - 1 <= offered[-1] <= inner_steps // 4


@SIZES
@pytest.mark.parametrize("share", [0.1, 0.5, 0.99])
@pytest.mark.parametrize("sound", [1, 2])
def test_a_hung_trainer_costs_one_short_wait_whenever_it_hangs(inner_steps, step_s, share, sound):
    round_s = inner_steps * step_s

    def hangs(now):
        return math.inf if now + step_s > (1 + share) * round_s else step_s

    found = rounds(inner_steps, [steady(step_s)] * sound + [hangs], 4)
    assert sum(took_s - round_s for took_s, _ in found) < PATIENCE_S + 0.3
    assert all(offered[:-1] == [inner_steps] * sound for _, offered in found)


@pytest.mark.parametrize("joiners", [1, 3])
def test_joiners_count_in_the_round_under_way_and_do_not_prolong_it(joiners):
    _, (took_s, offered), (_, later) = rounds(25, [steady(0.4)], 3, [14.1] * joiners)
    assert offered == [25, *[14] * joiners] and took_s < 10.1 and set(later) == {25}


def test_a_long_step_that_overruns_costs_only_itself():
    _, (took_s, offered) = rounds(8, [steady(20), lambda now: 25 if now > 290 else 20], 2)
    assert offered == [8, 7] and took_s < 160 + PATIENCE_S + 0.1


def test_one_fast_worker_does_not_hurry_the_others():
    assert rounds(25, [steady(0.4), steady(0.4), steady(0.01)], 2)[1][1] == [25] * 3


def test_no_round_ends_before_a_trainer_has_finished_it():
    hung, rested = Answer(hung=True), Answer(left_s=0, resting=True)
    working = Answer(0.4, 0.01, leads=True)
    assert not closes({"a": hung}) and not closes({"a": working}) and not closes({})
    assert not closes({"a": rested, "b": rested, "c": working})
    assert closes({"a": rested, "b": hung})
