# With two bad samples, the last worker got a batch on which another had raised an exception

Subject: Training. Rank 1. Fixed.

**Found by** an independent test of the clients, by a model. An earlier one had it as a lead. 028297a does the same.

**How it showed.** Three workers met two samples on which the loop raises. Each cost one worker, and the third then died on the first, in 6 of 6 runs. Five workers died likewise.

**Cause.** The last worker was spared only in a calm group, and each batch took the other's deaths for preemptions.

**Fix.** An exception on a batch spares the last worker whoever else has died. Asking for two exceptions came first, and saved five workers but not three.
[Silent deaths](two-silent-samples-end-the-last-worker.md) are still open.

**Cost.** [A sound batch on which a worker raises for another reason](one-unrelated-exception-bans-a-batch.md) is now also kept from the last worker of a group that is not calm. It is counted and
logged, and later epochs get it back.

**Test.** `tests/data/test_quarantine.py::test_one_exception_spares_the_last_worker_whoever_else_has_died` and
`test_a_batch_on_which_two_workers_raised_spares_the_last_whoever_else_has_died`
