"""A donor's save does not change which of Accelerate's hooks a joiner runs."""

from pathlib import Path

import pytest
import torch

from swarmfill.torch.integrations.accelerate_states import SaveStateHooks
from tests.torch.integrations.pairs import hear, tell
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Loop
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import alone as alone

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize(
    ("versions", "expected"),
    [((), []), (("1", "1"), []), (("1", "2"), ["1"])],
    ids=["no state", "equal text", "other text"],
)
def test_a_joiner_runs_the_loading_hook_only_if_its_state_differs(together, versions, expected):
    def work(group, index):
        def save(_, weights, __):
            if versions:
                weights[0]["version"] = versions[index]

        def load(_, folder):
            loaded.append(torch.load(f"{folder}/pytorch_model.bin").get("version"))

        def turn(loop, batch):
            loop.usual(batch)
            if not index and own.step == 2:
                loop.accelerator.save_state("saved", safe_serialization=False)
                tell("saved")
                hear("1 entered")

        if index:
            hear("saved")
        loop, loaded = Loop(own := group(), [torch.ones(2)] * 40), []
        loop.accelerator.register_save_state_pre_hook(save)
        loop.accelerator.register_load_state_pre_hook(load)
        loop.run(turn)
        return loaded

    assert together(work, size=1)[1] == expected


@pytest.mark.parametrize("writes", [False, True])
def test_the_log_says_when_hooks_that_save_nothing_are_not_loaded(group, caplog, writes):
    (loop := Loop(group())).run(epochs=1)
    loop.accelerator.register_save_state_pre_hook(
        lambda _, __, folder: writes and Path(folder, "count").write_text("3")
    )
    loop.accelerator.register_load_state_pre_hook(lambda *_: None)
    (hooks := SaveStateHooks(loop.accelerator)).load_state_dict(hooks.state_dict())
    assert ("hooks of load_state were not run" in caplog.text) != writes
