import contextlib

import pytest


@pytest.fixture(scope="session")
def parent_with_tools():
    """The tools take seconds to import, and torchtitan must stay out of the other tests."""
    from tests.torch.connectors.tools import import_tools
    from tests.torch.nodes import parent_process

    with parent_process() as parent:
        parent.submit(import_tools).result()
        yield parent


@pytest.fixture
def lab(parent_with_tools, tmp_path, monkeypatch):
    from tests.torch.nodes import Lab

    monkeypatch.chdir(tmp_path)
    with contextlib.closing(Lab(parent_with_tools, tmp_path)) as lab:
        yield lab
