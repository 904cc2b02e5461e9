# A restore guessed which new settings reach an added parameter group

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** A group that `after_step` had added took a new setting if it held the old value, even one that it had been given as its own. A new rate never reached it, and neither did a new default that
every first group overrides. And a scheduler's list that happened to have as many items as there were groups, such as two milestones, kept its old tail under a new schedule.

**Fix.** `restore` raises with the setting's name, and `prefer` settles it. The state records the optimizer's defaults. A scheduler's list counts as one item for each group only if it has grown with the groups.

**Tests.** `tests/torch/state/test_restore.py::test_the_program_says_whether_a_new_setting_reaches_an_added_group` and
`tests/torch/state/test_restore.py::test_a_schedulers_list_that_happens_to_be_as_long_as_the_groups_takes_its_new_values`
