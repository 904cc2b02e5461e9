# Journal

There is one entry for each design decision, with the problem, the options and their numbers, what failed, and the choice.
[`bugs/`](bugs/README.md) has an entry for each bug.

An entry describes the code of its time, and so do its line and its figures here. [The manual](../README.md#manual) describes
today's. A line says so if a later entry has **replaced** that design, or a part of it.

Older entries say "juror" for what the manual calls a proven member, and "junior" for one that has served for less time than the
longest-serving ones. [The field's usual words](vocabulary.md) translates their other terms.

## Joining

### The pull

- [Joining a state that cannot be copied](rolling-join.md). Each part comes at whichever step its donor has, and the joiner rolls it forward, so no donor needs a second copy. **Partly replaced** by [one-pull.md](one-pull.md).
- [Rolling, or one pinned step](rolling-or-pinned.md). Rolling with a tenth of the state to spare beat one pinned step with a whole copy, so it stayed.
- [One pull, in place of two](one-pull.md). A state without parts is the case of one large part, so both pulls share a planner, a pool and streams.
- [Parts have versions](versions.md). A shard stays current until an update touches its part, so a streaming join keeps its shards and hashes across steps.
- [Where the puller runs](where-the-puller-runs.md). The trainer pulls straight into the program's arrays, with no staging buffer and no wait for the sidecar.
- [Scheduling shards over many donors](scheduling.md). Each shard goes to the donor that would finish it first, and a late donor keeps its shards until another runs out. **Partly replaced** by [crowded-pulls.md](crowded-pulls.md).
- [Planning before any rate is known](first-flights.md). On tuned hosts the joiner starts each far donor at 1.5 Gbps, and doubles the pace while everything arrives. Continued in [crowded-pulls.md](crowded-pulls.md).
- [A streaming join writes the model as its bytes arrive](a-join-in-one-pass.md). The time after the last byte of a 3B join fell from about 1 s to under 0.1 s.
- [A learner's updates, from many members](learner-updates.md). A joiner fetches large updates in slices from several members, and is refused only if all its links together are too slow. **Partly replaced** by [payload-streams.md](payload-streams.md).
- [Pulls from members that cannot be dialled](call-backs.md). A member behind NAT dials back to the worker that needs a repair, through a port on loopback.
- [A checkpoint of a streaming run is kept by copy on write](copy-on-write.md). A donor copies a part only when a sync is about to overwrite it, so training goes on during a checkpoint.
- [A pull that does not poll](event-driven-pull.md). The puller plans only when something has come or is late, which took it from 100 turns a second to under 20. Crowds are still bound by cores.
- [Parts that are kept packed](packed-stock.md). A holder or donor with memory to spare keeps its parts packed, which halves what a join costs it.
- [Bytes that come twice cost time on real machines](wasted-bytes-on-real-machines.md). Ordering only a window, and leaving far donors out near the end, cut the waste from up to 44% to 6%.

### A joiner's start and admission

- [A worker's life as a generator, and when a newcomer starts to count](a-workers-life.md). Joining, repairing and promotion are one pure sequence, and a newcomer's first `commit` waits for its rank.
- [Starting before the model is built](prepare.md). `prepare` does the handshakes while the program loads, which saves two round trips. Continued in [early-pull.md](early-pull.md).
- [Streams that `prepare` warms](warm-streams.md). Donors send zeros to open TCP's windows, which took the p95 of 300 MB joins from 802 to 479 ms.
- [The sidecar's start](sidecar-start.md). It loads in three stages and dials first, which saved about 20 to 100 ms of a join.
- [The round trips around a join's transfer](round-trips.md). A small join went from between 8 and 11 round trips to between 5 and 6.
- [What a join costs after its last byte](after-the-last-byte.md). A lighter sidecar, repeated dials and one walk of the state took the median join from 590 to 383 ms.
- [What a load keeps of the program's own objects](what-a-load-keeps.md). A load keeps the object at a path that `apply` never rebound, and the donor says which paths those are.
- [A promotion keeps only what was set before `wait`](promotion-seeds.md). `promote` takes a function for later changes, so nothing is guessed from their timing.
- [`prepare` pulls the state while the program imports](early-pull.md). The early worker stays a pulling joiner, so the group needed no new rule. On slow links a replacement is a member after 6.8 s, where it took 10.6.
- [How seldom a state can be hashed](fewer-hashes.md). A joiner hashes less after its last byte, a member needs all three of its hashes, and a native walk takes 200,000 arrays in 1.4 s.

### Crowds

- [Bursts of joins](bursts.md). Joiners serve each other only if the donors' links are the limit, which took a slow burst from 10.2 to 3.2 s. **Partly replaced** by [swarm.md](swarm.md) and [step-traffic.md](step-traffic.md).
- [A crowd on too few cores](crowds-and-cores.md). Joiners on a busy machine use fewer streams and donors, which took 25 joins from about 6 s to about 3.
- [Planning in a crowd](crowded-pulls.md). A donor is ordered only its next 0.25 s, so the rest moves for free, and the median waste fell from about 20% to 5%. **Partly replaced** by [swarm.md](swarm.md).
- [A crowd is a swarm](swarm.md). Near joiners announce what they fetch and share it, so the state crosses their common link once or twice. The aims for time were missed.
- [What a crowd costs](crowd-costs.md). Six savings took the pile-up's p95 from about 8 s to 6.3, against an aim of 3.
- [A start that is linear in the crowd](linear-start.md). A swarm's size follows the bytes, and a busy member passes newcomers on, so 1,000 real workers are in after 27 s.
- [A donor grants its streams in the handshake](granted-streams.md). A storm of streams made the pile-up's longest step, which fell from over 2 s to about 1.
- [A lone founder's link is shared by all its joiners](lone-founder.md). Its joiners share across regions, so it sends each update 1 to 1.7 times in place of about 4. More seats did not mend a start's two waves.
- [A crowd takes turns](one-wave.md). A founder seats 192, joiners send to a few at a time, and updates go from neighbor to neighbor, so a crowd starts in one wave.

### Where the time goes

- [Where the main job's time goes](where-the-time-goes.md). On 160 uneven machines the pull was at its limit and the sums were far from theirs. New sums took training from 9 to 96.7% of the time, but many slow links still halve it.
- [A single join against each of its targets](join-targets.md). Most targets are missed, and it says what stands in the way of each.
- [Measuring what a join costs the group](lost-time.md). The cost is measured as the steps' time beyond the usual, shared among the joins under way.
- [Why some joins were slow](slow-joins.md). Traces showed ten separate causes, most of them in the rate meter, the donors' limits and TCP.
- [A join of 300 MB against its roofline](join-roofline.md). The links and their ramp allow a p95 of about 360 ms, and tuned hosts reached 500 to 540.
- [What a large join costs the group](large-joins.md). A donor's longest pause fell to under 50 ms in most runs, but a join of 24 GB still cost the group one to three seconds. Continued in [large-roofline.md](large-roofline.md).
- [A join of 24 GB against its roofline](large-roofline.md). It took 3.5 s where the links allow 2.6, and cost the group 0.5 s, mostly for lack of cores.
- [Where the time of the real job's join goes](timeline-of-a-join.md). Over nine tenths of it is the pull, and a slow first join was the host supplying fresh memory.

## Moving bytes

- [The data path](data-path.md). Native threads with pre-shared TLS keys beat Python's `ssl` in many processes, and need no staging buffer. **Partly replaced** by [packing.md](packing.md) and [cost-of-a-byte.md](cost-of-a-byte.md).
- [Getting a fast cipher to users](cipher.md). Wheels carry a current OpenSSL, which is four times as fast with AVX-512, and a plain build uses the system's.
- [A large first window for one port](tuning.md). A routing rule by source port gives Swarmfill a large first window, and changes nothing for other programs.
- [Packing floats as fast as memory is read](packing.md). A fixed-rate code shrinks bfloat16 to 0.71 at 8 GB/s or more on a core, and replaced Zstandard.
- [A join that is bound by cores](joins-bound-by-cores.md). Fewer page faults and false retries took a 3B pull from 2.4 to 2.1 s, where plain TCP takes 1.75.
- [What a byte of a large join costs](cost-of-a-byte.md). Framing TLS records ourselves and packing into the pool took a 6.7B join from about 3 s to 2.6, against plain TCP's 1.8.
- [Choosing, freezing and sharing a step](snapshots.md). Donors froze one agreed step, whole or in stripes, in memory that was mapped beforehand. **Replaced** by [one-pull.md](one-pull.md).
- [Holding a tensor's memory](holding-memory.md). Each read takes a second owner of the tensor's memory, so a move during it frees nothing.
- [Describing a state again](describing-again.md). A tree keeps its encoding, so describing 20,000 arrays again takes 7 ms in place of 120.
- [Equal values, and how they lie in memory](placement.md). Strides, alignment and overlaps travel beside the values, because they can change a result's bits.
- [State on a GPU, on the rolling join](state-on-a-gpu.md). Blocks are hashed on the device and uploaded through a small cache. None of it was measured on a GPU.
- [Forked children](forks.md). A child gives up the sockets and mappings that it inherits, and a fork waits until no stream is inside OpenSSL.

## The group

### Agreement and membership

- [etcd, or an agreement of our own](etcd-or-own-agreement.md). Our own Paxos stayed, since etcd lost 19 to 24% of the steps between far regions.
- [Shaping the group protocol](group-protocol.md). Heartbeats carry a peer's whole state, each member seals its sum once, and at most nine members vote.
- [Who votes](who-votes.md). The next voters must answer a roll call before they get the votes, and seats change without waiting for a step.
- [Surviving the preemption of nearly everybody](stable-members.md). Labs mark the machines that are not preempted, and those hold the votes, so 155 of 160 workers may die at once.
- [Members that nobody can dial](nat.md). Voters try to dial everybody, and the log marks those that cannot be reached, who then do not lead. Continued in [call-backs.md](call-backs.md).
- [Failed routes between regions](partial-partitions.md). A pre-vote and bridges for the vote keep the run going, with 47 simulated steps in 20 s where there was one.
- [A second fault before the first is over](two-faults.md). The group waits for nobody twice, which took the gap after two deaths from about 3 s to 1.5 or less.
- [Large updates made healthy workers look dead](large-updates-and-liveness.md). Long work on an update runs on a thread while the links carry pulses, so nobody is dropped for it.
- [How a trainer learns that its sidecar has failed](lifeline.md). A pipe of its own carries the sidecar's pulse and its last error.
- [A shortage is treated as a pause](shortages.md). A worker that lacks threads, descriptors or memory does without them, or waits for up to ten minutes.

### Links

- [Step traffic on real links](group-links.md). Large updates go over several connections, and a survey of the links replaces a slow leader. **Partly replaced** by [payload-streams.md](payload-streams.md) and [sums-in-stripes.md](sums-in-stripes.md).
- [Steps beside a stream of joins](step-traffic.md). Donors limit their rate by the delay in their own queue, so 50 joins cost 0.6 to 2.1 s of training in place of 11 to 13.
- [Steps on a kernel without BBR](steps-without-bbr.md). More streams and a little padding make steps under CUBIC about as fast as under BBR. **Partly replaced** by [payload-streams.md](payload-streams.md).
- [Links that are warm before a step needs them](warm-links.md). The next heads are known and their links warmed, so 45 joins under churn cost 0.2 s in place of 6.
- [One lost stream](lost-streams.md). The receiver asks again on the main stream, so a silently lost connection costs one or two seconds. **Partly replaced** by [payload-streams.md](payload-streams.md).
- [Large payloads on the native streams](payload-streams.md). Every large payload travels beside its message on the native streams, and a second kind of stream was deleted.
- [Only an uplink that overflows its queue is paced](full-links.md). A member paced its own sums only after its uplink overflowed, which took the time lost in one case from over 60% to 2%. **Partly replaced** by [slow-links-at-scale.md](slow-links-at-scale.md).
- [Many slow links among many members](slow-links-at-scale.md). A meter read 1.8 times too high, downlinks dropped heartbeats, and the lead followed each silence. On 160 machines, training beside such links rose from 73% to 91%, where a calm group had 92%.
- [A donor's steps go before its blocks](steps-go-first.md). On a full uplink a donor sends no blocks while its sums have bytes to send, so 40 machines kept training through 28 joins.
- [The links' handshakes are made in the native module](native-handshakes.md). A link fell from 7.2 to 1.9 ms, but over half of the old cost came from the host's preference for P-384.

### Sums

- [Sums in stripes](sums-in-stripes.md). Members each add up a stripe of a large update, which took a sync of 400 MB from over 13 s to between 1.3 and 2.2. **Partly replaced** by [early-plans.md](early-plans.md) and [stripes-at-scale.md](stripes-at-scale.md).
- [What a large sum waits for](early-plans.md). The leader plans as the round begins and proposes early, which took a sync of 9 MB among 135 machines from 704 to 315 ms.
- [Stripes among 1,000 members](stripes-at-scale.md). A dead owner's seat stays vacant, so its death opens under 100 connections in place of thousands.
- [Sums go on without a member whose link is too slow](slow-members.md). Such a member rests and is tried again later, which took the training lost beside it from 85% to under 1%. **Partly replaced** by [deadlines.md](deadlines.md).
- [The next step's sum starts while the present one is decided](two-sums-in-flight.md). Only the values run a step ahead, which took the training lost beside a 1 Gbps link from 29% to 1%. **Replaced** by [offers-travel-once.md](offers-travel-once.md).
- [Sums in which a bad link or machine costs only its own work](deadlines.md). Nobody waits for a receiver, a late contributor costs one offer, and an owner is unseated seldom and on firm evidence.
- [An offer travels once, and a late member still receives](offers-travel-once.md). Offers are deposited with their owners as they are made, so a new plan resends only the stripes that have moved.
- [Sums that run ahead of the log](sums-ahead-of-the-log.md). Each slot has a sum of its own, which belongs to a series of like plans and not to a step, so links no longer idle while a step is decided.
- [Deals that change seldom, and move only what must move](steady-deals.md). A stripe changes its owner only on need, and slow owners are no longer taken for broken routes.
- [Each slot keeps its roles](fixed-roles.md). A change of owners applies only to slots that nobody has begun, so it voids nothing. New tries for single slots were not built.
- [Short stops are waited out](waiting-out-stops.md). Each worker says whether it keeps stopping, which doubled the pace where stops wander over the machines.
- [Slow routes](slow-routes.md). A route is judged by what its senders measure, and an avoided one is tried with filler.
- [The new pacing on separate machines](pacing-on-machines.md). Among 160, the calm pace is unchanged, and a crowd comes in one wave.

## Wrong and lost states

### Which state is right

- [Who says what the state is](jurors.md). Each gradient carries its state's root, and only members whose `apply` has matched the group's have a say. **Partly replaced** by [wrong-states.md](wrong-states.md) and [logged-roots.md](logged-roots.md).
- [Keeping a wrong state from winning](wrong-states.md). A copy is no second vote for its donor, seniority decides between two programs, and in doubt nothing is overwritten. **Partly replaced** by [logged-roots.md](logged-roots.md).
- [Audits that roll](rolling-audits.md). A large state was checked one slice in each step, which let wrong gradients count until their slice came. **Replaced** by [hashing every state whole](bugs/large-states-wrong-gradients-count.md).
- [The first root of a step](first-root.md). A member hashed again when a copy differed from it, and voted with the earlier root. **Partly replaced** by [logged-roots.md](logged-roots.md).
- [A worker checks itself, and the log holds the roots](logged-roots.md). A worker finds its own damage without a vote, and one rule decides between roots everywhere. **Partly replaced** by [one-rule-for-changes.md](one-rule-for-changes.md).
- [Tensors change only in `apply` or in a declared block](one-rule-for-changes.md). Any other change is damage, which replaced four guesses at whether the program or a fault had made it.
- [Where a streaming worker checks its parts](streaming-self-check.md). Every pass that reads a part checks its seal, and a worker with a damaged part offers nothing.
- [Repairing one part from any copy](part-repair.md). A damaged worker pulls only that part into spare memory, and takes it once its root matches.
- [Who settles a dispute when the last trainer has gone](disputed-heirs.md). The leader settles it from the holders' roots, so two holders that agree keep the run.
- [Naming what differs](naming-a-divergence.md). After a split audit, workers exchange a hash of each tensor, so the error can name those that differ.
- [An `apply` is proven part by part](proof-by-parts.md). A match proves only the parts that its update wrote.
- [An edit is in the log before any update follows it](edits-in-the-log.md). A copy that lacks the edit has only fallen behind.

### Keeping a copy

- [Not losing the last good copy](last-copies.md). Six earlier checkpoints are kept at widening ages, and a repair sets the old state aside before it writes.
- [Recovering without destroying a better copy](recovery.md). `recover` hashes every survivor before it chooses, and never moves a worker that is well past the recovered step.
- [Checkpoints: pulling straight into the file](checkpoints.md). A pull writes into a mapping of the final file, so it can resume and needs no memory for the state. **Partly replaced** by [every-run-is-saved.md](every-run-is-saved.md) and [descent.md](descent.md).
- [The last holder of the state writes a rescue file](rescue-file.md). A worker that may hold the last copy writes it to disk and goes on, so a wrong guess costs one write.
- [One owner of the worker's own copy](own-copy.md). One pure class decides every backup and rescue file, where five did, and writing it showed three bugs.
- [The caveats of the core API](api-caveats.md). One warning in the manual hid a loss and was fixed, and the entry says why the other nine stay.

## Training

### The PyTorch adapter

- [The PyTorch adapter](torch-adapter.md). `commit` does the whole step, including clipping and the scheduler, so that a joiner can replay it. **Partly replaced** by [state-on-a-gpu.md](state-on-a-gpu.md).
- [Ordinary models and optimizers](torch-ordinary.md). Six kinds of ordinary program that used to fail now train, and 126 optimizers were bit-equal after a join. **Partly replaced** by [no-optimizer-trials.md](no-optimizer-trials.md).
- [How a PyTorch state finds its parts](torch-parts.md). A part is a run of parameters of up to 8 MiB, which cut a donor's shared memory from 3.7 GB to 0.26. **Partly replaced** by [no-optimizer-trials.md](no-optimizer-trials.md).
- [The same bits on different machines](torch-same-bits.md). A probe refuses a machine whose step gives other bits, and portable optimizers gave the same on every x86 setting tried. **Partly replaced** by [no-optimizer-trials.md](no-optimizer-trials.md).
- [No check runs the program's optimizer](no-optimizer-trials.md). Tables replace the trials, and the hardware probe steps only PyTorch's and Swarmfill's own classes.
- [A joiner that never initialised its model](torch-meta.md). The founder's non-persistent buffers are replicated, so a joiner can build its model on `meta`. **Partly replaced** by [restore-preferences.md](restore-preferences.md).
- [A NaN on one worker, and gradients that never arrive](torch-nonfinite.md). Each gradient and buffer is checked before it is used, and the finite gradients still make the step.
- [Which compressed update to ship](torch-updates.md). Quantizing to 2 or 4 bits came within 2% of the dense loss, and top-k did not. **Partly replaced** by [streaming-diloco.md](streaming-diloco.md).
- [A worker of several processes](ranks.md). Rank 0 runs the adapter on whole tensors, and the ranks exchange their rows through shared memory.
- [From a process's start to its first counted gradient](torch-start.md). With `worker.ready()`, a joiner's first gradient counts about two steps after its join, and none is dropped.
- [Judging a parameter by its placements](placements.md). Each rank's values follow from the placements alone, so any mesh within a host trains in one run.
- [A pinned ring between the GPUs and the outer state](pinned-ring.md). Parts pass through shared slots that every rank pins. The host's time between steps is now plain FSDP2's, and the GPUs idle for 4% on paper, against an aim of 2.

### Restoring

- [A restore is not a join](torch-restore.md). The program's setting wins wherever it differs from what the saved run began with. **Partly replaced** by [restore-preferences.md](restore-preferences.md).
- [A restore asks whose value wins](restore-preferences.md). A difference with two opposite readings raises an error, and `prefer` says which side wins.
- [Where a schedule is after a restore or a resume](new-schedules.md). A new schedule is played up to the saved step, and a recorded digest or curve shows whether it has changed.

### DiLoCo

- [A DiLoCo round that is not one step of the group](diloco-rounds.md). A thread calls the roll each second and one step carries the offers, so a slow or hung trainer does not set the pace.
- [Streaming DiLoCo on a group that steps together](streaming-diloco.md). One equal slice of the model syncs at each step, at 4 bits, and the rounding error stays in the live weights. **Partly replaced** by [several-parts-in-a-step.md](several-parts-in-a-step.md).
- [Does streaming DiLoCo still train?](streaming-curves.md) On a model of 33,000 parameters it ends within 0.4% of plain DiLoCo's loss, which at 160 replicas is 20% above data-parallel.
- [One step of the group carries every part that is due](several-parts-in-a-step.md). Each step fixes how many syncs the next has room for, so a group that lags can catch up. Continued in [two-sums-in-flight.md](two-sums-in-flight.md).
- [A sync in native passes](native-sync.md). A hundredth of 7B syncs in 65 ms of one core with AVX-512, where the tensor code took 712.
- [The streaming trainer's bookkeeping, under a seed](streaming-books.md). Seeded stories play the real bookkeeping, screening and sampler, and found nine faults.
- [One sync thread for both DiLoCos, and why their timekeepers stay apart](one-sync-thread.md). Both share one class for the thread, and each keeps its own rule for how long the group waits.
- [Buffers under DiLoCo](buffers-under-diloco.md). Floating-point buffers get the workers' weighted mean in every round, and large ones only if the program names them.
- [Frozen Parameters that the loop moves](frozen-parameters-that-move.md). A short frozen vector among trained weights is averaged like a buffer, and a frozen base stays unsent.
- [An inner optimizer's copies of the weights are declared](weight-copies.md). A table and one argument say which copies follow a sync, and an undeclared copy is refused.
- [What the model's weights mean at a second `found`](second-found.md). One checksum, taken when the worker stops training, tells its own weights from the group's.
- [Guarding a DiLoCo group against one worker's wrong rate](wrong-rates.md). An outsized offer is held back while another worker trains on its batches. Three earlier guards failed. Continued in [recorded-inner-settings.md](recorded-inner-settings.md).
- [The run records its inner optimizer, rates and schedule](recorded-inner-settings.md). A newcomer whose settings differ is refused unless it declares that, by a record of about 120 bytes.
- [A recipe for large groups](large-groups.md). SOAP with an outer rate of 2 cuts the gap of 160 simulated replicas from between 21 and 30% to 11%, and harms a real group of 8.
- [A pull is a missed sync of every part](work-through-a-pull.md). The state records each worker's last offer that counted, so work outlasts a pull and counts once.

### Data

- [Using each sample once](sampler.md). One replicated queue deals returned batches and then fresh ones by rank, and the shuffle needs no table. Continued in [leases.md](leases.md).
- [A sampler for workers that step alone](leases.md). Each worker holds a lease of batches, and a batch is used once every part has carried it.
- [The sampler's work follows the leases, and not the batches](sampler-at-scale.md). Batches stay in spans, which took a sync among 1,000 workers from 1,206 ms to about 13.
- [The sampler records the parts that it counts](recorded-parts.md). It records how the parameters were cut, so its counts stay right when the parts change.
- [Telling bad data from bad luck](bad-data.md). Each worker's note says which batches failed, and a sample is given up only on graded evidence. **Partly replaced** by [owed-batches.md](owed-batches.md) and [outage-test.md](outage-test.md).
- [Why a worker went](farewells.md). A leaver says whether it ended in good order or raised on a batch, and silence counts as a death. **Partly replaced** by [owed-batches.md](owed-batches.md).
- [A batch that the last worker is spared is owed](owed-batches.md). Such a batch stays open until another worker comes, and a count of deaths convicts a fatal sample.
- [One test for outages](outage-test.md). One likelihood ratio over all of a worker's reads tells an outage from bad samples.
- [Steps in which nobody has a batch](empty-steps.md). They do not count as the program's steps, so a stall no longer shortens a run.
- [A schedule that follows the samples](schedule-by-samples.md). The scheduler goes by the group's reported samples and a guess at the rest, and a run that goes by steps is warned.
- [A mixture is one line of positions for each set of labs](mixtures.md). Positions are computed into sources, epochs and blocks, so the rules for bad batches stay as they were.
- [Each worker has a reserve, which is not dealt yet](reserves.md). It cut the bytes read from 41 times those used to 1.6, and changes of weights still come on time.
- [A usual note opens no account, and is not judged in full](plain-notes.md). Tables for the leases and a short cut in the screening took a sync among 1,000 from 43 ms to about 15.
- [A sample is given up only after a trial of its own](trials.md). What is not proven bad stays owed.

### Training tools

- [Trainer, Accelerate and Lightning](torch-integrations.md). One core serves all three tools, and a schedule follows the share of the samples that has been used. Continued in [tools-checkpoints.md](tools-checkpoints.md).
- [The tools' checkpoints in a folder that workers share](tools-checkpoints.md). A writer claims the save, the folder never moves, and its marks and a spare copy lie beside it.
- [The best metric and early stopping](tools-decisions.md). Both are a tally in the replicated state, so joiners have them and all workers stop together.
- [The state of a program's own callbacks](callbacks-states.md). A registered state is the group's, so the group waits for late trainers, and one that misses a step loads it.
- [Thin connectors for torchtitan and Trainer](thin-connectors.md). Each feeds its tool from `batches` and puts `commit` in the optimizer's place, and shares no other state.
- [A second test of the trainers](trainers-under-faults.md). Runs of both tools under faults lost no sample. Nine faults were found and fixed, among them a finished run with no checkpoint.
- [The length of a connector's run](length-of-a-run.md). It is worked out from the sampler's state, and the tool's schedule is made for it.
- [A joiner leaves out its weights, and computes its tables](values-on-meta.md). A buffer that has no values is refused unless the run gives it some.

## Operating

### Starting and upgrading

- [The deployment: founding once under a supervisor](deployment.md). The job deletes a marker file before it founds, so one systemd unit can be restarted safely.
- [Starting together, upgrading, and taking the model out](launching.md). A joiner waits ten minutes for its founder, a wrong version is named, and an export needs only the checkpoint. Continued in [handover.md](handover.md).
- [Releases hand over, and do not mix](handover.md). Workers save their states locally, vote for one founder, and start again without moving any weights. Continued in [one-decider-for-starts.md](one-decider-for-starts.md).
- [Restoring a job that was restarted whole](restarts.md). Machines that wait ask a closed list twice, and one restores only if nobody holds a live state. Continued in [one-decider-for-starts.md](one-decider-for-starts.md).
- [One decider for how a worker starts](one-decider-for-starts.md). Five polling loops became one, and every founding passes the same check for a live run.
- [A run records its descent](descent.md). Lines and generations say which of two states is later, where seven places had guessed from steps and clocks.
- [Holders carry a run across fresh machines](carried-runs.md). The last record names one electorate. Holders nominate one fresh trainer, which restores their copy before it asks for their single votes.
- [A holder that waits listens, and the members call it](waiting-holders.md). So it finds its run again, and enforces what it knows to be revoked.
- [A handover ends a run only if the next can begin](ending-a-handover.md). Until the end is decided it can be cancelled, and the command succeeds only once a copy is saved.

### Saving

- [How a notice of preemption reaches `save`](notices.md). A handler in front of the program's own lets a waiting `commit` return, so that the program can save.
- [`pull` saves every run that trains](every-run-is-saved.md). No ranking of two live runs is safe, so both are saved, and a person decides. **Partly replaced** by [descent.md](descent.md).
- [A holder is a standby whose state comes from the group's description](holders.md). A machine with no model or PyTorch can keep a streaming run's state, vote and write checkpoints.
- [Checkpoints in object storage](object-storage.md). Objects take the blocks as they come, and each manifest names the checkpoints that it replaces, so no lock is needed.
- [A worker saves as it closes, and only a few write at once](last-saves.md). After a notice, every way out of the loop saves, and three workers write one step.

### Trust and monitoring

- [Trust between labs: names, keys and revocation](trust.md). An X.509 name constraint keeps each lab to its own names, and signed revocations are merged by union. Continued in [revocations-on-links.md](revocations-on-links.md).
- [Revocations travel on the links](revocations-on-links.md). Each link sends new revocations ahead of its messages, so a newcomer enforces them before it serves anybody.
- [Doctor: measuring without disturbing](doctor.md). It times the first seconds of a real pull. Most forecasts were close, and one was five times too low.
- [Seeing the run](seeing-the-run.md). The operator asks each worker for its figures, so they cost nothing until somebody looks.
- [Pools and observers](fleets.md). An instance signs itself a proxy certificate in memory, and an observer's rights are one list that every link checks.

## Testing and measuring

### The simulator

- [The simulator](simulator.md). It drives the production node and a worker's life from a seed, and most of its first finds were endless waits. **Partly replaced** by [simulated-pulls.md](simulated-pulls.md).
- [The production pull in the simulator](simulated-pulls.md). The real pull replaced the simulator's copies of it, and showed eleven bugs, none of which left a wrong state.
- [The simulator's layers](simulator-layers.md). The checker reads the world through two narrow interfaces, and an import rule keeps out cycles.
- [What 88,000 fresh seeds found](fresh-seeds.md). About one seed in 3,500 found an old fault, and the aim of 50,000 that pass on one commit was missed.
- [The simulator's pulls take their turns on events](simulated-turns.md). The new timing found four faults, and staged stories that rest on luck.

### The lab

- [Shaping links without copying packets](lab-links.md). NFQUEUE delays packets inside the kernel, and matches a TUN emulator's rates within 2% on links with no loss.
- [Checking a run without trusting it, or slowing it](lab-checker.md). Steps are affine maps that compose, so the checker computes any step's right state in one pass.
- [A workload in which a skewed part shows](lab-parts.md). Each step also depends on two plain values, so a part that is advanced with another step's rate shows.
- [A lab workload with the shape of streaming DiLoCo](lab-streaming.md). Each step rewrites one part in a hundred, and leaves values that pack as real weights do.
- [A learner whose news is queued behind its updates](lab-slow-learner.md). A backlog of updates is sent with slow start, so heartbeats get through and a hopeless joiner is refused.

### Checks under faults

- [A check written from the documents alone](independent-check.md). A judge that uses only the public API found, among other faults, a flipped bit that overwrote nine right copies.
- [A test of the reserves, the frozen weights and the crowds](reserves-and-crowds-under-faults.md). Nothing was lost, and two stops of a sound worker in `editing` with several ranks were fixed.
- [The sums that run ahead, under faults](the-series-under-faults.md). 38 runs with 1,511 faults lost no sample, and found a crash and three stalls, which were fixed.
- [The main job under faults](the-main-job-under-faults.md). In 42 streaming jobs with about 1,800 faults, no sample was lost or counted twice.
- [Workers on separate machines](separate-machines.md). 160 machines trained for 97% of the time on equal links, and for 56 to 88% in the 80 s after 30 links slowed.
- [Whether memory stays flat](flat-memory.md). Memory did not grow over 36,601 steps and 479 starts of a joiner, with a small state.
- [The verdicts on leads](leads.md). It gives the verdict on each suspicion of a loss that the independent tests had no time for.
- [The promises of 0.6.0](promises.md). Of the manual's 239, the loads check 47 whole and 64 in part, and the rest are named as unchecked.
- [The last check of 0.6.0](last-check.md). Five runs of 30 minutes under 1,909 faults lost and doubled nothing. One rule broke once, on the URL of a late save.
- [The programs of earlier bugs, run on 0.6.0](last-programs.md). 394 of 398 pass, with no loss or wrong answer. Two fail by design, and two miss bounds on time.
- [The release on separate machines](last-machines.md). On 160 starved machines it trained for 69 to 79%, with or without a fault, and 1,000 workers were in within 30 s.
- [Upgrading to 0.6.0, and installing it](last-upgrade.md). Live runs of two releases were handed over with no sample lost or repeated, and what six earlier commits wrote opened whole. The README's loop had lacked its imports.

### Benchmarks

- [Giving the peers their best case](benchmark-fairness.md). Each other tool gets its best setting, and a time far worse than a separate measurement counts as the harness's fault.
- [What the fixes cost a join](cost-of-the-fixes.md). Steps cost the same, a far join became 20 to 110 ms slower for no known reason, and a 6.7B join took a third of 3bb0b7c's time.
- [What the fixes since 22d16f27 cost the real job](cost-since-22d16f27.md). The real job is no slower, but a join of 300 MB takes a fifth longer, for a cause that was not traced.
- [What the fixes since 87b1b0e9 cost a join](cost-since-87b1b0e9.md). Joins and steps are no slower, but the worst small join may cost the group 50 ms more.
- [The timings of release 0.6.0](last-timings.md). Joins are quicker than at 87b1b0e9, but work counts later after membership, and slow members rest after a start. It lists the targets that were not timed again.
- [After a large joiner's admission](after-the-admission.md). Its work counts about 0.2 s sooner, but that target and the donor's are still missed.
- [The cost of parts](cost-of-parts.md). A sync runs no Python for the other parts.
- [What the changes since 81ce9419 cost](cost-since-81ce9419.md). Joins and small sums are about as fast. Training gains beside wandering stops, and loses just after a start on very unequal links.

### Tests and source

- [Tests that failed by chance](flaky-tests.md). Running one folder on too few cores found the most, and several of the faults were the product's.
- [Cheaper and steadier tests](cheaper-and-steadier-tests.md). Sleeping at random lines found twelve tests that depend on timing, where pausing processes found two. It is now `tests/delays.py`.
- [Shortening CI](ci-time.md). More pytest workers and parallel stages took CI from 31 minutes to about 11.
- [The review of changed tests](changed-tests.md). A second reader checks each changed test, and puts it back unless the reason for the change holds.
- [Folders that show the design](source-layout.md). `group/`, `worker/` and `torch/` each got an order of imports, which `lint-imports` checks.
- [What was deleted, and what the source grew to](size.md). The source grew from 62,000 lines to 79,000, since recording a fact took more code than guessing it had.
- [The field's usual words](vocabulary.md). The code's private metaphors were renamed, and a table translates the older entries.
