"""What is left when a run of two workers ends."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import swarmfill
from swarmfill.torch.connectors import Swarm
from swarmfill.torch.export import export
from swarmfill.torch.member import Worker
from tests.cli.site import eventually
from tests.torch.connectors.tools import BATCH, HuggingFace, llama, weights_of
from tests.torch.nodes import KILLED, die, hear, tell
from tests.worker.crashes import sidecar_pid

STEPS = 16


def life(config, dies_saving, swarm_options, options):
    """The founder goes ever more slowly from its third batch until the other has trained."""
    name, read = config.credentials.name, []

    def on_read(index):
        read.append(index)
        batches, within = divmod(len(read), BATCH)
        if batches > 2 and not within:
            tell(f"{name} trains")
            until = time.monotonic() + min(0.1 * 1.5**batches, 8)
            while time.monotonic() < until and not Path("b trains").exists():
                time.sleep(0.02)

    if dies_saving:
        Worker.save = lambda *_: die()
    swarm = Swarm(2, "checkpoint", config=config, inner_steps=4, **swarm_options)
    job = HuggingFace(swarm, STEPS, 400, on_read, **options)
    metrics = job.trainer.train().metrics
    samples_per_step = metrics["train_samples_per_second"] / metrics["train_steps_per_second"]
    return weights_of(job.model), samples_per_step


def ends(lab, founder_dies=False, swarm_options=(), **options):
    Path("found").write_text("new")
    founder = lab.start(1, life, lab.config("a"), founder_dies, dict(swarm_options), options)
    hear("a trains")
    joiner = lab.start(1, life, lab.config("b", "a"), False, dict(swarm_options), options)
    return *lab.ends(founder), *lab.results(joiner)


def exported():
    export("checkpoint", "exported")
    return weights_of(type(llama()).from_pretrained("exported"))


def test_the_last_checkpoint_is_written_although_the_first_worker_dies_writing_it(lab):
    founder, (weights, samples_per_step) = ends(lab, founder_dies=True)
    assert founder == KILLED and lab.run(1, exported) == [weights]
    assert samples_per_step == pytest.approx(BATCH, rel=0.02)


def test_a_schedule_free_optimizers_last_evaluation_leaves_the_groups_weights(lab):
    options = {"optim": "schedule_free_adamw", "lr_scheduler_type": "constant"}
    (first, _), (second, _) = ends(lab, evaluate_every=1000, **options)
    assert first == second


def test_workers_that_leave_the_saves_to_holders_write_nothing(lab):
    (first, _), (second, _) = ends(lab, swarm_options={"saves": False}, save_steps=2)
    assert first == second and not list(Path().glob("checkpoint*"))


def late(config):
    """The second worker's last call returns only when the first has left."""

    def batches(*arguments, **options):
        yield from Swarm.batches(swarm, *arguments, **options)
        if config.neighbors:
            hear("a has left")
            while swarm.worker.core.rank:
                time.sleep(0.02)
            swarm.worker.commit()

    swarm = Swarm(2, "checkpoint", config=config, founders=2, inner_steps=2, saves=False)
    swarm.batches = batches
    HuggingFace(swarm, 4, 64).trainer.train()
    tell(f"{config.credentials.name} has left")
    return swarm.writes


def test_only_one_worker_writes_the_tools_files_although_another_ends_as_rank_0(lab):
    Path("found").write_text("new")
    founder = lab.start(1, late, lab.config("a"))
    while Path("found").exists():
        time.sleep(0.02)
    assert lab.run(1, late, lab.config("b", "a")) + lab.results(founder) == [False, True]


def paused(config):
    """The second worker's machine stops before its first batch."""

    def batches(*arguments, **options):
        if config.neighbors:
            Path("sidecar").write_text(f"{sidecar_pid(swarm.worker.core)}")
            for pid in sidecar_pid(swarm.worker.core), os.getpid():
                os.kill(pid, signal.SIGSTOP)
        else:  # A member would get the last records, and finish from those when it wakes.
            hear("sidecar")
            eventually(lambda: {*swarm.worker.core.controls.members()} <= {swarm.worker.address})
        yield from Swarm.batches(swarm, *arguments, **options)

    swarm = Swarm(2, "checkpoint", config=config, founders=2, inner_steps=2)
    swarm.batches = batches
    HuggingFace(swarm, 4, 64).trainer.train()


def test_a_worker_that_was_paused_while_the_others_finished_says_so(lab):
    Path("found").write_text("new")
    founder = lab.start(1, paused, lab.config("a"))
    while Path("found").exists():
        time.sleep(0.02)
    sleeper = lab.start(1, paused, lab.config("b", "a"))
    try:
        lab.results(founder)
    finally:
        for pid in int(Path("sidecar").read_text()), sleeper[0][0]:
            os.kill(pid, signal.SIGCONT)
    [error] = lab.ends(sleeper)
    assert isinstance(error, swarmfill.WorkerClosed) and "have finished the run" in str(error)


@pytest.mark.parametrize(("workers", "status"), [(0, 2), (1, 1)])
def test_a_wrong_setting_ends_the_program_with_the_status_that_stops_its_restarts(
    tmp_path, workers, status
):
    """With a sound number of workers, it only lacks its credentials, which may yet come."""
    program = f"from swarmfill.torch.connectors import Swarm; Swarm({workers}, 'checkpoint')"
    env = os.environ | {"SWARMFILL_CREDENTIALS": "missing"}
    ended = subprocess.run(
        [sys.executable, "-c", program], cwd=tmp_path, env=env, capture_output=True, text=True
    )
    assert ended.returncode == status and "swarmfill.errors." in ended.stderr
