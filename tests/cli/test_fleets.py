"""Real workers that start from one pool's secret, and what each kind of certificate may command."""

import re
import shutil

import numpy as np
import pytest

import swarmfill
from tests.cli.site import eventually


def issue(site, name, *options):
    result = site.run("cert", "issue", name, name, "--authority=oslo", *options)
    assert result.exit_code == 0, result.output
    return result.stdout


def test_instances_of_one_secret_train_and_are_revoked_one_by_one_or_together(site):
    site.issue("oslo/a")
    assert "the pool oslo/spot in" in issue(site, "spot", "--pool")
    site.start("a", stable="true")
    for each in "xyz":
        shutil.copytree(site.folder / "spot", site.folder / each)
    site.start("x", "y", via="a")
    x, y = (site.logged(each, r"(oslo/spot\+\w+) is a member")[1] for each in "xy")
    eventually(lambda: {*site.members("a")} == {"oslo/a", x, y})

    retired = site.run("revoke", x, "a", "--authority=oslo", "--yes")
    assert (
        retired.exit_code == 0
        and "If the secret may be stolen, revoke oslo/spot." in retired.stdout
    )
    assert site.jobs["x"].wait()
    site.logged("x", f"The instance {re.escape(x)} has been revoked")
    site.start("x", via="a")

    assert "retires" not in site.run("revoke", "spot", "a", "--authority=oslo", "--yes").stdout
    site.launch("z", neighbors=site.addresses["a"])
    for each in "xyz":
        assert site.jobs[each].wait()
        site.logged(each, r"The pool of oslo/spot\+\w+ has been revoked")


def test_each_kind_is_told_what_it_may_not_do_before_it_does_anything(site):
    site.issue("oslo/a")
    issue(site, "spot", "--pool")
    issue(site, "eye", "--role=observer")
    site.start("a")
    orders = [("handover", "a", "-y"), ("recover", "a", "-y")]
    orders += [("revoke", "oslo/a", "a", "--authority=oslo", "-y")]
    for folder, refused, cause in [
        ("spot", orders, "is an instance of a pool, and cannot order"),
        ("eye", [*orders, ("hold", "a"), ("wait", "a"), ("doctor", "a")], "is an observer"),
    ]:
        for words in refused:
            result = site.run(*words, f"--credentials={folder}")
            assert result.exit_code == 2 and cause in result.stderr, words
        for words in ("status", "a"), ("pull", f"{folder}.safetensors", "a"):
            assert site.run(*words, f"--credentials={folder}").exit_code == 0
    config = swarmfill.Config(
        credentials="eye", listen="127.0.0.1:0", neighbors=[site.addresses["a"]]
    )
    for enter in swarmfill.join, swarmfill.standby, swarmfill.found:
        with pytest.raises(swarmfill.CredentialsError, match="is an observer, and cannot train"):
            enter({"w": np.zeros(1)}, id, config)
    assert "the observer oslo/eye" in site.run("cert", "show", "eye").stdout
    assert site.members("a") == ["oslo/a"] and not site.status("a")["revoked"]


def test_a_pool_is_renewed_with_a_new_key_under_a_running_instance(site):
    site.issue("oslo/a")
    issue(site, "spot", "--pool", "--days=1")
    site.start("spot")
    first = site.status("spot")
    assert not site.run("cert", "issue", "oslo/spot", "new", "--authority=oslo", "--pool").exit_code
    shutil.copytree(site.folder / "new", site.folder / "spot", dirs_exist_ok=True)
    eventually(lambda: site.status("spot")["expires_at_s"] > first["expires_at_s"] + 86400)
    site.start("a", via="spot")
    assert {*site.members("a")} == {first["name"], "oslo/a"}
