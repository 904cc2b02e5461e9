# A passing shortage still ended every member in a sync or a save

Subject: Group. Rank 1. Fixed.

**Found by** an independent test, by a model, which ran PyTorch jobs of two workers under real limits for 3 s at a time.

| short of | what ended both workers |
| --- | --- |
| threads | OpenMP could not start the helpers of the thread that syncs, and exited the process. |
| descriptors | `worker.save` raised, and the last member's rescue file failed as well. |
| memory | A streaming sync could not allocate its offer, nor a step with no contributor its zeros. |

[The entry on shortages](../shortages.md) has the fixes, and what is left.

**Test.** `tests/torch/test_shortage.py`, and `tests/worker/test_shortage.py::test_a_save_waits_for_descriptors`
