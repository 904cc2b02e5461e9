# Checkpoints had older seeded state than their writer could have had

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** In three ways, all in plain use.

- A job got its notice, and every worker saved to one path. The standby saved last, with the BatchNorm statistics of the day that it joined, and its file replaced the members'.
- A `pull` from a standby that had outlasted the run replaced the final checkpoint by one with statistics that were up to 10 s older.
- A program changed its seeded state between `commit` and `save`, and the file had the values of the commit.

**Cause.** A standby served a member's recent seeded state, but saved its own. A member saved the copy that it had taken after the step. The root does not cover seeded state, so the later file of one step always won.

**Fix.** A standby saves what it serves. A member reads its seeded state again when its own thread saves. A pull, a standby or a holder that finds the same step and root in the current checkpoint takes over that file's seeded state. Neither of the last two happens if that would add NaN or infinity.

That left a race, in which a standby began its save before a member's had ended. So the header also says `second_hand`, and such a file goes beside a member's of the same step if their seeded states differ. Ranking alone would have put a second copy of the whole state there whenever a holder saved a member's step.

**Tests.** `tests/worker/test_saved_seeded.py`
