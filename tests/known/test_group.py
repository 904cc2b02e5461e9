"""Open bugs of the group. Each test asserts what should happen."""

import pytest

from tests.group.test_jury import ruled, with_length
from tests.simulator.test_nat import one_open


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("a dropped worker has to dial a juror")
@pytest.mark.parametrize("pause_s", [6, 40])
@pytest.mark.parametrize("nats", ["x", "xxx", "xyyyyx"])
def test_the_only_open_member_comes_back_after_a_lab_has_evicted_it(nats, pause_s):
    world = one_open(nats)
    world.pause("w0", 16, trainer_only=True)
    world.timeline.run(8)
    world.pause("w0", pause_s)
    world.timeline.run(80)
    assert world.whole()


@known("nobody has shown the right length yet")
def test_a_misbuilt_newcomer_does_not_set_the_length_before_the_founder_has_a_gradient():
    assert not ruled("Db", with_length, audited=True).used
