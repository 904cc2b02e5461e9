"""A rolling join with no network: the load and the partial updates are driven by hand."""

import dataclasses
import math
import random

import numpy as np

from swarmfill.state.parts import PartLoad
from swarmfill.torch import DiLoCo
from tests.torch.support import loss_of, update_from


def advance(model, training, step):
    """Every fifth update overflows, in one parameter alone. Every seventh leaves one out."""
    loss_of(model, step, 0).backward()
    if step % 7 == 3:
        model.hidden.bias.grad = None
    if isinstance(training, DiLoCo):
        training._vector.fill([param.grad for param in training._params.values()], 1.0)
        model.zero_grad()
        sent = training._vector.whole().copy()
    else:
        sent = training.contribution(1.0).copy()
    if step % 5 == 4 and sent.dtype == np.float32:
        sent[-100] = math.inf
    elif step % 5 == 4:
        sent[-2, :2] = 0x7F  # The largest scale that is finite.
    update = dataclasses.replace(update_from(step + 1, [sent], [0.3]), ranks=(0,), size=1)
    training.apply(update)
    return update


def roll(donor, joiner, seed, first_step=3):
    """Parts land in any order, from this step or the next, and some are fetched again."""
    chance, state, parts = random.Random(seed), joiner.state, joiner.state.parts
    description = donor[1].state.capture().describe()
    members = {name: [] for name in (None, *parts.names)}
    for at, spec in enumerate(description.tensors):
        members[parts.of(spec.name)].append(at)

    def fetch(name, load):
        theirs = donor[1].state.capture().buffers()
        for at in members[name]:
            load.buffers()[at][:] = theirs[at]

    def outside(held):
        ours = state.capture().buffers()
        return [bytes(ours[at]) for name in parts.names if name not in held for at in members[name]]

    load = state.load(description)
    assert isinstance(load, PartLoad)
    for buffer in load.buffers():
        buffer[:] = b"\x7f" * len(buffer)
    fetch(None, load)
    load.begin(description)
    load.settle(members[None])
    loads, held, step = dict.fromkeys(parts.names, load), set(), first_step
    while loads:
        update = advance(*donor, step)
        landing = chance.sample(sorted(loads), min(len(loads), chance.randrange(3)))
        for name in landing:
            fetch(name, loads[name])
            loads.pop(name).settle(members[name])
        before = outside(held)
        scope = tuple(name for name in parts.names if name in held)
        joiner.apply(dataclasses.replace(update, scope=scope, partial=True))
        assert outside(held) == before
        held, step = held | set(landing), step + 1
        if held and chance.random() < 0.2:
            held.remove(name := chance.choice(sorted(held)))
            loads[name] = state.load(state.capture().describe())
    assert step >= first_step + 5
    return step
