# One machine that crashed on any batch had sound samples banned

Subject: Training. Rank 2. Fixed.

**Found by.** An independent check of clients' records, by a model. It came with later fixes: 028297a passes.

**How it showed.** Under plain `DiLoCo`, a machine raised `OutOfMemoryError` on every batch and was restarted. After four crashes a batch was banned, though no sound worker had been given it.

**Cause.** Within a round only newcomers are lent batches, and returned ones go first. So it got the same batch each time, and each crash counted as another worker.

**Fix.** A batch that has lost a worker is lent only to members that have had a batch used, while any is present. In the first round after a restore none is, which a second test showed, so it then goes to those that have not died unproven. An exception from a worker that died before without that does not make
the last worker be spared the batch.

Counting each name once lost: a pair that is restarted would never reach three names, and would die on a fatal sample for ever. Keeping a batch only from the names that it has
lost would not help against three broken machines.

**Cost.** The sampler's state lists the proven members, and up to 16 unfit names.

**Test.** `tests/data/test_quarantine.py::test_machines_that_crash_on_any_batch_cost_no_sample`
