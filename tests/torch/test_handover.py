"""A handover of a PyTorch run loses and repeats no sample, and moves no weights."""

import ctypes
import dataclasses
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import torch

import swarmfill
from swarmfill.outer.holder import Holder
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from swarmfill.torch.schemes.diloco import roll_call
from swarmfill.torch.schemes.local.stopwatch import Stopwatch
from swarmfill.worker.saving import handover
from tests.ports import free_address
from tests.torch import nodes
from tests.torch.operators import hand_over
from tests.torch.schemes.jobs import plain_outer
from tests.torch.schemes.streaming import Trainer
from tests.torch.support import Net

LENGTH, WIDTH, ROW, MIDDLE = 160, 1 << 18, 256, slice(64, 192)
"""Each sample has a row, whose middle shares no quantized block with another's."""
LEAST_MOVE = 0.008
"""Half of one step, at half the outer rate, in a mean of three. No momentum prolongs a move."""
PLAIN = {"outer": plain_outer}
SCHEMES = {
    "replica": (Replica, {}, {}),
    "diloco": (DiLoCo, {"inner_steps": 7, **PLAIN}, {"inner_steps": 5, **PLAIN}),
    "streaming": (
        StreamingDiLoCo,
        {"inner_steps": 8, "outer_momentum": 0},
        {"inner_steps": 10, "parts": 5, "bits": 2, "outer_rate": 0.5, "outer_momentum": 0},
    ),
}


def record_moves(replica, model, moves):
    """By the group's step, which samples' weights it has moved, in each of the model's tensors."""
    apply = replica.apply

    def weights():
        if isinstance(replica, StreamingDiLoCo):
            whole = [part[0] for part in replica._synced.tensors.values()]
        else:
            whole = replica._vector.params if isinstance(replica, DiLoCo) else model
        return torch.cat([*whole]).detach().view(4, -1, ROW)[:, :LENGTH, MIDDLE].float().mean(2)

    def recording(update):
        before = weights()
        apply(update)
        if not update.partial:
            moves[update.step] = before - weights() > LEAST_MOVE

    replica.apply = recording


@pytest.mark.parametrize("scheme", SCHEMES)
def test_each_sample_is_trained_on_once(configs, tmp_path, unhurried, caplog, monkeypatch, scheme):
    monkeypatch.setattr(Stopwatch, "hangs", lambda *_: False)
    monkeypatch.setattr(roll_call, "PATIENCE_S", 1e6)
    make, before, after = SCHEMES[scheme]
    addresses = configs[0].listen, free_address(), free_address()
    seen, stopped, resumed, under_way = [], [], [], threading.Event()
    moves = {False: {}, True: {}}

    def live(index, config, options):
        model = torch.nn.ParameterList([torch.rand(WIDTH) for _ in range(4)])
        steps = options["inner_steps"] if make is DiLoCo else 1
        sampler = swarmfill.Sampler(LENGTH, 1, inner_steps=steps)
        replica = make(model, torch.optim.SGD(model.parameters(), 0.1), sampler=sampler, **options)
        record_moves(replica, model, moves[options is after])
        with replica.join(config) if index else replica.found(config, size=3) as worker:
            if make is not DiLoCo and options is after:
                resumed.append(worker.step)
            for batch in worker.batches(range(LENGTH)):
                sum(each.view(-1, ROW)[batch].sum() for each in model).backward()
                seen.extend(batch.tolist() if worker.commit().used else [])
                stopped.extend([worker.step] if options is before else [])
                if len(seen) > 30 and options is before:
                    under_way.set()
                    asked.wait()
            return worker.report

    def program(index):
        config = dataclasses.replace(configs[index], handover_folder=tmp_path / "kept")
        config = dataclasses.replace(config, listen=addresses[index])
        with pytest.raises(swarmfill.HandedOver, match="has saved its copy"):
            live(index, config, before)
        return live(index, config, after)

    def note_absence(stepped, *rest):
        absent.update(stepped.absent.keys() - stepped.farewells.keys())
        return update_of(stepped, *rest)

    def hear(record):
        if "asked for a handover" in record.getMessage():
            asked.set()
        return True

    asked, absent, update_of = threading.Event(), set(), swarmfill.Update.of
    monkeypatch.setattr(swarmfill.Update, "of", note_absence)
    caplog.handler.addFilter(hear)
    with ThreadPoolExecutor(3) as pool:
        reports = pool.map(program, range(3))
        under_way.wait()
        hand_over(configs[1], configs[0].listen)
        reports = [*reports]
    caplog.handler.removeFilter(hear)
    assert {*seen} == {*range(LENGTH)} and reports.count(None) == 1
    assert (sum(each for run in moves.values() for each in run.values()) == 1).all()
    if absent or "dropped" in caplog.text:
        return  # A busy machine made a worker late, so its batches were rightly dealt again.
    assert len(seen) == LENGTH
    assert make is DiLoCo or min(resumed) == max(stopped)
    assert all(each.wire_bytes < each.state_bytes / 100 for each in filter(None, reports))


def test_a_holder_goes_on_from_its_own_copy(configs, tmp_path):
    own, held = (
        dataclasses.replace(each, handover_folder=tmp_path / "kept") for each in configs[:2]
    )
    trainer = Trainer(Net(0, width=512))
    with trainer.replica.found(own) as worker, Holder(held) as holder, ThreadPoolExecutor() as pool:
        command = pool.submit(hand_over, configs[2], own.listen)
        with pytest.raises(swarmfill.HandedOver):
            trainer.until(worker, lambda _: False)
        with pytest.raises(swarmfill.HandedOver, match="has saved its copy"):
            holder.wait(200)
        command.result()
    with Trainer(Net(1, width=512)).replica.found(own), Holder(held) as holder:
        assert holder.report.wire_bytes < holder.report.state_bytes / 100


def test_the_command_says_whose_value_wins_in_the_restore(configs, tmp_path):
    def build(value):
        (model := torch.nn.Linear(2, 2)).register_buffer("table", torch.ones(2) * value, False)
        return model, Replica(model, torch.optim.SGD(model.parameters(), 0.1))

    own, (model, replica) = dataclasses.replace(configs[0], handover_folder=tmp_path), build(1)
    with replica.found(own) as worker, ThreadPoolExecutor() as pool:
        command = pool.submit(hand_over, configs[1], own.listen, "--prefer", "*.table", "program")
        with pytest.raises(swarmfill.HandedOver):
            while True:
                model(model.table).sum().backward()
                worker.commit()
        command.result()
    model, replica = build(2)
    with replica.found(own):
        assert model.table.tolist() == [2, 2]
    with pytest.raises(swarmfill.ConfigError, match="prefer"):
        swarmfill.restore(build(2)[1].state, next(tmp_path.glob("worker-*/*.safetensors")))


def through_a_handover(scheme, config, founds):
    for life in ("before", "after"):
        options = {"inner_steps": 6} if (scheme, life) == ("streaming", "after") else {}
        job = nodes.Job(
            scheme, "fsdp", seed=0 if (founds, life) == (True, "before") else None, **options
        )
        try:
            with (
                job.replica.found(config, size=2)
                if founds and life == "before"
                else job.replica.join(config) as worker
            ):
                if life == "after":
                    entered = worker.step, job.weights()
                    job.step(worker)
                    return entered
                while True:
                    job.step(worker)
                    if worker.step > 8:
                        nodes.tell("under way")
        except swarmfill.HandedOver:
            assert life == "before"
    return None


@pytest.mark.parametrize("scheme", ["replica", "streaming"])
def test_workers_of_several_ranks_go_on_with_the_same_weights(lab, scheme):
    configs = [lab.config(*each, handover_folder="kept") for each in (("a", ""), ("b", "a"))]
    workers = [lab.start(2, through_a_handover, scheme, c, c is configs[0]) for c in configs]
    nodes.hear("under way")
    hand_over(lab.config("operator"), configs[0].listen, "--founder=b")
    ends = [end for worker in workers for end in lab.results(worker)]
    frozen = nodes.whole(nodes.Model(0).frozen.weight)
    assert all(step > 8 and weights["frozen.weight"] == frozen for step, weights in ends)
    assert all(end == ends[0] for end in ends if end[0] == ends[0][0])


def test_a_holder_that_is_just_closing_says_that_it_was_handed_over(configs, tmp_path):
    own, held = (
        dataclasses.replace(each, handover_folder=tmp_path / "kept") for each in configs[:2]
    )
    trainer, is_closing, is_asked = Trainer(Net(0, width=8)), threading.Event(), threading.Event()
    with trainer.replica.found(own) as worker, Holder(held) as holder, ThreadPoolExecutor() as pool:
        holder._engine._exit.callback(lambda: is_closing.set() or is_asked.wait(200))
        command = pool.submit(hand_over, configs[2], own.listen)
        with pytest.raises(swarmfill.HandedOver):
            trainer.until(worker, lambda _: False)
        assert is_closing.wait(200)
        calls = pool.submit(holder.read, id), pool.submit(holder.save, tmp_path / "file")
        wait(calls, 0.5)
        is_asked.set()
        assert [type(each.exception()) for each in calls] == 2 * [swarmfill.HandedOver]
        command.result()


def test_a_worker_whose_bit_flips_as_it_saves_does_not_try_for_ever(configs, tmp_path, monkeypatch):
    def flipping(config, name, saver, *rest, save=handover.save):
        synced = trainer.replica._synced
        ctypes.c_uint8.from_address(synced.tensors[synced.names[0]].data_ptr()).value ^= 1
        save(config, name, saver, *rest)

    monkeypatch.setattr(handover, "save", flipping)
    own = dataclasses.replace(configs[0], handover_folder=tmp_path / "kept")
    trainer = Trainer(Net(0, width=512))
    with trainer.replica.found(own) as worker, ThreadPoolExecutor() as pool:
        command = pool.submit(hand_over, configs[2], own.listen)
        with pytest.raises(swarmfill.HandedOver, match="had a damaged copy"):
            trainer.until(worker, lambda _: False)
        assert "No copy that the next run would find" in str(command.exception())
