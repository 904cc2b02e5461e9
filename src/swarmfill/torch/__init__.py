"""PyTorch models, optimizers and schedulers behind Swarmfill. Install `swarmfill[torch]`."""

from swarmfill.torch import optim
from swarmfill.torch.member import Standby, Worker
from swarmfill.torch.schemes.diloco.scheme import DiLoCo
from swarmfill.torch.schemes.replica.compression import Quantized
from swarmfill.torch.schemes.replica.scheme import Replica
from swarmfill.torch.schemes.streaming.scheme import StreamingDiLoCo
from swarmfill.torch.state.torch_state import TorchState

__all__ = [
    "DiLoCo",
    "Quantized",
    "Replica",
    "Standby",
    "StreamingDiLoCo",
    "TorchState",
    "Worker",
    "optim",
]
