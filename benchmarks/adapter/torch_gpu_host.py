"""The host's share of a join between GPUs: `torch_gpu.py join --device cpu`, with no GPU's work.

The state is zeros that take no memory. Copies over the bus do nothing, the kernel gives the hashes
of zeros, and `apply` changes nothing. All else is real. No GPU can do better on the same cores.
"""

import functools

import numpy as np
import torch
import torch_gpu
import xxhash

from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.torch import memory
from swarmfill.torch.device import devices


@functools.cache
def hash_of_zeros(size):
    return np.frombuffer(xxhash.xxh3_128_digest(bytes(size)), np.int64).byteswap()


class Instant(devices.Device):
    def copy(self, to, source):
        pass

    @staticmethod
    @functools.cache
    def pinned(size_bytes):
        return torch.zeros(size_bytes, dtype=torch.uint8)

    def kernel(self, blocks):
        sizes = blocks.numpy()[:, 1]
        hashes = np.tile(hash_of_zeros(BLOCK_BYTES), (len(sizes), 1))
        for at in np.flatnonzero(sizes != BLOCK_BYTES):
            hashes[at] = hash_of_zeros(int(sizes[at]))
        return torch.from_numpy(hashes)


class Zeros(torch_gpu.Bulk):
    def __init__(self, options):
        words = int(options.gigabytes * 1e9) // 4 // torch_gpu.TENSORS
        zeros = (memory.zeros([words], torch.float32) for _ in range(torch_gpu.TENSORS))
        self.model = torch.nn.ParameterList(zeros).requires_grad_(False)

    def adapt(self):
        Instant.pinned(devices.STAGE_BYTES), Instant.pinned(2 * devices.BOUNCE_BYTES)
        super().adapt()

    def apply(self, update):
        pass


instant = Instant(torch.device("cpu"))
devices.of, torch_gpu.Bulk = lambda _: instant, Zeros

if __name__ == "__main__":
    torch_gpu.main()
