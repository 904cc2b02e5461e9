# PEFT's LoRA on a mixture's experts ends every worker with a false `NotReproducible`

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the clients, by a model. 028297a does the same.

**How it shows.** Under `Replica`, the first `commit` raises for a model with `LoraConfig(target_parameters=...)`, although no weight has changed. Nothing is lost.

**Cause.** PEFT parametrizes the frozen weight for each forward pass, which raises its version, and `commit` goes by versions.

**Not tried.** Only the values tell this from a real write. A checksum would have to read every frozen weight in each join, and these in each step. Passing over frozen
weights, or sampling them, would let a real write through in silence.

**Fix.** PyTorch announces each registration of a parameter through a global hook, and a parametrization registers its tensor just after it has set it. Without a `right_inverse` it has set the tensor to itself, so `Replica` excuses exactly that one version. No value is read, and any further write is still seen.

**Test.** `tests/torch/test_ordinary.py::test_a_frozen_weight_may_be_parametrized_for_each_forward_pass`.
