"""Random handovers, undos, restores, recoveries, requeues and faults end in one right run.

`SEQUENCE_SEEDS=FIRST:STOP` plays other seeds.
"""

import asyncio
import contextlib
import logging
import os
import random
import re
import shutil

import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.net.credentials import Credentials
from swarmfill.start import notes
from swarmfill.start.recovering import descent_of_recovery
from swarmfill.start.take_over import TakeOver
from tests.start import stage
from tests.start.closed_job import Job

log = logging.getLogger(__name__)

SEEDS = range(*map(int, os.environ.get("SEQUENCE_SEEDS", "0:24").split(":")))
ONCE_FAILED = 224, 315, 429, 448, 911, 1502, 1507, 1803


class Story(Job):
    """The operator never confirms anything false, and follows the advice in the logs."""

    def some(self):
        return self.dice.sample(self.names, self.dice.randint(1, len(self.names)))

    async def pause(self, most_s=10):
        await asyncio.sleep(most_s * self.dice.random() ** 2)

    async def until(self, is_done, seconds):
        for _ in range(seconds):
            if is_done():
                return True
            await asyncio.sleep(1)
        return False

    async def starts(self, names=None):
        for name in names or self.some():
            self.start(name)
            await self.pause()

    async def trains(self):
        if run := self.live:
            self.train(run)
            self.save(self.dice.choice(run.members))
            self.train(run)

    async def kills(self):
        await self.stop(self.dice.choice(self.names), saves=False)

    async def freezes(self):
        machine = self.machines[self.dice.choice(self.names)]
        machine.awake.clear()
        asyncio.get_running_loop().call_later(self.dice.uniform(1, 40), machine.awake.set)

    async def stops_all(self):
        saves = self.dice.random() < 0.7
        for name in self.names:
            await self.stop(name, saves)

    async def requeues(self):
        await self.stops_all()
        await self.starts()

    async def hands_over(self):
        if run := self.live:
            self.train(run)
            name = self.dice.choice(run.members)
            await self.hand_over(run)
            if self.dice.random() < 0.2 and not run.members:
                await self.forces_in_vain(name)
            await self.starts()

    async def takes_over(self, name=None, forces=False):
        name = name or self.dice.choice(self.names)
        with self.machines[name].acting(), contextlib.suppress(swarmfill.SwarmfillError):
            command = TakeOver(self.config(name), Credentials.load(name), forces)
            if (command.folder / command.note.file).is_file():
                await command.look()
                command.do()
                log.warning("take-over on %s, forced: %s", name, forces)
                return True
        return False

    async def forces_in_vain(self, name):
        """That machine is preempted before its worker starts, and stays away for hours."""
        await self.stops_all()
        if await self.takes_over(name, forces=True):
            await asyncio.sleep(7200)

    async def undoes(self):
        await self.settles()
        await self.stops_all()
        if await self.takes_over(name := self.dice.choice(self.names), forces=True):
            await self._starts_again_from(name)

    async def goes_back_to_a_file(self):
        """It moves no later checkpoint away."""
        await self.settles()
        await self.stops_all()
        file = self.file(name := self.dice.choice(self.names))
        file.write_bytes(self.dice.choice(self.history))
        self.told_to_found.add(name)
        await self._starts_again_from(name)

    async def _starts_again_from(self, name):
        self.goes_back = {name}
        self.start(name)
        await self.settles()
        assert not self.goes_back and self.live.replaces, "the operator's choice was dropped"

    async def recovers(self):
        """Only if no other run is live, and no handover has ended this one."""
        for run in [each for each in self.runs.values() if each.has_stopped and each.members]:
            own = (notes.read(self.notes(name)) for name in self.names)
            is_over = any(x and x.origin.run == run.run and not x.is_provisional for x in own)
            if is_over or run is not [*self.runs.values()][-1]:
                continue
            with self.machines[name := run.members[0]].acting():
                asked = self.config(name), Credentials.load(name), self.status(name, run).group
                descent = await descent_of_recovery(*asked, is_chosen=False)
            names, run.members = run.members, []
            self.begin(run, run.step, descent, names)

    async def settles(self):
        """Everybody is back, and the workers of a stopped run are restarted."""
        for name in self.names:
            if (run := self.run_of(name)) and run.has_stopped:
                await self.stop(name, saves=self.dice.random() < 0.5)
            self.machines[name].awake.set()
            self.start(name)

        def all_train():
            return self.live and len(self.live.members) == len(self.names)

        def question():
            asked = (
                x for x in self.said.messages[since:] if re.search("did not know|Nothing tells", x)
            )
            return next(asked, "")

        for _ in range(30):
            since = len(self.said.records)
            await self.until(lambda: all_train() or question(), 200)
            if all_train() or not question():
                break
            await self._answer(question())
        assert all_train(), "everybody is back, and there is no run"

    async def _answer(self, question):
        """A question is fair only after a force that was never used, or where a clock is wrong."""
        if forced := re.search("force` on (.)", question):
            await self.stop(forced[1], saves=False)
            shutil.rmtree(self.notes(forced[1]), ignore_errors=True)
        else:
            assert len({each.skew_s for each in self.machines.values()}) > 1, question
            for path in [*self.folder.rglob("*.safetensors")]:
                saved = checkpoint.read(path, "judge")[0]
                if (
                    self.runs[saved.run] in self.given_up
                    and str(path) in question.split(", and ")[0]
                ):
                    path.unlink()
        await asyncio.sleep(10)
        await self.starts(self.names)

    async def play(self):
        events = {
            self.starts: 6,
            self.trains: 6,
            self.hands_over: 4,
            self.kills: 3,
            self.takes_over: 3,
            self.settles: 3,
            self.freezes: 2,
            self.requeues: 2,
            self.recovers: 2,
            self.undoes: 1,
            self.goes_back_to_a_file: 1,
        }
        try:
            await self.settles()
            await self.trains()
            for event in (*self.dice.choices([*events], [*events.values()], k=30), self.requeues):
                log.warning("At %.1f s: %s", asyncio.get_running_loop().time(), event.__name__)
                await event()
                assert not self.violations
            await self.settles()
            assert not self.violations
        finally:
            for machine in self.machines.values():
                await machine.kill()


@pytest.mark.parametrize("seed", sorted({*SEEDS, *ONCE_FAILED}))
def test_any_sequence_ends_in_one_run_from_the_right_state(seed, tmp_path, monkeypatch, caplog):
    story, loop = Story(tmp_path, random.Random(seed)), stage.Loop()
    story.said = caplog
    stage.install(monkeypatch, loop, story.machines, story.dice)
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(story.play())
