# Keeping a wrong state from winning

## The problem

[The jury](jurors.md) counted only members that gave a gradient, by majority, and only on audited steps.

| what happened | what followed |
| --- | --- |
| An exponent bit flipped in a 1 GB state, between two audits | Its gradient ruined every member, so the next audit found nothing. |
| Three newcomers had an `apply` that first differed at step 150 | They had seats by then, and outvoted both healthy members. |
| The founder's trainer hung in its first step | Four healthy workers waited for ever. |
| A standby's sources died while it repaired itself | The last copy was half overwritten. |

The simulator had none of these faults. It also excused a wrong state beside a live right copy in 150 of the first 2,000
seeds, because it counted the same few copies as the jury did. Five seeds failed outright:

| seed | cause | forced in `tests/lab/simulator/test_wrong_states.py` as |
| --- | --- | --- |
| 7001853 | The only member was outvoted, and the only right copy was an evicted worker's, which needed a member as its witness. | "the dropped are asked in" |
| 48210273 | No juror had a rank, so three misfits were the jury, and changed the length. | "no jury, no change" |
| 48211618 | The heir was chosen before anybody had given a gradient, and kept the seat. | "an heir only acts" |
| 48211905 | A worker replayed a verdict that had since been overturned, and stopped. | "dispute" |
| 410852243 | Two right copies had no rank. By the time they spoke, a third had copied the flipped bit. | "a copy is no second" |

## A gradient that is out of line

| option | what is wrong with it |
| --- | --- |
| Clip it, or leave it out | A sound spike would be changed or lost, and the flipped state stays. |
| Its worker asks a witness first | Members that wait in `commit` offer the *next* step, which waits for this gradient. A newcomer also has no usual size of its own. |
| Its worker hashes, and sends the root | There is no other root of that step to compare it with. |
| **The leader calls an audit, and the round begins again** | Every gradient goes up the trees twice in that step. |

The last needs no new way to rule: it is an ordinary audit. In the simulator, which charges nothing for a hash, that step took 0.48 s
and not 0.40 s over three regions. The 1 GB example now uses no bad gradient.

The measure is the largest magnitude, since the check for overflow finds it anyway. Only audited steps set the usual
one, or a wrong state could raise the bar step by step. It is the second highest of eight, so that one spike
does not. A transformer of 100,000 parameters, with four workers of two sequences each and an audit every 30 steps, called
this many audits more in 1,000 steps:

| factor | 1.5 | 2 | 4 | **8** |
| --- | --- | --- | --- | --- |
| audits | 12 | 6 | 1 | **1** |

That is one small model, so the factor has room to spare. A flip that ruins a run is larger by many powers of ten.

### The rule had a hole on audited steps

The 1 GB example later ruined a run once more. The first guess, from reading, was that nothing is out of line until a step has been
audited. That hole is real and is closed, but it was not the cause: a run's first steps are audited anyway, since a hash
is taken to cost nothing until two have been timed. With that fix in, four copies of the example on eight cores failed 2 of 12 runs.

A trace of each flip showed the cause. Both flips fell on a step that was *audited*. A large state is hashed beside the computing of the
gradient, the hash had ended, the bit flipped, and the wild gradient went out with the right root. The leader called no audit, since
there was one. Aimed at such steps, the example failed 2 of 2. The simulator had hidden it by hashing in no time, at the moment of sending.

| option | what is wrong with it |
| --- | --- |
| Always hash after the gradient | Every audited step of a large state is longer by a whole hash. |
| The leader recalls audited steps too | A second trip for every spike, also where the hash did come last. |
| **Each step tells the workers the limit, and one that is over it hashes again** | Eight bytes in a local notice. |

With that it passed 32 of 32 runs under the same load, and 4 of 4 that were aimed. The simulator's workers now hash early too, and its checker refuses a wild gradient whose root is not that of the state it came from.

## Two programs

Separate flips do not agree, so two holders of one root are a program, and numbers say nothing about which program is the
run's. Seniority does. But a copy is not a computation: a joiner that copies a sole juror inherits its flipped bit, and the two
would pass for the senior program. So each root comes with its lineage, and such a copy speaks with its donor's voice.

- The first idea was to discount every copy that is newer than the rival's last match. In a group of three that had just formed,
  one flip would then be one against one. A copy that two jurors vouched for cannot have either one's flip.
- Without the donor's name, a copy was discounted even when its donor was in the *other* camp (seed 46, as it then was).
- A copy often lands before its first view, and then did not know its donor. Three right ones counted as one.
- The same copy gave its root before that view, and its unknown donor then counted as a second voice for a sole juror's flipped bit
  (seed 920001742, as it then was). It now gives no root until it knows.
- Waiting for an absent senior whenever anybody differed let unproven newcomers stall a sound jury. A property test refused that.
- Waiting for a senior in mid-repair was a deadlock, since its repair found two jurors against two. It is now dropped.
- `recover` had the same fault as the jury, which the new stories found. It has no lineage, so it asks the operator.

## Copies that give no gradient

| option | what is wrong with it |
| --- | --- |
| Every audit waits for them | A slow standby would set the pace of a small group. |
| They object afterwards | A gradient that is out of line has by then ruined them too. |
| **They send their roots at once. A step waits only in doubt, and whoever was missed disputes.** | A sole juror's flipped bit can reach a gradient of the usual size before it is outvoted, as in any window between audits. |

Standbys can then win, and leave a group whose members hold nothing. The record says so, and every verified copy enters. That
replaced the rule that the last copies are not evicted. A tie ends the run, so it waits longest: the first version evicted a member
that was paused for 3 s, and then declared a tie between the other two.

## A hung juror

Going on while it keeps its authority does not last: joins need its word, and the log outruns it. Dropping it like any other
member once let a juror that slept for 8 s lose the run to a misbuilt newcomer. So it gets 30 s more, and only a member that gives the run's
length succeeds it. In the example the other four had taken 21 steps after 55 s, on a busy machine.

A founder that hangs alone is harder, since nothing shows how long its step should take, and a round of DiLoCo takes minutes. Any fixed limit
either stops the group for an hour or drops slow founders in turn. A step with no gradient ranks the newcomers, and their own time
is then the measure. It can cost a sound founder one gradient.

## The last copy

A repair sets the old state aside, and puts it back when the pull is refused. The worker is then `stranded`, and `recover` can start from it though
it follows nothing. An outvoted state is kept too, until the worker's own `apply` has matched, but is never offered: it is probably
wrong, and if it is not, the worker stops with it in hand.

No time is right for a standby to give up: a finished run and a mass preemption look the same to it. An idle machine costs less than the run.

## What no design can decide

A design sees only which worker has which root, and what each has done before. Where a second story gives it the same sight with
right and wrong swapped, any rule is wrong in one of the two. The checker excuses only these, counting every live verified copy.

| doubt | the other story | what the group does | of 10,000 runs |
| --- | --- | --- | --- |
| No right copy is alive. | Nothing has flipped. | Goes on. | 569 |
| One worker has computed the right state, and one the wrong. | The other one flipped. | Overwrites neither. | 361, with the next |
| One has the right state, and two proven newcomers another. | They are right, and it flipped. | Repairs it, and keeps its own state for when it stops. | |
| No right copy's `apply` has ever matched. | They are misbuilt. | They stop, and keep their states. | 53 |
| Two others agree, and no right juror is senior. | The right ones are the other program. | Follows the senior. | 8 |
| The second right copy was not heard. | It is dead. | Waits for a bounded time. | 72 |

The counts are of seeds 970000000 on, and a run may have several doubts. The stories aim at these cases, by sending all but one or two jurors away before a flip. With the roots of
workers that give no gradient ignored, the checker fails 9 of 500 seeds.

One of those seeds, 970004353, failed at 5cb3fe5. Two newcomers of another program outvoted the senior juror, after the step had waited in vain
for two right members with no rank. The trace shows both inside their own join's check, during which a worker gives no root. They
were retrying for roots of a step that the jurors had left. The [one pull](one-pull.md) asks for any step from that one on, and has no such retry.

Two of the doubts are narrower than "no design":

- The last includes waits that a design could make longer.
- A worker that hashed after each `apply` and again before the next would notice a bit that flips at rest, and so settle some of one
  against one. That doubles the hashing, cannot be done at every step of a large state, and misses a flip inside `apply`, which is
  where the state is read and written. It was not built.

On the one pull, 10,200 seeds passed at df89e99, and then 2 of the next 10,200 failed. In one, two misbuilt members sent gradients and
left, and were counted as "every member", of which two remained: the length changed. The rule now compares names. In the other the
product was right. A joiner finished copying a juror that had just been outvoted, and the checker took that copy for the run's state.
One of the next 10,200 failed too: a restarted worker obeyed a verdict against its forerunner of the same name. A joiner now obeys only
one that has heard it. In the next 10,000, late messages of a worker's earlier incarnation had it evicted again and again,
and they are now dropped. The 10,000 after that passed. So about one seed in 10,000 still found something new, and more may remain.

## A copy with wrong witnesses

Jurors whose `apply` has just begun to differ can vouch for a joiner. Nothing but the senior juror's own hash of every byte can tell
them from the run's program, since up to that step they gave the same bytes.

| option | what is wrong with it |
| --- | --- |
| The senior juror witnesses every part | Every join waits for one worker's hash and round trip, however far, busy or hung it is, and fails if it cannot be dialed. |
| Leave it to the next routine audit | A joiner whose replay matched got a seat at once, and its gradients counted for up to 50 hashes' time. |
| **`join` returns, but the copy counts only once an audit has seen it** | Every join ends with an audit, or for a large state with a [quick turn of spots](rolling-audits.md#newcomers). |

The worker enforces it: until a verdict has matched its copy, it marks its gradients as out of line. A seat takes a gradient that was used,
so the copy also vouches for nobody meanwhile. The checker refuses a gradient from such a copy that no audit has compared.

A checkpoint is never audited, but it is in no hurry either. So its vote always includes the senior juror, which it dials if it must. If that one
is outvoted, the step is tried again with every juror that is connected, the three longest-serving among them, and a second holder of its root wins
against any number. Without that, the story with two right jurors and four others saves the wrong state.

The audit also covers a joiner that copies a sole juror's flipped bit. If a standby or a dropped worker has the right state, that audit hears it, and the copy
is no second voice. If none has, the run's only state is the flipped one, and no design can tell it from one in which nothing flipped.

## The other caveats

| caveat | verdict |
| --- | --- |
| A wrong gradient of the usual size counts until the next audit. | Only hashing at every step prevents it, and a state that can afford that gets it. All members apply the same update, so they stay alike. |
| A gather's peak has to be given. | Its bytes are opaque. |
| A finite, wrong gradient from a right state counts. | Only computing it twice would show it. |
| After a tie the states are only in the stopped programs' arrays. | Either may be the wrong one, and both are left whole. |
| A worker that knows no live member stalls until it is restarted. | It has nobody to ask, and the group holds a newer state. |
| A recovered run may lack a step that only the dead had. | No survivor can know of it. |
| With no parts and a budget below the state, a small group cannot be joined or repaired. | The default budget is twice the state. One step of an opaque state must be held somewhere while it travels, so the only other way is to stop training, which a join must not. The refusal names the budget that would do, and a checkpoint still works. |
| A repair with no room in memory or on any disk keeps no old copy. | Two states do not fit in the room of one. Refusing would keep the old copy and cost the run a live one for good, so it warns and goes on. |
| If a run's first step has only `commit(None)`, `apply` gets an empty mean. | Nobody has given a length yet. Skipping `apply` would hide the step from a loss scaler and a sampler, which need it. Nothing has been trained, so a program that fails on it loses nothing. |
| Until a run has its founding size, the founder is its only voter. | No step has been taken. |

## A root that was right when it was given

One seed in about 30,000 failed with "stopped, and not repaired". The only juror gave its root and hung. Two newcomers copied it, a bit
flipped, and a third copied the flip. The right root won, and the third was stopped with its copy intact. The checker wanted it repaired,
since it knew that the juror now held the flip, which made the first two independent voices. The group cannot know that. If the third had copied first
and the flip had come before the root, every root and lineage would be the same, and its copy the only right one. So the checker was wrong, and
now takes the juror at the root that it gave.

Seed 830305529 is the same with two copies of the flip, and failed: they counted as two voices against their donor's earlier root, and the wrong state won. Had they
copied first, and the flip come before the root, they would be the right ones. A second hash by the juror would tell the two stories apart, so the checker does not excuse it. [The first root of a step](first-root.md) has that hash.

## A donor that has been outvoted, and hangs

Its sidecar goes on serving the wrong step until the trainer reads the verdict. In seed 830106891 it was the only juror left, so a joiner copied that step three times,
met the verdict each time, and was stopped for a bad `apply` that it had never run. A state that is still just what its donors gave is no longer counted against `apply`,
and the join is refused as any other. The sidecar [now refuses that step](bugs/outvoted-donor-goes-on-serving.md).

## A member that disputes while it has a rank

In seed 830302938 a member differed again just after its repair, and waited for an audit to hear it. Only gradients are heard from a member with a rank, so none did,
and the group waited for it three times longer at every other step. It now goes on to its next gradient, which calls an audit and counts only if it is right.
