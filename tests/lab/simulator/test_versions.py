"""States of which a step touches one part. Each rule has a story that fails without it."""

import pytest

from swarmfill.group.leader import selecting
from swarmfill.lab.simulator.checkpoint import Checkpoint
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.state_reader import StateReader
from swarmfill.lab.simulator.violation import Violation
from swarmfill.transfer.fetch import rolling
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.fetch.logged import LogCheck
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.transfer.fetch.vote import Vote
from swarmfill.transfer.versions import Versions
from tests.lab.simulator.nats import labs
from tests.lab.simulator.rolling import PARTS, get_in, rolling_group
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    group,
    next_step,
    run_briskly_until,
    take_steps,
)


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


def only_the_plain_values_change(versions, step, touched, after=Versions.after):
    return after(versions, step, [0])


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
        [(Versions, "after", only_the_plain_values_change)],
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
    ours, theirs = joiner.state_reader.tracker, world.workers["w0"].state_reader.tracker
    run_briskly_until(world, lambda: ours.step == theirs.step)
    assert ours.versions == theirs.versions and len({*ours.versions.steps}) > 3


@pytest.mark.parametrize("step_s", [0.4, 5.0])
def test_the_first_joiner_from_outside_a_nat_waits_no_longer_than_the_second(step_s):
    """Both wait only for the log's next roots, so they differ by less than the time between two."""

    def story():
        world, joiners = labs("AAAAA", part_bytes=PARTS, claim="exact", step_s=step_s), []
        for nat in "BC":
            next_step(world)
            joiners.append(world.join(Host(f"far{nat}", "b", nat=nat), ["w0"]))
            world.timeline.run(20)
        assert joiners[0].join_s < min(joiners[1].join_s + 0.4, 2)

    assert_needs_its_rule(story, LogCheck, "has_passed", lambda *_: False)


def test_a_joiner_turns_to_witnesses_if_the_log_is_silent(monkeypatch):
    def story():
        world = labs("AAA", part_bytes=PARTS, claim="exact", step_s=30.0)
        next_step(world)
        joiner = world.join(Host("far", "b", nat="B"), ["w0"])
        world.timeline.run(10)
        assert joiner.join_s

    monkeypatch.setattr(selecting, "early_audit_result", lambda *_: None)
    assert_needs_its_rule(story, rolling, "_LOG_WAIT_S", 1e9)


@pytest.mark.parametrize("size", [1, 3])
def test_a_donor_sends_no_part_that_has_flipped_at_rest(size):
    def story():
        world = group("a" * size, part_bytes=PARTS, claim="exact", step_s=30.0)
        next_step(world)
        world.timeline.run(3)
        world.fault("w0", "has a bit flipped")
        donor = world.workers["w0"]
        for part in range(1, len(donor.state)):  # It may be asked for any of them first.
            donor.flip_bit(part, 1 << 20)
        wrong, joiner = {*donor.state[1:]}, world.join(Host("new"), ["w0"])
        for _ in range(3000):
            world.timeline.run(0.001)
            assert wrong.isdisjoint(joiner.state)
        assert bool(joiner.join_s) == (size > 1)

    assert_needs_its_rule(story, StateReader, "_refusal", lambda *_: None)


@pytest.mark.parametrize("standby", [False, True])
def test_a_flipped_part_is_repaired_by_fetching_that_part_alone(standby):
    world = group("aa", part_bytes=PARTS, claim="exact")
    worker = world.join(Host("w2"), standby=standby)
    run_briskly_until(world, lambda: worker.sidecar.donor.held)
    take_steps(world, 3)
    world.fault("w2", "has a bit flipped")
    worker.flip_bit(3)
    world.run_until(lambda: not worker.corrupt, "it was not repaired")
    assert worker.life.pulls == 2 and 0 < worker.pulls.repaired_bytes <= PARTS[2] + 2000
    world.settle()


def test_a_checkpoint_from_the_last_holder_has_the_witnesses_that_the_log_names():
    def story():
        world = group("aaa", part_bytes=PARTS, claim="exact", step_s=30.0)
        next_step(world)
        world.timeline.run(5)
        world.kill("w1")
        world.kill("w2")
        world.timeline.run(5)
        checkpoint = Checkpoint(world, "a", ("w0",))
        world.timeline.run(10)
        assert checkpoint.pulled and len(checkpoint.pulled.witnesses) > 1

    assert_needs_its_rule(story, Vote, "_is_logged", lambda *_: False)
