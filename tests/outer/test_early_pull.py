"""`prepare` beside a streaming run, with real sidecars and sockets."""

import contextlib
import dataclasses
import os
import signal
import subprocess
import sys

import numpy as np
import psutil
import pytest
import torch

import swarmfill
from swarmfill.outer.early_state import EarlyState
from swarmfill.start import notes
from swarmfill.torch.schemes.streaming.landing import Landing
from swarmfill.worker.joining import reseeding
from swarmfill.worker.joining.moving import Move
from swarmfill.worker.life.early import Early
from tests.cli.site import eventually
from tests.outer.holding import SAMPLES, Model, Run, build, kill
from tests.torch.conftest import one_thread as one_thread
from tests.torch.conftest import own_constructors as own_constructors

PREPARES = """
import sys, swarmfill
sys.modules["torch"] = None
config = swarmfill.Config(credentials=sys.argv[1], listen=sys.argv[2], neighbors=sys.argv[3:])
swarmfill.prepare(config)
sys.stdin.read()
raise ValueError("its model cannot be built")
"""


@pytest.fixture
def run(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


class Founder:
    """It trains only when told to, so no joiner in this process has to outrun it."""

    def __init__(self, config):
        self.scheme = build(Model())
        self.worker = self.scheme.found(config)
        self._batches = self.worker.batches(range(SAMPLES))
        self.pid = self.worker.core._engine.sidecar._process.result().pid

    def train(self, steps=8):
        for _ in range(steps):
            self.scheme._model(next(self._batches)).backward()
            self.worker.commit()


@pytest.fixture
def founder(run):
    with (made := Founder(run.config("w0"))).worker:
        made.train(3)
        yield made
        made.worker.core.interrupt()


@pytest.fixture
def config(run, founder):
    return run.config("w1", "w0")


@contextlib.contextmanager
def pulled(config):
    """Gives the early pull, once its copy is complete."""
    with swarmfill.prepare(config) as preparation:
        early = preparation._early
        eventually(lambda: early._engine and early._engine.life.check.parts)
        yield early


def sidecar_of(early):
    return psutil.Process(early._engine.sidecar._process.result().pid)


def learners(run):
    return [each["name"] for each in run.status("w0")["group"]["learners"]]


def on_meta():
    with torch.device("meta"):
        return build(Model())


def assert_trains(scheme, worker):
    for rows in worker.batches(range(SAMPLES)):
        scheme._model(rows).backward()
        if worker.name in worker.commit().contributors:
            break
    assert worker.core.controls.mismatches == worker.statistics().reloads == 0


def has_synced_weights(scheme):
    synced = torch.cat([scheme._synced.weights(at) for at in range(4)])
    live = [each.view(-1) for each in scheme._model.parameters() if each.requires_grad]
    return torch.equal(torch.cat(live), synced.float())


@pytest.fixture
def entered(monkeypatch):
    """By adapter, whether its model had the synced weights when its worker had been made."""
    found, kind = {}, type(on_meta())

    def worker(scheme, core, usual=kind.worker):
        made = usual(scheme, core)
        found[scheme] = has_synced_weights(scheme)
        return made

    monkeypatch.setattr(kind, "worker", worker)
    return found


@pytest.mark.parametrize("make", [on_meta, lambda: build(Model())])
def test_a_join_builds_on_the_copy_and_fetches_nothing_more(founder, config, entered, make):
    with pulled(config) as early:
        memory = [each.ctypes.data for each in early._stand_in.outer.arrays]
        wire_bytes, sidecar = early._engine._account.progress.wire_bytes, sidecar_of(early)
        founder.train()
        scheme, reports = make(), []
        with scheme.join(config, on_progress=reports.append) as worker:
            assert [each.data_ptr() for each in scheme._synced.tensors.values()] == memory
            assert worker.report.wire_bytes == wire_bytes and sidecar.is_running()
            assert worker.core.step > worker.report.snapshot_step + 4 and entered[scheme]
            assert reports[-1].verified_bytes == worker.report.state_bytes
            assert torch.equal(scheme._model.frozen, founder.scheme._model.frozen)
            assert torch.equal(scheme._model.table, torch.arange(64.0) / 64)
            assert_trains(scheme, worker)


def test_a_part_that_syncs_during_the_models_write_is_written_again(founder, config, monkeypatch):
    def write_together(landing, parts, usual=Landing.write_together):
        written, syncs = usual(landing, parts), scheme._synced.syncs
        eventually(lambda: founder.train(1) or scheme._synced.syncs > syncs + 4)
        return written

    monkeypatch.setattr(Landing, "write_together", write_together)
    with pulled(config), (scheme := on_meta()).join(config):
        eventually(lambda: scheme._synced.syncs >= founder.worker.step)
        assert not has_synced_weights(scheme)
        scheme._begin_training()
        assert has_synced_weights(scheme)


def test_a_join_in_the_middle_of_the_pull_goes_on_with_it(founder, config, entered, monkeypatch):
    begun = []

    def begin(early, usual=Early._begin):
        yield from usual(early)
        begun.append(early)
        eventually(lambda: early._life.is_called)

    monkeypatch.setattr(Early, "_begin", begin)
    with swarmfill.prepare(config):
        eventually(lambda: begun)
        with (scheme := on_meta()).join(config) as worker:
            phases = worker.report.phases
            assert phases["pin"] < phases["called"] < phases["checked"] and entered[scheme]
            assert_trains(scheme, worker)


def test_a_standby_builds_on_it_too(run, founder, config):
    with pulled(config), (scheme := on_meta()).standby(config) as spare:
        assert "move" in spare.core.report.phases
        spare.promote()
        assert_trains(scheme, spare.wait())


def test_a_state_that_adopts_no_memory_gets_a_copy(founder, config, entered):
    """So it is with an outer state on a GPU."""
    with pulled(config) as early:
        scheme, arrays = on_meta(), early._stand_in.outer.arrays
        scheme.state.adopt = lambda _: ()
        with scheme.join(config) as worker:
            assert "move" in worker.report.phases and entered[scheme]
            assert not any(map(np.any, arrays)), "the early copy has been freed"
            assert_trains(scheme, worker)


def test_it_keeps_the_seeded_state_recent(founder, config, monkeypatch):
    monkeypatch.setattr(reseeding, "_MOST_S", 0.0)
    taken = []
    monkeypatch.setattr(EarlyState, "take_seeded", lambda *given: taken.append(given))
    with pulled(config) as early:
        eventually(lambda: founder.train(1) or early._engine._arrays.reseeder.fetched)
        with on_meta().join(config):
            assert taken


def test_another_model_is_refused_as_ever_and_stays_as_it_was(run, founder, config):
    model = Model()
    model.frozen = torch.nn.Parameter(torch.ones(64, 32), requires_grad=False)
    before, scheme = model.words.weight.clone(), build(model)
    with pulled(config) as early, pytest.raises(swarmfill.LayoutMismatch, match="frozen") as error:
        arrays = early._stand_in.outer.arrays
        scheme.join(config)
    assert not error.value.state_changed and torch.equal(model.words.weight, before)
    assert not any(map(np.any, [*arrays, *scheme._synced.arrays]))
    eventually(lambda: not learners(run))


def test_other_settings_cost_only_the_copy(run, founder, config):
    with pulled(config), on_meta().join(dataclasses.replace(config, region="far")) as worker:
        assert "move" not in worker.report.phases
        assert "far" in {each["region"] for each in run.status("w1")["group"]["members"]}


@pytest.mark.parametrize("call", ["found", "restore"])
def test_a_program_with_a_state_of_its_own_frees_it_first(run, founder, config, call):
    file = run.folder / "run.safetensors"
    assert not run.command("pull", str(file), "w0").exit_code
    scheme = build(Model())
    with pulled(config) as early:
        arrays, sidecar = early._stand_in.outer.arrays, sidecar_of(early)
        if call == "restore":
            swarmfill.restore(scheme.state, file)
        else:
            with scheme.found(config):
                assert not any(each[1].any() for each in scheme._synced.arrays), "no momentum"
        assert not (sidecar.is_running() or any(map(np.any, arrays)))


def test_it_is_no_standby_and_no_survivor(run, founder, config):
    config = dataclasses.replace(config, stable=True, wanted_size=5)
    with pulled(config) as early:
        step = founder.worker.core.step + 3
        eventually(lambda: founder.train(1) or (early._engine.life.step > step and learners(run)))
        status = run.status("w0")
        assert (status["joining"], status["standbys"]) == (["w1"], [])
        assert [each["name"] for each in status["group"]["members"]] == ["w0"]
        assert not run.status("w1")["donor"]["holds_state"]
        kill(founder)
        assert run.command("recover", "w1", "--yes").exit_code


def test_a_sidecar_that_dies_costs_only_time(founder, config):
    with pulled(config) as early:
        sidecar_of(early).kill()
        eventually(lambda: not early._engine)
        with (scheme := on_meta()).join(config) as worker:
            assert_trains(scheme, worker)


def test_a_move_that_goes_wrong_is_found_and_pulled_again(founder, config, monkeypatch):
    def finish(move, usual=Move.finish):
        usual(move)
        scheme._model.frozen.data[0, 0] += 1

    monkeypatch.setattr(Move, "finish", finish)
    with pulled(config), (scheme := on_meta()).join(config) as worker:
        assert "move" not in worker.report.phases
        assert torch.equal(scheme._model.frozen, founder.scheme._model.frozen)
        assert_trains(scheme, worker)


def test_an_interrupt_is_not_taken_for_a_failure_of_the_early_pull(founder, config):
    scheme = on_meta()
    with pulled(config), pytest.raises(swarmfill.WorkerClosed, match="interrupted"):
        swarmfill.join(scheme.state, scheme.apply, config, on_start=lambda interrupt: interrupt())


def test_an_interrupted_join_leaves_a_state_that_nobody_can_found_from(founder, config):
    def interrupt(_):
        raise KeyboardInterrupt

    with pulled(config), pytest.raises(KeyboardInterrupt):
        (scheme := build(Model())).join(config, on_progress=interrupt)
    with pytest.raises(swarmfill.ConfigError, match="Cannot found a run"):
        scheme.found(config)
    with scheme.join(config) as worker:
        assert_trains(scheme, worker)


def test_a_bit_that_flips_just_before_the_join_is_found_with_no_sync(founder, config):
    with pulled(config) as early:
        scheme = on_meta()

        def flip(_):
            early._stand_in.outer.arrays[1][0, 7] ^= 0x4000

        with scheme.join(config, on_progress=flip) as worker:
            eventually(lambda: scheme._synced.seals.damaged or worker.statistics().reloads)


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_fork_gets_none_of_it_until_it_is_the_programs(founder, config):
    def child_sees(array):
        if not (child := os.fork()):
            os._exit(bool(array.any()))
        return bool(os.waitpid(child, 0)[1])

    with pulled(config) as early:
        assert not child_sees(array := early._stand_in.outer.arrays[0])
        with (scheme := on_meta()).join(config) as worker:
            assert "move" in worker.report.phases
            assert_trains(scheme, worker)
        assert child_sees(array)


@contextlib.contextmanager
def other_process(run, config):
    words = [config.credentials, config.listen, *config.neighbors]
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    environment = os.environ | {"TMPDIR": str(run.folder)}
    command = [sys.executable, "-c", PREPARES, *words]
    with subprocess.Popen(command, cwd=run.folder, env=environment, **pipes) as process:
        try:
            eventually(lambda: learners(run))
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("killed", [False, True])
def test_a_program_that_ends_leaves_nothing(run, founder, config, killed):
    files = {*run.folder.rglob("*")}
    with other_process(run, config) as process:
        founder.train()
        process.send_signal(signal.SIGKILL) if killed else process.stdin.close()
        assert process.wait() == (-9 if killed else 1)
        assert killed or process.stderr.read().count(b"Traceback") == 1
    eventually(lambda: not learners(run))
    assert {*run.folder.rglob("*")} == files


def test_one_process_prepares_and_gives_way_to_the_one_that_joins(run, founder, config):
    with other_process(run, config) as process:
        before = psutil.Process().children()
        with swarmfill.prepare(config):
            assert psutil.Process().children() == before
            with (scheme := on_meta()).join(config) as worker:
                assert not psutil.Process(process.pid).children()
                assert_trains(scheme, worker)


def test_a_further_rank_prepares_nothing(run, monkeypatch):
    monkeypatch.setenv("LOCAL_RANK", "3")
    before = psutil.Process().children()
    with swarmfill.prepare(run.config("w1", "w0")):
        assert psutil.Process().children() == before


def test_nothing_is_pulled_for_a_program_that_has_a_state(run, founder, config):
    def pulls(config):
        with swarmfill.prepare(config) as preparation:
            return preparation._early is not None

    noted = dataclasses.replace(config, handover_folder=run.folder / "handover")
    assert pulls(noted)
    (folder := notes.folder_of(noted, "w1")).mkdir(parents=True)
    note = notes.Note("copy", "00" * 16, 5, "w0", (), 1, 0.0, "mean", trained=True, length=None)
    notes.begin(folder, note)
    assert not pulls(noted) and not pulls(dataclasses.replace(config, reuse_state=True))
    on_meta().join(config).close()
    assert not pulls(config), "the last worker's state is still in this process"
