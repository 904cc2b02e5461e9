"""A scripted world that answers the effects of a worker's life."""

from swarmfill.group import events
from swarmfill.worker import effects
from swarmfill.worker.life import Life

RUN = b"run"


def root(step):
    return b"root of %d" % step


def stepped(step, used=False):
    return events.Stepped(step, ("a",), used, 1.0, b"", ())


def standing(step, member=True, rank=None, members=3, **more):
    return events.Standing(RUN, step, "mean", True, member, rank, 2, members, **more)


def commit(life, payload, weight=1.0):
    return life.commit(events.Contribute(life.step, weight, payload))


class World:
    """A healthy group at step `head`. Tests override its answers, or add to its news."""

    def __init__(self, snapshot=5, head=5):
        self.snapshot, self.head = snapshot, head
        self.step, self.news, self.seen = None, [], []
        self.kept = None

    def run(self, flow):
        try:
            effect = next(flow)
            while True:
                self.seen.append(effect)
                answer = getattr(self, type(effect).__name__.lower())(effect)
                effect = (flow.throw if isinstance(answer, Exception) else flow.send)(answer)
        except StopIteration as end:
            return end.value

    def told(self, kind):
        return [e.command for e in self.seen if isinstance(getattr(e, "command", None), kind)]

    def pull(self, effect):
        self.step = max(self.snapshot, effect.min_step)
        self.news = [standing(self.step, member=bool(self.told(events.Admit)))]
        self.news += map(stepped, range(self.step + 1, self.head + 1))
        return effects.Loaded(RUN, self.step, root(self.step))

    def tell(self, effect):
        match effect.command:
            case events.Admit():
                self.news.append(standing(self.head))
            case events.Alive():
                self.head += 1
                self.news += [standing(self.head, rank=1), stepped(self.head)]
            case events.Contribute(step=step):
                self.head += 1
                self.news += [
                    standing(self.head, rank=1),
                    stepped(self.head, step == self.head - 1),
                ]

    def receive(self, effect):
        assert self.news or effect.timeout_s is not None, "it would wait for ever"
        news, self.news = self.news, []
        return news

    def apply(self, effect):
        assert effect.stepped.step == self.step + 1
        self.step += 1
        return effects.Applied()

    def hash(self, effect):
        return root(self.step)

    def seal(self, _):
        return None

    def cost(self, effect):
        return 0.0

    def witness(self, effect):
        return self.head, [root(self.head)] * effect.count

    def clock(self, effect):
        return len(self.seen) / 100

    def publish(self, effect):
        assert effect.step == self.step

    def reseed(self, effect):
        pass

    def withdraw(self, effect):
        pass

    def keep(self, effect):
        assert self.kept is None
        self.kept = self.step

    def revert(self, effect):
        self.step, self.kept = self.kept, None
        return True

    def discard(self, effect):
        self.kept = None


def member(world=None):
    world, life = world or World(), Life()
    world.run(life.join())
    world.run(commit(life, b"first"))
    return world, life
