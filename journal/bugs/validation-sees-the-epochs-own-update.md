# An average over epochs was validated one update later than under Lightning alone

Subject: Connectors. Rank 4. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** The validation loss was 0.642 where Lightning gave 0.670. The final weights agreed.

**Cause.** Lightning updates the average after the epoch's validation. The group does so in the epoch's last step, since a joiner can replay nothing else.

**Fix.** Each worker copies the average before that update, and validates the copy.

**Cost.** A program that validates an average over epochs holds one more copy of the model in the host's memory, from an epoch's last step to its end.

**Test.** `tests/torch/integrations/test_averages.py::test_an_average_over_epochs_is_validated_before_its_update`
