import socket

import click
import pytest
from click.testing import CliRunner

from swarmfill.cli import COMMANDS, main
from swarmfill.cli.options import parse_size
from swarmfill.net.authority import throwaway_run
from tests.pages import section

PAGE = section("reference.md", "Commands")


@pytest.mark.parametrize("name", sorted(COMMANDS.keys() - {"demo", "lab"}))
def test_the_page_has_every_command_and_option(name):
    command = main.get_command(click.Context(main), name)
    for word, each in getattr(command, "commands", {name: command}).items():
        options = [p.opts[-1] for p in each.params if isinstance(p, click.Option)]
        assert [text for text in (word, *options) if text not in PAGE] == []
    assert CliRunner().invoke(main, [name, "-h"]).stdout.startswith(f"Usage: swarmfill {name} ")


def test_completion():
    env = {"_SWARMFILL_COMPLETE": "bash_complete", "COMP_WORDS": "swarmfill re", "COMP_CWORD": "1"}
    assert CliRunner().invoke(main, env=env).stdout.split() == ["plain,recover", "plain,revoke"]


@pytest.mark.parametrize(
    ("line", "status", "message"),
    [
        ("status --credentials workers/a", 2, "Give a member's ADDRESS"),
        ("status {closed}", 2, "No credentials are set"),
        ("status nonsense --credentials workers/a", 2, "not an address"),
        ("status {closed} --credentials authority", 2, "no worker.pem"),
        ("status {closed} --credentials workers/a", 1, "No worker listens"),
        ("doctor {closed} --credentials workers/a", 1, "No worker listens"),
        ("recover {closed} --credentials workers/a", 1, "No worker listens"),
        ("revoke a {closed} --credentials workers/a --authority authority", 2, "revoke itself"),
        ("pull absent/file {closed} --credentials workers/a", 2, "Cannot write beside"),
        ("hold {closed} --credentials workers/a --every 5", 2, "needs --checkpoint"),
        ("hold {closed} --credentials workers/a --checkpoint s3://b/a.json", 2, "one manifest"),
        ("cert issue Oslo/a new --authority authority", 2, "cannot name a lab"),
        ("cert issue a new --authority workers/a", 2, "not an authority"),
        ("cert install authority/run.pem workers/a", 2, "not an answer"),
        ("cert sign a authority/run.pem --authority authority", 2, "not a PEM certificate request"),
    ],
)
def test_a_mistake_gets_one_line(tmp_path, monkeypatch, line, status, message):
    throwaway_run(tmp_path, ["a"])
    monkeypatch.chdir(tmp_path)
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        words = line.format(closed=f"127.0.0.1:{closed.getsockname()[1]}").split()
        result = CliRunner().invoke(main, words, catch_exceptions=False)
    assert (result.exit_code, result.stdout, result.stderr.count("\n")) == (status, "", 1)
    assert message in result.stderr


def test_sizes():
    sizes = {"24GB": 24e9, "300 mb": 3e8, "1.5GiB": 3 << 29, "3e8": 3e8, "7": 7}
    assert {text: parse_size(text) for text in sizes} == sizes
    for text in ("", "0", "-1GB", "1,5GB", "nan", "24Gbit", "1e99"):
        with pytest.raises(ValueError, match="not a size"):
            parse_size(text)
