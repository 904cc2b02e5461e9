# A replacement deleted the best checkpoint

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** It called its own first evaluation the best, and rotated the real one away.

**Cause.** `best_metric` was each worker's own.

**Fix.** It is in the group's tally, and rotation also spares what the newest checkpoint calls the best. Reading it only
from the folder lost, since workers need not share one. `Trainer`'s own last deletion, of all but the best with a limit
of 1, is left out: each worker that ends would run it with its own view. See
[tools-decisions.md](../tools-decisions.md).

**Cost.** With a limit of 1 and a best metric, two checkpoints stay where `Trainer` leaves one.

**Test.** `tests/torch/integrations/test_together.py::test_a_joiner_knows_the_best_checkpoint_and_stops_with_the_others`
