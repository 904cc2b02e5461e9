"""A step that `commit` called used reaches the group's weights, or its batch is dealt again."""

import threading

import msgspec
import pytest
import torch

from swarmfill import Sampler, Update
from swarmfill.outer.header import Entry, Header
from swarmfill.outer.offers import Work
from swarmfill.torch import DiLoCo, StreamingDiLoCo
from swarmfill.torch.schemes.streaming.rule import Rule
from swarmfill.torch.schemes.streaming.synced import Synced
from tests.torch.schemes.dilocos import MAKERS, OPTIONS, each_scheme, groups_weight
from tests.torch.schemes.streaming import PATIENCE_S, wait_for
from tests.torch.support import together


def tally(rows):
    """Each row is a whole block in each of four parts."""
    model = torch.nn.ParameterList([torch.zeros(4, rows, 64)])
    return model, torch.optim.SGD(model.parameters(), 1.0)


@each_scheme
def test_without_a_sampler_an_evaluation_costs_no_finished_step(configs, scheme):
    built = [tally(2) for _ in "ab"]
    replicas = [MAKERS[scheme](*each) for each in built]
    stepped, passed, back = (threading.Event() for _ in range(3))

    def step(index, worker, size=1.0):
        (-size * built[index][0][0][:, index].sum()).backward()
        return worker.commit()

    def loop(index, worker):
        if index:
            assert step(index, worker).used
            stepped.set()
            assert passed.wait(PATIENCE_S)
            for _ in range(40):
                while "w1" not in step(index, worker, 0.0).contributors:
                    pass
            back.set()
        while not back.is_set():
            if stepped.is_set() and worker.step >= 12:
                passed.set()
            step(index, worker)
            assert stepped.wait(PATIENCE_S)

    together(configs, replicas, loop)
    moved = built[0][0][0][:, 1]  # By its share of the weights, which the timing decides.
    assert moved.min() > 0.15 and moved.max() < 1.01


def test_a_verdict_that_lands_during_a_merge_drops_no_batch_of_the_next_lease(configs, monkeypatch):
    built, options = [tally(200) for _ in "ab"], {**OPTIONS, "overlap": 2}
    replicas = [StreamingDiLoCo(*each, sampler=Sampler(200), **options) for each in built]
    slow, spiked, raced = replicas[1], threading.Event(), threading.Event()
    merging, shift, apply = threading.Event(), slow._shift, slow._synced.apply

    def apply_during_the_merge(*arguments):
        if "w1" in (outcome := apply(*arguments)).held:
            merging.wait(5)  # If the trainer waits for this very sync, the next spike must do.
        return outcome

    def shift_until_the_verdict(shifts):
        box = slow._sync_thread._box
        if spiked.is_set() and box.position == slow._books.position and not raced.is_set():
            merging.set()
            wait_for(lambda: box.news.held or not box.staged)
            if box.news.held:
                raced.set()
        shift(shifts)

    monkeypatch.setattr(slow._synced, "apply", apply_during_the_merge)
    monkeypatch.setattr(slow, "_shift", shift_until_the_verdict)

    def loop(index, worker):
        for count, sample in enumerate(worker.batches(range(200))):
            if spikes := index and count % 6 == 5 and not raced.is_set():
                spiked.set()
            (-(1e6 if spikes else 1) * built[index][0][0][:, sample].sum()).backward()
            worker.commit()
            if index:
                spiked.clear()

    together(configs, replicas, loop)
    assert raced.is_set()
    moved = replicas[0].synced()["0"]
    assert moved.min() > 0.45 and moved.max() == pytest.approx(0.75, abs=0.3)


def test_a_step_that_spans_many_syncs_stages_the_parts_that_have_waited_longest(configs):
    replica = StreamingDiLoCo(*tally(1), inner_steps=60)
    with replica.found(configs[0]):
        thread, work = replica._sync_thread, [Work(1)] * 16 + [Work(2)] * 44
        with thread._changed, pytest.MonkeyPatch.context() as patch:
            patch.setattr(thread._pace, "syncs_ahead", lambda *_: 30)
            patch.setattr(thread, "share", (0, 2))
            assert thread.wanted(0, 0, work) == [0, 1, *range(16, 30)]


@each_scheme
def test_work_that_would_overflow_the_sum_is_not_kept(configs, scheme):
    model, optimizer = tally(1)
    with MAKERS[scheme](model, optimizer).found(configs[0]) as worker:
        model[0].data[0, 0, 0] = 1e37
        while worker.step < 16:
            model[0].sum().backward()
            commit = worker.commit()
    assert commit.contributors and model[0].max() < 0


def test_work_counts_for_no_more_because_another_worker_has_missed_the_sync():
    def header(**entry):
        return msgspec.msgpack.encode(Header((Entry(**entry),), due=1))

    synced = Synced([64], torch.float32, Rule(4, 1.0, 0.0))
    synced.outer = {"outer_momentum": 0.0}
    total = synced.rule.offer(torch.zeros(64), torch.full([64], 14.0)).numpy().tobytes()
    notes = {0: header(weight=1.0), 1: header(owed=2.0)}
    synced.apply(Update(1, ("a",), 1.0, total, (), (0,), 2, ("b",), (1,), notes=notes))
    assert synced.weights(0).tolist() == pytest.approx([14 / 3] * 64)


def test_kept_work_outlasts_a_round_that_begins_twice(configs, monkeypatch):
    """It does so if a further round ends just before the trainer takes the group's weights."""
    model, optimizer = tally(1)
    with (replica := MAKERS["diloco"](model, optimizer)).found(configs[0]) as worker:
        model[0].sum().backward()
        worker.commit()
        thread = replica._sync_thread
        replica._missed = [each.detach().clone() for each in replica._vector.params]
        monkeypatch.setattr(thread, "begin", iter([False, True]).__next__)
        with torch.no_grad():
            replica._next_round(thread)
            replica._put_back_kept()
            assert thread.pending and replica._offer().offered.size == 16


def miss_a_rounds_end(configs, offers_early):
    """w1 moves a row of its own in each of two steps, and is away when the round ends. Gives its
    model and the group's between the rounds, and the group's once its next offer has counted."""
    built = [tally(3) for _ in "ab"]
    replicas = [DiLoCo(*each, inner_steps=4) for each in built]
    stepped, ended, back = (threading.Event() for _ in range(3))

    def step(index, worker, row=0):
        built[index][0][0][:, row].sum().backward()
        return worker.commit()

    def loop(index, worker):
        if not index:
            assert stepped.wait(PATIENCE_S)
            while worker.step < 4:
                step(0, worker)
            ended.set()
            assert back.wait(PATIENCE_S)
            return None
        timetable = replicas[1]._sync_thread._timetable
        timetable.fits = lambda _, left: left > 0
        for row in 1, 2:
            timetable.may_overrun = lambda _, row=row: offers_early and row == 1
            assert step(1, worker, row).used
        stepped.set()
        assert ended.wait(PATIENCE_S)
        wait_for(lambda: replicas[1]._tally.rounds)
        step(1, worker)
        between = built[1][0][0].detach().clone(), groups_weight(replicas[1])
        while "w1" not in step(1, worker).contributors:
            pass
        back.set()
        return *between, groups_weight(replicas[1])

    return together(configs, replicas, loop)[1]


def test_steps_that_follow_an_early_offer_are_not_dropped_with_it(configs):
    assert miss_a_rounds_end(configs, offers_early=True)[2][:, 1:].max() < 0


def test_a_worker_that_has_missed_a_rounds_end_has_the_groups_weights_between_rounds(configs):
    own, groups, later = miss_a_rounds_end(configs, offers_early=False)
    assert torch.equal(own, groups) and later[:, 1:].max() < 0
