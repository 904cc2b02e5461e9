# A step waited for as long as some uplinks crawled, and a stalled sum for its last copy

Subject: Group. Rank 3. Fixed.

**Found by** an independent reading of every wait in a step, by a model, and then played in the simulator. It was not tried on real processes.

**How it showed.** Under streaming, two of five uplinks fell to a hundredth of the needed rate. If the streams counted each byte, as real ones do, no step came in the 30 s that were played.
And after a stalled sum, a step waited for the slowest member's whole copy, although four of five held it.

**Cause.** A step went without at most a third of the members, and a sum that moved at all was no stall. That limit is for those who must *receive* the total, but it was applied to those who *send* offers too. A leader that held the sum up handed over only if there was room for it to rest.
A total that too few held when it was proposed had to reach every member that was heard.

**Fix.** A streaming step has a last deadline, 5 s and three steps' time after its ruling, which is the time after which rests already end. It may then leave any number of offers for a later sync. Those members still receive the total, and two thirds must hold it.
It goes by their own word that their uplinks cannot keep pace, and only if over a third of the members can, so a group that is slow as a whole blames nobody. A leader hands over even if it cannot rest.
A step's time counts for the syncs' period at most. At first it was the last step's, so an independent test, by a model, saw the deadline triple with each step that met it: 8, 21 and 63 s.
Members report who holds a scarce total, and the step is confirmed at two thirds.

**Figures,** simulated among five: the step took 7 to 8 s with two such uplinks, and 20 s with three, of which one was the leader's.

**The waits that stay,** each with its reason:

| wait | why |
| --- | --- |
| For two thirds to receive a total, however slowly | Fewer could all leave, and be killed. |
| For each contributor to receive an update that is not summed in stripes | The same. It lasts one crossing, and the member is then named. |
| For over a third of the gradients, if trainers wait for the sum | Those would be dropped, and not sent later. It lasts as long as their links need. |
| For a member that has asked for patience | Its callbacks' state would be wrong without its step. |
| For a member that rests | No step waits for one any more. |
| For the first trainer | There is no step without a gradient. `status` says so. |
| For a late trainer's own sidecar to give up | If that sidecar is silent, the leader goes on without it. |
| For a proven member, if the selection is undecided | The step would skip an audit. |
| For the next heartbeat, if a later leader has made a plan | Two leaders must not plan one sum. That heartbeat deposes the earlier. |
| For a majority, and for the roll call of new voters | The run would have two histories, or dead voters. |

**Tests.** `tests/lab/simulator/test_steps_end.py::test_a_step_ends_although_over_a_third_of_the_uplinks_crawl`, and `test_slow_heirs.py::test_a_sum_that_has_stalled_is_confirmed_once_two_thirds_hold_it` beside it.
