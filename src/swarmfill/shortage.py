"""Makes a passing shortage of threads, descriptors or memory cost only time.

Every worker runs the same program, so a shortage tends to hit all holders of the state at once.
Work that only runs faster on a thread falls back to the caller's. Everything else waits, which the
group treats as it treats any pause. See journal/shortages.md.
"""

from __future__ import annotations

import contextlib
import errno
import logging
import mmap
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import ParamSpec, TypeVar

from swarmfill import _native

log = logging.getLogger(__name__)

P = ParamSpec("P")
T = TypeVar("T")

PATIENCE_S = 600.0
"""A shortage that lasts longer is not passing, and its error is raised."""
RETRY_S = 0.05
_FIRST_WARNING_S, _WARN_EVERY_S = 1.0, 60.0
_NO_THREAD = "can't start new thread"
_NO_TENSOR = "DefaultCPUAllocator: can't allocate memory"
_LOADER_SHORTAGES = "Too many open files", "Cannot allocate memory", "failed to map", "cannot map"
_IN_VAIN = "The shortage did not pass while this worker waited."
_THREAD_BYTES = 12 << 20
"""The usual stack of 8 MiB, and room for the thread's first allocations."""
_ROOMY_DESCRIPTORS, _ROOMY_BYTES = 24, 64 << 20
"""Enough to save a checkpoint beside its earlier files, or to start a sidecar and a pull."""


class _Waiter(threading.local):
    is_pointless: Callable[[], bool] = staticmethod(bool)


_this_thread = _Waiter()


def lacks_descriptors(error: BaseException) -> bool:
    return isinstance(error, OSError) and error.errno in (errno.EMFILE, errno.ENFILE)


def is_shortage(error: BaseException) -> bool:
    if isinstance(error, OSError):
        return lacks_descriptors(error) or error.errno == errno.ENOMEM
    if isinstance(error, ImportError):  # The dynamic loader gives only text.
        return any(each in str(error) for each in _LOADER_SHORTAGES)
    if isinstance(error, RuntimeError):
        return str(error) == _NO_THREAD or _NO_TENSOR in str(error)
    return isinstance(error, MemoryError)


def patiently(take: Callable[[], T], passes: Callable[[Exception], bool] = is_shortage) -> T:
    """Calls `take` until it succeeds. A call that fails must have changed nothing."""
    tries, warn_at_s = 0, _FIRST_WARNING_S
    while True:
        try:
            return take()
        except Exception as error:
            # Tries are counted, and not seconds, so that a pause does not use up the patience.
            waited_s = tries * RETRY_S
            is_pointless = _this_thread.is_pointless
            if not passes(error) or _IN_VAIN in getattr(error, "__notes__", ()) or is_pointless():
                raise
            if waited_s >= PATIENCE_S:
                error.add_note(_IN_VAIN)  # So that no caller waits for it again.
                raise
            if waited_s >= warn_at_s:
                warn_at_s += _WARN_EVERY_S
                log.warning(
                    "This worker is short of threads, descriptors or memory (%s). It keeps its "
                    "state, and waits up to %.0f s more.",
                    str(error) or "out of memory",
                    PATIENCE_S - waited_s,
                )
        tries += 1
        time.sleep(RETRY_S)


def again_with_room(
    work: Callable[[], T], passes: Callable[[BaseException], bool] = is_shortage
) -> T:
    """As `patiently`, for work that is too costly to try many times, and that may wrap its errors.

    After a failure it is tried again only once there are descriptors and addresses to spare.
    """
    handled, has_failed = sys.exception(), False

    def attempt() -> T:
        if has_failed:
            _require_room()
        return work()

    def is_passing(error: Exception) -> bool:
        nonlocal has_failed
        has_failed, cause = True, error.__cause__ or error.__context__
        return passes(error) or (cause is not None and cause is not handled and passes(cause))

    return patiently(attempt, is_passing)


def await_descriptors() -> None:
    """Waits until some are free, ahead of work that opens many and cannot be tried again."""
    patiently(_require_descriptors)


def give_up_when(is_pointless: Callable[[], bool]) -> None:
    """From now on, this thread stops waiting once that is true, as when its worker has closed."""
    _this_thread.is_pointless = is_pointless


def all_give_up_when(is_pointless: Callable[[], bool]) -> None:
    """The same for every thread of the process."""
    _Waiter.is_pointless = staticmethod(is_pointless)


def memory_bytes() -> int:
    """This machine's. A request for more is no shortage, since it can never be met."""
    return os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE


def require_addresses(size_bytes: int) -> None:
    """Raises `OSError` unless so much more fits under `ulimit -v`.

    Within 4 GiB of that limit, it also stops glibc from reserving an arena for each new thread.
    """
    _native.require_addresses(size_bytes)


def start(thread: threading.Thread) -> None:
    """For a thread that the caller cannot do without. It waits until there can be one."""
    patiently(lambda: _start(thread))


def try_start(thread: threading.Thread) -> bool:
    try:
        _start(thread)
    except Exception as error:
        if not is_shortage(error):
            raise
        return False
    return True


@contextlib.contextmanager
def repeating(work: Callable[[], object], period_s: float, name: str) -> Iterator[None]:
    """Does `work` on a daemon thread once a period, until the block ends.

    The work must be optional, since it is left undone if there can be no thread.
    """
    done = threading.Event()

    def repeat() -> None:
        while not done.wait(period_s):
            work()

    thread = threading.Thread(target=repeat, name=name, daemon=True)
    started = try_start(thread)
    try:
        yield
    finally:
        done.set()
        if started:
            thread.join()


def in_background(work: Callable[[], object], name: str) -> None:
    """Does `work` on a new daemon thread, or on this one if there can be none."""
    if not try_start(threading.Thread(target=work, name=name, daemon=True)):
        work()


class Pool(ThreadPoolExecutor):
    """An executor that works on the caller's thread when it cannot start one that it needs."""

    def __init__(self, max_workers: int, thread_name_prefix: str = "swarmfill-work") -> None:
        super().__init__(max_workers, thread_name_prefix, _show_name, (thread_name_prefix,))

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        future: Future[T] = Future()
        # A failed `submit` leaves its job in the queue, so the call goes to whoever takes it first.
        untaken = [(future, lambda: fn(*args, **kwargs))]
        try:
            if not self._threads:
                require_addresses(_THREAD_BYTES)
            super().submit(_run_once, untaken).add_done_callback(
                lambda job: job.cancelled() and future.cancel()
            )
        except Exception as error:
            if not is_shortage(error):
                raise
            _run_once(untaken)
        return future


def _show_name(name: str) -> None:
    """Gives the kernel this thread's name, for `top -H`. Python does so only from 3.14."""
    with contextlib.suppress(OSError, MemoryError), open("/proc/thread-self/comm", "w") as file:
        file.write(name)


def _run_once(untaken: list[tuple[Future[T], Callable[[], T]]]) -> None:
    try:
        future, call = untaken.pop()
    except IndexError:
        return
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(call())
        except Exception as error:
            future.set_exception(error)
        except BaseException as error:  # An interrupt of the caller's thread must reach it now.
            future.set_exception(error)
            raise


def _require_room() -> None:
    require_addresses(_ROOMY_BYTES)
    _require_descriptors()


def _require_descriptors() -> None:
    with contextlib.ExitStack() as opened:
        for _ in range(_ROOMY_DESCRIPTORS):
            opened.callback(os.close, os.open(os.devnull, os.O_RDONLY))


def _start(thread: threading.Thread) -> None:
    """If a stack fits and little else does, glibc aborts the process or `start` never returns."""
    require_addresses(_THREAD_BYTES)
    thread.start()
