"""A founder that is preempted after a handover. The test asserts what should happen."""

import shutil

import numpy as np
import pytest

import swarmfill
from swarmfill.start import notes
from swarmfill.worker.life import Life
from tests.cli.handovers import PROGRAM
from tests.cli.site import eventually
from tests.ports import free_address


@pytest.mark.xfail(reason="journal/bugs/preempted-founder-keeps-the-votes.md", strict=False)
def test_a_founder_that_leaves_before_it_has_admitted_anybody_returns_the_votes(site, monkeypatch):
    def found(life, terms):
        raise SystemExit  # As a handler of SIGTERM does.
        yield

    site.issue("p")
    site.run("cert", "issue", "spot", "spot", "--pool", "--authority=run")
    shutil.copytree(site.folder / "spot", site.folder / "a")
    (site.folder / "a/found").touch(), (site.folder / "p/spare").touch()
    site.program = ["-c", PROGRAM.replace("size=3", "size=1")]
    site.addresses = at = {name: free_address() for name in "apx"}
    holder = {"neighbors": at["a"], "listen": at["p"], "stable": "true", "handover_folder": "kept"}
    site.launch("a", neighbors=at["a"], listen=at["a"]), site.launch("p", **holder)
    eventually(lambda: site.run("status", "a").exit_code == 0 and "p" in site.members("a"))
    eventually(lambda: not any(site.members("a", "lagging")))
    assert not site.run("handover", "a", "--yes", "--wait=0").exit_code
    site.jobs["a"].wait(), site.jobs["p"].wait()
    site.launch("p", **holder)
    monkeypatch.setattr(Life, "found", found)
    state = {"steps": np.zeros(1), "weights": np.zeros(1 << 20)}
    config = swarmfill.Config(credentials="spot", listen=at["x"], neighbors=[at["p"]])
    with pytest.raises(SystemExit):
        swarmfill.join(state, id, config)
    assert not notes.read(next((site.folder / "p/kept").iterdir())).voted_for
