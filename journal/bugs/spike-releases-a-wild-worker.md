# One spike and one wrong rate made a majority

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** One of three workers had 200 times the rate, and was held back. When another had one gradient spike, both counted in full for a round. Two spikes within a round did the same.

**Cause.** A held worker still voted in the median, and a spike stayed in its worker's vote for a round.

**Fix.** A held worker votes with its own sizes only once they have lasted, and only on the workers that are in doubt too. That still lets a deliberate change of rate through. Nobody is cleared in a sum that a spoiler has voided.
A worker that has been trusted drops a spike from its vote, unless it comes again.

**A wrong guess.** Letting the last round's median stand in for a held worker seemed enough. But the one sound worker beside it could then never follow a jump in its schedule.

**Tests.** `tests/outer/test_screening.py::test_a_spike_and_a_wild_worker_make_no_majority` and the three after it.
