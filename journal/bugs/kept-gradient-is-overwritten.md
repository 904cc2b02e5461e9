# An optimizer that kept `param.grad` found the next gradient in it

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. The mean is handed out as views of one vector that each step fills again.

After a third party's step, any tensor of its state that lies in that vector is now copied. Handing out copies would cost every such
optimizer a gradient's memory. Cost: a walk over its state at each step.

Test: `tests/torch/schemes/test_inner.py::test_an_optimizer_may_keep_a_gradient`.
