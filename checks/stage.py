"""What a drill can do to its workers, and expect of them."""

import asyncio
import random
import signal
import time
from collections.abc import Awaitable, Callable
from itertools import pairwise

from checks import network
from checks.commands import Operator
from checks.records import Record, read
from checks.supervisor import Life, Supervisor, running, send

PATIENCE_S = 60  # The documents give no figure. This is twice what `live` allows.


class MissedError(Exception):
    """An outcome did not come, so the rest of the drill has no meaning."""


def since(life: Life, kind: str, t: float = 0) -> list[Record]:
    records = read(life.path) if life.path.exists() else []
    return [r for r in records if r["kind"] == kind and r["t"] > t]


class Drill:
    def __init__(self, supervisor: Supervisor) -> None:
        options = supervisor.options
        self.supervisor = supervisor
        self.operator = Operator(options.folder, options.operator, supervisor.record)
        self.rng = random.Random(options.fault_seed)
        self.started: list[Life] = []
        self.neighbors: list[str] = []  # By default, everybody who is running.

    def require(self, what: str, met: bool) -> None:
        self.supervisor.record("expected", what=what, met=met)
        if not met:
            raise MissedError(what)

    async def expect(self, what: str, happened: Callable[[], object]) -> None:
        deadline = time.time() + PATIENCE_S
        while not happened() and time.time() < deadline:
            await asyncio.sleep(0.05)
        self.require(what, bool(happened()))

    def addresses(self, lives: list[Life]) -> list[str]:
        return [self.supervisor.address(life.slot) for life in lives]

    async def start(self, role: str, build: str = "sound", *words: str, founding: int = 0) -> Life:
        alive = [life for life in self.started if running(life.trainer)]
        neighbors = self.neighbors or self.addresses(alive)
        life = await self.supervisor.launch(
            len(self.started), role, neighbors, build, *words, founding=founding
        )
        self.started.append(life)
        return life

    async def group(self, size: int) -> list[Life]:
        members: list[Life] = []
        for _ in range(size):
            members.append(await self.start("join" if members else "found"))
            await self.train(*members)
        return members

    async def standby(self) -> Life:
        life = await self.start("standby")
        await self.expect("the standby has the state", lambda: since(life, "standing"))
        return life

    async def train(self, *lives: Life) -> None:
        """Enough steps for a seat and a vote."""
        now = time.time()
        await self.expect(
            f"{[life.path.stem for life in lives]} train",
            lambda: all(sum(r["used"] is True for r in since(x, "commit", now)) > 8 for x in lives),
        )

    async def stop(self, *lives: Life) -> None:
        def stopped(life: Life) -> bool:
            """A joiner whose parts never match needs a whole pull, which a budget may refuse."""
            return any(
                r["type"] == "NotReproducible"
                or (r["type"] == "JoinRefused" and "snapshot_budget_bytes" in r["text"])
                for r in since(life, "error")
            )

        what = f"{[life.path.stem for life in lives]} stop with the documented error"
        await self.expect(what, lambda: all(map(stopped, lives)))

    async def flip(self, life: Life) -> float:
        now = time.time()
        await self.supervisor.strike(life, "flip", self.rng)
        return now

    async def cut(self, life: Life, lasts_s: float) -> None:
        self.supervisor.record("fault", life=life.path.stem, fault="cut", lasts_s=lasts_s)
        network.cut(life.slot, "cut", on=True)
        await asyncio.sleep(lasts_s)
        network.cut(life.slot, "cut", on=False)

    async def repaired(self, life: Life, flipped_at: float) -> None:
        await self.expect(
            f"{life.path.stem} repairs itself",
            lambda: any(r["reloaded"] for r in since(life, "commit", flipped_at)),
        )

    async def kill(self, doomed: list[Life]) -> None:
        send([p for x in doomed for p in (x.trainer, *x.trainer.children())], signal.SIGSTOP)
        self.supervisor.record("disaster")
        await asyncio.gather(*(self.supervisor.strike(x, "kill", self.rng) for x in doomed))

    async def survive(self, doomed: list[Life], left: list[Life]) -> None:
        """They die at once, silently or not, and cost the rest one gap of under 3 s."""
        now = time.time()
        send([p for x in doomed for p in (x.trainer, *x.trainer.children())], signal.SIGSTOP)
        await asyncio.sleep(self.rng.choice([0, 10]))
        await asyncio.gather(*(self.supervisor.strike(x, "kill", self.rng) for x in doomed))
        await self.train(*left)
        for life in left:
            times = [r["t"] for r in since(life, "commit", now - 3)]
            gap_s = max(after - before for before, after in pairwise(times))
            self.require(f"the gap of {life.path.stem}, {gap_s:.1f} s, is under 3 s", gap_s < 3)

    def hide(self, slot: int, on: bool = True) -> None:
        network.hide(slot, self.supervisor.options.port + slot, on)

    async def status(self, life: Life) -> Record:
        return (await self.operator.status(self.addresses([life])))[1]

    async def voters(self, life: Life) -> set[str]:
        return {each["name"] for each in (await self.status(life))["members"] if each["voter"]}

    async def save(self, lives: list[Life]) -> None:
        code = await self.operator.pull(self.addresses(lives), self.rng, killed=0)
        self.require("`pull` succeeds", code == 0)

    async def rescue(self, survivors: list[Life]) -> None:
        """Saves the last copies, recovers the run from them, and has a newcomer join it."""
        await asyncio.sleep(self.rng.uniform(5, 15))
        code = await self.operator.pull(self.addresses(survivors), self.rng, salvage=True)
        self.require("the last copy is saved", code in (0, 4))
        now = time.time()
        done = await self.operator.recover(self.addresses(survivors), needed=True)
        self.require("the run is recovered", done)
        await self.expect("one trains", lambda: any(since(x, "commit", now) for x in survivors))
        for life in survivors:
            if since(life, "standing") and not since(life, "member"):
                await self.supervisor.strike(life, "promote", self.rng)
        await self.train(*survivors)
        await self.train(await self.start("join"))

    async def run(self, drill: Callable[["Drill"], Awaitable[None]]) -> None:
        self.supervisor.record("plan", start_at=0, calm_at=0, end=0)
        try:
            await drill(self)
        except MissedError:
            pass  # It is on record.
        finally:
            await asyncio.gather(
                *(self.supervisor.strike(x, "kill", self.rng) for x in self.started)
            )
            await asyncio.gather(*(life.process.wait() for life in self.started))
