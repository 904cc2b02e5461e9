"""Huge pages are asked for only where they are as small as the code takes them to be."""

import subprocess
import sys
from pathlib import Path

import pytest

SIZE = Path("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size")
UNSHARE = ["unshare", "--map-root-user", "--mount"]
PROGRAM = """
from swarmfill import _native
from swarmfill.state import pages

def advised():
    return sum(" hg" in line for line in open("/proc/self/smaps") if line.startswith("VmFlags"))

before, memory = advised(), pages.zeroed(64 << 20)
_native.map_pages(memory, bytes(1), 2)
print(advised() > before)
"""


@pytest.mark.parametrize(("mebibytes", "advised"), [(2, "True"), (512, "False")])
def test_only_pages_of_two_mebibytes_are_asked_for(tmp_path, mebibytes, advised):
    if not SIZE.exists() or subprocess.run([*UNSHARE, "true"]).returncode:
        pytest.skip("needs transparent huge pages, and the right to make namespaces")
    (size := tmp_path / "size").write_text(f"{mebibytes << 20}\n")
    script = 'mount --bind "$1" "$2" && exec "$3" -c "$4"'
    command = [*UNSHARE, "sh", "-c", script, "sh", size, SIZE, sys.executable, PROGRAM]
    assert subprocess.check_output(command, text=True).strip() == advised
