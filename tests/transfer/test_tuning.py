"""What the streams ask of the kernel."""

import mmap
import re
from pathlib import Path

import numpy as np
import pytest

from swarmfill import _native
from swarmfill.transfer.blocks import HASH_BYTES, block_count


@pytest.mark.skipif(
    not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="no such pages"
)
def test_a_sink_asks_for_huge_pages():
    memory = mmap.mmap(-1, 8 << 20, mmap.MAP_PRIVATE)
    tensor = np.frombuffer(memory, np.uint8)[64:]
    count = block_count(tensor.nbytes)
    _native.Sink(_native.Memory([tensor], True), 1, bytearray(count), bytearray(count * HASH_BYTES))
    mappings = re.findall(
        r"^(\w+)-(\w+) .*?^VmFlags:(.*?)$", Path("/proc/self/smaps").read_text(), re.M | re.S
    )
    address = tensor.ctypes.data
    (flags,) = (each for start, stop, each in mappings if int(start, 16) <= address < int(stop, 16))
    assert "hg" in flags.split()
