# An optimizer that checks the values it loads could never join

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model. At 3bb0b7c a trial found such a load, and the state was pulled whole.

**How it showed.** The optimizer's own `load_state_dict` asserted that its tensors were in range. Every join raised that assertion, under `Replica` and `DiLoCo`.

**Cause.** A join in parts calls that method before the tensors have arrived.

**Fix.** If that call raises, the state is pulled whole. An error that has another cause comes again from that load, and is raised.

**Test.** `tests/torch/test_rolling.py::test_a_load_that_refuses_unfilled_tensors_costs_a_joiner_only_time`
