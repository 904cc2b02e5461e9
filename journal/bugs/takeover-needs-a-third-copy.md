# After a killed writer, each save to one name needed room for three, and waited 10 s

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with b448a87.

**How it showed.** With a checkpoint of 20 MB on a disk of 52 MB, both other workers raised `ENOSPC`. With room, six saves of six waited 10 s.

**Cause.** The new copy was made while the former was still there. A dead claim of another step was removed only after a minute.

**Fix.** On a full disk the former copy goes first, once the folder is stamped. A save that finishes removes the earlier claims that it found silent.

**Cost.** On such a disk the checkpoint has no copy for a moment. If a writer wakes just then, the save runs again.

**Test.** `tests/torch/integrations/test_writers.py::test_saves_after_a_kill_need_no_room_for_a_third_copy`, `tests/torch/integrations/test_writers.py::test_only_one_save_waits_for_a_dead_writer`
