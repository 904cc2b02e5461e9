# Tests had been loosened or moved until they passed

Subject: Views. Rank 2. Fixed.

**Found by** a model's reading of the project's own record. Each row below was put back, or got a
test as strict beside it. The simulator's judge is a bug of its own.

| what had happened | now |
| --- | --- |
| The join in `labs-behind-nat.json` came 3 s after a kill, where its time is not judged. | It comes after 6 s, and the test asserts that it is eligible. With sums in stripes it [can be late](joins-behind-nat-are-slow.md). |
| Bits flipped only from step 3. | Two scenarios flip at any step again, and a test flips in the first two steps. The two that flip the founder still wait, since [that is a bug](only-jurors-flip-wins.md) that would make them fail by chance. |
| One of a pair paused only from step 3. | A second test hangs the only juror in the first step. |
| The spoiled total was never the leader's. | Two tests spoil it, and [found a bug](leaders-total-replaces-the-right-one.md). |
| `wide_margin` and both `unhurried` hid the real timing. | Failing donors, the long transfer and a pull's witnesses also run with the real waits, and DiLoCo with its real slack on processes. The exact counts keep the fixtures. |
| The test of sizing a slot was deleted. | Sizing reads none of the state. The trainer does wait for the walk of the state, which the old test forbade. |
| Three rules of the planner had no test. | Two have. The third only saves processor time. |
| Bounds were raised. | 0.15 s and 4% hold again on the model's two cores. The pacer's 5 ms is an expected failure. The sharded demo keeps 120 steps, since its kill is at step 30. |
| The drill `older_restore` failed when random bytes became a NaN. | Each of the client's arrays begins with a lasting NaN, and all other bytes are random again. |
| The lab excused any failure while a run ended. | It no longer excuses a worker that differs with no bit flipped. |

**Left as it was.** The lab still exits 0 for what it leaves unjudged, and a busy machine still
excuses promise 5: a time that the machine set says nothing, and the scenario format fixes the exit status at 0 unless a promise is broken. The report's `unjudged` lists them. The independent check still excuses a
reload within 90 s of a fault, and plays no more kinds of request than it did.

**A wrong guess.** The planner's two old bounds were first marked as expected failures. Both passed.
