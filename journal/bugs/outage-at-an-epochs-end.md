# A very small outage at the end of an epoch passes for bad samples

Subject: Training. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** the tests of [a related fix](first-failures-of-an-outage.md), by a model.

**How it shows.** A few samples, too few for the probes to meet, cannot be read from their first try until their epoch's end. They are skipped for that epoch, logged, and counted in `skipped`.

**Why it must stay.** Samples that are bad for good give the same reads until then. Whatever waits for the first also stops every data set with one bad sample, at each epoch's end, and an outage may outlast any wait.
