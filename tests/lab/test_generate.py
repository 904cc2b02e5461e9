import re
from collections import Counter
from pathlib import Path

import pytest
from click.testing import CliRunner

from swarmfill.cli import main
from swarmfill.errors import ConfigError
from swarmfill.lab import scenario as model
from swarmfill.lab.generate import Recipe, generate


def events(scenario, kind):
    return [event for event in scenario.events if isinstance(event, kind)]


@pytest.mark.parametrize("seed", range(20))
def test_draws_stay_in_range_and_spare_the_group(seed):
    drawn = generate(seed, Recipe(joins=30, churn=1, faults=0.5))
    assert len({host.region for host in drawn.hosts}) == 4
    assert all(1 <= x.gbps <= 25 and 2 <= x.rtt_ms <= 80 for x in drawn.link_table().values())
    live = {host.name for host in drawn.hosts if host.member}
    for event in drawn.events:
        if isinstance(event, model.Join):
            assert 6 <= len(event.neighbors) <= 10
            assert live >= set(event.neighbors)
            assert event.at_ms < drawn.duration_ms - 2000
            live.add(event.host)
        elif isinstance(event, model.Kill | model.Leave):
            live.remove(*event.hosts)
        assert len(live) >= 6


def test_a_few_donors_are_far_more_popular():
    drawn = generate(1, Recipe(members=160, joins=25, burst=25))
    joins = events(drawn, model.Join)
    assert joins[-1].at_ms - joins[0].at_ms < 50
    asked = Counter(name for join in joins for name in join.neighbors).most_common()
    assert asked[1][1] >= 20
    assert asked[len(asked) // 2][1] <= 3


@pytest.mark.parametrize("name", ["eighth", "crowd"])
def test_the_documented_command_draws_the_standard_scenario(name):
    root = Path(__file__).parents[2]
    page = (root / "scenarios" / "README.md").read_text().replace("\\\n", "")
    command = re.search(f"swarmfill (lab generate --name {name} .*)", page)[1]
    drawn = CliRunner().invoke(main, command).stdout_bytes
    assert drawn == (root / "scenarios" / f"{name}.json").read_bytes()


def test_staggered_joiners_that_leave_serve_no_later_wave():
    recipe = Recipe(joins=6, burst=3, stagger_ms=300, wave_ms=5000, joiners_leave=True)
    drawn = generate(1, recipe)
    joins = events(drawn, model.Join)
    assert [each.at_ms for each in joins] == [1500, 1800, 2100, 8000, 8300, 8600]
    assert [each.at_ms for each in events(drawn, model.Leave)] == [6500, 13000]
    assert all(drawn.host(name).member for each in joins for name in each.neighbors)


def test_the_command_prints_or_writes_the_same_scenario(tmp_path):
    command = ["lab", "generate", "--seed", "7"]
    printed = CliRunner().invoke(main, command)
    CliRunner().invoke(main, [*command, "-o", str(tmp_path / "s.json")])
    assert model.parse(printed.stdout_bytes) == model.load(tmp_path / "s.json")
    assert model.load(tmp_path / "s.json") == generate(7, Recipe()) != generate(8, Recipe())


@pytest.mark.parametrize("recipe", [Recipe(members=10**9), Recipe(state_bytes=1), Recipe(burst=0)])
def test_an_impossible_recipe_is_refused(recipe):
    with pytest.raises(ConfigError):
        generate(0, recipe)
