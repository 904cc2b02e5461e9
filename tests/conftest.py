import pytest

from tests.cli.site import Site


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    site = Site(tmp_path)
    yield site
    site.kill(*site.jobs)
