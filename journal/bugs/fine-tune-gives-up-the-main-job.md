# A fine-tune with the main job's settings gives that job up

Subject: Operators. Rank 3. Open.

**Found by** an independent test, by a model.

**How it shows.** A closed job is stopped. A fine-tune starts from a copy of an earlier file, on the same machines with the same settings, and saves in another folder. The main job then does not restart: "every saved state is damaged, has gained NaN, or was given up". 22d16f27 went on from its checkpoint.

**Cause.** The file `entered` is kept for each certificate and port, or for each `handover_folder`, so it does not tell two jobs apart that run in turn. It outlasts the first save of the run that it was meant to protect until then.

**Left to try.** Once that run has saved, let `entered` count only against the place where it saved.

**Test.** `tests/known/test_fine_tune_gives_up_the_main_job.py`
