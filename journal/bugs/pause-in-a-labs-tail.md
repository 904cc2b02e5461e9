# A short pause in a lab's last data threw its work away

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The common data was used up, and a lab's only worker paused for 3 s after every 30 steps. In 600 steps it got through 77 of 300 samples, and under plain DiLoCo through 31.

**Cause.** Under streaming, a paused worker's lease ended if any worker had no batch, even one that might not read those. Under plain DiLoCo, the resting workers closed the round without it.

**Fix.** Only an idle worker that may read one of the lease's batches ends it. Under plain DiLoCo, a worker whose trainer is late keeps the round open while all others rest and none may read its batches. It stops that after ten minutes or at a handover, so a trainer that really hangs is still dropped.

**Tests.** `tests/data/test_pauses.py` and `tests/torch/data/test_mixtures.py::test_plain_diloco_waits_for_a_pause_in_a_labs_last_data`
