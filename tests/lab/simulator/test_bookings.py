"""A transfer that began on a choked link ends soon after that link has healed."""

from benchmarks.group import fault_pairs
from swarmfill.lab.simulator.bookings import Bookings
from swarmfill.lab.simulator.network import Network
from swarmfill.lab.simulator.timeline import Lane, Timeline
from tests.lab.simulator.staging import assert_needs_its_rule


def test_transfers_keep_their_order_and_only_those_on_faster_links_end_sooner():
    timeline, ended, rates = Timeline(), [], {"a": 1.0, "b": 1.0}
    bookings, lane = Bookings(timeline, lambda sender, _: rates[sender]), Lane(timeline)
    for label in ("a", 30), ("b", 20), ("a", 10), ("a", 1.2):
        bookings.later((label[0], "c"), lane, label[1], ended.append, label)
    timeline.run(1)
    rates["a"] = 100.0
    bookings.hasten()
    timeline.run(1)
    assert ended == [("a", 1.2), ("a", 10), ("a", 30)]
    timeline.run(40)
    assert ended[3:] == [("b", 20)]


def test_the_cost_of_choked_uplinks_ends_with_them():
    story = fault_pairs.Story("choked uplinks", "cut", is_together=True)
    assert_needs_its_rule(lambda: fault_pairs.play(story), Network, "rebook", lambda _: None)
