# An undo on a worker that had missed the last handover was dropped in silence

Subject: Operators. Rank 2. Fixed.

**Found by** the seeded test of random sequences, by a model.

**How it showed.** `take-over --force` named the step of that worker's older copy, and the operator confirmed it. If another machine started at the same time, the job restored its latest checkpoint instead.

**Cause.** A note of a later handover ended the older note, and its force with it, although the force had given that run up.

**Fix.** A fresh force outlasts a later handover that it has given up, unless that one's vote is still open. A restore by hand also records the time of its founder's copy, without which a restart after a crash asked a needless question.

**Test.** `tests/start/test_sequences.py`, seeds 315, 429, 448 and 911. The last showed that a worker which still has the older copy must forget that a save had followed it.
