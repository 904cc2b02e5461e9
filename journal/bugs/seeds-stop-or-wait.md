# In a few simulated runs, a worker stops or waits where it need not

Subject: States. Rank 3. Open.

**Found by** fresh seeds of the simulator. In none does a wrong state count. Only the ends of their traces have been read, no fix has been tried, and it is not known whether 87b1b0e9 has the same faults.

| seed | what happens |
| --- | --- |
| 40015540 | In a calm run, a joiner takes 5 s. It began while another was pulling from the same lone donor. |
| 41007339 | A joiner is stopped, though four others could have shown which state is right. |
| 43002795 | The only proven member has a flipped bit and leaves. A sound newcomer then stops and asks. |
| 43011643 | In a calm run, a joiner falls behind the updates that are kept, pulls again, and takes 6.4 s. |
| 43007505 | A worker with a wrong state is neither repaired nor admitted, while the group trains on. |

`swarmfill lab simulate --seed N --trace` replays one.

**Test.** `tests/known/test_fresh_seeds.py`
