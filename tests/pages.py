"""Reads the manual, so that tests can run its examples as they are written."""

import re
from pathlib import Path

DOCS = Path(__file__).parents[1] / "docs"


def section(page, heading):
    return (DOCS / page).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]


def example(page, heading=None):
    """The first Python program under that heading, or in the page."""
    text = section(page, heading) if heading else (DOCS / page).read_text()
    return re.search(r"```python\n(.*?)```", text, re.DOTALL)[1]
