# The run after a handover waited a minute for the holders' checkpoint

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it shows.** With the checkpoint's storage away, the next run began after 63 s, against 8 s.

**Cause.** A holder wrote its checkpoint as a last save, with a minute of retries, before it exited and could vote.

**Fix.** A holder that has its copy in its folder tries once. It saves again as soon as it has joined the next run. A slow write still delays its exit, which the manual now says. Writing only after the restart would leave no checkpoint of the last step whenever the holders are not started again.

**Test.** `tests/outer/test_waiting_holders.py::test_a_holder_that_has_its_copy_does_not_stay_for_a_checkpoint_whose_storage_is_away`
