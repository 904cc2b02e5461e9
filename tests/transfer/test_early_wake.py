"""News may end a task's wait before the pull has had its first tick."""

from unittest import mock

from swarmfill.transfer.division import Shape
from swarmfill.transfer.fetch.join import Calls
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.transfer.fetch.roster import Terms


def test_an_intact_state_follows_nobody_before_anybody_has_been_dialled():
    pinned, shape = [], Shape(b"layout", [0, 1 << 16])
    terms = Terms("own", ("donor:1",), b"join", b"run", 8)
    calls = Calls(pinned=lambda *given: pinned.append(given))
    task = Rolling(terms, mock.Mock(), mock.Mock(), calls, 0.0).begin(reuse=True, intact=True)
    assert next(task) is not None, "it opens the state"
    assert [task.send(shape), next(task), next(task)] == [None, None, None] and not pinned
