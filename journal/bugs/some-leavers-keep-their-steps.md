# Without a sampler, some workers that leave in order still take their unsent steps with them

Subject: Training. Rank 1. Open.

**Found by** the work on [the general case](leaver-keeps-its-steps.md).

| the leaver | why it does not stay | what a fix needs |
| --- | --- | --- |
| It has had a SIGTERM. | A round may outlast the notice. Voters that are killed together hand no votes on, and may stop the run. | To give up its vote first. |
| Every other trainer has paused, or it is the last. | It cannot tell a pause from the run's end. Syncs of its own would change the weights of workers that have stopped with it. | The program's word that the run goes on. |
| It has several ranks. | They leave without meeting, so rank 0 cannot read their rows. | A last call of all ranks. |
| Its program has written the model since the last commit. | That may be other weights, which must not count. | A copy of the model at each commit. |
| An exception has ended it. | Its model may be half stepped. | |

**What helps.** A `Sampler` deals those batches again.

**Test.** `tests/known/test_unsent_work.py::test_a_leavers_steps_count_although_the_others_pause_for_longer_than_it_waits`.
