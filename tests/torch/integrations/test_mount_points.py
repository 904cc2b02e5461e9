"""A checkpoint's folder that is a mount point holds its own spare copy."""

import os
import shutil

import pytest

from swarmfill.torch.integrations import spares
from tests.torch.integrations.kills import kill, save


def by_entries(folder):
    for each in folder.iterdir():
        shutil.rmtree(each) if each.is_dir() else each.unlink()


def by_walking(folder):
    for home, inner, names in os.walk(os.fsencode(os.path.relpath(folder)), topdown=False):
        for name in names:
            os.remove(os.path.join(home, name))
        for name in inner:
            os.rmdir(os.path.join(home, name))


def at_once(folder):
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(exist_ok=True)


@pytest.mark.parametrize("clear", [by_entries, by_walking, at_once])
def test_a_hook_that_clears_a_mount_point_leaves_the_checkpoint_before(
    tmp_path, monkeypatch, clear
):
    monkeypatch.setattr(spares, "_is_mount", lambda _: True)
    save(target := tmp_path / "latest", 2)
    save(target, 4, lambda: (clear(target), kill()))
    assert not (target / "x").exists()
    assert [(spares.require_whole(target) / name).read_text() for name in "xy"] == ["2", "2"]
    save(target, 6, lambda: clear(target))
    assert (spares.require_whole(target) / "y").read_text() == "6"
    assert not any(each.is_dir() for each in target.iterdir())
