# What became of the leads

**Problem.** The independent tests of 22d16f27, by models, ended with suspicions that they had no time for. These are the ones that suggested a loss or a wrong answer, and that had not become a find of their own.
"By reading" means that a model read the code at 2ccecce9, and ran nothing.

| lead | verdict |
| --- | --- |
| An orderly exit deletes the last member's rescue file, though nothing was saved. | [Fixed for Ctrl-C and SIGTERM](bugs/stopping-the-last-worker-deletes-its-rescue-file.md). A program's own end still deletes it, as the manual says. |
| A NaN state takes over from a checkpoint that is not whole. | Fixed [on a disk](bugs/nan-takes-over-from-a-damaged-checkpoint.md), as is [the like in a bucket](bugs/unrelated-run-takes-a-bucket-during-pruning.md). |
| A holder waits a whole `--every` after one failed save. | By reading, it now tries again sooner, with a doubling pause. |
| A save that goes beside the checkpoint keeps the alert for old checkpoints quiet. | [It is real](bugs/save-beside-quiets-the-alert.md). |
| A joiner's callback count is one short. | See [its entry](bugs/short-callback-state-is-unmarked.md). |
| A teacher that is changed through `.data` admits a joiner with other weights. | See [its entry](bugs/data-write-on-every-worker-is-not-refused.md). |
| Lightning validates another average. | See [its entry](bugs/validation-sees-the-epochs-own-update.md). |
| A restore ignores a `MultiplicativeLR`'s new function. | See [its entry](bugs/new-function-is-not-replayed.md). |
| The count of tokens is one worker's. | See [its entry](bugs/tokens-seen-are-one-workers.md). |
| A late majority founds beside a restored run. | See [its entry](bugs/late-found-starts-a-second-run.md). |
| Late survivors overrule `recover --from`. | See [its entry](bugs/late-survivor-is-not-compared.md). |
| A pull that spans a recovery is taken for a former run's. | See [its entry](bugs/pull-across-a-recovery-fails.md), and [descent](descent.md). |
| A spike counts in four syncs, or lets a second one pass. | Both were [real](bugs/held-batch-excuses-another-spike.md). That entry also staged batches that ruin the weights. |
| A step that spans over 16 syncs loses work. | It was [real](bugs/evaluation-drops-unsent-steps.md). |
| A long report overflows a note. | See [its entry](bugs/long-report-overflows-the-note.md). |
| A weight of minus infinity spoils every offer. | It was [real](bugs/mask-in-a-trained-parameter.md). |
| A restore at a far higher rate holds back the first worker. | `test_one_worker_may_found_a_pairs_run_again_at_a_far_higher_rate` covers it. |
| `found` takes a half-pulled state, also through new views. | See [the first](bugs/found-takes-a-half-pulled-state.md) and [the second](bugs/new-views-hide-a-partial-load.md). |
| A joiner lacks an array's read-only flag. | See [its entry](bugs/joiner-lacks-a-read-only-flag.md). |
| Revocations can be crowded out, or dodged under a new name. | See [the first](bugs/lab-fills-the-revocations.md) and [the second](bugs/revoked-key-gets-a-new-name.md). |
| A `Server` learns no revocation, and one error ends all renewals. | By reading, the listener's loop takes up revocations, and outlasts errors of the disk, memory and threads. |
| A restart chooses at random between two roots of one step. | By reading, it now prefers the confirmed one. |
| A failure to put the last copy back is swallowed. | By reading, each step of that clean-up is now attempted by itself. |
| A `CredentialsError` after a founding makes the note pending again. | By reading, it no longer does. |

## Not tried

- An `-earlier` file is given as the checkpoint's own path. The manual says to copy it instead.
- An old folder with the pending note of a lone worker's handover founds beside a run that it cannot reach.
- `recover --from` names a survivor that cannot catch up, or every streaming survivor is damaged.
- `mend` gets small bundled parts, or a part that was updated after its damage.
- Slurm starts a second run after an earlier start in a hidden partition, or systemd unmounts a volume during the last save. The units are now ordered after `remote-fs.target`.
