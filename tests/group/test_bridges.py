"""The vote crosses a bridge on real links."""

import pytest

from swarmfill.group.messages import Bridged, Offer
from tests.group.rig import play as play


@pytest.mark.parametrize("values", [1000, 1 << 18], ids=["small", "large"])
def test_steps_go_on_when_the_voters_can_reach_only_a_member_with_no_vote(play, values):
    def cut_off(worker, addresses):
        send = worker.service._links.send

        def send_some(address, envelope, payload):
            if address not in addresses:
                send(address, envelope, payload)
            if isinstance(body := envelope.body, Bridged) and isinstance(body.body, Offer):
                offers.append(body)

        worker.service._links.send = send_some

    async def story(group):
        group.values = values
        workers = await group.found(4)
        await group.until(lambda: len(workers[0].service.view.voters) == 3)
        voters = [each for each in workers if f"w{each.number}" in workers[0].service.view.voters]
        for each in voters:
            cut_off(each, {other.address for other in voters})
        goal = workers[0].step + 10
        await group.until(lambda: all(each.step > goal for each in workers))
        assert offers

    offers = []
    play(story)
