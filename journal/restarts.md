# Restoring a job that was restarted whole

## The problem

A scheduler that requeues a whole job leaves workers that all try to join, and nobody to join. A person had to found again. A job that founds whenever it finds no run would fork the history after any partition.

## The options

| option | fault |
| --- | --- |
| Restore after a timeout | Silence does not tell a dead run from one that is cut off. |
| A lock beside the checkpoint | Labs share no file system, a bucket has no lock, and a lease is again a timeout. |
| Restore if `SLURM_RESTART_COUNT` is set | Slurm also requeues a job whose node has only stopped answering, and that node may still be training. |
| Ask the joiners' sidecars whether they hold a state | A joiner may get one just after it has answered, and would have to be interrupted in order to found. |
| **Wait on the worker's port before the worker starts, and ask a closed list** | One machine that is gone for good needs a person. |

## The choice

An answer from the worker's own port proves that no worker runs there. All that wait see the same checkpoints' headers, and so choose the same restorer.

One round of questions is not enough, because its answers are of different moments. A machine can answer, restart with a newer checkpoint, and choose itself while the first is still collecting.
So the chosen one raises a claim and asks again. It restores only if the same random life answers at every address, and no other has a claim. `tests/start/test_restart.py` plays random restarts and delays. They fork without the second round, and never with it.

The scheduler's word needed no second mechanism. Under Slurm it only decides the list, which is the job's nodes and any earlier node that Slurm cannot reach.

The list is a declaration. Lists that differ, or that lack their own machine, are refused. A machine that nobody lists cannot be found, since a checkpoint records no addresses.

Everybody asks everybody, so a round's period grows with the list: 8.5 s for 160 machines, which is about 19 handshakes a second at each. That size has not been run.
