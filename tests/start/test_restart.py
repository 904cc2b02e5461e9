"""At most one machine restores a lost run, and none while a copy lives."""

import asyncio
import dataclasses
import logging
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

import swarmfill
from swarmfill.checkpoint import ancestry
from swarmfill.descent import continuing
from swarmfill.ops import looking
from swarmfill.ops.wire import AskEmpty, Empty, Saved
from swarmfill.start import answering, by_list, choosing, notes, rules
from swarmfill.start.actions import Found, Wait
from swarmfill.start.facts import Asks, Call, Facts, Sight, Storage
from swarmfill.state.tree import Tree
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.cli.site import eventually
from tests.ops.runs import run as run
from tests.ops.statuses import report_of, status_of
from tests.ports import free_address
from tests.start.machines import pair as pair
from tests.start.waiters import StillWaiting
from tests.start.waiters import alone as alone

LIVE = status_of(report_of("x"))
STOPPED = status_of(report_of("x"), stalled="no majority", stall_cause="majority", step=10)
BEHIND = status_of(report_of("x"), stalled="no majority", stall_cause="majority", step=9)
OWN = Empty("a", 1, "list", Saved(b"run", 10, 100), True, False)


def other(**changes):
    return msgspec.structs.replace(OWN, name="b", life=0, **changes)


@pytest.mark.parametrize(
    ("answer", "restorer", "reason"),
    [
        (None, None, "b may still hold"),
        (STOPPED, None, "swarmfill recover"),
        (BEHIND, None, "a has step 10 in its checkpoint. Restart that worker"),
        (other(neighbors="another"), None, "other neighbors"),
        (other(saved=None), 1, "a is to restore"),
        (other(saved=Saved(b"run", 11, 0)), 0, "b is to restore"),
        (other(saved=Saved(b"former", 9, 50)), 1, "a is to restore"),
        (other(saved=Saved(b"former", 99, 50)), None, "b has step 99"),
        (other(saved=Saved(b"fast clock", 3, 500)), None, "a has step 10"),
        (other(can_found=False), 1, "a is to restore"),
        (other(saved=Saved(b"run", 11, 0), can_found=False), None, "Copy it"),
    ],
)
def test_the_decision(answer, restorer, reason):
    decision = choosing.decide({"a": OWN, "b": answer}, OWN)
    assert (decision.chosen and decision.chosen.by.life) == restorer and reason in decision.reason


def test_a_machine_that_is_not_listed_restores_nothing():
    assert choosing.decide({"b": other()}, OWN).chosen is None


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
    (folder := notes.folder_of(config, "a")).mkdir()
    shutil.copy(run.file, folder / "file")
    notes.begin(folder, notes.Note("file", "ab", 9, "a", (), 1, 1.0, "mean", True))
    assert not swarmfill.should_restore(config, run.file)


@pytest.mark.parametrize("fault", ["header", "read", "volume"])
def test_nothing_is_restored_while_another_machine_cannot_read_its_checkpoint(
    run, tmp_path, caplog, fault
):
    def config(name):
        return dataclasses.replace(run.config(name, *addresses.values()), listen=addresses[name])

    def wait(name, place):
        outcomes[name] = swarmfill.should_restore(config(name), place)

    outcomes = {}
    with run.found("a") as worker:
        worker.save(run.file)
    with swarmfill.found({}, id, run.config("b"), step=9) as worker:
        worker.save(newer := tmp_path / "newer")
    addresses, file = {name: free_address() for name in "ab"}, tmp_path / "own"
    if fault == "header":
        file.write_bytes(newer.read_bytes()[:100])
    else:
        file.symlink_to("own" if fault == "read" else "unmounted/own")
    for name, place in ("a", run.file), ("b", file):
        threading.Thread(target=wait, args=(name, place), daemon=True).start()
    with caplog.at_level(logging.DEBUG, looking.log.name):  # Each refusal by `b` is logged.
        eventually(lambda: outcomes or caplog.text.count("waits: it cannot read") > 3)
    newer.replace(file)
    assert eventually(lambda: outcomes) == {"b": True}
    with swarmfill.found({}, id, config("b"), step=swarmfill.restore({}, file)):
        eventually(lambda: "a" in outcomes)
    assert not outcomes["a"]


def test_going_back_outlasts_a_crash_before_the_first_save_with_no_handover_folder(run, pair):
    def config(name):
        return dataclasses.replace(run.config(name, *addresses.values()), listen=addresses[name])

    def wait(machine):
        outcomes[machine.name] = swarmfill.should_restore(config(machine.name), machine.file)

    (a, b), outcomes, state = pair, {}, {"w": np.zeros(100)}
    a.save("r", 500), b.save("r", 900)
    addresses = {name: free_address() for name in "ab"}
    swarmfill.found(state, id, config("a"), step=swarmfill.restore(state, a.file)).close()
    for each in pair:
        threading.Thread(target=wait, args=[each], daemon=True).start()
    (first,) = eventually(lambda: dict(outcomes))
    with swarmfill.found({}, id, config(first)):
        eventually(lambda: len(outcomes) == 2)
    assert outcomes == {"a": True, "b": False}


def test_going_back_to_a_kept_file_gives_up_the_founders_last_run(run):
    def train_from(file, steps):
        config = dataclasses.replace(run.config("a"), handover_folder=file.parent / "kept")
        with swarmfill.found({}, id, config, step=swarmfill.restore({}, file)) as worker:
            for _ in range(steps):
                worker.commit(np.ones(1))
            return worker.save(run.file)

    with run.found("a") as worker:
        best = worker.save(run.file.with_name("best.safetensors"))
    assert train_from(best, 5) == train_from(best, 2) == run.file
    assert swarmfill.restore({}, run.file) == 2


def test_another_job_with_the_same_certificate_does_not_give_this_one_up(run, alone):
    with run.found("a") as worker:
        early = worker.save(run.file.with_name("early"))
        worker.commit(np.ones(1))
        worker.save(run.file)
    swarmfill.found({}, id, run.config("a"), step=swarmfill.restore({}, early)).close()
    assert swarmfill.should_restore(dataclasses.replace(alone, handover_folder=None), run.file)


@pytest.mark.parametrize("term", [0, 7])
def test_a_handovers_founder_yields_to_a_machine_that_is_going_back(run, tmp_path, caplog, term):
    def config(name):
        own = run.config(name, *addresses.values())
        return dataclasses.replace(own, listen=addresses[name], handover_folder=tmp_path / "kept")

    def resume():
        assert not swarmfill.should_restore(config("b"), run.file)
        with swarmfill.join({}, id, config("b")) as worker:
            return worker.step

    addresses = {name: free_address() for name in "ab"}
    (folder := notes.folder_of(config("b"), "b")).mkdir(parents=True)
    with run.found("b") as worker:
        worker.save(run.file)
        worker.commit(np.ones(1))
        worker.save(folder / "copy")
        ended = worker._engine.life.run.hex()
    notes.begin(folder, notes.Note("copy", ended, 1, "b", (), 1, 600, "mean", True, term=term))
    with ThreadPoolExecutor() as threads:
        step = threads.submit(resume)
        eventually(lambda: "Going on from the handover" in caplog.text)
        assert swarmfill.should_found(config("a"), closed=True)
        eventually(lambda: step.done() or "a has been told to found" in caplog.text)
        with swarmfill.found({}, id, config("a"), step=swarmfill.restore({}, run.file)) as chosen:
            eventually(lambda: (chosen.poll(), step.done())[1])
    assert step.result() == 0


def test_a_missing_file_and_an_empty_bucket_hold_no_checkpoint(run, alone, bucket):
    for place in run.file, bucket.url:
        with pytest.raises(StillWaiting, match="nobody has a checkpoint"):
            swarmfill.should_restore(alone, place)


def test_a_run_that_is_lost_just_after_a_handover_does_not_go_back_before_it(run, alone):
    with run.found("a") as worker:
        worker.save(run.file)
    (folder := notes.folder_of(alone, "a")).mkdir()
    with swarmfill.found({}, id, run.config("a"), step=9) as worker:
        worker.save(folder / "copy")
    notes.begin(folder, notes.Note("copy", "ab", 9, "a", (), 1, 1, "mean", True).spent())
    assert not swarmfill.should_restore(alone, run.file)
    with swarmfill.join({}, id, alone) as worker:
        assert worker.step == 9
        worker.save(run.file.with_name("elsewhere"))
    with pytest.raises(StillWaiting, match="saved after it is missing"):
        swarmfill.should_restore(alone, run.file)
    shutil.copy(folder / "copy", run.file)
    assert swarmfill.should_restore(alone, run.file)
    run.file.unlink()
    with run.found("a") as worker:  # An operator has gone back on purpose.
        worker.save(run.file)
    assert swarmfill.should_restore(alone, run.file)


@pytest.mark.parametrize("holder", ["a", "b"])
def test_a_pending_note_gives_way_to_a_checkpoint_of_the_next_run(run, tmp_path, holder):
    """`a` was down from the handover until the next run was lost."""

    def wait(name):
        config = run.config(name, *addresses.values())
        config = dataclasses.replace(config, listen=addresses[name], handover_folder=tmp_path)
        while not restored.is_set():  # As a job does whose `join` has found no run.
            if swarmfill.should_restore(config, tmp_path / f"{name}.safetensors"):
                restorers.append(config)
                restored.set()

    with run.found("a") as worker:
        old = worker._engine.life.run
    ancestry.note_held(ancestry.Ancestor(old, 20), Tree({}))
    with swarmfill.found({}, id, run.config("b"), step=20) as worker:
        worker.save(tmp_path / f"{holder}.safetensors")
    (folder := tmp_path / "worker-a").mkdir()
    notes.begin(folder, notes.Note("copy", old.hex(), 9, "b", (), 2, 1, "mean", True))
    addresses, restored, restorers = {n: free_address() for n in "ab"}, threading.Event(), []
    threads = [threading.Thread(target=wait, args=name, daemon=True) for name in "ab"]
    for each in threads:
        each.start()
    eventually(restored.is_set)
    with swarmfill.found({}, id, restorers[0], step=20):
        eventually(lambda: not any(each.is_alive() for each in threads))
    assert [each.listen for each in restorers] == [addresses[holder]]


def test_a_fast_clock_does_not_put_a_checkpoint_ahead_of_a_later_handover():
    saved = Saved(b"formerlyfamily", 5, 900)
    copy = Saved(b"recentlyfamily", 9, 1, continuing(saved), role="copy")
    own = msgspec.structs.replace(OWN, saved=saved, others=(copy,))
    assert choosing.decide({"a": own}, own).chosen.state.step == 9


async def story(seed):
    """Machines restart with other checkpoints, while questions take any time. Counts the forks."""
    dice, machines, forks, restores = random.Random(seed), dict.fromkeys("abc"), 0, 0

    async def pause(most):
        for _ in range(int(most * dice.random() ** 3)):
            await asyncio.sleep(0)

    async def ask(address):
        await pause(60)
        there = machines[address]
        answer = answering.answer(there, AskEmpty()) if isinstance(there, Facts) else there
        await pause(60)
        return answer

    async def wait(name, facts):
        """Whether it restores. None if it is restarted before it knows."""
        action = Wait()
        while isinstance(action, Wait):
            machines[name] = facts = dataclasses.replace(facts, doing=action)
            answers = dict(zip("abc", await asyncio.gather(*map(ask, "abc")), strict=True))
            sight = Sight(answers, [at for at in answers if answers[at] is LIVE])
            action = rules.decide(dataclasses.replace(facts, sight=sight))
            if type(action) is Wait and dice.random() >= 0.4:
                return None
        return isinstance(action, Found)

    async def live(name):
        nonlocal forks, restores
        for _ in range(12):
            storage = Storage([Saved(b"run", dice.randrange(1 << 30), 0)], "")
            call = Call(Asks.SHOULD_RESTORE, is_closed=True)
            facts = Facts(call, "abc", name=name, life=dice.getrandbits(63), storage=storage)
            outcome = await wait(name, facts)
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
        monkeypatch.setattr(by_list, "_still_yields", lambda *_: True)
    forks, restores = map(sum, zip(*(asyncio.run(story(seed)) for seed in range(40)), strict=True))
    assert restores > 10 and bool(forks) != asks_again
