# An average over epochs is validated one update later than under Lightning alone

Subject: Connectors. Rank 4. Open.

**Found by.** An independent test of the connectors, by a model.

**How it shows.** The validation loss was 0.642 where Lightning gave 0.670. It is the true loss of the average that the epoch's checkpoint holds, and the final weights agree.

**Cause.** Lightning updates the average after the epoch's validation. The group does so in the epoch's last step, since a joiner can replay nothing else.

**Tried.** Each worker copied the average before that update, and validated the copy. The losses were then Lightning's, but an independent test found that a checkpoint from `on_validation_end` held weights with a loss of 0.387 under a score of 0.560.
To save the copy instead would lose the update at a resume. It was undone.

**Test.** `tests/known/test_connectors.py::test_an_average_over_epochs_is_validated_before_its_update_as_under_lightning`
