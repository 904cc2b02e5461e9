# After a fine-tune with a closed job's settings, that job must be restored by hand

Subject: Operators. Rank 3. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** an independent test, by a model.

**How it shows.** A closed job is stopped. A fine-tune starts from a copy of an earlier file, on the same machines with the same settings, and saves in another folder. The main job then does not restart: "every saved state is damaged, has gained NaN, or was given up". 22d16f27 went on from its checkpoint.

**Cause.** The file `entered` is kept for each certificate and port, or for each `handover_folder`, so it does not tell two jobs apart that run in turn. It outlasts the first save of the run that it was meant to protect until then.

**Tried, and undone.** In 33527c45 each worker recorded the folders in which it had saved such a run, and one that had saved only elsewhere gave nothing up. An independent test then went back after a loss spike, saved once to `best/`, and crashed. The job restored the ruined run in silence, which is worse than a wait.

**Why it stays.** That story and the fine-tune make the same calls with the same settings, and leave the same files. Only a person knows which was meant. The job now names both choices, and the changelog says to give a side job its own port and `handover_folder`.

**Test.** `tests/start/test_going_back.py::test_a_run_that_saved_only_elsewhere_makes_the_job_ask`
