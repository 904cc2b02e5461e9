# After a restore of 160 workers' leases, each step of the group took over a second

Subject: Training. Rank 4. Fixed.

**Found by.** An independent test of the fixes to the sampler, by a model.

**How it showed.** With 20,000 batches taken back, the restore took 17 s, and a step of 0.1 s took 0.87 s until they were trained on. 028297a does the same.

**Cause.** Leases are stored as runs, and returned batches were not. Every capture copied and encoded 8 MB of dicts.

**Fix.** `state_dict` packs the returned batches as leases do, and neighbors that the same parts have carried are listed once.

**Cost.** Stored states may have runs among their returned batches. Each step still walks the list, and took 0.15 s. The restore itself still takes 15 s, which is speed work: it expands the runs, and then decodes that list once in each of its passes.

**Test.** `tests/data/test_quarantine.py::test_the_leases_that_a_restore_takes_back_take_little_room`
