# A restore with a new rate decayed an added group from the run's first step

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** `after_step` adds a group at step 2, and the run is restored at step 5 with a new rate and `prefer={"optimizer": "program"}`. Under `ExponentialLR`, that group's rate at step 7 was 0.239, where the new program alone gives 0.295.

**Cause.** The added group was given the first group's new rate, even if the two had had different rates in the saved run.

**A first fix that failed.** An added group followed the first only if their saved rates were equal, and a new schedule was played twice to see whether the step of the addition mattered. That was still a guess.
A constant that happened to equal the first group's rate followed it. A group that was added in the very step of the checkpoint took a new schedule one step early. And the second check raised only after the load.

**Fix.** Nothing is inferred from the saved rates. The program declares the rate with `prefer`: `"checkpoint"` keeps the saved one, and `"group N"` takes that group's rate and schedule.
Without either, `restore` raises `ConfigError` with the group's name before anything is loaded. `"program"` does not settle it, since the program holds no rate for that group. An unchanged program is never asked.

**Why the rate is not worked out.** Recording the step at which each group was added would not be enough. The new `after_step` may give the group a constant, the program's rate or the first group's current one, and it cannot be run again for a past step.

**Tests.** In `tests/torch/state/test_restore.py`: `test_the_program_has_no_new_rate_for_an_added_group` and those after it.
