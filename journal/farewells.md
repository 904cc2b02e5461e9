# Why a worker went

The sampler weighs each departure against the batches that the worker held, and it [could not see why](bad-data.md) one had
gone. That banned sound samples after [three clean leaves](bugs/three-leaves-ban-sound-samples.md), and let one sample
[end a pair again and again](bugs/fatal-sample-outlasts-checkpoints.md).

| option | verdict |
| --- | --- |
| Tell leavers from the evicted, which records do already | A sidecar leaves in good order for a trainer that has crashed, so a segfault would look innocent. |
| A last `commit` with a note | It waits for a step, which a notice of preemption may not have time for. |
| **A farewell on the leaver's petition, kept in the record that removes it** | It costs no wait. One that is lost reads as a silent death, which is the cautious side. |

A farewell is "in good order", or the seed of the batch on which the trainer raised. It is sent only from the adapter's `close`, and
"in good order" only [with no batch in hand](bugs/exit-on-a-batch-counts-as-good-order.md). An
exception that cannot be traced to a batch sends none, and neither does an exit from an exception's handler. Among several
ranks an exception may only mean that another rank was killed, so it sends none there either.

Exceptions are still judged by the odds, and not by a count of three. A broken machine that is restarted raises on whatever
it gets, and what it gets first is the batch that it has just returned.

## The odds under leases

A death makes suspects of all `n` batches that its worker held, and each later death hits `n` again. So the chance of a further
hit is the rate of deaths for each batch dealt, times `n`, and there are `n` candidates. The old rule took both for 1. With
leases of 15 and three deaths that is a factor of 3,375.
