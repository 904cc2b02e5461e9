"""One worker of a program, trained and restored without a network."""

from pathlib import Path

import torch

from swarmfill.state import restoring
from swarmfill.torch import Replica
from tests.torch.programs import SAMPLES, Rotary
from tests.torch.support import bits, optimizer_bits, train

DATA = Path(__file__).parents[1] / "stored/torch"


class Run:
    def __init__(self, program, seed=1, model=None, **options):
        self.model = model or Rotary(seed)
        self.optimizer, self.training = program(self.model, **options)
        self.state, self.step = self.training.state, 0

    def train(self, steps):
        def backward(_, step, rank):
            loss, scaler = (
                self.model(SAMPLES[step % 5 :: 5]),
                getattr(self.training, "_scaler", None),
            )
            (scaler.scale(loss) if scaler else loss).backward()
            return loss

        train([(self.model, self.training)], range(self.step, self.step + steps), backward)
        self.step += steps
        return self

    def restore(self, other, prefer=None):
        capture = other.state.capture()
        saved = restoring.Saved(
            capture.describe(), capture.buffers(), other.step, restoring.Preferences(prefer)
        )
        restoring.restore(self.state, saved)
        self.step = other.step
        return self

    def __getitem__(self, key):
        return self.optimizer.param_groups[0][key]

    def learned(self):
        return bits(self.model.state_dict().values()), optimizer_bits(self.optimizer)


def with_scheduler(make, kind=torch.optim.AdamW):
    def program(model, lr=0.01, **options):
        optimizer = kind(model.parameters(), lr)
        return optimizer, Replica(model, optimizer, make(optimizer, **options))

    return program


plain = with_scheduler(lambda _: None)
