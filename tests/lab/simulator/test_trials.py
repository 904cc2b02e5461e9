"""An `apply` is proven part by part, and an outer step that nobody could outvote is repeated."""

import pytest

from swarmfill.lab.simulator.model import Host
from swarmfill.roots import Lineage, Seals, rule
from swarmfill.worker.checking.trials import Trials
from tests.lab.simulator.staging import (
    GUARDED,
    assert_needs_its_rule,
    group,
    hosts,
    is_clean,
    listen,
    take_steps,
    view,
)

PARTS = len(GUARDED["part_bytes"])
STREAMING = {**GUARDED, "repeats": True}


@pytest.mark.parametrize("claim", ["exact", "own"])
@pytest.mark.parametrize("count", [2, 3])
def test_newcomers_that_are_misbuilt_in_one_part_fail_alone(claim, count):
    def story():
        take_steps(world := group("a", **GUARDED | {"claim": claim, "hash_s": 0.001}), 3)
        world.checker.calm = False
        said = listen(world)
        newcomers = [world.join(Host(f"new{n}", defect="apply")) for n in range(count)]
        for each in newcomers:
            each.wrong_part = 1
        world.run_until(lambda: all(each.erred for each in newcomers), "the part never came")
        assert len(view(world).proven_members) == 1 + count
        world.timeline.run(10)
        take_steps(world, 3)
        assert sorted(said("fails")) == [each.name for each in newcomers] and is_clean(world)

    assert_needs_its_rule(story, rule, "_is_outranked", lambda *_: False)


@pytest.mark.parametrize(("part", "winner"), [(0, b"juniors"), (1, b"juniors"), (2, b"senior")])
def test_they_still_outvote_a_flip_in_a_part_that_they_have_passed(part, winner):
    roots, lineage = dict.fromkeys(range(3), b"right"), Lineage(on_trial=(2,))
    senior = rule.Claim("w0", b"senior", True, parts=roots | {part: b"other"}, seniority=0)
    juniors = [rule.Claim(name, b"juniors", True, lineage, roots) for name in "ab"]
    assert rule.weigh(7, [senior, *juniors]).root == winner


def flip_in_a_part(world, name):
    """In the next update that writes any part but the common one."""
    said, worker = listen(world), world.workers[name]
    worker.flips_in_next_part = True
    world.run_until(lambda: said("flipped inside"), "no part was written")
    return bool(said("repeats its arithmetic"))


@pytest.mark.parametrize("company", ["none", "a standby", "a trainer", "newcomers", "restarted"])
def test_a_flip_that_too_few_could_outvote_is_undone_by_repeating(company):
    def story():
        world = group({"a trainer": "aa", "restarted": "aaaa"}.get(company, "a"), **STREAMING)
        if company == "a standby":
            world.join(Host("spare"), standby=True)
        take_steps(world, 8 * PARTS)
        for name in ("w1", "w2", "w3") if company == "restarted" else ():
            world.leave(name)
            world.timeline.run(2)
        if company in ("newcomers", "restarted"):
            for host in hosts("aaa", 1):
                world.join(host)
            world.run_until(lambda: len(view(world).ranked) == 4, "they have no ranks")
        living = len(world.live())
        flip_in_a_part(world, "w0")
        take_steps(world, 5)
        assert len(world.live()) == living and is_clean(world)

    assert_needs_its_rule(story, Seals, "must_repeat", lambda *_: False)


@pytest.mark.parametrize("name", ["w0", "w2"])
def test_beside_two_that_have_written_every_part_a_vote_decides(name):
    take_steps(world := group("aaa", **STREAMING), 8 * PARTS)
    assert not flip_in_a_part(world, name)
    take_steps(world, 10)
    assert len(world.live()) == 3 and is_clean(world)


def test_in_a_groups_first_round_only_its_founder_repeats(monkeypatch):
    repeating, ask = set(), Trials.goes_unchecked

    def noting(trials, stepped, written):
        if any(ask(trials, stepped, each) for each in written if each):
            repeating.add(trials._name)
        applied(trials, stepped, written)

    applied = Trials.applied
    monkeypatch.setattr(Trials, "applied", noting)
    take_steps(group("aaaaa", **STREAMING), 8 * PARTS)
    assert repeating == {"w0"}
