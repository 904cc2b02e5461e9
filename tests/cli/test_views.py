"""`status` and `doctor` tell the operator what is so."""

import asyncio
import dataclasses
import json
import types

import numpy as np
import pytest

import swarmfill
from swarmfill.cli import status
from swarmfill.group.node.status import MemberStatus
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link
from swarmfill.ops import probe, wire
from swarmfill.ops.diagnosis import Sample, Updates, diagnose
from swarmfill.ops.probe import measure
from swarmfill.ops.sampling import Sampling
from tests.cli.site import eventually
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


@pytest.fixture
def beside(run, monkeypatch):
    """Member `a` is on this machine, and 100 times as fast as the link to `b`."""

    def sample(credentials, members, *_):
        return Sample(((1.0, 1), (100.0, 10**10 if "a" in members else 10**8)), 10**10, 0.0)

    monkeypatch.setattr(Link, "is_local", property(lambda link: link.peer.name == "a"))
    monkeypatch.setattr(probe, "_sample", sample)
    with run.found("a") as a:
        status = lambda: run.ask(a, wire.AskStatus(), wire.Status)  # noqa: E731
        eventually(lambda: a.commit(np.ones(1000)) and status().trainer.get("update_bytes"))
        with swarmfill.join({}, id, run.config("b", a)):
            yield lambda: measure(Credentials.load(run.keys["operator"]), [a.address], 5, 1, 0)


def test_doctor_counts_a_local_member_for_the_join_and_the_updates_but_not_the_links(beside):
    said = diagnose(beside(), 10**10)
    assert (said.transfer_s, said.gbps) == (100.0, 0.008) and said.update_bytes >= 4000


def test_doctor_holds_the_updates_against_the_links_even_beside_a_member(beside):
    measured = dataclasses.replace(beside(), updates=Updates(update_bytes=10**7, period_s=1))
    assert diagnose(measured, 10**8).limit == "updates"


def test_doctor_looks_past_the_local_members_for_a_link(beside, monkeypatch):
    monkeypatch.setattr(probe, "DISCOVERED_DONORS", 1)
    assert [each.name for each in beside().neighbors] == ["b"]


def test_doctor_knows_its_host_by_the_address_that_debian_gives_its_name(run):
    config = dataclasses.replace(run.config("a"), listen="127.0.1.1:0")
    with swarmfill.found({}, id, config) as a:
        assert asyncio.run(probe._path_to(a.address, Credentials.load(run.keys["operator"])))[1]


def test_doctor_says_that_a_donor_was_lost_during_its_sample(site, monkeypatch):
    def attach_once_b_is_dead(sampling):
        if [*sampling._names] == ["b"]:
            site.kill("b")
        return attach(sampling)

    site.issue(*"abc")
    site.start("a")
    site.start("b", "c", via="a")
    attach = Sampling._attach
    monkeypatch.setattr(Sampling, "_attach", attach_once_b_is_dead)
    said = json.loads(site.run("doctor", "a", "b", "--json").stdout)
    assert "lost during the sample" in said["failures"][site.addresses["b"]]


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
