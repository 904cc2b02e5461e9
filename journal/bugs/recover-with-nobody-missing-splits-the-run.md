# `recover` split the run although it had reached every member

Subject: Group. Rank 2. Fixed.

**Found by** an independent record of clients under faults, by a model. Three labs lost their links to each other, and the operator,
who reached them all, recovered the run. Two found each other before they found the origin, and went on with the old run.
028297a does the same.

**Cause.** Only the origin told the others, over the links that were down. By then they had a majority, and took it for a rival.

**Fix.** Once the origin has answered, the command tells each survivor itself. That word holds even against a majority that has just
come back, but moves nobody to an earlier step. The command names any that stays.

**What lost.** Barring a reserved survivor from voting would close the moment between the two requests too, but a recovery that is
then refused would stop a live run for 30 s.

**Cost.** Survivors that were told wait for the origin, even if they reach each other first.

**Test.** `tests/lab/simulator/test_operator.py::test_survivors_that_find_each_other_before_the_origin_join_the_recovered_run` and
`tests/cli/test_recover.py::test_the_command_tells_the_other_survivors_of_the_new_run`
