"""How ranks take turns. In each call to the worker, rank 0 decides, and the others serve it.

All of it happens on the training threads, while every rank is inside that call.
"""

from __future__ import annotations

import atexit
import contextlib
import mmap
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any, ParamSpec, TypeVar

import torch

from swarmfill import errors
from swarmfill.errors import WorkerClosed
from swarmfill.net import forks
from swarmfill.state.contents import Superseded
from swarmfill.state.restoring import CheckpointMismatch
from swarmfill.torch.memory import view_of
from swarmfill.torch.ranks.links import Message, connect
from swarmfill.torch.state.sharding import Sharding
from swarmfill.worker import exits

P = ParamSpec("P")
T = TypeVar("T")

ALIGNMENT_BYTES = 256
_ERRORS: dict[str, type[Exception]] = {
    kind.__name__: kind
    for kind in (*vars(errors).values(), CheckpointMismatch, Superseded, ValueError, TypeError)
    if isinstance(kind, type)
}


class Node:
    """Every rank makes the same calls in the same order. What they pass is plain values."""

    def __init__(self, sharding: Sharding, size_bytes: int) -> None:
        joined = connect(sharding.groups, sharding.device, size_bytes)
        self.rank, self.size, self.links, self._memory = joined
        self.share, self.speaker = sharding.share, sharding.speaker
        self.leads = not self.rank
        self._owner = forks.Owner("worker")
        self._tasks: list[Callable[..., Any]] = []
        self._life = self._taken_bytes = 0
        self._others_are_busy = False
        weakref.finalize(self, self.links.hang_up).atexit = False

    def take(self, like: torch.Tensor) -> torch.Tensor:
        """A tensor in the shared memory, with the form of one that has no gaps or overlaps."""
        if not like.nbytes:
            return torch.empty_like(like, device="cpu")
        start = self._taken_bytes
        self._taken_bytes += -(-like.nbytes // ALIGNMENT_BYTES) * ALIGNMENT_BYTES
        flat = torch.frombuffer(self._memory, dtype=torch.uint8, count=like.nbytes, offset=start)
        return view_of(flat.untyped_storage(), like.dtype, 0, like.shape, like.stride())

    def take_pages(self, size_bytes: int) -> torch.Tensor:
        self._taken_bytes += -self._taken_bytes % mmap.PAGESIZE
        return self.take(torch.empty(size_bytes, dtype=torch.uint8, device="meta"))

    def call(self, name: str, given: Any, lead: Callable[[list[Any]], T]) -> T:
        """Rank 0 runs `lead` on what each has `given`. All get its result, or raise its error."""
        self._owner.require()
        result: T = self._lead(name, given, lead) if self.leads else self._follow(name, given)
        return result

    def task(self, work: Callable[P, T]) -> Callable[P, list[T]]:
        """Gives what rank 0 may use inside `lead` to have every rank do `work`."""
        number = self._register(work)

        def everywhere(*arguments: P.args, **_: P.kwargs) -> list[T]:
            self.await_others()
            with self._in_step():
                self._send("task", [number, arguments])
                return [self._tasks[number](*arguments), *self._bodies()]

        return everywhere

    def order(self, work: Callable[P, T]) -> Callable[P, T]:
        """Like `task`, but no rank answers, so rank 0 waits for none, and gets its own result.

        It is for work on what is each rank's own. If that fails on any, the worker ends.
        """
        number = self._register(work)

        def everywhere(*arguments: P.args, **_: P.kwargs) -> T:
            self.await_others()
            with self._in_step():
                self._send("order", [number, arguments])
                return work(*arguments)  # type: ignore[call-arg]

        return everywhere

    def task_for_others(self, work: Callable[P, object]) -> Callable[P, None]:
        """Like `task`, but rank 0 goes on meanwhile. It waits only for the one before."""
        number = self._register(work)

        def elsewhere(*arguments: P.args, **_: P.kwargs) -> None:
            self.await_others()
            with self._in_step():
                self._send("task", [number, arguments])
                self._others_are_busy = True

        return elsewhere

    def await_others(self) -> None:
        """Until they have finished the last `task_for_others`."""
        if self._others_are_busy:
            with self._in_step():
                self._others_are_busy = False
                self._bodies()

    def total(self, number: float) -> float:
        """The sum of the ranks' numbers. For use inside a task."""
        if self.leads:
            self._send("number", number := sum(self._bodies(), number))
            return number
        self._send("number", number)
        return float(self._bodies()[0])

    def promote(self) -> None:
        """From any thread of a rank that follows."""
        self._send("promote")

    def tell_notice(self) -> None:
        """From any thread."""
        self._send("notice")

    def begin_life(self) -> None:
        self.links.watch(self._life)
        atexit.register(self._end_at_exit)

    def end_life(self, orderly: bool) -> None:
        """Waits for nobody, since the others may be waiting for this rank in a collective."""
        if self._owner.is_here:
            atexit.unregister(self._end_at_exit)
            self.links.watch(None)
            self._send("left", orderly)
            self._life += 1

    def _register(self, work: Callable[..., Any]) -> int:
        self._tasks.append(work)
        return len(self._tasks) - 1

    def _end_at_exit(self) -> None:
        life, is_undecided = self._life, exits.is_undecided() and self._owner.is_here
        self.end_life(orderly=not (is_undecided or exits.uncaught()))
        if is_undecided:
            self.links.send_if_exit_succeeds(Message("left", life, True))

    def _lead(self, name: str, given: Any, lead: Callable[[list[Any]], T]) -> T:
        with self._in_step():
            messages = self.links.receive(self._life, name)
        try:
            for rank, message in enumerate(messages, 1):
                _require_call(name, rank, message)
            result = lead([given, *(message.body[1] for message in messages)])
        except BaseException as error:
            if self.links.cause and isinstance(error, WorkerClosed):
                raise self.links.failure() from None
            self._send("raise", _described(error))
            raise
        self._send("return", result)
        return result

    def _follow(self, name: str, given: Any) -> Any:
        with self._in_step():
            self._send("call", [name, given])
            while (message := self.links.receive(self._life)[0]).kind in ("task", "order"):
                number, arguments = message.body
                result = self._tasks[number](*arguments)
                if message.kind == "task":
                    self._send("done", result)
        if message.kind == "left":
            raise _left(0)
        if message.kind == "raise":
            raise _ERRORS[message.body[0]](*message.body[1])
        return message.body

    @contextlib.contextmanager
    def _in_step(self) -> Iterator[None]:
        """After an exception in here, the ranks no longer know where the others are."""
        try:
            yield
        except BaseException as error:
            self.links.fail(f"its rank {self.rank} raised {error!r}")
            raise

    def _send(self, kind: str, body: Any = None) -> None:
        self.links.send(Message(kind, self._life, body))

    def _bodies(self) -> list[Any]:
        return [message.body for message in self.links.receive(self._life)]


def name_of(dtype: torch.dtype) -> str:
    """For a task's arguments."""
    return str(dtype).removeprefix("torch.")


def _require_call(name: str, rank: int, message: Message) -> None:
    if message.kind == "left":
        raise _left(rank)
    if message.body[0] != name:
        raise ValueError(
            f"Rank 0 called {name}, and rank {rank} called {message.body[0]}. Neither was done. "
            "Every rank of a worker must make the same calls."
        )


def _left(rank: int) -> WorkerClosed:
    return WorkerClosed(f"This worker has left the group, since its rank {rank} has. Join again.")


def _described(error: BaseException) -> tuple[str, Sequence[object]]:
    """As the other ranks raise it."""
    kinds = (kind.__name__ for kind in type(error).__mro__ if kind in _ERRORS.values())
    if name := next(kinds, None):
        plain = all(type(each) in (str, bool) for each in error.args)
        return name, error.args if plain else [str(error)]
    return "WorkerClosed", [f"This worker has left the group, since its rank 0 raised {error!r}."]
