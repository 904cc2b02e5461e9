# A closed job waits for a person if only holders have saved its handover

Subject: Operators. Rank 3. Open.

**Found by** a fresh seed of the stories of starts, by a model. It was the only one of 120 stories that failed.

**How it shows.** A job with a closed list hands over. Every trainer is killed before it has saved, and no shared checkpoint has that step, but a holder has. After the restart all wait, and say that only that holder has the newest checkpoint.
Nothing is lost. Copying that file to a trainer, as the message says, is the way out.

**Cause.** Such machines wait on the list, which chooses among their saved states. It never asks the holders for their votes or their copy.

**Tried.** [The fix for a job with no such list](carried-run-waits-for-a-hidden-founder.md) does not reach it, since no machine leaves the list for the vote. The holders would have to nominate and serve from the list too, which was not built.

**Test.** `tests/known/test_handovers.py::test_a_closed_job_goes_on_from_a_copy_that_only_a_holder_has`
