"""A joiner that waits for a second member's word must not keep the group waiting for its root."""

from swarmfill.group import events
from swarmfill.worker import effects
from swarmfill.worker.life import Life
from tests.worker.world import RUN, World, root, standing


class DoubtfulWorld(World):
    """One member vouched for the pull, and the others have died. The audit waits for the joiner."""

    def pull(self, effect):
        return effects.Loaded(RUN, super().pull(effect).step, None)  # In parts, so with no root.

    def check(self, effect):
        return effects.Checked(False, ("a",), alone=True)

    def tell(self, effect):
        super().tell(effect)
        if isinstance(effect.command, events.AskSecond):
            self.news.append(standing(5, member=False, sole_proven_member="a"))
        elif isinstance(effect.command, events.RootReport) and effect.command.root:
            self.news.append(events.AuditResult(5, root(5)))


def test_a_joiner_gives_its_root_while_it_waits_for_a_second_word():
    life = Life()
    DoubtfulWorld().run(life.join(standby=True))
    assert life.verification.confirmed
