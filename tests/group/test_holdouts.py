"""Who a sum waits for. Faults are planted in real circuits, and must be found from the reports."""

import random
from collections import Counter, deque

import pytest
from msgspec.structs import replace

from swarmfill.group import bits, events, tree
from swarmfill.group.allreduce import holdouts, stripes
from swarmfill.group.allreduce.cell_planner import CellPlanner
from swarmfill.group.allreduce.holdouts import Holdouts, Lack, Reports
from swarmfill.group.leader import detours
from swarmfill.group.leader.deadlines import Deadlines, Limits, Overdue
from swarmfill.group.leader.detours import Detour
from swarmfill.group.log.records import Member, genesis
from swarmfill.group.messages import Hop, StripePlan

LENGTH, DIRECT = 8 << 20, Detour()


def group(chance, sizes=(3, 4, 9, 20)):
    """Each member's region."""
    counts = {region: chance.choice(sizes) for region in "abcd"}
    return {f"{region}{n}": region for region, count in counts.items() for n in range(count)}


def planned(regions, detour=DIRECT, unfit=()):
    names = tuple(regions)
    view = genesis(Member("", 0, "", ""), events.Found(0, "mean", 1, 0))
    view = replace(view, slots=names, trees=tree.refill({}, regions))
    giving = sum(1 << at for at, name in enumerate(names) if regions[name] not in detour.muted)
    shares, cells = CellPlanner().plan(view, {*names} - {*unfit}, {})
    masks = bits.pack((1 << len(names)) - 1), bits.pack(giving)
    plan = StripePlan(0, (0, (0, ""), 0), names[0], LENGTH, *masks, shares, cells=cells)
    return view, replace(plan, remote=tuple(detour.remote))


def circulate(view, plan, is_broken):
    """Moves all that can move. Returns the reports, and whose values are in each root's stripe."""
    layout = stripes.layout(view, plan)
    duties = {name: stripes.duties(view, plan, name) for name in view.slots}
    circuits = {n: stripes.Circuit(duties[n], n in layout.contributors) for n in view.slots}
    terms, totals, stirred = {}, [], deque(view.slots)
    while stirred:
        circuit = circuits[name := stirred.popleft()]
        own = [name] * (name in layout.contributors)
        for stripe in circuit.sums(LENGTH):
            terms[name, stripe] = own + terms.get((name, stripe), [])
            totals += [sorted(terms[name, stripe])] * (duties[name][stripe].parent is None)
            circuit.summed(stripe)
        for stripe, to, is_own in circuit.ships():
            if not is_broken(name, to):
                if duties[name][stripe].parent == to:
                    terms.setdefault((to, stripe), []).extend(
                        own if is_own else terms[name, stripe]
                    )
                circuits[to].landed(stripe, name)
                stirred.append(to)
    lacks = {n: layout.lack(n, each.awaited) for n, each in circuits.items() if not each.complete}
    return Reports(lacks, (), (), 0.0), totals


@pytest.mark.parametrize("seed", range(12))
def test_members_that_send_or_receive_nothing_are_found_and_nobody_else(seed):
    chance = random.Random(seed)
    regions = group(chance, (9, 20))
    mute, deaf = ({*chance.sample(sorted(regions), chance.choice((0, 1, 2)))} for _ in range(2))
    view, plan = planned(regions, unfit=chance.sample(sorted(regions), 4))
    reports, _ = circulate(view, plan, lambda sender, to: sender in mute or to in deaf)
    found = holdouts.find(reports, len(regions) // 3, "")
    assert all(sender in mute or to in deaf for sender, to in found.edges)
    assert mute <= found.seen_s.keys() <= mute | deaf and bool(found.seen_s) == bool(mute | deaf)


@pytest.mark.parametrize("seed", range(12))
def test_broken_routes_are_gone_round_and_every_other_value_counts_once(seed):
    chance = random.Random(seed)
    regions, broken = group(chance), set()
    routes = {(a, b) for a in "abcd" for b in "abcd" if a != b}
    hole, pair = chance.choice("abcd"), chance.sample("abcd", 2)
    planted = {r for r in routes if (r[0] == hole if seed % 2 else {*r} == {*pair})}
    homeless = [name for name in regions if regions[name] == chance.choice("abcd")] * (seed > 8)
    for _ in range(4):
        detour = detours.detour(broken, dict.fromkeys("abcd", 1), "a")
        view, plan = planned(regions, detour, homeless[:1])
        reports, totals = circulate(view, plan, lambda a, b: (regions[a], regions[b]) in planted)
        if not reports.lacks:
            break
        late = holdouts.find(reports, len(regions), "").edges
        broken |= {(regions[sender], regions[receiver]) for sender, receiver in late}
        assert broken <= planted
    assert not reports.lacks and stripes.layout(view, plan).loses_nothing
    assert detour.muted == ({hole} if seed % 2 else set())
    assert all(
        each == sorted(n for n in regions if regions[n] not in detour.muted) for each in totals
    )


def test_a_member_with_no_owner_at_home_never_sends_to_a_muted_region():
    regions = {f"{region}{n}": region for region in "abc" for n in range(6)}
    homeless = [name for name in regions if regions[name] == "c"]
    view, plan = planned(regions, Detour(frozenset("b"), frozenset("b")), homeless)
    assert {stripes.layout(view, plan).homes[name].region for name in homeless} == {"a"}


def test_a_plan_that_would_lose_values_in_an_idle_owner_is_known():
    regions = {f"{region}{n}": region for region in "ab" for n in range(3)}
    view, plan = planned(regions, Detour(frozenset("b"), frozenset("b")))
    assert stripes.layout(view, plan).loses_nothing
    for wrong in replace(plan, contributors=bits.pack(0b1111)), replace(plan, remote=()):
        assert not stripes.layout(view, wrong).loses_nothing


@pytest.mark.parametrize(
    ("broken", "regions", "remote", "muted"),
    [
        ("ab ba", "abc", "ab", ""),
        ("ba", "ab", "b", "b"),
        ("ab", "ab", "a", "a"),
        ("ab ba", "ab", "b", "b"),
        ("ab cd", "abcd", "abc", "c"),
        ("ab", "aaaaab", "b", "b"),
        ("ab ba", "abbb", "a", "a"),
        ("ba ca da", "abcd", "a", "a"),
        ("ax", "ab", "", ""),
    ],
)
def test_a_detour_leaves_a_root_and_mutes_the_fewest_members(broken, regions, remote, muted):
    found = detours.detour([tuple(each) for each in broken.split()], Counter(regions), "a")
    assert found == Detour(frozenset(remote), frozenset(muted))


def test_under_two_cuts_a_region_goes_through_a_third_and_nobody_is_muted():
    found = detours.detour([*map(tuple, ["ab", "ba", "cd", "dc"])], Counter("aabbccd"), "a")
    assert found == Detour(frozenset("bcd"), frozenset(), {"b": "c"})


def test_nobody_is_a_holdout_while_many_are_awaited_or_their_trainers_are():
    slow = {f"r{n}": Lack(Hop.TO_OWNER, (f"s{n}",)) for n in range(3)}
    assert holdouts.find(Reports(slow, (), (), 0.0), 2, "") is None
    assert holdouts.find(Reports(slow, (), (), 0.0), 3, "")
    assert holdouts.find(Reports(slow | {"t": Lack(Hop.FROM_TRAINER)}, (), (), 0.0), 3, "") is None


def test_a_member_below_one_that_is_not_heard_is_not_blamed():
    lacks = {name: Lack(Hop.TO_OWNER, ("parent", "child")) for name in "xyz"}
    assert holdouts.find(Reports(lacks, ["parent"], ["child"], 1.0), 2, "").seen_s == {"parent": 1}


def limits(slack_s=None, needs_s=None):
    return Limits(0.8, slack_s, 0.0, lambda _: 1, needs_s or {})


def waited(seconds, is_fresh=True, owners=(), peers="xyz", is_near=True, is_still=False, **given):
    deadlines, edges = Deadlines(0.0), frozenset(("slow", name) for name in peers)
    for tick in range(round(10 * seconds) + 1):
        found = Holdouts({"slow": tick / 10 * is_fresh}, edges, edges if is_still else frozenset())
        deadlines.look(tick / 10, found, True, lambda _: is_near)
    return deadlines.overdue(found, owners, limits(**given))


def test_a_report_that_is_never_renewed_accuses_nobody():
    assert waited(5, is_fresh=False) == Overdue([], [])
    assert waited(5) == Overdue([], ["slow"])


def test_an_owner_first_loses_only_its_stripes_unless_that_cannot_help():
    assert waited(0.7, owners=["slow"]) == Overdue([], [])
    assert waited(0.9, owners=["slow"]) == Overdue(["slow"], [])
    assert waited(0.9, owners=["slow"], needs_s={"slow": 2.0}) == Overdue(["slow"], ["slow"])


@pytest.mark.parametrize("edges", [{"is_near": False}, {"peers": "x"}])
def test_far_edges_or_a_lone_one_hardly_accuse_an_owner_unless_they_stand_still(edges):
    assert not waited(3.0, owners=["slow"], **edges).owners
    assert waited(3.4, owners=["slow"], **edges).owners == ["slow"]
    assert waited(0.9, owners=["slow"], is_still=True, **edges).owners == ["slow"]


def test_the_trainers_slack_is_not_spent_on_a_member_whose_edges_stand_still():
    assert waited(0.9, slack_s=2.0, is_still=True).others
    assert not waited(0.9, slack_s=2.0, is_still=True, peers="x").others


def test_the_trainers_slack_is_the_deadline_but_never_less_than_a_cold_edge_needs():
    assert not waited(1.9, slack_s=2.0).others and waited(2.1, slack_s=2.0).others
    assert not waited(0.7, slack_s=0.0).others and waited(0.9, slack_s=0.0).others
