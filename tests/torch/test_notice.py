"""A notice of preemption ends in a checkpoint, under every scheme and on several ranks."""

import functools
import multiprocessing
import os
import signal
import threading
import time
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

import swarmfill
from swarmfill import checkpoint
from swarmfill.group import events
from swarmfill.torch.data import loader
from swarmfill.worker import effects, notice
from swarmfill.worker.saving import saver
from tests.torch.nodes import SCHEMES, Job, die, hear, tell
from tests.worker.rescue_files import rescue_files


def listen():
    noticed = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: noticed.set())
    return noticed


def notice_between_the_ranks_checks(config, path):
    job, noticed = Job("replica", "fsdp"), listen()
    with job.replica.found(config) as worker:
        while worker.step < 20 and not noticed.is_set():
            if worker.step == 3 and dist.get_rank():  # It is past the check, and rank 0 is not.
                signal.raise_signal(signal.SIGTERM)
            job.step(worker)
            if worker.step == 3 and not dist.get_rank():
                signal.raise_signal(signal.SIGTERM)
        return worker.step, worker.save(path)


def test_ranks_take_a_notice_at_the_same_step(lab):
    path = lab.folder / "saved"
    assert lab.run(2, notice_between_the_ranks_checks, lab.config("a"), path) == [(4, path)] * 2


def notice_outside_the_worker(config):
    job, noticed, notice.HOLD_S = Job("replica", "ddp"), listen(), 0.2
    with job.replica.found(config):
        signal.raise_signal(signal.SIGTERM)
        return noticed.wait(60)


def test_ranks_that_do_not_come_back_to_the_worker_get_the_notice_all_the_same(lab):
    assert lab.run(2, notice_outside_the_worker, lab.config("a")) == [True] * 2


def notice_to_one_rank(config, chosen):
    job, noticed, notice.HOLD_S = Job("replica", "ddp"), listen(), 0.2
    with job.replica.found(config) as worker:
        job.step(worker)
        dist.barrier()
        if dist.get_rank() == chosen:
            signal.raise_signal(signal.SIGTERM)
        heard = noticed.wait(30)
        job.step(worker)
        noticed.clear()
        job.step(worker)
        dist.barrier()
        if dist.get_rank() == chosen:  # The first was survived.
            signal.raise_signal(signal.SIGTERM)
        return heard and noticed.wait(30)


@pytest.mark.parametrize("chosen", [0, 2])
def test_a_notice_to_one_rank_in_a_long_step_reaches_them_all(lab, chosen):
    assert lab.run(3, notice_to_one_rank, lab.config("a"), chosen) == [True] * 3


def relayed_notice_waits_for_the_main_thread():
    """The mask stands for a pause of the process, after which any thread may run first."""

    def relay():
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
        heard.hears()

    _, heard = listen(), notice.Notice()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    (thread := threading.Thread(target=relay)).start()
    thread.join()
    return signal.SIGTERM in signal.sigpending()


def test_another_ranks_notice_goes_to_the_thread_that_can_run_the_handler(lab):
    assert lab.run(1, relayed_notice_waits_for_the_main_thread) == [True]


def notice_to_a_waiting_rank(config, path):
    job, calls, notice.HOLD_S = Job("replica", "ddp"), [], 1.0
    signal.signal(signal.SIGTERM, lambda *_: calls.append(None))
    with job.replica.found(config) as worker:
        job.step(worker)
        dist.barrier()
        if dist.get_rank():
            signal.raise_signal(signal.SIGTERM)
        while not (dist.get_rank() or calls):
            time.sleep(0.02)
        worker.save(path)
    return len(calls)


def test_one_notice_runs_each_handler_once_though_a_rank_waited_with_it(lab):
    assert lab.run(2, notice_to_a_waiting_rank, lab.config("a"), lab.folder / "saved") == [1, 1]


def save_twice(config, path):
    job = Job("replica", "ddp")
    with job.replica.found(config) as worker:
        with pytest.raises(swarmfill.SwarmfillError, match="Cannot write beside"):
            worker.save(path / "missing" / "saved")
        job.step(worker)
        return worker.save(path)


def test_a_save_that_fails_leaves_the_ranks_in_the_group(lab):
    path = lab.folder / "saved"
    assert lab.run(2, save_twice, lab.config("a"), path) == [path] * 2


def outlives_a_notice(config, scheme, path):
    """After each event, whether a trainer that has long waited for its group would give up."""
    job, _, notice.WAIT_S = Job(scheme, "plain"), listen(), -1.0
    with job.replica.found(config) as worker:
        warn = functools.partial(signal.raise_signal, signal.SIGTERM)
        save, step = functools.partial(worker.save, path), functools.partial(job.step, worker)
        verdicts = []
        for event in (step, warn, save, step, warn):
            event()
            verdicts.append(worker.core.controls.is_overdue(0.0))
        return verdicts


@pytest.mark.parametrize("scheme", SCHEMES)
def test_a_notice_lapses_when_the_program_has_saved_and_trains_on(lab, scheme):
    verdicts = lab.run(1, outlives_a_notice, lab.config("a"), scheme, lab.folder / "saved")
    assert verdicts == [[False, True, True, False, True]]


def sole_voter(config, scheme, folder, length):
    job = Job(scheme, "plain", length=length)
    with job.replica.found(config, size=2) as worker:
        while not Path(folder / "trained").exists():
            job.step(worker)
        worker.core._engine.sidecar._process.result().kill()
        die()


def survivor(config, scheme, folder, length):
    job, noticed, notice.WAIT_S = Job(scheme, "plain", length=length), listen(), 0.1

    def give_notice():
        hear(folder / "dead")
        while not worker.core._engine.life.stalled:
            noticed.wait(0.05)
        noticed.wait(1.0)  # Until the trainer waits for the group.
        os.kill(os.getpid(), signal.SIGTERM)

    with job.replica.join(config) as worker:
        threading.Thread(target=give_notice, daemon=True).start()
        if length:  # It is never dealt a batch, so the loop's body does not run.
            job.sampler.batch = lambda *_: tell(folder / "trained") if worker.step > 8 else None
            assert not list(worker.batches(torch.arange(length)))
        while not noticed.is_set():
            job.step(worker)
            if worker.step > 8:
                tell(folder / "trained")
        if scheme == "streaming":
            job.replica._sync_thread._another_sync = lambda: pytest.fail("It waits again to leave.")
        return worker.save(folder / "saved")


@pytest.mark.parametrize(
    ("scheme", "length"), [*((each, None) for each in SCHEMES), ("replica", 10**6)]
)
def test_a_survivor_with_no_majority_saves_on_its_notice(lab, scheme, length):
    first = lab.start(1, sole_voter, lab.config("a"), scheme, lab.folder, length)
    second = lab.start(1, survivor, lab.config("b", "a"), scheme, lab.folder, length)
    lab.ends(first)
    tell(lab.folder / "dead")
    assert checkpoint.read(*lab.results(second), "read")[0].step


def lone_member(config, scheme, folder, length, killed):
    job = Job(scheme, "plain", length=length)
    with job.replica.found(config) as worker:
        while not (folder / "standing").exists():
            job.step(worker)
            if worker.step > 8:
                tell(folder / "trained")
                time.sleep(0.1)  # Or a standby on a busy core could not gain on it.
        if killed:
            worker.core._engine.sidecar._process.result().kill()
            die()


def last_standby(config, scheme, layout, folder, length):
    job, noticed, notice.WAIT_S = Job(scheme, layout, length=length), listen(), 0.1
    hear(folder / "trained")
    with job.replica.standby(config) as spare:
        tell(folder / "standing")
        hear(folder / "dead")
        if layout == "plain" or not dist.get_rank():
            threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGTERM)).start()
        worker = spare.wait()
        assert noticed.is_set() and worker.step
        assert not length or not list(worker.batches(torch.arange(length)))
        return worker.save(folder / "saved")


@pytest.mark.parametrize(
    ("scheme", "ranks", "length", "killed"),
    [
        *((each, 1, None, True) for each in SCHEMES),
        ("replica", 2, None, True),
        ("streaming", 1, 10**6, True),
        ("streaming", 2, 10**6, False),
        ("diloco", 1, 10**6, False),
        ("diloco", 2, 10**6, True),
    ],
)
def test_a_standby_with_the_last_copy_saves_on_its_notice(lab, scheme, ranks, length, killed):
    first = lab.start(1, lone_member, lab.config("a"), scheme, lab.folder, length, killed)
    layout = "ddp" if ranks > 1 else "plain"
    second = lab.start(
        ranks, last_standby, lab.config("b", "a"), scheme, layout, lab.folder, length
    )
    lab.ends(first)
    tell(lab.folder / "dead")
    assert checkpoint.read(lab.results(second)[0], "read")[0].step


class Fleeting:
    """A data set whose storage goes away."""

    away = False

    def __len__(self):
        return 4000

    def __getitem__(self, index):
        if self.away:
            raise OSError("The storage is away.")
        return index


def in_an_outage(config, scheme, layout, folder):
    """The storage stays away, and the machine is taken once there is a file, or after a minute."""
    os.environ["TMPDIR"], loader.OUTAGE_S = str(folder), 300.0
    job, _, notice.WAIT_S = Job(scheme, layout, length=4000), listen(), 0.1

    def preempt():
        time.sleep(0.5)
        os.kill(os.getpid(), signal.SIGTERM)
        deadline = time.monotonic() + 60
        while not rescue_files(folder) and time.monotonic() < deadline:
            time.sleep(0.05)
        die()

    with job.replica.found(config) as worker:
        for count, batch in enumerate(worker.batches(data := Fleeting())):
            job.step(worker, batch)
            if count == 8:
                data.away = True
                threading.Thread(target=preempt, daemon=True).start()


def restored_progress(scheme, path):
    job = Job(scheme, "plain", length=4000)
    step = swarmfill.restore(job.replica.state, path)
    return step > 0, job.sampler.first_open() > 0, job.sampler.skipped


@pytest.mark.parametrize(("scheme", "ranks"), [*((each, 1) for each in SCHEMES), ("streaming", 2)])
def test_a_notice_during_the_wait_for_the_storage_leaves_a_rescue_file(lab, scheme, ranks):
    layout = "ddp" if ranks > 1 else "plain"
    lab.ends(lab.start(ranks, in_an_outage, lab.config("a"), scheme, layout, lab.folder))
    [path] = rescue_files(lab.folder)
    assert lab.run(1, restored_progress, scheme, path) == [(True, True, 0)]


def through_an_outage(config):
    job, _, notice.WAIT_S = Job("replica", "plain", length=4000), listen(), 60.0
    with job.replica.found(config) as worker:
        signal.raise_signal(signal.SIGTERM)
        for count, _ in enumerate(worker.batches(data := Fleeting())):
            if count == 9:
                return job.sampler.skipped
            job.step(worker)
            if count == 8:
                data.away, notice.WAIT_S = True, 0.0
                threading.Timer(1.0, setattr, (data, "away", False)).start()
    return None


def test_an_outage_after_a_notice_does_not_pass_for_the_end_of_the_data(lab):
    assert lab.run(1, through_an_outage, lab.config("a")) == [0]


def beside_a_repair(config, scheme, folder):
    job, name = Job(scheme, "plain"), config.credentials.name
    with (
        job.replica.join(config)
        if config.neighbors
        else job.replica.found(config, size=3) as worker
    ):
        while name != "c" or worker.step < 24:
            job.step(worker)
            if (folder / "saved").exists():
                return None
        flipped = next(each for key, each in job.replica.state.tensors.items() if "frozen" in key)
        flipped.data.view(-1).view(torch.uint8)[0] ^= 1
        while not job.replica._sync_thread._reloading:
            worker.core.controls.require_unedited()  # As `commit` does, to rule out a swap.
            time.sleep(0.02)
        saver._WAIT_S = 20.0
        path = worker.save(folder / "own")
        first, *_ = [job.step(worker) for _ in range(8)]
        assert first.reloaded and not first.used
        tell(folder / "saved")
        return path


@pytest.mark.parametrize("scheme", ["streaming", "diloco"])
def test_a_save_lets_the_repair_begin_that_it_waits_for(lab, scheme):
    configs = lab.config("a"), lab.config("b", "a"), lab.config("c", "a")
    started = [lab.start(1, beside_a_repair, each, scheme, lab.folder) for each in configs]
    assert lab.results(started[-1]) == [lab.folder / "own"]


def enter_a_pair(job, config):
    return job.replica.join(config) if config.neighbors else job.replica.found(config, size=2)


def reaches_its_fault(job, worker, name, folder):
    """The fault comes at step 12. Worker a has none, and trains until the other has saved."""
    while name == "a" or worker.step < 12:
        job.step(worker)
        if (folder / "saved").exists():
            return False
    return True


def in_a_failed_repair(config, scheme, folder, early, is_silent=False):
    job, name = Job(scheme, "plain"), config.credentials.name
    noticed, notice.WAIT_S = listen(), 0.1

    def refused(*_):
        job.replica.state.load(job.replica.state.capture().describe())
        engine._fetching._pull = refused_at_once
        while is_silent:  # As a puller does while it waits for its donors.
            engine.runner.heed_notice()
            time.sleep(0.02)
        refused_at_once()

    def refused_at_once(*_):
        raise swarmfill.JoinRefused("its donors have died")

    def give_notice():
        while not job.replica._sync_thread._reloading:
            time.sleep(0.02)
        os.kill(os.getpid(), signal.SIGTERM)

    with enter_a_pair(job, config) as worker:
        if not reaches_its_fault(job, worker, name, folder):
            return None
        engine = worker.core._engine
        engine._fetching._pull, receive = refused, engine.sidecar.receive
        behind = [[events.Behind("it was paused", engine.life.run, ())]]
        engine.sidecar.receive = lambda timeout_s: behind.pop() if behind else receive(timeout_s)
        threading.Thread(target=give_notice, daemon=True).start()
        while not noticed.wait(0.02):
            if not early:
                job.step(worker)
        path = worker.save(folder / "own")
        assert not early or job.step(worker).used is None
    tell(folder / "saved")
    return path


def repaired_as_the_group_stops(config, scheme, folder):
    job, name = Job(scheme, "plain"), config.credentials.name
    noticed, notice.WAIT_S = listen(), 0.1

    def never_admitted(admit):
        yield from catch_up(False)
        os.kill(os.getpid(), signal.SIGTERM)
        while True:
            yield effects.Receive(None)

    with enter_a_pair(job, config) as worker:
        if not reaches_its_fault(job, worker, name, folder):
            return None
        engine = worker.core._engine
        catch_up, engine.life._joining.catch_up = engine.life._joining.catch_up, never_admitted
        engine.sidecar.post(events.Behind("it was paused", engine.life.run, ()))
        while not noticed.wait(0.02):
            job.step(worker)
        path = worker.save(folder / "own")
    tell(folder / "saved")
    return path


@pytest.mark.parametrize("scheme", ["streaming", "diloco"])
def test_a_notice_between_a_repair_and_the_next_step_ends_in_a_checkpoint(lab, scheme):
    configs = lab.config("a"), lab.config("b", "a")
    started = [lab.start(1, repaired_as_the_group_stops, c, scheme, lab.folder) for c in configs]
    assert lab.results(started[-1]) == [lab.folder / "own"]


@pytest.mark.parametrize("scheme", ["streaming", "diloco"])
def test_a_notice_ends_a_repair_whose_donors_have_fallen_silent(lab, scheme):
    configs = lab.config("a"), lab.config("b", "a")
    started = [
        lab.start(1, in_a_failed_repair, c, scheme, lab.folder, False, True) for c in configs
    ]
    assert lab.results(started[-1]) == [lab.folder / "own"]


@pytest.mark.parametrize("early", [False, True])
@pytest.mark.parametrize("scheme", ["streaming", "diloco"])
def test_a_notice_in_a_repair_that_has_no_donors_ends_in_a_checkpoint(lab, scheme, early):
    configs = lab.config("a"), lab.config("b", "a")
    started = [lab.start(1, in_a_failed_repair, c, scheme, lab.folder, early) for c in configs]
    assert lab.results(started[-1]) == [lab.folder / "own"]


def without_a_batch(config, scheme, layout, path):
    """Its group goes on, and never deals it a batch."""
    job, _, notice.WAIT_S = Job(scheme, layout, length=10**6), listen(), 0.1
    with job.replica.found(config) as worker:
        job.sampler.batch = lambda *_: None
        signal.raise_signal(signal.SIGTERM)
        assert not list(worker.batches(torch.arange(10**6)))
        return worker.save(path)


@pytest.mark.parametrize(("scheme", "ranks"), [("streaming", 1), ("streaming", 2), ("replica", 1)])
def test_a_worker_that_has_no_batch_saves_on_its_notice(lab, scheme, ranks):
    layout, path = "ddp" if ranks > 1 else "plain", lab.folder / "saved"
    assert lab.run(ranks, without_a_batch, lab.config("a"), scheme, layout, path) == [path] * ranks


def ends_its_children(config):
    job, noticed = Job("replica", "plain"), listen()
    with job.replica.found(config):
        multiprocessing.current_process().daemon = False
        fork = multiprocessing.get_context("fork")
        statuses = []
        for _ in range(5):
            (child := fork.Process(target=time.sleep, args=[20])).start()
            child.terminate()
            child.join()
            statuses.append(child.exitcode)
        signal.raise_signal(signal.SIGTERM)
    return {*statuses}, noticed.is_set()


def test_a_child_ends_when_its_parent_terminates_it(lab):
    assert lab.run(1, ends_its_children, lab.config("a")) == [({-signal.SIGTERM}, True)]


def has_a_child_that_is_given_notice(config):
    job, noticed = Job("replica", "plain"), listen()

    def await_notice():
        while not noticed.is_set():
            time.sleep(0.01)

    with job.replica.found(config):
        multiprocessing.current_process().daemon = False
        fork = multiprocessing.get_context("fork")
        (child := fork.Process(target=await_notice)).start()
        (manager := fork.Process(target=os.kill, args=[child.pid, signal.SIGTERM])).start()
        manager.join(), child.join()
    return child.exitcode


def test_a_child_outlives_a_notice_from_anybody_else(lab):
    assert lab.run(1, has_a_child_that_is_given_notice, lab.config("a")) == [0]
