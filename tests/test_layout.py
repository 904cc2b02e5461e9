"""A test file can be changed, moved or deleted without breaking any other."""

import re
from pathlib import Path

import pytest

# It searches the text, since programs for subprocesses and targets of patches are strings.
NAMES_A_TEST_FILE = re.compile(
    r"\btests(\.\w+)*\.test_\w+|from tests[\w.]* import (\([^)]*|.*)\btest_\w+"
)


@pytest.mark.parametrize(
    "text",
    [
        "from tests.worker.test_api import group",
        "from tests.worker import groups, test_api as api",
        "from tests.worker import (\n    groups,\n    test_api,\n)",
        'monkeypatch.setattr("tests.test_inbox.Inbox", None)',
    ],
)
def test_each_way_to_name_a_test_file_is_found(text):
    assert NAMES_A_TEST_FILE.search(text)


def test_no_file_imports_from_a_test_file():
    found = [
        f"{path}: {match[0]}"
        for path in Path(__file__).parent.rglob("*.py")
        if path != Path(__file__)
        for match in NAMES_A_TEST_FILE.finditer(path.read_text())
    ]
    assert not found, "Move what they share to a module that is named for its subject."
