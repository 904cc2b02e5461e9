# If most workers have a far too low rate, the sound one is held back

Subject: Training. Rank 2. Open.

**Found by** a model, which put back a test that b68da80e had deleted.

**How it shows.** With rates of 1e-5, 1e-5 and 1e-3, the weights move 5e-6 to 1.2e-5 a step under the three schemes, where they once moved over 1e-4. The log names the third worker as held back.

**Cause.** The majority's offers set the usual size. These offers are exactly those of two sound workers beside one whose rate is 100 times too high, so no rule on sizes can serve both cases.

**Tried.** [Comparing the workers' declared rates](screening-sees-only-sizes.md) failed twice. One rate that the run's owner declares has not been tried. [Taking it from one worker](low-rate-survivor-holds-back-the-sound.md) was a bug of its own.

**Test.** `tests/known/test_low_majority.py`
