"""A notice should bring a rescue file while a handover's volume hangs, as it does if that fails."""

import contextlib
from unittest.mock import Mock

import pytest

import swarmfill
from swarmfill.descent import Descent
from swarmfill.group.events import Handover
from swarmfill.ops import notes
from swarmfill.worker.saving import handover


@pytest.mark.xfail(
    reason="notice-in-a-hanging-handover-save.md", strict=True, raises=AssertionError
)
def test_a_notice_is_heard_during_the_first_write_of_a_handovers_note(tmp_path, monkeypatch):
    @contextlib.contextmanager
    def waiting(_):
        events.append("listens")
        yield

    events = []
    monkeypatch.setattr(notes, "begin", lambda *_: events.append("may hang"))
    config = swarmfill.Config(credentials=tmp_path, handover_folder=tmp_path)
    standing = Mock(handover=Handover(("a",), 0, 0, ()), run=b"run", step=1, descent=Descent())
    handover.save(config, "a", Mock(save=lambda path: path), standing, bool, waiting, False)
    assert events[:2] == ["listens", "may hang"]
