"""The report of a fleet's records, on records whose answers are known."""

import json
import sys

import pytest

from benchmarks.fleet import phases, report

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


def lines(path, records):
    path.write_text("".join(json.dumps(each) + "\n" for each in records))
    return path


def machine(path):
    """It computes for 4 s, receives at its plain rate for 10, and then idles."""
    counters = [
        {"kind": "counters", "at": at, "cpu_s": min(at, 4), "stolen_s": 0, "disk_s": 0}
        | {"sent_bytes": 0, "received_bytes": 100 * min(max(at - 4, 0), 10)}
        for at in range(21)
    ]
    limit = {"kind": "limit", "bytes_per_s": 100}
    return phases.Machine(lines(path, [{"kind": "host", "name": "m"}, limit, *counters]))


def test_a_machines_time_is_divided_by_what_its_counters_show(tmp_path):
    use = phases.describe_use(list(machine(tmp_path / "m").samples(0, 20)))
    assert use.startswith("sending  50%, computing  20%, disk   0%, waiting  30%")


def test_a_joiner_that_was_refused_is_timed_from_its_first_start(tmp_path):
    def life(start, *rest):
        begun = [{"kind": kind, "at": start + 1} for kind in ("call", "join")]
        records = [{"kind": "host", "name": "m"}, {"kind": "start", "at": start}, *begun, *rest]
        return report.Life(lines(tmp_path / str(start), records))

    entry = {"kind": "entry", "at": 16, "phases": {"pin": 1, "pull": 4}}
    lives = [life(0), life(10, entry, {**COMMIT, "at": 18})]
    (joiner,) = phases.joiners_of(lives, {"m": machine(tmp_path / "m")})
    assert (joiner.started_s, list(joiner.ends.values())) == (0, [1, 12, 15, 16, 18])
