"""Credentials and a payload for the tests of links."""

import msgspec
import pytest

from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials

TEXT = msgspec.msgpack.Decoder(str)


@pytest.fixture
def keys(tmp_path):
    folders = throwaway_run(tmp_path / "ours", ["a", "b"])
    folders |= throwaway_run(tmp_path / "theirs", ["stranger"])
    return {name: Credentials.load(folder) for name, folder in folders.items()}
