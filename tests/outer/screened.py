"""A group that is nothing but its screening, for tests on the offers' sizes."""

import msgspec

from swarmfill.outer.judging import judge
from swarmfill.outer.screening import History, Memory, Offered

PARTS = 4


class Group:
    """Each sync is sent again for as long as it is put off, as the sync threads do."""

    def __init__(self, names, parts=PARTS):
        self.memory, self.syncs, self.sums = Memory.of(parts), 0, 0
        self.histories = {name: History() for name in names}
        self.named = set()

    def sync(self, marks=(), **offers):
        """Offers are sizes, or sizes and steps. Gives the names of those that counted."""
        part, marks = self.syncs % len(self.memory.medians), dict(marks)
        offers = {n: Offered(*(o if isinstance(o, tuple) else (o, 10))) for n, o in offers.items()}
        while True:
            sent = {n for n in offers if not (self.memory.holds(n) or self.memory.defers(n))}
            claims = {
                name: each.claim(part, offers.get(name), marks.get(name, 0))._replace(
                    sent=name in sent
                )
                for name, each in self.histories.items()
            }
            self.screening = screening = judge(self.memory, part, claims)
            stored = msgspec.msgpack.decode(msgspec.msgpack.encode(screening.memory.plain()))
            self.memory, self.sums = Memory.of(PARTS, stored), self.sums + 1
            self.named |= screening.named.keys()
            for name, each in self.histories.items():
                each.forget_spike(screening, name, part)
            offers = {name: each for name, each in offers.items() if name not in screening.held}
            if not screening.put_off:
                break
        for name in sent:
            self.histories[name].counted(part, offers[name].size, name in screening.vouched)
        self.syncs += 1
        return sent

    def settle(self, names="abc"):
        for _ in range(2 * PARTS):
            self.sync(**dict.fromkeys(names, 1.0))
        return self
