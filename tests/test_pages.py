"""The manual's links lead somewhere, and its whole loops import what they use."""

import re
import subprocess
import sys

import pytest

from tests.pages import DOCS, example

ROOT = DOCS.parent


def prose(path):
    return re.sub(r"(?ms)^```.*?^```", "", path.read_text())


def anchors(path):
    headings = re.findall(r"(?m)^#+ (.*)", prose(path))
    return {re.sub(r"[^\w\- ]", "", each.lower()).replace(" ", "-") for each in headings}


def test_no_link_is_dead():
    links = [
        (page, page.parent / (name or page.name), anchor)
        for page in (*ROOT.glob("*.md"), *DOCS.glob("*.md"), *(ROOT / "journal").rglob("*.md"))
        for name, anchor in re.findall(r"\]\(([^)#:\s]*)(?:#([^)\s]+))?\)", prose(page))
    ]
    assert len(links) > 1000
    assert not [
        (page, target, anchor)
        for page, target, anchor in links
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]


@pytest.mark.parametrize("page", ["../README.md", "streaming.md"])
def test_a_whole_loop_imports_what_it_uses(page):
    """The tests that run these loops share a process in which everything has been imported."""
    imports = re.findall(r"(?m)^import .*", example(page))
    program = "\n".join([*imports, "torch.optim, swarmfill.torch.StreamingDiLoCo"])
    subprocess.run([sys.executable, "-c", program], check=True)
