# A bucket that stalled made three live holders lose decided steps

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The bucket took no data for 40 s, and the trainer was then killed at step 247. The holders had voted
for every step, but their copies reached only 136, and no replacement could join. `status` showed nobody lagging.

**Cause.** A holder applied nothing while the storage took its checkpoint. Its queue of updates is bounded, and its
sidecar went on voting for the updates that no longer fitted.

**Fix.** A standby or holder that has an update to apply [sets the rest of the checkpoint aside](../holders.md), and
goes on. If it falls behind for any reason, `status` shows it as lagging after 10 s. It gives up its vote as its queue
passes the cap, and is given every update up to the record that takes the vote.

**Cost.** During a save, a holder may take up to one more copy of the state, in memory that is to spare or else under
`TMPDIR`. Its queue may reach twice the cap while its resignation is being decided.
With no room for that copy, storage that is too slow for the queue gets no checkpoint from a holder, which logs why.

**Test.** `tests/outer/test_holder_storage.py::test_a_holder_keeps_up_while_its_bucket_takes_no_data`,
`tests/worker/test_reading.py`,
`tests/lab/simulator/test_backlogs.py`
