# A repair under `ulimit -v` ended its worker although the copy would have fitted six times

Subject: States. Rank 2. Fixed.

**Found by** reruns of the test of [a repair with no room for its copy](repair-without-copy-loses-the-run.md), by a model.

**How it showed.** A worker with a state of 40 MB, 250 MiB of addresses to spare and no disk began a repair, and raised `WorkerClosed` for lack of room in 4 of 6 runs. 3bb0b7c did so in 1 of 3.
More room did not help: on four cores it passed with 120, 230 and 250 MiB, and failed with 160, 200 and 280. If its donors had died too, the run's last state would have gone with it.

**Cause.** There were two. glibc reserves 64 MiB of addresses as a malloc arena for each new thread, for as long as one fits. The pull's threads start before the copy is made, so they left
only the remainder, whatever the limit. And a lack of room ended the worker at once, although it may pass, and the worker's old state was whole.

**Fix.** Within 4 GiB of `ulimit -v`, the check before each thread tells glibc to make no more arenas, so new threads share those that there are. Six threads had taken 199 MiB of 250, and now take only their stacks.
glibc accepts no new limit once it has eight arenas, so the native module raises that threshold (`M_ARENA_TEST`) to glibc's own limit when it is imported. A process far from any limit gets as many arenas as before.

With no room, the pull is now refused like any other. The worker keeps its old state, offers it to `pull` and `recover`, and tries again until there is room.

| other option | why not |
| --- | --- |
| Advise `MALLOC_ARENA_MAX=3`, as the manual did. | The default stayed wrong. |
| Cap the arenas of every trainer. | It makes all programs' threads contend, for the sake of the few that run near such a limit. |
| Reserve the copy's addresses before the threads start. | The arenas would take the streams' room instead, and a copy that could go to a disk would take addresses. |

**What is left.** A program that has had more than eight threads before it imports Swarmfill has fixed glibc's limit already. Its repair may still find no room, and then waits with its state whole.

**Test.** `tests/worker/test_address_space.py::test_new_threads_leave_the_last_addresses_to_the_repair`, and
`tests/worker/test_poll.py::test_a_worker_with_no_room_for_a_repairs_copy_keeps_its_state_until_there_is`
