# A save during a move made the new folder fail to restore

Subject: Operators. Rank 4. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The newest manifest was copied without its data. The error named the earlier ones, which restored.

**Cause.** The manual's order of copying is right only while nothing writes.

**Fix.** The manual now has the writers stopped first. `restore` still refuses such a folder, since to load an earlier
step in silence would be a wrong answer.

**Test.** `tests/checkpoint/test_buckets.py::test_damage_is_refused_with_nothing_loaded_and_a_new_save_mends_it`
