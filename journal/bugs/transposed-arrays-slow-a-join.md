# Arrays in Fortran order make a join slow

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model, with [the stall of donors](transposed-arrays-stall-donors.md).

**Cause.** Donors transpose what they send and hash, on one thread. The joiner does so too, and
then transposes it back.

**Tried.** Copying in slabs took joins of 300 MB from 4.7 and 4.9 s to 2.8 and 2.9 s, on four cores
of a busy machine. Transposing in strips of 16 columns then took the joiner's processor time from
2.4 s to about 1. Such a join now takes 0.7 s on 32 idle cores over loopback, which is still several
times as long as for arrays in C order.

**Test.** `tests/known/test_views.py::test_a_transposed_state_is_hashed_about_as_fast_as_any_other`
