# A restore with a new rate decays an added group from the run's first step

Subject: Training. Rank 3. Open.

**Found by** an independent test, by a model.

**How it shows.** `after_step` adds a group at step 2, and the run is restored at step 5 with a new rate and `prefer={"optimizer": "program"}`. Under `ExponentialLR`, that group's rate at step 7 is 0.239, where the new program alone gives 0.295.
`StepLR` and `CosineAnnealingLR` differ too. `LambdaLR` is right, and so is a restore with an unchanged rate. The log gives each group's new rate.

**Cause.** The rates show that the new schedule is run from step 0 for all groups. To do better, the checkpoint would have to say when each group was added.

**Test.** `tests/known/test_added_group_rate.py`
