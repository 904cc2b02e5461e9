# A handover ends a run only if the next can begin

## The problem

The end of a run is final, since any saved copy may found the next. Independent tests, by a model, found that the end was decided, and reported, without regard to what came after.
[No copy had been saved](bugs/handover-succeeds-with-no-copy.md), or [no trainer was left to end it](bugs/handover-waits-for-lost-trainers.md), or
[the next founder failed with the votes in hand](bugs/failed-founder-spends-the-holders-votes.md).

## When the holders go during the drain

| option | verdict |
| --- | --- |
| Wait, and let a restarted holder rejoin the drain. | The manual has the next start use the new release, which cannot join the old run. Every trainer would idle until the drain's limit. |
| End anyway, with a rescue file on a trainer. | That was the bug. The next command deletes that disk. |
| **Cancel by a record, as soon as no named holder is a member.** | Chosen. The run trains on, the restarted holder joins as usual, and the operator repeats the command. |

If every trainer can save, the run still ends without its holders. Each member declares that as it joins, so the leader knows it of [those that the command never saw](bugs/late-joiners-become-a-handovers-electors.md).
One rule thus covers both: the run can end if a named holder is left, or if it has trainers and all of them can save. Otherwise the handover is cancelled.

Leaving a trainer that cannot save out of the electors was the other option, and was not built. The founder, its heirs and the quorum would each have needed a rule, and so would an audit in which
only such trainers take part. It would have ended only runs that the command refuses when it sees them.

Members repeat a request until the log has reached its stage. After a cancellation, a late "drained" would have begun the handover again. So the view counts the cancellations, and a
request bears the count at which it was made. `recover --cancel-handover` asks for the same record. The group's protocol has version 17 for this.

## When the trainers go

An audit needs a trainer. Without one, the last record takes the step's logged root if a holder has it, or else the root that most of the named holders report. That is the evidence that `recover`
accepts. If they disagree, the handover waits until a trainer comes or an operator cancels it.

## What the command reports

A holder can still die between the end and its save. The members exit as soon as they have saved, so the command opens a question to each holder and founder before it asks for the handover.
It returns once most of those that keep the run have saved, or once all have answered and one has. Otherwise it fails, and names a trainer's copy or rescue file.
Looking in the folders would not do, since the operator seldom has them. A run of 81ce9419 does not know the question, so the command then says that nothing was confirmed.

## A founder that fails

| option | verdict |
| --- | --- |
| Run every check before the votes. | Each scheme has its own checks, and some change the state. The next check to be added would be on the wrong side. It also does nothing for a SIGTERM. |
| Let a vote lapse after a while. | The founder may be training out of the holders' reach, so two runs would be possible. |
| **The start returns its votes if it fails before its run has begun.** | Chosen. |

A vote goes to one start of one process, and only that start can return it. It does so as its last act, and only if it has not reached the one call that precedes every founding.
So no run can rest on a vote that is free again. The stories have a founder fail after its run has begun, beside a trainer that the holders cannot reach. They find a second run if that condition is taken out.

A plain loop shows its data only after `found`. So the next run does not start until most of the holders are members, for at most `founder_wait_s`. The leader waits, and not the founder's program,
because all of the first trainers may fail alike. That costs the holders' join, which moves no bytes unless a setting has changed their layout.

If the founder [goes while it waits for them](bugs/preempted-founder-keeps-the-votes.md), its sidecar returns the votes once the log shows a run with no member and no step.
What remains is a founder that is [killed with its sidecar](bugs/killed-founder-keeps-the-holders-votes.md) before the holders' admission. Nobody can tell that from a run that is out of reach.
