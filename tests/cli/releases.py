"""A stand-in for the release after this one."""

import re
import shutil
from pathlib import Path

import swarmfill


def copy_as_next(folder, *skipped):
    """Gives the folder, for `PYTHONPATH`. In its package, three protocols have the version 99."""
    ignore = shutil.ignore_patterns(*skipped, "link.*.pyc")
    shutil.copytree(Path(swarmfill.__file__).parent, folder / "swarmfill", ignore=ignore)
    link = folder / "swarmfill/net/link.py"
    text, count = re.subn(r'b"SF\\x..([GTS])"', r'b"SF\\x63\1"', link.read_text())
    assert count == 3
    link.write_text(text)
    return folder
