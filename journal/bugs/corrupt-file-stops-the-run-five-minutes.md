# A corrupt file in a data set that is read in order stops training for five minutes

Subject: Training. Rank 3. Open.

**Found by** an independent test of a new fix, by a model. With a tenth of the samples unreadable
for good, an epoch took 339 s in place of 18. No sound sample was lost.

**Cause.** It is the price of [waiting out an outage behind a cache](cached-outage-skips-data.md).
Both show as many failures where there were none, beside other samples that load.

**Options.** A shorter wait while most samples load gives up sound ones when a cache holds most of
the data. A sample that this worker never read may still be in a cache of whole files, or in the
host's. A wait is better than a loss, so neither was built. Putting the batches back unblamed and going on only moves the
wait to the epoch's end, and in a real outage it would list the whole epoch in the replicated state. Probing at the start, to learn the
usual share, would give every worker 64 random samples, any of which may kill it.

**What is left to try.** A file that is ruined and one whose server is away for four minutes give the same failures for four minutes.
Whatever gives up the first sooner loses the second's samples. Only the verdict must wait, though: a capped list of deferred batches would let
training go on past a short stretch. It was not built.

**Test.**
`tests/known/test_views.py::test_a_corrupt_file_in_a_data_set_that_is_read_in_order_is_not_waited_for`
