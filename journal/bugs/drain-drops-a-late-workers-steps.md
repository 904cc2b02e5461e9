# Without a sampler, a handover lost the steps of a worker that was paused in its drain

Subject: Training. Rank 1. Fixed.

**Found by** an independent check of the clients' record, by a model, under both DiLoCos. A cut of 2.8 s was enough, and the command reported success.

**Cause.** A streaming drain gave up on an absent member after 5 s, although `--drain` allows 600. Under both schemes, a member that had been dropped was no longer counted at all.

**Fix.** Only a run with a sampler gives up after 5 s. Any other waits for an absent member, and for one that was dropped during the drain to return. The workers log its name.

**Cost.** Nothing tells a killed worker from a paused one. So without a sampler, a death in the drain makes the handover take all of `--drain`.

**What is left.** A worker that was dropped before the handover was asked for, or that stays away for all of `--drain`, [still loses its steps](absent-workers-steps-miss-a-handover.md).

**Tests.** `tests/torch/test_drain.py`, and `tests/outer/test_books.py::test_a_drain_gives_up_on_an_absent_worker_only_if_its_batches_are_dealt_again`
