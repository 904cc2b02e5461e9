# The promises, and what checks each

A model that wrote none of the code made this list from the README and the manual of 0.6.0, starting from the list of 22d16f27. The B's are the project's original brief.
A star marks the 28 that are new and the 38 whose wording has changed. [The last check](last-check.md) describes the two loads and their records.

Of the 239 promises, the records check 47 whole and 64 in part. The other 128 are **not checked** there, and rest on the tests, the lab and the benchmarks.
A rule is named after the first promise that it was written for. "Held" means that no record broke that rule.

## B. The brief

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| B1 | A joiner enters the training group only after it holds every shard, each verified by checksum and all from one single step. | both: `B1`, `I12`, `J1/I3` | Held. |
| B2 | Serving a transfer never changes a donor's state or its step sequence. | both: `B2`, `J1/I3` | Held. |
| B3 | If donors fail, their unfinished shards are reassigned. | both: `live` | Held in part: only that the joins end. |
| B4 | If no live donor holds a shard at the chosen step, the join is refused and retried at a newer step, and it is never committed partially. | both: `B1`, `A4`, `J1/I3` | Held. |
| B5 | Other workers never use a joiner's gradients before its join is committed. | both: `B5`, `J4` | Held. |
| B6 | A crashed joiner leaves no trace in the group. | both: `B5`, `J4`, `G1` | Held. |
| B7 | With healthy links, 95% of joins finish within 2 seconds. | | Not checked. |
| B8 | With healthy links, each donor pauses training for less than 1 second per join. | both: `B8` | Held in part: only the library's own figure. |
| B9 | At 200,000 shards, setup and framing costs do not make the system follow a plan that looks optimal by bytes and loses to coarser shards. | | Not checked. |
| B10 | When a donor drops from 10 to 0.5 Gbps, or dies midway, its queued shards are stolen back and do not finish 20 times late. | | Not checked. |
| B11 | Although donors advance one step every 400 ms, shards of step N and step N+1 are never mixed. | both: `B11`, `J1/I3` | Held. |
| B12 | When 25 nodes join at once, they do not crush the same fast donors or slow training. | | Not checked. |
| B13 | The state is cut into equal shards and pulled from many peers at once, each shard goes to the neighbor with the smallest delay + per-shard cost x (queue length + 1), and the plan is made again as measured rates change. | | Not checked. |
| B14 | A new or replacement worker pulls its full state (24 GB of weights and optimizer state, for a 7-billion-parameter model) from 6 to 10 neighbors, on links of 1 to 25 Gbps and 2 to 80 ms, and rejoins in about a second without stalling the job. | | Not checked. |
| B15 | The job runs on 160 workers of five labs in four regions, with no central scheduler, while machines are preempted or added about 40 times a day. | | Not checked. |
| B16 | It runs locally as processes on shaped links (bandwidth and latency), with about 300 MB of synthetic checksummed tensors. | | Not checked. |
| B17 | The system itself is written in Python, with only small native modules for measured hot spots. | | Not checked. |

## G. Group, history and failures

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| G1 | No two workers of a run ever apply different updates at one step; a kill, pause, partition or restart may cost time, but never a right answer. | both: `G1` | Held. |
| G2 | A decided update is never lost while a majority of the voters lives. | both: `G1`, `G4`, `C8` | Held. |
| G3 | A gradient counts at most once, even when a sum is repeated after a failure, and every worker knows whose gradients counted. | both: `A1/G3`, `A2`, `D1` | Held. |
| G4 | `join` never starts a run, so a worker that restarts while cut off cannot begin a second history; workers ignore the messages of other runs. | both: `G1`, `G4` | Held. |
| G5 | With half of the voters or more unreachable, training stops and goes on when they return; if they are dead or restarted, it stops until `recover`. | both: `G1`, `live` | Held. |
| G6 | A gradient with a NaN, an infinity or a weighted value over 8e34 is left out, and its worker is named in the log and in `nonfinite`. | core: `G6` | Held in part: only NaN. |
| G7* | Three members survive any one death, five any two at once, seven any three, and nine or more any four or any region with under half of them. Members that rest or were just admitted do not count. | both: `live` | Held in part: a needless `recover` would pass. An earlier run led to the exception for resting members. |
| G8 | While three or more `stable` workers, standbys or holders live, only they vote and all others may die together, from about 5 s after they join or a run starts, also after a handover or recovery. | | Not provoked: no disaster met three undisturbed holders. Two of three losses of most trainers needed no operator, and the third came just after a holder had left. |
| G9 | When a worker leaves, or its processes crash or are killed, the group goes on with no timeout. | core: `G9/G16` | Held for the core API, with gaps of up to 0.8 s. Not timed under streaming. |
| G10* | When machines die, pause or are cut off and a majority of voters remains, training pauses once, for under 3 s, however many go. A fault that interrupts a large sum can miss this. | core: `G10` | Held for the core API with small sums, with gaps of up to 1.5 s. Not timed under streaming. |
| G11 | A worker that was paused, cut off, damaged or wrongly evicted comes back inside `commit`, which logs why it waits. | both: `G11`, `live` | Held. |
| G12 | The group waits about three steps, and at least 2.4 s, for a hung trainer, and then goes on without it until it wakes. | core: `G12`, `G10` | Held, with gaps of up to 2.6 s. |
| G13* | When one link between two members fails, both remain members and may miss the steps of about 5 s. A paused worker accuses nobody when it wakes. | core: `G13` | Held. |
| G14 | A worker that lacks threads, descriptors or host memory keeps its state, counts as paused, and waits for up to ten minutes. | | Not checked. |
| G15* | Dead voters are replaced within 5 s, another voter takes over from a dead leader, and the sidecar of a dead trainer hands its vote on. | both: `live` | Held in part: not the 5 s. |
| G16* | Voters may leave together without stopping the run, if they live until `close` returns. | core: `G9/G16`, `J5` | Held. |
| G17* | A step waits for a member's values only until a deadline. One that keeps missing is named and rests, and at most a third of the members do. | both: `live` | Held in part: not the deadline, the name or the third. |
| G18 | A worker that cannot even receive the updates leaves the group, and its `commit` waits until the link recovers. | both: `live` | Held in part: only that it comes back. |
| G19 | The sidecar leaves the group and ends when its trainer ends, however that happens; votes and heartbeats never wait for the trainer's interpreter lock. | both: `G9/G16`, `live` | Held in part: not the lock. |
| G20 | Members behind NAT or a firewall are found out and train as usual; a run needs one member that all can dial, and with two it survives the death of either. | both: `live`, `D1` | Held in part: one member behind NAT. |
| G21 | There is no scheduler: up to nine voters, spread across regions, decide for up to 4,096 members, and the founder has no special role once the run has its founding size. | | Not checked. |
| G22* | When routes between regions fail, both ways or one way, steps go on while most voters are linked with one of them, directly or through one other member. | both: `G22` | Held in 40 lone failures of a route, of which 2 were under streaming. |
| G23* | During such a failure all gradients count again after about 5 s if some voter reaches everybody, and after about 8 s through one relay. | core: `G23` | Held in part: in 5 long failures, and not through a relay. |
| G24* | A leader whose own link holds the syncs up hands the lead on, and `status` names a broken route. | | Not checked. |
| G25* | A worker's memory, threads and descriptors do not grow with the length of the run. | both: `flat` | Held in part: sidecars grew while their logs filled, and no large worker lived for over nine minutes. |

## I. Integrity of state

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| I1 | A worker with a damaged state repairs itself from another copy, and keeps its old state until the new one is verified, even if all its donors die halfway. | both: `I6`, `I4`, `B2` | Held in part: not with all donors dying. |
| I2 | A repair that is short of memory keeps the old state on disk, and waits and tries again if there is no room there either. | | Not checked. |
| I3 | Under streaming, a bit that flips in the synced weights or momentum between two syncs reaches no other worker and no checkpoint. | streaming: `J1/I3`, `C1` | Held. |
| I4 | That streaming worker fetches the part from any sound copy; with none, it writes a rescue file and raises `NotReproducible`. | streaming: `I4` | Held in part: not with no sound copy. |
| I5* | Any other state is checked before each gradient and each save, so no gradient of a damaged state counts. | core: `I5`, `C6` | Held. |
| I6* | A flip between two commits is found by the worker's own seal and repaired. One inside `apply` takes two other copies to outvote. | core: `I6` | Held in part: not inside `apply`. |
| I7* | For a gather, a `peak` far above the usual makes the step wait longer for members to confirm the state. | | Not checked. |
| I8* | A pair that disagrees about the result of `apply` writes rescue files, and both raise `NotReproducible`. | | Not checked. |
| I9 | A newcomer whose `apply` differs fails alone with `NotReproducible` while one proven member responds, and no number of them outvotes a proven member. | | Not checked. |
| I10 | A worker that has only copied its state from one member has no vote on the root, and two independent votes beat one. | | Not checked. |
| I11 | If two roots each have two votes, the longest-serving proven member's program wins; in any other doubt nobody's state is overwritten. | | Not checked. |
| I12* | No joiner inherits a flipped bit, but for one inside its only donor's `apply`, which is repaired at the next step. | core: `I12` | Held. |
| I13* | The run never goes on from a tensor that was changed outside `apply` and `editing`. One worker is repaired, and several that changed alike stop. | core: `B2`, `I5` | Held in part: only one worker's change. |
| I14 | A repair fetches only the blocks that differ, and so does a join with `reuse_state`. | | Not checked. |
| I15* | A streaming worker's frozen weights are checked before they are served or saved, and at each commit, so no step from a flipped one counts. | streaming: `I15`, `D1` | Held in part: only one rank, and at commits. |
| I16* | Inside `editing` nothing is served or saved. A worker that edits differently is outvoted, and `undo=True` puts every bit back. | | Not checked. |

## J. Joins, standbys and holders

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| J1 | A joiner is admitted only once it holds the whole state of one step, verified by checksums, and has compared its roots with the group's after replaying. | both: `B1`, `I12`, `J1/I3` | Held. |
| J2 | Serving a joiner never changes a donor's state or its sequence of steps. | both: `B2`, `J1/I3` | Held. |
| J3 | If a donor fails, the others send its share; if none still holds the step, the joiner tries a newer one; a join never succeeds in part. | both: `B1`, `A4`, `live` | Held. |
| J4 | Nobody uses a joiner's gradients before it is admitted, and a joiner that crashes leaves no trace. | both: `B5`, `J4` | Held. |
| J5 | A standby outlasts the group until it is stopped, and `pull` can save its copy and `recover` can start a run from it. | core: `J5`, `C1` | Held. |
| J6 | With five stable holders on separate machines, any two of them and all the workers may die at once, and the run goes on when the first replacement joins. | | Not provoked, as for G8. |
| J7 | The group trains on during a join: a slow joiner never holds up a donor's trainer, the group's traffic goes first, and nobody waits for a trainer that is still starting up. | both: `B8` | Held in part: only the library's own figure. |
| J8 | A joiner whose links cannot carry the updates is refused, as is one with a part that does not fit the donors' budgets together. | | Not checked. |
| J9 | `join` and `standby` wait `founder_wait_s`, 600 s by default, for a neighbor to be in a run, and then raise `JoinRefused`. | | Not checked. Joiners that found only a standby and a holder of a stopped run were refused after 10 s. |
| J10* | With healthy links, 95% of joins finish within 2 s, and each costs the group under 1 s. Large states, slow links, crowds and NAT miss this today. | | Not checked. |
| J11 | A join takes about 8 x state bytes / min(sum of the donors' links, the joiner's link), plus 5 to 10 round trips and the time to apply the updates that pass. | | Not checked. |
| J12 | Each equal shard goes to the donor that would finish it first by the rates measured so far, so faster donors send more. | | Not checked. |
| J13 | Joiners that are near each other share one download, so each byte crosses their shared link about once. | | Not checked. |
| J14 | Every pull packs floats without loss, saving up to a seventh for float32 and 29% for bfloat16. | | Not checked. |
| J15 | A donor's copies stay within `snapshot_budget_bytes`: usually a twelfth of a state with parts and at least 128 MiB, and up to twice a state without. | | Not checked. |
| J16 | One live address in `neighbors` is enough, and the list may hold dead workers and the worker itself. | both: `live` | Held in part: all are listed. |
| J17* | `prepare` returns at once, warms the links, and is taken over by the next `join`, `standby` or `found` with the same credentials and addresses. | both: `B1`, `live` | Held in part: not the warming. |
| J18 | A standby's `wait()` returns a `Worker` on `promote()`, on SIGUSR1, or when the group is below `wanted_size` or has no member with the right state; promotion takes one decision whatever the state's size. | both: `B1`, `live` | Held in part: not how soon. |
| J19 | `swarmfill hold` keeps a live copy of a streaming run with no model, GPU or PyTorch, and serves joiners, over loopback if both advertise one host. | streaming: `J1/I3`, `C1` | Held in part: not over loopback. |
| J20 | `swarmfill.follow` yields the trainers' step and a copy of the latest weights, waits while the run is stopped, and raises `HandedOver` at a handover. | streaming: `J20` | Held in part: only the weights. |
| J21* | For a streaming run, `prepare` pulls the state and keeps it current, and `join` builds on that copy. After a stop, a handover or other settings, `join` goes on as without it. | streaming: `J1/I3`, `live` | Held. |
| J22* | An early copy has no vote, is never promoted, is no survivor for `recover`, and does not reach a forked child. | | Not checked. |
| J23* | Any number of workers may start at once. A member serves 64 newcomers at a time, and passes the rest on or has them wait. | streaming: `live` | Held in part: only crowds of up to 14. |
| J24* | A holder that falls behind is shown as lagging, and gives up its vote until it catches up. | | Not checked. |

## A. The core API

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| A1 | `update.mean` is the weighted mean of exactly the `contributors`' gradients, all zeros if none was usable and empty before the run's first; `payload` is their weighted sum. | core: `A1/G3` | Held. |
| A2 | `Commit.used` truly says whether the gradient is in the update, with `None` only if the worker cannot know, and `reloaded` says whether `apply` missed steps. | core: `A2` | Held. |
| A3 | The state is intact after `ConfigError`, `CredentialsError` and `AddressUnavailable`, and after `LayoutMismatch`, `UnsupportedValue` and `WorkerClosed` unless the error says otherwise. | core: `A3` | Held in part: only `WorkerClosed`. |
| A4 | After `JoinRefused` the state is partly overwritten only if `state_changed` is true, and `found` then refuses it. | core: `A4` | Held in part: not the refusal. |
| A5 | A wrong declaration of `parts` or `touches` costs only time: the state is pulled again in one piece, and `report.fallback` says why. | | Not checked. |
| A6 | `interrupt()` works from any thread, also through `on_start` during `found`, `join` or `standby`, and a waiting call raises `WorkerClosed`. | core: `A3`, `live` | Held. |
| A7 | `commit` raises `TypeError` or `ValueError` for a bad gradient, weight or length, and the worker carries on; any other exception, including one from `apply`, closes it. | core: `A7/A13` | Held in part: only lengths. |
| A8 | A join loads nested dicts, lists and tuples of arrays and plain values in place, and raises `LayoutMismatch`, with the name, for another shape or type. | core: `A8` | Held in part: not the mismatch. |
| A9 | `apply` may add, remove and replace arrays, and a joiner whose state began like the founder's follows that. | core: `B2`, `I12` | Held. |
| A10 | A joiner, or a standby at its promotion, gets one member's seeded state. | core: `A10` | Held. |
| A11 | `apply` runs only on the caller's thread, inside `join`, `commit`, `poll` or `wait`; `step` counts the updates, and `rank` and `size` change only between steps. | core: `A11` | Held. |
| A12* | `"gather"` delivers each contributor's bytes, up to 2 GiB for the group. The quantized reductions sum rows of 34 or 18 bytes with no bias, and those that end in `z` keep a zero. | streaming: `T12`, `D1` | Held in part: only the sums of `quantized4z` and `quantized2z`. |
| A13 | The gradients' length can change if every worker changes it at one step, or through `next_length`, of which the group takes the median. | core: `A7/A13` | Held in part: not `next_length`. |
| A14 | `commit(None)` takes part with no gradient, `poll()` applies what has arrived without waiting, and a timely `note` of up to 4,096 bytes reaches every `apply`. | core: `A14` | Held in part: only short notes. |
| A15 | An object with `capture` and `load` works as a state, and its `finish` is called only after every byte is verified. | | Not checked. |
| A16 | `Config.load` takes the file, then the environment, then keywords, a later one winning; an unknown key or variable, or a wrong value, raises a `ConfigError` that names its origin. | | Not checked. |
| A17* | `transfer.pull` needs no group, takes any number of servers that vote on the root, and raises `JoinRefused` if their budgets cannot hold the state. | | Not checked. |

## T. The PyTorch adapter, DiLoCo, streaming and ranks

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| T1 | `Replica` keeps the model, optimizers, schedulers, scaler, average and `extra` objects equal on all workers, and `commit` stands for clipping, the steps and `zero_grad` on the weighted mean gradient. | | Not checked. |
| T2* | A change to the weights, optimizer or scheduler outside `commit`, a write through `.data` included, is undone or raises `NotReproducible`. | | Not checked. |
| T3 | A gradient that overflows is left out and the scale backs off everywhere; if none is finite, the optimizer skips the step and the scheduler still moves. | | Not checked. |
| T4 | A joiner with another model, kind of optimizer, `clip_norm` or `compression` gets `LayoutMismatch`; any other takes on the group's optimizer settings. | | Not checked. |
| T5 | A joiner whose optimizer gives other bits than the founder's on fixed inputs is refused; `AdamW`, `SGD` and `Muon` of `swarmfill.torch.optim` and the default outer steps give the same bits on mixed machines. | | Not checked. |
| T6 | A state dict with anything but dense tensors, arrays, plain values and their containers, or an optimizer that needs a closure, raises `UnsupportedValue`. | | Not checked. |
| T7 | An unchanged program restores the replicated state bit for bit; another model, or another kind or grouping of optimizer, raises `LayoutMismatch`. | streaming: `C1`, `J1/I3` | Held in part: only the state's bits. |
| T8 | A restore applies and logs each changed setting, a new rate or schedule as if from step 0 with the moments kept, and raises an error naming any ambiguous value until `prefer` decides. | | Not checked. |
| T9* | Both DiLoCos hold back an offer over eight times the median and log its sender, which starts again from the group's weights. A lone founder is not checked. | streaming: `T9` | Held in part: only streaming. |
| T10 | With a sampler, a held-back offer's batches go to another worker and count in full if its offer is as large; without one, the offer is clipped. | streaming: `D1` | Held in part: only with a sampler. |
| T11 | Under streaming, an inner step with a gradient that is not finite is skipped, and a worker whose live weights are not finite starts again from the synced ones. | streaming: `T9`, `D1` | Held. |
| T12* | Under streaming, steps taken during a sync are kept, rounding errors go out with the next offer, and an offer that misses its sync goes out with that part's next. | streaming: `T12`, `D1` | Held. |
| T13* | A streaming worker that dies or pulls the state again loses only its unsent progress. | streaming: `D1` | Held in part: the sampler makes up for it. |
| T14 | Streaming workers that stop at one step get the same `synced()` weights; if a last sync takes over 30 s, `synced()` raises `WorkerClosed` and `stale=True` returns what the worker has. | streaming: `T14` | Held in part: not the timeout. |
| T15* | A weight that no worker moves, such as a pruned one, stays exactly as it is. | | Not checked. |
| T16 | Both DiLoCos average persistent floating-point buffers except `unsynced_buffers`; streaming averages up to 262,144 values or one for 256 parameters, and names the rest in a warning. | streaming: `T16`, `T14` | Held in part: one small buffer. |
| T17 | A common library's inner optimizer that keeps a copy of the weights does not undo the averaging, and any other copy that is noticed raises an error that asks for `weight_copies`. | | Not checked. |
| T18 | Under streaming, one sync waits 1 s for a hung trainer, which is dropped after ten minutes and a round; a slow worker is waited for only if at most a quarter slower. | | Not checked. |
| T19 | If a rank dies, its worker leaves at once and no partial gradient counts; the other ranks raise `WorkerClosed` or are ended after 20 s, and `torchrun --max-restarts` joins again. | | Not checked. |
| T20* | The ranks of one host, under FSDP2, DDP, or tensor or expert parallelism, are one worker and all get the same results. Workers may differ in their meshes, and a checkpoint restores into any. | | Not checked. |
| T21* | The constructor refuses FSDP1, quantized weights, parameters outside the wrapper, and the listed `Replica` options with several ranks. | | Not checked. |
| T22 | Under `DiLoCo`, a round ends when the faster half has finished it, slower workers contribute the steps that they took, and weights are equal between rounds. | | Not checked. |
| T23 | A join or restore fills a model on `meta`, `after_step` runs also for replayed steps, and `worker.ready()` makes a joiner's first gradient count. | | Not checked. |
| T24 | The adapter divides the state into parts by itself, or pulls it whole and says why in `replica.state.unparted`. | | Not checked. |
| T25 | An update takes 4 bytes a parameter, 0.53 at 4 bits or 0.28 at 2, and no worker's traffic grows with the group; a default 7B streaming worker needs 2.0 Gbps each way and up to 4.4 GB for syncs. | | Not checked. |
| T26 | A streaming joiner starts from the synced weights with a fresh inner optimizer, and its work counts from the next sync or two. | streaming: `J1/I3` | Held in part: not how soon. |
| T27 | On a tiny model, streaming at 4 bits ends within 1% of plain DiLoCo's loss. | | Not checked. |
| T28 | Workers on GPUs and CPUs can share a run, each choosing its `outer_device`, and the host hashes with a warning if the GPU kernel fails; today's code has never run on a GPU. | | Not checked. |
| T29* | The run records its inner optimizer's kind, rates and schedule. A joiner with others gets `LayoutMismatch`, unless it has `inner_differs` or a higher `inner_revision`. | streaming: `live` | Held in part: only `inner_differs`. |
| T30* | With `samples_per_step` the schedule ends with the data, and `samples_used` and `tokens_used` are exact once it has ended. | | Not checked. |
| T31* | A small frozen vector beside trained matrices is averaged like a buffer. A gradient for a layer that was unfrozen or added is refused before anything changes. | | Not checked. |
| T32* | A worker whose uplink cannot carry every offer makes as many as it can send, and no step waits for it. | | Not checked. |
| T33* | The README's streaming loop works with a model on `meta`, which a join or a restore fills. | streaming: `J1/I3`, `T14` | Held. |

## D. The Sampler

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| D1 | Each sample is in exactly one update of each epoch, through joins, deaths and restores. | both: `D1` | Held. |
| D2 | Under streaming, a dead worker's unsent batches are handed out again, and count only in the parts that lacked them. | streaming: `D1` | Held. |
| D3* | A batch that cannot be loaded, gives a gradient that is not finite, or kills its worker is tried on others. It is given up after three failures, or up to 20 if overflows or preemptions could explain them. | streaming: `D4` | Held in part: not the counts. |
| D4 | Every skipped sample is logged with its index and counted in `sampler.skipped`; good samples go only with a bad one's batch. | both: `D4`, `D1` | Held in part: not the log. |
| D5 | If many samples suddenly fail to load, the worker assumes an outage and waits five minutes; a large corrupt file costs one such wait. | | Not checked. |
| D6 | The last worker writes a rescue file before a batch that may have killed another, and puts off one that clearly did. | | Not checked. |
| D7 | Samples that are put off are counted in `sampler.owed`, do not hold up the epoch, and are handed out once there is a second worker, also after a restore with `size=2`. | | Not checked. |
| D8 | `worker.batches` takes `DataLoader`'s options, ends when the group has used all the data, calls `set_epoch`, and makes augmentation differ by epoch and not by worker. | streaming: `D8` | Held in part: only its end. |
| D9* | A joiner takes on the run's sampler settings, and its `length` and `fingerprint` must match. | | Not checked. |
| D10* | At a restore, a new `seed`, `shuffle` or `block` applies from the next epoch and other settings at once, and no used sample comes again. A new `length` starts again, unless it is `appended`. | streaming: `D1` | Held in part: only `seed`, `batch_size` and `inner_steps`. |
| D11 | The sampler works with any framework through `state`, `batch`, `advance`, `put_back` and `forecast`, and its shuffle takes no memory. | core: `D1` | Held in part: only `batch` and `advance`. |
| D12* | Each batch holds a mixture's sources in proportion, and weights and batch sizes change at their counts of samples. | | Not checked. |
| D13* | Workers of other labs are never dealt a lab's own source. A run that ends without some of it counts that in `owed`. | streaming: `lab`, `D1` | Held. |
| D14* | With `block`, a worker reads only a few blocks at a time from its own reserve, and each sample is still used once. | streaming: `D1` | Held in part: only that each is used once. |
| D15* | Sources can be added, grown or dropped at a restore or a handover, and `skip_samples` deals none of the next so many. | | Not checked. |

## F. The framework connectors

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| F1 | Under `Trainer`, Accelerate and Lightning, each sample is used once in each epoch, and the schedule ends with the data even while workers are missing. | | Not checked. |
| F2 | Whatever would make workers differ raises an error that names it, such as several devices, iterable data, custom samplers, clipping by value, `ReduceLROnPlateau` or `load_best_model_at_end`. | | Not checked. |
| F3 | `Trainer` and Accelerate rename a checkpoint folder only once it is whole; a save in place keeps a spare copy, which a resume reads if the folder is damaged. | | Not checked. |
| F4 | One worker writes each `Trainer` checkpoint, `group.leads` is true on one worker at each step, and another saves if the writer leaves. | | Not checked. |
| F5 | The tool's checkpoints record which samples are used and resume with any `size`, on the founder alone; under Lightning any worker's checkpoint will do. | | Not checked. |
| F6 | The state of callbacks and registered objects is the group's, and a join or resume that cannot get it up to date is refused, unless `allow_stale_callbacks=True`. | | Not checked. |
| F7 | A program's own saving code runs at most four times for one save, and if it writes other files each time, a resume raises `ConfigError` and names a marker. | | Not checked. |
| F8* | With shared callback state, the group waits 30 s for a trainer that hangs in a step and ten minutes for one in its own hooks, and an idle worker's repeated batch is discarded. | | Not checked. |
| F9 | Under `Trainer`, the step, the logged loss and early stopping are the group's, and any other request to stop ends only that worker. | | Not checked. |
| F10 | During a step no two workers draw the same random numbers, and between epochs the program's own generators are put back. | | Not checked. |
| F11 | A resume with a data set of another length goes on at the same share of its epochs; Accelerate does so only for an unfinished run whose schedule follows the data. | | Not checked. |
| F12 | A program becomes a worker with at most five new lines, and a library that lacks a needed private name raises `ConfigError` on import. | | Not checked. |
| F13 | The torchft transport fetches a state, with DTensors too, from all healthy replicas at once onto the CPU, and refuses strided shards. | | Not checked. |
| F14* | torchtitan and `Trainer` each become one streaming worker with all the ranks of a host. The file `found` decides how it starts, and `train()` returns with the group's weights. | | Not checked. |

## C. Checkpoints, buckets, rescue files, recover and export

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| C1 | `pull` saves one verified step, from a running group or the survivors of a stopped one, and `--resume` continues an interrupted pull. | both: `C1` | Held. |
| C2 | A crash or a full disk never damages the last checkpoint; on a full disk the least valuable files are deleted. | streaming: `C2` | Held in part: not a full disk. |
| C3 | A state that is of an earlier step, has gained NaN or infinity, or is of an unrelated run is saved beside the checkpoint and never over it, and `pull` exits with 4 or 5. | streaming: `C3/C4` | Held in part: only earlier steps. |
| C4 | A restored or recovered run takes the file over once it has caught up. | streaming: `C3/C4` | Held. |
| C5 | Six earlier checkpoints (or `--keep`) stay, spread over about three days, with the last of each former run, the last that several workers confirmed, and any that the user has renamed. | streaming: `C2`, `C1` | Held in part: only that what stays is sound. |
| C6 | `worker.save` writes the worker's own step with no other member, and many workers may save to one path at once. | both: `C6` | **The rule broke once:** a late save's URL in a bucket was gone after later steps had been saved. Nothing was lost. |
| C7 | `restore` checks every byte of a file before it loads anything, and refuses a file that another program has rewritten. | | Not checked. |
| C8 | `recover` starts a new run from the survivors' newest step, they all move to it, and only the steps that no survivor saw are lost. | both: `C8`, `G1` | Held. |
| C9 | `recover` asks first, leaves a live run alone, and changes nothing if no survivor's state is clearly right, until `--from` chooses one. | streaming: `G4` | Held in part: only that a live run is left alone. |
| C10 | A survivor that was paused or cut off moves to the recovered run when it returns, unless it is over two steps ahead, and then `pull` can save its copy. | both: `live`, `G1` | Held in part: not the two steps. |
| C11 | A worker that may be about to lose the only copy of some work, as when it becomes the last member or raises `NotReproducible`, writes a rescue file that restores, and logs its path. | streaming: `C2`, `C1` | Held in part: only that those written are sound. |
| C12 | The rescue file goes to the first of `$TMPDIR`, the system's two temporary folders and the working directory that is on a disk with room for two copies. | | Not checked. |
| C13 | `restore` refuses a rescue file with damaged parts, and `mend` combines the sound parts of several, accepting damage only with `keep_damage=True`. | | Not checked. |
| C14 | In a bucket nothing is overwritten and the manifest is written last, so a killed writer harms nothing, and the current checkpoint follows the same rules as on a disk. | streaming: `C2`, `C3/C4` | Held in part: only what readers see. |
| C15 | After a restore from a bucket fails midway, `found` refuses that state until a restore or join succeeds. | | Not checked. |
| C16 | After a SIGTERM that the program handles, a `commit` that waits for a stopped group gives up within 5 s, so that the worker can save. | streaming: `C6`, `live` | Held in part: not the 5 s. |
| C17 | Training goes on during a pull, unless the donors lack the memory to keep that step. | | Not checked. |
| C18* | A holder writes a checkpoint at each `--every`, at a handover and when it is stopped, and nobody waits for that. | streaming: `C1`, `C6` | Held in part: only that they are sound. |
| C19 | The four listed steps take a run back to an `-earlier` file; in a bucket, an earlier manifest restores, and a copied manifest keeps its checkpoint. | | Not checked. |
| C20 | An `s3://`, `gs://` or `az://` folder works wherever a checkpoint's path does, and a writer needs about 450 MB; only S3 is tested. | streaming: `C1` | Held in part: only S3. |
| C21 | `export` writes only the model's weights, under their own names, for `load_state_dict` or `from_pretrained`. | streaming: `C21` | Held in part: only `load_state_dict`'s form. |
| C22 | A checkpoint is a safetensors file with the listed metadata, which that library opens unless the header exceeds 100 MB. | | Not checked. |
| C23* | A run that is restored by hand gives up the one that it came from, and any other state begins an unrelated run that never takes the checkpoint's name. | | Not checked. |
| C24* | `recover` and `pull` do not take a lone survivor whose copy contradicts its seal as sound. | | Not checked. |

## H. Handover, take-over, upgrades and compatibility

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| H1* | A handover stops the run at one step, and each worker saves that step in `handover_folder`, raises `HandedOver` and restarts from it. | streaming: `H1` | Held. |
| H2 | Before the stop, workers send their unsynced progress (about 30 s for 7B at 4 bits and 1 Gbps); with `--drain 0` those batches are trained again. | streaming: `D1` | Held in part: only that each sample counts once. |
| H3* | The named worker founds the next run once a majority of the workers, or of the holders, is back. The others join it whichever of `found`, `join` or `standby` they call. | streaming: `G4`, `live` | Held in part: not the size of the vote. |
| H4 | A handover can change the release, `inner_steps`, `parts`, `bits` and the outer rate, and other `parts` make no batch count twice. | streaming: `D1` | Held in part: not the release or the outer rate. |
| H5 | A worker that cannot save in a handover keeps trying, and one that dies or misses the end joins as usual when restarted. | streaming: `live` | Held in part: not a failed save. |
| H6 | If the majority is lost during a handover and nobody has saved, `recover --cancel-handover` continues the run. | | Not checked. |
| H7 | If the new program cannot load the founder's copy, the run still starts once the program is fixed or the old one is put back. | | Not checked. |
| H8 | If the named founder is lost, `take-over` on a machine that has saved continues the run; only `--force` works without a majority, and can make two runs. | | Not checked. |
| H9 | Putting the old release back and running `take-over --force` returns the run to the handover's step. | | Not checked. |
| H10* | Workers whose protocol versions differ refuse each other. | | Not checked. |
| H11* | The checkpoints, sampler states, tools' folders and credentials of every earlier release still open. | | Not checked. |
| H12 | A streaming restore may change any setting but `precision`. | streaming: `D1`, `J1/I3` | Held in part: only `inner_steps` and `bits`. |
| H13* | A holder logs `Cannot restore` and pulls its state again if `inner_steps`, `parts`, `bits` or the sampler's data has changed. | streaming: `J1/I3`, `live` | Held in part: not the log. |
| H14* | Stable holders carry a run through a handover, so trainers may come back as new machines with empty disks. One is nominated, fetches the copy and founds. | streaming: `H1`, `G4`, `live` | Held. |

## S. Security and certificates

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| S1 | Every connection uses TLS 1.3 after four clear bytes, and every byte of state is encrypted and verified. | | Not checked. |
| S2 | Both ends must hold a certificate of the run, so nobody else can read the state, join or vote; bulk streams authenticate with a key sent over such a link. | | Not checked. |
| S3 | Nothing from the network is ever unpickled, messages have declared types and limited size, and every queue is bounded. | | Not checked. |
| S4 | A lab's authority can sign only names that begin with the lab's, and neither a request nor its answer is secret. | | Not checked. |
| S5 | A key that everybody can read is refused. | | Not checked. |
| S6 | A certificate that is wrong, expired, revoked or already in use raises `CredentialsError` or `ConfigError`. | | Not checked. |
| S7 | `revoke` shuts a worker or a whole lab out for good, the group treats it as dead, and the command succeeds only once every member has confirmed. | | Not checked. |
| S8 | Revoked names are kept in every checkpoint and in `revoked.json` beside each certificate, and copying that file to a founder keeps them out of a run from an older checkpoint. | | Not checked. |
| S9 | After its certificate ends, a worker opens no new connections and loses the old ones within a week; it warns from 30 days before. | | Not checked. |
| S10 | Certificates last a year unless `--days` says otherwise, and none outlives its signer's. | | Not checked. |
| S11 | Metrics are off by default, and a bare port listens only on loopback. | | Not checked. |
| S12 | A running worker takes up a renewed certificate at once. | | Not checked. |
| S13* | A pool's instance and an observer cannot order a handover, a recovery or a revocation. | streaming: `S13` | Held. |
| S14* | An observer can run `status`, `pull` and `follow`. It never votes, vouches for a state or serves one, whatever its `stable` says. | streaming: `S14`, `J20`, `C1` | Held. |
| S15* | Each worker that starts from a pool's secret is an instance with its own name and key, and can do all else that a worker can. | streaming: `D1`, `live` | Held. |
| S16* | Revoking a pool shuts out all its instances, a renewed pool is taken up within a second, and a copy of a running instance is refused. | | Not checked. |

## O. Operator's commands, status, metrics, alerts and deploy/

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| O1 | If all list every worker, standby and holder as `neighbors`, `should_restore` returns `True` only once each has said that it holds no state, and only on one worker with the newest checkpoint. | | Not checked. |
| O2 | `should_restore` returns `False` as soon as a neighbor is in a live run; otherwise, as when the most recent checkpoint is not the furthest, it waits and logs what to do. | | Not checked. |
| O3 | `train.py` deletes the file `found` before it founds, so a restarted worker always joins. | | Not checked. |
| O4 | `train.py` saves and leaves on SIGTERM or `systemctl stop`, and restores `checkpoint.safetensors` when `found` is empty. | | Not checked. |
| O5 | When steps stop, `status`, the log and the `stalled` metric give one of seven causes, and `status` exits with 3; with no majority, every survivor names the missing voters. | streaming: `O5` | Held in part: only the exit status. |
| O6 | The systemd unit restarts the program after any failure but exit status 2 (wrong settings, credentials or model), and the timer pulls every 15 minutes. | | Not checked. |
| O7 | `train.sbatch` runs one worker on each node, through a crash and a requeue, and a requeued job waits for any earlier node that Slurm cannot reach. | | Not checked. |
| O8 | `kubernetes.yml` runs three workers and three stable holders, with `TMPDIR` on a volume; it has never been applied, nor its image built. | | Not checked. |
| O9 | Commands exit with 0 for success, 1 if it could not be done, and 2 for a wrong argument, setting or credentials. | both: `O9` | Held. |
| O10* | `status` shows the step, loss, voters, joins and departures, each worker's and lab's rates, norms and peaks, and a mixture's sources, also as JSON. | | Not checked. |
| O11 | A departure is named `left`, `failed`, `killed`, `lost`, `slow_link` or `restarted`, by its cause. | | Not checked. |
| O12 | `doctor` measures this machine's links, predicts a join and a step, names the bottleneck, and says if OpenSSL is the slow one. | | Not checked. |
| O13 | `tune` affects only the given port, keeps its copy of the routes current, and is removed by `--undo`; tuned and untuned hosts work together. | | Not checked. |
| O14 | With `metrics` set, a worker serves each listed metric, with a help text, once its value is known, and answers 200 at `/ready` once it holds the state. | | Not checked. |
| O15* | Seven alerts fire on Prometheus 2.42: for a stall, no run, a held-back worker, a slow link, a broken route, an old checkpoint and an ending certificate. | | Not checked. |
| O16* | The two recipes for fleets run from one secret and one DNS name. Neither has run in a cloud. | | Not checked. |

## L. Lab, install and benchmarks

| id | promise | load: rules | verdict |
| --- | --- | --- | --- |
| L1 | The lab changes nothing outside its namespaces, and leaves nothing behind. | | Not checked. |
| L2* | `lab run` checks the six promises and exits 1 if one is broken. A check that could not be made is listed as unjudged, and fails the run only under `--strict`. | | Not checked. |
| L3 | The lab plays the listed events on up to 1,000 hosts over real shaped TCP, or says that it cannot and relays on loopback. | | Not checked. |
| L4 | The simulator runs the production protocol, replays a seed exactly, and exits 1 with the seed if a promise breaks or a live worker does not end up training. | | Not checked. |
| L5 | `checks/` uses only the public API and needs no root; its judge exits 1 on a violation, and found no wrong state, update, sample or checkpoint. | | Not checked. |
| L6* | With Linux, Python 3.11 or newer, a C compiler and OpenSSL 3, `pip install`, the demos, `make test` and `make wheel` work. | | Not checked. |
| L7 | The tutorial takes about twenty seconds, and after the founder is killed the other two go on without a pause and end with the same bits. | | Not checked. |
| L8* | Each figure in the README and in the benchmarks holds on the machine and commit that it names. | | Not checked. |
