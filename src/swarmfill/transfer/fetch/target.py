"""A caller's `State`, as what a pull loads."""

from __future__ import annotations

from array import array
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from swarmfill import _native, shortage
from swarmfill.bulk import blocks
from swarmfill.errors import LayoutMismatch, ProtocolError, SwarmfillError
from swarmfill.roots import Seals
from swarmfill.state.arrivals import Mirror, arrivals_of
from swarmfill.state.layout import Description, Load, State, Tensor, arrangement_of, keeping_seeded
from swarmfill.state.parts import PartLoad, finish, parts_of
from swarmfill.state.store import Store, own_store
from swarmfill.transfer import wire
from swarmfill.transfer.division import COMMON, Division, Hashing, Shape, divided
from swarmfill.transfer.fetch.join import Outline, Restart
from swarmfill.transfer.fetch.rolling import Unrollable
from swarmfill.transfer.fetch.uploader import Uploader
from swarmfill.transfer.store import HostStore, store_of


class Loading:
    """What has been loaded so far, which is also a `Capture` of that."""

    def __init__(self, description: Description, division: Division, load: Load) -> None:
        self.description, self.division, self.load = description, division, load
        if not (store := own_store(load)):
            buffers, sizes = load.buffers(), [each.nbytes for each in description.tensors]
            if [each.nbytes for each in buffers] != sizes:
                raise LayoutMismatch("state", "buffers of other sizes", f"{sum(sizes)} bytes")
            store = HostStore(buffers)
        self._store = store
        self.settled: set[int] = set()
        self.stepped: set[int] = set()
        """The part groups that `apply` may have written since they landed."""
        self.sink: _native.Sink | None = None
        self._released: set[int] = set()

    def verified(self, part_group: int) -> bytes | None:
        """The hashes with which its blocks arrived, if all of them came through this load."""
        shards = self.division.shape.shards[part_group]
        return self.sink.hashes(shards.start, shards.stop) if self.sink and shards else None

    def release(self, part_groups: Iterable[int]) -> None:
        """Lets go of finished part groups' buffers, since `apply` may replace their arrays."""
        release = getattr(self.load, "release_settled", None)
        if not (release and isinstance(self._store, HostStore)):
            return
        for part_group in {*part_groups} - self._released:
            shards = self.division.shape.shards[part_group]
            if self.sink:  # A repair has none until it knows what to fetch, and opens anew then.
                self.sink.release(shards.start, shards.stop)
            release(self.division.part_groups[part_group].tensors)
            self._released.add(part_group)
        self._store.forget()

    def describe(self) -> Description:
        return self.description

    def buffers(self) -> Sequence[memoryview]:
        return self.load.buffers()

    def store(self) -> Store:
        return self._store


class StateTarget:
    loading: Loading

    def __init__(self, state: State, keeps_seeded: bool = False) -> None:
        self._state = state
        self._keep_seeded = keeping_seeded(state) if keeps_seeded else None
        self._uploader: Uploader | None = None
        self._parts = parts_of(state)
        self._arrivals = arrivals_of(state)
        self._last_read: tuple[Outline, Description] | None = None
        self._guessed: tuple[Tensor, ...] = ()
        self._rolls = False
        self._direct: set[int] = set()
        """The part groups that the streams of a pull in parts write where they lie."""
        self._due: frozenset[int] | None = frozenset()
        """The part groups that the coming update writes. None for all."""
        self.outline_bytes = 0
        self.hashes: dict[int, bytes] = {}

    def guess(self, whole: bool) -> Shape | None:
        prepare = getattr(self._state, "prepare", None)
        self._guessed = tensors = tuple((prepare() if prepare else None) or ())
        division = divided(tensors, None if whole else self._parts) if tensors else None
        self.outline_bytes = len(getattr(self._state, "copy_seeded", bytes)())
        self.outline_bytes += division.part_groups[COMMON].nbytes if division else 0
        return division.shape if division and not division.obstacle else None

    def open(self, outline: Outline | None, whole: bool) -> Shape:
        description = self._read(outline) if outline else self._state.capture().describe()
        division = divided(description.tensors, None if whole else self._parts)
        # Where these are our own, every later comparison finds the same objects.
        description = msgspec.structs.replace(description, tensors=division.tensors)
        load = self._state.load(description)
        if not whole and not isinstance(load, PartLoad):
            raise Unrollable("the state's load cannot take one part at a time")
        if outline and division.shape.layout != outline.layout:
            raise Unrollable("the group declares other parts than this worker")
        if outline and len(outline.common) != division.part_groups[COMMON].nbytes:
            raise Restart("the common state was cut short", frozenset([outline.describer]))
        self.loading = Loading(description, division, load)
        self._rolls, self._direct = not whole, set()
        if not outline:  # Its arrays are in use, and must not be overwritten from older buffers.
            self.loading.settled.update(range(len(division.part_groups)))
        return division.shape

    def sink(self, number: int, left: array[int]) -> _native.Sink:
        division, store = self.loading.division, self.loading.store()
        shards = list(map(division.shard, range(len(left))))
        spans: list[blocks.Span | int] = []
        for part_group, own in enumerate(division.shape.shards):
            buffers = store.memory(division.part_groups[part_group].tensors) if own else None
            memory = _native.Memory(buffers, True) if buffers else None
            if memory and self._rolls and part_group not in self.loading.settled:
                memory.mirror(list(self._mirrors(part_group)))
                self._direct.add(part_group)
            ranges = shards[own.start : own.stop]
            spans += ((memory, start, size) if memory else size for _, start, size in ranges)
        if not any(isinstance(each, int) for each in spans):
            self.loading.sink = _native.Sink(number, spans, left)
            return self.loading.sink
        self._flush()
        self._uploader = Uploader(store, shards)
        self.loading.sink = _native.Sink(number, spans, left, self._uploader.stage)
        return self.loading.sink

    def own_hashes(self, shards: Iterable[int]) -> dict[int, bytes]:
        """Hashes the shards that are about to be fetched, and marks them as no longer settled."""
        self._flush()
        loading, shards = self.loading, list(shards)
        loading.settled -= {loading.division.shape.owners[each] for each in shards}
        ranges = list(map(loading.division.shard, shards))
        threads = blocks.thread_count(sum(each.size for each in ranges))
        return dict(zip(shards, loading.store().scan(ranges).run(threads) or (), strict=True))

    def begin(self, outline: Outline) -> None:
        loading = self.loading
        if outline.common:
            loading.store().write([loading.division.whole(COMMON)], [memoryview(outline.common)])
        if isinstance(loading.load, PartLoad):
            try:
                loading.load.begin(loading.description)
                self.settle([COMMON])  # `touches` reads it before any update is applied.
            except Exception as error:  # The program's own code may look at what is not there yet.
                if isinstance(error, SwarmfillError) or shortage.is_shortage(error):
                    raise
                raise Unrollable(f"its load raised {error!r} before the parts had come") from error

    def touched(self, parts: Iterable[str] | None) -> frozenset[int] | None:
        """Returns the part groups that the coming update writes, and notes them for `settle`."""
        self._due = self.loading.division.touched(parts)
        return self._due

    def settle(self, part_groups: Sequence[int]) -> tuple[str, ...]:
        loading, division = self.loading, self.loading.division
        due, self._due = self._due, frozenset()
        loading.stepped.update(part_groups if due is None else due.intersection(part_groups))
        new = [each for each in part_groups if each not in loading.settled]
        loading.settled.update(part_groups)
        if new:
            self._flush()
        if new and isinstance(loading.load, PartLoad):
            loading.load.settle([at for each in new for at in division.part_groups[each].tensors])
        if self._arrivals:
            for each in new:
                mirrored = each in self._direct and loading.verified(each) is not None
                for tensor in self._tensors(each):
                    self._arrivals.landed(tensor.name, mirrored)
        loading.release(part_groups)
        names = {
            name for part_group in part_groups for name in division.part_groups[part_group].parts
        }
        return tuple(name for name in self._parts.names if name in names) if self._parts else ()

    def roots(self, outline: Outline | None, of: Sequence[int]) -> dict[int, bytes]:
        self._flush()
        known = {each: found for each in of if (found := self._hashes_on_arrival(each))}
        rest = [each for each in of if each not in known]
        capture = self._state.capture() if rest and not outline else self.loading
        division = self.loading.division
        description = self._described(outline) if outline else capture.describe()
        if description.tensors != division.tensors:
            raise Restart("the layout has changed")
        hashing = Hashing(division, store_of(capture), description.values, rest)
        self.hashes |= (hashes := known | hashing.hashes())
        return {part_group: hashing.root(part_group, each) for part_group, each in hashes.items()}

    def arrangement(self) -> bytes:
        return arrangement_of(self._state.capture())

    def is_ruined(self, outline: Outline) -> bool:
        has_nan = not self._keep_seeded and getattr(self._state, "has_seeded_nan", None)
        return bool(has_nan and has_nan(lambda: self._read(outline).seeded))

    def finish(self, outline: Outline) -> None:
        self._flush()
        if stored := getattr(self.loading.load, "stored", None):  # The forerunner of `store`.
            stored(0, self.loading.description.nbytes)
        finish(self.loading.load, self._described(outline))

    def _tensors(self, part_group: int) -> Iterator[Tensor]:
        division = self.loading.division
        return map(division.tensors.__getitem__, division.part_groups[part_group].tensors)

    def _mirrors(self, part_group: int) -> Iterator[Mirror]:
        if self._arrivals:
            start = 0
            for tensor in self._tensors(part_group):
                for each in self._arrivals.mirrors(tensor.name):
                    yield each._replace(start=start + each.start)
                start += tensor.nbytes

    def _hashes_on_arrival(self, part_group: int) -> bytes | None:
        """The hashes taken as the blocks arrived, if they can stand in for hashing again.

        They can only for the library's own buffers, which nothing else can reach or replace. A
        program's arrays are hashed again where they lie, and so is all that was uploaded.
        """
        seals: Seals | None = getattr(self._state, "seals", None)
        if not seals or part_group not in self._direct or part_group in self.loading.stepped:
            return None
        own = all(seals.owns(each.name) for each in self._tensors(part_group))
        return self.loading.verified(part_group) if own else None

    def _flush(self) -> None:
        if self._uploader:
            self._uploader.flush()

    def _described(self, outline: Outline) -> Description:
        """The outline's description, with the opened load's tensors. Its donor may be another."""
        return msgspec.structs.replace(self._read(outline), tensors=self.loading.division.tensors)

    def _read(self, outline: Outline) -> Description:
        if not (self._last_read and self._last_read[0] is outline):
            try:
                description = wire.unpack_description(outline.description, self._guessed)
                if self._keep_seeded:
                    description = self._keep_seeded(description)
                self._last_read = outline, description
            except ProtocolError as error:
                raise Restart(str(error), frozenset([outline.describer])) from None
        return self._last_read[1]
