# Holders that were down restart a handover whose run has gone on and saved elsewhere

Subject: Operators. Rank 2. Open.

**Found by** a model's reading of its own fix.

**How it shows.** The holders stay down after a handover. The operator restores by hand, and that run trains, saves to a place that is not the holders' checkpoint, and stops. The holders return, and elect a new trainer at the handover's step.

**Cause.** Nothing that the holders read or hear shows the later run. A trainer that only calls `join` reads no checkpoint.

**Tried.** [Holders read their own checkpoint](returning-holder-restarts-a-passed-step.md), which covers the recipes, where all share one. A trainer that has the later checkpoint could show it with its offer, which was not built. Until then, move the holders' handover folders away when you restore without them.

**Test.** `tests/known/test_holders.py::test_holders_elect_nobody_after_a_restore_that_saved_elsewhere`
