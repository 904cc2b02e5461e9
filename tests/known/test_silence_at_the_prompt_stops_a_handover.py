"""A member whose machine dies at the prompt should not stop a handover."""

import importlib

import pytest

from swarmfill.ops import wire
from tests.cli.handovers import run as run
from tests.cli.handovers import start_voters
from tests.cli.site import eventually

command = importlib.import_module("swarmfill.cli.handover")


@pytest.mark.xfail(
    reason="silence-at-the-prompt-stops-a-handover.md", strict=True, raises=pytest.fail.Exception
)
def test_a_machine_that_dies_at_the_prompt_does_not_stop_the_handover(run, monkeypatch):
    async def without_resets(address, *arguments, ask=wire.ask, **options):
        try:
            return await ask(address, *arguments, **options)
        except wire.NobodyListens:
            raise wire.NoAnswer(f"{address} did not answer.") from None

    def kill(*_, **__):
        run.kill("c")
        eventually(lambda: "No worker listens" in run.run("status", "c").output)
        eventually(lambda: len(run.status("a")["group"]["members"]) == 2)
        monkeypatch.setattr(wire, "ask", without_resets)

    start_voters(run)
    monkeypatch.setattr(command.click, "confirm", kill)
    if (said := run.run("handover", "a")).exit_code:
        pytest.fail(said.output)
