# Arrays in Fortran order stall donors

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model. With 300 MB, joins took 5.2 to 6.5 s and paused donors
for 2.1 to 2.4 s. In C order they took 0.4 s.

**Cause.** Every read and every spot transposes whole arrays on one thread, and cannot give way to a
step.

**Options.** Sending them in their own order changes every hash and checkpoint. Copying by range
would mend the spots, and leave the join as slow. Neither was built.

**Test.**
`tests/known/test_views.py::test_a_narrow_spot_does_not_copy_a_whole_state_of_transposed_arrays`
