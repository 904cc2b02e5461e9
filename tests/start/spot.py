"""Stories of docs/fleets.md's recipe: everybody's neighbors are the holders and one founder."""

import asyncio
import dataclasses
import random
import shutil
from types import SimpleNamespace

from swarmfill import checkpoint
from swarmfill.net.credentials import Credentials
from swarmfill.ops import calling, wire
from swarmfill.start import calls, notes
from tests.start.fleet import Fleet
from tests.start.job import Unfit


def lives(seed):
    """The operator repeats commands, and founders fail, beside the faults of any upgrade."""
    dice = random.Random(f"spot {seed}")
    faults = ["starts", "replaces_some", "waits", "cuts", "kills", "freezes", "restarts_holders"]
    for _ in range(3):
        yield from dice.choice([(), ("loses_the_holders",), ("goes_back_from_a_handover",)])
        yield from ("hands_over_unattended", "replaces_all", "breaks_founders")
        yield from dice.choices(faults, k=dice.choice([0, 8]))
        yield from ("settles", "trains")


class Spot(Fleet):
    def __init__(self, folder, dice, is_closed):
        super().__init__(folder, dice, is_closed)
        self.failures = 0
        """So many more founders fail after they have won the votes."""

    def config(self, name):
        neighbors = [f"{each}:1" for each in ("a", *self.holders)]
        return dataclasses.replace(super().config(name), neighbors=neighbors)

    def donors(self, start):
        asked = start.members or self.config("a").neighbors
        return {address[0] for address in asked} & {*self.live.members}

    def before_founding(self, name):
        if self.failures and not notes.read(self.notes(name)) and not self.word(name).exists():
            self.failures -= 1
            raise Unfit

    async def breaks_founders(self):
        self.failures = self.dice.randint(1, 3)

    async def restarts_holders(self):
        for name in self.holders:
            await self.stop(name, saves=True)
        await self.starts(self.holders)

    async def loses_the_holders(self):
        """They restart together, with empty disks, after the founder was scaled down."""
        await self.settles()
        run = self.live
        for name in ("a", *self.holders):
            await self.stop(name, saves=True)
            shutil.rmtree(self.notes(name), ignore_errors=True)
        await self.starts(self.holders)
        assert await self.until(lambda: {*self.holders} <= {*run.members}, 60), "no holder is back"
        await self.settles()

    async def goes_back_from_a_handover(self):
        """The founder has an empty disk and finds nobody, so it never hears of the handover."""
        await self.settles()
        early = self.history[0]
        await self.hands_over_unattended()
        await self.stops_all()
        await self.replaces_all()
        self.file("a").write_bytes(early)
        self.word("a").touch()
        self.goes_back_to = checkpoint.read(self.file("a"), "judge")[0].step
        for name in "ab":
            self.start(name)
            assert await self.until(lambda name=name: self.run_of(name), 90)
        await self.starts(self.holders)
        await asyncio.sleep(30)
        await self.stop("a", saves=True)
        await self.settles()

    async def goes_on_without_the_holders(self):
        """A restored run saves to their checkpoint while they are down, and is then preempted."""
        self.shares_file = True
        self.file("a").parent.mkdir(exist_ok=True)
        self.save("a")
        await self.hands_over_unattended()
        await self.stops_all()
        await self.replaces_all()
        self.file("a").write_bytes(self._latest())
        self.word("a").touch()
        self.goes_back_to = checkpoint.read(self.file("a"), "judge")[0].step
        self.start("a")
        assert await self.until(lambda: self.live, 90)
        await self.trains()
        await self.is_preempted()
        await self.starts(self.names)
        assert not await self.until(lambda: self.live, 90)

    async def is_preempted(self):
        await self.stop("a", saves=True)

    async def play(self, script):
        task = asyncio.create_task(self._call_neighbors())
        try:
            await super().play(script)
        finally:
            task.cancel()

    async def _call_neighbors(self):
        while True:
            await asyncio.sleep(2)
            names = [*self.live.members] if self.live else []
            view = SimpleNamespace(members={x: SimpleNamespace(address=f"{x}:1") for x in names})
            for name in names:
                absent = calling.due(name, self.config(name).neighbors, view, self.dice)
                if absent and self.machines[name].awake.is_set():
                    with self.machines[name].acting():
                        call = wire.Share(b"", address=f"{name}:1")
                        await wire.ask_all(absent, Credentials.load(name), call, wire.Shared, 1)


class Unshared(Spot):
    """Only the restored run's founder knows of that run."""

    def file(self, name):
        (folder := self.folder / f"saved-{name}").mkdir(exist_ok=True)
        return folder / "c.safetensors"


class TrainersShare(Unshared):
    """The trainers keep no disks, and all name one checkpoint, which the holders never see."""

    def file(self, name):
        return super().file(name if name in self.holders else "a")

    async def is_preempted(self):
        await super().is_preempted()
        await self.replaces_all()

    def _program(self, name, config):
        if name not in self.holders:
            calls.name_checkpoint(config, self.file(name))
        return super()._program(name, config)


class LateFailure(Spot):
    """The founder fails once another trainer has joined it, out of the holders' reach."""

    is_due = False

    async def fails_after_founding(self):
        self.is_due = True
        await self.starts(["a", *self.holders])
        await asyncio.sleep(200)
        await self.stop("b", saves=True)

    def after_founding(self, name):
        if not self.is_due:
            return
        self.is_due, run = False, self.live
        self._cut(["b"], [name, *self.holders])
        self._enter("b", run)
        run.members.remove(name)
        self.machines[name].serve = None
        raise Unfit
