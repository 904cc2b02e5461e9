# The only streaming trainer never left `editing` if a joiner began to train meanwhile

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The only trainer edited a frozen weight while a second joined. The joiner got the edit and trained on. The editor was still in its block after 75 s, and had logged nothing.

**Cause.** `SyncThread.take_step` waited until the sync thread was between two steps. Once the joiner had driven the syncs past the editor, that thread began each step straight after the last, and the trainer never saw the gap. A leaver that passes on its edit used the same wait.

**Fix.** The trainer waits for a count of finished steps. It costs nothing.

**Test.** `tests/torch/schemes/test_idle_steps.py::test_a_trainer_that_the_syncs_have_passed_still_sees_the_end_of_an_empty_step`
