# Arrays in Fortran order make a join slow

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model, with [the stall of donors](transposed-arrays-stall-donors.md).

**Cause.** Donors transpose what they send and hash, on one thread. The joiner does so too, and
then transposes it back.

**Tried.** Copying in slabs took joins of 300 MB from 4.7 and 4.9 s to 2.8 and 2.9 s, on four cores
of a busy machine. The rest is speed work.

**Test.** `tests/known/test_views.py::test_a_transposed_state_is_hashed_about_as_fast_as_any_other`
