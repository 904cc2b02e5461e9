"""Random handovers, undos, restores, recoveries, requeues and faults, and who judges them."""

import asyncio
import contextlib
import itertools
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
from tests.start.job import Job

log = logging.getLogger(__name__)

UNDO = "hands_over", "settles", "trains", "undoes"


def seeds(default):
    return range(*map(int, os.environ.get("SEQUENCE_SEEDS", default).split(":")))


def play(folder, said, seed, is_closed=True, script=(), crashes=None, kind=None):
    """Raises `AssertionError` if a rule is broken. `crashes()` is asked around each write.

    With no `script`, the events are drawn at random.
    """

    def crashes_here(machine, where):
        if is_due := bool(story.history and crashes()):  # Only a person can found the first run.
            log.warning("%s crashes %s.", machine.name, where)
            story.crash(machine)
        return is_due

    folder.mkdir(parents=True, exist_ok=True)
    said.clear()
    story = (kind or Story)(folder, random.Random(seed), is_closed)
    story.said, story.crashes = said, crashes
    with pytest.MonkeyPatch.context() as patch:
        stage.install(patch, story.loop, story.machines, story.dice)
        if crashes:
            stage.crash_at_writes(patch, crashes_here)
        with asyncio.Runner(loop_factory=lambda: story.loop) as runner:
            runner.run(story.play(script))
    return story


def crash_at_each_write(folder, said, seed, is_closed, script, kind=None):
    """Plays it once for a crash before each write, and once for one after it."""
    for point in itertools.count():
        is_due = (each == point for each in itertools.count())
        terms = seed, is_closed, script, is_due.__next__, kind
        if not play(folder / f"{point}", said, *terms).crashed:
            break
    assert point > 10


def contests(seed):
    """A script of handovers whose founders are cut off, paused, killed and replaced."""
    dice = random.Random(f"contests {seed}")
    events = ["starts", "names_another_founder", "waits", "cuts", "trains", "kills", "freezes"]
    for _ in range(3):
        yield from ("hands_over_unattended", "cuts")
        yield from dice.choices(events, [4, 3, 3, 1, 2, 1, 1], k=12)
        yield dice.choice(["settles", "restarts_with_a_restore"])
        yield from dice.choice([(), ("trains", "restarts_one_alone", "settles")])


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

    async def cuts(self):
        """Only links of machines that are in no run, since the model of the group knows no cut."""
        for one, other in itertools.combinations(self.machines.values(), 2):
            if not (self.run_of(one.name) and self.run_of(other.name)):
                change = set.add if self.dice.random() < 0.4 else set.discard
                change(one.cut_off, other.name), change(other.cut_off, one.name)

    async def restarts_one_alone(self):
        await self.stop(name := self.dice.choice(self.names), saves=True)
        for other in {*self.names} - {name}:
            self.machines[name].cut_off.add(other), self.machines[other].cut_off.add(name)
        await self.starts([name])
        await self.waits()

    async def waits(self):
        await self.pause(60)

    async def names_another_founder(self):
        """The operator thinks that the named one is lost, and may be wrong."""
        if not self.run_of(name := self.dice.choice(self.names)) and await self.takes_over(name):
            await self.stop(name, saves=False)
            await self.starts([name])

    async def restarts_with_a_restore(self):
        """A script that restores and founds at every start relies on its note."""
        await self.settles()
        name = self.dice.choice(self.names)
        if len(self.names) > 2 and notes.read(self.notes(name)) and not self.crashes:
            await self.stop(name, saves=True)
            self.restores_by_habit.add(name)
            await self.settles()

    async def stops_all(self):
        saves = self.dice.random() < 0.7
        for name in self.names:
            await self.stop(name, saves)
        while self.restarts:
            self.restarts.pop().cancel()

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

    async def hands_over_unattended(self):
        if run := self.live:
            self.train(run)
            await self.hand_over(run)

    async def takes_over(self, name=None, forces=False):
        name, crashes = name or self.dice.choice(self.names), len(self.crashed)
        with self.machines[name].acting(), contextlib.suppress(swarmfill.SwarmfillError):
            command = TakeOver(self.config(name), Credentials.load(name), forces)
            if (command.folder / command.note.file).is_file():
                await command.look()
                command.do()
                log.warning("take-over on %s, forced: %s", name, forces)
                return True
        if len(self.crashed) == crashes:
            return False
        await asyncio.sleep(1)
        return await self.takes_over(name, forces)

    async def forces_in_vain(self, name):
        """That machine is preempted before its worker starts, and stays away for hours."""
        await self.stops_all()
        if await self.takes_over(name, forces=True):
            await asyncio.sleep(7200)

    async def undoes(self):
        await self.settles()
        await self.stops_all()
        if await self.takes_over(name := self.dice.choice(self.names), forces=True):
            copy = self.notes(name) / notes.read(self.notes(name)).file
            await self._starts_again_from(name, copy)

    async def goes_back_to_a_file(self):
        """It moves no later checkpoint away."""
        await self.settles()
        await self.stops_all()
        file = self.file(name := self.dice.choice(self.names))
        file.write_bytes(self.dice.choice(self.history))
        self.word(name).touch()
        await self._starts_again_from(name, file)

    async def _starts_again_from(self, name, file):
        before = {*self.runs.values()}
        self.goes_back_to = checkpoint.read(file, "judge")[0].step
        self.start(name)
        await self.settles(file.read_bytes())
        chosen = (x for x in {*self.runs.values()} - before if x.replaces)
        assert any(map(self.live.descends_from, chosen)), "the operator's choice was dropped"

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

    async def settles(self, wanted=None):
        """Everybody is back, and the workers of a stopped run are restarted.

        A crash that cuts short a return to the `wanted` state may make the job ask for it again.
        """
        first_crash = len(self.crashed)
        await self._restarts_the_stopped()

        def all_train():
            return self.live and len(self.live.members) == len(self.names)

        def has_stopped():
            return any(each.has_stopped and each.members for each in self.runs.values())

        def question(words="did not know|Nothing tells"):
            return next((x for x in self.said.messages[since:] if re.search(words, x)), "")

        for _ in range(30):
            since, crashes = len(self.said.records), len(self.crashed)
            await self.until(lambda: all_train() or question(), 50)
            await self.until(lambda: all_train() or question() or self._is_hopeless(), 150)
            if all_train():
                break
            is_cut_short = wanted and self.crashed[first_crash:]
            if is_cut_short and question("Nothing tells|restore by hand|Put it in that one's"):
                await self._restores_by_hand(wanted)
            elif question():
                await self._answer(question())
            elif len(self.crashed) > crashes or (self.crashed[first_crash:] and has_stopped()):
                await self._restarts_the_stopped()
            elif self.is_closed or self._is_vote_open():
                break
            else:
                await self._restores_by_hand(wanted or self._latest())
        assert not self.violations, self.violations
        assert all_train(), "everybody is back, and there is no run"

    def _is_hopeless(self):
        return False

    async def _restarts_the_stopped(self):
        for name in self.names:
            if (run := self.run_of(name)) and run.has_stopped:
                await self.stop(name, saves=self.dice.random() < 0.5)
            self.machines[name].awake.set()
            self.machines[name].cut_off.clear()
            self.start(name)

    def _is_vote_open(self):
        """Without a closed list, a run starts by itself only from the last run's handover."""
        last, own = [*self.runs][-1], {x: notes.read(self.notes(x)) for x in self.names}
        if not (own := {x: note for x, note in own.items() if note and note.origin.run == last}):
            return False
        has_copy = any((self.notes(x) / note.file).is_file() for x, note in own.items())
        is_whole = len(own) >= max(each.size for each in own.values())
        is_split = len({each.voted_for for each in own.values()} - {""}) > 1
        return has_copy and is_whole and not is_split and all(x.is_open for x in own.values())

    def _latest(self):
        def recency(path):
            saved = checkpoint.read(path, "judge")[0]
            return [*self.runs].index(saved.run), saved.step

        return max(sorted(self.folder.rglob("*.safetensors")), key=recency).read_bytes()

    async def _restores_by_hand(self, state):
        await self.stops_all()
        name = self.dice.choice([each for each in self.names if each not in self.holders])
        (file := self.file(name)).write_bytes(state)
        for each in self.names:
            self.word(each).unlink(missing_ok=True)
        self.word(name).touch()
        self.goes_back_to = checkpoint.read(file, "judge")[0].step
        await self.starts([name, *self.names])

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

    async def play(self, script):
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
            chosen = [getattr(self, each) for each in script]
            chosen = chosen or self.dice.choices([*events], [*events.values()], k=30)
            for event in (*chosen, self.requeues):
                log.warning("At %.1f s: %s", asyncio.get_running_loop().time(), event.__name__)
                await event()
                assert not self.violations, self.violations
            await self.settles()
        finally:
            for restart in self.restarts:
                restart.cancel()
            for machine in self.machines.values():
                await machine.kill()
