# Upgrading to 0.6.0, and installing it

**Problem.** The tests hand a run over only from a release to itself, and open a few small stored files. Neither shows that a run of the last
release survives an upgrade, or that the README works outside a developer's tree.

**Result.** At fd82cc14, no handover lost or repeated a sample or a step, and all that six earlier commits wrote opened whole. One restart waited
for a person, by a rule that 0.5.0 has too. An earlier pass, near 74b2693f, found faults in the README and the changelog, and none in the code.

A model ran all of this, once on each commit, on loopback and three busy cores, with Python 3.11 and PyTorch 2.13 for CPUs. Each release was built
and installed by `pip` into an environment of its own, with the same PyTorch and training tools.

## Live runs

A record of the batches cannot show that work arrived, so the model itself keeps the count. It has a row of 64 values for each of 3,000 samples,
in each of four parts and for each of the run's lives. A sample's gradient moves only its own rows, the inner optimizer is plain SGD, and the outer step has
no momentum. At the end, each part must have exactly one marked row for each sample. Within a life, the workers' records must name no sample twice.

The program was written from 0.5.0's manual, and ran unchanged under both releases. There were three trainers, and under streaming three stable holders that
had the votes. The operator followed the manual's three steps.

| run | steps before; after | samples before; after | lost | counted twice | trained on again |
| --- | --- | --- | --- | --- | --- |
| Streaming | 0 to 82; 82 to 502 | 492; 2,508 | 0 | 0 | 0 |
| ... with `--drain 0` | 0 to 80; 78 to 506 | 444; 2,556 | 0 | 0 | 48, as the manual says |
| ... and then again under 0.6.0, to new machines with empty disks and a pool | 0 to 84; 84 to 174; 174 to 502 | 496; 540; 1,964 | 0 | 0 | 0 |
| ... undone at step 144, back to 0.5.0 | 0 to 89; 89 to 506 | 530; 2,470 | 0 | 0 | The undone steps' |
| `Replica` | 0 to 65; 65 to 500 | 390; 2,610 | 0 | 0 | 0 |
| ... with `Quantized`, whose reduction has changed | 0 to 62; 62 to 500 | 372; 2,628 | 0 | 0 | 0 |
| Plain `DiLoCo` | 0 to 68; 68 to 500 | 408; 2,592 | 0 | 0 | 0 |
| Streaming, from 0.4.0 | 0 to 74; 74 to 500 | 444; 2,556 | 0 | 0 | 0 |
| `Replica`, from 0.4.0 | 0 to 65; 65 to 500 | 390; 2,610 | 0 | 0 | 0 |

The trainers ended with the same bits and the same step each time. Under `Replica`, Adam and the scheduler had each taken exactly 500 steps.

0.5.0's `deploy/train.py` was handed over three times: to itself under 0.6.0, to the new `train.py`, and to that as a closed job. Each went on from its
step, and its loss kept falling.

A closed job was also stopped by SIGTERM under 0.5.0, with a checkpoint on each machine's own disk, and started under 0.6.0. It restored by itself in the earlier
pass. At fd82cc14 **it waited**, because a holder had saved a later step than any trainer, and every log said to copy that file to a worker. The job then went on. The recipes share one
checkpoint, but the manual did not say that it matters. It does now.

## What earlier releases stored

Each commit trained, recorded its state apart from Swarmfill, and wrote a checkpoint by `pull` and, where it could, by `save`. 0.6.0 had to restore the same
bits, found a run with that commit's credentials, and train on. The PyTorch runs were also exported, and finished an epoch with each sample marked once. The tools resumed at
step 15 of 24, and had to end with the bits of the old release's unbroken run.

| written by | 5155921 | 8fad8a0 | 028297a | 3bb0b7c | 22d16f27 | 87b1b0e9 |
| --- | --- | --- | --- | --- | --- | --- |
| Authorities, certificates and a revocation | yes | yes | yes | yes | yes | yes |
| Arrays, plain values and seeded state; the file's version | 1 | 2 | 2, 3 | 2, 3 | 2, 3 | 2, 3 |
| `Replica` and `DiLoCo`, with a sampler after the first | yes | yes | yes | yes | yes | yes |
| Streaming, with a sampler | | | see below | yes | yes | yes |
| `Trainer`'s, Accelerate's and Lightning's checkpoints | | | | yes | yes | yes |
| A bucket on an S3 server, and a rescue file | | | | | yes | yes |
| A descent that had given up another run | | | | | | yes |

Each old authority also signed a pool, an observer and a renewal under 0.6.0, and its revoked name stayed refused.

028297a's streaming state came back bit for bit, but 24 of the 800 pairs of a sample and a part were never trained. That release
[counted samples as used too early](bugs/streaming-loses-used-samples.md), so the file does not say what is missing. Its own restore lost 24 too.

Of the 40 cases, one failed at first by the check's own fault: its idle worker had stood for 10 s, and `status` rightly exited with 3.

No test had pinned real credentials, handover folders or rescue files. `tests/releases/` now does, and has this release's pool, observer, mixture and handover folder for the next.

## The upgrade steps

Eleven small programs ran under 0.5.0, under 0.6.0 unchanged, and under 0.6.0 with the changelog's step. Seven raised an error under 0.6.0 that named the remedy,
and 0.5.0 had refused two of those as well. Two gave no error: a filter's `None`s were counted as skipped, and a run founded from a copy was saved beside the checkpoint. With the steps, all worked.

The earlier pass found three gaps in the changelog:

- "Load weights in place" still raised an error. The load must also be inside `editing`.
- Unfreezing a layer under DiLoCo had no step.
- 0.5.0 cannot restore a checkpoint of 0.6.0 that has a sampler, and fails with `KeyError('orders')`. An undo is safe, since it goes back to the handover's copy.

The steps for `torchrun`, third parties' optimizers, memory, `prepare` and `recover` were only read.

## The README

| installed from | then |
| --- | --- |
| A fresh clone | The tutorial, the README's loop on a founder and a joiner, `status` and `doctor` passed. |
| `make wheel` | So did these, and `swarmfill demo` without PyTorch. `doctor` named the wheel's own OpenSSL. |
| A git URL | The same as from the clone. |
| `make` in a fresh clone | All four demos passed. `make test` installed its tools and collected the tests, which CI runs. |

PyTorch's CPU build was installed first each time, so the default build for CUDA was not tried.

In the earlier pass, **the README's loop raised `NameError` on its first line.** It imported neither `swarmfill` nor `swarmfill.torch`, and its test had supplied both. A test now runs
those imports in a new process, and another follows every link in the manual and the journal.

## Not tried

Workers of several ranks, standbys and faults were not part of any handover between releases. Every state was under 20 MB.
