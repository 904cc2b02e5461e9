"""Open bugs of the connectors."""

import pytest

pytest.importorskip("torch")

import torch

from swarmfill import ConfigError
from tests.torch.conftest import configs, one_thread  # noqa: F401
from tests.torch.test_integrations import DATA, alone, trainer_of, transformers  # noqa: F401
from tests.torch.test_integrations_alone import fit
from tests.torch.test_integrations_together import hear, hooks, tell, together  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore")


class Counting(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
    steps = 0

    def on_step_end(self, args, state, control, **_):
        self.steps += 1

    def state(self):
        return {"args": {}, "attributes": {"steps": self.steps}}


class Missed(Exception):
    pass


@pytest.mark.xfail(reason="A callback's own state is not the group's.", raises=Missed, strict=True)
def test_a_joiner_has_the_state_of_a_programs_own_callback(together):  # noqa: F811
    def work(group, index):
        trainer, counting = trainer_of(group(), max_steps=8, save_strategy="no"), Counting()
        trainer.add_callback(counting)
        if index:
            hear("under way")
            trainer.add_callback(hooks(on_train_begin=lambda *_: tell("joined")))
        else:
            wait = lambda step, _: step == 5 and (tell("under way"), hear("joined"))  # noqa: E731
            trainer.add_callback(hooks(on_step_begin=wait))
        trainer.train()
        return counting.steps

    if together(work, size=1) != [8, 8]:
        raise Missed


class Prefetching(torch.utils.data.DataLoader):
    def __iter__(self):
        yield from super().__iter__()


@pytest.mark.xfail(reason="Any own __iter__ is refused.", raises=ConfigError, strict=True)
def test_a_loader_that_only_passes_its_batches_on_trains(alone):  # noqa: F811
    fit(alone(), loader=Prefetching(DATA, 2))
