import contextlib
import os
import random
import re
from dataclasses import fields
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from swarmfill import Config, ConfigError
from tests.pages import section

ROOT = Path(__file__).parents[2]
NAMES = [field.name for field in fields(Config)]


@pytest.fixture(autouse=True)
def no_inherited_settings(monkeypatch):
    for name in [name for name in os.environ if name.startswith("SWARMFILL_")]:
        monkeypatch.delenv(name)


def test_code_beats_the_environment_which_beats_the_file(tmp_path, monkeypatch):
    path = tmp_path / "worker.toml"
    text = 'credentials = "keys"\r\nregion = "file"\r\nshards = 1\r\nwanted_size = 1\r\n'
    path.write_text(text, "utf-8-sig")
    for name, value in {
        "CONFIG": str(path),
        "OPENSSL": "system",  # For the build, and still set in the same shell.
        "SHARDS": "2",
        "WANTED_SIZE": "2",
        "REGION": "",
        "DISCOVERY": "false",
        "NEIGHBORS": "a:1, [::1]:2",
        "LAB_HOST": "the lab's own",
    }.items():
        monkeypatch.setenv(f"SWARMFILL_{name}", value)
    assert Config.load(wanted_size=3) == Config(
        credentials=tmp_path / "keys",
        region="file",
        shards=2,
        wanted_size=3,
        discovery=False,
        neighbors=["a:1", "[::1]:2"],
    )


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('neighbours = ["a:1"]', "Did you mean neighbors"),
        ("[swarmfill]", "no setting 'swarmfill'"),
        ('neighbors = "a:1"', "neighbors in .*worker.toml must be a list"),
        ('neighbors = ["a"]', "neighbors is wrong: 'a' is not an address"),
        ('neighbors = ["0.0.0.0:1"]', "cannot be dialed"),
        ('discovery = "no"', "true or false"),
        ("shards = 0", "1 or more"),
        ("shards = true", "whole number"),
        ('listen = "::1:7400"', "listen is wrong"),
        ('advertise = "[2001:db8::1]:7400"', "IPv4 only"),
        ('listen = "a:0"\nadvertise = "a:1"', "leaves the port to chance"),
        ("metrics = 7400", "the one in listen"),
        ("metrics = 70000", "metrics is wrong"),
        ('credentials = "twice"', "not TOML"),
    ],
)
def test_a_wrong_file_is_refused(tmp_path, text, message):
    (path := tmp_path / "worker.toml").write_text(f'credentials = "keys"\n{text}')
    with pytest.raises(ConfigError, match=message):
        Config.load(path)


@pytest.mark.parametrize(
    ("variable", "message"),
    [("REGOIN", "Did you mean SWARMFILL_REGION"), ("SHARDS", "SWARMFILL_SHARDS must be")],
)
def test_a_wrong_variable_is_refused(monkeypatch, variable, message):
    monkeypatch.setenv(f"SWARMFILL_{variable}", "x")
    with pytest.raises(ConfigError, match=message):
        Config.load(credentials="keys")


@pytest.mark.parametrize("service", ["SWARMFILL", "SWARMFILL_METRICS"])
def test_what_kubernetes_says_of_a_service_is_no_setting(monkeypatch, service):
    monkeypatch.setenv(f"{service}_PORT", "tcp://192.0.2.1:7400")
    with pytest.raises(ConfigError, match="no setting"):
        Config.load(credentials="keys")
    for name in ("SERVICE_HOST", "SERVICE_PORT", "SERVICE_PORT_GROUP", "PORT_7400_TCP_ADDR"):
        monkeypatch.setenv(f"{service}_{name}", "7400")
    monkeypatch.setenv("SWARMFILL_METRICS", "9400")
    assert Config.load(credentials="keys") == Config(credentials="keys", metrics="9400")


def test_what_is_missing_is_named(tmp_path):
    with pytest.raises(ConfigError, match="No credentials"):
        Config.load()
    with pytest.raises(ConfigError, match="Cannot read the settings"):
        Config.load(tmp_path / "absent.toml")


@settings(derandomize=True, max_examples=300, deadline=None)
@given(
    st.dictionaries(
        st.sampled_from(NAMES),
        st.one_of(
            st.none(),
            st.booleans(),
            st.integers(),
            st.floats(),
            st.text(),
            st.lists(st.sampled_from(["a:1", "[::1]:2", ":"])),
            st.sampled_from(["a:1", "[::]:0", "9400"]),
        ),
        max_size=2,
    )
)
def test_settings_are_refused_or_survive_the_trip_to_the_sidecar(values):
    try:
        config = Config(**{"credentials": "keys"} | values)
    except ConfigError:
        return
    assert Config(**msgspec.msgpack.decode(msgspec.msgpack.encode(config))) == config


def test_the_page_lists_every_setting_and_its_example_runs(tmp_path, monkeypatch):
    page = section("reference.md", "Settings")
    assert re.findall(r"^\| `(\w+)` \|", page, re.M) == NAMES
    blocks = dict(re.findall(r"```(\w+)\n(.*?)```", page, re.S))
    monkeypatch.chdir(tmp_path)
    Path("worker.toml").write_text(blocks["toml"])
    exec(blocks["python"], {})
    assert Config.load(ROOT / "deploy/worker.toml").metrics_address == "127.0.0.1:7401"


@pytest.mark.parametrize(
    ("name", "value"),
    [("advertise", "0.0.0.0:7400"), ("neighbors", "a"), ("metrics", "7400"), ("listen", "7400")],
)
def test_a_wrong_address_is_blamed_on_its_source(tmp_path, monkeypatch, name, value):
    written = f'["{value}"]' if name == "neighbors" else f'"{value}"'
    (path := tmp_path / "worker.toml").write_text(f'credentials = "keys"\n{name} = {written}')
    with pytest.raises(ConfigError, match=f"{name} came from {path}"):
        Config.load(path)
    monkeypatch.setenv(variable := f"SWARMFILL_{name.upper()}", value)
    with pytest.raises(ConfigError, match=f"{name} came from {variable}"):
        Config.load(path)


def test_variables_from_a_file_with_windows_line_ends_read_like_clean_ones(monkeypatch):
    for name, value in {"REGION": "eu", "STABLE": "true", "LISTEN": "a:1", "CONFIG": ""}.items():
        monkeypatch.setenv(f"SWARMFILL_{name}", f"{value}\r")
    clean = Config(credentials="keys", region="eu", stable=True, listen="a:1")
    assert Config.load(credentials="keys") == clean


@pytest.mark.parametrize("name", [*NAMES, "config"])
def test_any_bytes_in_a_variable_load_or_are_refused(monkeypatch, name):
    draw = random.Random(name)
    monkeypatch.setenv("SWARMFILL_CREDENTIALS", "keys")
    for _ in range(100):
        value = bytes(draw.choices(b"\xff\xc3\xa9\xc2\xb2 ,:.[]~-01a", k=draw.randint(1, 6)))
        monkeypatch.setenv(f"SWARMFILL_{name.upper()}", os.fsdecode(value))
        with contextlib.suppress(ConfigError):
            assert isinstance(Config.load(), Config)
