# An earlier run's writer on a suspended machine can wake, write and die unseen

Subject: Connectors. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by.** [The entry on the tools' checkpoints](../tools-checkpoints.md) foresaw it, and an independent test, by a model, showed it with the writes ordered by hand.

**How it showed.** A writer was taken for dead, and another saved to the same folder. The first wrote one file meanwhile, and was killed before it could say so. A resume read files of two steps.

**Cause.** A writer says that it is awake from another thread. That thread's wait has run out during the pause, so the gap is short, but nothing orders it before the next write.

**Fix.** A save by a draft knows its hashes beforehand, so it checks its spare against them and begins again. The program's own saving code writes under the real name, where nothing tells another writer's file from its own.
So while a writer of the same run has a mark on the folder, that code runs again until each file has come out the same twice. A hook that appends to a log then appends more than once.

| other option, weighed by reading | fault |
| --- | --- |
| Hash each file as it is closed, by an audit hook | PyTorch and safetensors open their files in native code. |
| Watch the folder with inotify | It does not say which process wrote, and sees no other machine. |
| Have the writer look at the clock before each native call | It may be paused inside the call that opens the file. |

An earlier run's mark stays for good. So each writer also holds a lock, which outlasts a pause but not a death, and a save is repeated beside any writer that held its lock as the save began.

**Limit.** A file server frees the locks of a suspended machine, and some file systems keep them within one machine. An earlier run's writer there looks just like a dead one. Accelerate alone mixes the files of two jobs in the same way.

**Tried.** To repeat the save for every mark was run. After one ordinary kill and restart, a hook that writes a clock got the next resume refused, and the mark would do so for good.

**The safe end.** A file whose bytes differ in every pass cannot be checked. The manifest lists it, and a resume is refused by name until an operator accepts it or a later save has no such file.
To leave the folder unfinished instead would lose every later checkpoint there, since a dead writer's mark stays for the whole run.

**Test.** `tests/torch/integrations/test_writers.py::test_a_writer_that_wakes_and_dies_spoils_no_save_of_the_programs_own_code`, `test_a_file_that_cannot_be_checked_beside_a_dead_writer_is_not_resumed_unasked` and `test_an_earlier_jobs_writer_that_wakes_mixes_a_save_of_accelerate_alone_too`.
Also `test_an_earlier_runs_paused_writer_that_wakes_and_dies_spoils_no_save` there.
