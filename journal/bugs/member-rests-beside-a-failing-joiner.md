# A sound member could rest for up to 20 s beside a joiner whose streams fail

Subject: Group. Rank 4. Fixed.

**Found by** a test of joins under faults on real processes, by a model, once, at ab84b0dc. A joiner behind NAT entered beside a sound member during two deaths. That member was named as too slow, and was left out for 18 s, although the joiner had left after 4.
Its record was not kept. The simulator shows the like if the joiner's streams fail within its first steps. Nothing is lost, since [late work counts](old-work-is-dropped.md).

**Cause.** The step takes several plans, so the syncs fall behind. One miss or one long wait then puts a member to rest for 4 s, and its trial is put off by up to 16 s more. The sound member is blamed in two ways.

1. It owns the joiner's stripes, so the first plans wait for the edge between the two. That wait made it a burden even after the step had gone without the joiner, and had then ended at once.
2. The joiner was an owner in the last step, so the member still lacks that total. It waits 1.5 s for the stripes before it fetches a copy, and meanwhile says nothing of the new plan. It is taken for silent, and the step goes without it.

**Tried.** Among 42 simulated stories of such a joiner, five named the sound member, and two of those rested it.

| change | of those five, the stories that still name it |
| --- | --- |
| Acquit a member whose late edges all led to those that the step went without. | All. It is always late on some other edge for a moment too. |
| **Only a wait under the step's last plan makes a burden.** This is kept, and mends the first way. Among 24 `noisy` members it changed nothing in three seeds. | One |

Sparing whoever trails, or the 16 s at a first rest, would mend the rest. But truly slow links trail too, and trials of many at once are what [a large group](unequal-links-collapse-at-scale.md) can least afford. Neither was built.

**A joiner itself was blamed** in seed 48009285. It was the first behind a second NAT, and reached neither its parent nor its owners. The parent reported it as silent, and the leader did not read the report that the joiner had sent it directly. It does now, so those owners lose their stripes and the joiner counts.

**Fix.** The second way ended when [silence was waited out for 2 s](../waiting-out-stops.md), which that entry gives the cost of. Of 15 stories with the fault at other moments, none now names a sound member.

**Tests.** `tests/lab/simulator/test_blame.py`
