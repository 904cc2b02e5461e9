# Journal

One entry for each design decision: the problem, the options with their numbers, what failed, and the choice. An entry
describes the code of its time. [The manual](../README.md#manual) describes today's. [`bugs/`](bugs/README.md) has an entry for each bug.

## Joining

- [Joining a state that cannot be copied](rolling-join.md)
- [Rolling, or one pinned step](rolling-or-pinned.md)
- [One pull, in place of two](one-pull.md)
- [Parts have versions](versions.md)
- [Scheduling shards over many donors](scheduling.md)
- [Planning before any rate is known](first-flights.md)
- [Planning in a crowd](crowded-pulls.md)
- [What a large join costs the group](large-joins.md)
- [A join of 24 GB against its roofline](large-roofline.md)
- [Why some joins were slow](slow-joins.md)
- [A join of 300 MB against its roofline](join-roofline.md)
- [The round trips around a join's transfer](round-trips.md)
- [What a join costs after its last byte](after-the-last-byte.md)
- [The sidecar's start](sidecar-start.md)
- [Starting before the model is built](prepare.md)
- [Streams that `prepare` warms](warm-streams.md)
- [Where the puller runs](where-the-puller-runs.md)
- [A worker's life as a generator, and when a newcomer starts to count](a-workers-life.md)
- [A learner's updates, from many members](learner-updates.md)
- [What a join costs the group](lost-time.md)
- [Bursts of joins](bursts.md)
- [A crowd on too few cores](crowds-and-cores.md)
- [What a load keeps of the program's own objects](what-a-load-keeps.md)
- [A promotion keeps only what was set before `wait`](promotion-seeds.md)
- [A streaming join writes the model as its bytes arrive](a-join-in-one-pass.md)
- [A crowd is a swarm](swarm.md)
- [Where the time of the real job's join goes](timeline-of-a-join.md)
- [What a crowd costs](crowd-costs.md)
- [A checkpoint of a streaming run is kept by copy on write](copy-on-write.md)

## Moving bytes

- [The data path](data-path.md)
- [Getting a fast cipher to users](cipher.md)
- [A large first window for one port](tuning.md)
- [Choosing, freezing and sharing a step](snapshots.md)
- [Holding a tensor's memory](holding-memory.md)
- [Describing a state again](describing-again.md)
- [Equal values, and how they lie in memory](placement.md)
- [State on a GPU, on the rolling join](state-on-a-gpu.md)
- [Forked children](forks.md)
- [Packing floats as fast as memory is read](packing.md)
- [A join that is bound by cores](joins-bound-by-cores.md)
- [What a byte of a large join costs](cost-of-a-byte.md)

## The group

- [etcd, or an agreement of our own](etcd-or-own-agreement.md)
- [Shaping the group protocol](group-protocol.md)
- [Step traffic on real links](group-links.md)
- [Steps beside a stream of joins](step-traffic.md)
- [Steps on a kernel without BBR](steps-without-bbr.md)
- [Links that are warm before a step needs them](warm-links.md)
- [Sums in stripes](sums-in-stripes.md)
- [What a large sum waits for](early-plans.md)
- [Large payloads on the native streams](payload-streams.md)
- [Large updates made healthy workers look dead](large-updates-and-liveness.md)
- [Members that nobody can dial](nat.md)
- [Surviving the preemption of nearly everybody](stable-members.md)
- [One lost stream](lost-streams.md)
- [A second fault before the first is over](two-faults.md)
- [How a trainer learns that its sidecar has failed](lifeline.md)
- [A shortage is treated as a pause](shortages.md)
- [Who votes](who-votes.md)
- [Sums go on without a member whose link is too slow](slow-members.md)
- [Stripes among 1,000 members](stripes-at-scale.md)
- [The next step's sum starts while the present one is decided](two-sums-in-flight.md)

## Wrong and lost states

- [Keeping a wrong state from winning](wrong-states.md)
- [Naming what differs](naming-a-divergence.md)
- [Who says what the state is](jurors.md)
- [Audits that roll](rolling-audits.md)
- [Not losing the last good copy](last-copies.md)
- [Recovering without destroying a better copy](recovery.md)
- [Checkpoints: pulling straight into the file](checkpoints.md)
- [The caveats of the core API](api-caveats.md)
- [The first root of a step](first-root.md)
- [A worker checks itself, and the log holds the roots](logged-roots.md)
- [Where a streaming worker checks its parts](streaming-self-check.md)
- [The last holder of the state writes a rescue file](rescue-file.md)
- [Repairing one part from any copy](part-repair.md)

## Training

- [The sampler records the parts that it counts](recorded-parts.md)
- [One test for outages](outage-test.md)
- [Where a schedule is after a restore or a resume](new-schedules.md)
- [The PyTorch adapter](torch-adapter.md)
- [Ordinary models and optimizers](torch-ordinary.md)
- [Trainer, Accelerate and Lightning](torch-integrations.md)
- [How a PyTorch state finds its parts](torch-parts.md)
- [The same bits on different machines](torch-same-bits.md)
- [A joiner that never initialised its model](torch-meta.md)
- [A restore is not a join](torch-restore.md)
- [A restore asks whose value wins](restore-preferences.md)
- [A NaN on one worker, and gradients that never arrive](torch-nonfinite.md)
- [Which compressed update to ship](torch-updates.md)
- [A worker of several processes](ranks.md)
- [A DiLoCo round that is not one step of the group](diloco-rounds.md)
- [Streaming DiLoCo on a group that steps together](streaming-diloco.md)
- [A sync in native passes](native-sync.md)
- [Buffers under DiLoCo](buffers-under-diloco.md)
- [An inner optimizer's copies of the weights are declared](weight-copies.md)
- [What the model's weights mean at a second `found`](second-found.md)
- [Guarding a DiLoCo group against one worker's wrong rate](wrong-rates.md)
- [Does streaming DiLoCo still train?](streaming-curves.md)
- [From a process's start to its first counted gradient](torch-start.md)
- [Using each sample once](sampler.md)
- [A sampler for workers that step alone](leases.md)
- [The sampler's work follows the leases, and not the batches](sampler-at-scale.md)
- [Telling bad data from bad luck](bad-data.md)
- [A batch that the last worker is spared is owed](owed-batches.md)
- [Why a worker went](farewells.md)
- [The tools' checkpoints in a folder that workers share](tools-checkpoints.md)
- [The best metric and early stopping](tools-decisions.md)
- [The state of a program's own callbacks](callbacks-states.md)
- [One step of the group carries every part that is due](several-parts-in-a-step.md)
- [One sync thread for both DiLoCos, and why their timekeepers stay apart](one-sync-thread.md)
- [No check runs the program's optimizer](no-optimizer-trials.md)
- [Steps in which nobody has a batch](empty-steps.md)

## Operating

- [A run records its descent](descent.md)
- [Revocations travel on the links](revocations-on-links.md)
- [Trust between labs: names, keys and revocation](trust.md)
- [The deployment: founding once under a supervisor](deployment.md)
- [Starting together, upgrading, and taking the model out](launching.md)
- [Doctor: measuring without disturbing](doctor.md)
- [How a notice of preemption reaches `save`](notices.md)
- [`pull` saves every run that trains](every-run-is-saved.md)
- [A holder is a standby whose state comes from the group's description](holders.md)
- [Seeing the run](seeing-the-run.md)
- [Checkpoints in object storage](object-storage.md)
- [Releases hand over, and do not mix](handover.md)
- [Restoring a job that was restarted whole](restarts.md)

## Testing and measuring

- [What the fixes since 22d16f27 cost the real job](cost-since-22d16f27.md)
- [The simulator](simulator.md)
- [The production pull in the simulator](simulated-pulls.md)
- [A check written from the documents alone](independent-check.md)
- [Checking a run without trusting it, or slowing it](lab-checker.md)
- [Shaping links without copying packets](lab-links.md)
- [A workload in which a skewed part shows](lab-parts.md)
- [A lab workload with the shape of streaming DiLoCo](lab-streaming.md)
- [A learner whose news is queued behind its updates](lab-slow-learner.md)
- [Giving the peers their best case](benchmark-fairness.md)
- [Tests that failed by chance](flaky-tests.md)
- [Shortening CI](ci-time.md)
- [Whether memory stays flat](flat-memory.md)
- [What the fixes cost a join](cost-of-the-fixes.md)
- [Cheaper and steadier tests](cheaper-and-steadier-tests.md)
- [The simulator's layers](simulator-layers.md)
- [What 88,000 fresh seeds found](fresh-seeds.md)
- [The main job under faults](the-main-job-under-faults.md)
- [Folders that show the design](source-layout.md)
- [Workers on separate machines](separate-machines.md)
- [Only an uplink that overflows its queue is paced](full-links.md)
- [What was deleted, and what the source grew to](size.md)
- [The field's usual words](vocabulary.md)
- [The review of changed tests](changed-tests.md)
- [The verdicts on leads](leads.md)
- [Pulls from members that cannot be dialled](call-backs.md)
