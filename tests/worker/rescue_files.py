"""Finds the rescue files that workers have left."""

from swarmfill import checkpoint
from swarmfill.checkpoint import file_format
from swarmfill.worker.saving import rescue


def rescue_files(folder):
    return list(folder.glob(f"{rescue.FOLDER_PREFIX}*/{rescue.FILE_NAME}"))


def is_marked(file):
    return bool(file_format.read(file_format.Stored(file), allow_damaged=True).damaged)


def accepted(file):
    """A checkpoint of a file that is marked as damaged."""
    return checkpoint.mend([file], file.parent.parent / "accepted", keep_damage=True)
