# A faulty worker's first offers passed after a join or a handover

Subject: Training. Rank 1. Fixed.

**Found by** an independent test under faults, by a model.

**How it showed.** A worker whose rate was 100 times too high had been held back. After a handover its first offer passed, so four samples counted 100 times in one part.
The loss rose from 0.002 to 0.033, and was back after 40 s.

**Cause.** That offer held one or two steps, and was compared with the median of whole rounds. A restore with other `parts` also threw the medians away, and one with other `bits` kept them in the old unit,
which is five times off. A held worker that founded the restored run was its own median.

**Fix.** Until a worker is trusted, its offer may be at most eight times the median in proportion to its steps. A larger one is deferred: the work stays in the model, and is judged at that part's next sync with the steps that follow.
So a sound joiner whose fresh optimizer takes large first steps loses nothing, which was the reason for rejecting such a limit before. An offer that no step can follow, as under plain DiLoCo or at the end of the data, is judged at once,
against the median scaled by the root of its share of the steps. A restore converts the medians. A worker that has yet to be in line is outnumbered by those that have left, as a held one is, also after its restart.

**Cost.** One more sum each time that a worker begins to be deferred, and a round's delay for those offers. A standing has two more fields, and older checkpoints get their defaults.

**Tests.** `tests/outer/test_screening.py::test_no_first_offer_of_a_wild_worker_counts_however_few_its_steps` and the three after it, and `tests/torch/schemes/test_wild_joiners.py`.
