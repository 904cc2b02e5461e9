"""`status` and `doctor` tell the operator what is so."""

import asyncio
import json
import types

import numpy as np
import pytest

import swarmfill
from swarmfill.cli import status
from swarmfill.group.node.status import MemberStatus
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link
from swarmfill.ops import wire
from swarmfill.ops.probe import measure
from tests.ops.runs import run as run


@pytest.mark.parametrize(("others", "limited"), [((), True), (("b", "c"), False)])
def test_doctor_counts_the_budgets_of_every_member_that_a_join_would_find(site, others, limited):
    site.issue("a", *others)
    site.start("a", snapshot_budget_bytes="3000000")
    site.start(*others, via="a", snapshot_budget_bytes="3000000")
    said = json.loads(site.run("doctor", "a", "--json").stdout)
    assert (said["limit"] == "budget") == limited
    assert ("would stop training" in site.run("doctor", "a").stdout) == limited


def test_doctor_measures_every_member_that_a_join_would_pull_from(site):
    site.issue(*"abc")
    site.start("a")
    site.start("b", "c", via="a")
    said = json.loads(site.run("doctor", "a", "--json").stdout)
    assert sorted(each["name"] for each in said["neighbors"]) == [*"abc"]


@pytest.mark.parametrize("listed", [1, 2])
def test_doctor_leaves_out_a_member_on_its_own_host(run, monkeypatch, listed):
    monkeypatch.setattr(Link, "is_local", property(lambda link: link.peer.name == "b"))
    ours, theirs = ({"w": np.ones(100_000)} for _ in "ab")
    with (
        swarmfill.found(ours, id, run.config("a")) as a,
        swarmfill.join(theirs, id, run.config("b", a)) as b,
    ):
        measured = measure(
            Credentials.load(run.keys["operator"]), [a.address, b.address][:listed], 5, 1 << 20, 0
        )
    assert [each.name for each in measured.neighbors] == ["a"]


def test_a_watch_tries_the_members_that_cannot_be_dialled_last(monkeypatch):
    members = [MemberStatus(x, x, "eu", 0, False, False, undialable=x in "bc") for x in "abcd"]
    last = types.SimpleNamespace(name="a", group=types.SimpleNamespace(members=members))
    monkeypatch.setattr(status, "_WATCH_S", 0)
    monkeypatch.setattr(status, "_ask", lambda addresses, _: addresses)
    answers = status._watch(last, types.SimpleNamespace(neighbors=("a", "e")), None)
    assert [next(answers), next(answers)] == [last, list("adebc")]


def test_silent_members_are_not_waited_for_one_after_another(monkeypatch):
    all_asked, asked = asyncio.Event(), []

    async def ask(address, *_):
        asked.append(address)
        if address == "h":
            all_asked.set()
            return address
        if address != "a":
            await asyncio.wait_for(all_asked.wait(), 10)
        raise wire.NoAnswer(address)

    monkeypatch.setattr(wire, "ask", ask)
    assert asyncio.run(wire.ask_first("abcdefgh", None, wire.AskStatus(), wire.Status)) == "h"
