# A restore or a handover to other parts counted samples twice

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After a restore from 4 parts to 3, 36 of 240 samples moved some weights twice. A drained handover did the same to 20 to 35 samples if a
worker was evaluating, or had just died.

**Cause.** What a batch had reached was known only by today's parts. A new part that overlapped one old part with the batch and one without got all of it again.

**Fix.** The sampler [records the parts](../recorded-parts.md) that its counts refer to, and keeps the old counts behind the new ones. The gradient is dropped
in just the values that have had it. The drain needed no change.

**Cost.** The sampler's state has a new entry, `parts`, with the trained parameters' names and sizes. A state without it opens, and takes its parts from the
checkpoint.

**Test.** `tests/data/test_new_settings.py::test_a_batch_is_muted_in_just_the_values_that_it_has_reached_under_any_cuts`, and
`tests/torch/schemes/test_streaming_recut.py::test_a_batch_that_only_some_parts_have_carried_is_not_lost`.
