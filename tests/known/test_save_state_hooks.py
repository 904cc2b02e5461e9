"""An open bug in sharing what the hooks of Accelerate's `save_state` keep."""

import pytest

from swarmfill.torch.integrations.accelerate_states import SaveStateHooks
from tests.torch.integrations.programs import Loop


@pytest.mark.xfail(
    strict=True, raises=ValueError, reason="journal/bugs/save-hooks-refuse-the-joiner.md"
)
def test_a_hook_may_take_the_step_from_its_folders_name():
    accelerator = Loop(None).accelerator
    accelerator.register_save_state_pre_hook(lambda _, __, folder: int(folder.rpartition("-")[2]))
    accelerator.register_load_state_pre_hook(lambda *_: None)
    assert SaveStateHooks(accelerator).state_dict() == {}
