"""What the copies of the weights in well-known libraries' optimizers are for."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Literal

from torch.optim import Optimizer

from swarmfill.errors import UnsupportedValue

Meaning = Literal["follow", "reference", "ignore"]
"""What a sync does to an optimizer's own copy of the weights.

- "follow": it moves with the model, as master weights and Lookahead's slow ones must.
- "reference": it stays, and must be the same on every worker, as L2-SP's pretrained weights.
- "ignore": it stays, and is each worker's own, as an average or a statistic.
"""


def _following(*keys: str) -> dict[str, Meaning]:
    return dict.fromkeys(keys, "follow")


# Each name is a package's, or a package's and a class's. Subclasses inherit the entries.
_KNOWN: Mapping[str, Mapping[str, Meaning]] = {
    "dadaptation": _following("x0", "z"),
    "madgrad": _following("x0"),
    "prodigyopt": {"p0": "ignore"},
    "pytorch_optimizer": {
        **_following("backup_params", "lookahead_params", "slow_buffer", "slow_params"),
        **_following("mov_avg_param", "param_buffer", "prev_param", "shadow"),
        **_following("trac", "x0", "x_k", "z"),
        "p0": "ignore",
    },
    "pytorch_optimizer.AccSGD": _following("momentum_buffer"),
    "pytorch_optimizer.AdaSmooth": {"s": "ignore"},
    "pytorch_optimizer.Kron": {"Q": "ignore"},
    "pytorch_optimizer.SPlus": {"ema": "ignore"},
    "schedulefree": _following("x", "y", "z"),
    "timm": _following("lookahead_slow_buff", "x0"),
    "torch.ASGD": {"ax": "ignore"},
    "transformer_engine": _following("master_param"),
}
_UNDO_SYNCS = frozenset({"pytorch_optimizer.FTRL"})
_PASS_OVER = frozenset(
    {*(name.partition(".")[0] for name in _KNOWN), "swarmfill", "torchao", "transformers"}
    | {"apex", "bitsandbytes", "deepspeed"}
)
"""Their optimizers leave a parameter alone that has no gradient."""


def known_meanings(optimizer: object) -> dict[str, Meaning]:
    """By key of its state. Raises for an optimizer that is known to undo a sync in any case."""
    meanings: dict[str, Meaning] = {}
    for kind in reversed(type(optimizer).__mro__):
        package = kind.__module__.partition(".")[0]
        if (name := f"{package}.{kind.__name__}") in _UNDO_SYNCS:
            raise undoes_syncs(optimizer)
        meanings |= {**_KNOWN.get(package, {}), **_KNOWN.get(name, {})}
    return meanings


def passes_over(optimizer: Optimizer) -> bool:
    """Whether it is known to take a step in which some parameters have no gradient."""
    return str(type(optimizer).step.__module__).partition(".")[0] in _PASS_OVER


def undoes_syncs(optimizer: object) -> UnsupportedValue:
    return UnsupportedValue(
        type(optimizer).__name__,
        "it works the weights out from sums of its own, and so undoes each sync. Use another "
        "inner optimizer",
    )
