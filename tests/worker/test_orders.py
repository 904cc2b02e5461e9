"""The file `found` is understood, or refused by name before anything is done."""

import random
from pathlib import Path

import pytest

from swarmfill import Config
from swarmfill.errors import ConfigError
from swarmfill.worker import orders


@pytest.fixture
def start(tmp_path, monkeypatch):
    def start(word):
        orders.FOUND.write_bytes(word)
        return orders.how_to_start(Config(credentials=tmp_path), "checkpoint.safetensors")

    monkeypatch.chdir(tmp_path)
    start.asked = []
    monkeypatch.setattr(orders, "should_found", lambda *_: not start.asked.append(None))
    return start


@pytest.mark.parametrize("word", ["new\r\n".encode("utf-8-sig"), b"New\n", b" NEW "])
def test_new_is_understood_as_people_save_it(start, word):
    assert start(word) == "new"
    Path("checkpoint.safetensors").touch()
    with pytest.raises(ConfigError, match="says `new` beside checkpoints"):
        start(word)


@pytest.mark.parametrize("word", [b"", b" \r\n", "\n".encode("utf-8-sig"), b"restore\n"])
def test_an_empty_file_restores(start, word):
    Path("checkpoint.safetensors").touch()
    assert start(word) == "restore"


@pytest.mark.parametrize(
    ("word", "named"),
    [("new".encode("utf-16"), "UTF-16"), (b'"new"', '"new"'), (b"n\0e\0w\0", r"n\\x00e")],
)
def test_any_other_text_is_refused_before_the_group_is_asked(start, word, named):
    Path("checkpoint.safetensors").touch()
    with pytest.raises(ConfigError, match=named):
        start(word)
    assert not start.asked


def test_no_noise_restores(start):
    Path("checkpoint.safetensors").touch()
    dice = random.Random(1)
    for _ in range(100):
        with pytest.raises(ConfigError, match="`found`"):
            start(dice.randbytes(dice.randrange(9)) + b"w" + dice.randbytes(dice.randrange(3)))
