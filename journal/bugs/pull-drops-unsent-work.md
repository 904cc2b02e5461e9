# Without a sampler, a sound worker that pulled again lost its unsent work

Subject: Training. Rank 1. Fixed.

**Found by** [a run on a thin link](old-work-is-dropped.md), which lost 24 samples, and reproduced by an independent review, by a model. Of 12 steps, the parts kept only 6 to 11.

**Cause.** Any reload made the trainer start again like a joiner, although a pull for being behind leaves the live weights sound.

**Fix.** [Such a pull is a missed sync of every part](../work-through-a-pull.md). The state records each worker's last offer that counted, so that none counts twice.

**Cost.** Only a run without a sampler pays. Before such a pull the worker checks its parts and copies their weights, into memory that was already set aside for pauses. The state has one more value, of about 15 bytes for each worker.

**Tests.** `tests/torch/schemes/test_work_through_a_pull.py`, `tests/outer/test_books.py::test_a_pull_without_a_sampler_costs_no_work_and_counts_none_twice`, and the stories of that file, which no longer excuse a sound reload
