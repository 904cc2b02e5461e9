"""One life of one worker, on the public API. It records all that it sends and gets back."""

import argparse
import contextlib
import logging
import signal
import sys
import threading
import time
import zlib
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import psutil

import swarmfill
from checks.commands import describe
from checks.model import PARTS, PERIOD, POISON, Model, ramp, short_hash
from checks.records import Recorder

BUILDS = ["sound", "inseparable", "apply", "apply-one-part", "length", "layout"]
NOT_FINITE_SHARE = 0.02
MEASURE_EVERY_S = 5
NOTICE = signal.SIGRTMIN  # Save after this step.
WILD = 30_000  # Twenty times the peak of any other gradient.


def thread_names(process: psutil.Process) -> Counter[str]:
    names = Counter[str]()
    for thread in process.threads():
        with contextlib.suppress(OSError):  # It has just ended.
            names[Path(f"/proc/{process.pid}/task/{thread.id}/comm").read_text().strip()] += 1
    return names


class Client:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.record = Recorder(options.record)
        self.random = np.random.default_rng(zlib.crc32(options.record.name.encode()))
        self.config = swarmfill.Config.load()
        self.prepared = options.role != "found" and self.random.random() < options.prepared
        if self.prepared:
            swarmfill.prepare(self.config)
            time.sleep(self.random.uniform(0, 2))  # The program loads.
        self.model = self.build()
        self.seeded = Model.blank_seeded()
        self.flips: list[int] = []
        self.wild = False  # Half of the flipped bits throw the gradients far out of line.
        self.noticed = False
        self.announced, self.digest = 0.0, ""
        self.ramp = ramp(options.update_bytes // (4 * PERIOD) * PERIOD)

    def build(self) -> Model:
        options = self.options
        state_bytes = options.state_bytes + 100_000 * (options.build == "layout")
        return Model(
            state_bytes, options.seed if options.role == "found" or options.founding else None
        )

    def announce(self, progress: swarmfill.Progress | None = None) -> None:
        """Tells the supervisor that a pull is under way, so that it can aim."""
        if time.time() > self.announced + 0.25:
            self.announced = time.time()
            self.record("loading", donors=progress and dict(progress.bytes_by_source))

    def apply(self, update: swarmfill.Update) -> None:
        if self.options.reduction == "mean":
            mean = update.mean if update.mean.size else self.ramp  # The run has no length yet.
            own = np.ascontiguousarray((mean - self.ramp).reshape(-1, PERIOD).T)
            seen = [round(float(x), 3) for x in (*own.min(axis=1), *own.max(axis=1))]
            sums = [zlib.crc32(update.mean.tobytes())]
        else:
            seen = sums = [zlib.crc32(part) for part in update.contributions]
        names, weight = list(update.contributors), float(update.weight)
        sampler = self.model.sampler
        sampler.advance(update)
        facts = {
            "ranks": list(update.ranks),
            "size": update.size,
            "nonfinite": list(update.nonfinite),
            "nonfinite_ranks": list(update.nonfinite_ranks),
            "departed": list(update.departed),
            "epoch": sampler.epoch,
            "skipped": sampler.skipped,
            "owed": sampler.owed,
        }
        update_hash = short_hash(sums, names, weight, facts)
        scope = set(update.scope if self.options.parts else PARTS)
        skew = {
            "apply": PARTS,
            "apply-one-part": ["layer19"],
            "inseparable": PARTS if update.partial else (),
        }.get(self.options.build, ())
        self.model.advance(update_hash, scope, skew if update.step >= self.options.late else ())
        if update.partial:
            self.announce()
        self.record(
            "apply",
            step=update.step,
            hash=update_hash,
            names=names,
            weight=weight,
            seen=seen,
            key=self.model.key,
            partial=update.partial,
            left_out=len(set(PARTS) - scope),
            **facts,
        )

    def record_state(self, why: str, step: int) -> None:
        began = round(time.time(), 3)
        self.wild &= why == "sample"  # A join or a repair has undone the flip.
        self.digest = self.model.digest()
        self.record("state", why=why, step=step, digest=self.digest, began=began)

    def record_seeded(self) -> None:
        tick = self.seeded["tick"]
        whole = bool((self.seeded["mean"] == tick).all())
        self.record("seeded", owner=self.seeded["owner"], tick=tick, whole=whole)

    def change_seeded(self, tick: int) -> None:
        self.seeded.update(owner=self.options.record.stem, tick=tick)
        self.seeded["mean"][:] = tick

    def flip(self, *_: object) -> None:
        self.record("flip")
        self.flips.append(int(self.random.integers(2**32)))
        self.model.flip(np.random.default_rng(self.flips[-1]))
        self.wild = self.flips[-1] % 2 == 0 and self.options.reduction == "mean"

    def notice(self, *_: object) -> None:
        self.noticed = True

    def save(self, worker: swarmfill.Worker) -> None:
        self.noticed = False
        path = self.options.record.parent / "own" / f"{worker.name}.safetensors"
        path.parent.mkdir(exist_ok=True)
        began, step = round(time.time(), 3), worker.step
        self.record("saving")
        self.record_state("sample", step)
        try:
            file = describe(worker.save(path), self.options.state_bytes)
        except (swarmfill.JoinRefused, OSError) as error:
            file = {"error": repr(error)}
        self.record("save", began=began, step=step, held=self.digest, file=file)
        self.record_state("sample", worker.step)

    def measure(self) -> None:
        trainer = psutil.Process()
        while True:
            time.sleep(MEASURE_EVERY_S)
            sidecars = [("sidecar", child) for child in trainer.children()]
            for role, process in [("trainer", trainer), *sidecars]:
                try:
                    memory, descriptors = process.memory_info(), process.num_fds()
                    names = thread_names(process)
                except psutil.Error:
                    continue  # It has just been killed.
                self.record(
                    "usage",
                    role=role,
                    private_bytes=memory.rss - memory.shared,
                    shared_bytes=memory.shared,
                    descriptors=descriptors,
                    threads=names.total(),
                    thread_names=names,
                )

    def enter(self, config: swarmfill.Config) -> swarmfill.Worker:
        given = (self.model.state, self.apply, config)
        named = {"seeded": self.seeded, "parts": PARTS if self.options.parts else None}
        if self.options.role == "found":
            self.change_seeded(0)
            size, file = self.options.founding or 1, self.options.restore
            step = (
                swarmfill.restore(self.model.state, file, seeded=Model.blank_seeded())
                if file
                else 0
            )
            return swarmfill.found(
                *given, size=size, reduction=self.options.reduction, step=step, **named
            )
        if self.options.role == "join":
            return swarmfill.join(*given, on_progress=self.announce, **named)
        spare = swarmfill.standby(*given, on_progress=self.announce, **named)
        self.record("standing")
        self.record_state("entry", self.model.step)
        return spare.wait()

    def train(self, worker: swarmfill.Worker) -> None:
        refusals = 0
        while True:
            step = worker.step
            if worker.ranked:
                time.sleep(self.options.compute_s)
            self.change_seeded(step)
            values = self.random.integers(-1000, 1000, PERIOD)
            if wild := self.wild:
                values[0] = WILD
            weight = float(self.random.choice([0.5, 1, 2, 3]))
            gradient: Any = self.ramp + np.tile(values, self.ramp.size // PERIOD).astype(np.float32)
            batch = self.model.sampler.batch(worker.rank, worker.size)
            finite = POISON not in batch and self.random.random() > NOT_FINITE_SHARE
            if self.options.build == "length":
                gradient = gradient[:-PERIOD]
            if self.options.reduction == "gather":
                gradient = gradient.tobytes()[: self.random.integers(1, gradient.nbytes)]
            crc = zlib.crc32(gradient)
            if not finite and (self.options.reduction == "gather" or self.random.random() < 0.25):
                gradient = None
            elif not finite:
                where = self.random.integers(gradient.size)
                gradient[where] = self.random.choice([np.nan, np.inf, -np.inf])
            self.record_state("sample", step)
            self.record(
                "offer",
                step=step,
                rank=worker.rank,
                size=worker.size,
                ranked=worker.ranked,
                weight=weight,
                values=values.tolist(),
                crc=crc,
                finite=finite,
                wild=wild,
                batch=batch,
                digest=self.digest,
            )
            try:
                result = worker.commit(gradient, weight=weight)
            except ValueError:
                if self.options.build != "length" or (refusals := refusals + 1) == 10:
                    raise
                self.record("refused", offered=step, step=worker.step)
                continue
            self.record(
                "commit",
                offered=step,
                step=result.step,
                used=result.used,
                names=short_hash(list(result.contributors)),
                reloaded=result.reloaded,
                steps=[worker.step, self.model.step],
                pause_s=round(worker.statistics().max_pause_s, 3),
            )
            if result.reloaded:
                self.record_state("reload", worker.step)
            if self.noticed:
                self.save(worker)

    def run(self) -> None:
        options, config = self.options, self.config
        signal.signal(signal.SIGUSR2, self.flip)
        signal.signal(NOTICE, self.notice)
        if self.random.random() < 0.5:  # Leave by the `with` block, or else by the process's end.
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
        threading.Thread(target=self.measure, daemon=True).start()
        self.record(
            "start",
            role=options.role,
            seed=options.seed,
            state_bytes=options.state_bytes,
            reduction=options.reduction,
            neighbors=list(config.neighbors),
            build=options.build,
            late=options.late,
            founding=bool(options.founding),
            parts=options.parts,
            budget_bytes=config.snapshot_budget_bytes,
            compute_s=options.compute_s,
            prepared=self.prepared,
            undialable=options.undialable,
            stable=config.stable,
        )
        worker = None
        try:
            with self.enter(config) as worker:
                report = worker.report
                fields = ("join_s", "snapshot_step", "commit_step", "retries", "wasted_bytes")
                fields += ("parts", "fallback")
                self.record(
                    "member",
                    name=worker.name,
                    address=str(worker.address),
                    step=worker.step,
                    report=report and {field: getattr(report, field) for field in fields},
                    phases=report and dict(report.phases),
                    donors=report and dict(report.bytes_by_source),
                )
                self.record_seeded()
                self.record_state("entry", worker.step)
                self.train(worker)
        except Exception as error:
            kind = next(c.__name__ for c in type(error).__mro__ if not c.__name__.startswith("_"))
            notes = getattr(error, "__notes__", [])
            self.record("error", type=kind, text=str(error), notes=notes)
            if isinstance(error, swarmfill.WorkerClosed) and worker is not None:
                self.record_state("closed", worker.step)
            if isinstance(error, swarmfill.NotReproducible) and worker is not None:
                self.record_state("stopped", self.model.step)
            refused = isinstance(error, swarmfill.JoinRefused) and not error.state_changed
            if worker is None and (refused or isinstance(error, swarmfill.LayoutMismatch)):
                blank = self.build()
                for seed in self.flips:
                    blank.flip(np.random.default_rng(seed))
                self.record("untouched", true=self.model.digest() == blank.digest())
            raise


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Settings: SWARMFILL_* variables.")
    parser.add_argument("role", choices=["found", "join", "standby"])
    parser.add_argument("record", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--state-bytes", type=int, default=4_000_000)
    parser.add_argument("--update-bytes", type=int, default=100_000)
    parser.add_argument("--compute-s", type=float, default=0.2)
    parser.add_argument("--reduction", choices=["mean", "gather"], default="mean")
    parser.add_argument("--parts", action="store_true", help="declare the state's parts")
    parser.add_argument("--prepared", type=float, default=0.3, help="the share that call `prepare`")
    parser.add_argument("--build", choices=BUILDS, default="sound", help="a mistake to make")
    parser.add_argument("--late", type=int, default=0, help="the step at which `apply` goes wrong")
    parser.add_argument(
        "--undialable", action="store_true", help="for the record: nobody can dial it"
    )
    parser.add_argument("--restore", type=Path, help="a checkpoint to found the run from")
    parser.add_argument("--founding", type=int, default=0, help="the founding size, if one of it")
    logging.basicConfig(level=logging.INFO, format="%(created).3f %(levelname)s %(message)s")
    Client(parser.parse_args()).run()


if __name__ == "__main__":
    main()
