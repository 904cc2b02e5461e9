"""The report of a fleet's records, on records whose answers are known."""

import json
import sys

import pytest

from benchmarks.fleet import report

USAGE = {"cpu_s": 0, "memory_bytes": 0, "sent_bytes": 0}
COMMIT = {"kind": "commit", "contributors": 1, "counted": True, "reloaded": False, **USAGE}


def write(path, commits_at, digest="same"):
    records = [
        {"kind": "call", "at": 0, "region": "east", "step_s": 1},
        {"kind": "entry", "at": 0, "name": path.name},
        *({**COMMIT, "at": at} for at in commits_at),
        {"kind": "end", "at": commits_at[-1], "step": 9, "digest": digest},
    ]
    path.write_text("".join(json.dumps(each) + "\n" for each in records) + '{"kind": "cut sh')
    return path


def test_a_stall_is_lost_in_every_period_that_it_covers(tmp_path):
    life = report.Life(write(tmp_path / "a", [0, 1, 2, 22, 23]))
    assert [life.training(at, at + 10) for at in (0, 10, 20)] == [(2, 10), (0, 10), (2, 3)]


def test_different_final_states_fail_the_report(tmp_path, monkeypatch):
    paths = [write(tmp_path / digest, [0, 1, 2], digest) for digest in "ab"]
    monkeypatch.setattr(sys, "argv", ["report", *map(str, paths)])
    with pytest.raises(SystemExit, match="different states"):
        report.main()
