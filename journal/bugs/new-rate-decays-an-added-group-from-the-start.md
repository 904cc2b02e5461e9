# A restore with a new rate decayed an added group from the run's first step

Subject: Training. Rank 3. Open.

**Found by** an independent test, by a model.

**How it showed.** `after_step` adds a group at step 2, and the run is restored at step 5 with a new rate and `prefer={"optimizer": "program"}`. Under `ExponentialLR`, that group's rate at step 7 was 0.239, where the new program alone gives 0.295.

**Cause.** The added group was given the first group's new rate, even if the two had had different rates in the saved run.

**Now.** An added group follows the first only if the checkpoint shows that the two had the same rates. Otherwise the restore raises `ConfigError` with the group's name, before anything is loaded, and says how to set the rate.
If the schedule is new as well, equal rates under the old one prove nothing. So the new one is played twice: for a group that was there all along, and for one that is new at each step. If the two rates differ, the restore raises too, though only after the load.

**Why the rate is not worked out.** Recording the step at which each group was added would not be enough. The new `after_step` may give the group a constant, the program's rate or the first group's current one, and it cannot be run again for a past step.
The price is that a group which was added at the first group's current rate is also refused a new schedule such as `ExponentialLR`, though following would be right for it.

**Why it is still open.** Two cases are not seen, and have no test yet. A group that was added in the very step of the checkpoint, at the first group's rate, takes a new schedule one step early. A constant that happens to equal the first group's rate follows it, as `prefer` asked.

**Tests.** In `tests/torch/state/test_restore.py`: `test_a_new_rate_is_refused_for_an_added_group_that_did_not_have_the_first_groups` and the two after it.
