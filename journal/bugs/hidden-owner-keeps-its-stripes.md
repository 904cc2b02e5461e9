# A sound member rested because it could not dial an owner behind another NAT

Subject: Group. Rank 4. Fixed.

**Found by** seed 46011816 at 9fec103f.

**How it showed.** Under streaming, two steps went without a sound member just after another had joined, and it then rested for 4 s.

**Cause.** The newcomer shared the leader's NAT, so it got stripes before anybody knew that it was hidden. The member behind another NAT could not dial it, and missed that step. The newcomer was marked as undialable just after the next step's first plan. That plan stood, so the member missed a second step, which begins a rest.

**Fix.** A sum that waits for somebody gets a new plan at once if one of its owners is marked. No new plan has such an owner, so this cannot repeat.

**What failed.** The first fix asked for an edge to that owner that stands still. The leader sees none here, since the member's reports do not reach it.

**What is left.** The step before the mark can still go without the member. Its offer then goes with a later sync.

**Test.** `tests/lab/simulator/test_past_seeds.py::test_nobody_rests_for_failing_to_dial_an_owner_behind_nat`
