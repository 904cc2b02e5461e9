"""Plays the real code that starts a worker on a seeded clock and network.

Each process is a thread, and only one runs at a time. Notes and checkpoints are real files.
"""

import asyncio
import contextlib
import contextvars
import os
import selectors
import threading
from types import SimpleNamespace

import msgspec

from swarmfill.checkpoint import ancestry
from swarmfill.net import files
from swarmfill.net.credentials import Credentials
from swarmfill.net.roles import Role
from swarmfill.ops import trust, wire
from swarmfill.start import calls, copies, runner, take_over, threads
from swarmfill.worker import restarting
from swarmfill.worker.saving import saver

_EPOCH_S = 1.7e9
_machine = contextvars.ContextVar("machine")


class Killed(BaseException):
    pass


class WholeCopy(wire.Message, frozen=True):
    data: bytes


class Loop(asyncio.SelectorEventLoop):
    """It skips every wait."""

    def __init__(self):
        self.now = 0.0

        class Selector(selectors.SelectSelector):
            def select(_, timeout=None):
                assert timeout is not None, "nothing is left to happen"
                self.now += timeout
                return []

        super().__init__(Selector())

    def time(self):
        return self.now


class Machine:
    def __init__(self, name, skew_s):
        self.name, self.skew_s = name, skew_s
        self.serve = self.process = None
        self.cut_off = set()
        """The machines that it cannot reach."""
        self.is_down = False
        """It has crashed, and its process is yet to be cleared away."""
        self.awake = asyncio.Event()
        self.awake.set()

    @contextlib.contextmanager
    def acting(self):
        """The block ends early if this machine crashes."""
        token = _machine.set(self)
        try:
            with contextlib.suppress(Killed):
                yield
        finally:
            _machine.reset(token)

    def start(self, program):
        with self.acting():
            self.process = asyncio.create_task(self._drive(program))

    async def kill(self):
        self.awake.set()
        process, self.process = self.process, None
        if process:
            process.cancel()
            with contextlib.suppress(asyncio.CancelledError, Killed):
                await process
        self.serve, self.is_down = None, False

    async def _drive(self, program):
        thread, held = Thread(program), []
        try:
            outcome = None
            while True:
                await self.awake.wait()
                ancestry._records = held
                if (coroutine := thread.resume(outcome)) is None:
                    return
                try:
                    outcome = await coroutine
                except Exception as error:
                    outcome = error
        finally:
            if not thread.has_ended:
                thread.resume(Killed())


class Thread(threading.Thread):
    """Runs only within `resume`, which returns the next coroutine that it waits for."""

    def __init__(self, program):
        super().__init__(target=contextvars.copy_context().run, args=(self._main, program))
        self._mine, self._theirs = threading.Semaphore(0), threading.Semaphore(0)
        self._passed, self.has_ended, self.daemon = None, False, True
        self.start()

    def resume(self, outcome):
        self._passed = outcome
        self._mine.release()
        return self._take(self._theirs)

    def wait_for(self, coroutine):
        self._passed = coroutine
        self._theirs.release()
        return self._take(self._mine)

    def _take(self, turn):
        turn.acquire()
        if isinstance(self._passed, BaseException):
            raise self._passed
        return self._passed

    def _main(self, program):
        try:
            self._take(self._mine)
            self._passed = program()
        except BaseException as error:
            self._passed = None if isinstance(error, Killed) else error
        self.has_ended = True
        self._theirs.release()


def wait_for(coroutine):
    return threading.current_thread().wait_for(coroutine)


def crash_at_writes(patch, crashes):
    """`crashes(machine, where)` is asked around each renaming or deletion of a machine's file."""

    def point(where):
        if (own := _machine.get(None)) and (own.is_down or crashes(own, where)):
            own.is_down = True
            raise Killed

    def guarded(write):
        def writing(*paths, **options):
            name = os.path.basename(paths[-1])
            if name.startswith(".") or not os.path.lexists(paths[0]):
                return write(*paths, **options)
            point(f"before it can {write.__name__} {name}")
            result = write(*paths, **options)
            point(f"after it could {write.__name__} {name}")
            return result

        return writing

    for name in "link", "rename", "replace", "unlink":
        patch.setattr(os, name, guarded(getattr(os, name)))
    patch.setattr(files, "exchange", guarded(files.exchange))


def install(patch, loop, machines, dice):
    """Replaces the sockets, the clocks, the certificates and the disk's syncs."""

    async def delay():
        await asyncio.sleep(0.001 + 2 * dice.random() ** 12)

    async def ask(address, credentials, request, kind, patience_s=wire.PATIENCE_S):
        asker, there, answers = _machine.get(), machines.get(address[0], Machine("", 0)), []

        async def receive(decoder):
            return decoder.decode(msgspec.msgpack.encode(request)), b""

        await asker.awake.wait()
        if asker.is_down:
            raise wire.NoAnswer(address)
        try:
            async with asyncio.timeout(patience_s):
                await delay()
                await there.awake.wait()
                while there.name in asker.cut_off:
                    await asyncio.sleep(patience_s)
                if not there.serve or there.is_down:
                    raise wire.NobodyListens(address)
                link = SimpleNamespace(peer=credentials, receive=receive, send=answers.append)
                with there.acting():
                    await there.serve(link)
                await delay()
        except TimeoutError:
            raise wire.NoAnswer(address) from None
        await asker.awake.wait()
        if not answers:
            raise wire.NoAnswer(address)
        if isinstance(answer := answers[0], wire.Refused):
            raise wire.NoAnswer(answer.reason)
        if isinstance(answer, wire.Status):
            return answer
        return msgspec.msgpack.decode(msgspec.msgpack.encode(answer), type=type(answer))

    @contextlib.contextmanager
    def own_port(config, credentials):
        own = _machine.get()
        assert not own.serve

        def handle(service=None, serve=None):
            own.serve = serve

        yield SimpleNamespace(handle=handle, start=bool, close=handle)

    async def fetch(source, credentials, run, file):
        address = source.address
        await asyncio.sleep(30 * dice.random() ** 3)
        answer = await ask(address, credentials, wire.AskCopy(run, 0, source.where), wire.Message)
        if not isinstance(answer, WholeCopy):
            raise wire.NoAnswer(address)
        os.write(file.fileno(), answer.data)

    async def serve_copy(link, request, path):
        link.send(WholeCopy(path.read_bytes()))

    async def in_background(work):
        await delay()
        return work()

    def alongside(coroutine):
        task = loop.create_task(coroutine)
        _machine.get().process.add_done_callback(lambda _: task.cancel())

    def credentials(name):
        own = SimpleNamespace(
            name=str(name),
            role=Role.WORKER,
            check=bool,
            require=lambda _: own,
            identity=SimpleNamespace(expires_at_s=1e12),
            revocations=SimpleNamespace(entries=(), adopt=bool),
        )
        return own

    async def share(*_):
        return wire.Shared(())

    def wall_s():
        return _EPOCH_S + loop.time() + _machine.get().skew_s

    clock = SimpleNamespace(time=wall_s, monotonic=loop.time)
    for module in runner, saver, take_over:
        patch.setattr(module, "time", clock)
    patch.setattr(runner, "secrets", SimpleNamespace(randbits=dice.getrandbits))
    patch.setattr(wire, "ask", ask)
    patch.setattr(copies, "fetch", fetch)
    patch.setattr(copies, "serve", serve_copy)
    patch.setattr(trust, "exchange", lambda *_: delay())
    patch.setattr(trust, "Revoker", lambda *_: SimpleNamespace(answer=share))
    patch.setattr(restarting, "own_port", own_port)
    patch.setattr(threads, "run", wait_for)
    patch.setattr(threads, "in_background", in_background)
    patch.setattr(threads, "alongside", alongside)
    patch.setattr(calls, "_declared", {})
    patch.setattr(ancestry, "_records", [])
    patch.setattr(Credentials, "load", credentials)
    patch.setattr(files, "sync", bool)
