# A sound joiner is stopped when its witnesses run another program

Subject: States. Rank 3. Open.

Found by the simulator (seed 940005139, as it then was). Four jurors' `apply` had begun to differ, and no
audit had found them yet. A sound joiner copied them three times. Its replay differed from theirs each time,
and it raised `NotReproducible`, which blames its own `apply`. The run itself kept the right state.

A joiner with one witness now disputes in that case and waits for an audit. One with several does not. Asking
the longest-serving juror before the last strike was not tried. The test names the seed, and has yet to be
made a staged story.

Test:
`tests/known/test_witness.py::test_a_sound_joiner_is_not_stopped_for_witnesses_that_run_another_program`.
