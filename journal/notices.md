# How a notice of preemption reaches `save`

The manual's recipe sets a flag in a SIGTERM handler, ends the loop, and calls `worker.save`. It failed whenever the loop
did not come round: in a `commit` with no majority, and on ranks that saw the flag at different steps. Programs that
follow it had to start working as they are.

| option | verdict |
| --- | --- |
| A new recipe that saves from the handler or from a thread | It leaves existing programs broken. A handler can also run inside `apply`, and ranks must all make the call. |
| `commit` raises | The recipe has no `try`, and the `with` block would close the worker before the save. |
| `commit` returns whenever the group has stopped | Every loop would spin, and count steps that were not taken. |
| `signal.set_wakeup_fd` | A process has only one, asyncio uses it, and it cannot hold a signal back for the ranks. |
| A handler in front of the program's | Chosen. It is put there only if the program has one, at each call from the main thread, and taken away at the end. |

## Leaving a wait

The first plan was an exception in each wait of the worker's life. A wait may be deep inside a repair, whose progress
lives in the generator's variables. So the engine suspends the generator instead, at a `Receive` at which the state is
published, and the next `commit` or `poll` resumes it. The life did not change. The gradient of that next `commit` is
dropped, since the first may be on its way.

DiLoCo's trainer waits in the middle of a plain function, which cannot be resumed. It gives up only if the group has
stopped, since waits of many seconds are usual there, and it can then only save.

A worker that has no batch commits inside `batches`, where its program cannot look at the flag. If the group has
stopped, the batches end.

## Ranks

Each rank sends whether it holds a notice with every call, and rank 0 returns whether any does. All then run the handler
before the call returns. A timer delivers it after 10 s, for ranks that evaluate or hang. A second signal does not,
since `torchrun` and systemd both send one.
