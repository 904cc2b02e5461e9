"""Run as a script under other CPU settings: prints digests, and what a join would be told."""

import hashlib
import json
import pickle
import sys

import numpy as np
import torch

from swarmfill.errors import NotReproducible
from swarmfill.torch import Quantized, Replica, optim
from tests.torch.support import replicated, update_from


class OwnSGD(torch.optim.SGD):
    pass


class OwnAdamW(optim.AdamW):
    pass


KINDS = {
    "AdamW": lambda params: optim.AdamW(params, lr=0.01),
    "SGD": lambda params: optim.SGD(params, 0.01, 0.9, weight_decay=0.1, nesterov=True),
    "Muon": lambda params: optim.Muon(params, lr=0.01),
    "torch AdamW": lambda params: torch.optim.AdamW(params, lr=0.01),
    "torch SGD's subclass": lambda params: OwnSGD(params, lr=0.01, momentum=0.9),
    "AdamW's subclass": lambda params: OwnAdamW(params, lr=0.01),
    "torch SGD": lambda params: torch.optim.SGD(params, lr=0.01, momentum=0.9),
}


def make(kind, device="cpu", **options):
    random = np.random.default_rng(0)
    shapes = {(33, 2053): torch.float32, (257, 3): torch.float32, (19, 77): torch.bfloat16}
    model = torch.nn.ParameterList(
        torch.from_numpy(random.random(shape, np.float32)).to(dtype).to(device)
        for shape, dtype in shapes.items()
    )
    return model, Replica(model, KINDS[kind](model.parameters()), clip_norm=1.0, **options)


def digest(model, replica):
    """After ten steps on gradients that span many magnitudes, subnormal squares among them."""
    random = np.random.default_rng(1)
    for step in range(10):
        sent = []
        for _ in range(2):
            for param in model:
                values = random.random(param.shape, np.float32) - np.float32(0.5)
                scaled = np.ldexp(values, -(random.integers(1, 9, param.shape, np.int32) ** 2))
                param.grad = torch.from_numpy(scaled).to(param)
            sent.append(replica.contribution().copy())
        replica.apply(update_from(step + 1, sent))
    return hashlib.sha256(replicated(replica.state)[2]).hexdigest()


def survey(groups, device="cpu"):
    """For each kind: its digest, and why it could not join that group, if it could not."""
    found = {"quantized": (digest(*make("AdamW", device, compression=Quantized())), None)}
    for kind in KINDS:
        model, replica = make(kind, device)
        refusal = None
        try:
            replica.state.load(groups[kind])
        except NotReproducible as error:
            refusal = str(error)
        found[kind] = digest(model, replica), refusal
    return found


def describe_groups():
    return {kind: make(kind)[1].state.capture().describe() for kind in KINDS}


if __name__ == "__main__":
    torch.set_num_threads(int(sys.argv[1]))
    print(json.dumps(survey(pickle.load(sys.stdin.buffer))))
