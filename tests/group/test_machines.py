"""Members that share a machine die together, so no machine gets half of the seats."""

import random
from collections import Counter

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


def test_trainers_and_the_holders_beside_them_share_the_seats_evenly():
    everybody = "a1 a2 b1 b2 c1 c2"
    assert seated(everybody, "a1 a2 b2", stable=everybody, first="a2") == "a1 a2 b1 b2 c1"


def test_a_crowded_machine_gets_no_majority():
    assert seated("a1 a2 a3 b1 c1", "a1 a2 a3", first="a2") == "a2 b1 c1"


def test_many_members_on_three_machines_survive_four_processes():
    chosen = seated(" ".join(f"{at}{n}" for at in "abc" for n in range(8)))
    assert [name[0] for name in chosen.split()] == [*"aaabbbccc"]


def test_no_region_with_under_half_of_the_members_has_half_of_the_seats():
    chance = random.Random(2)
    for _ in range(500):
        members = {}
        for at, region in enumerate("xyzw"[: chance.randint(2, 4)], 1):
            machines = chance.choice((1, 2, 8))
            for n in range(chance.randint(1, 8)):
                name = f"{region}{n}"
                members[name] = Member(name, 1, name, region, machine=10 * at + n % machines)
        current = tuple(chance.sample([*members], chance.randint(1, min(9, len(members)))))
        chosen = voters.choose(members, members, current, (), current[0])
        sizes, seats = (Counter(name[0] for name in each) for each in (members, chosen))
        assert all(2 * seats[r] < len(chosen) for r in sizes if 2 * sizes[r] < len(members))
        assert {*voters.choose(members, members, chosen, (), chosen[0])} == {*chosen}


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


def test_no_machine_has_half_of_the_seats_and_the_choice_lasts():
    chance = random.Random(1)
    for _ in range(300):
        names = [f"{at}{n}" for at in "abcdefghijk"[: chance.randint(3, 11)] for n in range(3)]
        current, stable = (" ".join(chance.sample(names, chance.randint(1, 9))) for _ in range(2))
        chosen = seated(" ".join(names), current, stable, first=current[:2])
        assert 2 * max(Counter(name[0] for name in chosen.split()).values()) < len(chosen.split())
        assert seated(" ".join(names), chosen, stable, first=chosen[:2]) == chosen
