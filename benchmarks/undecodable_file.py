"""What a ruined file, and one that is being copied again, cost when both fail to decode."""
import logging
import pytest
from swarmfill import Sampler
from tests.torch.data.storage import Storage, train

logging.disable(logging.WARNING)


class Decoding(Storage):
    length, back_at_s = 48_000, 0.0

    def __getitem__(self, index):
        if index in self.bad and self.now_s < self.back_at_s:
            raise ValueError("it cannot be decoded")
        return index


for count in 4_800, 12_000:
    for case, back_at_s in ("ruined", 1e9), ("back after four minutes", 246.0):
        storage, sampler = Decoding(pytest.MonkeyPatch()), Sampler(48_000, 8, shuffle=False)
        storage.bad, storage.back_at_s, reader = range(800, 800 + count), back_at_s, None
        while not sampler.done:
            reader = train(sampler, storage, 1, reader)
            storage.now_s += 0.06
        print(count, case, round(storage.now_s), round(storage.waited_s), sampler.skipped, flush=True)
