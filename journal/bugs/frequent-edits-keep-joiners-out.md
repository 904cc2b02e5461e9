# Edits that come faster than a pull keep joiners out

Subject: States. Rank 4. Open.

**Found by** an independent test, by a model. 81ce9419 has it too.

**How it shows.** A program declares an edit at every step. With a state of 1 MiB on loopback, joiners got in when a step took 1 s, and none did when it took 0.3 s or less. Those stayed in their first pull and logged no warning. A joiner whose pulls end, but are each followed by an edit, is refused after four, and the error names the edit.

**Cause.** No copy can replay an edit. Each one also ends the donor's sessions and drops the orders for the next step, and the pull waits longer before each new try. Once that wait is longer than a step, it makes no more tries.

**Remedy, not built.** The trainers would have to stay at one step until the joiner has pulled it and has a rank. That stops the training for a whole pull. An only trainer waits for a standby like that, but does not know of a joiner in its first pull.

**What helps.** Make a frequent change in `apply`, as the manual says.

**Test.** `tests/known/test_edits.py::test_a_joiner_gets_in_although_each_of_its_pulls_is_followed_by_an_edit`
