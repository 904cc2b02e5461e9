# A scheduler that holds another was copied with the whole model, and froze the rate

Subject: Training. Rank 2. Fixed.

Found by an independent test of the fixes, by a model. The [marks of the schedulers](streaming-join-grows-with-run.md) caused it.
They were deep copies of the state dicts, and such a state dict holds the inner scheduler with its optimizer and parameters. After a step
back, the copy was stepped in the place of the real optimizer.

A mark now copies only plain values, and those of any scheduler within. Every other object stays the same one. Cost: such a schedule's marks
cannot be sent, so its joiner still plays the whole run.

Test: `tests/torch/schemes/test_inner.py::test_a_scheduler_that_holds_another_goes_back_with_it`.
