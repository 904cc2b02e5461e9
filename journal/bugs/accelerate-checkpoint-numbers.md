# A new writer began Accelerate's checkpoint numbers again at 0

Subject: Connectors. Rank 1. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** The survivors died at their first save, or `load_state()` resumed an old step.

**Cause.** The number was each process's own count.

**Fix.** It goes on from those in the folder. `load_state()` and the limit go by the stamps, and nothing is deleted
before the new one is whole. Numbering by step lost, since it changes names that programs rely on.

**Cost.** The disk holds one checkpoint more than the limit while it is written.

**Test.** `tests/torch/integrations/test_own_saves.py::test_checkpoints_numbers_go_on_under_another_writer`
