# The last step was lost if a voter had skipped it, and another was still receiving it

Subject: Group. Rank 1. Fixed.

**Found by** a reading of the group's code, by a model, and then shown in the simulator. Three of five members left after
a step. One of the others had been cut off for longer than the log lasts, and the fifth was still receiving the last update.
In 22 of 60 tries that confirmed step was lost, and the run stopped.

**Cause.** A voter [jumps to the latest view](../who-votes.md) before it has pulled a state, and its log then begins there.
A leaver counted it as holding the last record, and went. Also, the member that was still receiving asked that voter, was told
that the update was no longer kept, and gave up its place. The sender's beats, which said otherwise, were queued behind the update.

**Fix.** Beats say where the sender's log begins. A leaver waits for a member with a rank if no next voter could feed it. A member
does not give up while a payload is arriving from a member that seems level with it. None of the 60 now loses the step.

**What lost.** Waiting for every member that lacks a record would hold each leaver for up to 5 s beside any slow link.

**Cost.** A number in each beat.

**Test.** `tests/lab/simulator/test_last_step.py::test_a_voter_that_has_skipped_the_last_update_does_not_stand_in_for_its_holders`,
which needs both rules.
