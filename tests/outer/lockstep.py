"""A streaming group in which every trainer reaches every sync, for tests of its sampler."""

from swarmfill.outer.schedule import Schedule
from tests.outer.players import Group, Player


class Lockstep(Group):
    """A round has `stride` steps for each part. Each part has one weight, unless `sizes` differ."""

    def __init__(self, sampler, names, parts=4, stride=1, overlap=1, sizes=None):
        super().__init__(Schedule(parts * stride, parts, overlap), sampler, sizes or {"x": parts})
        self.players = {}
        self.join(*names)

    @property
    def sampler(self):
        return self.state.sampler

    def join(self, *names):
        self.players |= {name: Player(self, name) for name in names}
        self.ranks += names

    def start_again(self, sampler, names, schedule=None, sizes=None):
        """Restores the present state, under the settings of that new sampler."""
        self.restore(self.checkpoint(), schedule or self.state.schedule, sampler, sizes)
        self.players = {}
        self.join(*names)

    def sync(self, going=(), paused=(), left_out=(), absent=()):
        """`going` has each farewell, or None for a death. Gives those whose offers counted."""
        self.players = {name: each for name, each in self.players.items() if name not in going}
        due = self.state.schedule.step_after(self.state.syncs + 1)
        for each in self.players.values():
            each.is_hung = each.name in paused or each.books.finished
            for _ in () if each.is_hung else each.trainer:
                if each.waits or each.books.position >= due:
                    break
            each.give()
        givers = [each for name, each in self.players.items() if name not in absent]
        outcome = self.decide(givers, going, left_out=left_out)
        for each in self.players.values():
            each.apply()
            each.pass_on()
        return set(outcome.contributors)
