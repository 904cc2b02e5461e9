"""Reads one step for a donor: its description, its roots, and its shards into the pool."""

from __future__ import annotations

import contextlib
import functools
import itertools
import socket
import threading
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Protocol, TypeVar

import msgspec

from swarmfill.bulk import blocks
from swarmfill.roots.table import root_of_parts
from swarmfill.state.layout import Capture, Tensor, arrangement_of, attached_to, is_swapped
from swarmfill.state.parts import Parts
from swarmfill.state.store import Range, Scan, Store, own_store
from swarmfill.transfer.division import COMMON, WHOLE, Division, Hashing, divided
from swarmfill.transfer.serve import ipc, pool, shared
from swarmfill.transfer.serve.alterations import Alterations, Roots
from swarmfill.transfer.serve.snapshot import Snapshot
from swarmfill.transfer.store import HostStore, store_of
from swarmfill.transfer.versions import UNVERSIONED, Versions

_COPY_THREADS = max(4, blocks.cores() // 4)
"""A copy takes cores and bandwidth from training, so it gets more only while training waits."""
_ROOT_BYTES = 24
_LAZY_STEPS = 8
_LOOK_AGAIN_S = 0.01

T = TypeVar("T")


class Guard(Protocol):
    """What a worker's `Seals` are to a donor: each part group's hashes from when it was written."""

    is_lent: bool

    @property
    def roots(self) -> dict[int, bytes]: ...
    @property
    def unfit(self) -> frozenset[int]: ...
    @property
    def broken(self) -> frozenset[int]: ...
    def verify(self, part_groups: Iterable[int] | None = None) -> bool: ...
    def attested_roots(self) -> dict[int, bytes]: ...
    def check_shard(self, part_group: int, block: int, hashes: bytes) -> bool: ...


class Damaged(Exception):
    def __init__(self, shards: tuple[tuple[int, int], ...]) -> None:
        self.shards = shards

    def __str__(self) -> str:
        return "a part of it has changed with no update"


class Layout:
    """The state's tensors, divided whole and into parts, and the pool that their shards go to."""

    _serials = itertools.count()

    def __init__(
        self,
        channel: socket.socket,
        tensors: tuple[Tensor, ...],
        on_device: bool,
        parts: Parts | None,
        budget_bytes: int | None,
        earlier: Layout | None = None,
        is_lazy: bool = False,
        is_sealed: bool = False,
    ) -> None:
        self.tensors = tensors
        self.whole = divided(tensors, None)
        parted = divided(tensors, parts) if parts else None
        obstacle = parted.obstacle if parted else "the group declares no parts"
        self.parted = None if obstacle else parted
        self.divisions = {each.shape.layout: each for each in (self.whole, self.parted) if each}
        shape = self.whole.shape  # The common state fills none of the parts' shards.
        shards = max(len(each.shape.sizes) for each in self.divisions.values())
        stocked, spare_bytes = 0, shared.spare_addresses()
        # Without seals, an undeclared write would leave a stocked part stale.
        may_stock = self.parted and is_sealed and not on_device
        if may_stock and budget_bytes and spare_bytes > budget_bytes:
            stocked = pool.stocked_slots(shape.nbytes, shards, budget_bytes)
            budget_bytes -= stocked * shape.shard_bytes
        sizes = pool.sizes(shape.nbytes, shards, not obstacle, budget_bytes, on_device)
        sizes = sizes.within(spare_bytes)
        part_bytes = max(self.parted.shape.part_group_bytes[1:], default=0) if self.parted else 0
        groups = parted.part_groups if parted else ()
        own_bytes = sum(each.nbytes for each in groups if parts and parts.apart & {*each.parts})
        # Joiners keep an old pool alive, so a new one for every layout would multiply the budget.
        kept = earlier.pool if earlier and earlier.pool.sizes.serve_for(sizes) else None
        serial, sizes = (kept.serial, kept.sizes) if kept else (next(self._serials), sizes)
        more = obstacle, part_bytes, own_bytes, is_lazy
        made = ipc.PoolMade(serial, shape.layout, shape.nbytes, *sizes, *more)
        if self.parted and stocked and not kept:
            part_shards = tuple(map(len, self.parted.shape.shards))
            stock = {"parted_layout": self.parted.shape.layout, "part_shards": part_shards}
            made = msgspec.structs.replace(made, stocked=stocked, **stock)
        if kept:
            shared.send(channel, made)
        self.pool: _Pool = kept or _Pool(channel, made, sizes)


class _Pool:
    def __init__(self, channel: socket.socket, made: ipc.PoolMade, sizes: pool.Sizes) -> None:
        self.serial, self.sizes, each = made.pool, sizes, sizes.slot_bytes
        memory = shared.share(channel, made, (sizes.most + made.stocked) * each)
        self._memory, self.stock_bytes = memoryview(memory), made.stocked * each
        self.pages = shared.Pages(
            memory, lambda size: shared.send(channel, ipc.Resized(made.pool, size // each))
        )
        self.size_bytes, self.is_lazy = sizes.usual * each, made.is_lazy
        if not made.is_lazy:
            self.resize(sizes.usual)

    def resize(self, slots: int) -> None:
        self.size_bytes, self.is_lazy = slots * self.sizes.slot_bytes, False
        self.pages.resize(self.size_bytes)

    def slot(self, number: int) -> memoryview:
        each = self.sizes.slot_bytes
        return self._memory[number * each : (number + 1) * each]


class Layouts:
    """Makes a new `Layout` whenever the state's tensors have changed."""

    def __init__(
        self, channel: socket.socket, parts: Parts | None, budget_bytes: int | None, is_sealed: bool
    ) -> None:
        self.channel = channel
        self._make = functools.partial(
            Layout, channel, parts=parts, budget_bytes=budget_bytes, is_sealed=is_sealed
        )
        self._lock = threading.Lock()
        self.latest: Layout | None = None
        self._lazy_steps = 0

    def of(self, capture: Capture) -> Layout:
        tensors = capture.describe().tensors
        with self._lock:
            known = self.latest
            if not known or not (known.tensors is tensors or known.tensors == tensors):
                on_device, is_lazy = bool(own_store(capture)), self._lazy_steps > 0
                self.latest = self._make(tensors, on_device, earlier=known, is_lazy=is_lazy)
                if known and known.pool is not self.latest.pool:
                    known.pool.pages.close()
                return self.latest
            return known

    def note_published(self, is_whole: bool) -> None:
        """A joiner's peers use few of its slots, and its crowd needs the cores. So it maps the rest
        only once it has been whole for some steps."""
        self._lazy_steps = max(self._lazy_steps - 1, 0) if is_whole else _LAZY_STEPS
        if not self._lazy_steps and (latest := self.latest) and latest.pool.is_lazy:
            with self._lock:
                if latest.pool.is_lazy:
                    latest.pool.resize(latest.pool.sizes.usual)

    def resize(self, request: ipc.Resize) -> None:
        with self._lock:
            if self.latest and self.latest.pool.serial == request.pool:
                self.latest.pool.resize(request.slots)

    def close(self) -> None:
        if self.latest:
            self.latest.pool.pages.close()
        self.latest = None


class StepReader:
    """One published step. Most are never read, so it does nothing until it is asked.

    It sends the donor what it has read, or that it could not.
    """

    def __init__(
        self,
        step: int,
        capture: Capture,
        layouts: Layouts,
        versions: Versions = UNVERSIONED,
        guard: Guard | None = None,
        alterations: Alterations | None = None,
    ) -> None:
        self._guard, self._alterations = guard, alterations
        self.step, self.capture, self._layouts, self._versions = step, capture, layouts, versions
        self._lock = threading.Lock()
        self._store: Store | None = None
        self._yielding: dict[Scan, ipc.Read] = {}
        self._spared: Callable[[ipc.Read], bool] | None = None
        """Set while the trainer waits: whether a read is out of its way."""
        self.snapshot: Snapshot | None = None
        """Set once the step is to outlast later updates."""
        self.reading = threading.Lock()

    @functools.cached_property
    def layout(self) -> Layout:
        return self._layouts.of(self.capture)

    @property
    def store(self) -> Store:
        with self._lock:
            self._store = self._store or self._unswapped(lambda: store_of(self.capture))
            return self._store

    @property
    def is_laid_out(self) -> bool:
        """Whether it holds the step's buffers, and so can copy without walking the state."""
        return self._store is not None and "layout" in vars(self)

    @property
    def _ending(self) -> bool:
        return self._spared is not None

    def lay_out(self) -> None:
        _ = self.layout, self.store

    def begin_snapshot(self) -> bool:
        """Starts a snapshot of this step. False if it cannot, or would have to walk the state."""
        if self.is_laid_out and self._guard and self.layout.parted and not self.snapshot:
            self.snapshot = Snapshot(self.store, self.layout.whole, self.layout.parted)
        return self.snapshot is not None

    def measure(self) -> None:
        self._layouts.of(self.capture)

    @contextlib.contextmanager
    def awaited(self, spared: Callable[[ipc.Read], bool]) -> Iterator[None]:
        """Spans the trainer's wait, and cancels the reads that give way, unless `spared`."""
        self._spared = spared
        for scan, read in list(self._yielding.items()):
            if not spared(read):
                scan.cancel()
        try:
            yield
        finally:
            self._spared = None

    def copy(self, places: Sequence[tuple[ipc.Copy, int]], yields: bool) -> list[int]:
        """Copies shards into the pool, and returns the serials of the reads that have ended.

        Each of `places` is a read and an index into that read's shards.
        """
        reads = {copy.serial: copy for copy, _ in places}
        first = places[0][0]  # One that yields is alone.
        failed = {n: missed for n, copy in reads.items() if (missed := self._objection(copy))}
        for missed in failed.values():
            self._send(missed)
        places = [each for each in places if each[0].serial not in failed]
        divisions = self.layout.divisions
        spans = [divisions[copy.layout].shard(copy.shards[at]) for copy, at in places]
        slots = [self.layout.pool.slot(copy.slots[at]) for copy, at in places]
        most = blocks.thread_count(sum(size for *_, size in spans))

        def read() -> list[bytes] | None:
            copier = self._copier(copy for copy, _ in places)
            threads = most if self._ending else min(most, _COPY_THREADS)
            with self.reading:
                saved = list(map(self._read_saved, places, slots))
                live = [at for at, each in enumerate(saved) if each is None]
                scan = copier([spans[at] for at in live], [slots[at] for at in live])
                with self._scanning(scan, first, yields):
                    if (scanned := scan.run(threads)) is None:
                        return None
            rest = iter(scanned)
            return [next(rest) if each is None else each for each in saved]

        hashes = self._unswapped(read)
        if hashes is None:
            return []
        by_version: dict[int, list[tuple[int, int, int, bytes]]] = {}
        for (copy, at), span, own in zip(places, spans, hashes, strict=True):
            self._require_sealed(copy, span, own[: blocks.block_count(span[2]) * blocks.HASH_BYTES])
            version = self._versions.of(copy.layout, copy.part_group, self.step)
            by_version.setdefault(version, []).append((copy.serial, copy.shards[at], span[2], own))
        for version, shards in by_version.items():
            for batch in ipc.batches(shards, (len(each[-1]) for each in shards)):
                self._send(ipc.Copied(version, batch))
        return list(reads if yields else failed)

    def _copier(
        self, copies: Iterable[ipc.Copy]
    ) -> Callable[[Sequence[Range], Sequence[memoryview]], Scan]:
        """Shards are packed on their way into the pool if the last update left them alone.

        That saves memory bandwidth, and serves every joiner. But it takes twice as long as a copy,
        so shards that the next update is likely to wait for are left to the streams to pack.
        """
        store = self.store
        versions = (self._versions.of(each.layout, each.part_group, self.step) for each in copies)
        unhurried = not self._ending and all(version < self.step for version in versions)
        return store.packing_scan if unhurried and isinstance(store, HostStore) else store.scan

    def answer(self, read: ipc.Read) -> None:
        whole = self.layout.whole
        if not isinstance(read, ipc.Describe):
            roots = self._unaltered(lambda: self._hashing(whole, (COMMON, WHOLE)).run())
            checks = (
                self._attest(),
                bool(self._alterations and self._alterations.has_changed(roots)),
            )
            self._send(ipc.Rooted(read.serial, self.step, whole.shape.layout, roots, b"", *checks))
        elif read.piece is not None:
            piece = attached_to(self.capture, read.piece)
            described = ipc.Described(read.serial, self.step, whole.shape.layout, len(piece))
            shared.share(self._layouts.channel, described, 0, piece)
        elif division := whole if read.whole else self.layout.parted:
            encoded = msgspec.msgpack.encode(self.capture.describe())
            # Names compress well. More than they fill is a large value, which may take minutes.
            packed = zlib.compress(encoded, 1 if len(encoded) < 16 << 20 else 0)
            if common := memoryview(bytearray(division.part_groups[COMMON].nbytes)):
                self.store.scan([division.whole(COMMON)], [common]).run(1)
            self._require_sound([COMMON])
            found = division.shape.layout, len(packed), self._versions
            described = ipc.Described(read.serial, self.step, *found)
            shared.share(self._layouts.channel, described, 0, b"".join([packed, common]))
        else:
            self._send(ipc.Missed(read.serial))

    def witness(self, wanted: Mapping[ipc.Watch, list[int]], yields: bool) -> bool:
        """Sends the roots for watches of one layout. False if it gave way to the trainer."""
        first, roots = next(iter(wanted)), dict[int, bytes]()
        layout = first.layout
        if self._guard and layout == self._versions.layout and (sealed := self._guard.roots):
            self._require_sound(())
            roots = sealed
        elif division := self.layout.divisions.get(layout):
            is_whole = division is self.layout.whole
            part_groups = {COMMON, WHOLE} if is_whole else set().union(*wanted.values())

            def read() -> Roots:
                hashing = self._hashing(division, part_groups)
                with self._scanning(hashing.scan, first, yields):
                    return hashing.run()

            careful = self._unaltered if is_whole else self._unswapped
            if not (roots := careful(read)):
                return False
            self._require_sound(None)
        arrangement = arrangement_of(self.capture)
        for watch, asked in wanted.items():
            for batch in ipc.batches(asked, [_ROOT_BYTES] * len(asked)):
                own = {each: roots[each] for each in batch if each in roots}
                self._send(ipc.Rooted(watch.serial, self.step, layout, own, arrangement))
        return True

    def _read_saved(self, place: tuple[ipc.Copy, int], slot: memoryview) -> bytes | None:
        copy, at = place
        snapshot = self._snapshot_for(copy)
        return snapshot.read_saved(copy.shards[at], slot) if snapshot else None

    def _snapshot_for(self, copy: ipc.Copy) -> Snapshot | None:
        return self.snapshot if copy.layout == self.layout.whole.shape.layout else None

    def _require_sound(self, part_groups: Iterable[int] | None) -> None:
        """Checks these, or all, against their seals. Call it after the read that it vouches for."""
        if (guard := self._guard) and (
            guard.broken or (part_groups != () and not guard.verify(part_groups))
        ):
            raise self._damage(guard)

    def _damage(self, guard: Guard) -> Damaged:
        parted = self.layout.parted
        return Damaged(parted.shape.runs(guard.unfit) if parted else ())

    def _attest(self) -> bytes:
        """Checks the whole state, and returns the root of its seals, or b"" if it has none."""
        self._require_sound(None)
        guard = self._guard
        roots = guard.attested_roots() if guard else None
        return root_of_parts(roots) if roots else b""

    def _require_sealed(self, copy: ipc.Copy, span: Range, hashes: bytes) -> None:
        """Checks a copied shard against its seal, by the hashes that were taken during the copy.

        A shard of a whole pull has other blocks, and its puller compares them with a root that has
        been checked.
        """
        guard, block = self._guard, span.start // blocks.BLOCK_BYTES
        if not (guard and copy.layout == self._versions.layout):
            self._require_sound(())
        elif not guard.check_shard(copy.part_group, block, hashes):
            raise self._damage(guard)

    def _unswapped(self, read: Callable[[], T]) -> T:
        """Repeats `read` until it runs with no other weights swapped in, or the step ends."""
        while True:
            while not self._ending and is_swapped(self.capture):
                time.sleep(_LOOK_AGAIN_S)
            found = read()
            if self._ending or not is_swapped(self.capture):
                return found

    def _unaltered(self, read: Callable[[], Roots]) -> Roots:
        """Like `_unswapped`, but exact, for the roots that a checkpoint's bytes must match."""
        if not self._alterations:
            return self._unswapped(read)
        wait_s = _LOOK_AGAIN_S
        while True:
            if (found := self._alterations.unaltered(lambda: self._unswapped(read))) is not None:
                return found
            if self._ending:
                return read()
            until, wait_s = time.monotonic() + wait_s, min(2 * wait_s, 1.0)
            while not self._ending and time.monotonic() < until:
                time.sleep(_LOOK_AGAIN_S)

    def _send(self, message: ipc.ToDonor) -> None:
        shared.send(self._layouts.channel, message)

    @contextlib.contextmanager
    def _scanning(self, scan: Scan, read: ipc.Read, yields: bool) -> Iterator[None]:
        if yields:
            self._yielding[scan] = read
            if (spared := self._spared) and not spared(read):
                scan.cancel()
        try:
            yield
        finally:
            self._yielding.pop(scan, None)

    def _hashing(self, division: Division, of: Iterable[int]) -> Hashing:
        known = (part_group for part_group in of if part_group < len(division.part_groups))
        return Hashing(division, self.store, self.capture.describe().values, known)

    def _objection(self, copy: ipc.Copy) -> ipc.Missed | None:
        if not (division := self.layout.divisions.get(copy.layout)):
            return ipc.Missed(copy.serial, other_layout=True)
        owners = division.shape.owners
        fits = copy.pool == self.layout.pool.serial and max(copy.shards) < len(owners)
        # Its part group decides what it may overlap.
        if fits and copy.layout == self._versions.layout:
            fits = all(owners[each] == copy.part_group for each in copy.shards)
        elif snapshot := self._snapshot_for(copy):
            fits &= snapshot.lost.isdisjoint(copy.shards)
        return None if fits else ipc.Missed(copy.serial)
