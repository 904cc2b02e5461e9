# The judge counts a worker and its copy as two voices

Subject: States. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200048351.

**How it showed.** A worker with a wrong copy was stopped with its state kept, and the judge said that two others could have shown the right one. But one of the two had copied the other, on that one's word, after the states parted.
Had that one flipped a bit, the stopped worker would have held the only right state. So the product was right not to overwrite it.

**Cause.** The judge dates the parting by the workers that caused the wrong state, and that one had been restarted. With no date, both right workers counted as copies of their donors, whose names differed.

**Fix.** If no such worker is left, the stopped worker itself gives the date. Nothing changes in any other case.

**Test.** `tests/lab/simulator/test_lapses.py::test_the_judge_lets_a_copy_stop_if_only_one_worker_has_computed_the_other_state`
