# Checkpoints in object storage

**Problem.** Five labs share no file system, so a checkpoint could only go to one lab's disk. A bucket has no rename and no lock, which the folder's writers rely on.
All workers may save at once, and the machine that runs `pull` may have room for no copy of the state.

## The library

1 GiB went to SeaweedFS on loopback and back, in objects of 8 MiB with 16 requests at once. Client and server shared two cores. Each ran three times.

| | obstore 0.12 | fsspec with s3fs |
| --- | --- | --- |
| up, and the client's CPU | 6.1 to 6.5 s, 1.0 s | 7.5 to 8.7 s, 2.1 to 2.4 s |
| down, and the client's CPU | 0.9 to 1.1 s, 0.7 to 0.8 s | 1.6 to 2.0 s, 1.3 to 1.6 s |
| import and first request | 0.02 s | 0.4 s |
| packages | 2, for three clouds | 20, for S3 alone. One is fsspec, whose version PyTorch's users already have opinions on. |
| `~/.aws` | not read | read |

obstore was chosen. **The wrong guess was that a trainer could import it.** After one request and a fork, a request in the child hung, and so did the parent's next one.
A trainer that restored from a bucket would have hung any data loader that uses obstore. So it runs in a child process, with one socket for each request under way.
That costs one more copy of each byte. It also lets a failed save end its requests at once, and lets us set a default timeout through the environment.
Passing `client_options` made obstore ignore `AWS_ALLOW_HTTP`.

## The objects

| option | verdict |
| --- | --- |
| A local file that is then uploaded | It needs 27 GB of disk, and the two times add up. |
| One safetensors object, by multipart upload | Any tool could open it. But a pull's blocks come in any order and may come again, the checksum stands first, and obstore cannot list abandoned uploads. |
| An object for each fixed range of the state | A pull has a range open for each stream, so its memory would depend on the planner. A block that comes again would need a read and a rewrite. |
| **Objects that take the blocks as they come, and a manifest that maps them** | Chosen. A save is the same writer with its blocks in order. A block that comes again leaves its old bytes unused in the bucket. |

A pull checks its root from the hashes of the blocks that it sent. The ranking rules ask which tensors hold NaN or infinity, so the writer notes that as the blocks pass.
Ranking then reads only manifests.

## Which is current

| option | verdict |
| --- | --- |
| A pointer, with conditional writes | Not every server has them, and a lost pointer hides good data. |
| Readers replay the rules over all manifests in order of time | The result changes when history is thinned. Once a run's first checkpoint is gone, an unrelated run's older one would come first and win. It also trusts clocks. |
| **Each writer records its verdict, and the ids that it replaces** | Chosen. Readers apply the rules only among writers that did not see each other. Deleting the later manifests goes back. |

`checkpoint/ranking.py` has the rules for folders and buckets alike, and a test plays the same random saves on both.

A checkpoint is deleted only for a whole one that supersedes it, in an order that all writers share. A draft is deleted after a day by the server's clock, and a writer
that finds that it was paused for half of that withdraws its manifest.

**Limits.** A writer takes a checkpoint for whole if its objects have the right sizes. Only a reader checks their bytes. Writers that thin the history at the same moment
may choose different ones to delete, and so leave fewer than were asked for.

## A restore with no copy

| option | verdict |
| --- | --- |
| Download and check everything, then load it (386a97c5) | A damaged checkpoint loads nothing, as from a file. But a 27 GB state needs 27 GB more, and it ran at 0.61 of tuned rclone. |
| Download once to check, and again to load | Half the speed and twice the traffic, and an outage could still interrupt the second pass. |
| **Check the sizes first, then check each object and write it into the state** | Chosen. No unchecked byte is loaded. A failure midway leaves a mixture, as a failed join does, and its error says so. That error is no `BadCheckpoint`, after which a program might start afresh. `found` refuses the mixture, and a state that has been in a run still [gets a copy first](bugs/failed-restore-leaves-a-usable-mixture.md). |

The comparison after the load uses a hash of each piece that passed. An export fetches only the objects that hold weights: about a third of a checkpoint with Adam, and half of a streaming run's.

## Speed

`python -m benchmarks.checkpoint.buckets --gb 0.5 --repeats 2` ran on two cores of a busy AMD EPYC virtual machine, which the server, the donor and the client shared. These are rough figures.

| | seconds | speed against rclone's defaults | against rclone with 16 requests and no checksums |
| --- | --- | --- | --- |
| `save` | 2.6 to 2.8 | 1.5 | 1.2 |
| `pull` | 3.0 to 3.3 | 1.3 | 1.0 |
| `restore` | 0.7 to 0.9 | 2.1 | 1.0 |

On 32 idle cores, one save of 27 GB took 100 s, and its restore took 23 s, gave the same bytes, and did not raise the peak of memory. A pull of that size was stopped by the time limit after about a minute.
Two restores of 2 GB there took 2.0 and 2.3 s, and one download with rclone's defaults took 10.6 s. Tuned rclone's time there was not recorded. An earlier attempt with 4 GB had run past its limit of 100 s, which rclone's share alone explains.

The child process at first held each object whole. Passing the bytes on as they arrive cut its kernel time from 0.9 s to 0.4 s. The copy and the comparison of a tree's arrays now use
eight threads, whose gain was not measured by itself.

A pull of 321 MB from a training group, into a bucket that stalled for 40 s, ended 3.5 s after the stall. The group took 1,396 steps meanwhile.
