# A reset inner optimizer was not a new one

Subject: Training. Rank 1. Fixed.

Found by a review of the rules, by a model. A reset zeroed every tensor of the state. That is wrong for Adagrad's first accumulator and for
Rprop's step sizes, and it set Lookahead's slow weights to 0. The optimizer within a wrapper, and counters in the groups, were not reset at
all.

`torch/schemes/local/optimizer.py` records what each layer's state was when the adapter was built, which is mostly nothing or one value for each
tensor, and puts that back. A deep copy would have doubled Adagrad's memory. A third party's optimizer that had already stepped by then has
[an entry of its own](reset-zeroes-a-used-optimizer.md).

The first version reset only those numbers in the groups that a trial's first step changed, and so left Prodigy's `d`. It now resets all that a real step has changed.

Of 117 optimizers and wrappers of `pytorch_optimizer`, none was refused, and 113 took the same seven steps after a reset as when new. Why the other four differ was not traced.

Test: `tests/torch/schemes/test_inner.py::test_a_roll_back_goes_on_as_a_new_process_would`, for five optimizers.
