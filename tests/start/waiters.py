"""A closed job of one machine, whose wait ends after one round."""

import dataclasses

import pytest

from swarmfill.start import restart
from tests.ports import free_address


class StillWaiting(Exception):
    """Ends a wait after one round, with its reason."""


@pytest.fixture
def alone(run, tmp_path, monkeypatch):
    """The settings of a closed list of one."""

    async def once(waiter, round=restart.Waiter.round):
        if (outcome := await round(waiter)) is None and not (waiter._unread or waiter._reading):
            raise StillWaiting(waiter._reason)
        return outcome

    monkeypatch.setattr(restart.Waiter, "round", once)
    monkeypatch.setattr(restart, "_PATIENCE_S", 60)
    config = run.config("a", address := free_address())
    return dataclasses.replace(config, listen=address, handover_folder=tmp_path)
