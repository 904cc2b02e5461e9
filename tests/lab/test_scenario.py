import copy
import json
import random
from pathlib import Path

import pytest

from swarmfill.errors import ConfigError
from swarmfill.lab import scenario

FOLDER = Path(__file__).parents[2] / "scenarios"
GOOD = {
    "state_bytes": 3e8,
    "tensors": 600,
    "update_bytes": 262144,
    "step_ms": 400,
    "duration_ms": 6000,
    "comment": {"any": ["extra", "field"]},
    "hosts": [
        {"name": "w0", "region": "eu", "nic_gbps": 25, "member": True, "compute_ms": 0},
        {"name": "w1", "region": "us", "nic_gbps": 25, "member": True},
        {"name": "j0", "region": "eu", "nic_gbps": 100, "member": False},
    ],
    "regions": [
        {"a": "eu", "b": "eu", "gbps": 25, "rtt_ms": 2},
        {"a": "us", "b": "eu", "gbps": 5, "rtt_ms": 80},
    ],
    "links": [{"a": "j0", "b": "w0", "gbps": 10, "rtt_ms": 4, "loss": 0.01}],
    "events": [
        {"at_ms": 0, "do": "join", "host": "j0", "neighbors": ["w0", "w1"], "standby": True},
        {"when": {"host": "j0", "progress": 1.0}, "after_ms": 5, "do": "promote", "host": "j0"},
        {"at_ms": 1, "do": "kill", "hosts": ["w0"], "silent": True},
        {"at_ms": 1, "do": "leave", "hosts": ["w0"]},
        {"at_ms": 1, "do": "pause", "hosts": ["w0"], "for_ms": 5},
        {"at_ms": 1, "do": "link", "a": "w0", "b": "w1", "loss": 0},
        {"at_ms": 1, "do": "nic", "host": "w0", "gbps": 1},
        {"at_ms": 1, "do": "partition", "sides": [["w0"], ["w1"]], "one_way": True},
        {"at_ms": 1, "do": "heal"},
        {"at_ms": 1, "do": "corrupt", "hosts": ["w1"]},
    ],
}


def changed(path, value):
    document = node = copy.deepcopy(GOOD)
    for key in path[:-1]:
        node = node[key]
    node[path[-1]] = value
    return json.dumps(document).encode()


def paths(node, prefix=()):
    if isinstance(node, dict | list):
        for key in node if isinstance(node, dict) else range(len(node)):
            yield (*prefix, key)
            yield from paths(node[key], (*prefix, key))


def test_every_event_survives_a_round_trip():
    loaded = scenario.parse(json.dumps(GOOD).encode())
    assert len({type(event) for event in loaded.events}) == 10
    assert scenario.parse(scenario.dump(loaded)) == loaded
    assert loaded.state_bytes == 300_000_000
    assert (loaded.compute_ms("w0"), loaded.compute_ms("w1")) == (0, 200)
    table = loaded.link_table()
    assert (table[scenario.pair("w0", "j0")].gbps, table[scenario.pair("j0", "w1")].gbps) == (10, 5)


def test_a_file_from_windows_reads_the_same(tmp_path):
    text = (FOLDER / "mixed.json").read_bytes()
    (tmp_path / "s.json").write_bytes(b"\xef\xbb\xbf" + text.replace(b"\n", b"\r\n"))
    assert scenario.load(tmp_path / "s.json") == scenario.parse(text)


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (changed(["hosts", 1, "name"], "w0"), "'w0' is listed twice"),
        (changed(["hosts", 1, "region"], "mars"), "no link between 'w0' and 'w1'"),
        (changed(["hosts"], GOOD["hosts"][2:]), "no host is a `member`"),
        (changed(["links", 0, "gbps"], -1), "links[0].gbps"),
        (changed(["links", 0, "b"], "j0"), "names 'j0' twice"),
        (changed(["links"], GOOD["links"] * 2), "two entries for 'j0' and 'w0'"),
        (changed(["state_bytes"], 100), "too small for 600"),
        (changed(["step_ms"], "fast"), "step_ms"),
        (changed(["events", 0, "neighbors", 1], "w9"), "'w9', which is not in `hosts`"),
        (changed(["events", 0, "standby"], False), "never a standby"),
        (changed(["events", 0, "do"], "dance"), "'dance'"),
        (changed(["events", 1, "at_ms"], 3), "exactly one of"),
        (changed(["events", 1, "when", "host"], "w0"), "never joins"),
        (changed(["events", 2, "after_ms"], 3), "only with `when`"),
        (changed(["events", 5, "loss"], None), "at least one of"),
        (changed(["events", 7, "sides", 1], ["w0"]), "names 'w0' twice"),
        (changed(["step_ms"], 7777).replace(b"7777", b"1e999"), "step_ms"),
        (changed(["step_ms"], float("nan")), "malformed"),
        (b"", "truncated"),
        (b"\xff\xfe{}", "not UTF-8"),
        (b"[" * 1_000_000, "nested too deeply"),
        (b" " * (scenario.MAX_FILE_BYTES + 1), "larger than 16 MiB"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_mistake_is_named(tmp_path, data, cause):
    (tmp_path / "s.json").write_bytes(data)
    with pytest.raises(ConfigError, match=r"s\.json") as caught:
        scenario.load(tmp_path / "s.json")
    assert cause in str(caught.value)


def test_unreadable_files(tmp_path):
    for path, cause in (tmp_path, "Is a directory"), (tmp_path / "none", "No such file"):
        with pytest.raises(ConfigError, match=cause):
            scenario.load(path)


def test_no_damage_raises_anything_but_a_config_error():
    draw = random.Random(1)
    junk = [None, True, -1, 0, 0.5, 10**400, 1e308, "", "w0", "\ud800", [], [[]], {}, ["w0"] * 2]
    refused = 0
    for _ in range(1000):
        try:
            loaded = scenario.parse(changed(draw.choice(list(paths(GOOD))), draw.choice(junk)))
        except ConfigError as error:
            assert "\n" not in str(error)
            refused += 1
        else:
            assert scenario.parse(scenario.dump(loaded)) == loaded
    assert 500 < refused < 1000


def test_the_manuals_example_is_a_scenario():
    page = (FOLDER.parent / "docs" / "lab.md").read_text()
    example = page.split("```json")[1].split("```")[0]
    assert len(scenario.parse(example.encode()).events) == 2


@pytest.mark.parametrize(
    "where", [(), ("hosts", 0), ("links", 0), ("events", 2), ("events", 1, "when")], ids=str
)
def test_an_unknown_key_is_refused_by_name(where):
    with pytest.raises(ConfigError, match="unknown field `event`"):
        scenario.parse(changed((*where, "event"), []))


@pytest.mark.parametrize(
    ("uplinks", "cause"),
    [
        ([{"region": "mars", "gbps": 1}], "'mars', which has no host"),
        ([{"region": "europe", "gbps": 1}] * 2, "two entries for 'europe'"),
        ([{"region": "europe", "gbps": 0}], "uplinks"),
    ],
)
def test_a_bad_uplink_is_named(uplinks, cause):
    document = json.loads((FOLDER / "lost-region.json").read_text()) | {"uplinks": uplinks}
    with pytest.raises(ConfigError, match=cause):
        scenario.parse(json.dumps(document).encode())
