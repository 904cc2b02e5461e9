"""A closed job of one machine, whose wait ends after one round."""

import dataclasses

import pytest

from swarmfill.start import rules, runner
from swarmfill.start.actions import Wait
from tests.ports import free_address


class StillWaiting(Exception):
    """Ends a wait after one round, with its reason."""


@pytest.fixture
def alone(run, tmp_path, monkeypatch):
    """The settings of a closed list of one."""

    def once(facts, decide=rules.decide):
        if isinstance(action := decide(facts), Wait) and action.pause_s:
            raise StillWaiting(action.reason)
        return action

    monkeypatch.setattr(rules, "decide", once)
    monkeypatch.setattr(runner, "_PATIENCE_S", 60)
    config = run.config("a", address := free_address())
    return dataclasses.replace(config, listen=address, handover_folder=tmp_path)
