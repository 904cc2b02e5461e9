"""Plays a scenario: starts the workers, fires the events, and gathers the histories."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import math
from collections.abc import Coroutine, Mapping
from pathlib import Path
from typing import Any

import msgspec

from swarmfill.errors import SwarmfillError
from swarmfill.lab import machine
from swarmfill.lab.cast import Cast, Options, spare_count
from swarmfill.lab.history import (
    Applied,
    Called,
    Corrupted,
    Ended,
    History,
    Joined,
    Progressed,
    Record,
    Recorder,
    Waiting,
    now_s,
)
from swarmfill.lab.host import FOUNDING_S, BePromoted, Finish, FlipBit, GoOn, Hold, SpoilGradient
from swarmfill.lab.network import Load, Network, open_network
from swarmfill.lab.process import Process
from swarmfill.lab.run import Run, Stage
from swarmfill.lab.scenario import (
    Corrupt,
    Event,
    Join,
    Kill,
    Leave,
    Pause,
    Promote,
    Scenario,
    Spoil,
)

FIRST_STEP_S = 1.0
LEAVING_S = 3.0
"""How long a host's old sidecar may go on leaving before its next process takes the port."""
CATCH_UP_S = 2.0
ANSWER_S = 60.0


def play(scenario: Scenario, options: Options = Options()) -> Run:  # noqa: B008
    scenario = _put_off(scenario, options.prepare_ms)
    spare_count(scenario)
    machine.allow_many_files()

    async def direct(network: Network, folder: Path) -> Run:
        return await _Director(scenario, network, folder, options).run()

    with (
        machine.scratch_folder() as folder,
        open_network(scenario, congestion=options.congestion, hosts=options.hosts) as network,
    ):
        try:
            return asyncio.run(direct(network, folder))
        except ExceptionGroup as group:
            raise group.exceptions[0] from None


def _put_off(scenario: Scenario, by_ms: float) -> Scenario:
    replace = msgspec.structs.replace
    events = (x if x.at_ms is None else replace(x, at_ms=x.at_ms + by_ms) for x in scenario.events)
    return replace(scenario, events=tuple(events), duration_ms=scenario.duration_ms + by_ms)


class _Director:
    def __init__(self, scenario: Scenario, network: Network, folder: Path, options: Options):
        self._scenario, self._network, self._options = scenario, network, options
        self._cast = Cast(scenario, network, folder, options, self._heard)
        self._current: dict[str, Process] = {}
        self._waiting = {i: each for i, each in enumerate(scenario.events) if each.when}
        self._fired: list[tuple[float, Event]] = []
        self._entries: dict[int, Process] = {}
        self._isolated: set[str] = set()
        self._tasks = asyncio.TaskGroup()
        self._running: set[asyncio.Task[None]] = set()
        self._zero_s, self._playing = 0.0, False
        self._step, self._stepped = 0, asyncio.Event()

    async def run(self) -> Run:
        try:
            await self._found()
            end_s = await self._play()
            load, uplink_bytes = self._network.load(), self._uplink_bytes()
            await self._finish()
        finally:
            for process in self._cast.processes:
                process.kill()
            await asyncio.gather(*(process.reap() for process in self._cast.processes))
            self._keep()
        return self._so_far(end_s, load, uplink_bytes)

    def _uplink_bytes(self) -> dict[str, int]:
        return {
            uplink.region: sum(
                self._network.stats(sender.name, receiver.name).bytes
                for sender, receiver in itertools.permutations(self._scenario.hosts, 2)
                if sender.region != uplink.region == receiver.region
            )
            for uplink in self._scenario.uplinks
        }

    def _so_far(self, end_s: float, load: Load, uplink_bytes: Mapping[str, int] = {}) -> Run:
        entries: list[tuple[Join, History | None]] = []
        for index in dict.fromkeys([*self._entries, *range(len(self._scenario.events))]):
            if isinstance(event := self._scenario.events[index], Join):
                joiner = self._entries.get(index)
                entries.append((event, joiner.history if joiner else None))
        network = self._network
        stage = Stage(
            self._scenario, self._fired, entries, network.shaping, load, network.tuned, uplink_bytes
        )
        histories = [each.history for each in self._cast.processes if each.history.first(Called)]
        return Run(histories, self._zero_s, end_s, stage)

    async def _found(self) -> None:
        members = self._cast.start()
        for process in self._cast.processes:
            await process.until(process.ready.is_set)
            _require_running(process)
        for process in members:
            self._current[process.job.host] = process
            founder = () if process is members[0] else (members[0].job.host,)
            process.send(self._cast.entry(process, founder, None))
        deadline_s = now_s() + FOUNDING_S
        while late := [each.job.host for each in members if not each.history.first(Joined)]:
            for process in members:
                _require_running(process)
            if now_s() > deadline_s:
                names = ", ".join(late[:10])
                raise SwarmfillError(f"The group did not form in {FOUNDING_S:g} s: {names} waited.")
            await asyncio.sleep(0.005)
        # They are seen to be training once a step is made, unless steps are too long to wait for.
        if max(each.job.compute_ms for each in members) < 1000 * FIRST_STEP_S:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._stepped.wait(), 2 * FIRST_STEP_S)

    async def _play(self) -> float:
        self._network.load(reset=True)
        first_steps_s = (each.history.time_of(Applied) for each in self._current.values())
        self._zero_s, self._playing = min(now_s(), *first_steps_s), True
        async with self._tasks:
            self._spawn(self._fire_timed())
            for index, event in enumerate(self._scenario.events):
                if self._options.prepare_ms and isinstance(event, Join) and event.at_ms:
                    self._spawn(self._prepare(index, event, event.at_ms))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._early_end(), self._scenario.duration_ms / 1000)
            self._playing = False
            for task in self._running:
                task.cancel()
        return now_s()

    async def _early_end(self) -> None:
        until = self._options.until
        while not until or not until(self._so_far(now_s(), self._network.load())):
            await asyncio.sleep(0.1)

    async def _finish(self) -> None:
        """Stops every member at the furthest step that any has reached, to hash it."""
        members = [each for each in self._current.values() if each.history.first(Joined)]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_S):
                held = await asyncio.gather(*(each.ask(Hold(), Waiting) for each in members))
                order = Finish(max((each.step for each in held if each), default=0), CATCH_UP_S)
                await asyncio.gather(*(each.ask(order, Waiting) for each in members))

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = self._tasks.create_task(work)
        self._running.add(task)
        task.add_done_callback(self._running.discard)

    async def _fire_timed(self) -> None:
        timed = [(x.at_ms, i) for i, x in enumerate(self._scenario.events) if x.at_ms is not None]
        for at_ms, index in sorted(timed):
            if (early_s := self._zero_s + at_ms / 1000 - now_s()) > 0:
                await asyncio.sleep(early_s)
            await self._fire(index)

    async def _prepare(self, index: int, join: Join, at_ms: float) -> None:
        await asyncio.sleep(self._zero_s + (at_ms - self._options.prepare_ms) / 1000 - now_s())
        if join.host not in self._current:  # Otherwise its port is taken.
            self._cast.prepare(index, join)

    async def _fire_later(self, index: int, delay_ms: float) -> None:
        await asyncio.sleep(delay_ms / 1000)
        await self._fire(index)

    def _heard(self, process: Process, record: Record) -> None:
        self._options.watch(process.job.host, record)
        if isinstance(record, Applied) and record.step > self._step:
            self._step = record.step
            self._stepped.set()
        if self._playing and isinstance(record, Progressed):
            self._progressed(process, record.verified_bytes / record.total_bytes)
        elif self._playing and isinstance(record, Joined | Ended):
            self._cast.top_up()

    def _progressed(self, process: Process, fraction: float) -> None:
        due = [i for i, at in self._triggers(process.job.host).items() if at <= fraction]
        at_once = []
        for index in due:
            if delay_ms := self._waiting.pop(index).after_ms:
                self._spawn(self._fire_later(index, delay_ms))
            else:
                at_once.append(index)
        if any(stop <= fraction for stop in process.stops):
            process.stops = [stop for stop in process.stops if stop > fraction]
            self._spawn(self._fire_and_release(at_once, process))

    def _triggers(self, host: str) -> dict[int, float]:
        whens = ((index, event.when) for index, event in self._waiting.items())
        return {index: when.progress for index, when in whens if when and when.host == host}

    async def _fire_and_release(self, indices: list[int], joiner: Process) -> None:
        for index in indices:
            await self._fire(index)
        joiner.send(GoOn())

    async def _fire(self, index: int) -> None:
        event = self._scenario.events[index]
        if isinstance(event, Pause | Corrupt):
            await self._reach(event.from_step or 0)
        self._fired.append((1000 * (now_s() - self._zero_s), event))
        match event:
            case Join():
                self._join(index, event)
            case Promote():
                for process in self._processes((event.host,)):
                    process.send(BePromoted())
            case Kill():
                for host in event.hosts if event.silent else ():
                    self._network.isolate(host, True)
                    self._isolated.add(host)
                for process in self._processes(event.hosts):
                    process.kill()
            case Leave():
                for process in self._processes(event.hosts):
                    process.terminate()
            case Pause():
                for process in (paused := self._processes(event.hosts)):
                    process.pause(event.trainer_only)
                self._spawn(self._resume(paused, event, len(self._fired) - 1))
            case Spoil():
                for process in self._processes(event.hosts):
                    process.send(SpoilGradient(event.flaw))
            case Corrupt():
                for process in self._processes(event.hosts):
                    bit = process.job.workload.draw("flip", index, process.job.host)
                    await process.ask(FlipBit(bit), Corrupted)
            case _:
                self._network.apply(event)

    async def _reach(self, step: float) -> None:
        while self._step < step:
            self._stepped.clear()
            await self._stepped.wait()

    async def _resume(self, paused: list[Process], event: Pause, place: int) -> None:
        """A pause that ends early goes on record, at its `place`, with the time that it took."""
        at_ms, last_step = self._fired[place][0], self._step + (event.for_steps or math.inf)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(event.for_ms / 1000):
                await self._reach(last_step)
            took_ms = round(1000 * (now_s() - self._zero_s) - at_ms, 1)
            self._fired[place] = at_ms, msgspec.structs.replace(event, for_ms=took_ms)
        for process in paused:
            process.resume()

    def _processes(self, hosts: tuple[str, ...]) -> list[Process]:
        return [self._current[host] for host in hosts if host in self._current]

    def _join(self, index: int, event: Join) -> None:
        previous = self._current.get(event.host)
        process = self._entries[index] = self._current[event.host] = self._cast.take(index)
        triggers = self._triggers(event.host).items()
        process.stops = [at for i, at in triggers if not self._waiting[i].after_ms]
        if event.host in self._isolated:
            self._isolated.remove(event.host)
            self._network.isolate(event.host, False)
        entry = self._cast.entry(process, event.neighbors, event.shards)
        if previous is None:
            process.send(entry)
            return
        if previous.running:
            previous.kill()  # A host has one worker, so this join is a restart.

        async def replace() -> None:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(previous.gone.wait(), LEAVING_S)
            previous.kill()
            await previous.gone.wait()
            process.send(entry)
            await previous.reap()

        self._spawn(replace())

    def _keep(self) -> None:
        if folder := self._options.keep:
            for number, process in enumerate(self._cast.processes):
                stem = f"{self._cast.names[process.job.host]}-{number}"
                (folder / f"{stem}.log").write_bytes(b"".join(x + b"\n" for x in process.log))
                with open(folder / f"{stem}.jsonl", "wb") as file:
                    write = Recorder(file)
                    for record in process.history.records:
                        write(record)


def _require_running(process: Process) -> None:
    if ended := process.history.first(Ended):
        raise SwarmfillError(f"Host {process.job.host!r} could not start: {ended.reason}")
