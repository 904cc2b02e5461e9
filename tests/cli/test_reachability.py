"""What `status` says of members that cannot be dialled."""

import json

import pytest

from tests.cli.site import Site, eventually
from tests.ports import free_address


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    site = Site(tmp_path)
    yield site
    site.kill(*site.jobs)


def test_status_names_the_undialable_and_the_single_point_of_failure(site):
    site.issue("a", "b", "c")
    site.start("a")
    # Nobody is at b's address, and c's leads to another worker.
    site.start("b", via="a", listen=free_address(), advertise=free_address())
    site.start("c", via="a", listen=free_address(), advertise=site.addresses["a"] + "#c")
    eventually(lambda: sum(site.members("a", "hidden")) == 2)
    eventually(lambda: None not in site.members("a", "rank"))
    site.logged("b", "Some members cannot dial b at")
    said = " ".join(site.run("status", "a").stdout.split())
    assert "a is a single point of failure: it is the only member that all the others" in said
    assert "not dialable b, c" in said or "not dialable c, b" in said


def test_a_worker_that_follows_no_run_does_not_show_health(site):
    site.issue("a")
    site.launch("a", neighbors=free_address(), listen=(address := free_address()))
    answer = eventually(lambda: (r := site.run("status", address, "--json")).exit_code != 1 and r)
    assert (answer.exit_code, json.loads(answer.stdout)["group"]["run"]) == (3, "")
