# `skip_samples` dealt the spike's data again beside a slow lab, or after joins

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Beside a lab that was too small for its weight, 178 of about 1,400 samples behind a spike came again. With that lab preempted, 82 did. Under a plain sampler, 3 of 229 came again after workers had joined.

**Cause.** The skip was divided among the streams by their weights, and the saved run had drawn more from the common one. The reserves' reach made the same guess, and left out a source with blocks whose weight began inside the skip.
The skip also allowed only for the leases that were out at the checkpoint. A joiner trains on the front of a new lease, which lies past all others.

| option | what is wrong with it |
| --- | --- |
| A count for each source | It is a new argument, and `samples_used` is one number. |
| Bound a lab's stream by its weight | A fast lab exceeds its weight while the others pause. Forbidding that needs an unbounded debt, and says nothing of runs that were saved before. |
| Keep the leases within a room that grows slowly, like the reserves | A crowd of joiners would wait for batches. |
| **The whole count in each stream, and a margin for the leases** | It skips too much, which is counted. It was chosen. |

Only the last was built.

**Fix.** Each stream moves on by the whole count, and meets the changes of weights as if it alone gave samples. No source can have come further. The state records the most that the leases have had room for, and the skip adds that for joiners, or a quarter of the count if that is more. Allowing for twice the workers and eight more made a lone worker's skip of 400 into one of 1,324.
Batches that are owed go too, since the saved run may have had company for them.
A skip that passed a step of the batch size's ramp also lifted the bans on fatal samples, as if the program had changed the size. It no longer does.

**Cost.** A skip of n takes n from each set of labs, and a round or a quarter more from each.

**What is left.** [A crowd of joiners](crowd-of-joiners-reaches-past-a-skip.md) can reach past a count of used samples, so the count is now of dealt ones.

**Tests.** `tests/data/test_skips.py`
