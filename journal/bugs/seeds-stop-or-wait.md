# In a few simulated runs, a worker stopped or waited where it need not

Subject: States. Rank 3. Fixed.

**Found by** fresh seeds of the simulator. In none did a wrong state count. Each cause now has a staged test, since a seed's story changes with the code.

| seeds | what happened | cause | fix |
| --- | --- | --- | --- |
| 44000580, 44004336, 44004588, 44005632 | Under streaming, no step was ever taken again. | A plan had stopped waiting for a member, so its children sent their parts straight to the leader. That member still waited for them. The next leader kept the plan, and waited for that member. | A member that is bypassed waits for no child. |
| 43002795 | A sound newcomer stopped once the only proven member had left. | It had compared its copy with that member's, whose bit had flipped. The answer said that the state had changed, and was taken as a word against the copy all the same. | Such an answer counts for nothing. |
| 44004379 | Three sound newcomers stopped. | Their witness had flipped inside `apply`. Holders that agree could overrule only a log with one author, though these had matched the log. | Two that have matched the last logged root, and agree on a later step, settle that step. |
| 41007339 | A joiner was stopped, and not repaired. | It had copied a flip, and had passed for verified because no second member answered. A copy was given up together with its outvoted donor only before it was verified. | That now holds until a second worker has matched the copy. |
| 43007505 | A dropped worker with a wrong state neither repaired itself nor came back. | It waited for an audit, and the leader was behind a NAT and could not hear it. Only standbys and joiners had a limit on that wait. | Dropped workers have the standbys' limit. |
| 43011643 | A joiner that had missed the kept updates took 6.4 s. | It waited 3 s for a second opinion from a member that had left. | Sources whose hosts refuse the connection are not waited for. It now takes 3.4 s. |
| 40015540 | A joiner took 5 s. | It had given up a peer for one part, and then waited 2.7 s because that peer held the part. | A peer that was given up for a part does not cover it. |

**The judge.** Four of its rules had [become looser](../changed-tests.md).

- The operator restarted a joiner that waited for dead members. It now only lets the joiner's ten minutes pass, and the joiner must give up by itself.
- The operator recovered a run without waiting for a joiner that had overwritten its copy. It waits again, in the same way.
- The operator avoided a state that was marked as suspect. Half of the seeds now have an operator who does not.
- Seniors behind a NAT count as silent. That stays, since [no design can tell them from dead ones](juniors-step-without-two-seniors.md): with no open worker left, no message of theirs can reach the leader. A proven member there that has no rank now owes a rescue file too.

**Tests.** `tests/lab/simulator/test_needless_waits.py` and `test_bypassed_parents.py`.
