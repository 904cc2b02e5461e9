# A standby that set one seeded value kept all of its old ones

Subject: States. Rank 2. Fixed.

**Found by** a model's reading of [an earlier fix](promotion-beside-an-average-keeps-first-buffers.md), which admitted it.

**How it showed.** A program set its own seed in the seeded state before `wait`. When it was promoted, its other seeded values, such as BatchNorm's statistics, were still those of the step at which it began to stand by.

**Cause.** The standby decided for the whole seeded state whether it was the program's.

**Fix.** It decides for each entry: a value at the top of a tree, or one of the adapter's buffers, extra states and `seeded` objects. An entry that the program has changed, added or removed stays so, and the others are loaded from a member.
Entries that share memory or an object are kept together. At first they were not, and an independent test, by a model, saw a promotion replace a view of a kept buffer.
Deciding for each leaf lost, since a generator whose key was set would get a member's position.

**Cost.** None in time. Values that belong together must now share an entry, or else be set in the function that `promote` takes.

**Tests.** In `tests/worker/test_reseeding.py`, `test_a_standby_that_sets_one_seeded_value_takes_on_a_members_others` and `test_an_entry_is_kept_or_loaded_as_one_and_in_place`. The adapter's is in `tests/torch/state/test_own_seeded.py`.
