# A joiner asked only dead jurors for a second opinion

Subject: Views. Rank 2. Fixed.

**Found by** an independent test, by a model, which played an existing simulator story with other seeds. One of 16 failed.

**Cause.** A joiner could reach one juror only, and copied that one's flipped bit in a large state. It then asked three more jurors in turn through its donor.
Four of the seven voters had just died, and all three turns went to them. The joiner took its copy for verified, although a live juror could have contradicted it.

**Fix.** The donor asks last the jurors that it knows to be gone. That alone was not enough: a second independent test, by a model, showed that three
silent deaths still used up the turns. So the last turn now goes to every juror at once. Those asked out of turn answer only with a root, since their
refusals would end the joiner's wait.

**Options.** Asking last the jurors that seem silent is a guess, and it is wrong just after they die. Asking one after another adds a second for each
dead juror. Asking all from the start makes every member hash its state for each such join. Now they do so only if two jurors have given no root, which
also happens when a hash takes over 2 s. That cost was not measured.

If no live juror answers, [`join` waits for an audit](join-hears-only-a-flipped-member.md).

**Test.** `tests/lab/simulator/test_operator.py::test_and_the_juniors_if_the_copy_only_repeats_the_senior` and
`tests/lab/simulator/test_one_word.py::test_proven_members_that_died_silently_do_not_use_up_a_joiners_turns`
