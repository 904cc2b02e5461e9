"""Runs a start's coroutines and its reads of the storage, away from the program's thread."""

from __future__ import annotations

import asyncio
import contextlib
import threading
from collections.abc import AsyncIterator, Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")


def run(coroutine: Coroutine[Any, Any, T]) -> T:
    """The caller's own thread may be running an event loop. Ctrl-C there cancels the coroutine."""
    interrupted: Future[None] = Future()

    async def main() -> T:
        task = asyncio.create_task(coroutine)
        asyncio.wrap_future(interrupted).add_done_callback(lambda _: task.cancel())
        return await task

    with ThreadPoolExecutor(1) as thread:
        outcome = thread.submit(asyncio.run, main())
        try:
            return outcome.result()
        finally:
            if not outcome.done():
                interrupted.set_result(None)


def alongside(coroutine: Coroutine[Any, Any, None]) -> None:
    threading.Thread(
        target=asyncio.run, args=[coroutine], name="swarmfill-start", daemon=True
    ).start()


@contextlib.asynccontextmanager
async def tasks() -> AsyncIterator[Callable[[Coroutine[Any, Any, Any]], asyncio.Task[Any]]]:
    """Unlike a `TaskGroup`, it cancels those that are left, and wraps no exception."""
    begun: list[asyncio.Task[Any]] = []

    def begin(coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        begun.append(asyncio.create_task(coroutine))
        return begun[-1]

    try:
        yield begin
    finally:
        for each in begun:
            each.cancel()
        await asyncio.gather(*begun, return_exceptions=True)


async def in_background(work: Callable[[], T]) -> T:
    """Unlike `asyncio.to_thread`, it lets the loop and the process end while a mount hangs."""
    outcome: Future[T] = Future()
    outcome.set_running_or_notify_cancel()

    def main() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=main, name="swarmfill-storage", daemon=True).start()
    return await asyncio.wrap_future(outcome)
