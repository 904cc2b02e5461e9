"""What is known about optimizers by their class, so that none has to be tried out.

Each name is a package's, or a package's and a class's. Subclasses inherit the entries, and
tests/torch/state/test_catalog.py compares them with what the installed optimizers really do.
"""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import Any

from torch.optim import Optimizer

from swarmfill.errors import UnsupportedValue
from swarmfill.torch.compat import stepping
from swarmfill.torch.compat.wrappers import layers


def _of(package: str, classes: str) -> set[str]:
    return {f"{package}.{name}" for name in classes.split()}


_INSEPARABLE = {
    "dadaptation",
    "prodigyopt",
    *_of("pytorch_optimizer", "A2Grad ASGD AdaGC Adai AdamS AvaGrad KLSOAP KLShampoo Kron LaProp"),
    *_of("pytorch_optimizer", "DAdaptAdaGrad DAdaptAdam DAdaptAdan DAdaptLion DAdaptSGD Prodigy"),
    *_of("pytorch_optimizer", "Magma Ranger21 SPAM SaRA SimplifiedAdEMAMix TRAC"),
}
_NEED_A_CLOSURE = {
    "torch.LBFGS",
    *_of("pytorch_optimizer", "AliG BSAM FriendlySAM GSAM LookSAM SAM SSAM WSAM"),
    *(f"schedulefree.{name}ScheduleFreeClosure" for name in ("AdamW", "RAdam", "SGD")),
}
_NEED_SECOND_DERIVATIVES = _of("pytorch_optimizer", "AdaHessian SophiaH")
_KEEP_OBJECTS = {
    "pytorch_optimizer.AdaShift": "grad_queue",
    "pytorch_optimizer.Conda": "projector",
    "pytorch_optimizer.ScalableShampoo": "pre_conditioner",
}
_START_FROM_ZEROS = {
    *_of("swarmfill", "AdamW Muon SGD"),
    *_of("torch", "Adadelta Adam AdamW Adamax Muon RAdam RMSprop SGD SparseAdam"),
}
_SETTINGS_WITH_STATE = {"torch.Adam": {"amsgrad"}, "torch.RMSprop": {"centered", "momentum"}}


def is_inseparable(optimizer: Optimizer) -> bool:
    """Whether a parameter's step is known to depend on the others', or on its own plain values."""
    return not _INSEPARABLE.isdisjoint(_names(optimizer))


def starts_from_zeros(optimizer: Optimizer, group: Mapping[str, Any]) -> bool:
    """Whether a state of zeros gives the first step that no state at all would.

    A subclass does not inherit this entry, since a wrong answer would change the training.
    """
    exact = stepping.is_ours(optimizer) and next(_names(optimizer)) in _START_FROM_ZEROS
    return exact and not group.get("dampening")  # SGD does not dampen its first gradient.


def settings_with_state(optimizer: Optimizer) -> set[str]:
    """Those that need a further tensor, which only a parameter's first step makes."""
    return {key for name in _names(optimizer) for key in _SETTINGS_WITH_STATE.get(name, ())}


def require_replicable(name: str, optimizer: Optimizer) -> None:
    """An unknown optimizer with one of these faults shows it in the run's first steps."""
    for known in _names(optimizer):
        kind = known.partition(".")[2]
        if known in _KEEP_OBJECTS:
            raise keeps_an_object(name, kind, _KEEP_OBJECTS[known], "that is not a plain value")
        if known in _NEED_A_CLOSURE:
            reason = "needs a closure, to compute more gradients within a step"
        elif known in _NEED_SECOND_DERIVATIVES:
            reason = "cannot step on plain gradients"
        else:
            continue
        raise UnsupportedValue(
            name, f"{kind} {reason}, and a step of the group has only one mean gradient"
        )


def keeps_an_object(name: str, kind: str, key: str, reason: str) -> UnsupportedValue:
    return UnsupportedValue(
        name,
        f"{kind} keeps {key!r} in its state, and {reason}. DiLoCo can use it as its inner "
        "optimizer, since it sends no such state",
    )


def _names(optimizer: Optimizer) -> Iterator[str]:
    for layer in layers(optimizer):
        for kind in type(layer).__mro__:
            package = kind.__module__.partition(".")[0]
            yield from (f"{package}.{kind.__name__}", package)
