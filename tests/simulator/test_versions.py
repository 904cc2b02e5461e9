"""States of which a step touches one part. Each rule has a story that fails without it."""

import pytest

from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.transfer.versions import Versions
from tests.simulator.staging import run_briskly_until, take_steps
from tests.simulator.test_rolling_rules import get_in, rolling_group


def steps_overtake_a_join(claim="exact"):
    """Several do, so that some update touches a part just as it is on its way."""
    world = rolling_group(claim=claim, step_s=0.0)
    for number in range(3, 7):
        joiner = world.join(Host(f"w{number}"))
        get_in(world, joiner)
        assert joiner.life.pulls == 1 and not joiner.pulls.setbacks.fallback
        world.leave(joiner.name)
    assert world.checker.parts.partial_updates > 20


def the_claim_is_wrong_while_workers_join():
    """A part that came under an old version is stale, or gets an update a second time."""
    world, fetched_bytes = rolling_group(claim="wrong", step_s=0.0), 0
    for number in range(3, 9):
        joiner = world.join(Host(f"w{number}"))
        run_briskly_until(world, lambda joiner=joiner: joiner.pulls.rolling and joiner.state)
        world.pause(joiner.name, 0.8)
        get_in(world, joiner)
        fetched_bytes += joiner.pulls.pulled.wasted_bytes + (joiner.life.pulls > 1)
        world.leave(joiner.name)
    assert fetched_bytes, "the wrong claim never mattered"


def never_wait(ledger, touched, advance=Ledger.advance):
    drafts, ledger.drafts = ledger.drafts, {}
    scope, ledger.drafts = advance(ledger, touched), drafts
    return scope


def trust_the_claim(join, touches, advance=Rolling.advance):
    join.keeps_roots = True
    return (yield from advance(join, touches))


RULES = {
    "a joiner waits for a part that the update touches": (
        steps_overtake_a_join,
        [(Ledger, "advance", never_wait)],
        "was on its way",
    ),
    "a touched part has a new version": (
        steps_overtake_a_join,
        [(Versions, "after", lambda versions, step, touched: versions)],
        "gives shard",
    ),
    "a program's own claim keeps no root": (
        the_claim_is_wrong_while_workers_join,
        [(Rolling, "advance", trust_the_claim)],
        "promise [13]",
    ),
}


@pytest.mark.parametrize("rule", RULES)
def test_the_story_holds_with_its_rule_and_fails_without(rule, monkeypatch):
    story, mutations, complaint = RULES[rule]
    story()
    for mutation in mutations:
        monkeypatch.setattr(*mutation)
    with pytest.raises(Violation, match=complaint):
        story()


@pytest.mark.parametrize("claim", ["exact", "own"])
def test_a_joiner_has_the_members_versions(claim):
    world = rolling_group(claim=claim)
    take_steps(world, 20)
    joiner = world.join(Host("w3"))
    get_in(world, joiner)
    ours, theirs = joiner.keeper.tracker, world.workers["w0"].keeper.tracker
    run_briskly_until(world, lambda: ours.step == theirs.step)
    assert ours.versions == theirs.versions and len({*ours.versions.steps}) > 3
