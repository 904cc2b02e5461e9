"""Rolling joins through the public API, with real sidecars. Each trainer is a thread."""

import dataclasses
import signal
import threading

import pytest

import swarmfill
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.transfer import Puller
from swarmfill.transfer.fetch.roster import NEIGHBOR_WAIT_S
from tests.worker.rolling import BUDGET_BYTES, EVEN, Trainer
from tests.worker.rolling import group as group
from tests.worker.trickle import one_part_group_at_a_time


@pytest.mark.parametrize("members", ["a", "abc"])
def test_a_state_far_over_the_budget_rolls_in_while_the_group_trains(group, members):
    group.start(members)
    trainer = Trainer(seed=9)
    worker = group.enter("x", trainer, on_progress=group.slowly)
    report = worker.report
    assert (report.parts, report.fallback, report.retries) == (len(EVEN), "", 0)
    assert sum(report.bytes_by_source.values()) == report.state_bytes
    assert len({len(scope) for scope in trainer.partial}) > 1
    group.assert_trains_alike(worker, trainer)


def test_a_part_larger_than_any_budget_comes_from_several_donors_at_one_step(group):
    sizes = (1_500_000, *EVEN)
    group.budget_bytes = 7 << 20
    group.start("a", sizes=sizes)
    group.budget_bytes = BUDGET_BYTES
    group.start("bcd", sizes=sizes)
    group.workers = {name: group.workers[name] for name in "bcda"}
    trainer = Trainer(sizes, 9)
    worker = group.enter("x", trainer, on_progress=group.slowly)
    assert (worker.report.fallback, worker.report.retries) == ("", 0)
    group.assert_trains_alike(worker, trainer)


def test_a_false_claim_of_separability_is_caught_and_the_state_pulled_whole(group, caplog):
    group.budget_bytes = 30 << 20
    group.start(separable=False)
    trainer, group.budget_bytes = Trainer(seed=9, separable=False), BUDGET_BYTES
    worker = group.enter("x", trainer, on_progress=group.slowly)
    assert worker.report.parts == 1 and "gave other bytes" in worker.report.fallback
    assert "pulled whole" in caplog.text
    group.assert_trains_alike(worker, trainer)


@pytest.mark.parametrize("parts", [{"all": "layers"}, {"one": "layers.l0"}])
def test_a_joiner_with_other_parts_than_the_groups_pulls_whole(group, parts):
    group.budget_bytes = 30 << 20
    group.start("a")
    trainer, group.budget_bytes = Trainer(seed=9), BUDGET_BYTES
    whole = trainer.apply
    trainer.apply = lambda update: whole(dataclasses.replace(update, scope=tuple(trainer.parts)))
    worker = group.enter("x", trainer, parts=parts)
    assert "other parts" in worker.report.fallback
    group.assert_trains_alike(worker, trainer)


def test_a_donor_that_leaves_costs_no_finished_part(group):
    group.start()
    trainer = Trainer(seed=9)

    def progressed(progress):
        if 2 * progress.verified_bytes > progress.total_bytes:
            group.stops["b"].set()
        group.slowly(progress)

    worker = group.enter("x", trainer, on_progress=progressed)
    assert worker.report.retries == 0 and worker.report.wasted_bytes < worker.report.state_bytes / 2
    group.assert_trains_alike(worker, trainer)


def test_a_bit_that_flips_in_a_landed_part_fetches_that_part_again(group):
    group.start()
    trainer, flipped = Trainer(seed=9), []

    def progressed(progress):
        if progress.verified_bytes == progress.total_bytes and not flipped:
            flipped.append(True)
            trainer.state["layers"]["l3"]["w"][50] += 1

    worker = group.enter("x", trainer, on_progress=progressed)
    report = worker.report
    assert (report.fallback, report.retries) == ("", 0)
    assert 1_000_000 <= report.wasted_bytes < report.state_bytes / 2
    group.assert_trains_alike(worker, trainer)


def test_joiners_that_overlap_all_get_in(group):
    group.start()
    trainers = {name: Trainer(seed=9) for name in "xyz"}

    def join(name):
        worker = group.enter(name, trainers[name])
        assert (worker.report.fallback, worker.report.retries) == ("", 0)
        group.assert_trains_alike(worker, trainers[name])

    list(group.threads.map(join, trainers))


def test_a_standby_rolls_too(group):
    group.start("a")
    trainer = Trainer(seed=9)
    spare = group.enter("x", trainer, swarmfill.standby, on_progress=group.slowly)
    assert spare.report.parts == len(EVEN)
    spare.promote()
    group.assert_trains_alike(spare.wait(), trainer)


def test_blocks_that_a_joiner_has_already_are_not_fetched(group):
    founder, trainer = Trainer(), Trainer()
    trainer.state["layers"]["l3"]["w"][0] += 1
    with group.enter("a", founder) as first:
        group.workers["a"] = first
        with group.enter("x", trainer, reuse_state=True) as worker:
            assert BLOCK_BYTES <= worker.report.bytes_by_source["a"] < 2 * BLOCK_BYTES
            assert trainer.digest() == founder.digest()


def test_a_member_with_a_flipped_bit_is_repaired_by_rolling(group):
    group.start()
    group.trainers["b"].state["layers"]["l3"]["w"][50] += 1
    while not group.workers["b"].statistics().reloads:
        group.pass_steps(1)
    goal = group.workers["a"].step + 10
    while group.workers["b"].step < goal:
        group.pass_steps(1)
    group.pass_steps(2)
    step = max(each for each in list(group.trainers["b"].digests) if each < group.workers["a"].step)
    assert group.trainers["b"].digests[step] == group.trainers["a"].digests[step]


def test_a_repair_of_many_parts_is_overtaken_by_steps(group, monkeypatch):
    group.start()
    monkeypatch.undo()
    one_part_group_at_a_time(monkeypatch, lambda: group.workers["a"].step)
    trainer, worker = group.trainers["b"], group.workers["b"]
    trainer.partial.clear()
    for number in range(12):
        trainer.state["layers"][f"l{number}"]["w"][50] += 1
    while not worker.statistics().reloads:
        group.pass_steps(1)
    goal = group.workers["a"].step + 20
    while (step := max(list(trainer.digests))) < goal:
        group.pass_steps(1)
    group.pass_steps(2)
    assert trainer.digests[step] == group.trainers["a"].digests[step]
    assert len({len(scope) for scope in trainer.partial}) > 1
    assert worker.statistics().reloads == 1


def test_a_neighbor_that_is_slow_to_answer_is_waited_for(group, monkeypatch):
    monkeypatch.setitem(Puller.__init__.__kwdefaults__, "patience_s", 0.1)
    group.start("a")
    sidecar = group.workers["a"]._engine.sidecar._process.result()
    sidecar.send_signal(signal.SIGSTOP)
    threading.Timer(NEIGHBOR_WAIT_S + 1.5, sidecar.send_signal, [signal.SIGCONT]).start()
    group.assert_trains_alike(group.enter("x", trainer := Trainer(seed=9)), trainer)


def test_one_flip_in_a_joiners_common_state_needs_no_room_for_a_whole_pull(group):
    group.start()
    trainer, flipped = Trainer(seed=9), []

    def progressed(progress):
        if progress.verified_bytes == progress.total_bytes and not flipped:
            trainer.state["rate"] += 1
            flipped.append(True)

    worker = group.enter("x", trainer, on_progress=progressed)
    assert (worker.report.fallback, worker.report.retries) == ("", 1)
    group.assert_trains_alike(worker, trainer)


@pytest.mark.parametrize("view", [True, False], ids=["by its sidecar", "by the first pull"])
def test_a_second_pull_finds_other_members_if_the_only_neighbor_has_left(group, view, monkeypatch):
    group.start()
    if not view:
        monkeypatch.setattr("swarmfill.worker.sidecar.launcher.Launcher.members", lambda _: ())
    trainer, founder = Trainer(seed=9), group.workers["a"]

    def progressed(progress):
        if progress.verified_bytes == progress.total_bytes and not group.stops["b"].is_set():
            trainer.state["rate"] += 1  # The common state is wrong, so it has to start again.
            group.stops["b"].set()
            group.jobs[1].result()

    group.workers = {"b": group.workers["b"]}
    worker = group.enter("x", trainer, on_progress=progressed)
    group.workers["a"] = founder
    assert worker.report.retries > 0
    group.assert_trains_alike(worker, trainer)
