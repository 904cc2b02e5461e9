# A sound joiner was stopped when its witnesses ran another program

Subject: States. Rank 3. Fixed.

Found by the simulator (seed 940005139). Four jurors' `apply` had begun to differ, and no
audit had found them yet. A sound joiner copied them three times. Its replay differed from theirs each time,
and it raised `NotReproducible`, which blames its own `apply`. The run itself kept the right state.

**Fix.** When a third replay differs, the joiner asks for an audit before it gives up. A verdict that any witness of its copy
runs another program takes back all but one of its failures, so it pulls again. Asking the longest-serving juror alone would not do, since the copy is wrong by then and differs from that one too.

At first any verdict against a witness did that, and for members too. Misbuilt members then excused each other for ever (seed 320500136). It now holds only during `join`.

**Cost.** A misbuilt joiner costs a group of several jurors one audit, and stops a step later.

Test: `tests/lab/simulator/test_one_word.py::test_a_sound_joiner_is_not_stopped_for_witnesses_that_run_another_program`, and that seed.
