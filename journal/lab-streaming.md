# A lab workload with the shape of streaming DiLoCo

The lab's states either changed a word in every 4 KB or changed every word. A large model under streaming DiLoCo does
neither: a sync rewrites one part in a hundred. So the lab could not show what versions and logged roots gain, and its
checker had never judged them. No option below was timed, since each was settled by what it would make the lab show.

| question | option | outcome |
| --- | --- | --- |
| How does a step change a part? | The dense workload's map, which scrambles the low 16 bits of each word. | Rejected. In bfloat16 that gives every second value a random exponent, so after one round the state would no longer pack as weights do. |
| | The same map on each 7-bit mantissa. | Rejected. Such maps compose, but there are only 4,096, so one wrong update in 4,096 would leave the right bytes. |
| | A multiply and add of the whole word, kept only in the two mantissas. | Chosen. It is one to one, so a flipped bit never heals. It does not compose, but the checker does not need that: a part changes only once in 100 steps, so it replays each. |
| How does a trainer hash all its bytes while steps go on? | The next step waits for the hash, as in the dense workload. | Rejected. A joiner would then miss steps for the lab's own sake, and that would count as training that the join has cost. |
| | Hash the parts in the order of their coming syncs. A step waits only for the part that it rewrites. | Chosen. |
| How does the trainer declare what it touches? | By the public `touches`. | Rejected. Swarmfill does not trust a program's own claim, and hashes every part afresh for a join. The lab would have timed another path than a streaming run's. |
| | As the library's own state does. | Chosen. It is the only place where the lab's trainer goes beyond the public API. |
| Which gradients come from a wrong state? | All after a flip, as in the other workloads. | This was the first choice, and was wrong. The checker reported 11 such gradients in a busy run, while the flipped part lay unread, as it may until its sync. In earlier runs its allowance for audits had excused them. |
| | Only the offer for the step that rewrites the flipped part. | Chosen, with no allowance at all. The lab's trainer checks that part before it offers, as the real offer does. |

Twenty scenarios of `scenarios/faults/` were played once each with this workload, with kills, pauses, cuts, flipped bits
and NAT. The lab's checker found no violation. Three stay in `tests/faults/test_streaming.py`.
