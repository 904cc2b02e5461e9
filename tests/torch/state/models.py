"""A model whose tensors have an unusual layout in memory."""

import torch


class Rotated(torch.optim.Optimizer):
    """Keeps a column-major basis, as SOAP does, and sums it in the order of its memory."""

    def __init__(self, params):
        super().__init__(params, {"lr": 0.01})

    @torch.no_grad()
    def step(self):
        for param in self.param_groups[0]["params"]:
            if param.grad is not None and param.ndim == 2:
                state, grad = self.state[param], param.grad
                square = grad @ grad.T + torch.eye(len(grad), device=grad.device)
                (basis,) = state.get("bases", [square])
                param.sub_(basis.sum(0)[:, None] * (basis.T @ grad).tanh(), alpha=0.01)
                state["bases"] = [torch.linalg.qr(square @ basis).Q]
