# Sums that run ahead of the log

## The problem

On 160 machines a healthy step of five syncs took 1.9 s, and stood for 2 s of training. So a backlog was never repaid, and [every hiccup went into training](where-the-time-goes.md).
The machines' counters, laid over 57 steps that had one plan each, split that time:

| part | seconds | links, in Gbit/s: median; busiest tenth |
| --- | ---: | --- |
| Applying five syncs, and the next commit | 0.09 | Deposits begin to leave. |
| All links are full of totals and deposits | 0.9 | 0.7 to 1.3; 1.4 to 2.1 |
| The weakest owners finish | 0.45 | 0.03 to 0.3; 0.4 to 1.0 |
| Tallies climb the trees with the heartbeats, and the voters vote | 0.35 | 0.01; 0.2 |

We had expected the trainer's side to matter, and it did not. The links idled for the last two parts, because no total could start until the last step had been decided.

## The design

1. **Each slot has a sum of its own.** It needs only the plan's roles and that slot's deposits. Its rounding and its marks go by the slot, and not by the step.
2. **Plans with the same roles form a series,** and a slot's sum belongs to the series. A plan that continues one lets the members sum ten further slots, within 256 MB. Five travel at once, and each stream sends the earliest first.
3. **A step only gathers.** Each member copies its slots' totals into one update, hashes that, and marks what it has committed. The leader's checks, the record and the vote are as before.
4. **Anything else begins a new series:** a doubt, a remedy, a sync that was put off, or a change of members, shares or leader. Its first plan does not go ahead.
5. **News climbs at once.** A heartbeat leaves as soon as all contributors below a member have their marks, and as soon as three quarters there hold the total.

The plan names its first slot, so an owner no longer guesses at its trainer's next commit.
