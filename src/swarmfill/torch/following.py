"""`swarmfill.follow`: a streaming run's weights for an evaluator, from a holder of its own."""

from __future__ import annotations

from collections.abc import Generator

import torch

from swarmfill.config import Config
from swarmfill.outer.holder import Holder
from swarmfill.state.layout import Capture
from swarmfill.torch.export import model_of

Weights = dict[str, torch.Tensor]

_LOOK_EVERY_S = 0.05


def follow(config: Config) -> Generator[tuple[int, Weights], None, None]:
    with Holder(config) as holder:

        def copy(capture: Capture) -> tuple[int, Weights]:
            weights = model_of(capture.describe(), capture.buffers(), "The run").weights
            for name, tensor in weights.items():  # Most are views of the holder's arrays.
                weights[name] = tensor.clone()
            return holder.state.trainer_step, weights

        while True:
            step, weights = holder.read(copy)
            yield step, weights
            del weights
            while holder.state.trainer_step == step:
                holder.wait(_LOOK_EVERY_S)
