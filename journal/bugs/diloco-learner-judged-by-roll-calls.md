# Under `DiLoCo`, a joiner or standby on a slow link was refused for a rate that no update needs

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the adapter, by a model. A link that carried a round's update in a third of a round was
refused as too slow. In the test that now shows it, updates that need 1.6 Mbit/s were said to need 80.

**Cause.** The core took each roll call for a step with a whole update. So it overstated the rate, and its log dropped a
round's update after a few roll calls.

**Fix.** Views and beats carry the bytes of all updates so far. A learner is judged by those, and until it has seen four updates, by no more than
was made during its trial. The spare updates that the log keeps for a learner are counted among those that have a payload.

**What lost.** The mean size of the records that a learner lacks needs no new field, but doubles the rate when two rounds' updates
are among them.

**Cost.** A number in each view and beat. A link that is really too slow is now refused only after a few rounds, and its sources
keep up to three more of their updates meanwhile.

**Tests.** `tests/group/test_slow_learner.py::test_a_link_need_only_carry_each_rounds_update_within_a_round` and the two after it.
