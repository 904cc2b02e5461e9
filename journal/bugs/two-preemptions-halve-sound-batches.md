# Two preemptions cut sound batches in half, and a loop that needed full ones lost every worker

Subject: Training. Rank 1. Fixed.

**Found by.** An independent test of the PyTorch adapter, by a model.

**How it showed.** Two of six streaming workers were killed 3.5 s apart. All four others then got a batch of 4 in place of 8 at one step, and raised on a `view`.
028297a does the same.

**Cause.** A batch that had lost two workers was halved, in case it was too large for the memory. A lease holds 24 to 36 batches, which are then spread over all
workers, so a second death nearly always hits some. The halves were spread in the same way.

**Fix.** A batch that is only one of many in a dead worker's lease is halved in place of its verdict, and no sooner. Halves that have lost workers are out one at a
time. A worker that has just departed no longer counts as company when batches are lent, which had given the second half to the last worker.

**Options that lost.**

| option | why |
| --- | --- |
| Never halve if `length` is a multiple of `batch_size`. | The manual promises that a batch which is too large may fit in halves. |
| Halve when one more death would convict. | By the rule's own odds that holds after two preemptions once some 16,000 batches were lately dealt, as among 160 workers. |
| Halve only in place of a verdict, under `Replica` too. | A fatal sample then cost five workers where three are promised, in 14 of the 36 tests of that. |
| Give such halves their try by taking one off their count of lost workers. | It was built, and an independent test lost all five workers to one segfaulting sample. The forgotten death counted as a preemption, so the group no longer seemed calm and the last worker was not spared. A half now remembers the count at which it was cut. |

**Cost.** Under either DiLoCo, a batch that ends its workers silently costs one more of them. A case has two more fields, which older states get as they are read.

**Test.** `tests/data/test_quarantine.py::test_two_preemptions_cut_no_batch_in_half`, `test_a_sample_that_kills_silently_never_ends_the_last_worker` and `test_halves_never_end_all_workers_of_a_loop_that_needs_full_batches`
