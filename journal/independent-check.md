# A check written from the documents alone

**Problem.** The lab's checker grew up beside the code, so the two can share a blind spot. `checks/` was written from
the promises and the manual, without sight of the source, the tests or that checker.
[Its README](../checks/README.md) lists each promise and how it is judged.

**Result.** It found three wrong answers and a way to lose a run. After their fixes, no state, update, sample or
checkpoint was wrong in the runs below. It still reported gaps of over 3 s when two faults follow each other, and joins of over 2 s beside a paused donor.

This entry ends with [the runs at `124fef7` and `e7fb335`](#its-last-long-runs). `git show 0d356107:journal/independent-check.md` has each run's full tables, and
[the main job under faults](the-main-job-under-faults.md) has later records.

## Choices

- **The state is a function of the hashes of the updates.** The judge can then replay 64 MB exactly, though
  it cannot know the order of a float sum. The mean is judged apart: a gradient is a shared ramp plus five
  repeated values, so ten recorded numbers bound every element. Weights vary, where the lab's are all 1.
- **Supervisors never talk.** They take turns by the clock, and kill a member only if it stepped in the
  last 1.5 s, so that kills cannot pile up in a stalled group and end its majority.
- **The judge is tested on real records**, with 24 planted violations. It finds all of them in runs of 185 and
  510 s. In one of 145 s it misses the planted leak of 0.4 MB/s, which has too little time to show.
- **The client hashes its whole state before every gradient,** so the judge knows which gradients came from wrong bytes. With that and the
  promises made since `5155921` there were 52 plants, and it found them all in each of four records.
- **NAT is a rule at the router** that drops whatever is sent to a worker's port, which needs only `ip`.

Three later promises needed a choice too.

| promise | how it is judged | rejected |
| --- | --- | --- |
| A join costs the group under 1 s. | From the times of the steps, for joins that meet no fault. | The library's own figure, which would judge itself. A flip first counted as a fault until the next reload. One that a join undid has no reload, and so excused every later join. It now counts until a right hash. |
| A wild gradient of a wrong state never counts. | Half of the flips make the gradients 20 times their peak. | Wild gradients of sound workers too. They would raise the usual peak, which the judge cannot see. |
| A new copy counts only once compared. | A copy that was wrong when its join or repair returned gives no used gradient. | A flip just after the return, which races fairly with the first spot. So only flips that happen to land after the verification test this. |

The manual limits promise 5 to links that can carry the state. The judge does not, and the rate of plain TCP is given beside its verdict.

## Runs

Each ran once, with fresh seeds. The faults were SIGTERMs, kills of either process, silent deaths, pauses, flipped bits, partitions, packet loss and losses of power.

On 12 virtual machines of 2 cores in four sites, 30 to 80 ms apart, there were 24 resident and 12 visiting workers with 64 MB of state. All four runs kept the six promises.

| commit | length, s | steps | joins | flipped bits | join on a sound network: median, worst, s | worst gap, s | other violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bdd7a1a` | 650 | 1,459 | 192 | 42 | 0.57, 1.53 | 10.2 | 3 gaps, 2 growing sidecars |
| `eaa3c23` | 510 | 1,000 | 184 | 39 | 0.57, 1.68 | 2.68 | none, though memory grew |
| `c884f0e` | 1,850 | 4,196 | 541 | 192 | 0.49, 1.51 | 3.16 | 1 gap of 3,979, 3 growing sidecars of 93 |
| `1ed117b` | 610 | 1,381 | 215 | 69 | 0.60, 1.34 | 2.77 | none |

On one machine, 11 workers ran behind rate limits with no delay, for 440 s of faults and 35 s of calm. Four jobs shared 8 busy cores, so the times are pessimistic.
Each cell has `5ede6db` and then `74ac4bb`. Twelve earlier runs, from `43841b8` to `d5b4686`, gave many of the findings below.

| job | state; budget; link | steps | worst join with no cut near, s | worst gap, s | used gradients of a flipped state | labels broken |
| --- | --- | --- | --- | --- | --- | --- |
| budget | 32 MB in 23 parts; 8 MB; 400 Mbit/s | 2,015; 1,897 | 16.2; 3.75 | 2.52; 2.50 | 11; 15 | `5`, `exit`, `flat`; `5` |
| small | 0.5 MB; none; 400 Mbit/s | 1,696; 1,542 | 1.18; 1.97 | 2.49; 2.52 | 0; 0 | `live`; none |
| large | 140 MB in 23 parts; none; 2 Gbit/s | 1,087; 1,007 | 3.25; 2.99 | 2.69; 2.53 | 19; 28 | `5`; `5` |
| stripes | 24 MB with no parts; 10 MB; 800 Mbit/s | 2,142; 1,899 | 2.28; 1.47 | 2.48; 2.64 | 11; 29 | none; none |

The manual then allowed a large state's wrong gradients until its next scrub. Each of the last commit's four joins of over 2 s began while another worker was paused or had just
vanished, which the judge does not excuse. The 16 s were spent behind the three pulls of one misbuilt joiner.

With NAT, stable members and workers' own saves, it ran on virtual machines of 4 cores at about ten commits from `b288e8d` to `124fef7`, and nothing was wrong but the times below.

## What it found

Wrong answers and losses:

| finding | outcome |
| --- | --- |
| A member was outvoted and repaired inside one open step. `commit` called its first gradient dropped and its second used, but the update held the first, from the corrupt state. Only the weights and values of each offer showed it. | Fixed before `bdd7a1a`. |
| One flipped bit overwrote nine right copies, and every later checkpoint. A hung proven member woke to break a tie, and was dropped by that step. The only one left had flipped after giving its root, and outvoted it and eight newcomers. | Since `c6cf6cc`, newcomers that differ from a sole proven member keep their states. |
| After `recover` under a budget, survivors with the right bytes pulled from the one new member, which could not cover the state. They spoiled their copies, and twice the run was lost. | Since `c6cf6cc` they replay. |
| A gradient of a newcomer whose `apply` was wrong in one part was used, since that part had landed last. | Such a join ends with an audit. |

Stops and delays:

| finding | outcome |
| --- | --- |
| A joiner whose trainer hung just after its first `commit` stopped everybody for 10.2 s. | Fixed in `3fab20f`. |
| One paused member of six cost 4.8 s. | The likely cause, long timeouts in a member that had itself been paused, was changed. |
| The group waited 3, 7 and 18 s for a member in mid-repair. | Fixed in `92b4acd`. |
| A hung trainer and then a cut cost 3.2 to 3.7 s, and with stripes gaps reached 7.8 s. | [Each fault has its own deadline](bugs/two-faults-in-a-row-add-up.md). The judge still allows only 3 s. |
| A joiner that was cut off took its silent donors for too small, and fell back for good. | Fixed. |
| A standby was promoted in the millisecond in which an audit outvoted it. It repaired itself, and never became a member. | A promotion outlasts the repair. Fourteen tries by hand missed that window, and the simulator hits it. |
| A join that waited for a founder did not notice that its sidecar had died. | Fixed in `f6bf29b`. |
| `worker.save` under a budget asked for a later step, which its own trainer could not reach. 32 MB took up to 12.8 s. | Since `f6bf29b` it writes from the capture, in 0.2 s. |
| A hidden joiner stalled its first sum in stripes, since it was found hidden only after it had a rank. Eight of nine cost 1.1 to 2.0 s, against 0.16 s. | After `f91ae89` the median is 0.3 s. Ten of 61 still cost 1.0 to 2.0 s, for a cause that was not found. |
| When 135 members got SIGTERM together, one sidecar outlived its trainer and held the port. | `3c5e3ed` ends a sidecar whose tasks outlive their cancellation. That cause was read from the code. |
| With no parts and a budget, a recovery left too few donors for the group to grow back. 15 joiners of 2 GB from one founder took up to 70 s. | Both stood at `124fef7`. |
| The warning of a stall flapped 150 times in 1.3 s, and the manual lacked two behaviors of `commit` in a repair. | Both were changed. |

Growth:

| finding | outcome |
| --- | --- |
| Sidecars grew from 85 to 165 MB, and from 175 to 280 MB, long after the log had filled. | They trim their heaps. |
| They then climbed by 35 to 55 MB in 10 to 15 minutes, and dropped by 40 to 46 MB at once, below a peak of 143 MB. | `1ed117b` collects garbage every 10 s. The peak was then 88 MB, but three of four still rose by 9 to 23 MB in ten minutes, which [proves no bound](bugs/sidecars-may-grow.md). |
| With sums in stripes, a sidecar's threads went from 70 to 260 in two minutes of churn. | Streams to departed members close. |

A stopped trainer died of SIGHUP as the shell that had started the supervisor ended, [as any stopped process does](bugs/failures-seen-once.md). Clients have had their own sessions since, and it has not recurred.

The runs on separate machines also showed that [bytes which come twice cost time](wasted-bytes-on-real-machines.md).

## Where the check was wrong

| mistake | now |
| --- | --- |
| It blamed a 26 s stall on the group, when the supervisor had paused the only voter. The excuse written for that then hid both real stalls of 10.2 s. | Only a supervisor's own faults in a gap's first 3 s count, and only against members that may vote. |
| It took descriptors that rise and fall with roles for a leak, and the log's first minute of filling too. | It allows one for each member, and leaves that minute out. |
| Faults that fell due during a recovery all struck at its end, and killed the new run. | They are dropped. |
| Voters that were killed in turn were evicted in turn, and the group lived. | They are stopped first. |
| It counted a sample's failures by index, and a use in the next epoch hid them. | It counts by batch. |
| It gave some joiners only hidden neighbors, and blamed them for waiting. | Each lists every resident that it can dial. |
| It held its own flipped bit against a refused joiner, a standby's wait against `live`, joins beside its own cuts against promise 5, and a reload after `recover` against the worker. | It excuses each. |
| Steps in stripes seemed to have slowed from 0.48 to 0.96 s. | The machines differed. In turns on each of three, the two commits were within 0.06 s. |

These weaknesses stood at `124fef7`:

- Its limit for memory, 25% and 16 MB, passed a run whose growth is plain in the samples. Read the "most growth" lines of a long run as well as the verdict.
- `flat` names sidecars whose last samples fell while they served joins, and every run in stripes, whose shared buffers level off near 200 MB.
- The supervisor's 1.5 s between a step and a kill suits seven voters. With three, two kills 1.2 s apart ended a run.
- Python can discard the `SystemExit` of the client's SIGTERM handler inside a weak reference's callback, and the client's random bytes can become a NaN, which fails `older_restore`. Each happened once.

## Its last long runs

**No state, update, sample or checkpoint was wrong.** Promises 1 to 4 and 6 held in every run. Promise 5, and the judge's bounds on gaps, waits
and growth, did not always. All machines were virtual, with 4 cores of an AMD EPYC, and the trainer was the check's client.

### 2 GB on separate machines

At `e7fb335`, with seed 10001: eight machines in four sites 30 to 80 ms apart, half of them tuned, each with two residents and a visitor.
In 720 s they met 335 faults from the supervisors, five partitions, three losses of power, a paused machine and packet loss.
Their traffic is tunnelled. Plain TCP brought a machine 2.9 to 5.0 Gbps from the other seven, which is 3.2 to 5.5 s for this state.

| | count | median | p95 | worst |
| --- | --- | --- | --- | --- |
| joins on healthy links, some with a donor on the same machine | 55 | 2.75 s | 8.13 s | 12.22 s |
| training lost to a join that met no fault | 3 | 1.63 s | | 1.85 s |
| promotions | 27 | 0.08 s | 0.15 s | 1.09 s |
| `worker.save`, and restoring its file | 45 | 8.4 s | 13.3 s | 17.4 s |
| gaps between steps | 563 | 1.03 s | 2.78 s | 5.63 s |

The judge compared 9,795 hashes of the whole state, across 76 reloads. No donor paused for over 97 ms. One slow machine set the pace of most steps.

| broken | by |
| --- | --- |
| `5` | 41 of those joins took over 2 s, and two cost the group over 1 s. |
| `gap` | 19 gaps. Most met a trainer that hung or saved, whose deadline is three of its own steps. |
| `live` | One worker was unused for 30 s, of which its save took 17. |
| `flat` | One trainer that was sampled in its repairs, and the threads of three sidecars, which went from 7 to at most 39. |

### On one machine

At `124fef7`, each job had a machine to itself for 420 s of faults. The links have no delay. Each lost its majority twice and was recovered.

| job | seed | `--tuned` | faults | joins, promotions | reloads | joins on healthy links: count, median, worst | worst gap | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Rolls under a budget | 10201 | 0.5 | 226 | 82, 13 | 43 | 23, 0.91 s, 1.89 s | 3.06 s | `gap` once |
| Rolls with no budget | 10202 | 1 | 239 | 70, 13 | 49 | 16, 0.83 s, 1.68 s | 3.62 s | `gap` once |
| Each donor holds a share | 10203 | 0.5 | 210 | 68, 11 | 46 | 19, 0.60 s, 2.68 s | 3.09 s | `5`, `gap` and `live`, once each |
| One step | 10204 | 0 | 224 | 80, 17 | 39 | 25, 0.47 s, 1.15 s | 2.71 s | none |
| Sums in stripes | 10205 | 0.5 | 204 | 83, 12 | 66 | 16, 0.66 s, 2.99 s | 4.51 s | `5` by two joins, `gap` five times, `flat` |

A sixth run (10206) had updates of 3 MB, and stable and undialable members. It broke only `live`: the supervisor killed two of its three voters within 1.2 s,
and the group stopped and said so, as the manual has it.

Of the 18 drills, all passed with parts (seed 10301), and 17 without (10302). In `older_restore`, the client's random bytes had become a NaN, so `pull`
rightly exited with 4 where the drill expects 0. The judge caught 62 of 63 planted violations, in a record of `3bd3a14`. It missed the leak of memory.

### What remains

These broke promises. The README's [known issues](../README.md#known-issues) say which are still open.

| label | when | what happens |
| --- | --- | --- |
| `5` | A worker that cannot be dialled joins a group that sums in stripes. | With no fault, 10 of 61 such joins cost the group 1.0 to 2.0 s. The median is 0.3 s. |
| `gap` | A bit flips while a senior proven member's trainer hangs. | Steps stop with the cause `jury`, for 3 to 7 s, and once for 21 s in a group that had shrunk. |
| `live` | Such a state is being repaired while another joiner is cut off and a donor hangs. | One repair took 31 s. Its cause was not traced. |
| `flat` | Updates are summed in stripes, or a worker's role changes. | The judge's bound leaves out the updates' shared memory, which levels off near 200 MB. It also takes a new role's streams for growth. |
