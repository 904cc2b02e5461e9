# Without a sampler, a worker that pulled in a drain could end it too soon

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model, under both DiLoCos.

**How it showed.** Two of five trainers were paused in a drain of 200 s. The first returned after 70 s, and pulled the state again. The run ended within 2 s, although the others were waiting for the second. That one woke 20 s later, and had lost 8 steps under plain DiLoCo, and up to 38 under streaming.

**Cause.** Each trainer kept its own list of the dropped workers, from the updates that it applied. One that pulled passed over the update with the drop, and one trainer's word is enough to end a drain.

A second cause was found by reading, under plain DiLoCo. A round that a pull had ended counted as one in which everybody was heard, so the puller could end the drain while a busy trainer still held work.

**Fix.** The list is in the view, as `View.dropouts`, and each `Standing` has it. It could not go into the replicated state, since an update does not say whether a drain is under way. A round that a pull has ended shows nothing.

**Cost.** The view and the standing have one more field. No stored format changes.

**Tests.** `tests/torch/test_drain.py::test_so_does_a_trainer_that_has_pulled_past_that_drop`, `tests/torch/schemes/test_plain_drain.py::test_a_round_that_a_pull_has_ended_does_not_show_that_all_work_is_in` and `tests/lab/simulator/test_drains.py::test_the_view_lists_those_that_were_dropped_in_a_drain_until_they_return`
