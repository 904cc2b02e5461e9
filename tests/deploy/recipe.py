"""The shipped job, at a size that tests can afford."""

import re

import pytest

from tests.cli.site import ROOT, eventually

SMALL = ["--width=16", "--layers=1", "--inner-steps=8", "--batch-size=4"]
TEXT = ROOT / "LICENSE"


@pytest.fixture
def shipped(site, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    site.program = [ROOT / "deploy/train.py", f"--text={TEXT}", *SMALL]
    return site


def starts(path, count):
    """Waits for so many in a log. Gives each one's step, and whether it joined or founded."""
    pattern = r"a member at step (\d+), on \S+ \((\w+)\)"
    found = eventually(
        lambda: path.exists() and len(x := re.findall(pattern, path.read_text())) >= count and x
    )
    return [(int(step), how) for step, how in found]
