"""The state of a program's own callbacks and registered objects, which only its loop changes.

A worker's hooks do not run for the steps that it replays. So a few workers tell their states with
each commit. A joiner loads those of the teller whose hooks have seen the most steps, at the same
point of the loop. A state that does not fit in a commit's note is only named there, and a joiner
fetches it from the teller. A worker that was late only ever fast-forwards a state.
"""

from __future__ import annotations

import contextlib
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Sequence
from typing import Any, NamedTuple

from swarmfill.errors import UnsupportedValue
from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.state import codec
from swarmfill.torch.integrations.missed import Span
from swarmfill.torch.state import tensors
from swarmfill.transfer.wire import MAX_DESCRIPTION_BYTES

log = logging.getLogger(__name__)

MAX_BYTES = MAX_NOTE_BYTES // 2
MAX_LARGE_BYTES = MAX_DESCRIPTION_BYTES * 3 // 4
"""For the states that are told, and for those that are fetched, each kind together."""
_TELLERS = 3

Told = tuple[int, bytes]
"""How many steps the states have been through, and the states. A large one stands as None."""


def choose(
    tellings: Iterable[tuple[int, bytes, str]], members: Container[str]
) -> tuple[int, bytes, str]:
    """The one to keep for others, of tellings that end with their worker's name.

    That of a worker which has gone counts as one step, so that any member's replaces it.
    """
    steps, content, name = max(tellings, key=lambda each: (each[2] in members, each[0]))
    return steps if name in members else 1, content, name


class Kept(NamedTuple):
    target: object
    read: Callable[[], Any]
    write: Callable[[Any], object]

    @classmethod
    def of(cls, target: Any) -> Kept:
        return cls(target, target.state_dict, target.load_state_dict)


class Hooked:
    def __init__(self, objects: Iterable[Kept], steps: int | None) -> None:
        """A joiner has no `steps`."""
        self._objects: dict[str, Kept] = {}
        counts = Counter[str]()
        for each in objects:
            counts[kind := type(each.target).__name__] += 1
            self._objects[f"{kind} {counts[kind]}"] = each
        self._steps, self._joining = steps or 0, steps is None
        self._before: dict[str, bytes | None] = {}
        self._own_keys = defaultdict[str, set[Any]](set)
        """Of each state, the entries that every worker keeps to itself."""
        self._large: set[str] = set()
        self._large_before: dict[str, Any] = {}
        self._short: set[str] = set()
        """The objects that lack steps for which this worker was late."""
        self._lacking: set[str] = set()
        """The objects whose state this worker could not get. They are told like large ones."""
        self._steps_since_lack = 0
        self._tried = False
        self._loaded = b""
        self._to_fetch: set[str] | None = set() if self._joining else None
        """The large states that a joiner has heard of. None once it has had its turn."""
        self.loads = 0
        self.told_at: int | None = None
        """The step in which the states of the last load were told. None for a joiner's."""

    def __bool__(self) -> bool:
        return bool(self._objects)

    def founding(self) -> Told:
        """What a founder has restored, before any hook of this run."""
        return self._steps, codec.encode(self._read())

    def begin_with(self, founding: Told | None, step: int) -> None:
        """For a joiner that is there before the first step."""
        if founding and founding[0] == step:
            self._load(founding)

    def before_commit(self, rank: int, told: Told) -> Told | None:
        """What to tell. The first ranks do, and every worker once they have fallen silent."""
        self._before = self._read()
        self._large_before = self._plain_values_of_large()
        seen = self._steps_since_lack if self._lacking else self._steps
        tells = rank < _TELLERS or seen > told[0] + 1
        if not (tells and self._tried and self._before and seen > told[0]):
            return None
        return seen, codec.encode(self._before)

    def after_commit(
        self, step: int, told: Told, passed: bool = False, missed: Sequence[Span] = ()
    ) -> None:
        """A joiner that has passed steps may make up an evaluation that the teller has counted.

        So it stays a step behind, and loads once more.
        """
        for name, content in self._read().items():
            if content and (before := self._before.get(name)) and before != content:
                self._leave_alone(name, tensors.unpack(before)[0], tensors.unpack(content)[0])
        for name, now in self._plain_values_of_large().items():
            self._leave_alone(name, self._large_before.get(name, now), now)
        self._tried, self._large_before = True, {}
        if missed and not self._joining:
            self._fast_forward(missed)
        if not (self.catch_up(told) and passed):
            self._steps = min(self._steps + 1, step)
        self._steps_since_lack += 1
        self._joining &= passed

    def catch_up(self, told: Told) -> bool:
        """For a joiner."""
        is_later = told[0] > self._steps or told[1] not in (b"", self._loaded)
        if behind := self._joining and is_later:
            self._load(told)
        return behind

    def lacks_large(self, told: Told) -> bool:
        """Whether this is a joiner that has yet to fetch the large states."""
        if self._to_fetch is not None and self._joining and told[1]:
            self._note_large(codec.decode(told[1]))
        return bool(self._to_fetch)

    def pack_large(self, shared: Container[int]) -> bytes:
        """For a joiner. `shared` has the addresses of the storages of the group's own tensors."""
        found: dict[str, bytes | str] = dict.fromkeys(self._lacking, "its source lacks it too")
        room = MAX_LARGE_BYTES
        for name in sorted(self._large & self._objects.keys()):
            try:
                flat = tensors.Flat().of(state := self._state_of(name))
            except Exception as error:
                found[name] = f"reading it raised {error!r}"
                continue
            size = len(flat.values) + sum(spec.nbytes for spec in flat.specs)
            if any(each.untyped_storage().data_ptr() in shared for each in flat.tensors.values()):
                found[name] = "it holds tensors of the model or the optimizer"
            elif size > room:
                found[name] = f"such states may have {MAX_LARGE_BYTES:,} bytes together"
            else:
                found[name], room = tensors.pack((state, self._own_keys[name])), room - size
        return codec.encode(found)

    def load_large(self, packed: bytes) -> None:
        """`packed` is empty if no teller's could be fetched."""
        found, names = codec.decode(packed) if packed else {}, self._to_fetch or ()
        self._to_fetch, self.loads = None, self.loads + 1
        for name in sorted(self._objects.keys() & names):
            if isinstance(content := found.get(name, "it could not be fetched"), bytes):
                self._write(name, content)
            else:
                self._lack(name, content)

    def _note_large(self, states: dict[str, bytes | None]) -> None:
        if self._to_fetch is not None:
            self._to_fetch |= {n for n in self._objects if n in states and states[n] is None}

    def _load(self, told: Told) -> None:
        (self._steps, self._loaded), self.loads = told, self.loads + 1
        self._note_large(states := codec.decode(told[1]))
        for name, content in states.items():
            if content and name in self._objects:
                self._write(name, content)

    def _fast_forward(self, missed: Sequence[Span]) -> None:
        """Replaces a state only with what a teller's hooks have made out of those very bytes.

        That loses nothing. Any other state may hold what only this worker knows, such as its best
        checkpoint.
        """
        left, gains, steps = set(self._objects), [], []
        for first, last in missed:
            was, now = codec.decode(first.states), codec.decode(last.states)
            for name in sorted(left):
                if (own := self._before.get(name)) and own == was.get(name) and now.get(name):
                    self._write(name, now[name])
                    left.remove(name)
                    gains.append(last.seen - first.seen)
                    steps.append(last.step)
        if steps:
            self.loads, self.told_at = self.loads + 1, max(steps)
            self._steps += 0 if left else min(gains)
        for name in sorted(left - self._short):
            log.warning(
                "This worker was late, so its %s lacks what the hooks of the missed steps would "
                "have changed, and so do its checkpoints. To make it the group's, give the object "
                "to Group as extra, and change it in after_step.",
                type(self._objects[name].target).__name__,
            )
        self._short |= left

    def _write(self, name: str, content: bytes) -> None:
        each = self._objects[name]
        try:
            state, own = tensors.unpack(content)
            if own := {*own, *self._own_keys[name]}:
                state.update({k: v for k, v in each.read().items() if k in own})
            each.write(state)
        except Exception as error:
            self._lack(name, f"loading it raised {error!r}")

    def _leave_alone(self, name: str, old: Any, new: Any) -> None:
        """What a commit changes is a clock, or is the group's already."""
        if isinstance(old, dict) and isinstance(new, dict):
            changed = (key for key in new if tensors.pack(old.get(key)) != tensors.pack(new[key]))
            self._own_keys[name].update(changed)
        elif tensors.pack(old) != tensors.pack(new):
            self._give_up(name, "it changes during a commit")

    def _plain_values_of_large(self) -> dict[str, Any]:
        """Only around the first commit, since that may be slow."""
        found = {}
        for name in () if self._tried else self._large & self._objects.keys():
            with contextlib.suppress(Exception):  # `pack_large` names the error.
                values = tensors.Flat().of(self._state_of(name)).values
                found[name] = tensors.rebuild(values, lambda _: None)
        return found

    def _state_of(self, name: str) -> Any:
        state, own = self._objects[name].read(), self._own_keys[name]
        return {key: value for key, value in state.items() if key not in own} if own else state

    def _read(self) -> dict[str, bytes | None]:
        """A state that has once been large is not read at each step."""
        found: dict[str, bytes] = {}
        for name in [name for name in self._objects if name not in self._large]:
            try:
                state = self._state_of(name)
            except Exception as error:  # It may have no state until one of its hooks has run.
                log.debug("%s has no state to tell: %r", name, error)
                continue
            try:
                if sum(spec.nbytes for spec in tensors.Flat().of(state).specs) > MAX_BYTES:
                    self._large.add(name)
                else:
                    found[name] = tensors.pack((state, self._own_keys[name]))
            except UnsupportedValue as error:
                self._give_up(name, str(error))
        lacking = dict.fromkeys(sorted(self._lacking))
        while found and len(codec.encode(found | dict.fromkeys(self._large) | lacking)) > MAX_BYTES:
            del found[largest := max(found, key=lambda name: len(found[name]))]
            self._large.add(largest)
        return found | dict.fromkeys(sorted(self._large & self._objects.keys())) | lacking

    def _lack(self, name: str, why: str) -> None:
        """The steps so far no longer count, so a worker that has the state is the better teller."""
        self._lacking.add(name)
        self._steps_since_lack = 0
        self._give_up(name, why)

    def _give_up(self, name: str, why: str) -> None:
        log.warning(
            "A joiner will lack the state of %s, since %s. To make it the group's, give the object "
            "to Group as extra, and change it in after_step.",
            type(self._objects.pop(name).target).__name__,
            why,
        )
