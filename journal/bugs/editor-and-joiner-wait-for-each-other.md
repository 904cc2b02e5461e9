# The only trainer's edit and a joiner waited for each other

Subject: States. Rank 3. Fixed.

**Found by** an independent test, by a model. The second form was found while the first was fixed. No release had either: they came with 31ec2713.

**How it showed.**

- An edit that was logged between a newcomer's pull and its check held both up for 60 s.
- A joiner that had been admitted ran the same block at the same step, as the manual asks. The trainer waited for it to pull, the group dropped that trainer after 30 s, and it stopped with `NotReproducible`.

**Cause.** The only trainer's block waits until a second copy says that it has the edit. The first newcomer found that its copy differed from the donor's seal, and waited for an audit before it looked at the logged edit. No audit comes while the trainer waits. The second did not look at all, since it had run a block of its own.

**Fix.** A checked copy heeds the logged edit before it waits for anything. Any worker with no rank that has the logged root says so, however it came by it. A joiner whose own blocks have left another root pulls. The log names the editor, so that two heirs which each wait for a second copy release each other.

**Cost.** The editor's name in the record of an edit. No step, sync or join without an edit does more work.

**Tests.** In `tests/worker/test_editing.py`: `test_a_newcomer_pulls_an_edit_that_came_before_its_copy_was_checked`, `test_the_only_trainer_does_not_wait_for_a_joiner_that_makes_the_edit_too` and `test_two_heirs_that_edit_before_they_commit_do_not_wait_for_each_other`
