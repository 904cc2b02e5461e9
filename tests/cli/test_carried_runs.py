"""Real workers whose stable standbys carry the run while every trainer is replaced."""

import asyncio
import importlib
import re
import shutil
import signal
import subprocess
import sys

import click
import msgspec
import numpy as np
import pytest

import swarmfill
from swarmfill.group.events import Handover, Stage
from swarmfill.net.credentials import Credentials
from swarmfill.ops import wire
from swarmfill.start import notes
from swarmfill.transfer.wire import AWAITS_FOUNDER, HANDED_OVER
from swarmfill.worker.driving.fetching import Fetching
from tests.cli.handovers import PROGRAM, entered
from tests.cli.site import eventually
from tests.ports import free_address

command = importlib.import_module("swarmfill.cli.handover")

HOLDERS, OLD, NEW = ("p", "q", "r"), ("a", "b", "c"), ("x", "y", "z")
SAVES_SLOWLY = """
import os, time
from swarmfill.worker.saving import handover

def save(*arguments, save=handover.save):
    while not os.path.exists("../saved"):
        time.sleep(0.05)
    return save(*arguments)

handover.save = save
"""
PULLS_SLOWLY = """
import logging, os, time
from swarmfill.worker.driving.fetching import Fetching

def pinned(*arguments, pinned=Fetching._pinned):
    pinned(*arguments)
    while os.path.exists("slow"):
        logging.info("is pulling")
        time.sleep(0.2)

Fetching._pinned = pinned
"""
EDITS = """
        if os.path.exists("edit"):
            with worker.editing():
                state["weights"][0] = -1e9
                logging.info("is editing")
                while os.path.exists("edit"):
                    time.sleep(0.02)
"""


@pytest.fixture
def fleet(site):
    site.issue(*HOLDERS)
    assert not site.run("cert", "issue", "spot", "spot", "--pool", "--authority=run").exit_code
    for name in (*OLD, *NEW):
        shutil.copytree(site.folder / "spot", site.folder / name)
    for name in HOLDERS:
        (site.folder / name / "spare").touch()
    (site.folder / "a/found").touch()
    site.program = ["-c", PROGRAM.replace("1 << 20", "3 << 20")]  # Several pieces on several links.
    site.addresses = {name: free_address() for name in (*HOLDERS, *OLD, *NEW)}
    return site


def start(site, *names, via):
    for name in names:
        own = {"stable": "true", "handover_folder": "kept"} if name in HOLDERS else {}
        site.launch(name, neighbors=site.addresses[via], listen=site.addresses[name], **own)


def start_handover(site, *options):
    words = "handover", site.addresses["a"], "--yes", "--wait=0", "--credentials=operator"
    command = [sys.executable, "-m", "swarmfill", *words, *options]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def start_carried(site):
    start(site, *OLD, "p", via="a")
    eventually(lambda: site.run("status", "a").exit_code == 0 and "p" in site.members("a"))
    site.logged("a", "trains with 3")


def test_fresh_instances_go_on_from_the_last_step_in_one_run(fleet):
    start(fleet, *OLD, via="a")
    fleet.logged("a", "trains with 3")
    refused = fleet.run("handover", "a", "--yes")
    assert refused.exit_code == 1 and "That needs a stable holder or standby" in refused.stderr
    start(fleet, *HOLDERS, via="a")
    eventually(
        lambda: {*HOLDERS} <= {*fleet.members("a")} and not any(fleet.members("a", "lagging"))
    )
    result = fleet.run("handover", "a", "--yes")
    step = int(re.search(r"(?s)ended at step (\d+).*even with empty disks", result.stdout)[1])
    assert result.stdout.count("Draining") == 1
    for name in (*OLD, *HOLDERS):
        assert fleet.jobs[name].wait() == 1

    copy = next((fleet.folder / "p/kept").rglob("*.safetensors"))
    copy.write_bytes(copy.read_bytes()[:-1] + b"?")
    start(fleet, "p", via="p")
    eventually(lambda: "refused: " in fleet.run("status", "p").stderr)
    start(fleet, *NEW, via="p")
    for name in NEW:
        log = fleet.logged(name, r"it needs 1 more of the holders [qr], [qr]\. Start them").string
        assert AWAITS_FOUNDER not in log  # No pull has had to fail first.
    start(fleet, "q", via="p")
    for name in NEW:
        fleet.logged(name, "trains with 3")
    founders = [name for name in NEW if entered(fleet, name)[2] == "founder"]
    assert len(founders) == 1 and entered(fleet, founders[0])[1] == step
    start(fleet, "r", via="p")
    eventually(lambda: {*HOLDERS} <= {*fleet.members("x")})
    assert len({fleet.status(name)["group"]["run"] for name in (*NEW, *HOLDERS)}) == 1


def test_a_command_that_is_stopped_before_it_has_asked_promises_no_handover(fleet, monkeypatch):
    async def interrupt(_):
        raise click.Abort

    start_carried(fleet)
    monkeypatch.setattr(command.Keeping, "until_asked", interrupt)
    result = fleet.run("handover", "a", "--yes")
    assert "Aborted" in result.stderr and "goes on" not in result.stdout


def test_a_run_does_not_end_before_a_holder_has_its_last_edit(fleet):
    fleet.program = ["-c", PROGRAM.replace("size=3", "size=1") + EDITS]
    start(fleet, "a", "p", via="a")
    eventually(lambda: fleet.run("status", "a").exit_code == 0 and "p" in fleet.members("a"))
    eventually(lambda: not any(fleet.members("a", "lagging")))
    (edit := fleet.folder / "a/edit").touch()
    fleet.logged("a", "is editing")
    operator = start_handover(fleet, "--drain=0")
    eventually(lambda: fleet.status("a")["group"]["handover"] == Stage.DRAINED)
    edit.unlink()
    assert "Saved by p." in operator.communicate()[0]
    state = {"steps": np.zeros(1), "weights": np.zeros(1 << 20)}
    swarmfill.restore(state, next((fleet.folder / "p/kept").rglob("*.safetensors")))
    assert state["weights"][0] < 0


@pytest.mark.parametrize("has_ordered", [False, True])
def test_a_joiner_whose_run_ends_under_its_pull_founds_the_next(fleet, monkeypatch, has_ordered):
    start(fleet, *OLD, "p", via="a")
    eventually(lambda: fleet.run("status", "a").exit_code == 0 and "p" in fleet.members("a"))
    fleet.logged("a", "trains with 3")
    state, ended = {"steps": np.zeros(1), "weights": np.zeros(3 << 20)}, []

    def hand_over(_):
        if not ended:
            ended.append(fleet.run("handover", "a", "--yes", "--wait=0").stdout)
            assert [fleet.jobs[name].wait() for name in (*OLD, "p")] == [1] * 4
            start(fleet, "p", via="a")
            eventually(lambda: "waits" in fleet.run("pull", "file", "p").stderr)

    if not has_ordered:
        pinned = Fetching._pinned
        monkeypatch.setattr(Fetching, "_pinned", lambda *given: hand_over(None) or pinned(*given))
    own = {"listen": fleet.addresses["x"], "neighbors": [fleet.addresses["p"]]}
    config = swarmfill.Config(credentials="spot", **own)
    try:
        worker = swarmfill.join(state, id, config, on_progress=hand_over)
    except swarmfill.HandedOver:  # All bytes were under way already, so it heard of the end.
        assert has_ordered
        worker = swarmfill.join(state, id, config)
    with worker:
        assert f"ended at step {worker.step}." in ended[0] and state["steps"] == worker.step


def test_a_trainer_that_starts_while_the_old_ones_save_waits_for_the_next_run(fleet):
    fleet.program[1] = SAVES_SLOWLY + fleet.program[1]
    start(fleet, *OLD, "p", via="a")
    eventually(lambda: fleet.run("status", "a").exit_code == 0 and "p" in fleet.members("a"))
    fleet.logged("a", "trains with 3")
    operator = start_handover(fleet)
    eventually(lambda: fleet.status("p")["group"]["handover"] == Stage.ENDED)
    start(fleet, "x", via="p")
    fleet.logged("x", f"for a founder: .*{HANDED_OVER}")
    assert operator.poll() is None
    (fleet.folder / "saved").touch()
    ended = operator.communicate()[0]
    assert [fleet.jobs[name].wait() for name in (*OLD, "p")] == [1] * 4
    start(fleet, "p", via="a")
    _, step, moved = entered(fleet, "x")
    assert f"ended at step {step}." in ended and moved == "founder"


def test_the_command_fails_and_names_the_only_copy_if_the_holder_dies_before_it_has_saved(fleet):
    fleet.program[1] = SAVES_SLOWLY + fleet.program[1]
    start_carried(fleet)
    operator = start_handover(fleet)
    eventually(lambda: fleet.status("a")["group"]["handover"] == Stage.ENDED)
    fleet.kill("p")
    (fleet.folder / "saved").touch()
    said = operator.communicate()[0]
    assert operator.returncode == 1 and "delete no machine" in said
    assert re.search(r"Keep the rescue file that the log of spot\+", said)


@pytest.mark.parametrize("cause", ["the holder dies", "an operator cancels"])
def test_a_handover_that_is_cancelled_in_its_drain_can_be_given_again(fleet, cause):
    for name in OLD:
        (fleet.folder / name / "drains").touch()
    start_carried(fleet)
    run, operator = fleet.status("a")["group"]["run"], start_handover(fleet)
    fleet.logged("p", "has asked for a handover")
    assert "take no further batch" in fleet.run("status", "a").stdout
    if cause == "the holder dies":
        fleet.kill("p")
        start(fleet, "p", via="a")
    else:
        assert not fleet.run("recover", "a", "--cancel-handover").exit_code
    assert "was cancelled" in operator.communicate()[0] and operator.returncode == 1
    eventually(lambda: "p" in fleet.members("a") and not any(fleet.members("a", "lagging")))
    again = fleet.run("handover", "a", "--yes", "--drain=0")
    assert f"Run {run[:16]} has ended" in again.stdout and "Saved by p." in again.stdout


def test_a_founder_that_fails_before_or_after_its_run_has_begun_harms_nobody(fleet):
    def refuse(_):
        if has_restored():
            raise swarmfill.ConfigError("This machine has too little memory.")

    def has_restored():
        return state["steps"] == step

    start_carried(fleet)
    step = int(re.search(r"at step (\d+)", start_handover(fleet).communicate()[0])[1])
    assert [fleet.jobs[name].wait() for name in (*OLD, "p")] == [1] * 4
    start(fleet, "p", via="a")
    state = {"steps": np.zeros(1), "weights": np.zeros(3 << 20)}
    own = {"listen": fleet.addresses["x"], "neighbors": [fleet.addresses["p"]]}
    config = swarmfill.Config(credentials="spot", **own)
    with pytest.raises(swarmfill.ConfigError, match="too little memory"):
        swarmfill.join(state, id, config, on_start=refuse)
    state = {"steps": np.zeros(1), "weights": np.zeros(3 << 20)}
    with swarmfill.join(state, id, config) as founder:  # It leaves before its first batch.
        assert founder.report is None and "p" in fleet.members("x")
    start(fleet, "y", via="p")
    assert entered(fleet, "y")[1] == step


@pytest.mark.parametrize("end", [signal.SIGINT, signal.SIGKILL])
def test_a_founder_that_goes_while_the_holder_pulls_returns_the_votes(fleet, end):
    fleet.program[1] = PULLS_SLOWLY + fleet.program[1]
    start_carried(fleet)
    step = int(re.search(r"at step (\d+)", start_handover(fleet).communicate()[0])[1])
    assert [fleet.jobs[name].wait() for name in (*OLD, "p")] == [1] * 4
    (slow := fleet.folder / "p/slow").touch()
    start(fleet, "p", "x", via="p")
    fleet.logged("p", "is pulling")
    (folder,) = (fleet.folder / "p/kept").iterdir()
    assert notes.read(folder).voted_for
    eventually(lambda: fleet.status("p")["group"]["step"] == step)
    fleet.jobs["x"].send_signal(end)  # Its sidecar outlives it.
    eventually(lambda: notes.read(folder).is_open and not notes.read(folder).voted_for)
    slow.unlink()
    start(fleet, "y", via="p")
    assert entered(fleet, "y")[1:] == (step, "founder")


def test_the_command_names_a_trainer_that_is_missing_at_the_end(fleet):
    for name in OLD:
        (fleet.folder / name / "drains").touch()
    start_carried(fleet)
    operator, before = start_handover(fleet, "--drain=600"), {*fleet.members("a")}
    fleet.logged("p", "has asked for a handover")
    fleet.jobs["c"].kill()
    (gone,) = eventually(lambda: before - {*fleet.members("a")})
    drained = Handover((), 0, 0, stage=Stage.DRAINED)  # As when the time is up.
    request = wire.HandOver(fleet.status("a")["group"]["run"], drained)
    asyncio.run(wire.ask(fleet.addresses["a"], Credentials.load("operator"), request, wire.Ended))
    assert f"Missing at the end: {gone}. Their unsent work is lost." in operator.communicate()[0]


def test_the_command_says_when_the_drain_has_run_out(fleet):
    for name in OLD:
        (fleet.folder / name / "drains").touch()
    start_carried(fleet)
    assert "The drain took all of --drain." in start_handover(fleet, "--drain=1").communicate()[0]


def test_instances_that_cannot_be_reached_need_holders_like_any_others(fleet, monkeypatch):
    async def without_instances(*arguments, survey=command.survey):
        return {at: each for at, each in (await survey(*arguments)).items() if each.name == "p"}

    (fleet.folder / "p/spare").unlink()
    (fleet.folder / "a/found").rename(fleet.folder / "p/found")
    start(fleet, "p", "a", "b", via="p")
    fleet.logged("p", "trains with 3")
    monkeypatch.setattr(command, "survey", without_instances)
    refused = fleet.run("handover", "p", "--yes")
    assert refused.exit_code == 1 and "is an instance of a pool" in refused.stderr


def test_holders_of_0_6_0_are_not_asked_to_end_a_run_that_has_no_trainer(fleet, monkeypatch):
    async def as_0_6_0(*arguments, survey=command.survey):
        found = await survey(*arguments)
        return {at: msgspec.structs.replace(each, cancelled=None) for at, each in found.items()}

    start_carried(fleet)
    for name in OLD:
        fleet.jobs[name].terminate()
    eventually(lambda: [*fleet.members("p")] == ["p"])
    monkeypatch.setattr(command, "survey", as_0_6_0)
    said = fleet.run("handover", "p", "--yes")
    assert said.exit_code and "Start a trainer" in said.output
    assert "handover" not in (fleet.folder / "p/log").read_text()
