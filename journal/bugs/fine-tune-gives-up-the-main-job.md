# A fine-tune with the main job's settings gave that job up

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it shows.** A closed job is stopped. A fine-tune starts from a copy of an earlier file, on the same machines with the same settings, and saves in another folder. The main job then does not restart: "every saved state is damaged, has gained NaN, or was given up". 22d16f27 went on from its checkpoint.

**Cause.** The file `entered` is kept for each certificate and port, or for each `handover_folder`, so it does not tell two jobs apart that run in turn. It outlasts the first save of the run that it was meant to protect until then.

**Fix.** A worker records the folders in which it has saved a line that a person began. At a restart, it tells the others if the job's own folder is not among them, and nobody's `entered` then counts for that line. A fine-tune that never saves, or that saves in the job's own folder, leaves the same files as going back does. The job then waits, and says to restore by hand.

**Cost.** One small synced file at the first save to each folder, and one small read at each later save, only in such a line.

**Test.** `tests/ops/test_going_back.py::test_a_job_restarts_after_a_fine_tune_with_the_same_settings`
