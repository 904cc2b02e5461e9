# One wild or huge buffer kept the others from training

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** While one worker of three moved a buffer by 1e9 in every step, everybody's BatchNorm statistics stayed as they began. Apart from that, a running maximum that began at the
lowest float32 was put back there by every sync, even on a lone worker.

**Cause.** A far-out move skipped the sync of the buffers, and each worker then took the group's old values. A move is cut to 1e17, which is nothing beside 3e38.

**Fix.** After one skipped sync, that worker is left out of the mean. A value that begins beyond 1e17 is left alone, like an infinity.

**Test.** `tests/torch/schemes/test_synced_buffers.py::test_a_worker_whose_buffer_stays_wild_does_not_freeze_the_others` and `::test_a_running_maximum_may_begin_at_the_lowest_number`.
