"""The simulated workload. Its numbers are small integers, so that every sum is exact."""

from __future__ import annotations

import struct
from collections.abc import Collection
from dataclasses import dataclass
from typing import Literal

import msgspec
import xxhash

from swarmfill.group.events import Contribute, Deposit, Flaw, Reduction, Slots
from swarmfill.transfer.division import COMMON

Blocks = tuple[int, ...]
"""With parts, the common state and then one block for each part."""
Claim = Literal["", "exact", "own", "wrong"]
Defect = Literal["", "apply", "length", "nan"]
_PLAIN_BLOCKS = 4
_PLAIN_BYTES = 16 << 16
_COMMON_BYTES = 1000
PIPE_S = 2e-4
"""Between a trainer and its sidecar."""
GRADIENT = struct.Struct("=4f")
WILD_PEAK = 1e30
_LARGEST = 1000


@dataclass(frozen=True)
class Host:
    """Its name is its address too."""

    name: str
    region: str = "a"
    compute_s: float = 0.2
    gbps: float = 25.0
    defect: Defect = ""
    """What is wrong with the first process that is started on it."""
    differs_at: int | None = None
    """The first step that this process's `apply` gets wrong, as do all others with this number."""
    budget_bytes: int | None = None
    stable: bool = False
    wanted_size: int | None = None
    nat: str = ""
    """Only hosts behind the same NAT can dial it."""
    rejects: bool = False
    """A dial that cannot get through is refused, and not lost."""
    forwarded: bool = False
    """Its NAT lets everybody through to it."""
    keeps_copy: bool = True


@dataclass(frozen=True)
class Job:
    reduction: Reduction = "mean"
    step_s: float = 0.4
    update_bytes: int = 262_144
    """What a gradient weighs on the links."""
    freeze_s: float = 0.02
    """A donor's copy of the whole state takes so long."""
    hash_s: float = 0.001
    """What trainers say that a root costs them."""
    seals: bool = True
    """Without it no step has a seal, as when other weights are swapped in. Only votes decide."""
    transfer_s: float = 0.2
    """The whole state takes so long on a joiner's link."""
    shared_uplink: bool = False
    """A donor's link is no faster than one joiner's, so that a crowd has to serve itself."""
    discovery: bool = True
    log_steps: int = 400
    """How many updates fit the retained log."""
    source_bytes: int = 1
    """The model's states stand for large ones, which are worth any number of donors and peers."""
    part_bytes: tuple[int, ...] = ()
    """What each part weighs on the links. With none, the state is pulled whole.

    A state of up to 2 MiB has shards of 64 KiB, and so few enough for a quick run.
    """
    separable: bool = True
    claim: Claim = ""
    """With one, an update touches at most one part, and the program says which. An `exact` claim is
    the library's own. Under a `wrong` one, some updates also write a part that it does not name."""
    repeats: bool = False
    """Like streaming's outer step, a guarded part's arithmetic can run twice."""
    usual_shards: int | None = None
    """What a donor's pool holds of a state with parts, which for a large one is a small share."""
    sliced: bool = False
    """Half of the learners take every update for a large one, and fetch it in slices."""
    striped: bool = False
    """A gradient of the usual length is summed in stripes, one for each of its values."""
    period_s: float = 0.0
    """What trainers say of each gradient, as if they trained on during its sum."""
    gives_early: bool = False
    """Trainers give most gradients a step ahead, and now and then another than they commit."""
    on_events: bool = False
    """Pulls take only the turns that real ones do. Otherwise a timer gives them more, on whose
    timing some staged stories rest: see journal/simulated-turns.md."""
    stocks: bool = False
    """Half of the workers that have seals and no tight budget keep their parts packed."""

    @property
    def first_state(self) -> Blocks:
        return tuple(
            range(1, 1 + (len(self.part_group_bytes) if self.part_bytes else _PLAIN_BLOCKS))
        )

    @property
    def guarded(self) -> bool:
        """Each part is sealed, and the log holds its root."""
        return self.claim == "exact"

    @property
    def honest(self) -> bool:
        """All that its program says of its parts is true. Otherwise a join may take longer."""
        return self.separable and self.claim != "wrong"

    @property
    def part_group_bytes(self) -> tuple[int, ...]:
        return _COMMON_BYTES, *self.part_bytes

    @property
    def state_bytes(self) -> int:
        return sum(self.part_group_bytes) if self.part_bytes else _PLAIN_BYTES


def claimed(job: Job, update: bytes) -> frozenset[int] | None:
    """The part groups that the program says an update writes. None for all."""
    part = xxhash.xxh3_64_intdigest(update) % len(job.part_group_bytes)
    return frozenset((COMMON, part)) if job.claim else None


def written(job: Job, update: bytes) -> Collection[int]:
    """Those that it does write."""
    if (part_groups := claimed(job, update)) is None:
        return range(len(job.first_state))
    unnamed = xxhash.xxh3_64_intdigest(update, 1) % (3 * len(job.part_group_bytes))
    return part_groups | {unnamed} if job.claim == "wrong" else part_groups


def applied(job: Job, state: Blocks, update: bytes, scope: Collection[int] | None = None) -> Blocks:
    """A part's next value depends on the common state, as it would on a rate."""
    places = written(job, update)
    if job.part_bytes:
        update += root_of(state[:1] if job.separable else state)
    return tuple(
        xxhash.xxh3_64_intdigest(update, block)
        if place in places and (scope is None or place in (COMMON, *scope))
        else block
        for place, block in enumerate(state)
    )


def root_of(state: Blocks) -> bytes:
    """The blocks' checksums end to end, so that a root also checks each block."""
    return struct.pack(f"={len(state)}Q", *state)


def state_of(root: bytes) -> Blocks:
    return struct.unpack(f"={len(root) // 8}Q", root)


def early_deposit(serial: int, step: int) -> Deposit:
    """Some slots stay empty, and some get another offer than will be committed."""
    if (lot := (serial * 7 + step) % 23) < 3:
        return Deposit(step)
    return deposit(contribution(serial + 3 * (lot == 3), step, ""))


def deposit(given: Contribute) -> Deposit:
    return Deposit(given.step, given.weight, given.payload)


def drawn(given: Contribute, ticket: int) -> Contribute:
    """The same gradient, from its `deposit`."""
    slots = Slots(given.step, 1, len(given.payload))
    return msgspec.structs.replace(given, payload=b"", slots=slots, tickets=(ticket,))


def contribution(serial: int, step: int, defect: str, peak: float = 1.0) -> Contribute:
    """Differs between processes and between steps. Its `peak` is a multiple of the usual one."""
    weight = 1.0 + serial % 3
    if defect == "nan":
        return Contribute(step, weight, b"", Flaw.NONFINITE, GRADIENT.size)
    values = GRADIENT.pack(1, serial % _LARGEST, step % _LARGEST, (serial * 31 + step * 17) % 101)
    payload = values[4:] if defect == "length" else values
    return Contribute(step, weight, payload, peak=peak * _LARGEST)
