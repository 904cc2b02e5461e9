# PEFT's LoRA on a mixture's experts ends every worker with a false `NotReproducible`

Subject: Training. Rank 3. Open.

**Found by** an independent test of the clients, by a model. 028297a does the same.

**How it shows.** Under `Replica`, the first `commit` raises for a model with `LoraConfig(target_parameters=...)`, although no weight has changed. Nothing is lost.

**Cause.** PEFT parametrizes the frozen weight for each forward pass, which raises its version, and `commit` goes by versions.

**Not tried.** Only the values tell this from a real write. A checksum would have to read every frozen weight in each join, and these in each step. Passing over frozen
weights, or sampling them, would let a real write through in silence.

**Test.** `tests/known/test_training.py::test_a_frozen_weight_may_be_parametrized_for_each_forward_pass`, which is expected to fail.
