"""The operator's commands against real workers."""

import functools
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill.checkpoint import file_format
from swarmfill.cli import main
from swarmfill.errors import SwarmfillError
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import Credentials
from swarmfill.state.tree import Tree
from swarmfill.transfer import Puller
from tests.cli.site import ROOT, eventually, scrape
from tests.ops.statuses import STREAMING_METRICS
from tests.pages import section
from tests.ports import free_port
from tests.transfer.conftest import unhurried as unhurried

MANUAL = (ROOT / "docs/operations.md").read_text()

FLIPS_A_BIT_WHEN_TOLD = """
import os, runpy, sys, threading, time, swarmfill

def join(state, *rest, join=swarmfill.join):
    def flip():  # A signal could go to another thread than the main one, and wait for it to wake.
        while not os.path.exists("flip"):
            time.sleep(0.05)
        state["ballast"].view("u4")[9] ^= 1
        print("Flipped.", file=sys.stderr, flush=True)

    threading.Thread(target=flip, daemon=True).start()
    return join(state, *rest)

swarmfill.join = join
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
"""


def blank_state():
    return {"weights": np.zeros(256, np.float32), "ballast": np.zeros(2_000_000, np.float32)}


def is_sound(path):
    swarmfill.restore(state := blank_state(), path)
    return bool((state["ballast"] == np.random.default_rng(0).random(2_000_000, np.float32)).all())


def stop_and_flip(site, killed, flipped):
    site.kill(*killed)
    eventually(lambda: {site.run("status", name).exit_code for name in site.jobs} == {3})
    (site.folder / flipped / "flip").touch()
    site.logged(flipped, "Flipped.")


def test_the_manuals_examples(site):
    def shell(script):
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        env = os.environ | {"PATH": path, "MEMBER": site.addresses.get("m", "")}
        return subprocess.check_output(["bash", "-ec", script], env=env, text=True)

    scripts = re.compile(r"```sh\n(.*?)```", re.S).findall
    *certify, watch, pool, observer, renew, revoke = scripts(MANUAL)
    [pull] = scripts(section("checkpoints.md", "Save"))
    assert "name     oslo/a1" in shell("".join(certify) + renew)
    assert re.search("the pool oslo/spot.*the observer oslo/", shell(pool + observer), re.S)
    Authority.load(Path("run")).issue(Path("m"), "m")
    site.start("m", region="[red]\x1b[2J")
    output = shell(watch + pull + revoke)
    for words in (
        "[red]?[2J (1)",
        "A join of 27.0 GB",
        "use OpenSSL",
        "Wrote step",
        "training_step",
        "Revoked oslo/.",
    ):
        assert words in output
    again = site.run("cert", "issue", "oslo/a2", "a2", "--authority", "run")
    assert (again.exit_code, "revoked for good" in again.stderr) == (2, True)

    site.kill("m")
    step = re.findall(r"Wrote step (\d+)", output)[-1]
    Path("checkpoint.safetensors").rename("m/checkpoint.safetensors")
    site.start("m")
    site.logged("m", f"a member at step {step},")
    assert site.status("m")["revoked"] == ["oslo/", "oslo/a1"]


def test_the_manuals_settings_load(tmp_path):
    (path := tmp_path / "worker.toml").write_text(re.search(r"```toml\n(.*?)```", MANUAL, re.S)[1])
    config = swarmfill.Config.load(path)
    assert config.advertise in config.neighbors


def test_a_revocation_reaches_members_open_links_and_later_joiners(site):
    site.issue("oslo/a", "oslo/b", "lima/c", "oslo/late", "lima/thief")
    site.start("a")
    site.start("b", "c", via="a")
    site.logged("c", r"lima/c expires in 9\.0 days")
    eventually(lambda: site.members("a", "voter") == [True] * 3)
    assert site.run("revoke", "oslo/b", "a", "--authority", "lima").exit_code == 2
    assert "will stop" in site.run("revoke", "oslo/", "a", "--authority=run", input="n").output

    @functools.cache  # The thief may pin again, at c, which has ended before a second `revoke`.
    def revoke():
        assert "shut out: lima/c" in site.run("revoke", "lima/", "c", "--authority=run").stdout

    state = blank_state()
    with (
        Puller(Credentials.load("thief"), [site.addresses["a"]], patience_s=1) as pinned,
        pytest.raises(SwarmfillError, match="lima/thief has been revoked"),
    ):
        pinned.pull(Tree(state), on_pinned=lambda *_: revoke())
    assert not state["ballast"].any()
    assert site.status("b")["revoked"] == ["lima/"]
    eventually(lambda: site.members("b") == ["oslo/a", "oslo/b"])
    assert site.jobs["c"].wait(60) == 2  # Which systemd does not restart.
    refused = site.run("pull", "stolen", "b", "--credentials", "thief")
    assert (refused.exit_code, "lima/thief has been revoked" in refused.stderr) == (2, True)

    site.start("late", via="b")
    eventually(Path("late/revoked.json").exists)
    assert Credentials.load("late").revocations.covers("lima/c")


def test_recovery_waits_for_a_stop_and_brings_the_survivors_along(site):
    site.issue(*"abcde")
    site.start("a")
    site.start(*"bcde", via="a")
    eventually(lambda: site.members("e", "voter") == [True] * 5)
    alive = site.run("recover", "e", "--yes")
    assert (alive.exit_code, "The run is alive" in alive.stderr) == (1, True)

    site.kill(*"abc")
    eventually(lambda: [site.run("status", name).exit_code for name in "de"] == [3, 3])
    old = site.status("e")["group"]
    assert site.run("recover", "e", input="n").exit_code == 1
    assert site.status("e")["group"]["run"] == old["run"]
    assert "Missing: " in site.run("recover", "a", "e", "--yes").stdout
    eventually(lambda: sorted(site.members("d")) == sorted(site.members("e")) == ["d", "e"])
    eventually(lambda: site.status("e")["group"]["step"] > old["step"] + 3)
    assert site.status("d")["group"]["run"] == site.status("e")["group"]["run"] != old["run"]


def test_a_run_is_recovered_from_a_revoked_majority_that_trains_on(site):
    site.issue("oslo/a", "lima/b", "lima/c")
    Authority.create(Path("other"))
    for name in "bc":  # They check revocations against the first, so they do not heed their own.
        both = b"".join(Path(each, "run.pem").read_bytes() for each in ("other", "run"))
        Path(name, "run.pem").write_bytes(both)
    site.start("a")
    site.start("b", "c", via="a")
    eventually(lambda: site.members("a", "voter") == [True] * 3)
    assert site.run("revoke", "lima/", "a", "--authority=run", "--yes").exit_code == 0
    eventually(lambda: site.run("status", "a").exit_code == 3)
    assert "starts from oslo/a" in site.run("recover", "a", "b", "--yes").stdout
    assert site.members("a") == ["oslo/a"]
    assert site.jobs["b"].poll() is site.jobs["c"].poll() is None


def test_a_members_log_names_each_worker_that_comes_or_goes(site):
    site.issue(*"abcde")
    site.start("a")
    for name in "bcde":
        site.start(name, via="a")
        site.logged("a", f"{name} joined at step")
    site.logged("b", "This worker joined at step")
    site.jobs["e"].terminate()
    site.logged("a", "e left after step")
    site.kill("d")
    site.logged("a", "d died or was cut off")


def test_a_standby_shows_and_the_metrics_are_the_manuals(site):
    def served(port):
        return dict(re.findall(r"^swarmfill_(\w+)(?:\{.*\})? (\S+)$", scrape(port), re.M))

    site.issue("a", "b", "spare")
    site.start("a", metrics=str(port := free_port()))
    site.launch("spare", "--standby", neighbors=site.addresses["a"])
    eventually(
        lambda: [site.status("a")[key] for key in ("joining", "standbys")] == [[], ["spare"]]
    )
    eventually(lambda: re.search(r"standing by +spare", site.run("status", "a").stdout))
    metrics = eventually(lambda: "training_step" in (found := served(port)) and found)
    assert metrics["members"] == "1.0"
    table = section("operations.md", "Watch a run").split("`swarmfill_`")[1]
    # tests/deploy scrapes a trainer, and the simulator has links that are slow enough to time.
    unknown = {"loss", "link_up_bytes_per_second", "link_down_bytes_per_second"}
    unknown |= {*STREAMING_METRICS}
    later = {"join_phase_seconds", "join_donor_bytes", "checkpoint_timestamp_seconds"}
    later.add("join_seconds")  # A founder has had no join.
    listed = set(re.findall(r"`(\w+)`", table))
    assert listed >= unknown | later and {*metrics} == listed - unknown - later

    site.start("b", via="a", metrics=str(port := free_port()))
    eventually(lambda: site.run("pull", "file", "b").exit_code == 0 and later <= {*served(port)})
    eventually(lambda: {*served(port)} == listed - unknown)


@pytest.mark.parametrize("name", ["checkpoint", "worker"])
def test_the_shipped_units_may_write_to_a_linked_volume(name):
    """By systemd.exec(5), `strict` makes every mount read-only, and `full` only the system's."""
    unit = (ROOT / f"deploy/swarmfill-{name}.service").read_text()
    assert re.findall(r"^ProtectSystem=(.*)", unit, re.M) == ["full"]


def test_the_shipped_unit_keeps_rescue_files_across_a_restart():
    """By systemd.exec(5), a private /tmp and /var/tmp are removed when the service stops."""
    unit = (ROOT / "deploy/swarmfill-worker.service").read_text()
    [state] = re.findall(r"^StateDirectory=(.*)", unit, re.M)
    assert re.findall(r"^Environment=TMPDIR=(.*)", unit, re.M) == [f"/var/lib/{state}"]


def test_the_shipped_timer_needs_no_operator_across_a_recovery_and_a_restore(site):
    unit = (ROOT / "deploy/swarmfill-checkpoint.service").read_text()
    words = re.search(r"^ExecStart=\S+ (.*)", unit, re.M)[1].split()
    fine = [0, *map(int, re.findall(r"^SuccessExitStatus=(\d+)", unit, re.M))]
    file = Path("checkpoint.safetensors")

    def tick(local):
        """On the machine of `local`, whose settings list only the founder."""
        own = [site.addresses[local] if word == "localhost:7400" else word for word in words]
        env = {"SWARMFILL_NEIGHBORS": site.addresses["a"]}
        result = CliRunner().invoke(main, [*own, "--json"], env=env, catch_exceptions=False)
        assert result.exit_code in fine, result.stderr
        return json.loads(result.stdout)

    def step_in(path):
        return file_format.check(file_format.Stored(path).map()).step

    site.issue(*"abcd")
    site.start("a")
    site.start("b", "c", via="a")
    eventually(lambda: site.members("c", "voter") == [True] * 3)
    tick("a")
    shutil.copy(file, "d")
    eventually(lambda: site.status("c")["group"]["step"] > step_in(file) + 60)
    first = tick("c")

    site.kill("a", "b")
    eventually(lambda: site.run("status", "c").exit_code == 3)
    eventually(lambda: site.run("recover", "c", "--yes").exit_code == 0)
    eventually(lambda: site.status("c")["group"]["step"] > first["step"] + 3)
    recovered = tick("c")
    assert recovered["run"] != first["run"]
    assert (step_in(file), step_in(recovered["kept"])) == (recovered["step"], first["step"])

    site.kill("c")
    site.start("d")  # From the early copy.
    early = tick("d")  # A run that a person has restored takes the file at once.
    assert (step_in(file), step_in(early["kept"])) == (early["step"], recovered["step"])
    eventually(lambda: site.status("d")["group"]["step"] > recovered["step"] + 1)
    restored = tick("d")
    earlier = set(Path().glob("checkpoint*-earlier.*"))
    assert len(earlier) == 2  # The first tick's, and the restored run's while it was behind.
    steps = sorted(map(step_in, set(Path().glob("checkpoint*")) - earlier))
    assert steps == [first["step"], recovered["step"], restored["step"]]
    assert step_in(file) == restored["step"]


@pytest.mark.usefixtures("unhurried")
def test_a_standby_that_outlives_every_member_is_saved_and_recovered_from(site, monkeypatch):
    monkeypatch.setattr("swarmfill.transfer.fetch.steps.MARGIN_S", 1.0)  # For the third witness.
    site.issue(*"abc", "spare")
    site.start("a")
    site.start("b", "c", via="a")
    eventually(lambda: site.members("a", "voter") == [True] * 3)
    site.stand_by("spare", via="a", metrics=str(port := free_port()))
    eventually(lambda: "\nswarmfill_stalled 0.0\n" in scrape(port))
    assert re.search(r"[34] workers vouched", site.run("pull", "file", "a").stdout)
    confirmed = Path("file").read_bytes()
    step = site.status("a")["group"]["step"]
    eventually(lambda: site.status("spare")["trainer"]["step"] > step)

    site.kill(*"abc")
    eventually(lambda: 'swarmfill_stalled{cause="majority"} 1.0' in scrape(port))
    saved = site.run("pull", "file", "a", "spare")
    assert (saved.exit_code, "Only 1 worker vouched for it, spare" in saved.stdout) == (0, True)
    assert Path(re.search(r"kept as (.*)\.", saved.stdout)[1]).read_bytes() == confirmed
    state = blank_state()
    step = swarmfill.restore(state, "file")
    assert step == site.status("spare")["trainer"]["step"]
    assert "starts from spare" in site.run("recover", "spare", "--yes").stdout
    eventually(lambda: site.status("spare")["group"]["step"] > step + 3)


def test_recovery_does_not_start_from_a_survivor_with_a_flipped_bit(site):
    site.python += ["-c", FLIPS_A_BIT_WHEN_TOLD]
    site.issue(*"abcde", "spare")
    site.start("a")
    site.start(*"bcde", via="a")
    eventually(lambda: site.members("e", "voter") == [True] * 5)
    site.stand_by("spare", via="e")
    stop_and_flip(site, "abc", "d")

    output = site.run("recover", "d", "--yes").stdout  # The standby is found without being listed.
    assert "to be replaced: d" in output
    assert "starts from e" in output
    eventually(lambda: sorted(site.members("e")) == ["d", "e"])
    assert site.run("pull", "file", "d", "e").exit_code == 0
    assert is_sound("file")


def test_a_pull_saves_two_standbys_that_agree_and_not_one_member_with_a_flipped_bit(site):
    site.python += ["-c", FLIPS_A_BIT_WHEN_TOLD]
    site.issue(*"abc", "s1", "s2")
    site.start("a")
    site.start("b", "c", via="a")
    eventually(lambda: site.members("c", "voter") == [True] * 3)
    site.stand_by("s1", via="c"), site.stand_by("s2", via="c")
    stop_and_flip(site, "ab", "c")
    for addresses in (["c"], ["s1"], ["c", "s1", "s2"]):
        saved = json.loads(site.run("pull", "file", *addresses, "--json").stdout)
        assert (sorted(saved["witnesses"]), is_sound("file")) == (["s1", "s2"], True)


def test_survivors_that_are_tied_are_both_saved_and_neither_is_recovered_from(site):
    site.python += ["-c", FLIPS_A_BIT_WHEN_TOLD]
    site.issue(*"abcde")
    site.start("a")
    site.start(*"bcde", via="a")
    eventually(lambda: site.members("e", "voter") == [True] * 5)
    assert site.run("pull", "file", "d").exit_code == 0
    assert "is training" in site.run("pull", "file", "d", "--from=d").stderr
    before, step = Path("file").read_bytes(), site.status("d")["group"]["step"]
    eventually(lambda: site.status("d")["group"]["step"] > step + 3)
    stop_and_flip(site, "abc", "d")

    tied = site.run("recover", "d", "--yes")
    assert (tied.exit_code, "--from NAME" in tied.stderr) == (1, True)
    assert (site.run("pull", "file", "d").exit_code, Path("file").read_bytes()) == (4, before)
    assert sorted(map(is_sound, Path().glob("file.*"))) == [False, True]
    for name in "de":
        chosen = site.run("pull", name + ".saved", "d", f"--from={name}")
        assert chosen.exit_code == 0, chosen.stderr
        assert is_sound(name + ".saved") == (name == "e")
