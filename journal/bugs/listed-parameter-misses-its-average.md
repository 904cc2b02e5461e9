# A parameter that is not reached through its module is validated without its average

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the clients and connectors, by a model. A lone worker of 028297a did not have it.

**How it showed.** Under `WeightAveraging`, a `validation_step` that read a parameter from a plain list saw the trained values. Lightning alone shows the average.

**Cause.** Lightning writes the average into the parameters. Joiners may be reading those, so a worker lends the modules the average's tensors by name.

**A first fix** also lent a module's lists, tuples and dicts of tensors. It still missed a parameter in a closure, in another object, or in a nested container.

**Tried.** A `TorchFunctionMode` that hands each operation the average's tensor in the place of the model's was built, and undone. It passed the test below. But PyTorch takes other paths under such a mode:
the mean output of a padded `TransformerEncoder` moved by 0.66 with the same weights, which is a wrong answer for programs that are right today. A forward pass of the tests' small Llama took 9.0 to 10.1 ms for 1.6 ms, in three runs on one core. A TorchScript
function still saw the trained values.

**Fix.** Lightning's own swap runs, in place, and the lending is gone. The worker says so first, and serves, hashes and saves nothing until the values are back. Pulls under way go on from their copies.

**Cost.** A join that begins while all workers validate waits for them. It came through a validation of 45 s. An independent test, by a model, had three workers validate after every step or two, with a join and 66 pulls meanwhile. Each got the trained weights, and no worker was repaired.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_a_parameter_in_a_plain_object_is_validated_with_its_average` and `tests/torch/integrations/test_together.py::test_a_worker_that_joins_while_an_average_is_validated_gets_the_trained_weights`
