"""See journal/bugs/new-rate-decays-an-added-group-from-the-start.md."""

import pytest

torch = pytest.importorskip("torch")

from swarmfill.torch import Replica  # noqa: E402
from tests.torch.runs import Run  # noqa: E402


def growing(model, lr=0.01):
    optimizer = torch.optim.AdamW(model.linear.parameters(), lr)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)

    def add(step):
        if step == 2:
            optimizer.add_param_group({"params": model.norm.parameters(), "initial_lr": lr})
            scheduler.base_lrs.append(lr)

    return optimizer, Replica(model, optimizer, scheduler, after_step=add)


@pytest.mark.xfail(reason="Nothing says when it was added.", raises=AssertionError, strict=True)
def test_an_added_groups_new_rate_decays_only_since_it_was_added():
    restored = Run(growing, lr=0.5).restore(Run(growing).train(5), {"optimizer": "program"})
    runs = restored.train(2), Run(growing, lr=0.5).train(7)
    got, wanted = (each.optimizer.param_groups[1]["lr"] for each in runs)
    assert got == pytest.approx(wanted)
