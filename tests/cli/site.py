"""Real workers, each a process in a folder of its own, and their operator."""

import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from click.testing import CliRunner

from swarmfill.cli import main
from swarmfill.net.authority import Authority
from tests.ports import free_port

ROOT = Path(__file__).parents[2]


def eventually(probe):
    deadline = time.monotonic() + 60
    while not (found := probe()):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    return found


def scrape(port):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), direct.open(f"http://127.0.0.1:{port}/metrics") as page:
        return page.read().decode()
    return ""


class Site:
    def __init__(self, folder):
        self.folder, self.host = folder, "localhost"
        self.jobs, self.addresses = {}, {}
        self.python = [sys.executable]
        self.program = [ROOT / "tests/cli/job.py", "--state-bytes=8000000", "--step-s=0.05"]

    def issue(self, *names):
        """`lab/name` is kept in the folder `name`."""
        run = Authority.create(self.folder / "run")
        for name in ("operator", *names):
            lab, _, worker = name.rpartition("/")
            if lab and not (self.folder / lab).exists():
                run.issue(self.folder / lab, f"{lab}/")
            (Authority.load(self.folder / lab) if lab else run).issue(self.folder / worker, name, 9)

    def launch(self, name, *arguments, neighbors="", found=None, **settings):
        settings = {
            "credentials": ".",
            "listen": f"{self.host}:0",
            "neighbors": neighbors,
        } | settings
        if not neighbors:
            resumes = (self.folder / name / "checkpoint.safetensors").exists()
            found = ("" if resumes else "new\n") if found is None else found
            (self.folder / name / "found").write_text(found)
        with (self.folder / name / "log").open("w") as log:
            self.jobs[name] = subprocess.Popen(
                [*self.python, *self.program, *arguments],
                cwd=self.folder / name,
                env=os.environ | {f"SWARMFILL_{k.upper()}": v for k, v in settings.items()},
                stderr=log,
                start_new_session=True,
            )

    def start(self, *names, via="", **settings):
        for name in names:
            self.launch(name, neighbors=self.addresses.get(via, ""), **settings)
        for name in names:
            self.addresses[name] = self.logged(name, r"a member at step \d+, on (\S+)")[1]

    def stand_by(self, name, via, **settings):
        self.addresses[name] = f"{self.host}:{free_port()}"
        settings |= {"neighbors": self.addresses[via], "listen": self.addresses[name]}
        self.launch(name, "--standby", **settings)
        eventually(lambda: self.run("status", name).exit_code == 0 and self.status(name)["trainer"])

    def logged(self, name, pattern):
        return eventually(lambda: re.search(pattern, (self.folder / name / "log").read_text()))

    def kill(self, *names):
        """All freeze before any dies: a group survives losing them one by one."""
        jobs = [self.jobs.pop(name) for name in names]
        for number, job in itertools.product((signal.SIGSTOP, signal.SIGKILL), jobs):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(job.pid, number)
        for job in jobs:
            job.wait()

    def run(self, *arguments, credentials="operator", **options):
        words = [self.addresses.get(word, word) for word in arguments]
        env = {"SWARMFILL_CREDENTIALS": credentials}
        return CliRunner().invoke(main, words, env=env, catch_exceptions=False, **options)

    def status(self, name):
        return json.loads(self.run("status", name, "--json").stdout)

    def members(self, name, field="name"):
        return [member[field] for member in self.status(name)["group"]["members"]]
