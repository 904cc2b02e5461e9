"""The example and the paths in docs/internals.md."""

import re

from tests.pages import DOCS, example


def test_the_transfer_layers_example_runs():
    exec(example("internals.md"), names := {})
    assert (names["ours"]["weights"] + 1 == names["state"]["weights"]).all()


def test_every_path_exists():
    paths = re.findall(r"`(\w+/[\w/.]*)`", (DOCS / "internals.md").read_text())
    bases = DOCS.parent, DOCS.parent / "src/swarmfill"
    assert len(paths) > 50
    assert [path for path in paths if not any((base / path).exists() for base in bases)] == []
