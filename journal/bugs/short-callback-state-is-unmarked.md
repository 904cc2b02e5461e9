# A callback's small state lacked a step, and its checkpoints were not marked

Subject: Connectors. Rank 2. Fixed.

**Found by** a reading of the connectors, and shown by an independent test, by a model.

**How it showed.** A registered count was one short on a member that had never had a batch. It was also short for good on a late worker whose companions left before it had caught up, and on all who then joined.

**Cause.** The first had no batch to repeat. The second worked out its mark anew in each commit, by comparing with the last told state, which by then was its own.

**Fix.** A worker with no earlier batch is padded with the data's first. The group records for how many steps any worker's hooks have run, and a worker that has fewer is marked.
The mark stays until a complete worker tells its state, and it travels with each told state. The survivor's missing step cannot be had, since nobody told the state after it.

**Tests.** `tests/torch/integrations/test_stale_callbacks.py`
