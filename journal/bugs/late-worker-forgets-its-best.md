# A worker that was late over an epoch's end forgot its best metric

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model. No release had it.

**How it showed.** A worker was held up until the others had begun the next epoch. It ended its own epoch, noted a best metric in a registered object, and lost that note at its next commit.

**Cause.** It found the object equal to another worker's at one commit, and loaded at the next, since a state from a later epoch must wait. Its hooks ran in between.

**Fix.** The comparison and the load happen in the same commit, and with [the same teller](../callbacks-states.md#the-earlier-design-a-step-that-was-missed-by-being-late). A worker that is late over an epoch's end catches up in two stages.

**Options that lost.** To leave out the delayed load keeps the note, but leaves every such worker's count of steps short.

**Cost.** Each worker keeps up to four told states of 2 KiB for each teller.

**Test.** `tests/torch/integrations/test_hooked.py::test_a_worker_that_is_late_over_an_epochs_end_keeps_what_it_notes_there`, `test_a_worker_that_is_late_over_an_epochs_end_counts_each_evaluation_once` and
`test_a_late_worker_keeps_the_entries_that_the_missed_hooks_left_alone`
