"""`swarmfill recover` acts on what is so when the operator has answered."""

import asyncio
import itertools
import os
import re
import signal
from pathlib import Path
from types import SimpleNamespace

import click
import msgspec
import pytest

from swarmfill.errors import SwarmfillError
from swarmfill.group.node.status import GroupStatus, Traffic
from swarmfill.group.paxos.recovery import Origin
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import Credentials
from swarmfill.ops import survey, wire
from tests.cli.site import eventually
from tests.net.listening import showing


def three_workers(site):
    site.issue(*"abc")
    site.start("a")
    site.start("b", "c", via="a")
    eventually(lambda: site.members("c", "voter") == [True] * 3)


def signal_all(site, names, number):
    for name in names:
        os.killpg(site.jobs[name].pid, number)


def test_a_run_that_comes_back_during_the_question_is_not_split(site, monkeypatch):
    def confirm(*_, **__):
        signal_all(site, "c", signal.SIGSTOP)
        signal_all(site, "ab", signal.SIGCONT)
        eventually(lambda: site.status("a")["group"]["step"] > step + 3)

    three_workers(site)
    signal_all(site, "ab", signal.SIGSTOP)
    eventually(lambda: site.run("status", "c").exit_code == 3)
    step = site.status("c")["group"]["step"]
    monkeypatch.setattr(click, "confirm", confirm)
    monkeypatch.setattr("swarmfill.ops.wire.ask_all.__defaults__", (2.0,))
    refused = site.run("recover", "c", "a")
    assert (refused.exit_code, "The run is alive" in refused.stderr) == (1, True)


def test_workers_that_were_restarted_are_missing_and_are_not_needed(site, monkeypatch):
    three_workers(site)
    site.kill("a", "b")
    eventually(lambda: site.run("status", "c").exit_code == 3)
    for name in "ab":
        site.launch(name, neighbors=site.addresses["c"], listen=site.addresses[name])
    eventually(lambda: all(site.run("status", name, "--json").stdout for name in "ab"))
    monkeypatch.setattr(click, "confirm", lambda *_, **__: site.kill("a", "b"))
    recovered = site.run("recover", "c")
    assert "Survivors: c\nMissing: " in recovered.stdout and "nobody" not in recovered.stdout
    assert (recovered.exit_code, site.members("c")) == (0, ["c"])


def test_survivors_that_train_again_when_they_are_reserved_end_the_recovery(site):
    three_workers(site)
    credentials = Credentials.load("operator")
    found = asyncio.run(survey.survey([site.addresses["c"]], credentials))
    with pytest.raises(SwarmfillError, match="The run is alive"):
        asyncio.run(survey.reserve(found, credentials, Origin("c", ("c",), ())))


def test_a_survivor_that_is_between_two_runs_is_waited_for(site, monkeypatch):
    async def between_runs_at_first(*arguments):
        answers, errors = await ask_all(*arguments)
        if next(calls) < 4:
            for address, each in answers.items():
                blank = GroupStatus(each.name, Traffic())
                answers[address] = msgspec.structs.replace(each, group=blank)
        return answers, errors

    three_workers(site)
    site.kill("a", "b")
    eventually(lambda: site.run("status", "c").exit_code == 3)
    ask_all, calls = survey.ask_all, itertools.count()
    monkeypatch.setattr(survey, "ask_all", between_runs_at_first)
    assert "starts from c" in site.run("recover", "c", "--yes").stdout


def test_an_old_copy_that_is_in_no_run_holds_up_no_recovery(site, monkeypatch):
    async def with_a_leftover(*arguments):
        examined = await usual(*arguments)
        blank = {"name": "old", "group": GroupStatus("old", Traffic()), "held": (0, b"root")}
        return examined | {"old:1": msgspec.structs.replace(next(iter(examined.values())), **blank)}

    three_workers(site)
    site.kill("a", "b")
    eventually(lambda: site.run("status", "c").exit_code == 3)
    usual = survey._examined
    monkeypatch.setattr(survey, "_examined", with_a_leftover)
    monkeypatch.setattr(survey, "_await_runs", lambda *_: pytest.fail("it waits"))
    assert "starts from c" in site.run("recover", "c", "--yes").stdout


def test_a_copy_between_two_runs_that_differs_at_the_newest_step_is_not_passed_over():
    def holder(name, run, root):
        return SimpleNamespace(name=name, held=(7, root), group=SimpleNamespace(run=run))

    found = {"c:1": holder("c", b"run", b"flipped"), "e:1": holder("e", b"", b"right")}
    assert survey._astray(found, None) == ["e:1"]
    assert survey._astray(found, "c") == []
    found["c:1"] = holder("c", b"run", b"right")
    assert survey._astray(found, None) == []
    found["d:1"] = holder("d", b"run", b"flipped")  # It would break their tie.
    assert survey._astray(found, None) == ["e:1"]


def test_the_command_tells_the_other_survivors_of_the_new_run(site, monkeypatch):
    site.issue(*"abcde")
    site.start("a")
    site.start(*"bcde", via="a")
    eventually(lambda: site.members("c", "voter") == [True] * 5)
    site.kill(*"abc")
    eventually(lambda: all(site.run("status", name).exit_code == 3 for name in "de"))
    ask_all, moves = wire.ask_all, []

    async def noting(addresses, credentials, request, *rest):
        answers, errors = await ask_all(addresses, credentials, request, *rest)
        if isinstance(request, wire.Move):
            moves.append(([each.name for each in answers.values()], errors, request))
        return answers, errors

    old = site.status("e")["group"]["run"]
    monkeypatch.setattr(wire, "ask_all", noting)
    recovered = site.run("recover", "d", "--yes", "--from=d")
    assert recovered.exit_code == 0, recovered.stderr
    ((told, errors, move),) = moves
    assert (told, errors, move.former.hex()) == (["e"], {}, old)
    assert (move.address, move.run.hex()) == (site.addresses["d"], site.status("d")["group"]["run"])
    eventually(lambda: site.members("d") == ["d", "e"])


@pytest.mark.parametrize("kind", ["expired", "expired and revoked", "of another run"])
def test_a_member_that_answers_with_an_expired_certificate_is_not_missing(site, kind):
    three_workers(site)
    site.kill("a", "b")
    eventually(lambda: site.run("status", "c").exit_code == 3)
    if "revoked" in kind:
        site.run("revoke", "/a", "c", "--authority=run", "--yes")
    signer = Authority.load(Path("run")) if "expired" in kind else Authority.create(Path("other"))
    signer.issue(Path("shown"), "a", days=-1)
    with showing("shown", site.addresses["a"]):
        refused, page = site.status("c")["refused"], site.run("status", "c").stdout
        done = site.run("recover", "c", site.addresses["a"].replace("localhost", "127.0.0.1"), "-y")
    assert [*refused] == ["a"] and "a: The certificate of" in page
    assert re.search(r"no answer +b\s*\n", page)
    assert done.exit_code == (kind == "expired"), done.output
    assert ("has expired" in done.stderr and "Nothing was changed" in done.stderr) == done.exit_code
