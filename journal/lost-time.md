# What a join costs the group

The report gave each donor's pause, which read 0 during steps of over a second. A join also costs queues, cores, an audit and a cold link,
and none of those blocks a training thread.

| measure | verdict |
| --- | --- |
| Add up the known causes | It misses the next cause, as the pause did. |
| Step time beyond the configured cadence | Only the lab has a cadence. |
| Step time beyond the usual, counting only late steps | The steps' ordinary spread would count as a loss, more for a longer join. |
| **Step time beyond the usual, late and early** | Chosen. The usual step is the median of the last 64 with no join. |

Each step's record names who is joining, so every member gets the same shares without another message. Joins that overlap share a step
equally, which makes the sum over joins the group's loss. No join's cost is below zero, so the sum errs upwards.

It agrees with the lab's own cadence: 6,254 ms against 6,205 in one run of `scenarios/staggered.json`, and 508 against 431 in another.

It cannot tell a join from a fault at the same time, or from a lasting slowdown. A newcomer on a slow link is charged for its first step only.
