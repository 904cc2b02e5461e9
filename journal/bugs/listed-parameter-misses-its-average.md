# A parameter that is not reached through its module is validated without its average

Subject: Connectors. Rank 2. Open.

**Found by.** An independent test of the clients and connectors, by a model. A lone worker of 028297a did not have it.

**How it showed.** Under `WeightAveraging`, a `validation_step` that read a parameter from a plain list saw the trained values. Lightning alone shows the average.

**Cause.** Lightning writes the average into the parameters. Joiners may be reading those, so a worker lends the modules the average's tensors by name.

**Fixed in part.** A module's attribute that is a list, tuple or dict of nothing but the model's tensors is lent too. It is replaced by a copy, since an optimizer may share it.
A parameter in a closure, in another object, or in a nested or mixed container is still missed.

**Tried.** A `TorchFunctionMode` that hands each operation the average's tensor in the place of the model's was built, and undone. It passed the test below. But PyTorch takes other paths under such a mode:
the mean output of a padded `TransformerEncoder` moved by 0.66 with the same weights, which is a wrong answer for programs that are right today. A forward pass of the tests' small Llama took 9.0 to 10.1 ms for 1.6 ms, in three runs on one core. A TorchScript
function still saw the trained values.

**Other options.** Neither was built. The group's state is read through the parameters, so to write in place, as 028297a did, or to point them at the average's
memory, changes what a donor serves. A donor notices such a swap only on the CPU, and serves nothing while it lasts.

**Test.** `tests/torch/test_integrations_alone.py::test_a_parameter_in_a_plain_object_is_validated_with_its_average` is expected to fail.
`test_a_parameter_in_a_plain_list_is_validated_with_its_average` shows the part that is fixed.
