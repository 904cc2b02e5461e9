"""A joiner's way into the group, counted in messages and not in time."""

import msgspec
import pytest

from swarmfill.group import events
from swarmfill.group.messages import MembershipRequest, Send
from tests.group.modelled_links import Group


@pytest.fixture
def group():
    """Its learner is fed by w0, the proposer, and has w1 and w2 as its next sources."""
    group = Group(400, [1e6] * 5).follow(2)
    group.run(5, lambda: group.lag == 0 and group.nodes["j0"].view)
    return group


def admitted(group):
    return any(each.member for each in group.heard(events.Standing))


def test_a_request_goes_through_the_nearest_sources_and_no_others(group):
    group.nodes["j0"].command(events.Admit(), group.now)
    sends = [each for each in group.nodes["j0"].poll(group.now) if isinstance(each, Send)]
    asked = {each.address for each in sends if isinstance(each.envelope.body, MembershipRequest)}
    assert asked == {"w0", "w1", "w2"}


def test_a_joiner_hears_of_its_admission_from_whoever_knows_first(group):
    group.links["w0"].bytes_per_s = 0
    group.nodes["j0"].command(events.Admit(), group.now)
    group.run(0.1, lambda: admitted(group))
    assert admitted(group)
    group.run(0.02)  # The proposer may count the votes after the others.
    assert group.view.has("j0", group.nodes["j0"].context.me.incarnation)


def test_a_late_message_of_its_earlier_incarnation_does_not_replace_a_member(group):
    leader, joiner = group.nodes["w0"], group.nodes["j0"]
    joiner.command(events.Admit(), group.now)
    sent = next(each for each in joiner.poll(group.now) if isinstance(each, Send)).envelope
    group.run(5, lambda: group.view.has("j0", sent.incarnation))
    late = msgspec.structs.replace(sent, incarnation=sent.incarnation - 1)
    leader.receive("j0", "j0", late, b"", group.now)
    assert not leader.context.peers.gone(group.view.members["j0"])
