"""The memory that a trainer shares with its sidecar."""

from tests.transfer.rig import blank, make_state, same


def test_a_python_without_memfd_create_can_be_a_donor(rig, monkeypatch):
    monkeypatch.delattr("os.memfd_create", raising=False)
    rig.pull(ours := blank(state := make_state(5)), rig.start(state))
    assert same(ours, state)
