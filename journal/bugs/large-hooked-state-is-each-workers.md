# A joiner lacks a large state of a program's own callback or registered object

Subject: Connectors. Rank 2. Open.

**Found by.** The fix for [small states](own-callbacks-state-is-each-workers.md), by a model.

**How it showed.** A registered object with a tensor of 4 KB counts fewer steps on a joiner. An average of the weights that the
loop keeps would begin there from the joiner's first weights. A warning names the object.

**Cause.** A commit's note has 4 KiB. Hooks do not run for a step without a batch, and the state after a step's hooks is told
only with the next step.

**Tried.** Notes carry up to 2 KiB. To send larger states as seeded state was built, and undone. With two processes and a join at step 5,
the joiner's count was still 1 or 2 short in 5 of 5 runs, against 5 or 6, since it misses the steps that are replayed. Every worker paid for the
copies at every step, with or without a joiner: a step of 28 ms took 36 ms with 12 MB of such state, and 274 ms with 100 MB. To run `on_step_end` for a step that was sat out would break callbacks that pair it with
`on_step_begin`. To refuse such objects would end runs that no worker ever joins late. Given as `extra` and changed in
`after_step`, they are right.

**Fixed in part.** A joiner asks for such states, and fetches them from one worker at a known point of the loop, up to 768 MiB. See [the design](../callbacks-states.md#large-states).

A joiner that had failed to get a state could become the source for the next one, which then began afresh with no warning. Now a worker that has the state is preferred, and the warning is passed on.

**Still open.** A joiner only gets a warning, and trains and saves with its own first state, if the states take over 768 MiB or it cannot dial their worker. An average of 200 million weights is past that limit. A fetch that
outlasts the group's deadline leaves it a step short, with no warning. An independent test, by a model, put the entry back on the list. To refuse such a joiner would leave a run that works today with no replacements.

**Not built.** Such a joiner could leave the checkpoints to a worker that has the state. That covers only the saves that go by `leads`: at a stop the first worker to ask writes, and under Accelerate and Lightning the program
chooses. Once the last holder has gone, the state is lost all the same. To close this, the states must travel as parts of the group's state do, in pieces and through any donor.

**Test.** `tests/torch/integrations/test_hooked.py::test_a_joiner_has_a_large_state_of_a_registered_object` and `test_a_large_average_that_the_loop_keeps_is_the_same_on_a_joiner` pass, and so does `test_a_joiner_that_lacks_a_state_does_not_pass_for_a_worker_that_has_it`. `test_a_joiner_has_a_state_that_is_too_large_for_a_description` is an expected failure.
