"""The job: a state in which every block depends on every update, and on their order."""

import hashlib
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from typing import Any

import numpy as np
import xxhash

import swarmfill

PERIOD = 5  # A gradient is a fixed ramp plus this many values of its own, repeated.
STRIDE = 4099  # An update changes one byte in this many.
NAN_BYTES = 8  # Each array begins with a lasting NaN, since `pull` takes a first one for a ruin.
SAMPLES, BATCH = 997, 4
POISON = 13  # A batch with this sample gives a gradient that is not finite.
PARTS = {
    "embedding": ["embedding", "tied"],  # 30% of the state, and the last two 20% and 10%.
    **{f"layer{n}": [f"layers.{n}"] for n in range(20)},
    **{f"moment{n}": [f"moments.{n}"] for n in range(2)},
}


def short_hash(*parts: Any) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:12]


def array_hash(array: np.ndarray) -> int:
    hasher = xxhash.xxh3_64()
    hasher.update(array.data)  # Unlike the one-shot call, this lets other threads run.
    return hasher.intdigest()


def ramp(length: int) -> np.ndarray:
    return np.random.default_rng(0).integers(-512, 512, length).astype(np.float32)


class Model:
    """With no seed, the state holds rubbish that a join must replace."""

    def __init__(self, state_bytes: int, seed: int | None) -> None:
        self.arrays: list[np.ndarray] = []
        self._owners: list[str | None] = []  # None is the common state.
        generator = np.random.default_rng(seed)

        def array(part: str | None, share: float, dtype: str, columns: int = 1) -> np.ndarray:
            size = (int(state_bytes * share) // (8 * columns) + 2) * 8 * columns
            raw = np.full(size, 0xA5, np.uint8)
            if seed is not None:
                raw[:] = generator.integers(0, 256, size, np.uint8)
                raw[:NAN_BYTES] = 0xFF
            self._owners.append(part)
            self.arrays.append(raw.view(dtype).reshape(-1, columns))
            return self.arrays[-1]

        embedding = array("embedding", 0.3, "f4", 33)
        self.sampler = swarmfill.Sampler(SAMPLES, BATCH, epochs=None)
        self.state: dict[str, Any] = {
            "embedding": embedding,
            "tied": embedding,
            "layers": [
                {"w": array(f"layer{n}", 0.02, "f2", 7), "b": array(f"layer{n}", 0, "f8")}
                for n in range(20)
            ],
            "moments": (array("moment0", 0.2, "i8"), array("moment1", 0.1, "u1", 3)),
            "clock": array(None, 0, "u1", 5),
            "data": self.sampler.state,
            "plain": {"step": -1, "key": "", "stale": None},
        }
        if seed is not None:
            self.state["plain"] = {"step": 0, "key": short_hash(seed), "seen": Counter()}
        self._places = self._addresses()

    @staticmethod
    def blank_seeded() -> dict[str, Any]:
        return {"owner": "", "tick": 0, "mean": np.zeros(999, np.int64)}

    @property
    def step(self) -> int:
        return int(self.state["plain"]["step"])

    @property
    def key(self) -> str:
        return str(self.state["plain"]["key"])

    def advance(
        self, update_hash: str, scope: Collection[str] = PARTS, skew: Collection[str] = ()
    ) -> None:
        """Invertible, so a flipped bit stays wrong until something repairs it.

        A part's change depends on the common state of that very step. Those in `skew` go wrong.
        """
        plain = self.state["plain"]
        plain["key"] = short_hash(self.key, update_hash)
        plain["step"] += 1
        number = int(self.key, 16)
        plain["seen"][self.key[0]] += 1
        plain["odd"] = (number % 2 == 1, number / 7, bytes(number % 9), {number % 5}, "é\n", None)
        for part, array in zip(self._owners, self.arrays, strict=True):
            if part is not None and part not in scope:
                continue
            raw = array.reshape(-1).view(np.uint8)[NAN_BYTES:]
            touched = raw[number % min(STRIDE, raw.size) :: STRIDE]
            touched *= 5
            touched += np.uint8(number % 251 + (part in skew))

    def digest(self, each: Callable[..., Iterable[int]] = map) -> str:
        plain = {k: sorted(v.items()) if k == "seen" else v for k, v in self.state["plain"].items()}
        sums = list(each(array_hash, self.arrays))
        return short_hash(sums, sorted(plain.items()), self._addresses() == self._places)

    def flip(self, generator: np.random.Generator) -> None:
        raw = self.arrays[generator.integers(len(self.arrays))].reshape(-1).view(np.uint8)
        raw[generator.integers(raw.size)] ^= np.uint8(1 << generator.integers(8))

    def _addresses(self) -> list[int]:
        state = self.state
        inner = [item for layer in state["layers"] for item in (layer, layer["w"], layer["b"])]
        return [id(item) for item in (state["embedding"], state["tied"], *state["moments"], *inner)]
