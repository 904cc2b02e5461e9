"""Each rule of the rolling pull has a story that holds with it, and fails without it."""

import msgspec
import pytest

from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.target import Target
from swarmfill.lab.simulator.truth import Truth
from swarmfill.lab.simulator.violation import Violation
from swarmfill.transfer.division import COMMON
from swarmfill.transfer.fetch import rolling
from swarmfill.transfer.fetch.check import Check, Faults, Remedy
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.transfer.fetch.setbacks import Setbacks
from swarmfill.transfer.serve.orders import Orders
from tests.lab.simulator.rolling import PARTS, get_in, rolling_group
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    gaps_s,
    group,
    run_briskly_until,
    slow_step,
    take_steps,
    tight_group,
    view,
)


def steps_overtake_a_join(standby=False, **job):
    world = rolling_group(**job)
    joiner = world.join(Host("w3"), standby=standby)
    world.settle()
    assert joiner.life.pulls == 1 and world.checker.parts.partial_updates > 2


def parts_overtake_the_updates():
    """So many that the donors' pools cannot take them all at the first step."""
    world = rolling_group(part_bytes=(1 << 15,) * 60)
    world.fault("w3", "will hear of updates late")
    joiner = world.join(Host("w3"))
    run_briskly_until(world, lambda: joiner.state)
    joiner.sidecar.lane.stop(2.0)
    get_in(world, joiner)


def orders_for_pieces_reach_one_donor_late():
    """No donor has room for a whole part."""
    world = tight_group(2, 4 << 16, 0.05, part_bytes=(6 << 16,) * 5, step_s=0.0, transfer_s=2.5)
    joiners = [world.join(Host(f"w{n}", compute_s=0.05), ["w1", "w2"]) for n in (3, 4, 5)]
    for turn in range(20):
        world.cut([joiners[turn % 3].name], ["w1"])
        world.timeline.run(0.15)
        world.heal()
    world.settle()


def donors_miss_the_agreed_step():
    """A donor refuses a step that it has left. The joiner must not count on that."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Orders, "order", take_any_later_step)
        orders_for_pieces_reach_one_donor_late()


def corrupt_group(place):
    world = rolling_group("abb")
    slow_step(world, 15.0)
    world.fault("w0", "has a bit flipped")
    world.workers["w0"].flip_bit(place)
    return world


def only_donor_has_a_corrupt_part():
    world = corrupt_group(3)
    joiner = world.join(Host("w3"), ["w0"])
    get_in(world, joiner)
    assert joiner.life.pulls == 1 and not joiner.pulls.setbacks.fallback, "it lost the other parts"


def nearest_donor_has_a_corrupt_common_state():
    world = corrupt_group(COMMON)
    joiner = world.join(Host("w3"), ["w0", "w1", "w2"])
    get_in(world, joiner)
    assert joiner.life.pulls == 2 and not joiner.pulls.setbacks.fallback, (
        "it went back to that donor"
    )


def bit_flips_in_a_part_that_has_landed():
    world = rolling_group()
    world.fault("w3", "will have a bit flipped")
    joiner = world.join(Host("w3"))
    run_briskly_until(world, lambda: joiner.state and len(joiner.pulls.rolling._ledger.held) > 1)
    joiner.flip_bit(max(joiner.pulls.rolling._ledger.held))
    get_in(world, joiner)
    assert joiner.life.pulls == 1


def separability_is_a_false_claim():
    world = rolling_group(separable=False)
    joiner = world.join(Host("w3"))
    get_in(world, joiner)
    assert joiner.pulls.setbacks.fallback


def apply_is_wrong_for_one_part():
    """First it is the smallest part, which tends to land last, and then another for each joiner."""
    never = 10**6 * (len(PARTS) + 1)
    misbuilt_workers_join(differs_at=never + 1 + PARTS.index(min(PARTS)))
    misbuilt_workers_join()


def misbuilt_workers_join(differs_at=None):
    world = rolling_group("aa")
    world.fault("the joiners", "have a wrong apply")
    hosts = (Host(f"w{n}", defect="apply", differs_at=differs_at) for n in range(2, 12))
    joiners = [world.join(next(hosts), ["w0", "w1"]) for _ in range(2)]
    for tick in range(170):
        if tick % 20 == 19:  # A crowd's last parts land together, so others come one by one.
            joiners.append(world.join(next(hosts), ["w0", "w1"]))
        world.timeline.run(0.1)
        # One that has stopped is replaced by a sound worker of the same name.
        seated = [each for each in joiners if Truth.is_proven_member(view(world), each)]
        assert not seated, "a misbuilt worker is a proven member"


def skip_the_newest(ledger, touched, advance=Ledger.advance):
    scope = advance(ledger, touched)
    return scope and [each for each in scope if ledger.held[each] < ledger.step - 1]


def advance_all_that_is_held(ledger, touched, advance=Ledger.advance):
    return advance(ledger, touched) and list(ledger.held)


def use_the_next_rate(job, state, update, scope=None, applied=model.applied):
    right = applied(job, state, update, scope)
    if scope is None:
        return right
    return (right[COMMON], *applied(job, (right[COMMON], *state[1:]), update, scope)[1:])


def any_step_will_do(ledger, draft, step, date=Ledger.date):
    return date(ledger, draft, step) or step > draft.step


def take_any_later_step(orders, account, order, now, take=Orders.order):
    takes = tuple(msgspec.structs.replace(each, exact=False) for each in order.takes)
    take(orders, account, msgspec.structs.replace(order, takes=takes), now)


def find_nothing(*_):
    return Faults(set(), set(), set(), Remedy.REFETCH)


def judge_only_the_common_state(check, ours, judge=Check.judge):
    heard = check._roots[check._ledger.step].values()
    return judge(
        check, {**{b: r for roots in heard for b, r in roots.items()}, COMMON: ours[COMMON]}
    )


def shun_nobody(setbacks, restart, failed=Setbacks.failed):
    restart.corrupt = frozenset()
    failed(setbacks, restart)


def test_a_second_roll_ends_as_soon_as_apply_has_spoiled_the_common_state():
    def story():
        world = rolling_group(separable=False)
        joiner = world.join(Host("w3"))
        run_briskly_until(world, lambda: joiner.pulls.setbacks.suspects_apply)
        world.timeline.run(world.job.transfer_s / 2)
        assert joiner.pulls.setbacks.fallback
        get_in(world, joiner)

    assert_needs_its_rule(story, Rolling, "_compare_common", lambda *_: iter(()))


def test_a_long_first_roll_ends_early_too():
    world = rolling_group(separable=False)
    world.fault("region z", "has a narrow link")
    world.network.uplinks["z"] = 0.05
    joiner = world.join(Host("w3", "z"))
    world.timeline.run(35)
    assert joiner.pulls.setbacks.suspects_apply


def test_pieces_whose_orders_reach_one_donor_late_come_at_another_step():
    orders_for_pieces_reach_one_donor_late()


def parts_are_hashed_while_the_last_are_in_flight():
    """The last one's donor then dies, so the check is of a later step.

    A step is longer than the pull, so that nothing but the pause puts the parts at two steps.
    """
    world, hashed = rolling_group("aaab", step_s=4.0), []

    def roots(target, outline, of, roots=Target.roots):
        hashed.append(len(of))
        return roots(target, outline, of)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rolling, "_AHEAD_BYTES", 0)
        patch.setattr(Target, "roots", roots)
        patch.setattr(Rolling, "_mend", refuse_to_mend)
        joiner = world.join(Host("w4"))
        run_briskly_until(world, lambda: hashed)
        ledger = joiner.pulls.rolling._ledger
        assert hashed[0] <= len(ledger.held) <= len(PARTS)
        world.kill(min(ledger.sources[min(ledger.drafts)]))
        world.pause(joiner.name, 4.5)
        get_in(world, joiner)


def refuse_to_mend(*_):
    raise AssertionError("a sound part did not match")


def keep_the_roots(join, touches, advance=Rolling.advance):
    ours = join._ours
    scope = yield from advance(join, touches)
    join._ours = ours
    return scope


RULES = {
    "no part misses an update": (
        steps_overtake_a_join,
        (Ledger, "advance", skip_the_newest),
        "misses update",
    ),
    "no part gets an update twice": (
        parts_overtake_the_updates,
        (Ledger, "advance", advance_all_that_is_held),
        r"update \d+ again",
    ),
    "a part gets its own step's common state": (
        steps_overtake_a_join,
        (model, "applied", use_the_next_rate),
        "pulls a sound state whole",
    ),
    "wait for the parts in flight": (
        steps_overtake_a_join,
        (Ledger, "_earliest", lambda *_: 1 << 62),
        "was on its way",
    ),
    "a standby waits for them too": (
        lambda: steps_overtake_a_join(standby=True),
        (Ledger, "_earliest", lambda *_: 1 << 62),
        "was on its way",
    ),
    "pieces are of one step": (
        donors_miss_the_agreed_step,
        (Ledger, "date", any_step_will_do),
        "holds pieces",
    ),
    "a donor is not its own witness": (
        only_donor_has_a_corrupt_part,
        (Check, "_suffices", lambda _, proven_members, part_group: bool(proven_members)),
        "promise 3",
    ),
    "every part is checked": (
        only_donor_has_a_corrupt_part,
        (Check, "judge", judge_only_the_common_state),
        "promise 3",
    ),
    "a corrupt describer is shunned": (
        nearest_donor_has_a_corrupt_common_state,
        (Setbacks, "failed", shun_nobody),
        "went back to that donor",
    ),
    "separability is checked": (
        separability_is_a_false_claim,
        (Check, "judge", find_nothing),
        "promise 3",
    ),
    "what is not separable is pulled whole": (
        separability_is_a_false_claim,
        (Setbacks, "failed", lambda *_, **__: None),
        "failed in a healthy run",
    ),
    "only every part proves apply": (
        apply_is_wrong_for_one_part,
        (Ledger, "rolled", property(lambda ledger: min(ledger.held.values()) < ledger.step)),
        "is a proven member",
    ),
    "no root outlives its step": (
        parts_are_hashed_while_the_last_are_in_flight,
        (Rolling, "advance", keep_the_roots),
        "a sound part did not match",
    ),
    "the last check": (
        bit_flips_in_a_part_that_has_landed,
        (Check, "judge", find_nothing),
        "promise 3",
    ),
}


@pytest.mark.parametrize("rule", RULES)
def test_the_story_holds_with_its_rule_and_fails_without(rule, monkeypatch):
    story, mutation, complaint = RULES[rule]
    story()
    monkeypatch.setattr(*mutation)
    with pytest.raises((Violation, AssertionError), match=complaint):
        story()


@pytest.mark.parametrize("step_s", [0.4, 0.5, 0.7])
def test_the_group_does_not_wait_for_a_member_in_mid_repair(step_s):
    job = {"part_bytes": (1 << 16,) * 30, "transfer_s": 8.0, "usual_shards": 2}
    world = group("aaa", step_s=step_s, **job)
    take_steps(world, 3)
    for place in range(1, 31):
        world.fault("w1", "has a bit flipped")
        world.workers["w1"].flip_bit(place)
    since = len(world.checker.step_times)
    world.settle()
    assert world.checker.parts.partial_updates > 3 and max(gaps_s(world, since)) < 1.5


@pytest.mark.parametrize("standby", [False, True])
def test_a_worker_with_a_flipped_part_fetches_only_that_part(standby):
    world = group("aaa", part_bytes=PARTS, transfer_s=2.5, usual_shards=2)
    worker = world.join(Host("w3"), standby=standby)
    run_briskly_until(world, lambda: worker.sidecar.donor.held)
    take_steps(world, 3)
    world.fault("w3", "has a bit flipped")
    worker.flip_bit(3)
    run_briskly_until(world, lambda: not worker.corrupt)
    assert worker.life.pulls == 2 and worker.pulls.pulled.wire_bytes < 2 * PARTS[2]
    world.settle()


def test_a_repair_that_cannot_follow_from_its_own_step_pulls_as_any_other():
    world = group("aaa", part_bytes=PARTS, log_steps=4)
    take_steps(world, 3)
    worker = world.workers["w2"]
    world.fault("w2", "has a bit flipped")
    worker.flip_bit(3)
    run_briskly_until(world, lambda: not worker.sidecar.donor.held)
    world.pause("w2", 8.0)
    world.settle()
    assert worker.life.pulls == 3 and worker.training
