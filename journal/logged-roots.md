# A worker checks itself, and the log holds the roots

## The problem

Nobody recorded which root was right. A root was computed only when somebody asked, so a flipped bit could be copied first, and six rules then worked out who
had copied whom. Sixteen known bugs came from that. A pair with one flipped bit stopped altogether, and every member of a streaming run hashed its whole
state for each newcomer.

## The design

A worker hashes what `apply` has just written, which is its seal, and checks the state against that before it uses it. A worker that finds a change knows
that it is the damaged one, so no vote is needed. It still votes, with its seal. The verdict of each step goes into the log with the workers that computed it.

Streaming's state is *guarded*: the library knows which part each update writes, so it seals only that part. The root that the group compares is a digest of
the parts' seals. It costs nothing, so every step is audited, and the machinery of audits did not have to change. A gradient carries only the part roots that the log lacks.

| option | result |
| --- | --- |
| Seniority decides, with no self-check, as was tried earlier. | It failed 8 of 334 seeds, since a flipped sole juror beat proven copies. |
| A worker that finds a change repairs itself at once. | It was not built. If every worker's program changes the state alike, all would wait for a donor. Only the leader knows whether another copy exists. |
| **It reports the change with its seal, and the step's verdict names the repair.** | It costs one step, in which its gradient does not count anyway. A worker that no audit hears repairs itself as soon as the log shows another holder. |
| A program's own `touches` makes its state guarded too. | It was not built. A wrong claim would put stale roots into the log, and undoing that needs every member to hash everything whenever a joiner differs. Such a state is checked as if it had said nothing, so a wrong claim costs only a joiner's time. |

`roots/rule.py` is the one rule. The leader, the vote of a whole pull (and so `pull` and torchft) and `recover` all call it. It replaced the search for one flipped bit,
the audits that were held again to order two roots, a recovered run's own field for its first root, and the separate counts of voices in the vote and in `recover`.

## What a large state still needs

A large state that every update rewrites was not sealed at first, [and now is](bugs/large-states-wrong-gradients-count.md). Three older mechanisms stay, since a flip inside `apply` needs them. A guarded state does not depend on them.

| mechanism | without it |
| --- | --- |
| Lineage: a copy repeats its donor until a rival has matched that donor since | With only "a copy votes once its `apply` has matched", 2 of 1,000 seeds failed that pass with it, and so did four tests. In one, a flipped senior and its copy beat two right jurors. |
| A second juror, asked through the only one that can be dialled | 18 staged stories failed. A joiner or a checkpoint from outside a NAT took the one open juror's flip. Waiting for the next audit instead would make a join of 0.25 s wait for a step. |
| Witnesses that hash afresh at the end of a rolling join | This was not tried. Logging a root for each join would have every member hash everything, where a few now share that work. |

So little code went, and the seals are new. The files that decide on roots grew by about 700 lines in all.

## What failed

- **A copy that differed from its donor's seal was simply ignored.** The step was then not contested, and went on without a hung newcomer that held the only right state.
  Such a copy shows that the donor has changed, so it counts as a dispute.
- **A change that the run had accepted was forgotten after one clean step.** A lone program that changed its state now and then was undone by its first companion. It is now remembered.
- **The sole trainer stopped at once beside its standby.** It was the only member, so the run ended. It now lets the standby in first.
- **`recover` took a survivor that had not been compared for a mere copy, and did not ask.** But it may have computed that step, and be the senior's second voice against another program. `recover` asks
  whenever several hold another state of the newest step.
- **The first staged stories of the votes passed with their rules removed,** because the self-check mended their flips first. Those stories now flip inside `apply`, or use a state that is not sealed. A fifth of the simulator's flips are inside `apply` too.
- **Frozen weights and plain values were guarded too.** An independent test merged an adapter for an evaluation, and the lone worker stopped and refused to save. Only the library's own tensors
  can be called damaged. The rest are sealed anew in turn, by the step's number: by a clock, each worker would have found a change that all had made at another step, and been repaired for it.
- **A member that found itself changed repaired itself as soon as the log named another holder.** Both of a pair could do so at once, and then waited for each other for ever. One with a rank now waits for the verdict that names it.
- **Waiting for two silent seniors** was tried earlier, and broke 22 tests of short gaps. A hung trainer has usually sealed its step already, so its sidecar now sends that root with its skip, and nobody waits.

## Figures

The rule first ran against the unchanged judge, for 1,624 fresh seeds. One failed: the last copy of a stopped run withheld its damaged state, and the simulated operator
went on trying to recover from it. The judge was then made stricter, and excuses no flip that its holder could have found.

Of 3,000 further seeds, 194 had an excuse, or 6.5%, against 1,880 of 25,000 at 3bb0b7c, or 7.5%. In 111 no right copy was alive, which is mostly a lone worker. In 64 only one worker had computed
the right state, in 14 no right copy's `apply` had matched, and in 9 the second could not be heard. Of 1,500 seeds in which every state with parts was guarded, 50 had one.

Once dissents were logged, the record of the last step that the senior missed looked redundant. A worker that goes by its own seniority instead failed both stories of seniors that hang, so it stays.

A small state is hashed three times in a step, where it was hashed once, so it is sealed only if one hash takes 1% of a step. Among three workers on four busy cores, the median `commit` in three alternating runs took:

| state, and time between commits | 3bb0b7c | with seals |
| --- | --- | --- |
| 4 KB, none (too quick to be sealed) | 7.9 to 10.0 ms | 8.3 to 10.6 ms |
| 4 KB, 50 ms | 8.0 to 12.2 ms | 10.3 to 13.9 ms |
| 4 MB, 200 ms | 10.5 to 11.3 ms | 8.8 to 20.4 ms |

## Left open

- A small state is not checked before it is served, since a program may have changed it after its last `commit`. A joiner that copies a flip is repaired at the next verdict.
- A misbuilt newcomer that a supervisor restarts again and again leaves a rescue file each time, until the disk has no room for two more.
