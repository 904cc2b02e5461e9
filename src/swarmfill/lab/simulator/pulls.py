"""Carries out a simulated life's pulls, as `worker.pulls` and the engine do for a real one."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Protocol

from swarmfill.errors import JoinRefused
from swarmfill.group import events
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.puller import puller_for
from swarmfill.lab.simulator.state_reader import Serving, StateReader
from swarmfill.lab.simulator.target import SpareTarget, Target
from swarmfill.roots import Table
from swarmfill.transfer.fetch.join import Calls, Restart, Task
from swarmfill.transfer.fetch.part import Fetched, PartPull
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.transfer.fetch.roster import Terms
from swarmfill.transfer.fetch.setbacks import Setbacks
from swarmfill.transfer.fetch.wall import Wall
from swarmfill.transfer.fetch.whole import Whole
from swarmfill.transfer.fetch.witness import Witnessing
from swarmfill.transfer.report import Progress, Pulled
from swarmfill.transfer.versions import Versions
from swarmfill.transfer.wire import Runs
from swarmfill.worker import effects

_REPAIR_DONORS = 8

Effect = effects.Pull | effects.Rolling | effects.Witness | effects.FetchPart


class Pulling(Serving, Protocol):
    """A worker, as its pulls see it."""

    state_reader: StateReader
    neighbors: tuple[str, ...]

    @property
    def behind(self) -> events.Behind | None: ...
    def pinned(self, run: bytes, step: int, sources: Sequence[str], size_bytes: int, /) -> None: ...
    def tell(self, command: events.Command) -> None: ...


class _FellBehind(Exception):
    pass


@dataclass(eq=False)
class _Spare:
    """A copy of a worker's state, into which one part is pulled."""

    name: str
    state: model.Blocks
    step: int


class Pulls:
    def __init__(self, world: Environment, worker: Pulling) -> None:
        self._world, self._worker = world, worker
        self._puller = puller_for(world, worker.name, worker.lane)
        self._calls = Calls(worker.pinned, self._progressed, self._offer, self._claim)
        self._terms: Terms | None = None
        self._wall = Wall()
        self.setbacks = Setbacks()
        self.rolling: Rolling | None = None
        self.pulled: Pulled | None = None
        """The last that ended well."""
        self.hashes: dict[int, bytes] = {}
        self.spares: dict[int, int] = {}
        """The blocks that have been fetched to replace damaged ones."""
        self.repaired_bytes = 0
        self.target: Target | None = None
        """Of the pull under way."""

    def perform(self, effect: Effect, done: Callable[[object], None]) -> None:
        self._puller.run(self._answer(effect), done)

    def wake(self) -> None:
        """Has a rolling pull's `fetch` return, since the worker has news."""
        self._puller.wake()

    def release(self) -> None:
        self._terms = self.rolling = self.target = None
        self._puller.close()

    def _answer(self, effect: Effect) -> Task[object]:
        try:
            match effect, self.rolling:
                case effects.Pull() as pull, _:
                    return (yield from self._pull(pull))
                case effects.Witness() as witness, _:
                    return (yield from self._witness(witness))
                case effects.FetchPart() as fetch, _:
                    return (yield from self._fetch_part(fetch))
                case effects.Fetch(), Rolling() as rolling:
                    yield from rolling.fetch()
                    return None
                case effects.Scope(stepped=stepped), Rolling() as rolling:
                    touched = model.claimed(self._world.job, stepped.payload)
                    return (yield from rolling.advance(map(str, touched) if touched else None))
                case effects.Check(table=table), Rolling() as rolling:
                    return (yield from self._check(rolling, table))
            return effects.Spoiled("the pull has ended")
        except Restart as restart:
            return self._spoiled(restart)
        except _FellBehind as fell:
            return fell.args[0]
        except JoinRefused:
            self.release()
            raise

    def _pull(self, pull: effects.Pull) -> Task[effects.Loaded]:
        world, worker = self._world, self._worker
        world.trace(worker.name, "pulls")
        self.release()
        terms, reuse = self._open(pull.run, pull.sources, pull.min_step), bool(worker.state)
        self.hashes = {}
        own = worker.state_reader.tracker.at(pull.min_step)
        while world.job.part_bytes and (shunned := self.setbacks.begin()) is not None:
            self.target = Target(world, worker, whole=False)
            self.rolling = rolling = self._puller.start(Rolling, terms, self.target, self._calls)
            rolling.roster.shunned |= shunned
            rolling.keeps_roots = world.job.claim == "exact"
            rolling.is_suspected = self.setbacks.suspects_apply
            try:
                return effects.Loaded(*(yield from rolling.begin(reuse, pull.intact, own)), None)
            except Restart as restart:
                self._spoiled(restart)
        self.target = Target(world, worker, whole=True)
        whole = self._puller.start(Whole, terms, self.target, self._calls)
        pulled = yield from whole.pull(reuse)
        self._loaded(pulled, pulled.step)
        return effects.Loaded(pulled.run, pulled.step, world.roots[pulled.root], pulled.witnesses)

    def _check(self, rolling: Rolling, table: Table) -> Task[effects.Checked | None]:
        if not (passed := (yield from rolling.check(table))):
            return None
        self.hashes = rolling.hashes
        self.setbacks.passed()
        self._world.checker.parts.checked(self._worker)
        self._loaded(passed.pulled, self._worker.life.step)
        return effects.Checked(passed.applied, passed.pulled.witnesses, passed.alone, passed.logged)

    def _loaded(self, pulled: Pulled, step: int) -> None:
        worker, target, self.pulled = self._worker, self.target, pulled
        worker.step, worker.corrupt = step, bool(target and worker.state != target.hashed)
        worker.state_reader.tracker.loaded(step, pulled.versions)
        self._world.checker.loaded(worker, pulled.run, step)
        self._terms = self._terms and self._terms._replace(run=pulled.run)
        self._end()

    def _spoiled(self, restart: Restart) -> effects.Spoiled:
        self._world.trace(self._worker.name, f"gives up its pull: {restart}")
        self._end()
        self.setbacks.failed(restart)
        if self.setbacks.fallback:
            self._world.checker.fell_back(self._worker, str(restart))
        return effects.Spoiled(str(restart))

    def _witness(self, witness: effects.Witness) -> Task[tuple[int, list[bytes]]]:
        world, worker = self._world, self._worker
        terms = self._terms or self._open(worker.life.run, witness.sources, 0)
        terms, target = terms._replace(min_step=witness.min_step), Target(world, worker, True)
        asking = self._puller.start(Witnessing, terms, target, Calls())
        step, roots = yield from asking.roots(witness.count)
        self._end()
        return step, [world.roots[each] for each in roots]

    def _fetch_part(self, fetch: effects.FetchPart) -> Task[Fetched]:
        world, worker, node = self._world, self._worker, self._worker.sidecar.node
        self.release()
        learners = node.context.learner_addresses() if node.view else ()
        if not (holders := (*node.addresses(), *learners)):
            raise JoinRefused("there is no other worker")
        world.trace(worker.name, f"asks for part {fetch.part_group}")
        terms = self._open(worker.life.run, (), 0)._replace(neighbors=holders[:_REPAIR_DONORS])
        spare = _Spare(worker.name, worker.state, worker.step)

        def progressed(progress: Progress) -> None:
            if progress.verified_bytes < progress.total_bytes:
                worker.tell(events.Reloading(keeps_state=True))
            else:
                self.repaired_bytes += progress.wire_bytes

        target = SpareTarget(world, spare, whole=False)
        pull = self._puller.start(PartPull, terms, target, Calls(progressed=progressed))
        pull.roster.shunned |= fetch.avoided
        try:
            fetched = yield from pull.fetch(fetch.part_group, fetch.version)
        finally:
            world.checker.parts.ended(spare)
        self.release()
        self.spares[fetch.part_group] = spare.state[fetch.part_group]
        return fetched

    def _end(self) -> None:
        self.rolling = self.target = None
        self._puller.end()

    def _open(self, run: bytes | None, sources: tuple[str, ...], min_step: int) -> Terms:
        """The first pull asks the neighbors. Later they may be gone, and any member will do."""
        worker, neighbors = self._worker, self._worker.neighbors
        if run is not None:
            known = dict.fromkeys([*sources, *worker.sidecar.node.addresses()])
            known.pop(worker.name, None)
            best = sorted(known, key=lambda each: (each not in sources[:1], each not in neighbors))
            more = neighbors if worker.life.awaits_members else ()
            neighbors = tuple(dict.fromkeys((*best[:_REPAIR_DONORS], *more))) or neighbors
        join, discovery = self._world.chance.randbytes(8), self._world.job.discovery
        self._terms = Terms(
            worker.name,
            neighbors,
            join,
            run,
            min_step,
            discovery,
            address=worker.name,
            wall=self._wall,
            source_bytes=self._world.job.source_bytes,
            region=worker.sidecar.host.region,
        )
        return self._terms

    def _progressed(self, progress: Progress) -> None:
        peers = progress.peers, progress.far_peers
        self._worker.tell(events.Pulling(dict(progress.bytes_by_source), *peers))
        if behind := self._worker.behind:
            raise _FellBehind(behind)

    def _claim(self, part_groups: tuple[int, ...]) -> None:
        self._worker.state_reader.claim(part_groups)

    def _offer(self, step: int, lacking: Runs | None, of: Versions, layout: bytes) -> None:
        if lacking is None:
            self._worker.state_reader.withdraw()
        else:
            self._worker.state_reader.offer(step, lacking, of, layout)
