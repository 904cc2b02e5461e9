"""A job like deploy/train.py's, whose group is a model that knows the truth."""

import asyncio
import contextlib
import dataclasses
import logging
from types import SimpleNamespace

import msgspec
import numpy as np

import swarmfill
from swarmfill import checkpoint
from swarmfill.checkpoint import ancestry
from swarmfill.checkpoint.file_format import BadCheckpoint
from swarmfill.descent import Descent, Origin, line_of
from swarmfill.group.events import Handover, Stage, Standing
from swarmfill.ops import handover as sidecar
from swarmfill.ops import wire
from swarmfill.start import calls, notes
from swarmfill.start.runner import Means
from swarmfill.state.tree import Tree
from swarmfill.worker import restarting
from swarmfill.worker.saving import handover
from swarmfill.worker.saving.saver import Saver
from tests.ops.statuses import report_of, status_of
from tests.start.stage import Loop, Machine, wait_for

log = logging.getLogger(__name__)


class Unfit(swarmfill.ConfigError):
    """A machine has too little memory, or lacks its data."""


@dataclasses.dataclass(eq=False)
class Run:
    run: bytes
    descent: Descent
    step: int
    parent: "Run | None"
    members: list = dataclasses.field(default_factory=list)
    has_stopped: bool = False
    replaces: tuple = ()
    """The runs that a person gave up for this one."""

    @property
    def is_live(self):
        return bool(self.members) and not self.has_stopped

    def descends_from(self, other):
        return self is other or bool(self.parent and self.parent.descends_from(other))


class Job:
    holders = ""

    def __init__(self, folder, dice, is_closed=True):
        self.folder, self.dice, self.is_closed = folder, dice, is_closed
        self.restores_by_habit = set()
        self.loop, self.crashed, self.restarts = Loop(), [], []
        self.names = "abcde"[: dice.randint(2, 5)] + self.holders
        skews_s = dice.choice([[0], [-20, 0, 20], [-90_000, 0, 7200]])
        self.machines = {name: Machine(name, dice.choice(skews_s)) for name in self.names}
        self.shares_notes, self.shares_file = dice.random() < 0.5, dice.random() < 0.5
        self.runs, self.savers, self._first_steps, self.violations = {}, {}, {}, []
        self.goes_back_to, self.history = None, []
        self.word("a").touch()
        for name in self.names:
            self.file(name).parent.mkdir(exist_ok=True)

    def config(self, name):
        kept = self.folder / ("notes" if self.shares_notes else f"notes-{name}")
        everybody = [f"{each}:1" for each in self.names]
        terms = {"neighbors": everybody, "handover_folder": kept, "founder_wait_s": 15}
        return swarmfill.Config(credentials=name, listen=f"{name}:1", **terms)

    def file(self, name):
        return self.folder / ("saved" if self.shares_file else f"saved-{name}") / "c.safetensors"

    def word(self, name):
        return self.folder / f"found-{name}"

    def notes(self, name):
        return notes.folder_of(self.config(name), name)

    @property
    def live(self):
        return next((each for each in self.runs.values() if each.is_live), None)

    def run_of(self, name):
        return next((each for each in self.runs.values() if name in each.members), None)

    def start(self, name):
        if not self.machines[name].process:
            self.machines[name].start(lambda: self._supervised(name))

    async def stop(self, name, saves):
        if self.run_of(name) and saves:
            self.save(name)
        self._leave(name, saves)
        await self.machines[name].kill()

    def crash(self, machine):
        """It is called within a write. A supervisor starts the machine again."""

        async def restart():
            await machine.kill()
            await asyncio.sleep(40 * self.dice.random() ** 2)
            if had_started:
                self.start(machine.name)

        had_started = bool(machine.process)
        self.crashed.append(machine.name)
        self._leave(machine.name, saves=False)
        self.restarts.append(self.loop.create_task(restart()))

    def _leave(self, name, saves):
        if run := self.run_of(name):
            run.members.remove(name)
            run.has_stopped |= not saves and len(run.members) < 2

    def save(self, name):
        run = self.run_of(name)
        with self.machines[name].acting():
            path = self._published(name, run).save(self.file(name), stalled=run.has_stopped)
            self.history.append(path.read_bytes())
            notes.note_saved(self.notes(name))

    def train(self, run):
        run.step += self.dice.randint(1, 40)
        for name in run.members:
            with self.machines[name].acting():
                self.savers[name].contributed_at_s = swarmfill.worker.saving.saver.time.time()

    async def hand_over(self, run):
        """Some die before their note or their copy, and one may miss the end and stay behind."""
        names = self.dice.sample(run.members, len(run.members))
        members = {each: SimpleNamespace(address=f"{each}:1") for each in names}
        known = {"members": members, "voters": names, "ranked": names, "witnesses": tuple}
        view = SimpleNamespace(**vars(run) | known, reduction="mean", length=None)
        for name in names:
            with self.machines[name].acting():
                sidecar.enlist(self.notes(name), view)
        if not run.is_live:
            return
        names = [each for each in names if each in run.members]
        trainers = tuple(each for each in names if each not in self.holders)
        if not trainers:
            return
        holders = tuple(each for each in names if each in self.holders)
        addresses = tuple(f"{each}:1" for each in names)
        terms = trainers[:1], 0, 8, (), Stage.ENDED, b"", len(trainers), addresses
        end = Handover(*terms, trainers, trainers[1:], holders[: len(holders) - 1 | 1])
        place = True, True, 0, len(names), len(names)
        standing = Standing(run.run, run.step, "mean", *place, handover=end, descent=run.descent)
        run.has_stopped = True
        fates = self.dice.choices(
            ["saves", "no copy", "no note", "stays"], [9, 1, 1, 1], k=5 + len(self.holders)
        )
        for name, fate in zip(names, fates, strict=False):
            folder = self.notes(name)
            if fate in ("saves", "no copy") and name in run.members:
                before = {path: path.read_bytes() for path in folder.glob("*.safetensors")}
                with self.machines[name].acting():
                    saver = self._published(name, run)
                    handover.save(
                        self.config(name),
                        name,
                        saver,
                        msgspec.structs.replace(standing, rank=None if name in holders else 0),
                        bool,
                        lambda _: contextlib.nullcontext(bool),
                        False,
                    )
                if fate == "no copy" and name in run.members:
                    (folder / notes.read(folder).file).unlink()
                    for path, data in before.items():
                        path.write_bytes(data)
        for name, fate in zip(names, fates, strict=False):
            if fate != "stays":
                await self.stop(name, saves=False)

    def begin(self, parent, step, descent, names):
        if self.live:
            self.violations.append(f"{names[0]} starts a second run")
        family = parent.run[8:] if parent else self.dice.randbytes(8)
        run = Run(self.dice.randbytes(8) + family, descent, step, parent)
        # Another machine that has the very same state may found the run that was asked for.
        is_new_line = descent.line not in map(line_of, self.runs.values())
        if step == self.goes_back_to and is_new_line and descent.given_up:
            run.replaces = tuple(self.runs.values())
        elif parent:
            chosen = [each for each in self.runs.values() if each.replaces][-1:]
            if chosen and self._is_first_state(chosen[0], parent, step):
                run.parent = chosen[0]  # That one was lost before it had saved.
            self._judge(run.parent, step)
        log.warning("%s founds %s at %d: %s", names[0], run.run[:4].hex(), step, descent)
        self.goes_back_to = None
        self.runs[run.run] = run
        for name in names:
            self._enter(name, run)

    def status(self, name, run):
        cause = "majority" if run.has_stopped else ""
        first_step = self._first_steps[run.run]
        known = {"step": run.step, "first_step": first_step, "descent": run.descent}
        status = status_of(report_of(name), run.members, stall_cause=cause, **known)
        group = msgspec.structs.replace(status.group, run=run.run.hex())
        return msgspec.structs.replace(status, group=group)

    @property
    def given_up(self):
        return {x for each in self.runs.values() for x in each.replaces}

    def _is_first_state(self, run, other, step):
        ours, theirs = (self._state(dataclasses.replace(x, step=step))["w"] for x in (run, other))
        return step == self._first_steps[run.run] and (ours == theirs).all()

    def _judge(self, parent, step):
        given_up = self.given_up
        if parent in given_up:
            self.violations.append(f"a run starts from step {step} of one that was given up")
        for path in sorted(self.folder.rglob("*.safetensors")):
            saved = checkpoint.read(path, "judge")[0]
            run = self.runs[saved.run]
            if saved.step > step and run not in given_up and run.descends_from(parent):
                self.violations.append(f"a run starts from step {step}, behind {path}")

    def _published(self, name, run):
        self.savers[name].publish(run.step, Tree(self._state(run)).capture())
        return self.savers[name]

    def _state(self, run):
        while run and run.parent and run.step == self._first_steps[run.run]:
            run = dataclasses.replace(run.parent, step=run.step)
        return {"w": np.array([*run.run, run.step] if run else [0] * 17, np.float32)}

    def _enter(self, name, run):
        async def serve(link):
            link.send(self.status(name, run))

        run.members.append(name)
        self._first_steps.setdefault(run.run, run.step)
        self.machines[name].serve = serve
        revocations = SimpleNamespace(reread=bool, adopt=bool, entries=())
        own = SimpleNamespace(name=name, revocations=revocations)
        self.savers[name] = Saver(own, "step", lambda: run.run, descent_of=lambda _: run.descent)
        with self.machines[name].acting():
            sidecar.note_entered(self.notes(name), Origin(run.run, run.descent), is_draining=False)

    def donors(self, start):
        return {*self.live.members}

    def before_founding(self, name):
        """These two run in the founder's program, and may raise `Unfit`."""

    def after_founding(self, name):
        pass

    def _supervised(self, name):
        while True:
            try:
                return self._program(name, self.config(name))
            except swarmfill.JoinRefused:
                wait_for(asyncio.sleep(2))
            except (Unfit, wire.NoAnswer):
                wait_for(asyncio.sleep(2))
            except BadCheckpoint:  # The run's only member has lost its copy, and says so.
                assert notes.read(self.notes(name)).size == 1
                wait_for(asyncio.sleep(2))

    def _program(self, name, config):
        state = self._state(None)

        def held_at(step):
            return ancestry.ancestor_at(step, Tree(state))

        def linger():
            wait_for(asyncio.sleep(8 * self.dice.random() ** 3))

        def restore(path, note=None):
            step = swarmfill.restore(state, path)
            linger()
            return step

        def found(config, start, note):
            self.before_founding(name)
            held = held_at(at := note.step if note else step)
            descent = calls.note_founding(config, name, start, held)
            self.begin(held and self.runs[held.run], at, descent, [name])
            self.after_founding(name)

        def join(config, start):
            linger()
            if not (self.live and self.donors(start) - self.machines[name].cut_off):
                if self.holders and self.dice.random() < 0.7:  # Or its pull was cut short.
                    start.on_no_run()
                raise swarmfill.JoinRefused("there is no run")
            self._enter(name, self.live)

        word = self.word(name)
        founds = word.exists() and swarmfill.should_found(config, self.is_closed, word)
        step = None
        if self.is_closed and name in self.holders:
            restarting.wait(config, self.file(name), can_found=False)
        elif founds or (self.is_closed and swarmfill.should_restore(config, self.file(name))):
            step = restore(self.file(name)) if self.runs else 0
        elif name in self.restores_by_habit:
            self.restores_by_habit.remove(name)
            step = restore(self.file(name))
        elif (
            name == "a"
            and not (self.is_closed or self.holders)
            and notes.read_final(self.notes(name))
        ):
            step = 0  # Its script calls `found` at every start, and counts on the note.
        linger()
        saves_to = self.file(name) if name in self.holders else None
        means = Means(restarting.own_port, saves_to, restore, held_at)
        calls.enter(config, calls.Ways(means, join, name not in self.holders and found, step))
