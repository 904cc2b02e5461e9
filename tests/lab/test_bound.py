import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmfill.lab import scenario as model
from swarmfill.lab.bound import bound_ms, crowd_bounds
from swarmfill.lab.scenario import Host, Link, Scenario, Uplink

FOLDER = Path(__file__).parents[2] / "scenarios"
# Each of two donors carries a tenth of the state in 10 ms, from 10 ms after the call.
PAIR = Scenario(
    state_bytes=12_500_000,
    tensors=1,
    update_bytes=4,
    step_ms=1,
    duration_ms=1,
    hosts=(Host("a", "r", 9, True), Host("b", "r", 9, True), Host("j", "r", 9), Host("k", "r", 9)),
    regions=(Link("r", "r", 1, 10),),
)


@pytest.mark.parametrize(("name", "expected"), [("mixed", 57), ("far", 131), ("long", 3244)])
def test_the_standard_scenarios(name, expected):
    loaded = model.load(FOLDER / f"{name}.json")
    assert round(bound_ms(loaded, "j0", loaded.events[0].neighbors, 1500, [])) == expected


def test_the_straggler():
    loaded = model.load(FOLDER / "straggler.json")
    fired = [(1500 + 986, loaded.events[3])]  # When 30% could first have arrived.
    bound = bound_ms(loaded, "j0", loaded.events[0].neighbors, 1500, fired)
    assert bound == pytest.approx(4745, abs=5)


@pytest.mark.parametrize(
    ("fired", "expected"),
    [
        ([], 60),
        ([(500, model.Kill(("a",)))], 110),
        ([(500, model.Kill(("a",))), (600, model.Join("a", ("b",)))], 60),
        ([(1030, model.Leave(("a",)))], 90),
        ([(1030, model.Corrupt(("a",)))], 90),
        ([(1070, model.Kill(("a", "b")))], 60),
        ([(1030, model.Kill(("a", "b")))], None),
        ([(990, model.Pause(("a", "b"), 50))], 90),
        ([(0, model.SetNic("j", 0.5))], 210),
        ([(0, model.SetNic("a", 0.25))], 90),
        ([(0, model.SetLink("j", "a", rtt_ms=50))], 80),
        ([(0, model.SetLink("a", "j", loss=0.1))], 60),
        ([(1030, model.SetLink("a", "j", gbps=2))], 50),
        ([(0, model.Partition((("j",), ("a", "b")), True)), (1100, model.Heal())], 150),
        ([(0, model.Partition((("a",), ("b",))))], 60),
    ],
)
def test_events(fired, expected):
    assert bound_ms(PAIR, "j", ["a", "b", "k"], 1000, fired) == pytest.approx(expected)


def apart(*uplinks):
    hosts = [replace(host, region="r" if host.member else "s") for host in PAIR.hosts]
    regions = [Link(a, b, 1, 10) for a, b in ("rr", "rs", "ss")]
    return replace(PAIR, hosts=hosts, regions=regions, uplinks=uplinks)


@pytest.mark.parametrize("region", ["r", "s"])
def test_an_uplink_caps_the_donors_together(region):
    assert bound_ms(apart(Uplink(region, 0.5)), "j", ["a", "b"], 0, []) == pytest.approx(210)


def test_an_uplink_leaves_its_own_region_alone():
    near = replace(PAIR, uplinks=(Uplink("r", 0.5),))
    assert bound_ms(near, "j", ["a", "b"], 0, []) == pytest.approx(60)


def test_a_swarm_needs_the_state_to_cross_an_uplink_once():
    loaded = model.load(FOLDER / "lost-region.json")
    assert crowd_bounds(loaded, loaded.events) == pytest.approx((25 * 2400, 2400))


def test_a_crowd_is_bound_by_its_links_unless_it_swarms():
    joins = [model.Join(name, ("a", "b")) for name in "jk"]
    assert crowd_bounds(apart(), joins) == pytest.approx((100 / 2, 100 / 9))
    assert crowd_bounds(apart(), [joins[0], model.Join("k", ("j",))]) is None


def test_it_agrees_with_counting_each_millisecond():
    draw = random.Random(2)
    for _ in range(100):
        changes = {draw.randrange(80): (draw.choice("ab"), draw.uniform(0.1, 3)) for _ in range(5)}
        gbps, carried, now_ms = {"a": 1.0, "b": 1.0}, 0.0, 0
        while carried < PAIR.state_bytes:
            gbps.update([changes[now_ms]] if now_ms in changes else [])
            carried += sum(gbps.values()) * 125_000 * (now_ms >= 10)
            now_ms += 1
        fired = [(at, model.SetLink("j", name, gbps=rate)) for at, (name, rate) in changes.items()]
        assert now_ms - 1 < bound_ms(PAIR, "j", ["a", "b"], 0, fired) <= now_ms
