# An edit is in the log before any update follows it

## The problem

A streaming edit at step N showed in the roots of step N+1, and those were audited with update N+2. Until then nothing said that it had happened. An independent test, by a model, had the only trainer leave at each point of that window, beside three holders:

| it left | what happened |
| --- | --- |
| At N or N+1 | The holders [went on without the edit](bugs/holders-go-on-without-an-edit.md), and replaced the checkpoint that had it. |
| At N+2 | The holders had been outvoted, so they [gave their copies up](bugs/leaving-after-an-edit-loses-the-run.md), and nobody had the state. |

An outvoted copy is also presumed to be right but for a bit, and replays updates while its parts are compared. That [ended standbys](bugs/unfreezing-ends-the-standbys.md) when the edit had changed the gradients' length.

## The design

- **The fact is logged.** The audit result that goes with update N+1 has `unedited`, under every scheme. A guarded state sends its old root twice, as its root and as `unedited`, since the log may hold that root already. It takes the new roots only with an update that is so marked, and that update counts as having written the edited parts. A step with an edit waits until it has an audit result.
- **A copy that lacks the edit has fallen behind, and is not wrong.** It applies no marked update, takes no strike, and is set aside like any copy that has to pull. If the donors go, it comes back as step N, which can be saved or recovered from.
- **The block returns once the log holds the edit.** For a state that is not guarded, a record with no update names the step's new root. Copies with no rank pull that same step, and the first to have it, by a pull or by its own block, logs that too. An [heir's edit](bugs/heirs-edit-is-not-logged.md) counts before it has a rank. Streaming's roots change only with an update, so its block ends with a step of the group.
- **The only trainer's block also waits for a second copy,** for up to 60 s, and not again for standbys that have once taken longer. Under a DiLoCo the group waits for that trainer during the block, for up to ten minutes.
- **The only PyTorch trainer leaves once an audit names a second holder.** It takes empty steps meanwhile, since only the leader hears the standbys' roots. A notice of preemption ends that wait, and so do ten minutes. Any last trainer that leaves sooner writes a rescue file, unless it has saved.

This removed the seals' former roots, the rule's exception for guarded states, and the outdated copy's path through the audit's remedies.

## Options that lost

None of these was built. At first the block waited for nothing, so that no edit would stop the training for a pull. That [lost saved edits](bugs/edit-with-no-step-dies-with-its-trainer.md), and [let one kill stop the run](bugs/kill-before-an-edits-pull-stops-the-run.md).

| option | what is wrong with it |
| --- | --- |
| Several trainers wait for a standby's pull too. | They have several copies. One that sits the step out never edits, so the pull would find no agreed root, and the editors would miss the step. |
| A new field in the update names the editors. | The audit result is in the same record, and had the field already. |
| `Replica` takes a step at the end of the block too. | A worker that holds the edit already would not, and the loops would be one commit apart. |
| The core takes empty steps as it closes. | Its `apply` and its step are the program's, which has just saved them. |

## What remains

If every trainer goes before a standby has pulled the edit, the run stops until an operator recovers it from step N, or restores a trainer's checkpoint. That takes a standby that needs over 60 s, or the loss of several trainers at once. An only trainer that the group has [gone on without](bugs/very-long-edit-ties-with-a-joiner.md) stops with a rescue file.

## A wrong first try

The leaving trainer's empty steps first sat out like those of a worker with no batch. Under `Replica` with a sampler, each of them used up the batch that was due. They now put it back. No release had this.
