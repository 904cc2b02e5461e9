"""`lab run`, `lab worker` and `demo`, as a user starts them, from a folder of their own."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from swarmfill.errors import ConfigError
from swarmfill.lab import demo, history, machine, scenario
from swarmfill.lab.cast import spare_count
from swarmfill.net.authority import throwaway_run
from tests.lab.scenarios import ODD_NAME, SCENARIO
from tests.ports import free_address


def start(folder, *arguments):
    (folder / "tmp").mkdir(exist_ok=True)
    return subprocess.Popen(
        [sys.executable, "-m", "swarmfill", *map(str, arguments)],
        cwd=folder,
        env=os.environ | {"TMPDIR": str(folder / "tmp")},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def finish(process):
    output = process.communicate()[0]
    return process.returncode, output


def states_of_processes(folder):
    """Everything that a command starts has its TMPDIR, or a folder inside that."""
    states = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if f"TMPDIR={folder}/tmp".encode() in (process / "environ").read_bytes():
                states.append((process / "stat").read_text().rpartition(")")[2].split()[0])
        except OSError:
            continue
    return states


def wait_for(condition):
    while not condition():
        time.sleep(0.05)


@pytest.mark.parametrize(
    "changes", [{}, {"dense": True, "reduction": "gather", "apply_ms": 20}], ids=str
)
def test_run_writes_every_field_and_leaves_nothing(tmp_path, changes):
    (tmp_path / "s.json").write_text(json.dumps(SCENARIO | changes))
    code, output = finish(
        start(tmp_path, "lab", "run", "s.json", "--json", "r.json", "--keep", "k")
    )
    assert code == 0, output
    report = json.loads((tmp_path / "r.json").read_bytes())
    join, never = report["joins"]
    assert (join["host"], join["outcome"]) == (ODD_NAME, "committed")
    assert 0 < join["bound_ms"] < join["transfer_ms"] < join["join_ms"] < join["contribute_ms"]
    assert join["snapshot_step"] <= join["commit_step"]
    assert sum(join["bytes_by_source"].values()) == 2_000_000
    assert join["wire_bytes"] > 1_000_000
    assert (never["outcome"], never["start_ms"], never["join_ms"]) == ("unfinished", None, None)
    *members, outsider = report["workers"]
    assert len({(each["final_step"], each["final_digest"]) for each in members}) == 1
    assert members[0]["final_step"] == report["steps"][-1]["step"]
    assert all(each["peak_rss_bytes"] > 30e6 and each["steps"] for each in members)
    assert outsider["final_digest"] is None
    assert report["violations"] == []
    unjudged = [x for x in report["unjudged"] if x["reason"] != "the machine set the pace"]
    assert [(x["measure"], x["worst"]) for x in unjudged] == [("events that never fired", 1)]
    assert report["machine_limited"] or unjudged == report["unjudged"]
    assert report["median_sync_ms"] > 0
    (founder,) = history.read(tmp_path / "k" / "w0-0.jsonl")
    assert min(x.took_s for x in founder.all(history.Applied)) >= changes.get("apply_ms", 0) / 1000
    assert (states_of_processes(tmp_path), os.listdir(tmp_path / "tmp")) == ([], [])

    assert finish(start(tmp_path, "lab", "report", "r.json"))[0] == 0
    page = (tmp_path / "r.html").read_text()
    assert "../j &lt;b&gt;&amp;é" in page
    assert not any(each in page for each in (ODD_NAME, "<script", "src=", "href=", "url("))


def test_a_joiner_that_prepares_joins_so_much_later_on_streams_that_are_open(tmp_path):
    (tmp_path / "s.json").write_text(json.dumps(SCENARIO))
    command = "lab", "run", "s.json", "--json", "r.json", "--prepare-ms", 2500
    code, output = finish(start(tmp_path, *command))
    assert code == 0, output
    join, _ = json.loads((tmp_path / "r.json").read_bytes())["joins"]
    assert join["outcome"] == "committed" and join["start_ms"] >= 2500
    assert max(each["streams"] for each in join["donors"].values()) > 4  # Cold, 2 MB take one.


@pytest.mark.timeout(120)
def test_a_killed_lab_leaves_nothing_even_of_a_paused_host(tmp_path):
    pause = {"at_ms": 0, "do": "pause", "hosts": ["w1"], "for_ms": 1e6}
    events = [*SCENARIO["events"], pause]
    (tmp_path / "s.json").write_text(json.dumps(SCENARIO | {"duration_ms": 1e6, "events": events}))
    with start(tmp_path, "lab", "run", "s.json") as lab:
        try:
            wait_for(lambda: "T" in states_of_processes(tmp_path) or lab.poll() is not None)
            assert os.listdir(tmp_path / "tmp")
        finally:
            lab.kill()
    wait_for(lambda: not states_of_processes(tmp_path) and not os.listdir(tmp_path / "tmp"))


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("lab run missing.json", "missing.json"),
        ("lab run .", "directory"),
        ("lab run huge.json", "GB of memory"),
        ("lab run huge.json --json nowhere/r.json", "nowhere"),
        ("lab report huge.json", "Cannot read report"),
        ("lab worker join --credentials . --history h", "--neighbor"),
        ("demo --state huge.json", "safetensors"),
    ],
)
def test_bad_input_gets_one_line_and_exit_2(tmp_path, arguments, cause):
    (tmp_path / "huge.json").write_text(json.dumps(SCENARIO | {"state_bytes": 1 << 44}))
    code, output = finish(start(tmp_path, *arguments.split()))
    assert (code, len(output.splitlines())) == (2, 1)
    assert cause in output


def test_the_first_joiner_must_fit_beside_the_members(monkeypatch):
    large = scenario.parse(json.dumps(SCENARIO | {"state_bytes": 24e9}).encode())
    members = sum(host.member for host in large.hosts)
    monkeypatch.setattr(machine, "free_memory_bytes", lambda: (members + 1) * 25 * 10**9)
    assert spare_count(large) == 1
    monkeypatch.setattr(machine, "free_memory_bytes", lambda: members * 25 * 10**9)
    with pytest.raises(ConfigError, match="GB of memory"):
        spare_count(large)


def test_workers_by_themselves_write_histories_that_check(tmp_path):
    credentials = throwaway_run(tmp_path / "run", ["a", "b", "c"])
    address = free_address()

    def worker(name, role, *more):
        common = ["--state-bytes", "2e6", "--step-ms", 50, "--credentials", credentials[name]]
        where = ["--listen", "127.0.0.1:0", "--neighbor", address]
        where = ["--listen", address] if role == "found" else where
        return start(tmp_path, "lab", "worker", role, "--history", name, *common, *where, *more)

    with worker("a", "found", "--size", 2) as founder, worker("b", "first") as first:
        try:
            wait_for(
                lambda: (tmp_path / "b").exists() and b"applied" in (tmp_path / "b").read_bytes()
            )
            code, output = finish(worker("c", "join", "--duration-s", 2))
        finally:
            founder.kill(), first.kill()
    assert code == 0, output
    assert json.loads(output.splitlines()[-1])["outcome"] == "committed"
    code, output = finish(start(tmp_path, "lab", "check", "a", "b", "c", "--json", "r.json"))
    unjudged = json.loads((tmp_path / "r.json").read_bytes())["unjudged"]
    # The two that were killed may have left no hash of their last steps, and that is all.
    allowed = [[], *([(host, "steps since a hash")] for host in "ab")]
    # Times are listed too, if the machine was busy enough to make them long.
    untimed = [x for x in unjudged if x["measure"] not in ("ms to join", "ms of training lost")]
    assert [(each["host"], each["measure"]) for each in untimed] in allowed
    last = f"0 violations, and {len(unjudged)} unjudged." if unjudged else "No promise was broken."
    assert (code, output.splitlines()[-1]) == (0, last)


@pytest.mark.parametrize(
    ("cores", "free_bytes", "file_size", "scaled_down"),
    [
        (32, 1e11, None, False),
        (2, 7e9, None, True),
        (1, 1e9, None, True),
        (2, 7.6e9, (353_000_000, 82), True),
    ],
)
def test_the_demo_fits_the_machine(cores, free_bytes, file_size, scaled_down):
    plan = demo.plan(cores, int(free_bytes), file_size)
    assert plan.scaled_down == scaled_down
    assert scenario.parse(scenario.dump(plan.scenario)) == plan.scenario
    assert 3 * plan.scenario.state_bytes * len(plan.scenario.hosts) < free_bytes


def test_the_demo_refuses_a_model_that_cannot_fit():
    with pytest.raises(ConfigError, match="GB of memory"):
        demo.plan(2, 8 << 30, (5 << 30, 300))


def test_the_demo_runs(tmp_path):
    code, output = finish(start(tmp_path, "demo"))
    assert code == 0, output
    for words in ("paris", "Physical bound", "whole join (committed)", "best single link"):
        assert words in output
