# An average over epochs is validated one update later than under Lightning alone

Subject: Connectors. Rank 4. Open.

**Found by.** An independent test of the connectors, by a model.

**How it shows.** The validation loss was 0.642 where Lightning gave 0.670. It is the true loss of the average that the epoch's checkpoint holds, and the final weights agree.

**Cause.** Lightning updates the average after the epoch's validation. The group does so in the epoch's last step, since a joiner can replay nothing else.

**Tried.** Nothing. To validate the earlier average would take another copy of it.

**Test.** `tests/known/test_connectors.py::test_an_average_over_epochs_is_validated_before_its_update_as_under_lightning`
