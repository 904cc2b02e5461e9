"""What a worker tells operators of its saves, its join and its end."""

import swarmfill
from swarmfill.ops import wire
from tests.cli.site import eventually
from tests.ops.runs import run as run


def status(run, worker):
    return run.ask(worker, wire.AskStatus(), wire.Status)


def test_a_save_is_reported_though_no_step_follows_and_a_founder_reports_no_join(run):
    with run.found("a") as founder:
        founder.save(run.file)
        eventually(lambda: status(run, founder).trainer.get("saved_at_s"))
        assert "join_s" not in status(run, founder).trainer


def test_a_worker_that_is_interrupted_has_left_in_order(run):
    with run.found("a") as founder:
        with swarmfill.join({}, id, run.config("b", founder)) as visitor:
            visitor.interrupt()
        eventually(lambda: status(run, founder).group.departures)
        assert [each.reason for each in status(run, founder).group.departures] == ["left"]
