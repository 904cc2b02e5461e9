"""Seeded state is in no root, so only a NaN can show that a donor's is damaged."""

import contextlib

import numpy as np
import pytest

from swarmfill.net.authority import throwaway_run
from swarmfill.state.tree import Tree
from swarmfill.transfer import Server, pull
from swarmfill.transfer.fetch import join
from swarmfill.transfer.fetch.roster import Roster


def pulled(folder, *means):
    names, found = "abc"[: len(means)], {"mean": np.zeros(4)}
    keys = throwaway_run(folder, [*names, "new"])
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(Server(keys[name], "127.0.0.1:0")) for name in names]
        for server, mean in zip(servers, means, strict=True):
            server.publish(1, Tree({"w": np.ones(4)}, {"mean": np.full(4, mean)}))
        pull(Tree({"w": np.zeros(4)}, found), keys["new"], [each.address for each in servers])
    return found["mean"]


def hear_b_only_once_a_second_outline_is_wanted(monkeypatch, looks):
    def ask(self, ask=join.Join._ask_description):
        wanted.extend(() if self._outline else looks)
        ask(self)

    def receive(self, member, now, receive=Roster._receive):
        if member.name == "a" or wanted:
            receive(self, member, now)

    wanted = []
    monkeypatch.setattr(join.Join, "_ask_description", ask)
    monkeypatch.setattr(Roster, "_receive", receive)


@pytest.mark.parametrize("late", [False, True])
def test_one_donors_ruined_seeded_state_does_not_reach_a_joiner(
    tmp_path, monkeypatch, request, late
):
    def ruined_one_first(self, member, may=join.Join._may_describe):
        asked = any(each.name == "a" for each in self._describers)
        return (member.name == "a" or (asked and bool(looks))) and may(self, member)

    def noted(self, read, has_nan=Tree.has_seeded_nan):
        looks.append(read)
        return has_nan(self, read)

    looks = []
    if late:
        hear_b_only_once_a_second_outline_is_wanted(monkeypatch, looks)
    else:
        request.getfixturevalue("unhurried")
    monkeypatch.setattr(join.Join, "_may_describe", ruined_one_first)
    monkeypatch.setattr(Tree, "has_seeded_nan", noted)
    monkeypatch.setattr(join, "NEIGHBOR_WAIT_S", 60.0)
    assert (pulled(tmp_path, np.nan, 1.0) == 1.0).all()


@pytest.mark.parametrize("donors", [1, 3])
def test_a_nan_that_every_donor_has_is_the_programs(tmp_path, donors):
    assert np.isnan(pulled(tmp_path, *[np.nan] * donors)).all()
