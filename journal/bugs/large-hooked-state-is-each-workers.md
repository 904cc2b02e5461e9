# A joiner lacks a large state of a program's own callback or registered object

Subject: Connectors. Rank 2. Fixed.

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

A first fix sent the states in one worker's description. Past 768 MiB, or if it could not dial that worker, a joiner only got a warning, and a slow fetch left it a step short.

**Fix.** A joiner fetches the states in pieces while the group waits, and tries other members if one cannot be dialled. If it cannot get one, it is refused by the object's name. See [the design](../callbacks-states.md).

**Test.** `tests/torch/integrations/test_hooked.py::test_a_joiner_has_a_state_that_is_too_large_for_a_description` and `test_a_joiner_that_cannot_get_a_state_is_refused_by_name`.
