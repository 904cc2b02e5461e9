"""Stories of a job whose holders carry it through handovers, while trainers lose their disks."""

import random
import shutil

from swarmfill.start import notes
from tests.start.story import Story


def upgrades(seed):
    """Trainers race for the votes, and are cut off, paused, killed and replaced meanwhile."""
    dice = random.Random(f"upgrades {seed}")
    events = {"starts": 4, "replaces_some": 3, "waits": 3, "cuts": 2, "trains": 2, "kills": 2}
    events |= {"freezes": 1, "names_another_founder": 1, "loses_the_founder": 2}
    for _ in range(3):
        yield from ("hands_over_unattended", dice.choice(["replaces_all", "replaces_some"]))
        yield from dice.choices([*events], [*events.values()], k=dice.choice([0, 12]))
        yield from ("settles", "trains")


class Fleet(Story):
    def __init__(self, folder, dice, is_closed):
        self.holders = "pqrst"[: dice.choice([1, 2, 3, 3, 3, 5])]
        super().__init__(folder, dice, is_closed)
        self.trainers = [each for each in self.names if each not in self.holders]

    async def replaces(self, names):
        """A successor keeps the name, which is the harder case: it could use an earlier vote."""
        for name in names:
            await self.stop(name, saves=False)
            shutil.rmtree(self.notes(name), ignore_errors=True)

    async def replaces_all(self):
        await self.replaces(self.trainers)

    async def replaces_some(self):
        await self.replaces(names := [each for each in self.some() if each in self.trainers])
        await self.starts(names or None)

    async def loses_the_founder(self):
        """It founds beside another trainer, out of the holders' reach. Its successor reaches only
        them."""
        if self.live or len(self.trainers) < 2:
            return
        runs, begin = len(self.runs), self.begin

        def cut_off_as_it_begins(parent, step, descent, names):
            self._cut(self.trainers, self.holders)
            begin(parent, step, descent, names)

        self.begin = cut_off_as_it_begins
        await self.starts(self.names)
        await self.until(lambda: self.live and len(self.live.members) > 2, 90)
        del self.begin
        if len(self.runs) > runs and (run := self.live):
            founder = run.members[0]
            await self.replaces([founder])
            for machine in self.machines.values():
                machine.cut_off.discard(founder)
            self.machines[founder].cut_off.clear()
            self._cut([founder], run.members)
            await self.starts([founder])
            await self.waits()

    async def requeues(self):
        if self.is_closed:  # Any other job then needs a person, which `Story` covers.
            await super().requeues()

    async def _restores_by_hand(self, state):
        """If every copy of a handover is lost, the log advises moving the holders' notes away."""
        if not (run := self.live):
            return await super()._restores_by_hand(state)
        assert run.replaces
        await self.replaces(others := [each for each in self.names if each not in run.members])
        return await self.starts(others)

    def _is_hopeless(self):
        return self.runs and not (self.is_closed or self.live or self._is_vote_open())

    def _cut(self, some, others):
        for one in some:
            for other in others:
                self.machines[one].cut_off.add(other), self.machines[other].cut_off.add(one)

    def _is_vote_open(self):
        """Whether the job must start by itself: most recorded holders have yet to vote, and a
        trainer has no copy that would make it wait for the named founder."""
        last, own = [*self.runs][-1], {x: notes.read(self.notes(x)) for x in self.names}
        ours = {x: note for x, note in own.items() if note and note.origin.run == last}
        carriers = {x: note for x, note in ours.items() if note.carries and x in self.holders}
        if not carriers or not all(each.is_open for each in ours.values()):
            return False
        quorum = next(iter(carriers.values())).quorum
        is_free = sum(each.votes and not each.voted_for for each in carriers.values()) >= quorum
        has_copy = any((self.notes(x) / note.file).is_file() for x, note in carriers.items())
        has_fresh = any(not (own[x] and own[x].pending) for x in self.trainers)
        has_fresh |= any(
            not (self.notes(x) / ours[x].file).is_file()
            for x in {*ours} - {*carriers}
            if x in self.trainers
        )
        return is_free and has_copy and has_fresh
