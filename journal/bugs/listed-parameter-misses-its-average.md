# A parameter that is reached through a plain list is validated without its average

Subject: Connectors. Rank 2. Open.

**Found by.** An independent test of the clients and connectors, by a model. A lone worker of 028297a did not have it.

**How it showed.** Under `WeightAveraging`, a `validation_step` that read a parameter from a plain list saw the trained values. Lightning alone shows the average.

**Cause.** Lightning writes the average into the parameters. Joiners may be reading those, so a worker lends the modules the average's tensors by name.

**Tried.** Nothing was built, for lack of time. To write in place, as 028297a did, would offer joiners the average as the group's weights. To point each parameter at the
average's memory was not tried, and may do the same.

**Test.** `tests/torch/test_integrations_alone.py::test_a_parameter_in_a_plain_list_is_validated_with_its_average`
