"""A second mapping of shared memory, which lasts when PyTorch unmaps its own."""

from __future__ import annotations

import ctypes
import mmap
import os
import weakref

import torch

_MAY_MOVE, _FAILED = 1, ctypes.c_void_p(-1).value
_libc = ctypes.PyDLL(None, use_errno=True)
_libc.mremap.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
_libc.mremap.restype = ctypes.c_void_p
_libc.munmap.argtypes = ctypes.c_void_p, ctypes.c_size_t


def mapped_again(address: int, size_bytes: int) -> torch.UntypedStorage:
    """It takes no descriptor. Raises `OSError`, with `EINVAL` if the first mapping is private."""
    offset = address % mmap.PAGESIZE
    start = _libc.mremap(address - offset, 0, offset + size_bytes, _MAY_MOVE)
    if start == _FAILED:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    memory = (ctypes.c_ubyte * size_bytes).from_address(start + offset)
    weakref.finalize(memory, _libc.munmap, start, offset + size_bytes).atexit = False
    return torch.frombuffer(memory, dtype=torch.uint8).untyped_storage()
