# A CUDA graph that held part of the backward pass left those layers untrained in silence

Subject: Training. Rank 2. Fixed.

Found by a reading of the project's own record, by a model. `commit` sets `.grad` to None, and a replay writes the old tensor without
raising its version.

While a parameter has no gradient and the program still holds its last one, that tensor's sum is now compared from commit to commit. It
costs one sum for each such tensor. The test writes through a pointer, and no real graph has been tried.

Test: `tests/torch/schemes/test_gradients.py::test_a_graph_that_holds_part_of_the_backward_pass_is_noticed`.
