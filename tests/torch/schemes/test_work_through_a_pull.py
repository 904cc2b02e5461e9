"""Without a sampler, a sound worker that must pull the state again keeps what it has not sent."""

import pytest
import torch

from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.group import events
from swarmfill.torch import StreamingDiLoCo
from swarmfill.torch.schemes.streaming import pace
from tests.torch.schemes import unsent
from tests.torch.schemes.streaming import wait_for

STEPS, PARTS = 12, 4


def build(precision, values=256, dtype=torch.float32):
    model = torch.nn.ParameterList([torch.zeros(PARTS, values, dtype=dtype)])
    options = {"inner_steps": 8, "parts": PARTS, "overlap": 1, "precision": precision}
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    return model, StreamingDiLoCo(model, optimizer, outer_momentum=0, **options)


def lose_the_news(worker, source, of_its_offer):
    """From one step on, as a link does that is too slow. Gives that step, once it has come."""
    engine, lost = worker.core._engine, []
    receive = engine.sidecar.receive

    def lossy(timeout_s):
        news = receive(timeout_s)
        for at, each in enumerate(() if lost else news):
            if isinstance(each, events.Stepped) and worker.step >= STEPS // 2 and each.used:
                lost.append(each.step)
                behind = events.Behind("its updates are gone", engine.life.run, (source,))
                return [*news[: at + (not of_its_offer)], behind]
        return news

    engine.sidecar.receive = lossy
    return lost


@pytest.mark.parametrize("precision", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("of_its_offer", [False, True], ids=["heard", "unheard"])
def test_each_of_its_steps_reaches_each_weight_once(configs, of_its_offer, precision):
    """The founder takes no step, so the group's weights are the sum of the other's."""
    (_, founder), (model, replica) = build(precision), build(precision)
    with founder.found(configs[0]) as donor, replica.join(configs[1]) as worker:

        def step(size):
            (-size * model[0].sum()).backward()
            return worker.commit()

        while worker.name not in step(0.0).contributors:
            pass
        lost = lose_the_news(worker, donor.address, of_its_offer)
        commits = [step(1.0) for _ in range(STEPS)]
        steps = STEPS
        while not any(each.reloaded for each in commits):
            commits.append(step(1.0))
            steps += 1
        counted = 0
        while counted < 3 * PARTS:
            counted += worker.name in step(0.0).contributors
        assert all(each.used for each in commits)
        assert lost and worker.statistics().reloads == 1
        (synced,) = replica.synced().values()
    assert torch.allclose(synced, torch.full_like(synced, steps), atol=0.3)


@pytest.mark.parametrize("row", [0, 1], ids=["weights", "momentum"])
def test_a_repair_costs_only_the_damaged_parts_work(configs, row):
    (_, founder), (model, replica) = (build(torch.float32, 1 << 16) for _ in "ab")
    with founder.found(configs[0]), replica.join(configs[1]) as worker:

        def step(size):
            (-size * model[0].sum()).backward()
            return worker.commit()

        while worker.name not in step(0.0).contributors:
            pass
        commits = [step(1.0) for _ in range(STEPS)]
        with replica._synced.lock:
            part = (replica._synced.syncs + 2) % PARTS
            replica._synced.arrays[part][row, 7] += 1e30
        while not any(each.reloaded for each in commits):
            commits.append(step(1.0))
        counted = 0
        while counted < 3 * PARTS:
            counted += worker.name in step(0.0).contributors
        (synced,) = replica.synced().values()
    others = synced[[each for each in range(PARTS) if each != part]]
    assert torch.allclose(others, torch.full_like(others, len(commits)), atol=0.3)
    assert 0 < synced[part].min() <= synced[part].max() < len(commits) + 0.3


@pytest.mark.parametrize(
    "precision, dtype",
    [(torch.float32,) * 2, (torch.bfloat16, torch.float32), (torch.float32, torch.bfloat16)],
    ids=["float32", "narrow state", "narrow model"],
)
@pytest.mark.parametrize("row", [0, 1], ids=["weights", "momentum"])
@pytest.mark.parametrize("found_by", ["_offer", "_step"])
def test_a_repair_costs_only_the_damaged_blocks_work(
    configs, monkeypatch, found_by, row, precision, dtype
):
    """Rows are no whole number of blocks, so a block of the momentum lies elsewhere in its row."""
    monkeypatch.setattr(pace, "FIRST_STEP_S", 0)  # The founder never takes one.
    length, place = (1 << 17) + 4096, 70_000
    (_, founder), (model, replica) = (build(precision, length, dtype) for _ in "ab")
    synced, flipped = replica._synced, []
    unharmed = getattr(synced, found_by)

    def damaging(*arguments):
        part = synced.part(arguments[0]) if found_by == "_offer" else arguments[0]
        if len(commits) >= STEPS and not (flipped or synced.copied):
            flipped.append(part)
            synced.tensors[synced.names[part]][row, place] = torch.nan
        return unharmed(*arguments)

    commits = []
    setattr(synced, found_by, damaging)
    with founder.found(configs[0]), replica.join(configs[1]) as worker:

        def step(size):
            (-size * model[0].sum()).backward()
            return worker.commit()

        while worker.name not in step(0.0).contributors:
            pass
        while not any(each.reloaded for each in commits):
            commits.append(step(1.0))
        counted = 0
        while counted < 3 * PARTS:
            counted += worker.name in step(0.0).contributors
        (weights,) = replica.synced().values()
    size = BLOCK_BYTES // precision.itemsize
    start = (row * length + place) // size * size - row * length
    lost = weights[flipped[0], start : start + size].float()
    assert 0 < lost.min() <= lost.max() < len(commits) + 0.3
    weights[flipped[0], start : start + size] = len(commits)
    assert (weights.float() - len(commits)).abs().max() < 0.3


def test_steps_of_a_model_that_was_given_the_damage_do_not_count(configs):
    (_, founder), (model, replica) = (build(torch.float32, (1 << 16) + 64) for _ in "ab")
    with founder.found(configs[0]), replica.join(configs[1]) as worker:

        def step(size):
            (-size * model[0].sum()).backward()
            return worker.commit()

        while worker.name not in step(0.0).contributors:
            pass
        with replica._synced.lock:
            part = (replica._synced.syncs + 3) % PARTS
            replica._synced.arrays[part][0, -1] += 1e30
            replica._reset(part)
        while not step(1.0).reloaded:
            pass
        for _ in range(3 * 8):
            step(0.0)
        (synced,) = replica.synced().values()
    assert synced.abs().max() < 0.1


def test_a_repair_keeps_the_damaged_parts_steps(configs):
    (_, founder), (model, replica) = (unsent.build("streaming", 4, 1 << 15) for _ in "ab")
    with founder.found(configs[0]), replica.join(configs[1]) as worker:
        while worker.name not in unsent.step(model, 1, worker, 0.0).contributors:
            pass
        commits = [unsent.step(model, 1, worker) for _ in range(unsent.ROUND)]
        with replica._synced.lock:
            replica._synced.arrays[(replica._synced.syncs + 1) % 4][0, 7] += 1
        while not any(each.reloaded for each in commits):
            commits.append(unsent.step(model, 1, worker))
        for _ in range(3 * unsent.ROUND):
            unsent.step(model, 1, worker, 0.0)
        assert replica.synced()["weight"][:, 1].min() > len(commits) - 1


@pytest.mark.parametrize("flips_first", [True, False], ids=["before", "after"])
def test_a_flip_beside_the_merge_of_missed_syncs_costs_no_other_work(configs, flips_first):
    (other, founder), (model, replica) = (unsent.build("streaming", 4, 1 << 15) for _ in "ab")
    synced, flipped = replica._synced, []
    take_missed = synced.take_missed

    def damaging(part, live):
        """A part that is read between a sync and its seal is checked only later, an open bug."""
        while True:
            wait_for(lambda: not synced.seals._written)
            with synced.lock:
                if synced.seals._written:
                    continue
                moved = None if flips_first else take_missed(part, live)
                if not (flipped or part in synced.copied):
                    flipped.append(part)
                    synced.arrays[part][0, 7] += 1e30
                return take_missed(part, live) if flips_first else moved

    with founder.found(configs[0]) as first, replica.join(configs[1]) as worker:
        while worker.name not in unsent.step(model, 1, worker, 0.0).contributors:
            pass
        commits = [unsent.step(model, 1, worker) for _ in range(3)]
        while len(synced.missed) < 4:
            (0 * other.weight.sum()).backward()
            first.commit(weight=1e-6)
        synced.take_missed = damaging
        while not any(each.reloaded for each in commits):
            commits.append(unsent.step(model, 1, worker))
        for _ in range(3 * unsent.ROUND):
            unsent.step(model, 1, worker, 0.0)
        weights = replica.synced()["weight"]
    assert weights[:, 0].abs().max() < 0.1
    assert (weights[:, 1] - len(commits)).abs().max() < 0.5, weights[:, 1, 0].tolist()
