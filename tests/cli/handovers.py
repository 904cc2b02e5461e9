"""Small runs of real workers that can be handed over."""

import dataclasses
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill.cli import main
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net.authority import throwaway_run
from swarmfill.worker.saving import handover
from tests.cli.site import eventually
from tests.ports import free_address

NAMES = "a", "b", "c"
PROGRAM = """
import logging, os, time, numpy as np, swarmfill
from swarmfill.net.link import Service

logging.basicConfig(level=logging.INFO)
state = {"steps": np.zeros(1), "weights": np.random.rand(1 << 20)}

def apply(update):
    state["steps"] += 1
    state["weights"] += 1

config = swarmfill.Config.load()
if os.path.exists("prepares"):
    swarmfill.prepare(config)
if os.path.exists("found"):
    os.remove("found")
    worker = swarmfill.found(state, apply, config, size=3)
else:
    worker = swarmfill.standby(state, apply, config).wait() if os.path.exists("spare") else None
    worker = worker or swarmfill.join(state, apply, config)
with worker:
    worker._engine.life.drains = os.path.exists("drains")
    moved = worker.report.wire_bytes if worker.report else "founder"
    logging.info("entered: %d %d %s", Service.GROUP.value[2], worker.step, moved)
    while True:
        assert state["steps"] == worker.step
        time.sleep(0.05)
        logging.info("trains with %d", len(worker.commit(np.ones(4, np.float32)).contributors))
"""


@pytest.fixture
def run(site):
    site.issue(*NAMES)
    site.program = ["-c", PROGRAM]
    site.addresses = {name: free_address() for name in NAMES}
    (site.folder / "a/found").touch()
    return site


def start(site, *names, **settings):
    for name in names:
        given = {"listen": site.addresses[name], "handover_folder": "kept", **settings}
        site.launch(name, neighbors=site.addresses["a"], **given)


def entered(site, name):
    version, step, moved = site.logged(name, r"entered: (\d+) (\d+) (\w+)\n").groups()
    return int(version), int(step), moved if moved == "founder" else int(moved)


def hand_over(site, *options):
    """Gives the last step and the founder, once every worker has exited."""
    start(site, *NAMES)
    site.logged("a", "trains with 3")
    result = site.run("handover", "a", "--yes", *options)
    assert result.exit_code == 0, result.output
    for name in NAMES:
        assert site.jobs[name].wait() == 1
        site.logged(name, "HandedOver: .* has saved its copy")
    found = re.search(r"ended at step (\d+)\.\n.* and (\w) founds", result.output)
    return int(found[1]), found[2]


def start_voters(site):
    """Gives the run's id."""
    start(site, *NAMES)
    for name in NAMES:
        site.logged(name, "trains with 3")
    eventually(lambda: site.members("c", "voter") == [True] * 3)
    # `recover` asks about a lone survivor until a step that it has applied has been compared.
    seated_at = site.status("c")["group"]["step"]
    eventually(lambda: site.status("c")["group"]["step"] > seated_at + 2)
    return site.status("c")["group"]["run"]


def await_stop(site, name):
    eventually(lambda: site.status(name)["group"]["stall_cause"] in STOPPED_FOR_GOOD)


class Pair:
    """Two workers in this process, whose run has been handed over."""

    def __init__(self, folder):
        keys, at = throwaway_run(folder, ["a", "b"]), {name: free_address() for name in "ab"}
        common = {"neighbors": [*at.values()], "handover_folder": folder / "kept"}
        a, b = (swarmfill.Config(credentials=keys[n], listen=at[n], **common) for n in "ab")
        both, has_failed = threading.Event(), threading.Event()

        def train(enter, config):
            with pytest.raises(swarmfill.HandedOver), enter(self.state(), id, config) as worker:
                while not has_failed.is_set():
                    if len(worker.commit(np.ones(1)).contributors) == 2:
                        both.set()
            return worker.step

        def save_together(*arguments, save=handover.save):
            """The first to exit would leave a starved partner without the last record."""
            is_saved = save(*arguments)
            saved.wait(120)
            return is_saved

        saved = threading.Barrier(2)
        with pytest.MonkeyPatch.context() as patch, ThreadPoolExecutor() as pool:
            patch.setattr(handover, "save", save_together)
            steps = pool.map(train, (swarmfill.found, swarmfill.join), (a, b))
            both.wait()
            words = ["handover", at["a"], f"--credentials={keys['a']}", "--wait=0", "--yes"]
            if (result := CliRunner().invoke(main, words)).exit_code:
                has_failed.set()
                pytest.fail(f"{result.output} {result.exception!r}")
            founder = result.output.split()[-4]
            self.step = max(steps)
        pair = (dataclasses.replace(each, founder_wait_s=0) for each in (a, b))
        self.founder, self.other = sorted(pair, key=lambda each: each.listen != at[founder])

    @staticmethod
    def state():
        return {"w": np.zeros(4)}
