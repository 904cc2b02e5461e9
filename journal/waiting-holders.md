# A holder that waits listens, and the members call it

## The problem

In a spot fleet, the holders are everybody's only neighbors. A holder that waited for a run dialled those, and listened to nobody. Independent tests, by a model, found four results of that:
[holders that restarted together lost their run](bugs/restarted-holders-never-find-their-run.md), [a restore missed their revocations](bugs/restore-misses-the-holders-revocations.md),
[they served a revoked pool](bugs/revoked-pool-gets-the-handovers-copy.md), and [they undid a return to an earlier checkpoint](bugs/holders-undo-going-back.md).

## Finding the run again

| option | verdict |
| --- | --- |
| A holder stores its last view's addresses. | It needs a disk, and spot workers' addresses are dead within hours. |
| The group calls every holder that has left. | A holder that is new, or has another address, is never called. It would also need a record in the log. |
| The leader calls its neighbors. | A founder may have none, and each lab lists its own holders. |
| **Every member takes turns to call its own neighbors that are not members.** | Chosen. It needs nothing but the settings that all have. |

A call is the exchange of revocations that workers already make, which carries the caller's address. So there is no new message, and the holder is up to date before it pulls.
In each turn of 2 s, a member calls with a chance of two in the number of members. The whole group thus has about one caller a second at any size. A name that stands for several
holders never equals a member's address, so it is called for as long as the run lasts, at one handshake a second. No step waits for a call.

The wait moved from the holder's own loop into the start's, as the action `Listen`. That loop already owned the port, the clock and the answers of a machine with no worker.
A caller is asked in every look for as long as it answers from a run. The holder joins only a run that can be joined, and its pull still chooses among its neighbors' runs.
A fine-tune that was restored with the job's settings calls the same holders. So a holder ignores a caller whose run is related to its checkpoint's, and does not succeed that.
One with no checkpoint cannot tell, so a worker's `neighbors` must list no holder of another job under the same authority.

A waiting holder first answered that it was refusing, on paper. A closed job's founder takes a refusal for a machine that may hold a run, so it would have waited for ever.
It answers as a candidate with no run instead.

## Closing the vote

A holder closes its vote on disk when it sees a run that succeeds its handover's, or finds a later run's state in its own checkpoint. It then joins that run, and leaves its copy in its folder.
One suggestion was to join only a run that began after the copy was saved. That needs two machines' clocks, and no run records its start. A run gives a line up only when a person restores with
the job's neighbors and finds no live run, so that word is taken as it stands.

A trainer in a handover that the trainers vote on still waits for a person beside such a run. Its vote goes only to the named founder, which looks first.

## The check

`tests/start/spot.py` plays the recipe: the neighbors are the holders and one founder, the members call, and a join needs an address. Its stories restart the holders together with empty disks,
go back with a founder that never hears of the handover, and let founders fail, among cuts, pauses and kills.
