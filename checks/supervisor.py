"""Keeps one machine's workers running, and harms them from a seed.

Residents stay until a fault ends them. Visitors join, linger and go, again and again.
Options that it does not know are passed to the client.
"""

import argparse
import asyncio
import contextlib
import math
import os
import random
import signal
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from checks import network
from checks.client import BUILDS, NOTICE
from checks.commands import Operator
from checks.records import Recorder, read

FATAL = ["kill", "kill-trainer", "kill-sidecar", "vanish", "term"]
SURVIVABLE = ["pause", "pause-trainer", "flip", "save"]
EXIT_WITHIN_S = 15
MISBUILT_S = 45  # A misbuilt worker that has not failed by then is ended.


@dataclass
class Life:
    path: Path
    slot: int
    build: str
    process: asyncio.subprocess.Process
    trainer: psutil.Process
    dying: asyncio.Lock = field(default_factory=asyncio.Lock)  # Held while its end is watched.

    @property
    def name(self) -> str:
        return self.path.stem.rpartition("-")[0]

    def wrote(self, kind: str, within_s: float = float("inf")) -> bool:
        records = read(self.path, 32_000) if self.path.exists() else []
        return any(r["kind"] == kind and time.time() - r["t"] < within_s for r in records)

    async def until(self, kind: str) -> None:
        while not self.wrote(kind):
            await asyncio.sleep(0.05)

    async def loading(self, patience_s: float) -> bool:
        """Waits for a join or a repair to be under way."""
        for _ in range(int(patience_s / 0.05)):
            if self.wrote("loading", within_s=0.3):
                return True
            await asyncio.sleep(0.05)
        return False


def send(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def running(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


class Supervisor:
    def __init__(self, options: argparse.Namespace, passed_on: list[str]) -> None:
        self.options, self.passed_on = options, passed_on
        self.record = Recorder(options.folder / f"supervisor-{options.names[0]}.jsonl")
        self.calm_at = options.start_at + options.faults_s
        self.end_at = self.calm_at + options.calm_s
        self.lives: dict[str, Life] = {}
        self.survivable = SURVIVABLE + list(network.CUTS) * bool(options.link_mbit_s)
        self.peace = asyncio.Event()  # Cleared during a disaster, when nothing else may happen.
        self.peace.set()
        self.lasting = 0  # Pauses and cuts that have yet to end.
        self.neighbors = options.neighbors or list(map(self.address, range(options.residents)))

    def address(self, slot: int) -> str:
        host = network.host(slot) if self.options.link_mbit_s else self.options.host
        return f"{host}:{self.options.port + slot}"

    async def start(self, slot: int, role: str, rng: random.Random) -> Life:
        options = self.options
        name = options.names[slot]
        neighbors = rng.sample(self.neighbors, min(len(self.neighbors), rng.randint(4, 8)))
        if options.undialable:  # It must list a member that it can dial.
            undialable = {self.address(options.names.index(each)) for each in options.undialable}
            neighbors += [each for each in self.neighbors if each not in {*undialable, *neighbors}]
        founding = options.found_together and slot < options.residents and name not in self.lives
        if time.time() < options.start_at:
            neighbors = self.neighbors[:1]
        build = "sound"
        if slot >= options.residents and role == "join" and rng.random() < options.misbuilt:
            build = rng.choice(
                [b for b in BUILDS[1:] if b != "length" or "gather" not in self.passed_on]
            )
        size = options.residents * options.machines if founding else 0
        return await self.launch(slot, role, neighbors, build, founding=size)

    async def launch(
        self, slot: int, role: str, neighbors: list[str], build: str, *words: str, founding: int = 0
    ) -> Life:
        options = self.options
        name = options.names[slot]
        path = options.folder / f"{name}-{time.time_ns() // 10**6}.jsonl"
        settings = {
            "SWARMFILL_CREDENTIALS": str(options.credentials / name),
            "SWARMFILL_LISTEN": self.address(slot)
            if options.link_mbit_s
            else f"{options.bind}:{options.port + slot}",
            "SWARMFILL_ADVERTISE": self.address(slot),
            "SWARMFILL_NEIGHBORS": "" if role == "found" else ",".join(neighbors),
            "SWARMFILL_REGION": options.region,
            "TMPDIR": str(options.folder),  # For the rescue files of killed workers.
        }
        command = [sys.executable, "-m", "checks.client", role, str(path), *self.passed_on]
        command += ["--build", build, *words]
        if founding:
            command += ["--founding", str(founding)]
            settings["SWARMFILL_REUSE_STATE"] = "true"
        if name in options.stable:
            settings["SWARMFILL_STABLE"] = "true"
        if name in options.undialable:
            command.append("--undialable")
        if options.budget_bytes:
            settings["SWARMFILL_SNAPSHOT_BUDGET_BYTES"] = str(options.budget_bytes)
        if options.link_mbit_s:
            command = network.inside(slot) + command
        with path.with_suffix(".log").open("wb") as log:
            process = await asyncio.create_subprocess_exec(
                *command, env=os.environ | settings, stdout=log, stderr=log, start_new_session=True
            )
        self.lives[name] = Life(path, slot, build, process, psutil.Process(process.pid))
        return self.lives[name]

    async def harm(self, life: Life, fault: str, rng: random.Random) -> None:
        """Faults that fall due in a disaster are dropped: all at once, they would be another."""
        if fault == "promote" or life.build in BUILDS[2:]:
            await self.peace.wait()
        if self.peace.is_set():
            await self.strike(life, fault, rng)

    async def strike(self, life: Life, fault: str, rng: random.Random) -> None:
        if not running(life.trainer):
            return
        sidecars: list[psutil.Process] = []
        with contextlib.suppress(psutil.NoSuchProcess):
            sidecars = life.trainer.children(recursive=True)
        if fault == "kill-sidecar" and not sidecars:
            fault = "kill"
        everyone = [life.trainer, *sidecars]
        lasts_s = (
            rng.choice([0.3, 1, 2, 5, 12, 25]) if fault.startswith(("pause", "van", "cut")) else 0
        )
        self.record("fault", life=life.path.stem, fault=fault, lasts_s=lasts_s)
        if fault in network.CUTS:
            network.cut(life.slot, fault, on=True)
            await self.last(lasts_s, lambda: network.cut(life.slot, fault, on=False))
            return
        targets, first, second = {
            "kill": (everyone, signal.SIGKILL, None),
            "kill-trainer": ([life.trainer], signal.SIGKILL, None),
            "kill-sidecar": (sidecars, signal.SIGKILL, None),
            "vanish": (everyone, signal.SIGSTOP, signal.SIGKILL),
            "term": ([life.trainer], signal.SIGTERM, None),
            "end": ([life.trainer], signal.SIGTERM, None),
            "pause": (everyone, signal.SIGSTOP, signal.SIGCONT),
            "pause-trainer": ([life.trainer], signal.SIGSTOP, signal.SIGCONT),
            "flip": ([life.trainer], signal.SIGUSR2, None),
            "save": ([life.trainer], NOTICE, None),
            "promote": ([life.trainer], signal.SIGUSR1, None),
        }[fault]
        send(targets, first)
        if second:
            await self.last(lasts_s, lambda: send(targets, second))
        if fault in (*FATAL, "end"):
            async with life.dying:
                await self.watch_end(life, fault, everyone)

    async def last(self, seconds: float, undo: Callable[[], None]) -> None:
        self.lasting += 1
        try:
            await asyncio.sleep(seconds)
        finally:
            undo()
            self.lasting -= 1

    async def watch_end(self, life: Life, fault: str, everyone: list[psutil.Process]) -> None:
        for _ in range(EXIT_WITHIN_S * 10):  # Counted, so that a frozen machine is not a hang.
            if not any(map(running, everyone)):
                return
            await asyncio.sleep(0.1)
        left = ["trainer" if p is life.trainer else "sidecar" for p in everyone if running(p)]
        self.record("lingered", life=life.path.stem, fault=fault, left=left)
        send(everyone, signal.SIGKILL)

    async def turn(self, rng: random.Random, slot: int) -> None:
        """Waits for this resident's turn. Machines take turns by the clock, and never talk."""
        options = self.options
        cycle_s = options.turn_s * options.machines * options.residents
        first_at = options.start_at + options.turn_s * (slot * options.machines + options.machine)
        wait_s = max(first_at - time.time(), (first_at - time.time()) % cycle_s)
        await asyncio.sleep(wait_s + rng.uniform(0, options.turn_s * 0.7))

    def may_kill(self, life: Life) -> bool:
        """A kill in a stalled group, or beside a power loss, could end the majority for good."""
        planned = [r for path in self.options.folder.glob("outside*.jsonl") for r in read(path)]
        return life.wrote("commit", within_s=1.5) and not any(
            r["fault"] == "power-loss" and abs(r["t"] - time.time()) < 8 for r in planned
        )

    async def torment(self, life: Life, slot: int, role: str, rng: random.Random) -> None:
        options = self.options
        await life.until("start")
        if life.build in BUILDS[2:]:
            await asyncio.sleep(MISBUILT_S)
            await self.harm(life, "term", rng)
            return
        faults = self.survivable + FATAL * (slot >= options.spared) + ["flip"] * 2
        if options.start_at < time.time() < self.calm_at and rng.random() < 0.45:
            aimed = rng.random() < 0.7 and await life.loading(3)
            await asyncio.sleep(rng.uniform(0, options.join_s / (3 if aimed else 1)))
            await self.harm(life, rng.choice(faults), rng)
        if role == "standby":
            await life.until("standing")
            await asyncio.sleep(rng.uniform(1, 8))
            if time.time() < self.calm_at and rng.random() < 0.3:
                await self.harm(life, rng.choice(faults), rng)
            await self.harm(life, "promote", rng)
        await life.until("commit")
        while True:
            if slot < options.residents:
                await self.turn(rng, slot)
                fault = rng.choice(faults) if time.time() < self.calm_at else None
            else:
                await asyncio.sleep(rng.uniform(2, 15))
                fault = rng.choice(faults) if time.time() < self.calm_at else "term"
                if fault in FATAL and rng.random() < 0.6:
                    fault = "term"
            if slot < options.residents and rng.random() < 0.6:
                await self.serving(options.turn_s * 0.3)
            if fault and (fault not in FATAL or self.may_kill(life)):
                await self.harm(life, fault, rng)
            if fault == "flip" and rng.random() < 0.5 and await life.loading(3):
                fault = rng.choice(faults)
                if fault not in FATAL or self.may_kill(life):
                    await self.harm(life, fault, rng)

    async def serving(self, patience_s: float) -> None:
        """Waits for any worker of this machine to pull, so that a fault meets a donor at work."""
        waits = [asyncio.create_task(life.loading(patience_s)) for life in self.lives.values()]
        try:
            await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for wait in waits:
                wait.cancel()

    async def disaster(self, operator: Operator, rng: random.Random) -> None:
        """Kills a majority of the voters at once. Then it salvages, and recovers the run."""
        while self.lasting:
            await asyncio.sleep(0.1)
        await asyncio.sleep(6)
        everyone = [self.address(x.slot) for x in self.lives.values() if x.wrote("commit", 2)]
        if not everyone:
            return
        await operator.recover(everyone, needed=False)
        _, group = await operator.status(everyone)
        voters = [member["name"] for member in group["members"] if member["voter"]]
        doomed = rng.sample(voters, len(voters) // 2 + 1)
        left = [self.lives[m["name"]] for m in group["members"] if m["name"] not in doomed]
        left = [life for life in left if life.build in BUILDS[:2] and running(life.trainer)]
        trainers = [self.lives[name].trainer for name in doomed]
        # Stopped first, since the group evicts the dead faster than they can be killed in turn.
        victims = [process for each in trainers for process in (each, *each.children())]
        send(victims, signal.SIGSTOP)
        self.record("disaster", doomed=doomed, left=[life.path.stem for life in left])
        await asyncio.gather(*(self.strike(self.lives[name], "kill", rng) for name in doomed))
        left = [life for life in left if life.name not in self.options.undialable]
        addresses = [self.address(life.slot) for life in left]
        await asyncio.sleep(5)
        for life, address in zip(left, addresses, strict=True):
            code, group = await operator.status([address])
            cause, text = group.get("stall_cause"), group.get("stalled")
            self.record(
                "stall", life=life.path.stem, code=code, cause=cause, text=text, missing=doomed
            )
        if len(left) >= 3:
            await self.strike(rng.choice(left), "flip", rng)
        await operator.pull(addresses, rng, salvage=True)
        spares = [
            self.address(x.slot)
            for x in self.lives.values()
            if x not in left and running(x.trainer)
        ]
        await operator.recover(addresses + spares, needed=True)
        await asyncio.sleep(5)

    async def operate(self) -> None:
        options = self.options
        operator = Operator(options.folder, options.operator, self.record)
        rng = random.Random(f"{options.fault_seed} operator")
        await asyncio.sleep(options.start_at - time.time())
        due_at = time.time() + options.disaster_s
        while time.time() < self.end_at - 20:
            await asyncio.sleep(rng.uniform(2, 12))
            if due_at < time.time() < self.calm_at:
                self.peace.clear()
                await self.disaster(operator, rng)
                self.peace.set()
                due_at = time.time() + options.disaster_s
            else:
                await operator.pull(self.neighbors, rng)

    async def keep(self, slot: int) -> None:
        options = self.options
        earlier = len(list(options.folder.glob(f"{options.names[slot]}-*.jsonl")))
        rng = random.Random(f"{options.fault_seed} {options.names[slot]} {earlier}")
        founds = options.found and slot == 0 and not earlier
        visitor = slot >= options.residents
        while True:
            rest_s = rng.uniform(0, options.visit_gap_s if visitor else 3)
            if visitor:
                rest_s += max(0, options.start_at - time.time())
            if time.time() + rest_s > self.end_at - 15:
                return
            await asyncio.sleep(0 if founds else rest_s)
            await self.peace.wait()
            role = "found" if founds else "standby" if visitor and rng.random() < 0.3 else "join"
            founds = False
            life = await self.start(slot, role, rng)
            torment = asyncio.create_task(self.torment(life, slot, role, rng))
            try:
                await asyncio.wait_for(life.process.wait(), self.end_at - time.time())
                async with life.dying:
                    pass
            except TimeoutError:
                pass
            finally:
                if torment.done():
                    torment.result()
                torment.cancel()
                await asyncio.wait([torment])
                if life.process.returncode is None:
                    await self.strike(life, "end", rng)
            self.record("exit", life=life.path.stem, code=await life.process.wait())

    async def run(self) -> None:
        self.record("plan", start_at=self.options.start_at, calm_at=self.calm_at, end=self.end_at)
        tasks = [*map(self.keep, range(len(self.options.names)))]
        await asyncio.gather(*tasks, *([self.operate()] if self.options.operator else []))


def arguments(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, allow_abbrev=False)
    add = parser.add_argument
    add("folder", type=Path, help="for records and logs")
    add("--credentials", type=Path, required=True, help="holds a folder for each name")
    add("--names", nargs="+", required=True, help="residents first, then visitors")
    add("--residents", type=int, default=2)
    add("--spared", type=int, default=0, help="residents that are never killed")
    add("--neighbors", nargs="+", help="residents' addresses, the founder's first; default: these")
    add("--found-together", action="store_true", help="the residents build the same first state")
    add("--budget-bytes", type=int, help="each worker's snapshot budget")
    add("--link-mbit-s", type=int, help="gives each worker a link of its own, which is also cut")
    add("--tuned", type=float, default=0, help="the share of those links' hosts that are tuned")
    add("--undialable", nargs="+", default=[], help="names on those links that nobody can dial")
    add("--stable", nargs="+", default=[], help="names that have the setting `stable`")
    add("--misbuilt", type=float, default=0.3, help="the share of visitors that make a mistake")
    add("--operator", type=Path, help="credentials with which to save checkpoints and recover")
    add("--disaster-s", type=float, default=math.inf, help="between losses of the majority")
    add("--found", action="store_true", help="the first name founds the run, in its first life")
    add("--host", default="127.0.0.1", help="as the others dial it")
    add("--bind", default="127.0.0.1")
    add("--port", type=int, default=7400, help="the first of one for each name")
    add("--region", default="default")
    add("--machine", type=int, default=0, help="this one's number, from 0")
    add("--machines", type=int, default=1)
    add("--start-at", type=float, default=time.time() + 10, help="Unix time, the same everywhere")
    add("--faults-s", type=float, default=60)
    add("--calm-s", type=float, default=60, help="after the faults: only joins and leaves")
    add("--turn-s", type=float, default=6, help="one resident of the run is harmed in each turn")
    add("--visit-gap-s", type=float, default=10, help="the longest rest between a visitor's lives")
    add("--join-s", type=float, default=1.5, help="faults aimed at a join land within this time")
    add("--fault-seed", type=int, default=0)
    return parser


def set_up(options: argparse.Namespace) -> None:
    options.folder.mkdir(parents=True, exist_ok=True)
    if options.link_mbit_s:
        slots = range(len(options.names))
        network.build(len(slots), options.link_mbit_s)
        rng = random.Random(f"{options.fault_seed} hosts")
        for slot in rng.sample(slots, round(options.tuned * len(slots))):
            network.tune(slot, options.port + slot)
        for slot in map(options.names.index, options.undialable):
            network.hide(slot, options.port + slot)


def main() -> None:
    options, passed_on = arguments(__doc__).parse_known_args()
    began = time.time()
    set_up(options)
    if options.link_mbit_s:  # One machine, so nobody else keeps to this clock.
        options.start_at += time.time() - began
    asyncio.run(Supervisor(options, passed_on).run())


if __name__ == "__main__":
    main()
