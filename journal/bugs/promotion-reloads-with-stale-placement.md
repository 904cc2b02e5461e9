# A standby's promotion reloaded its whole state with an older step's placement

Subject: States. Rank 1. Fixed.

Found by an independent test of [the fix that caused it](promoted-standby-keeps-first-buffers.md), by a model.
It was never released. A standby that was recovered came back with a shared dict untied, and with
uninitialised memory in the place of a read-only array.

The fix had gone through `load` and `finish`, with no bytes written, to avoid a new method. But a
description's `seeded` also says how the replicated tensors lie, and the fetched one was of an earlier step. A
guard compared the tensors and their strides, and missed the sharing of containers.

The guard is gone. A state now says itself which part of `seeded` differs by worker, and only that part is
served or loaded. The replicated tree is never touched.

Test: `tests/worker/test_reseeding.py::test_older_seeded_state_changes_nothing_of_the_replicated`.
