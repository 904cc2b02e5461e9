# A donor's save makes a joiner run Accelerate's stateless hooks

Subject: Connectors. Rank 2. Fixed.

An independent test, by a model, found this regression of 545bfe40. Once a donor had called `save_state`, every joiner ran the loading hooks, even those that keep no state. Hooks that store the weights in bfloat16 rounded the joiner's live weights, and one that adds text to the weights got the joiner refused.

The folder's name is part of the hooks' state, and the donor's differed from the joiner's guess, so equal states compared unequal. The refusal came from always writing the weights as safetensors too.

A joiner now runs its saving hooks under the donor's name, and loads only if the result differs. Leaving the name out of the comparison would miss hooks that write it into their files. Safetensors are written only if all the weights are tensors. The fix costs one more run of the saving hooks in a join whose first comparison differs. Hooks whose state does differ are still run whole, with any rounding that they do.

`tests/torch/integrations/test_stateless_hooks.py` shows it.
