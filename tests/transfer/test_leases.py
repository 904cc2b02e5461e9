"""Which step a donor holds, in which slot, and until when."""

import random

from swarmfill.transfer.serve import holdings, leases
from swarmfill.transfer.serve.leases import (
    Announce,
    Deny,
    Forget,
    Freeze,
    Grant,
    LeaseTable,
    Offer,
    Phase,
)
from swarmfill.transfer.wire import SILENCE_S, Hint, Terms


def table_at(step, slots=2, phase=Phase.STEADY):
    table = LeaseTable()
    table.slots = slots
    table.publish(step)
    table.phase = phase
    return table


def terms(name, neighbors=("a", "b")):
    return Terms(name.encode(), neighbors=neighbors)


def of(kind, actions):
    return [action for action in actions if isinstance(action, kind)]


def pin(table, name, step, now, **options):
    """With a keeper that starts at once whatever it can."""
    table.pin(name, terms(name, **options), step, True, now)
    actions = table.settle(now)
    for freeze in of(Freeze, actions):
        if freeze.snapshot.step == table.published:
            table.started(freeze.snapshot.serial, now)
    return actions + table.settle(now)


def test_the_published_step_is_chosen_until_we_have_contributed():
    assert of(Announce, pin(table_at(5), "j", None, 0)) == [Announce("j", 5)]
    for phase in (Phase.EXPECTING, Phase.CHANGING):
        actions = pin(table_at(5, phase=phase), "j", None, 0)
        assert of(Announce, actions) == [Announce("j", 6)] and not of(Grant, actions)


def test_a_stalled_group_falls_back_to_the_published_step():
    table = table_at(5, phase=Phase.EXPECTING)
    pin(table, "j", None, 0)
    actions = table.settle(leases.NEXT_STEP_WAIT_S)
    assert [each.snapshot.step for each in of(Freeze, actions) + of(Forget, actions)] == [5, 6]


def test_a_hint_keeps_the_step_for_a_joiner_that_is_far_away():
    table = table_at(5)
    table.hint(Hint(b"j", 5, True), 0)
    table.started(table.settle(0)[0].snapshot.serial, 0)
    table.publish(6)
    assert [each.snapshot.step for each in pin(table, "j", None, 0.2)[1:]] == [5]
    assert pin(table, "late", 4, 0.2) == [Deny("late", "it has moved past step 4", 6)]


def test_a_late_joiner_shares_the_step_of_joiners_that_serve_each_other():
    for relayed, step in ((False, 9), (True, 5)):
        table = table_at(5)
        pin(table, "first", None, 0)
        table.publish(9)
        table.relayed = relayed
        assert of(Grant, pin(table, "late", None, 2.0))[0].snapshot.step == step


def test_a_burst_shares_one_snapshot_across_a_step_only_with_the_same_neighbors():
    table = table_at(5)
    pin(table, "first", None, 0)
    table.publish(6)
    assert of(Grant, pin(table, "same", None, 0.05))[0].snapshot.step == 5
    assert of(Grant, pin(table, "other", None, 0.05, neighbors=("a", "c")))[0].snapshot.step == 6


def test_a_full_table_shares_until_its_snapshot_closes_and_a_lease_frees_it():
    table = table_at(5, slots=1)
    pin(table, "first", None, 0)
    table.publish(9)
    assert not pin(table, "second", None, 1)
    assert of(Grant, table.settle(1.5))[0].snapshot.step == 5
    table.release("second")
    table.renew("first", late := leases.OPEN_S + 1)
    assert not pin(table, "third", None, late)
    assert table.settle(late + 1) == [Offer("third", False)]
    table.renew("third", late + 4)
    actions = table.settle(late + SILENCE_S)
    assert of(Deny, actions)[0].holder == "first" and of(Freeze, actions)[0].snapshot.step == 9


def test_a_granted_slot_is_never_written_and_nothing_grows():
    for seed in range(60):
        dice, table, granted, due = random.Random(seed), table_at(0), {}, []
        for tick in range(300):
            now, name, step = tick / 20, f"j{dice.randrange(5)}", table.published or 0
            match dice.randrange(8):
                case 0:
                    table.publish(step + 1)
                case 1:
                    table.phase = dice.choice(list(Phase)[1:])
                case 2 | 3:
                    granted.pop(name, None)
                    table.pin(name, terms(name), dice.choice([None, step, step + 1]), True, now)
                case 4:
                    granted.pop(name, None)
                    table.release(name)
                case 5:
                    table.hint(
                        Hint(name.encode(), step + dice.randrange(2), dice.random() < 0.5), now
                    )
                case _ if due:
                    serial = due.pop(0).serial
                    table.started(serial, now) if dice.random() < 0.9 else table.missed(serial)
            for action in table.settle(now):
                match action:
                    case Freeze(snapshot):
                        assert snapshot.slot is None or snapshot.slot not in granted.values()
                        due.append(snapshot)
                    case Grant(holder, snapshot):
                        granted[holder] = snapshot.slot
                    case Deny(holder):
                        granted.pop(holder, None)
        table.settle(100)
        assert table.idle and len(table.snapshots) <= table.slots + holdings.MAX_SPARE_ROOTS


def test_a_stripe_of_another_ring_is_not_shared_but_cut_again():
    table = table_at(5, slots=1)
    table.striped = True
    table.hint(Hint(b"j", 5, True, (1, 3)), 0)
    table.started(table.settle(0)[0].snapshot.serial, 0)
    table.publish(6)
    table.pin("j", Terms(b"j", ring=tuple("abcd")), None, True, 0.1, (1, 4))
    (freeze,) = of(Freeze, table.settle(0.1))
    assert (freeze.snapshot.step, freeze.snapshot.stripe) == (6, (1, 4))


def test_a_freeze_that_loses_its_slot_before_it_starts_is_called_off():
    """Otherwise the keeper, on reaching step 6, would write over the step that is being served."""
    table = table_at(5, slots=1)
    table.hint(Hint(b"far", 6, True), 0)
    (waiting,) = table.settle(0)
    assert pin(table, "j", 5, 0.1)[0] == Forget(waiting.snapshot)
