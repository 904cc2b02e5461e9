"""Lightning's `WeightAveraging` gives what it gives under Lightning alone."""

import pytest
import torch

from tests.torch.integrations.pairs import hear, tell
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Averaged, Judged, callbacks, fit, gated
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import DATA, assert_near, loader_of
from tests.torch.integrations.tools import alone as alone

pytestmark = pytest.mark.filterwarnings("ignore")


class Always(callbacks.WeightAveraging):
    def should_update(self, step_idx=None, epoch_idx=None):
        return True


@pytest.mark.parametrize("kind", [Averaged, Always])
@pytest.mark.parametrize("options", [{}, {"val_check_interval": 6, "max_steps": 15}])
def test_an_average_over_epochs_is_validated_before_its_update(group, kind, options):
    ours, plain = (fit(each, callback=kind, **options) for each in (group(), None))
    assert ours.seen == plain.seen
    assert_near(ours, plain)


@pytest.mark.parametrize(
    ("kind", "hook"),
    [(Averaged, "on_train_epoch_end"), (callbacks.WeightAveraging, "on_train_batch_end")],
)
def test_a_lone_worker_whose_average_has_its_own_hook_can_be_joined(together, kind, hook):
    """The average begins with the second epoch, and the joiner comes in the third."""

    def work(group, index):
        class Meeting(Judged):
            def on_train_batch_start(self, *_):
                if not index and self.global_step == 25:
                    tell("under way")
                    hear("1 entered")

        if index:
            hear("under way")
        own = gated(kind, hook, 1)()
        module = fit(group(), Meeting, loader_of(DATA * 2), callback=lambda: own, max_epochs=4)
        return int(own._average_model.n_averaged), module.state_dict()

    founder, joiner = together(work, size=1)
    assert joiner[0] == founder[0] >= 3
    torch.testing.assert_close(joiner[1], founder[1], atol=0, rtol=0)
