"""Where a schedule ends, and how it lies against the data."""

import math

import pytest

from swarmfill.outer.course import Course, Place, end_of
from swarmfill.outer.recipe import SPANS, span

STEPS = [step for number in range(SPANS) for step in span(number)]
END = 70_000


def cosine(step):
    return (1 + math.cos(math.pi * step / END)) / 2


@pytest.mark.parametrize(
    "rate",
    [
        lambda step: min(step / 100, 1, (END - step) / 7000),
        lambda step: max(min(step / 100, 1, 0.1 + (END - step) / 14_000), 0.1),
        lambda step: float(step < END),
        cosine,
        lambda step: 0.1 + 0.9 * cosine(step),
    ],
    ids=["to zero and below", "to a floor", "cut off", "rising again", "rising from a floor"],
)
def test_a_decay_ends_a_little_after_its_last_step(rate):
    assert END <= end_of(STEPS, list(map(rate, STEPS))) <= 1.05 * END


@pytest.mark.parametrize(
    "rate",
    [
        lambda step: min(step / 100, 1),
        lambda step: 1 / math.sqrt(step + 1),
        lambda step: 0.1 ** ((step > 1000) + (step > END)),
        lambda step: 0.0,
    ],
    ids=["constant", "inverse root", "two drops", "zero"],
)
def test_other_schedules_have_no_end(rate):
    assert end_of(STEPS, list(map(rate, STEPS))) is None


def test_by_samples_the_step_waits_for_a_count_that_falls_and_stops_at_the_last_sample():
    course = Course(40, 100, 10)
    counts = [(0, 0), (300, 3), (350, 0), (440, 0), (3900, 30)]
    steps = [course.scheduled(Place(7, *each, 30, 4000)) for each in counts]
    assert steps == [0, 9, 9, 11, 99]
    course.restart()
    assert course.scheduled(Place(7, 80, 0, 30, 4000)) == 2


def test_three_of_four_workers_are_warned_once_and_again_when_it_gets_much_worse(caplog):
    course = Course(None, 1000, 10)
    sizes = [1] * 5 + [4] * 20 + [3] * 20 + [2] * 5
    shares = [course.review(Place(0, 0, 0, 10 * size, 40_000)) for size in sizes]
    assert sorted(set(shares)) == [0, 0.25, 0.5, 0.75]
    assert [each.args[1] for each in caplog.records] == [25, 50]


def test_by_samples_only_a_schedule_that_is_too_short_is_late():
    place = Place(0, 0, 0, 10, 40_000)
    assert [Course(40, end, 0).late_share(place) for end in (1000, 500, None)] == [0, 0.5, 0]
    assert not Course(40, 500, 0).late_share(place._replace(total=None))


@pytest.mark.parametrize("total", [2000, 4000, 12_000])
def test_a_schedule_that_was_made_for_another_length_is_stretched_to_the_runs(total):
    course = Course(40, 100, 10)
    course.made_for, course.stretches = 4000, True
    places = [Place(7, samples, 0, 40, total) for samples in (0, total // 2, total)]
    assert list(map(course.scheduled, places)) == [0, 50, 99]
    assert not course.late_share(places[0])
