"""`swarmfill.follow`: a streaming run's weights for an evaluator, from a holder of its own."""

from __future__ import annotations

from collections.abc import Generator
from typing import NamedTuple

import torch

from swarmfill.config import Config
from swarmfill.outer.holder import Holder
from swarmfill.state.layout import Capture
from swarmfill.torch.export import model_of

Weights = dict[str, torch.Tensor]

_LOOK_EVERY_S = 0.05


class _Copy(NamedTuple):
    step: int
    weights: Weights
    version: object
    is_complete: bool
    """No trainer had any work left to send."""


def follow(config: Config) -> Generator[tuple[int, Weights], None, None]:
    with Holder(config) as holder:
        state = holder.state

        def copy(capture: Capture) -> _Copy:
            weights = model_of(capture.describe(), capture.buffers(), "The run").weights
            for name, tensor in weights.items():  # Most are views of the holder's arrays.
                weights[name] = tensor.clone()
            return _Copy(state.trainer_step, weights, state.version, not state.is_pending)

        def stands_for_its_step(own: _Copy) -> bool:
            """The last step that was trained may be the run's last, and must then lack nothing."""
            while not (own.is_complete or state.outer.trained_to > own.step):
                # What a trainer had not sent when it left will never come.
                is_pending = state.is_pending and holder.rest.alone_at is None
                if state.version != own.version:
                    return state.outer.trained_to > own.step
                if not is_pending:
                    break
                holder.wait(_LOOK_EVERY_S)
            return True

        while True:
            if stands_for_its_step(latest := holder.read(copy)):
                yield latest.step, latest.weights
            version = latest.version
            del latest
            while state.version == version:
                holder.wait(_LOOK_EVERY_S)
