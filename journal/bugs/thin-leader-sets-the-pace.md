# A holder with a thin link that took the lead set the pace of every sync

Subject: Group. Rank 3. Fixed.

**Found by** a test of the sums on real processes, by a model, with five trainers and three stable holders. One holder's link carried about one sync in each period, as 1 Gbit/s does at 7B. Nothing was lost.

**How it showed.** After pauses of the other two, that holder led and kept the lead. Each sync then took 7 s where it had taken 0.85, the trainers trained for 12% of the time, and `status` named a sound worker.
In another run a sound holder applied one step in every 15 to 20 s after its own pause, and ended 70 steps behind.

**Cause.** The leader must hold each total, so every step waited for its link. The wait was put down to the owner at the other end, since a lone edge was never held against the leader.
With both owners unseated, the leader owned every stripe, and seven copies crossed its link each way. Only members with a rank were ever found to be slow, so the lead stayed.
The second case was not traced on its own run. But a member took the updates that it had missed whole from one source, which was the leader or the nearest, and the simulator shows the same.

**Fix.** The leader times how long the steps are late for its own link: while the others hold the total, or while most wait for it as their only owner. After a second of that it tells the voters by how much, and the lead goes to the one with the least such drag.
So among several thin links it finds the best, and does not go round. A wait for the leader alone accuses no owner. A member fetches a missed total in slices from many, by earliest finish, and a holder that is too far behind to use stripes is sent none.

**Figures,** of one run each on three busy cores: two trainers and three holders at a sixteenth of the size. The leader's link falls to 0.7 Gbit/s, and a sound holder is paused 30 s later (`torch_links.py --holders 3 --faults thin-leader pause-holder`).

| | syncs in each 10 s, of 25 | highest lag |
| --- | --- | --- |
| before | 17, 20, 20; 4, 5, 5 | 13; 33 |
| after | 23, 23, 20; 25, 24, 25 | 5; 8 |

**Test.** `tests/lab/simulator/test_thin_leaders.py`
