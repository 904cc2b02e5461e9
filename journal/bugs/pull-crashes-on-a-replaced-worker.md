# `pull` ended in `KeyError` if a worker was replaced while it surveyed a stopped group

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test under load, by a model, 3 times of 3.

**How it showed.** A new worker took an old one's address between the survey and the hashing. `pull` printed a traceback and saved nothing.

**Cause.** The addresses came from the first answers, and the names from the second, which were not checked against the run either.

**Fix.** Only a worker whose name and run are those of the survey is weighed.

**Cost.** The newcomer's copy waits for the next pull.

**Test.** `tests/checkpoint/test_salvage.py::test_a_worker_that_is_replaced_during_the_survey_is_not_weighed`
