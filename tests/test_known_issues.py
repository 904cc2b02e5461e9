"""No open bug is hidden: the index has every entry, and the manual lists each that is open."""

import re

from tests.pages import DOCS

ROOT = DOCS.parent
BUGS = ROOT / "journal/bugs"
ROWS = re.findall(
    r"(?m)^\| (\d) \| \[.*\]\((.*\.md)\) \| (\w+) \|$", (BUGS / "README.md").read_text()
)


def linked(text):
    return set(re.findall(r"journal/bugs/([\w-]+\.md)", text))


def test_the_index_has_each_entry_once():
    entries = [each.name for each in BUGS.glob("*.md") if each.name != "README.md"]
    assert sorted(name for _, name, _ in ROWS) == sorted(entries)


def test_the_known_issues_are_the_open_bugs_and_the_grave_ones_are_in_the_readme():
    ranks = {name: int(rank) for rank, name, status in ROWS if status in ("Open", "Limit")}
    readme = linked((ROOT / "README.md").read_text().split("\n## Known issues\n")[1])
    assert readme | linked((DOCS / "known-issues.md").read_text()) == set(ranks)
    assert {name for name, rank in ranks.items() if rank <= 2} <= readme


def test_the_guarantees_state_each_closed_entry():
    closed = {name for _, name, status in ROWS if status == "Closed"}
    assert closed and closed <= linked((DOCS / "guarantees.md").read_text())
