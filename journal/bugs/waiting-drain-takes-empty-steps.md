# A drain that only waits takes dozens of empty steps a second

Subject: Operators. Rank 4. Open.

**Found by** an independent test, by a model.

**How it shows.** While a drain waits for a dropped or slow worker, the others take 15 to 70 steps a second that carry nothing. The late worker must replay them all, or pull the state again, and a slow one may never catch up.

**Cause.** A draining trainer has no batch, so nothing but the network paces `LocalTraining.drain`.

**What was tried.** The trainer slept for 0.25 s for each step of the group, and for 1 s at most, once no work had counted for 2 s. With two waiting trainers on loopback, plain DiLoCo fell from about 60 steps a second to under 4. Streaming fell only to between 15 and 20, since its sync thread goes on without the trainer. The sleeps would also hold up the idle commits that bring about its next sync, and so the work that the drain waits for. The change was not kept.

**Remedy, not built.** The pause belongs in the sync thread or in the leader. All members must take it together, or one that sends late counts as absent.

**Test.** `tests/known/test_drains.py::test_a_drain_that_only_waits_takes_few_steps`
