"""Real workers on a group of which only some hosts are tuned."""

import json
import subprocess
import sys

import pytest

from swarmfill.bulk.streams import stream_count
from swarmfill.net import tuning
from swarmfill.net.authority import throwaway_run
from tests.cli.site import ROOT
from tests.lab.scenarios import SCENARIO, rig

COMMAND = [sys.executable, "-m", "swarmfill"]


def test_a_mixed_group_keeps_the_promises_and_the_report_names_its_tuned_hosts(tmp_path):
    rig("packet").close()
    given, written = tmp_path / "scenario.json", tmp_path / "report.json"
    given.write_text(json.dumps(SCENARIO | {"update_bytes": 300_000}))
    argv = [*COMMAND, "lab", "run", given, "--hosts", "w0,late", "--json", written]
    assert "packet shaping, 2 tuned" in subprocess.check_output(argv, text=True)
    report = json.loads(written.read_text())
    assert report["tuned_hosts"] == ["w0", "late"]
    assert report["joins"][0]["outcome"] == "committed"


def test_doctor_says_which_end_is_tuned(tmp_path):
    keys = throwaway_run(tmp_path, ["a", "b"])
    (keys["a"] / "found").write_text("new")
    with rig("packet", hosts=2, tuned="h0") as net:
        net.set_link("h0", "h1", rtt_ms=30)
        job = [sys.executable, ROOT / "tests/cli/job.py", "--state-bytes=1000000"]
        settings = {"SWARMFILL_CREDENTIALS": ".", "SWARMFILL_LISTEN": net.listen_address("h0")}
        worker = net.popen("h0", job, cwd=keys["a"], env=settings, stderr=subprocess.PIPE)
        assert any(b"a member at step" in line for line in worker.stderr)
        doctor = [*COMMAND, "doctor", net.address("h0"), "--credentials", keys["b"], "--json"]
        said = json.loads(net.popen("h1", doctor, stdout=subprocess.PIPE).communicate()[0])
        shown = net.popen("h1", doctor[:-1], stdout=subprocess.PIPE, text=True).communicate()[0]
    assert (said["neighbors"][0]["host"]["tuned"], said["host"]["tuned"]) == (True, False)
    assert "This machine is not tuned." in shown
    assert "with the worker's port, on this machine." in shown


def test_a_joiner_learns_that_a_far_donor_is_tuned_and_opens_few_streams(tmp_path):
    rig("packet").close()
    if not tuning.opens_wide():
        pytest.skip("this kernel keeps the first receive window small")
    given, written = tmp_path / "scenario.json", tmp_path / "report.json"
    far = [{"a": "r", "b": "r", "gbps": 0.2, "rtt_ms": 60}]
    changes = {"state_bytes": 32_000_000, "regions": far, "step_ms": 400, "duration_ms": 9000}
    given.write_text(json.dumps(SCENARIO | changes | {"events": SCENARIO["events"][1:]}))
    subprocess.run([*COMMAND, "lab", "run", given, "--hosts", "tuned", "--json", written])
    donors = json.loads(written.read_text())["joins"][0]["donors"].values()
    assert 0 < max(each["streams"] for each in donors) < stream_count(0.06, 32_000_000)
