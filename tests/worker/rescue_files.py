"""Finds the rescue files that workers have left."""

from swarmfill.worker.saving import rescue


def rescue_files(folder):
    return list(folder.glob(f"{rescue.FOLDER_PREFIX}*/{rescue.FILE_NAME}"))
