# A flipped bit passes for the program's own change

Subject: States. Rank 2. Limit.

**Found by** a review of the design of the [logged roots](../logged-roots.md), by a model.

**How it shows.** A program may change its frozen weights under streaming, and a worker with no other copy may change any state but the synced weights and their momentum.
A bit that flips there gives the same bytes as such a change.

| the bit flips in | what happens |
| --- | --- |
| a lone worker's state | The run goes on from it, with one warning. That worker no longer checks itself, so its later flips need a vote. |
| a state other than streaming's, just before `save`, or before a joiner copies the only proven member | The file holds it, as one from `torch.save` would. A joiner is repaired at the next step. |
| a frozen weight under streaming | It can reach that worker's offers until the weight's turn to be hashed comes. Three workers then repair it, a pair stops with both copies in rescue files, and a lone worker keeps it. |

**Why no rule serves both.** The worker sees the same memory whether a fault or its program wrote it. To stop would end programs that lower a rate or load new frozen weights, which is ordinary use.

**Tried.** A strict mode, in which every change outside `apply` is damage, was built. The first test below passed with it. But a real lone worker that lowered a rate between two commits stopped with `NotReproducible`. Declarations would do the same to every program that follows today's manual, and as an option they would leave the default as it is. So it was not kept. It also [ends groups whose workers all make one change](data-write-on-every-worker-is-not-refused.md).

Only [between a restore and a founding](flip-after-restore-becomes-the-run.md) is a single flipped bit told from a change.
`tests/known/test_states.py::test_a_lone_worker_does_not_train_on_a_flipped_bit` and `tests/known/test_states.py::test_a_join_does_not_return_the_only_members_flip` are expected to fail.

**Tests.** `tests/worker/test_self_check.py::test_a_lone_worker_may_change_its_state_and_is_told_once`, `tests/outer/test_frozen_flips.py::test_it_is_voted_on_and_no_right_copy_is_lost`,
and the story "a copy has no vote against a seal" in `tests/lab/simulator/test_self_check.py`.
