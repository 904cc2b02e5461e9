"""Servers in this process that stand for the members of a group."""

from __future__ import annotations

import contextlib
import copy
import ctypes
import mmap
import threading
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.state.tree import Tree
from swarmfill.transfer import Puller, Server

RUN = b"run"


def make_state(step: int = 0, size: int = 6_000_000, tensors: int = 23) -> dict:
    random = np.random.default_rng(1)
    cuts = np.sort(random.integers(0, size // 4, tensors - 1))
    words = random.standard_normal(size // 4, np.float32) + step
    return {"step": step, "arrays": [part.copy() for part in np.split(words, cuts)]}


def blank(state: dict) -> dict:
    return {"step": -1, "arrays": [np.zeros_like(array) for array in state["arrays"]]}


def same(ours: dict, theirs: dict) -> bool:
    pairs = zip(ours["arrays"], theirs["arrays"], strict=True)
    return ours["step"] == theirs["step"] and all(a.tobytes() == b.tobytes() for a, b in pairs)


class Member:
    """A server and the `Directory` that it sees."""

    def __init__(self, rig: Rig, name: str, budget_bytes: int | None) -> None:
        self.rig, self.name, self.run = rig, name, RUN
        self.server = Server(
            rig.credentials(name), "127.0.0.1:0", budget_bytes=budget_bytes, group=self
        )
        self.address = self.server.address
        self.state: dict = {}

    def publish(self, state: dict) -> None:
        with self.server.changing():
            self.state = copy.deepcopy(state)
        self.server.publish(state["step"], self.state)

    def step(self, change=lambda state: None) -> None:
        with self.server.changing():
            self.state["step"] += 1
            change(self.state)
        self.server.publish(self.state["step"], self.state)

    @property
    def pool(self):
        return self.server._donor._server.orders.pool

    def run_id(self) -> bytes | None:
        return self.run

    def addresses(self) -> list[str]:
        return [each.address for each in self.rig.members if each is not self]


class Follower:
    """The `Directory` of a standby or a joiner, which follows the run and is no member."""

    def __init__(self, proven_members: int = 1, stopped: bool = False) -> None:
        self._credit = RUN, False, proven_members, stopped

    def run_id(self) -> None:
        return None

    def addresses(self) -> list[str]:
        return []

    def credit(self, asker: str) -> tuple[bytes, bool, int, bool]:
        return self._credit


class Rig:
    def __init__(self, folder: Path) -> None:
        self._folders = throwaway_run(
            folder, [*(f"w{n}" for n in range(8)), *(f"j{n}" for n in range(8))]
        )
        self.members: list[Member] = []
        self.dead: list[Member] = []

    def credentials(self, name: str) -> Credentials:
        return Credentials.load(self._folders[name])

    def start(self, *states: dict, budget_bytes: int | None = None) -> list[Member]:
        for state in states:
            self.members.append(Member(self, f"w{len(self.members)}", budget_bytes))
            self.members[-1].publish(state)
        return self.members[-len(states) :]

    def kill(self, *members: Member) -> None:
        for member in members:
            if member not in self.dead:
                self.dead.append(member)
                member.server.close()

    def puller(self, neighbors: Sequence[Member | str], name: str = "j0", **options) -> Puller:
        addresses = [each if isinstance(each, str) else each.address for each in neighbors]
        return Puller(self.credentials(name), addresses, **options)

    def pull(self, state: dict, neighbors: Sequence[Member | str], **options):
        with self.puller(neighbors) as puller:
            return puller.pull(Tree(state), **options)


def stamp(state: dict) -> dict:
    """Makes every block of `make_state` tell the step."""
    for array in state["arrays"]:
        array[::4096] = state["step"]
    return state


@contextlib.contextmanager
def training(members: Sequence[Member], period_s: float = 0.02):
    """They step together. Their states must be stamped."""
    stop = threading.Event()

    def train():
        while not stop.wait(period_s):
            for member in members:
                member.step(stamp)

    (trainer := threading.Thread(target=train)).start()
    try:
        yield
    finally:
        stop.set()
        trainer.join()


def roll(puller: Puller, tree: Tree, may_advance=lambda: False, apply=None, on_progress=None):
    """What a worker does with a pull in parts."""
    calls = {"on_pinned": lambda *_: None, "on_progress": on_progress or (lambda _: None)}
    drive = puller.roll(tree, min_step=0, shunned=frozenset(), **calls)
    drive.run(drive.join.begin(False))
    while not (passed := drive.run(drive.join.check())):
        if may_advance() and (scope := drive.run(drive.join.advance())) is not None:
            apply(scope)
        else:
            drive.run(drive.join.fetch())
    return passed.pulled


def resident_bytes(memory: mmap.mmap | None) -> int:
    """How much of shared memory has pages, whoever has mapped them. It touches none."""
    if memory is None:
        return 0
    pages = np.zeros(-(-len(memory) // mmap.PAGESIZE), np.uint8)
    start = np.frombuffer(memory, np.uint8).ctypes.data_as(ctypes.c_void_p)
    flags = pages.ctypes.data_as(ctypes.c_void_p)
    assert ctypes.CDLL(None).mincore(start, ctypes.c_size_t(len(memory)), flags) == 0
    return int((pages & 1).sum()) * mmap.PAGESIZE
