"""Small models, and a group without a network: the adapter's own calls, in the core's order."""

import threading
from concurrent.futures import FIRST_EXCEPTION, Future, wait

import numpy as np
import torch
from torch import nn

from swarmfill import _native
from swarmfill.state.restoring import Saved
from swarmfill.torch import Replica
from swarmfill.updates.quantized import row_form
from swarmfill.updates.results import Update


class Net(nn.Module):
    """Tied, frozen, never-used and channels-last weights, and BatchNorm."""

    def __init__(self, seed, width=8, tied=True):
        super().__init__()
        torch.manual_seed(seed)
        self.embed = nn.Embedding(11, width)
        self.frozen = nn.Linear(width, width).requires_grad_(False)
        self.unused = nn.Linear(2, 2)
        self.conv = nn.Conv2d(2, 2, 3, padding=1).to(memory_format=torch.channels_last)
        self.hidden = nn.Linear(width, width)
        self.norm = nn.BatchNorm1d(width)
        self.head = nn.Linear(width, 11, bias=False)
        if tied:
            self.head.weight = self.embed.weight

    def forward(self, tokens):
        x = self.frozen(self.embed(tokens))
        x = x + self.conv(x.view(len(x), 2, 2, -1)).flatten(1)
        return self.head(self.norm(self.hidden(x).tanh()))


def loss_of(model, step, rank):
    tokens = torch.randint(11, (16,), generator=torch.Generator().manual_seed(step * 100 + rank))
    tokens = tokens.to(model.embed.weight.device)
    return nn.functional.cross_entropy(model(tokens).float(), (tokens * 3 + 1) % 11)


def adamw(seed, net=None, **options):
    model = net or Net(seed)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    return model, optimizer, Replica(model, optimizer, **options)


def sum_of_rows(offers, weights, step=0):
    """As the owner of a stripe makes it."""
    terms = [(np.asarray(each), weight) for each, weight in zip(offers, weights, strict=True)]
    total = np.empty_like(terms[0][0])
    _native.add_up(total, terms, row_form(total.shape[1] // 8), step)
    return torch.from_numpy(total)


def update_from(step, contributions, weights=None):
    weights = weights or [1.0] * len(contributions)
    names = tuple(f"w{rank}" for rank in range(len(contributions)))
    ranks = tuple(range(len(names)))
    if contributions[0].dtype == np.uint8:
        total = sum_of_rows(contributions, weights, step - 1).numpy()
    else:
        with np.errstate(all="ignore"):
            pairs = zip(contributions, weights, strict=True)
            total = sum(each * np.float32(weight) for each, weight in pairs)
    return Update(step, names, sum(weights), total.tobytes(), ranks=ranks, size=len(ranks))


def train(members, steps, backward=None):
    """`members` are tuples that start with a model and end with its replica. Gives the updates."""
    updates = []
    for step in steps:
        contributions = []
        for rank, member in enumerate(members):
            loss = backward(member, step, rank) if backward else loss_of(member[0], step, rank)
            if not backward:
                loss.backward()
            contributions.append(member[-1].contribution(loss.item()))
        updates.append(update_from(step + 1, contributions))
        for member in members:
            member[-1].apply(updates[-1])
    return updates


def together(configs, trainings, loop):
    """Runs `loop(index, worker)` on a real group, with a thread for each, and gives the results."""

    def run(index):
        training, config = trainings[index], configs[index]
        worker = training.join(config) if index else training.found(config, size=len(trainings))
        with worker:
            return loop(index, worker)

    futures = [in_background(run, index) for index in range(len(trainings))]
    # The others may wait for ever for one that has failed, and its error would then never be seen.
    _, running = wait(futures, return_when=FIRST_EXCEPTION)
    wait(running, timeout=120)
    return [each.result() for each in futures if each.done()]


def in_background(work, *arguments):
    """Unlike an executor's, its thread does not keep the process alive if it hangs."""
    future = Future()

    def run():
        try:
            future.set_result(work(*arguments))
        except BaseException as error:  # pytest's failures are no `Exception`.
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


def send(source, target):
    capture = source.capture()
    Saved(capture.describe(), capture.buffers(), 0).fill(target.load(capture.describe()))


def replicated(state):
    """All that the group's digest covers."""
    capture = state.capture()
    description = capture.describe()
    return description.tensors, description.values, b"".join(capture.buffers())


def bits(tensors):
    """Read without the adapter, so that it cannot vouch for itself."""
    flat = (tensor.detach().cpu().flatten().clone() for tensor in tensors)
    return [(tensor.dtype, tensor.view(torch.uint8).tolist()) for tensor in flat]


def optimizer_bits(optimizer):
    params = (param for group in optimizer.param_groups for param in group["params"])
    states = (optimizer.state.get(param, {}) for param in params)
    return [{k: bits([v]) if torch.is_tensor(v) else v for k, v in s.items()} for s in states]
