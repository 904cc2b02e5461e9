"""A damaged state that nobody is left to repair may be the run's last."""

import pytest

import swarmfill
from swarmfill.worker.driving.fetching import Fetching
from tests.worker.flipping import run as run
from tests.worker.rescue_files import rescue_files


@pytest.mark.timeout(120)
def test_it_is_in_a_rescue_file_until_a_donor_answers(run, tmp_path, monkeypatch):
    def refuse(*_):
        raise swarmfill.JoinRefused("nobody answers")

    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr("tempfile.tempdir", None)
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.join)
    run.wait(lambda: len(run.commits["b"]) > 10)
    with monkeypatch.context() as patch:
        patch.setattr(Fetching, "_pull", refuse)
        run.flips.add("b")
        run.wait(lambda: rescue_files(tmp_path))
    run.wait(lambda: any(each.reloaded for each in run.commits["b"]))
    assert not rescue_files(tmp_path)
