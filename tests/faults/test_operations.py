"""The faults that a scenario cannot express, one after another on one run, in a seeded order.

After each, three members must train on the right state, and the checkpoint must be right and no
older than before. Whoever was revoked stays out to the end.
"""

import contextlib
import os
import random
import re
import resource
import shutil
import signal
from pathlib import Path

import psutil
import pytest

import swarmfill
from tests.cli.site import eventually
from tests.faults import growing_job

SIZE = 3
NAMES = [f"w{number}" for number in range(24)]


class Run:
    def __init__(self, site, chance):
        self.site, self.chance = site, chance
        self.fresh, self.members, self.spare, self.revoked = iter(NAMES), [], None, []
        self.saved_step = 0
        site.program = [growing_job.__file__]
        site.issue(*NAMES)

    def log(self, name):
        return Path(name, "log").read_text()

    def step(self, name):
        """The last in which its gradient was used."""
        assert self.site.jobs[name].poll() is None, self.log(name)
        return max(map(int, re.findall(r"step (\d+), used True", self.log(name))), default=0)

    def take_steps(self, names, count):
        goal = max(map(self.step, names)) + count
        eventually(lambda: min(map(self.step, names)) >= goal)

    def fill(self):
        """The first founds the run, from the checkpoint if there is one."""
        while len(self.members) < SIZE:
            self.site.start(name := next(self.fresh), via=next(iter(self.members), ""))
            self.members.append(name)
        if not self.spare:
            self.site.stand_by(spare := next(self.fresh), via=self.members[0])
            self.spare = spare
        self.take_steps(self.members, 2)
        eventually(lambda: self.site.members(self.members[0], "voter") == [True] * SIZE)

    def save(self, *sources):
        pulled = self.site.run("pull", "checkpoint", *sources)
        assert pulled.exit_code == 0, pulled.output
        state = growing_job.state_at(0)
        step = swarmfill.restore(state, "checkpoint")
        growing_job.check(state, step)
        assert step >= self.saved_step
        self.saved_step = step

    def check(self):
        self.save(self.chance.choice(self.members))
        for name in self.revoked:
            self.site.launch(name, neighbors=self.site.addresses[self.chance.choice(self.members)])
            assert self.site.jobs.pop(name).wait(60) and "has been revoked" in self.log(name)

    @contextlib.contextmanager
    def heavy(self):
        Path("heavy").touch()
        yield
        Path("heavy").unlink()

    def replace(self, name, last_words):
        """It ends by itself and says why, and the standby takes its place."""
        assert self.site.jobs[name].wait(60) and last_words in self.log(name), self.log(name)
        self.site.kill(name)
        self.members.remove(name)
        self.site.jobs[self.spare].send_signal(signal.SIGUSR1)
        self.members, self.spare = [*self.members, self.spare], None

    def layout_grows_during_a_pause(self):
        name, *others = self.chance.sample(self.members, SIZE)
        reloads = self.log(name).count("reloaded True")
        os.killpg(self.site.jobs[name].pid, signal.SIGSTOP)
        eventually(lambda: name not in self.site.members(others[0]))
        with self.heavy():
            self.take_steps(others, 8)
        os.killpg(self.site.jobs[name].pid, signal.SIGCONT)
        self.take_steps(self.members, 2)
        assert self.log(name).count("reloaded True") > reloads

    def memory_runs_out(self):
        name = self.chance.choice(self.members)
        (sidecar,) = psutil.Process(self.site.jobs[name].pid).children()
        sidecar.rlimit(resource.RLIMIT_AS, (sidecar.memory_info().vms + (8 << 20),) * 2)
        with self.heavy():
            self.replace(name, "out of memory")

    def member_is_revoked(self):
        name, told = self.chance.sample(self.members, 2)
        shutil.copytree(name, f"stolen-{name}")
        del self.site.addresses[name]  # So that the name is not taken for its address.
        assert self.site.run("revoke", name, told, "--authority=run", "--yes").exit_code == 0
        self.replace(name, "has been revoked")
        self.revoked.append(f"stolen-{name}")

    def members_die_and_the_standby_is_recovered(self):
        self.site.kill(*self.members)
        eventually(lambda: self.site.run("status", self.spare).exit_code == 3)
        self.save(self.spare)
        recovered = self.site.run("recover", self.spare, "--yes")
        assert recovered.exit_code == 0, recovered.output
        self.members, self.spare = [self.spare], None
        self.take_steps(self.members, 2)

    def all_die_and_the_checkpoint_is_restored(self):
        self.site.kill(*self.members, self.spare)
        self.members, self.spare = [], None
        shutil.rmtree("operator")  # Only the checkpoint may remember who was revoked.
        shutil.copytree("forgetful", "operator")


@pytest.mark.parametrize("seed", range(int(os.environ.get("FAULT_SEEDS", "1"))))
def test_a_run_outlives_them_all(site, seed):
    run = Run(site, chance := random.Random(seed))
    shutil.copytree("operator", "forgetful")
    faults = [
        run.layout_grows_during_a_pause,
        run.memory_runs_out,
        run.member_is_revoked,
        run.members_die_and_the_standby_is_recovered,
    ]
    run.fill()
    for fault in (*chance.sample(faults, len(faults)), run.all_die_and_the_checkpoint_is_restored):
        print(fault.__name__)
        fault()
        run.fill()
        run.check()
