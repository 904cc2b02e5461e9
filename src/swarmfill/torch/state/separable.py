"""Whether an optimizer may step some parameters while the others are still arriving.

It may unless something says otherwise. A join ends by comparing the whole state with the group's,
so if that was wrong, the state is pulled again as one part, and only time is lost.
"""

from __future__ import annotations

import inspect
from collections.abc import Container
from typing import Any

from torch.optim import Optimizer
from torch.optim import optimizer as stock

from swarmfill.torch.compat import catalog, stepping
from swarmfill.torch.compat.wrappers import hook_names
from swarmfill.torch.state.components import has_usual_form


def obstacle_in(optimizer: Optimizer, probe: bool) -> str:
    """Why it is not separable, if that is known. Completes the sentence "The optimizer ..."."""
    if stepping.is_ours(optimizer):
        return ""
    if not probe:
        return "is not stepped in parts, because of probe=False"
    if catalog.is_inseparable(optimizer):
        return "gives other bits when it steps only some of its parameters"
    if not has_usual_form(optimizer.state_dict()):
        return "has a state dict that does not go by parameter"
    return ""


def count_step(optimizer: Optimizer, absent: Container[int]) -> None:
    """Plain values are common state, so they advance also for the parameters of these ids.

    An integer in a parameter's state is taken to count its steps, unless it copies a setting.
    """
    for group in optimizer.param_groups:
        for param in (each for each in group["params"] if id(each) in absent):
            state = optimizer.state.get(param, {})
            for key, value in state.items():
                is_count = type(value) is int and key not in group
                if is_count or (key == "step" and type(value) in (int, float)):
                    state[key] += 1


def hook_of(optimizer: Optimizer) -> str:
    """What else runs with it, in words. That would see a model whose parts are missing."""
    if stock._global_optimizer_pre_hooks or stock._global_optimizer_post_hooks:
        return "is under a global step hook"
    if any(vars(optimizer)[key] for key in hook_names(optimizer)):
        return "has a hook"
    step = vars(optimizer).get("step")
    if step and not _is_schedulers(step, type(optimizer).step):
        return "has had its step() replaced"
    if _is_compiled(inspect.unwrap(type(optimizer).step, stop=_is_compiled)):
        return "has a compiled step()"
    return ""


def _is_schedulers(wrapper: Any, step: Any) -> bool:
    """The scheduler marks its wrapper, but `functools.wraps` copies the mark to any around it."""
    return hasattr(wrapper, "_wrapped_by_lr_sched") and getattr(wrapper, "__wrapped__", 0) is step


def _is_compiled(function: Any) -> bool:
    """Each set of parts is compiled anew, and after a few PyTorch runs it uncompiled."""
    return hasattr(function, "_torchdynamo_orig_callable") and not hasattr(
        function, "_torchdynamo_disable"
    )
