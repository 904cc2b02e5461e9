# With `drop_last` and an unreadable sample, a tool's loop went back an epoch

Subject: Connectors. Rank 2. Fixed.

**Found by.** A model that read a fix of the sampler. 22d16f27 did not have it.

**How it showed.** `epochs(2)` gave 0, 1, 0, 1, 2, 1.

**Cause.** A batch's last try waits for the end of its epoch. The dropped samples were passed over only after the sampler had looked for that end.

**Fix.** The sampler passes over them itself, before it looks.

**Test.** `tests/torch/integrations/test_together.py::test_an_unreadable_sample_has_its_last_try_within_its_epoch`
