import os

import pytest

from tests.faults.playing import Played, load

WIDE_MARGIN = """
from swarmfill.transfer.fetch import steps

steps.MARGIN_S = 1.0
"""


@pytest.fixture
def played(tmp_path):
    """Takes a scenario or its name. The histories and logs stay in the test's folder."""
    return lambda given: Played(load(given) if isinstance(given, str) else given, tmp_path)


@pytest.fixture
def customize(tmp_path, monkeypatch):
    """Takes code that each of the lab's processes is to run first."""
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)

    def write(code):
        compile(code, "sitecustomize.py", "exec")  # Python would print the error and go on.
        (tmp_path / "sitecustomize.py").write_text(code)

    return write


@pytest.fixture
def wide_margin(customize):
    """As in the other tests, but for the lab's processes."""
    customize(WIDE_MARGIN)
