# A crowd that joined during a spike reaches past `skip_samples`

Subject: Training. Rank 1. Fixed.

**Found by** the tests of [a related fix](skip-misses-the-spike.md), by a model.

**How it shows.** The group more than doubles between the checkpoint and the spike's end, and the joiners' leases hold more than a quarter of the skip. A few of the first batches of the last joiners are then dealt again after the restore.

**Cause.** A joiner trains on the front of a lease that lies past all others, and the checkpoint does not say who will join. The skip allows for a group that doubles.

| option | what is wrong with it |
| --- | --- |
| A margin for any crowd | Each of 4,096 members may have trained on the front of its own lease. That is 6,000 rounds of one worker's batches in every skip. |
| Let the leases grow only as samples are used | A crowd would wait for batches. At the reserves' rate, growing from 1 worker to 160 would take some 26 rounds. |
| **Count dealt samples** | It needs a figure that only mixtures had. It was chosen. |

Only the last was built.

**Fix.** `sampler.dealt`, `status` and the metrics give the count of dealt samples, and the manual takes the skip from those. All that the spike was trained on had been dealt by its end, whoever joined.

**Cost.** A few microseconds in each `commit`.

**Limit.** A count from `samples_used` keeps its margin for a group that doubles. It cannot be made exact: two runs with the same checkpoint and the same count differ in who joined, and so in where their samples lie.

**Test.** `tests/data/test_skips.py::test_nor_does_any_crowd_if_the_count_is_of_dealt_samples`
