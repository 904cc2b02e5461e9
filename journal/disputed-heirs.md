# Who settles a dispute when the last trainer has gone

**Problem.** A lagging holder finds that its copy differs from a logged root, and the trainer that computed the root has left. An audit needs a step, and a step needs a trainer. The rule was that a disputed heir stops. That [ended a run](bugs/agreeing-standbys-stop-for-a-trainers-flip.md) in which two holders agreed with each other against the trainer's flip.

## What had been tried

31026a00 had two parts, and 539ce17b undid both, since two stories failed. Each part was played alone to see why.

| applied | two agreeing holders | a flipped heir beside a sound holder | the story of the misfit heir |
| --- | --- | --- | --- |
| neither | fails | fails | passes |
| the heir asks the other holders for their roots | passes | fails | passes |
| the leader prefers an undisputed heir | fails | fails | fails |
| both | passes | fails | fails |

The last column was no fault of the product. The test's mutant builds a tuple of five flaws, and the change had added a sixth.

The middle column was real. The sound holder inherited the run, and the flipped one stayed a member. The first audit then saw one root against one, and stopped both. It had lost the vote of the trainer that had left. The same tie ended the run without either part, whenever the sound holder was the first heir.

## Options

| option | for | against |
| --- | --- | --- |
| The heir asks the others, as in 31026a00. | It is small. | It is a second way to count votes. It waits a guessed 5 s, so a holder that lags by more loses the run. It leaves the trainer's wrong part roots in the log, against which joiners of a streaming run check. It does nothing for the tie. |
| Every audit counts a vote for the trainer that has left. | It needs no new record. | That vote is for an earlier step. It would back a holder that has flipped since, against a sound one that had only skipped the check. |
| The leader settles it from the roots that it already hears. | It uses the one rule, logs the result for everybody, and knows whom it is still waiting for. | It adds a field to the audit result. |

The third was chosen. It is `group/leader/disputes.py`, and applies only while a member acts for the proven ones. A disputed copy counts as no state when the heir is chosen, and vouches for no joiner. Then, in this order:

1. If two proven holders agree, and the log has only one worker's word, their root is logged.
2. If another holder has computed the logged root for itself, a lone disputed copy is outvoted and repaired.
3. If no member has an undisputed copy and nobody else can be expected, the disputed members stop with rescue files. The leader waits up to a minute for holders that lag, as a tie waits for the evicted.

## What random stories then found

2,600 short random stories of lagging holders, one flip and departing trainers were played against the judge. They found two more stops of agreeing holders.

- Standbys that are no members inherit no run, and stopped if they were in dispute when the last member left. That rule was older than the status that marks them as suspect. They now stay like any other standby, so `recover` takes two that agree, and asks about one.
- A new leader did not wait for a paused standby that only the last leader had heard. It now waits for every follower that the log lists.

## What remains

- A disputed heir that already has a rank stops at once, since its gradient may have carried its root to the leader.
- If the sound holder has trained a step before the flipped one reaches the step in dispute, the next audit is one against one. Both stop with rescue files.

The tests are in `tests/lab/simulator/test_disputed_heirs.py`. `tests/worker/test_disputed_heirs.py` plays the first two outcomes on real workers.
