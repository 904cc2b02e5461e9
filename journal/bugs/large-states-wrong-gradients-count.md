# A large state's wrong gradients count until its spot comes

Subject: States. Rank 2. Fixed.

Found by a review of the project's own record, by a model. A state that took over 2% of a step to hash was
checked a spot at a time. Until a flipped bit's spot came, that member's gradients counted if they stayed within
8 times the usual peak. All members apply the same updates, so they stay alike.

**Nothing short of reading every byte after every gradient prevents it.** Take any check that leaves a byte
unread between a gradient and its use. A run in which that byte flipped before the gradient, and one in which
nothing flipped, show the check the same bytes, and two gradients of the usual size from different data. Nor
is there a cheaper read than the hash: on two cores, 6 GB hashed in 0.19 to 0.20 s, and a bare OR of its
words took 0.16 to 0.31 s.

**Tried.** Both ways to hash at every step were built. Each cell is the mean step with the hashing on over that
with it off, in two runs of `benchmarks.group.audits --gb 6 --members 2 --steps 25`, on two cores for each worker
of a shared machine. The load for each core is that of 24 GB on eight.

| | a trainer that waits 400 ms | one that computes on its cores | wrong gradients that count |
| --- | --- | --- | --- |
| Spots, as they are | 1.00, 1.00 | 1.06, 1.16 | Those of 16 to 19 s |
| Every byte beside each gradient | 1.01, 1.05 | 1.91, 1.76 | One, if the bit flips after its block was hashed |
| Every byte after each gradient | 1.77, 1.90 | 1.56, 1.69 | None |

The last is a fix, and needs only `AUDIT_SHARE` to be infinite. It was not kept, since it takes 36 to 47% of the training
of every large run, against about 20 s of one worker's gradients for each flipped bit. A standby would have to hash at
every step too. The second is no fix, and is as dear wherever the cores are in use.

**Tried again, since a cost in speed alone is no reason.** With every step audited, 399 of 400 seeds kept every promise, and the other fails without it too. But the
simulator's hosts all hash alike. On real processes, a member on three cores had 2 GB and steps of 0.4 s. Its standby had one core, and an `apply` of 0.33 s.

| one run of 60 s each | mean step | the standby is behind, every 6 s, by |
| --- | --- | --- |
| Spots | 0.41 s | 2, 1, 1, 1, 1, 0, 1 steps |
| Every byte after each gradient | 0.49 s | 6, 9, 11, 13, 14, 16 |
| The same, with [the only juror's second look](only-jurors-flip-at-rest-wins.md) as it is for small states | 1.00 s | none |

A standby checks itself against every verdict, so one that keeps up today would fall behind for good. The hash took a fifth of the member's step there, so
a higher threshold than 2% has the same fault. A standby could skip verdicts while it is behind. That was not built: one that is always behind would then never be checked.

**Streaming DiLoCo** commits once for each sync, and hashes the synced weights and their momentum: 27 GB for a 7B model. By the rate above that takes about 0.22 s on eight cores.
A sync of the default settings across regions has 0.1 s left for its bytes, so it could not keep pace on any link. With `parts=25` it could, on faster links. This is arithmetic.
An offer is made from one part, which syncs once in 40 s, and a turn takes 11 s. So about six in seven flips are found before their part's next sync.
Checking just that part would be cheap, but the group's spots know nothing of parts. The live weights and the inner optimizer are larger, spoil offers just the same, and have no second copy to compare with.

Not built: hashing while the sum travels, and holding the proposal until the roots have come. It saves time only where a sum
takes as long as a hash, and it changes how every step is decided. Holding updates back until a turn has cleared them needs a way to undo `apply`.

**Since then** streaming's state is checked in the passes that read it ([logged roots](../logged-roots.md)), so none of its flips reaches an offer.

**Tried a third time,** with a lagging standby that checks itself only against every tenth verdict. It is three small changes: `ScrubPlanner.plan` always audits, `Hasher.published` starts no hash beside the gradient, and `take_audit_result` returns early for such a standby.
Two members had 2 GiB and two cores each, on a shared machine, and an `apply` that writes a few values. Each cell has the mean steps of two runs of 20.

| the trainer waits | as it is | every byte after each gradient |
| --- | --- | --- |
| 400 ms | 409 and 410 ms | 538 and 517 ms |
| 20 ms | 29 and 29 ms | 134 and 116 ms |

**Fix.** Every state is now treated as a small one was, on a GPU too. It is hashed after `apply`, after the gradient and before the next update, and every gradient carries its root.
The spots, their planner, the steps with no audit and the round that was held again for an audit are deleted. The hash after the gradient would have been enough for this bug. The other two tell whose flip it is,
so a pair repairs itself, [the only proven member's flip](only-jurors-flip-wins.md) does not win, and [a hung senior](large-flip-waits-for-a-hung-senior.md) stops no steps.
A standby that is two steps behind, and whose hash takes over 20 ms, checks only every tenth step. So does a joiner while it replays. At first it hashed each step twice, and one on a slow device never gained on the group.

**Cost.** Three hashes of the state in every step, on the trainer's thread. Streaming's state is sealed part by part as before. The group's messages have changed. Nothing was timed on a GPU, or on a lagging standby.
In one run of `benchmarks.group.audits --gb 2 --members 2 --steps 25`, on two cores for each worker of a shared machine, the median step took 704 ms, against 409 ms with the hashing off.

The replaced tests showed three faults that small states had had all along.

| fault | fix |
| --- | --- |
| A joiner that had only copied another program's state was stopped with that program. | It pulls again. |
| Trainers that were dropped before the others began to differ gave up their right states, with no rescue file. | They dispute, save and dissent, as those that missed the very step do. |
| One of a pair was cut off and dropped, and the other's flip passed for a lone program's change. | The step first waits up to 60 s for the dropped worker. A program's first own change can cost that wait. |

**Tests.** `tests/lab/simulator/test_large_states.py`, `tests/worker/test_audits.py`. The simulator's judge now fails any used gradient of a wrong state that did not carry that state's root.
