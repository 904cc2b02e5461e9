"""A group whose callbacks have a state waits long only for the program's own hooks."""

import pytest
import torch

from tests.torch.integrations.pairs import hear, tell
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Counting, Large, Loop, Steps, fit
from tests.torch.integrations.tools import DATA, Module, lightning, loader_of, trainer_of

pytestmark = pytest.mark.filterwarnings("ignore")


def in_loading(group, hang):
    collate = {"collate_fn": lambda rows: (hang(), torch.stack(rows))[1]}
    loop, steps = Loop(group, [torch.ones(2)] * 400, collate), Large()
    loop.accelerator.register_for_checkpointing(steps)
    for _ in loop.accelerator.epochs(steps=30):
        for batch in loop.loader:
            loop.usual(batch)
            steps.count += 1
    return steps.count


def in_trainers_forward_pass(group, hang):
    trainer = trainer_of(group, dataset=DATA * 12, max_steps=30, save_strategy="no")
    trainer.add_callback(counting := Counting())
    trainer.model.register_forward_pre_hook(lambda *_: hang())
    trainer.train()
    return counting.ended


def in_lightnings_backward_pass(group, hang):
    class Batches(Steps, lightning.Callback):
        def on_train_batch_end(self, *_):
            self.count += 1

    class Hanging(Module):
        def backward(self, loss):
            hang()
            loss.backward()

    options = {"max_epochs": -1, "max_steps": 30, "accumulate_grad_batches": 1}
    steps, loader = Batches(), loader_of(DATA * 12)
    fit(group, Hanging, loader, callback=lambda: steps, limit_val_batches=0, **options)
    return steps.count


@pytest.mark.parametrize("run", [in_loading, in_trainers_forward_pass, in_lightnings_backward_pass])
def test_the_group_goes_on_without_a_trainer_that_hangs_in_a_step(together, run):
    def work(group, index):
        def hang():
            if index and own.step >= 3:
                hear("went on")
                tell("back")
            elif own.step >= 8:
                tell("went on")
                hear("back")

        return run(own := group(), hang)

    assert together(work) == [30, 30]
