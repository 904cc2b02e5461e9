# With survivors at three steps, `pull` skipped the newest that several held

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the code, by a model. A unit test of the choice then showed it.

**How it showed.** With one survivor at step 7, two at 6 and three at 5, step 5 was chosen for `FILE` with no doubt, and step 6 was not saved.
Of two states with two holders each at step 6, one was chosen with no doubt.

**Cause.** The copies were ranked by their number of holders before their step, and only those of the newest step counted as rivals.

**Fix.** The newest state with several holders comes first, and another such state of its step is a rival that puts it in doubt.

**Cost.** An older state is no longer saved for having more holders.

**Test.**
`tests/checkpoint/test_salvage.py::test_what_a_person_might_choose_is_saved`
