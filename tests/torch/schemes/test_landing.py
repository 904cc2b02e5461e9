"""A streaming joiner's model is written during the pull, and ends equal to the synced weights."""

import dataclasses
import itertools
from dataclasses import replace

import numpy as np
import pytest
import torch
from torch import nn

import swarmfill
from swarmfill.state.premapping import Use
from swarmfill.torch import StreamingDiLoCo
from swarmfill.torch.schemes.local.live import Live
from swarmfill.torch.schemes.streaming import landing
from swarmfill.torch.schemes.streaming.landing import Landing
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.transfer.fetch.target import StateTarget
from swarmfill.worker.driving.fetching import Fetching
from tests.torch.schemes.streaming import Run, Trainer, assert_equal_states, counts, wait_for
from tests.torch.support import bits

PARTS = 6


class Wide(Trainer):
    def __init__(self, seed=0, dtype=torch.bfloat16, width=384, turned=False, **options):
        torch.manual_seed(seed)
        model = nn.Sequential(*(nn.Linear(width, width, dtype=dtype) for _ in range(5)))
        model[0].requires_grad_(False)
        if turned:
            model[2].weight.data = model[2].weight.data.T
        super().__init__(model, inner_steps=PARTS, **options)
        self.synced = self.replica._synced

    def step(self, worker, factor=1.0):
        self.model(torch.ones_like(self.model[0].bias)).square().mean().backward()
        return worker.commit()

    def live(self):
        return torch.cat([each.detach().flatten() for each in self.model[1:].parameters()])

    def has_the_synced_weights(self):
        synced = torch.cat(list(map(self.synced.weights, range(PARTS))))
        return torch.equal(live := self.live(), synced.to(live.dtype))


@pytest.fixture
def copied(monkeypatch):
    """Gives the parts that were copied into a trainer's model during its pull, and after it."""
    copies, write = [], Live.write

    def watch(trainer):
        def noted(live, part, values):
            if live is trainer.replica._live:
                copies.append((trainer.replica._peer is not None, part))
            write(live, part, values)

        monkeypatch.setattr(Live, "write", noted)
        return lambda: [sorted(p for late, p in copies if late == each) for each in (False, True)]

    return watch


@pytest.mark.parametrize(
    ("options", "during"),
    [
        ({}, []),
        ({"width": 13}, []),  # All parts share a part group.
        ({"dtype": torch.float32, "precision": torch.float32}, []),
        ({"dtype": torch.float32}, []),
        ({"dtype": torch.float32, "width": 13}, []),
        ({"dtype": torch.float16}, [*range(PARTS)]),
        ({"precision": torch.float32}, [*range(PARTS)]),
        ({"turned": True}, [1, 2]),
    ],
    ids=str,
)
def test_nothing_is_left_to_write_after_the_pull(configs, copied, options, during):
    founder, joiner = Wide(0, **options), Wide(1, **options)
    copies = copied(joiner)
    with founder.replica.found(configs[0]), joiner.replica.join(configs[1]):
        assert copies() == [during, []]
        assert_equal_states(founder, joiner)
        assert joiner.has_the_synced_weights()


@pytest.mark.parametrize("changes", [{"reuse_state": True}, {"shards": 3}], ids=str)
@pytest.mark.parametrize("seed", [0, 1])
def test_nor_is_a_part_missed_that_was_there_already_or_came_in_a_whole_pull(
    configs, changes, seed
):
    founder, joiner = Wide(0, torch.float32), Wide(seed, torch.float32)
    config = dataclasses.replace(configs[1], **changes)
    with founder.replica.found(configs[0]), joiner.replica.join(config):
        assert_equal_states(founder, joiner)
        assert joiner.has_the_synced_weights()


@pytest.mark.parametrize("passes_first", [False, True])
@pytest.mark.parametrize("flips", [False, True])
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float64], ids=str)
def test_a_part_that_is_replayed_or_fetched_again_is_written_again(
    configs, monkeypatch, dtype, flips, passes_first
):
    """Every part syncs after it has landed. A bit that flips before that must not stay either."""
    founder, joiner = Wide(0, dtype, overlap=0), Wide(1, dtype, overlap=0)
    landed, parts, first = Landing.landed, set(), []

    def train_once_all_have_landed(landing, tensor, mirrored):
        landed(landing, tensor, mirrored)
        parts.add(tensor)
        if parts.issuperset(joiner.synced.names) and not first:
            first.append(joiner.live())
            joiner.synced.weights(3).view(torch.int16)[70_000] ^= 0x2000 * flips
            founder.run(founding, PARTS)

    def once_the_roots_have_come(rolling, table, check=Rolling.check):
        return (yield from check(rolling, table)) if table.parts else None

    if passes_first:
        monkeypatch.setattr(Rolling, "check", once_the_roots_have_come)
    monkeypatch.setattr(Landing, "landed", train_once_all_have_landed)
    with founder.replica.found(configs[0]) as founding, joiner.replica.join(configs[1]):
        assert joiner.synced.syncs == PARTS
        assert_equal_states(founder, joiner)
        assert joiner.has_the_synced_weights()
        assert not torch.equal(joiner.live(), first[0])


@pytest.mark.parametrize("dealt", [False, True])
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float64], ids=str)
def test_join_finishes_the_repair_of_a_flip_that_a_replayed_sync_has_found(
    configs, monkeypatch, dtype, dealt
):
    """The bit flips after the pull's check, and no donor can help until the joiner is admitted."""
    founder, joiner = (
        Wide(seed, dtype, overlap=0, sampler=swarmfill.Sampler(999, 1) if dealt else None)
        for seed in range(2)
    )
    passed, fetch_part = Rolling._passed, Fetching._fetch_part

    def flip_and_train(rolling, *arguments):
        joiner.synced.weights(3).view(torch.int16)[70_000] ^= 0x2000
        for _ in itertools.islice(founding.batches(range(999)) if dealt else range(999), PARTS):
            founder.step(founding)
        return passed(rolling, *arguments)

    def refuse_a_joiner(fetching, fetch):
        if fetching._life.is_joining:
            raise swarmfill.JoinRefused("the donor is busy")
        return fetch_part(fetching, fetch)

    monkeypatch.setattr(Rolling, "_passed", flip_and_train)
    monkeypatch.setattr(Fetching, "_fetch_part", refuse_a_joiner)
    with founder.replica.found(configs[0]) as founding, joiner.replica.join(configs[1]):
        assert joiner.synced.syncs == PARTS
        # Only the tensors are at rest. The group's next step may be dealing the joiner's batches.
        assert bits(joiner.synced.tensors.values()) == bits(founder.synced.tensors.values())
        assert joiner.has_the_synced_weights()


def test_a_part_that_came_wrong_is_written_again(configs, monkeypatch):
    founder, joiner, roots, spoiled = Wide(0), Wide(1), StateTarget.roots, []

    def spoil_one(target, outline, of):
        found = roots(target, outline, of)
        (home,) = target.loading.division.touched(["synced.0"]) - {0}
        if home in found and not spoiled:
            spoiled.append(home)
            joiner.model[1].weight.data[0, 0] = joiner.synced.weights(0)[0] = 7
            found[home] = bytes(16)
        return found

    monkeypatch.setattr(StateTarget, "roots", spoil_one)
    with founder.replica.found(configs[0]), joiner.replica.join(configs[1]):
        assert spoiled
        assert_equal_states(founder, joiner)
        assert joiner.has_the_synced_weights()


def test_a_bit_that_flips_after_its_part_has_landed_is_found_before_it_is_used(
    configs, monkeypatch
):
    founder, joiner, landed, flipped = Wide(0), Wide(1), Landing.landed, []

    def flip(landing, tensor, mirrored):
        landed(landing, tensor, mirrored)
        if tensor == "synced.3" and not flipped:
            flipped.append(tensor)
            joiner.synced.weights(3).view(torch.int16)[70_000] ^= 0x2000

    monkeypatch.setattr(Landing, "landed", flip)
    with Run() as run:
        founding, worker = founder.replica.found(configs[0]), joiner.replica.join(configs[1])
        assert torch.equal(joiner.live(), founder.live())
        run.start(founder, founding)
        joiner.until(worker, lambda commit: commit.reloaded)
        joiner.until(worker, counts("w1"))
        assert not founding.statistics().reloads
        run.start(joiner, worker)
    assert_equal_states(founder, joiner)


def test_a_model_that_moves_during_the_pull_is_written_where_it_ends_up(configs, monkeypatch):
    founder, joiner, sink = Wide(0), Wide(1), StateTarget.sink

    def move(target, number, left):
        made = sink(target, number, left)
        joiner.model[1:].share_memory()
        return made

    monkeypatch.setattr(StateTarget, "sink", move)
    with founder.replica.found(configs[0]), joiner.replica.join(configs[1]):
        assert joiner.has_the_synced_weights()


def fail_to_join(joiner, config, monkeypatch):
    roots = StateTarget.roots

    def fail_once_a_part_has_landed(target, outline, of):
        if (target.loading.division.touched(joiner.synced.names) - {0}).intersection(of):
            raise swarmfill.JoinRefused("the group has gone")
        return roots(target, outline, of)

    with monkeypatch.context() as patch, pytest.raises(swarmfill.JoinRefused):
        patch.setattr(StateTarget, "roots", fail_once_a_part_has_landed)
        joiner.replica.join(config)


def test_a_model_that_has_trained_outlasts_a_join_that_fails(configs, monkeypatch):
    founder, joiner = Wide(0), Wide(1)
    with joiner.replica.found(configs[0]) as worker:
        joiner.run(worker, 2)
    before = joiner.live()
    with founder.replica.found(configs[0]):
        fail_to_join(joiner, configs[1], monkeypatch)
        assert torch.equal(joiner.live(), before)
        with joiner.replica.join(configs[1]):
            assert torch.equal(joiner.live(), founder.live())


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float64], ids=str)
def test_no_run_is_founded_from_a_model_that_a_failed_join_has_written(
    configs, monkeypatch, tmp_path, dtype
):
    founder, joiner = Wide(0, dtype), Wide(1, dtype)
    with founder.replica.found(configs[0]) as worker:
        worker.save(tmp_path / "file")
        fail_to_join(joiner, configs[1], monkeypatch)
    with pytest.raises(swarmfill.ConfigError, match="a join that failed has overwritten"):
        joiner.replica.found(configs[0])
    swarmfill.restore(joiner.replica.state, tmp_path / "file")
    with joiner.replica.found(configs[0]):
        assert torch.equal(joiner.live(), founder.live())


@pytest.mark.parametrize("pulls_early", [False, True])
def test_the_state_takes_the_memory_that_prepare_has_mapped(configs, pulls_early):
    founder, config = Wide(0, width=768), replace(configs[1], reuse_state=not pulls_early)
    with founder.replica.found(configs[0]), swarmfill.prepare(config) as prepared:
        regions, last = prepared._prepared.reserve._regions, Use.MODEL if pulls_early else Use.STATE
        wait_for(lambda: last in regions)
        reserved, joiner = np.frombuffer(regions[Use.STATE].memory, np.uint8), Wide(1, width=768)
        with joiner.replica.join(config):
            assert all(np.may_share_memory(reserved, each) for each in joiner.synced.arrays)
            assert_equal_states(founder, joiner)
            assert joiner.has_the_synced_weights()


def test_so_does_a_model_that_is_built_on_the_meta_device(configs):
    founder = Wide(0, width=768)
    with founder.replica.found(configs[0]), swarmfill.prepare(configs[1]) as prepared:
        wait_for(lambda: Use.MODEL in prepared._prepared.reserve._regions)
        reserved = np.frombuffer(prepared._prepared.reserve._regions[Use.MODEL].memory, np.uint8)
        with torch.device("meta"):
            model = torch.nn.Linear(768, 768)
        StreamingDiLoCo(model, torch.optim.SGD(model.parameters()))
        assert np.may_share_memory(reserved, model.weight.detach().numpy())


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32])
def test_parts_that_are_written_together_are_cut_anywhere(dtype, monkeypatch):
    monkeypatch.setattr(landing, "_PIECE_BYTES", 1000)
    model = torch.nn.Sequential(torch.nn.Linear(37, 91), torch.nn.Linear(91, 53)).to(dtype)
    scheme = StreamingDiLoCo(model, torch.optim.SGD(model.parameters()), inner_steps=3, parts=3)
    synced = torch.cat([scheme._synced.weights(part).normal_() for part in range(3)])
    assert scheme._landing.write_together(range(3)) == {0, 1, 2}
    assert torch.equal(torch.cat([each.view(-1) for each in model.parameters()]), synced.to(dtype))
