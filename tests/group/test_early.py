"""Links that a joiner's sidecar opens before the join."""

import asyncio

import pytest

from swarmfill.errors import CredentialsError
from swarmfill.group.io import dialing, early
from swarmfill.net import tcp
from swarmfill.net.link import Link
from tests.group.rig import play  # noqa: F401


async def opened(group, joiner, *members):
    links = early.EarlyLinks()
    links.open([each.address for each in members], joiner.credentials.folder)
    await group.until(lambda: len(links._warm) == len(members))
    return links


def test_a_joiner_follows_over_a_warm_link_of_which_the_group_knew_nothing(play, monkeypatch):  # noqa: F811
    async def story(group):
        (founder,), joiner = await group.found(1), group.add()
        links, neighbors = await opened(group, joiner, founder), [founder.address]
        assert not founder.service._links._open
        made = links.take(neighbors, joiner.credentials)
        assert made[founder.address].received_bytes > 256 << 10
        monkeypatch.setattr(dialing, "connect", None)
        joiner.service.take_over(dialing.approach(neighbors, joiner.credentials, made))
        joiner.follow(founder)
        await group.until(lambda: joiner.steps)

    play(story)


def test_a_link_that_is_closed_unwanted_or_revoked_is_not_taken(play, monkeypatch):  # noqa: F811
    async def story(group):
        members, joiner = await group.found(3), group.add()
        links = await opened(group, joiner, *members)
        closed, _, revoked = held = [links._links[each.address] for each in members]
        closed.abort()

        def check(name):
            if name == revoked.peer.name:
                raise CredentialsError("revoked")

        monkeypatch.setattr(joiner.credentials, "check", check)
        assert not links.take([members[0].address, members[2].address], joiner.credentials)
        assert all(each.closed for each in held)

    play(story)


@pytest.mark.parametrize("control", ["bbr", "cubic"])
def test_a_member_pads_it_without_bbr_and_closes_it_in_the_end(play, monkeypatch, control):  # noqa: F811
    monkeypatch.setattr(tcp, "congestion_control", lambda _: control)
    pads = []
    monkeypatch.setattr(Link, "pad", lambda link: pads.append(link))
    monkeypatch.setattr("swarmfill.group.io.links.WARM_S", 0.1)
    monkeypatch.setattr(early, "_PAD_S", 0.0)
    monkeypatch.setattr(tcp, "rtt_s", lambda _: 0.0)

    async def story(group):
        (founder,), joiner = await group.found(1), group.add()
        (link,) = (await opened(group, joiner, founder))._links.values()
        await group.until(lambda: link.closed)
        before = len(pads)
        await asyncio.sleep(0.05)
        assert (bool(pads), len(pads)) == (control != "bbr", before)

    play(story)
