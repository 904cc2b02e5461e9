"""Finds the rescue files that workers have left."""

import pytest

from swarmfill import checkpoint
from swarmfill.checkpoint import file_format
from swarmfill.worker.saving import rescue


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(folder := tmp_path / "rescue"))
    monkeypatch.setattr("tempfile.tempdir", None)
    folder.mkdir()
    return folder


def rescue_files(folder):
    return list(folder.glob(f"{rescue.FOLDER_PREFIX}*/{rescue.FILE_NAME}"))


def is_marked(file):
    return bool(file_format.read(file_format.Stored(file), allow_damaged=True).damaged)


def accepted(file):
    """A checkpoint of a file that is marked as damaged."""
    return checkpoint.mend([file], file.parent.parent / "accepted", keep_damage=True)
