# Seven of 20,000 simulated runs break a promise, one of them by a wrong state's gradient

Subject: States. Rank 2. Open.

**Found by** 20,000 fresh seeds from 31000000 on, at f86e2af0. Of the 7,432 that had a wrong state, 698 stopped or asked, and 357 went on in silence. Only the ends of their traces have been read, and no fix has been tried.

| seed | how it shows | at 87b1b0e9 |
| --- | --- | --- |
| 31013763 | Newcomers behind NAT have an `apply` that differs from step 10, and get the votes as the only open member leaves. Step 11 uses a gradient from a wrong state, although four members could have shown which is right. | It fails too. |
| 31008817, 31013905, 31014004, 31015353 | The run is recovered from a lone survivor with a wrong state, in the middle of its pull. Ten seconds later that worker puts the same step back once more. Steps go on, but the judge marks it as corrupt and its joiners as sound, and so never finds the group whole. The judge's mark may be what is wrong. | They pass, perhaps as other stories. |
| 31017408 | The leader has a wrong state, and pulls over 3,000 times at one step, beside a member with the right one. No further step is taken. | It fails too. |
| 31007436 | All routes between the three voters fail. Steps go on, but every 3 s the lead moves to a voter that reaches everybody and straight back, so not every gradient is used. | It had no stories of failed routes. |

**Test.** `tests/known/test_fresh_seeds.py`
