# The caveats of the core API

Each warning in the manual's page on the API was read with one question: under defaults, can it mean a wrong result or a loss?

One could, and was mended here. A standby's handler kept SIGUSR1 for good, so a promoted worker swallowed Slurm's warning and never saved
its last state. The program's handler now gets it back. Restoring the default action too would let a repeated promotion kill a member, so
that one stays ignored.

| caveat | why it stays |
| --- | --- |
| `apply` must give the same bits, also on arrays in another order | No library can make a user's function reproducible. Replays and audits find the difference, and raise. |
| An exception from `apply` closes the worker, with its state half updated | Undoing it takes a second copy of the state at every step. The exception says so, and the other members and the checkpoints are whole. |
| `seeded` is never digested | It differs by worker by definition, so there is nothing to compare it with. |
| The first gradient after a join is dropped | It was computed with no share of the data. `used` says so. |
| `used` may be `None` | The record that would tell is no longer kept, and keeping all of them has no bound. The state is right either way. |
| `found` is called once | With no scheduler, a restarted founder that is told of no neighbor cannot know of the old run. The two runs have different names and ignore each other. |
| A gradient that is not finite, too large, or of another length | Each is logged or raised, and no state is touched. |
| A mean is sent as float32 | It is the format of the sum. A gather carries any other. |
| The main thread must stay alive | Python shuts its thread pools down when that thread ends. Tried: `commit` raises, and the worker leaves with its state whole. |
