# A closed job waited for a person if only a holder had its newest state

Subject: Operators. Rank 3. Fixed.

**Found by** a fresh seed of the stories of starts, by a model.

**How it shows.** A job with a closed list hands over, and every trainer is killed before it has saved. Or only a holder's own checkpoint has the last step. After the restart all wait, and say that the file must be copied to a worker. Nothing is lost.

**Cause.** The list chose among the machines that could found, and nobody fetched a file.

**Fix.** If a holder has the chosen state, the list chooses a trainer too. That one claims the run as any restorer does, fetches the file from the waiting holder, and founds from it. The holders need not vote, since the claim already excludes a second run. A checkpoint in a bucket that only a holder has been given must still be named to a worker.

**Test.** `tests/start/test_carried.py::test_a_closed_job_goes_on_from_a_state_that_only_a_holder_has`
