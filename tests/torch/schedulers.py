"""Every scheduler of PyTorch, transformers and pytorch_optimizer, by its peak rate and length."""

import pytest
from torch.optim import lr_scheduler as stock

transformers, third = map(pytest.importorskip, ("transformers", "pytorch_optimizer"))


class Subclass(stock.LambdaLR):
    def __init__(self, optimizer, length):
        self.length = length
        super().__init__(optimizer, self.factor)

    def factor(self, step):
        return max(0.0, 1 - step / self.length)


class Labelled(stock.LambdaLR):
    """It saves a number, but its length is in its function."""

    def __init__(self, optimizer, length):
        self.version = 2
        super().__init__(optimizer, lambda step: min(1.0, 4 - 4 * step / length))


class Decay:
    def __init__(self, length):
        self.length = length

    def __call__(self, step):
        return 1 - step / self.length


def warmed(optimizer, rest):
    return stock.SequentialLR(optimizer, [stock.LinearLR(optimizer, total_iters=2), rest], [2])


def of_transformers(kind):
    def make(optimizer, rate, length):
        options = {"min_lr_rate": 0.1} if "min_lr" in kind else {}
        options |= {"num_decay_steps": length // 2} if "stable" in kind else {}
        return transformers.get_scheduler(kind, optimizer, length // 12, length, options)

    return make


SCHEDULERS = {
    "LambdaLR": lambda o, rate, n: stock.LambdaLR(o, lambda step: 1 - step / n),
    "a subclass of LambdaLR": lambda o, rate, n: Subclass(o, n),
    "a subclass with a function": lambda o, rate, n: Labelled(o, n),
    "a callable object": lambda o, rate, n: stock.LambdaLR(o, Decay(n)),
    "a LambdaLR in phases": lambda o, rate, n: warmed(o, stock.LambdaLR(o, lambda s: 1 - s / n)),
    "MultiplicativeLR": lambda o, rate, n: stock.MultiplicativeLR(o, lambda _: 0.1 ** (1 / n)),
    "StepLR": lambda o, rate, n: stock.StepLR(o, n // 3),
    "MultiStepLR": lambda o, rate, n: stock.MultiStepLR(o, [n // 3, n // 2]),
    "ConstantLR": lambda o, rate, n: stock.ConstantLR(o, total_iters=n // 2),
    "LinearLR": lambda o, rate, n: stock.LinearLR(o, 1.0, 0.0, n),
    "ExponentialLR": lambda o, rate, n: stock.ExponentialLR(o, 0.1 ** (1 / n)),
    "SequentialLR": lambda o, rate, n: warmed(o, stock.CosineAnnealingLR(o, n - 2)),
    "CosineAnnealingLR": lambda o, rate, n: stock.CosineAnnealingLR(o, n),
    "ChainedScheduler": lambda o, rate, n: stock.ChainedScheduler(
        [stock.ConstantLR(o, total_iters=n // 2), stock.StepLR(o, n // 3)]
    ),
    "ReduceLROnPlateau": lambda o, rate, n: stock.ReduceLROnPlateau(o, factor=0.5, patience=3),
    "CyclicLR": lambda o, rate, n: stock.CyclicLR(o, rate / 10, rate, n // 2),
    "CosineAnnealingWarmRestarts": lambda o, rate, n: stock.CosineAnnealingWarmRestarts(o, n // 2),
    "OneCycleLR": lambda o, rate, n: stock.OneCycleLR(o, rate, n),
    "PolynomialLR": lambda o, rate, n: stock.PolynomialLR(o, n, 2),
    **{kind.value: of_transformers(kind.value) for kind in transformers.SchedulerType},
    "CosineScheduler": lambda o, rate, n: third.CosineScheduler(o, n, rate),
    "PolyScheduler": lambda o, rate, n: third.PolyScheduler(o, t_max=n, max_lr=rate),
    "LinearScheduler": lambda o, rate, n: third.LinearScheduler(o, n, rate),
    "ProportionScheduler": lambda o, rate, n: third.ProportionScheduler(stock.StepLR(o, n), rate),
    "CosineAnnealingWarmupRestarts": lambda o, rate, n: third.CosineAnnealingWarmupRestarts(
        o, n // 2, max_lr=rate
    ),
    "get_chebyshev_schedule": lambda o, rate, n: third.get_chebyshev_schedule(o, n),
    "REXScheduler": lambda o, rate, n: third.REXScheduler(o, n, rate),
    "get_wsd_schedule": lambda o, rate, n: third.get_wsd_schedule(o, n // 6, n // 3, n // 2),
}
