# A lone worker's change of several values passed for one flipped bit

Subject: States. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model.

**How it showed.** Beside a standby, a loop set three entries of a mask outside `apply`. The founder was repaired back, and nobody
raised. It came with [the repair of a flip at rest](only-jurors-flip-at-rest-wins.md).

**Cause.** Equal changes cancel in pairs in the exclusive or of all words.

**Fix.** The juror also keeps a hash of every 64 KiB. Just one piece must differ, and flipping the parity's bit in one of its
words must give the old hash back. A sum weighted by position lost, since three changes can add up to the weight of one.

**Cost.** One more pass over a state that is cheap to hash, each step, on a sole juror. It was not timed.

**Replaced** by [logged roots](../logged-roots.md), which do not ask how many bits have changed.

**Test.** `tests/lab/simulator/test_one_word.py::test_a_lone_workers_first_change_outside_apply_is_not_undone_by_a_standby`
