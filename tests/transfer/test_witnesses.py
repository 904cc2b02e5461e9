"""Which proven members count as witnesses of a pull in parts."""

from types import SimpleNamespace

import pytest

from swarmfill.transfer import wire
from swarmfill.transfer.fetch.join import Calls
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.transfer.fetch.roster import Terms


@pytest.mark.parametrize(
    ("donors", "counted"),
    [({}, 2), ({"b": "a"}, 1), ({"b": "gone"}, 2), ({"a": "gone", "b": "gone"}, 1)],
)
def test_a_copy_that_has_yet_to_be_compared_only_repeats_its_donor(donors, counted):
    pull = Rolling(Terms("own", (), b"join"), None, None, Calls(), 0.0)
    credits = {
        name: wire.Credit(True, 2, compared=name not in donors, donor=donors.get(name, "a"))
        for name in "ab"
    }
    pull.roster = SimpleNamespace(credits=credits)
    assert len(pull._independent(["b", "a"])) == counted
