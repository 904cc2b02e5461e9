# Under FSDP2, what `after_step` did to parameters that were listed beforehand was lost

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. Such a list holds rank 0's shards, while only the model's slots were given the
whole parameters.

During the hook each shard now stands for its whole, as a replicated `DTensor`. Its `requires_grad` is taken over, and a group that it is
added to gets the whole. Refusing a changed shard would miss writes through `.data`, and would end every worker at one step. Cost: it rests
on two private attributes of `DTensor`.

Test: `tests/torch/ranks/test_changes.py::test_ranks_follow_what_after_step_changes`.
