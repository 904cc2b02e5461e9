"""At most one machine restores a lost run, and none while a copy lives."""

import asyncio
import dataclasses
import random
from types import SimpleNamespace

import msgspec
import pytest

import swarmfill
from swarmfill.ops import handover, restart
from swarmfill.ops.wire import Empty, Saved
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.ops.runs import run as run
from tests.ops.statuses import report_of, status_of
from tests.ports import free_address

LIVE = status_of(report_of("x"))
STOPPED = status_of(report_of("x"), stalled="no majority", stall_cause="majority")
OWN = Empty("a", 1, "list", Saved(b"run", 10, 100), True, False)


def other(**changes):
    return msgspec.structs.replace(OWN, name="b", life=0, **changes)


@pytest.mark.parametrize(
    ("answer", "restorer", "reason"),
    [
        (None, None, "b may still hold"),
        (STOPPED, None, "swarmfill recover"),
        (other(neighbors="another"), None, "other neighbors"),
        (other(saved=None), 1, "a is to restore"),
        (other(saved=Saved(b"run", 11, 0)), 0, "b is to restore"),
        (other(saved=Saved(b"former", 99, 50)), 1, "a is to restore"),
        (other(can_found=False), 1, "a is to restore"),
        (other(saved=Saved(b"run", 11, 0), can_found=False), None, "Copy it"),
    ],
)
def test_the_decision(answer, restorer, reason):
    decision = restart.decide({"a": OWN, "b": answer}, OWN)
    assert decision.restorer == restorer and reason in decision.reason


def test_a_machine_that_is_not_listed_restores_nothing():
    assert restart.decide({"b": other()}, OWN).restorer is None


def test_an_empty_list_is_refused(run):
    with pytest.raises(swarmfill.ConfigError, match="List every worker"):
        swarmfill.should_restore(run.config("a"), run.file)


def test_a_lone_worker_restores_from_a_bucket_and_another_then_joins(run, bucket):
    with run.found("a") as worker:
        worker.save(bucket.url)
    config = dataclasses.replace(run.config("a", address := free_address()), listen=address)
    assert swarmfill.should_restore(config, bucket.url)
    with swarmfill.found({}, id, config, step=swarmfill.restore({}, bucket.url)):
        assert not swarmfill.should_restore(run.config("b", address), bucket.url)


def test_no_checkpoint_is_restored_over_a_handovers_copy(run, tmp_path):
    with run.found("a") as worker:
        worker.save(run.file)
    config = run.config("a", address := free_address())
    config = dataclasses.replace(config, listen=address, handover_folder=tmp_path)
    assert swarmfill.should_restore(config, run.file)
    (folder := handover.folder_of(config, "a")).mkdir()
    handover.write_note(folder, handover.Note("file", "ab", 9, "a", (), 1, 1.0, "mean", True))
    assert not swarmfill.should_restore(config, run.file)


async def story(seed):
    """Machines restart with other checkpoints, while questions take any time. Counts the forks."""
    dice, machines, forks, restores = random.Random(seed), dict.fromkeys("abc"), 0, 0

    async def pause(most):
        for _ in range(int(most * dice.random() ** 3)):
            await asyncio.sleep(0)

    class Waiter(restart.Waiter):
        async def _ask(self, address):
            await pause(60)
            there = machines[address]
            answer = there.answer() if isinstance(there, Waiter) else there
            await pause(60)
            return answer

    async def live(name):
        nonlocal forks, restores
        for _ in range(12):
            saved = Saved(b"run", dice.randrange(1 << 30), 0)
            config, credentials = SimpleNamespace(neighbors="abc"), SimpleNamespace(name=name)
            machines[name] = waiter = Waiter(config, credentials, None, True)
            waiter._saved = saved
            while (outcome := await waiter.round()) is None and dice.random() < 0.4:
                pass
            exists = any(each is LIVE for each in machines.values())
            forks, restores = forks + bool(outcome and exists), restores + bool(outcome)
            machines[name] = LIVE if outcome or (outcome is False and exists) else None
            await pause(200 if machines[name] else 3)
        machines[name] = None

    await asyncio.gather(*map(live, "abc"))
    return forks, restores


@pytest.mark.parametrize("asks_again", [True, False])
def test_restarts_at_any_moment_fork_only_without_the_second_round(monkeypatch, asks_again):
    if not asks_again:
        monkeypatch.setattr(restart.Waiter, "_still_yields", lambda *_: True)
    forks, restores = map(sum, zip(*(asyncio.run(story(seed)) for seed in range(40)), strict=True))
    assert restores > 10 and bool(forks) != asks_again
