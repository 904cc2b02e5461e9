"""A joiner whose first offer would be deferred sends only its size, so no sync is put off."""

import pytest

from swarmfill import Sampler
from swarmfill.outer import offers
from tests.outer.lockstep import Lockstep

PARTS = 16


class HastyJoiners(Lockstep):
    """A joiner's first step is as large as a new Adam's may be."""

    def __init__(self, samples):
        self.put_off, self.stepped = 0, {*"abc"}
        super().__init__(Sampler(samples, 1), "abc", parts=PARTS)
        for _ in range(2 * PARTS + 1):
            self.sync()

    def step_size(self, player, batch):
        is_first = player.name not in self.stepped
        self.stepped.add(player.name)
        return 4 if is_first else 1

    def decide(self, *given, **named):
        outcome = super().decide(*given, **named)
        self.put_off += bool(outcome.put_off)
        return outcome

    def run_out(self):
        for _ in range(20 * PARTS):
            if not all(each.books.finished for each in self.players.values()):
                self.sync()


def test_a_trickle_of_joiners_puts_no_sync_off():
    group = HastyJoiners(400)
    for number in range(8):
        group.join(f"new{number}")
        assert group.sync() >= {*"abc"}
        assert number != 1 or group.state.memory.standing("new0").deferred
    group.run_out()
    assert not group.put_off and not group.lacking(1)


@pytest.mark.parametrize("samples", [150, 170, 400])
def test_a_wrong_guess_holds_back_nothing_at_the_datas_end(samples, monkeypatch):
    group = HastyJoiners(samples)
    monkeypatch.setattr(offers, "would_defer", lambda *_: True)
    group.join("new")
    group.run_out()
    assert all(each.books.finished for each in group.players.values()) and not group.lacking(1)


def test_a_wrong_guess_holds_back_nothing_at_a_drain(monkeypatch):
    group = HastyJoiners(400)
    monkeypatch.setattr(offers, "would_defer", lambda *_: True)
    group.join("new")
    for _ in range(4):
        group.sync()
    group.drains = group.step
    for _ in range(3 * PARTS):
        group.sync()
    trained = group.players["new"].trained
    assert group.is_drained and trained and not trained & ~group.in_every_weight()
