# Under the DiLoCos, one bad sample in two epochs' batches ended every worker

Subject: Training. Rank 1. Fixed.

**Found by** an independent test of the clients, by a model.

**How it showed.** Three workers trained three epochs of 202 samples, and the loop raised on one. The first died on its batch, the second on the next epoch's, and the third, alone by
then, on the first batch again. It happened in 8 of 8 runs, and in 1 of 2 at 028297a.

**Cause.** A suspect barred later epochs' batches only while it waited, and it was lent again although such a batch was already out. The third worker got it while it still had company.

**Fix.** A batch on which a worker has raised bars those batches while it is lent too, and waits while any of its samples is lent in another epoch. The suspects of a silent death
are left as they were: they are a whole lease, and would bar most of a small data set's next epoch for a round.

**Cost.** When such a batch is due near an epoch's end, the indices of the other epoch's lent batches are worked out. [A batch that was lent before](last-worker-keeps-a-lent-fatal-sample.md) is not taken back.

**Test.** `tests/data/test_quarantine.py::test_a_sample_that_raises_is_not_lent_in_two_epochs_batches_at_once`
