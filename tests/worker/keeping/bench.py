"""A keeper beside a real life, whose arrays are only a word that says what they hold."""

from typing import NamedTuple

from swarmfill.group import events
from swarmfill.worker import effects
from swarmfill.worker.keeping import actions
from swarmfill.worker.keeping.rules import Keeper
from swarmfill.worker.life import Life
from swarmfill.worker.saving.custody import Copy

RUN = b"r" * 16


class File(NamedTuple):
    holds: str
    step: int
    is_marked: bool
    until: actions.Until


class Bench:
    def __init__(self, is_guarded=False, name="a"):
        self.life, self.now = Life(name=name), 0.0
        self.keeper = Keeper(self.life, is_guarded, b"series", lambda: self.now)
        self.holds, self.backup, self.published = "the program's", None, None
        self.files, self.done, self.checkpoint = [], [], None
        self.others, self.damaged_step = actions.Others(), None
        self.refuses = ()
        """The kinds of action that fail."""

    def run(self, steps):
        result = None
        try:
            while True:
                self.done.append(action := steps.send(result))
                result = not isinstance(action, self.refuses) and self._perform(action)
        except StopIteration as end:
            return end.value

    def play(self, script):
        for each in script.split():
            getattr(self, each)()
        return self

    def count(self, kind):
        return sum(isinstance(each, kind) for each in self.done)

    # What a life and its engine do.

    def found(self):
        self.life.run, self.holds = RUN, "step 0"
        self.keeper.founded(0)
        self.publish()
        return self

    def publish(self):
        self.life.custody.offered = Copy(RUN, self.life.step)
        self.published = self.life.step
        self.run(self.keeper.published(self.life.step, is_damaged=False))

    def withdraw(self):
        self.published = None
        self.keeper.withdrawn()

    def begin_apply(self, **partings):
        self.run(self.keeper.writes())
        self.withdraw()
        step = self.life.step + 1
        parted = {
            "departed": tuple(partings),
            "farewells": {n: p for n, p in partings.items() if p},
        }
        self.keeper.applying(events.Stepped(step, (), True, 1.0, b"", (), **parted))
        self.holds = f"half of step {step}"

    def apply(self, **partings):
        self.begin_apply(**partings)
        self.life.step += 1
        self.holds = f"step {self.life.step}"
        self.keeper.applied(self.life.step)

    def step(self, **partings):
        self.apply(**partings)
        self.publish()
        return self

    def stand(self, members, run=RUN, holders=0):
        self.life.standing = events.Standing(
            run, self.life.step, "mean", True, True, 0, members, members, stable_standbys=holders
        )

    def save(self):
        self.checkpoint = self.published
        self.run(self.keeper.saved(answers_notices=True))

    def outvote(self):
        self.life.custody.offered, self.life.verification.strikes = None, 1
        self.withdraw()

    def change(self):
        self.life.check._spoiled, self.damaged_step = True, self.life.step

    def damage(self):
        self.life.check.damage = (effects.Damage(1, "part 1", self.life.step, b""),)
        self.life.custody.offered, self.damaged_step = None, self.life.step
        self.withdraw()

    def dial(self):
        for effect in self.life.custody.keep(trusted=True):
            is_keep = isinstance(effect, effects.Keep)
            self.run(self.keeper.keeps(effect.run) if is_keep else self.keeper.discards())
        self.life.custody.offered = None

    def pin(self):
        self.withdraw()
        self.run(self.keeper.writes())
        self.keeper.loading()
        self.holds = "a mixture"

    def load(self):
        self.pin()
        self.life.step, self.holds = 9, "step 9"
        self.keeper.loaded(9)

    def revert(self):
        assert self.run(self.keeper.reverts())

    def _perform(self, action):
        match action:
            case actions.SetAside():
                self.backup = self.holds
            case actions.PutBack():
                self.published, self.holds = None, self.backup
                return True
            case actions.Drop():
                self.backup = None
            case actions.Reopen(step=step):
                self.published = step
            case actions.Write(until=until, marks=marks):
                is_marked = marks is not actions.Marks.NONE
                step = action.step if is_marked else self.published
                assert step is not None, "It would wait for a state that is not published."
                if until in (until.SAFE, until.REPAIRED):
                    self._perform(actions.Delete(until))
                self.files.append(File(self.holds, step, is_marked, until))
                return True
            case actions.Delete(until=until, on_good_exit=later):
                gone = [each for each in self.files if each.until is until]
                self.files = [each for each in self.files if each not in gone]
                self.files += [each._replace(until=until.GOOD_EXIT) for each in gone if later]
            case actions.Leave():
                return self.others
            case actions.IsSaved():
                whole = [each.step for each in self.files if not each.is_marked]
                return self.published is not None and self.published in (self.checkpoint, *whole)
            case actions.IsSound():
                return self.damaged_step is None
            case actions.DamagedStep():
                return self.damaged_step
        return None
