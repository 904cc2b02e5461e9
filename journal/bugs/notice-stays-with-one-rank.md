# A notice to one rank in a long step did not reach the others

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model.

**How it showed.** Only one rank had a SIGTERM, more than 10 s before the next call to the worker. Only its handler ran, so it would go on to `save`
while the others went on to `commit`, and nothing would be saved.

**Cause.** Ranks told each other only of a notice that they still held, and a timer lets it go after 10 s.

**Fix.** The timer first tells the other ranks over their links, and each runs its handler too. Sending it with the next call would have missed
ranks that evaluate after a `commit`, and then look at their flags. Sends on a link now take a lock, since two threads make them.

**Test.** `tests/torch/test_notice.py::test_a_notice_to_one_rank_in_a_long_step_reaches_them_all`.
