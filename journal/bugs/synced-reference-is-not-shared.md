# A joiner trained against another reference model under TRL's `sync_ref_model`

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent reading of the connectors, by a model.

**How it showed.** A callback moves the reference model towards the trained one. A joiner's lacked the earlier moves, and its gradients counted.

**Cause.** Only what `Trainer`'s checkpoint holds was shared, and that lacks this model.

**Fix.** The tensors of `SyncRefModelCallback` and `BEMACallback` are shared like any large state. Those two classes of TRL 1.16.0 were run once under a plain `Trainer`, and a late joiner ended with the founder's tensors. The test uses a stand-in. A resume begins with the program's reference model, as under TRL alone.

**Test.** `tests/torch/integrations/test_shared_states.py::test_a_joiner_takes_a_reference_model_that_a_callback_moves`
