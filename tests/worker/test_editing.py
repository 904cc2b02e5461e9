"""Arrays change only in `apply` or in a declared block, and plain values are free."""

import contextlib
import dataclasses
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill import JoinRefused, NotReproducible, SwarmfillError, checkpoint
from swarmfill.cli import main
from swarmfill.group.events import AuditResult, Contribute
from swarmfill.net.authority import throwaway_run
from swarmfill.transfer.fetch import whole
from swarmfill.worker import edits
from swarmfill.worker.life.verifying import Verifying
from tests.cli.site import eventually
from tests.ports import free_address
from tests.worker.rescue_files import accepted, is_marked, rescue_files
from tests.worker.rescue_files import folder as folder

pytestmark = pytest.mark.timeout(120)

VALUES = 1 << 15
"""Each array fills two blocks."""


class Program:
    def __init__(self, config):
        arrays = {name: np.ones(VALUES, np.float32) for name in ("weights", "teacher")}
        self.state, self._config = {**arrays, "rate": 0.5}, config
        self.applying = threading.Lock()

    def enter(self, how=swarmfill.found, **options):
        return how(self.state, self._apply, self._config, **options)

    def _apply(self, update):
        with self.applying:
            self.state["weights"] += np.float32(self.state["rate"])


@pytest.fixture
def programs(tmp_path):
    first, keys = free_address(), throwaway_run(tmp_path / "keys", ["a", "b"])
    a = swarmfill.Config(credentials=keys["a"], listen=first)
    b = swarmfill.Config(credentials=keys["b"], listen="127.0.0.1:0", neighbors=[first])
    return Program(a), Program(b)


def in_background(work, *arguments):
    return ThreadPoolExecutor(1).submit(work, *arguments)


def train(worker, until):
    while worker.step < until:
        worker.commit(np.ones(1))


def flip(array):
    array.view(np.uint32)[5] ^= 1


def after_the_gradient(worker, step, fault):
    tell = worker._engine.sidecar.tell

    def tell_late(command):
        if isinstance(command, Contribute) and command.step == step:
            fault()
        tell(command)

    worker._engine.sidecar.tell = tell_late


def in_a_group(programs, loop):
    """Each calls `loop` at step 3, which neither can pass without the other."""
    here = threading.Barrier(len(programs))

    def run(at, program):
        options = {"how": swarmfill.join} if at else {"size": len(programs)}
        with program.enter(**options) as worker:
            train(worker, 3)
            here.wait(60)
            return loop(program.state, worker)

    return [in_background(run, *each) for each in enumerate(programs)]


@pytest.mark.parametrize("size", [1, 2])
def test_an_undeclared_edit_stops_by_name_and_is_kept_in_a_marked_file(programs, folder, size):
    def loop(state, worker):
        state["teacher"] *= 3
        train(worker, 6)

    for each in in_a_group(programs[:size], loop):
        with pytest.raises(NotReproducible, match=r"in 'teacher' at step 3 .*worker.editing"):
            each.result()
    assert all((each.state["teacher"] == 3).all() for each in programs[:size])
    assert list(map(is_marked, files := rescue_files(folder))) == [True] * size
    assert swarmfill.restore(state := Program(None).state, accepted(files[0])) == 3
    assert (state["teacher"] == 3).all() and (state["weights"] == 2.5).all()


def test_an_edit_before_the_first_commit_is_one_too(programs):
    with programs[0].enter() as worker, pytest.raises(NotReproducible, match="in 'teacher'"):
        programs[0].state["teacher"] *= 3
        train(worker, 1)


@pytest.mark.parametrize("size", [1, 2])
def test_a_declared_edit_and_a_plain_value_count(programs, size, caplog):
    def loop(state, worker):
        state["rate"] = 2.0
        with worker.editing():
            state["teacher"] = state["teacher"] * 3
        train(worker, 4)
        state["rate"] = 0.25
        train(worker, 6)
        return worker.statistics().reloads

    assert [each.result() for each in in_a_group(programs[:size], loop)] == [0] * size
    for state in (each.state for each in programs[:size]):
        assert (state["teacher"] == 3).all() and (state["weights"] == 5).all()
    assert "ERROR" not in caplog.text


def test_a_flip_beside_a_new_plain_value_is_still_repaired(programs):
    def loop(state, worker):
        state["rate"] = 2.0
        if worker.name == "b":
            state["teacher"].view(np.uint32)[5] ^= 1
        train(worker, 4)
        here.wait(60)

    here = threading.Barrier(2)
    for each, program in zip(in_a_group(programs, loop), programs, strict=True):
        each.result()
        assert (program.state["teacher"] == 1).all() and (program.state["weights"] == 4.5).all()


@pytest.mark.parametrize("lags", [False, True])
def test_a_standby_takes_the_only_trainers_declared_edit(programs, lags, monkeypatch):
    trainer, spare = programs
    monkeypatch.setattr(edits, "WAIT_S", 1.0)
    with trainer.enter() as worker, spare.enter(swarmfill.standby) as standby:
        waiting = in_background(standby.wait)
        while standby.step < 5:
            train(worker, worker.step + 1)
        with spare.applying if lags else contextlib.nullcontext():
            train(worker, worker.step + 2)
            with worker.editing():
                trainer.state["teacher"] *= 3
            train(worker, worker.step + 2)
        goal = worker.step + 5
        while standby.step < goal and not waiting.done():
            train(worker, worker.step + 1)
        assert not waiting.done() and (spare.state["teacher"] == 3).all()
        standby.interrupt()
        assert isinstance(waiting.exception(), swarmfill.WorkerClosed)


@pytest.mark.parametrize("stable", [False, True])
def test_a_standby_keeps_its_copy_when_the_editor_goes_first(
    programs, tmp_path, folder, stable, monkeypatch
):
    trainer, spare = programs
    monkeypatch.setattr(edits, "WAIT_S", 1.0)
    spare._config = dataclasses.replace(spare._config, stable=stable)
    with trainer.enter() as worker, spare.enter(swarmfill.standby) as standby:
        waiting = in_background(standby.wait)
        while standby.step < 5 or standby._engine.life.member != stable:
            train(worker, worker.step + 1)
        eventually(lambda: standby.step == worker.step)
        with spare.applying:
            train(worker, edited_at := worker.step + 1)
            with worker.editing():
                trainer.state["teacher"] *= 3
            train(worker, edited_at + 1)
            worker.close()
        eventually(lambda: standby._engine.life.phase.name == "STANDBY_REPAIRING")
        eventually(lambda: standby._engine.keeper.is_savable)
        kept, (rescued,) = standby.save(tmp_path / "kept"), rescue_files(folder)
        words = ["recover", "-y", "--credentials", spare._config.credentials, standby.address]
        words += ["--from", "b"]
        assert f"at step {edited_at}." in CliRunner().invoke(main, [*map(str, words)]).output
        standby.interrupt()
        waiting.exception()
    for path, step, teacher in (kept, edited_at, 1), (rescued, edited_at + 1, 3):
        assert swarmfill.restore(state := Program(None).state, path) == step
        assert (state["teacher"] == teacher).all() and (state["weights"] == 1 + step / 2).all()


@pytest.mark.parametrize("stable", [False, True])
def test_a_standby_takes_over_with_edits_that_no_commit_has_followed(programs, folder, stable):
    trainer, spare = programs
    spare._config = dataclasses.replace(spare._config, stable=stable, wanted_size=1)
    with trainer.enter() as worker, spare.enter(swarmfill.standby) as standby:
        waiting = in_background(standby.wait)
        while standby.step < 5 or standby._engine.life.member != stable:
            train(worker, worker.step + 1)
        last, trainer.state["rate"] = worker.step, 2.0
        for factor in 3, 5:
            with worker.editing():
                trainer.state["teacher"] *= factor
            assert (spare.state["teacher"] == trainer.state["teacher"]).all()
        assert worker.step == last
        if not stable:  # Only a member inherits a run.
            standby.promote()
            waiting.result()
        worker.close()
        train(waiting.result(), last + 3)
    assert (spare.state["teacher"] == 15).all() and not rescue_files(folder)


def test_a_standby_that_hangs_is_waited_for_once_and_never_goes_on_without_the_edit(
    programs, monkeypatch, caplog
):
    trainer, spare = programs
    spare._config = dataclasses.replace(spare._config, stable=True, wanted_size=1)
    monkeypatch.setattr(edits, "WAIT_S", 1.0)
    with trainer.enter() as worker, spare.enter(swarmfill.standby) as standby:
        waiting = in_background(standby.wait)
        while standby.step < 5 or not standby._engine.life.member:
            train(worker, worker.step + 1)
        eventually(lambda: standby.step == worker.step)
        with spare.applying:
            train(worker, worker.step + 1)
            for factor in 3, 5:
                with worker.editing():
                    trainer.state["teacher"] *= factor
            worker.close()
        eventually(lambda: standby._engine.life.phase.name == "STANDBY_REPAIRING")
        assert not waiting.done() and caplog.text.count("No standby has pulled") == 1
        standby.interrupt()
        waiting.exception()


def test_no_standby_goes_on_without_an_edit_of_two_trainers_that_both_leave(tmp_path):
    def loop(state, worker):
        here.wait(60)
        is_followed.wait(60)
        with worker.editing():
            state["teacher"] *= 3
        both.wait(60)

    def follow():
        with spare.enter(swarmfill.standby) as standby:
            standbys.append(standby)
            standby.wait()

    first, keys = free_address(), throwaway_run(tmp_path / "keys", ["a", "b", "c"])
    own = {"listen": "127.0.0.1:0", "neighbors": [first], "stable": True, "wanted_size": 1}
    founder = Program(swarmfill.Config(credentials=keys["a"], listen=first))
    joiner, spare = (Program(swarmfill.Config(credentials=keys[name], **own)) for name in "bc")
    both, is_followed, standbys = threading.Barrier(2), threading.Event(), []
    here = threading.Barrier(3)
    trainers = in_a_group([founder, joiner], loop)
    here.wait(60)
    waiting = in_background(follow)
    eventually(lambda: standbys and standbys[0]._engine.life.member)
    is_followed.set()
    for each in trainers:
        each.result()
    life = standbys[0]._engine.life
    eventually(lambda: waiting.done() or life.phase.name == "STANDBY_REPAIRING")
    standbys[0].interrupt()
    assert waiting.exception() or (spare.state["teacher"] == 3).all()


@pytest.mark.parametrize(("is_ranked", "factor"), [(False, 1), (False, 3), (True, 3)])
def test_an_heirs_edit_reaches_the_next_standby(tmp_path, folder, is_ranked, factor):
    """With a `factor` above 1, the first trainer has edited the same step."""
    first, keys = free_address(), throwaway_run(tmp_path / "keys", ["a", "b", "c"])
    own = {"listen": "127.0.0.1:0", "neighbors": [first], "stable": True}
    founder = Program(swarmfill.Config(credentials=keys["a"], listen=first))
    heir = Program(swarmfill.Config(credentials=keys["b"], wanted_size=1, **own))
    spare = Program(swarmfill.Config(credentials=keys["c"], **own))
    with (
        founder.enter() as worker,
        heir.enter(swarmfill.standby) as second,
        spare.enter(swarmfill.standby) as third,
    ):
        promoted, waiting = in_background(second.wait), in_background(third.wait)
        lives = second._engine.life, third._engine.life
        while not all(each.member and each.step > 4 for each in lives):
            train(worker, worker.step + 1)
        with worker.editing():
            founder.state["teacher"] *= factor
        root, step = worker._engine.life.check.root, worker.step
        eventually(lambda: all(x.is_verified and x.check.root == root for x in lives))
        worker.close()
        worker = promoted.result()
        while is_ranked and not worker.ranked:
            worker.commit(np.ones(1))
        assert (worker.ranked, worker.step) == (is_ranked, step)
        with worker.editing():
            heir.state["teacher"] *= 5
        logged = worker._engine.life.latest_standing.edit
        is_logged = logged and logged.root == worker._engine.life.check.root
        is_pulled = (spare.state["teacher"] == 5 * factor).all()
        train(worker, step + 3)
        third.interrupt()
        waiting.exception()
    assert is_logged and is_pulled and (heir.state["teacher"] == 5 * factor).all()


@pytest.mark.parametrize("how", [swarmfill.standby, swarmfill.join])
def test_a_newcomer_pulls_an_edit_that_came_before_its_copy_was_checked(
    programs, how, monkeypatch, caplog
):
    trainer, newcomer = programs
    is_pulled, is_done, accept = threading.Event(), threading.Event(), Verifying.accept_copy

    def accept_late(verifying):
        life = verifying._life
        while not (life.standing and life.standing.edit):
            yield from verifying._following.take_up_to_update()
            if life.standing:
                is_pulled.set()
            time.sleep(0.01)
        yield from accept(verifying)

    def enter():
        with newcomer.enter(how):
            is_done.wait(100)

    monkeypatch.setattr(Verifying, "accept_copy", accept_late)
    monkeypatch.setattr(edits, "WAIT_S", 30.0)
    with trainer.enter() as worker:
        train(worker, 3)
        entering = in_background(enter)
        assert is_pulled.wait(60)
        eventually(lambda: worker._engine.sidecar.copies().idlers)
        with worker.editing():
            trainer.state["teacher"] *= 3
        has_edit = (newcomer.state["teacher"] == 3).all()
        is_done.set()
        assert has_edit and "No standby has pulled" not in caplog.text
        entering.result()


def test_a_joiner_that_replays_up_to_an_edit_is_not_blamed_for_lacking_it(programs):
    trainer, joiner = programs
    is_pulled, is_logged = threading.Event(), threading.Event()

    def on_progress(progress):
        if progress.verified_bytes == progress.total_bytes:
            is_pulled.set()
            is_logged.wait(60)

    def edit():
        with worker.editing():
            trainer.state["teacher"] *= 3

    with trainer.enter() as worker:
        train(worker, 3)
        joining = in_background(lambda: joiner.enter(swarmfill.join, on_progress=on_progress))
        assert is_pulled.wait(60)
        train(worker, 4)
        editing = in_background(edit)
        eventually(lambda: editing.done() or worker._engine.life.latest_standing.edit)
        is_logged.set()
        with joining.result() as second:
            editing.result()
            assert (joiner.state["teacher"] == 3).all() and not second.controls.mismatches


@pytest.mark.parametrize("values", [(3,), (2, 3)])
def test_the_only_trainer_does_not_wait_for_a_joiner_that_makes_the_edit_too(
    programs, monkeypatch, caplog, values
):
    def loop(program, worker):
        for value in values:
            with worker.editing():
                program.state["teacher"][:] = value
        train(worker, 6)

    monkeypatch.setattr(edits, "WAIT_S", 20.0)
    with programs[0].enter() as first:
        train(first, 3)
        with programs[1].enter(swarmfill.join) as second:
            for each in [*map(in_background, [loop] * 2, programs, (first, second))]:
                each.result()
    assert "No standby has pulled" not in caplog.text
    assert all((each.state["teacher"] == 3).all() for each in programs)


def test_two_heirs_that_edit_before_they_commit_do_not_wait_for_each_other(
    tmp_path, folder, monkeypatch, caplog
):
    def inherit(program, standby):
        worker = standby.wait()
        both.wait(60)
        with worker.editing():
            program.state["teacher"][:] = 3
        both.wait(60)

    monkeypatch.setattr(edits, "WAIT_S", 20.0)
    first, keys = free_address(), throwaway_run(tmp_path / "keys", ["a", "b", "c"])
    own = {"listen": "127.0.0.1:0", "neighbors": [first], "stable": True}
    heirs = [Program(swarmfill.Config(credentials=keys[name], **own)) for name in "bc"]
    both = threading.Barrier(2)
    with contextlib.ExitStack() as stack:
        founder = Program(swarmfill.Config(credentials=keys["a"], listen=first))
        worker = stack.enter_context(founder.enter())
        standbys = [stack.enter_context(each.enter(swarmfill.standby)) for each in heirs]
        running = [*map(in_background, [inherit] * 2, heirs, standbys)]
        while not all(x.step > 4 and x._engine.life.member for x in standbys):
            train(worker, worker.step + 1)
        eventually(lambda: all(each.step == worker.step for each in standbys))
        worker.close()
        for each in standbys:
            each.promote()
        for each in running:
            each.result()
    assert "No standby has pulled" not in caplog.text


def test_a_save_after_an_edit_replaces_one_of_the_same_step(programs, tmp_path):
    state, path = programs[0].state, tmp_path / "checkpoint"
    with programs[0].enter() as worker:
        train(worker, 2)
        for factor in 3, 5:
            worker.save(path)
            with worker.editing():
                state["teacher"] *= factor
            assert worker._engine._saver.is_unsaved
        assert worker.save(path) == path
    swarmfill.restore(saved := Program(None).state, path)
    assert (saved["teacher"] == 15).all()


@pytest.mark.parametrize("fails", [False, True])
def test_a_block_seals_neither_an_earlier_change_nor_its_own_failure(programs, fails):
    state = programs[0].state
    with programs[0].enter() as worker:
        state["teacher"][:2] += not fails
        with contextlib.suppress(KeyError), worker.editing():
            state["weights"] *= 3
            if fails:
                raise KeyError
        with pytest.raises(NotReproducible, match="with no update"):
            train(worker, 1)


def test_a_block_takes_no_commit(programs):
    with programs[0].enter() as worker:
        with worker.editing(), pytest.raises(ValueError, match="Leave the `editing` block"):
            train(worker, 1)
        train(worker, 1)


def test_a_save_takes_a_plain_value_and_an_edit_but_no_other_change(
    programs, tmp_path, folder, caplog
):
    state, path = programs[0].state, tmp_path / "checkpoint"
    with programs[0].enter() as worker:
        train(worker, 2)
        with worker.editing():
            state["teacher"] *= 3
        state["rate"] = 2.0
        worker.save(path)
        state["weights"][0] = 7
        with pytest.raises(SwarmfillError, match="Cannot save: the state changed in 'weights'"):
            worker.save(path)
    swarmfill.restore(saved := Program(None).state, path)
    assert (saved["teacher"] == 3).all() and (saved["weights"] == 2).all()
    assert list(map(is_marked, rescue_files(folder))) == [True]
    assert "TMPDIR" not in caplog.text


def test_a_lone_worker_puts_back_a_bit_that_flips_while_it_waits_for_its_update(programs):
    with programs[0].enter() as worker:
        after_the_gradient(worker, 2, lambda: flip(programs[0].state["teacher"]))
        train(worker, 5)
    assert (programs[0].state["teacher"] == 1).all()


@pytest.mark.parametrize("when", ["before", "inside", "after"])
def test_a_block_lets_no_undeclared_change_into_a_pulled_checkpoint(programs, tmp_path, when):
    state = programs[0].state
    with programs[0].enter() as worker:
        train(worker, 2)
        state["teacher"][:2] += when == "before"
        with contextlib.suppress(KeyError), worker.editing():
            state["weights"] *= 3
            if when == "inside":
                raise KeyError
        state["teacher"][:2] += when == "after"
        with pytest.raises(JoinRefused, match="has changed at step 2 with no update"):
            checkpoint.pull(programs[1]._config, tmp_path / "pulled")


def test_a_refused_pull_gives_its_usual_reason_and_not_its_last(programs, tmp_path, monkeypatch):
    give_up = whole.Whole._give_up

    def last_by_chance(join, choice, restart):
        is_last = join._failures == whole.MAX_RETRIES
        return give_up(join, choice, whole.Restart("it was late") if is_last else restart)

    monkeypatch.setattr(whole.Whole, "_give_up", last_by_chance)
    with programs[0].enter() as worker:
        train(worker, 2)
        programs[0].state["teacher"][:2] += 1
        with pytest.raises(JoinRefused, match="has changed at step 2 with no update"):
            checkpoint.pull(programs[1]._config, tmp_path / "pulled")


def test_a_flip_that_the_next_update_rounds_away_stops_nobody(programs):
    def loop(state, worker):
        state["rate"] = 1000.0
        if worker.name == "b":
            after_the_gradient(worker, 3, lambda: flip(state["weights"]))
        train(worker, 6)

    for each, program in zip(in_a_group(programs, loop), programs, strict=True):
        each.result()
        assert (program.state["weights"] == 3002.5).all()


@pytest.mark.parametrize("is_late", [False, True])
def test_a_plain_value_that_changes_on_one_of_a_pair_is_repaired(programs, is_late):
    def loop(state, worker):
        if worker.name == "b" and is_late:
            after_the_gradient(worker, 3, lambda: state.update(rate=0.75))
        elif worker.name == "b":
            state["rate"] = 0.75
        train(worker, 6)
        here.wait(60)
        return worker.step

    here = threading.Barrier(2)
    for each, program in zip(in_a_group(programs, loop), programs, strict=True):
        step = each.result()
        assert program.state["rate"] == 0.5 and (program.state["weights"] == 1 + step / 2).all()


def test_a_lone_worker_keeps_no_plain_value_that_changed_after_its_gradient(programs, folder):
    with programs[0].enter() as worker, pytest.raises(NotReproducible, match="with no update"):
        after_the_gradient(worker, 2, lambda: programs[0].state.update(rate=0.75))
        train(worker, 5)
    assert list(map(is_marked, rescue_files(folder))) == [True]


def test_a_flip_reaches_no_checkpoint_after_an_update_has_passed_over_it(programs, tmp_path):
    """Not every step has an audit result, so the repair may come a step later."""
    path, is_done = tmp_path / "checkpoint", threading.Event()

    def loop(state, worker):
        if state is programs[0].state:
            train(worker, 4)
            return is_done.wait(60)
        sidecar, receive = worker._engine.sidecar, worker._engine.sidecar.receive
        sidecar.receive = lambda wait_s: [x for x in receive(wait_s) if type(x) is not AuditResult]
        after_the_gradient(worker, 3, lambda: flip(state["teacher"]))
        try:
            train(worker, 4)
            with pytest.raises(SwarmfillError, match="Cannot save: the state changed"):
                worker.save(path)
        finally:
            is_done.set()

    for each in in_a_group(programs, loop):
        each.result()
    assert not path.exists()
