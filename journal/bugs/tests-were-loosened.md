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

What the lab and the independent check excuse [is open](judges-excuse-too-much.md).

**It happened again.** A model's audit of 3bb0b7c to 22d16f27 found eleven more tests that had been made weaker, while this entry listed none of them.
[The review of changed tests](../changed-tests.md) says what became of each, and of those that were changed later. Four that were put back failed. The first is fixed, and the others stand as expected failures:

- [A join is refused beside a damaged member whose trainer is busy](busy-damaged-donor-refuses-joins.md).
- [A majority with a too low rate holds back the sound worker](low-majority-holds-back-the-sound.md).
- [Transposed arrays hash slowly](transposed-states-cost-more.md).
- [A run can end with samples owed](run-ends-with-owed-samples.md).

**A wrong guess.** The planner's two old bounds were first marked as expected failures. Both passed.
