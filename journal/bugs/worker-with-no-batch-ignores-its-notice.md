# A worker that had no batch ignored its notice of preemption

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Three workers waited for an absent lab's data. They still ran 40 s after SIGTERM, with no checkpoint and no rescue file.

**Cause.** The program saves when its loop gets the turn. `batches` gave it up only if the group had stalled, and this group went on.

**Fix.** `batches` ends once a notice is 5 s old and it has had no batch for that long. It does so once for each notice, and the worker stays usable.

**Test.** `tests/torch/test_notice.py::test_a_worker_that_has_no_batch_saves_on_its_notice`
