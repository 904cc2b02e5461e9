"""Members that share a machine die together, so they share one seat."""

import random

from swarmfill.group.leader import voters
from swarmfill.group.log.records import Member


def seated(names, current="", stable="", suspects="", first="", **doubts):
    """A name's first letter is its machine."""
    members = {
        name: Member(name, 1, name, "region", name in stable.split(), machine=ord(name[0]))
        for name in names.split()
    }
    chosen = voters.choose(members, members, (*current.split(),), suspects.split(), first, **doubts)
    return " ".join(sorted(chosen))


def test_a_trainer_and_the_holder_beside_it_have_one_seat():
    everybody = "a1 a2 b1 b2 c1 c2"
    assert seated(everybody, "a1 a2 b2", stable=everybody, first="a2") == "a2 b2 c1"


def test_a_machines_seat_goes_to_its_stable_member():
    assert seated("a1 a2 b1 b2 c1 c2 d1", "a1 b1 c1", "a2 b2 c2", first="a1") == "a2 b2 c2"


def test_three_stable_members_on_two_machines_do_not_take_every_seat():
    assert seated("a1 a2 b1 c1 d1 e1", "a1 a2 b1", "a1 a2 b1") == "a1 b1 c1 d1 e1"


def test_a_silent_voters_seat_stays_on_its_machine():
    assert seated("a1 a2 b1 c1", "a1 b1 c1", suspects="a1") == "a2 b1 c1"


def test_with_fewer_than_three_machines_the_run_still_survives_a_process():
    assert seated("a1 a2 a3") == "a1 a2 a3"
    assert seated("a1 a2 b1") == "a1 a2 b1"
    assert seated("a1 a2 b1 c1", undialable={"b1", "c1"}) == "a1 a2 b1"


def test_no_machine_has_two_seats_and_the_choice_lasts():
    chance = random.Random(1)
    for _ in range(300):
        names = [f"{at}{n}" for at in "abcdefghijk"[: chance.randint(3, 11)] for n in range(3)]
        current, stable = (" ".join(chance.sample(names, chance.randint(1, 9))) for _ in range(2))
        chosen = seated(" ".join(names), current, stable, first=current[:2])
        assert len({name[0] for name in chosen.split()}) == len(chosen.split()) >= 3
        assert seated(" ".join(names), chosen, stable, first=chosen[:2]) == chosen
