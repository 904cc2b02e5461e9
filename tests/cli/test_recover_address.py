"""`recover` speaks to its origin, though it was given a name that leads to several workers."""

from types import SimpleNamespace

from swarmfill.cli.recover import _address_of
from swarmfill.group.node.status import GroupStatus, MemberStatus, Traffic


def test_the_origins_own_address_is_preferred_where_it_answered():
    members = (MemberStatus("e", "e:7400", "", 0, voter=True, lagging=False),)
    status = SimpleNamespace(name="e", group=GroupStatus("e", Traffic(), members=members))
    assert _address_of("e", {"workers:7400": status, "e:7400": status}) == "e:7400"
    assert _address_of("e", {"forwarded:7400": status}) == "forwarded:7400"
