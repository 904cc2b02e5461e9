# A writer that was paused among `save_state`'s renames later spoiled a newer checkpoint

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** `load_state` gave the weights of step 8 with Adam's state of step 4, in silence.

**Cause.** The folder's step was compared only before the first move.

**Fix.** A writer marks its draft, and then gives way if the folder or another marked draft is later. Before its own first move it takes away every marked
draft of an earlier step, so the sleeper finds nothing to move.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_writers.py::test_a_writer_may_be_paused_at_any_point_while_another_saves`
