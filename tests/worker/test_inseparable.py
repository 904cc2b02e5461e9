"""A wrong declaration of parts costs only time, even if `apply` raises on what has not come."""

from tests.worker.rolling import BUDGET_BYTES, Trainer
from tests.worker.rolling import group as group


class Fussy(Trainer):
    def apply(self, update):
        if update.partial:
            raise ZeroDivisionError
        super().apply(update)


def test_an_apply_that_raises_on_some_parts_has_the_state_pulled_whole(group):
    group.budget_bytes = 30 << 20
    group.start()
    trainer, group.budget_bytes = Fussy(seed=9), BUDGET_BYTES
    worker = group.enter("x", trainer, on_progress=group.slowly)
    assert worker.report.parts == 1 and "ZeroDivisionError" in worker.report.fallback
    group.assert_trains_alike(worker, trainer)
