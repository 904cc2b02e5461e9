# Streaming DiLoCo on a group that steps together

`DiLoCo` could not train a 7B model. Its update is dense, and stops at 536 million parameters. Its state is float32, so 54 GB. A
promoted standby counted after 19 s with rounds of 10 s, and a hung trainer tripled a round. The aims were a state of 28 GB, a
replacement that counts within 2 s, a hang that costs at most 3 s, and a slow worker that sets no pace.
[streaming-curves.md](streaming-curves.md) has the loss curves behind the defaults.

## One part at every step

Work can count within 2 s only if something syncs that often. So by default a round has as many parts as steps.

Parts of whole layers were the first thought, since `Division` makes those already. But Llama 7B's embedding is two hundredths of the model,
a small model's can be a third, and a model with two tensors has two parts. Equal slices of the flattened parameters make every sync the
same size. The price is that a checkpoint's tensors are not named after parameters, and that a restore cannot change the number of parts.

## Error feedback without a buffer

| option | local memory at 7B | loss at 2 bits, 160 replicas |
| --- | --- | --- |
| no feedback | none | 2.076 |
| a remainder for each parameter | 13 to 27 GB | 2.059 |
| **the remainder stays in the live weights** | none | 2.055 |

After a sync the live weights get `new synced - old synced + offer`. What was not sent is then still the difference between live and
synced, whether it is rounding error or steps taken since the copy. One float32 buffer serves for the copy, for what was sent, and for the shift.

A worker that missed a sync could keep its progress too. That needs the old synced weights of every part that it missed, which for a
hung trainer is the whole model. It takes the group's weights instead.

## Two wrong guesses in the arithmetic

**Rounding to bfloat16.** A weight of 1 moves in steps of 0.008, so small outer steps vanish. The first fix put the rounding error into the
momentum, scaled so that later steps add up to it. It has no drift, but it returns only a tenth of the error each round, so a weight lags by up to
five steps of bfloat16: 1.172 where float32 had 1.204. Dithered rounding has no lag. Its dither is a function of the position and the round, so
all workers get the same bits.

**The spacing at 2 bits.** Levels that reach a block's largest value can leave an error larger than the block: 2.65 times, with one large value
in 64. That looked like divergence, so levels were spaced by the root mean square, which also cuts a Gaussian's error from 0.50 to 0.34.
But the remainder did not diverge (1.95 after 500 steps), a constant gradient came through more slowly, and the loss was worse: 1.861 against 1.841 at 32
replicas, and 2.086 against 2.035 at 160 when sums were quantized again. `Quantized` had found the same, and now shares the codec.

## A thread that never touches the model

The core's `commit` blocks, so overlap needs a thread. It could read the live weights itself during a forward pass, under a lock that
the optimizer step takes. Then a slow trainer would need no foresight. But a program that swaps in averaged weights to validate would send those, and a hung
device would hang the thread. So the trainer makes the copies, and collects shifts at its next `commit`.

A capture runs on that thread, so it gets the buffers as they were at the last `commit`. A reload writes buffers and frozen weights, so it
waits until the trainer is inside `commit`, and keeps it there.

## Who is waited for

| option | why not |
| --- | --- |
| Everybody, up to the core's deadline | That is three usual steps, so a worker 2.9 times slower sets the pace, and a dropped one may have to reload. |
| Nobody: the fastest triggers each sync | One broken loop that computes nothing would run through the whole schedule. |
| A clock, at the median step time | Equal workers would skip steps by chance, and so would a lone one. |
| **Those who keep up with the faster half** | |

Each contribution carries its trainer's usual step, and whether it has reached the sync. A step in which none has changes nothing, so a
pause for evaluation uses up no syncs. A trainer that is not waited for copies its parts ahead.

The first version passed its tests, and failed twice under real timing.

- **Two of three equal workers were in 0 of 25 syncs.** The trainer judged that it kept up, counting from the start of the step that had just ended, and
  prepared nothing. The thread then counted from the start of the next, and did not wait. With steps of 0.05 s an allowance for noise hid it.
  Both now count alike, and the thread waits for a trainer that has prepared nothing if its next commit is in time.
- **With a sync every 10 s, four rounds took 71 s where 40 were due.** Timings crossed only with syncs, so one long first step left the slow
  worker believing that it set the pace. The core then left it out as late. A first remedy, in which the workers that are not waited for
  let 40% of the time pass, only dodged the core's deadline. Now the group compares timings every 1.5 s until a sync is near, and no step of the core is long.

## Sums on the way

Offers were first gathered, so each of 160 workers would have received 5.7 GB a sync at 7B. The group now adds rows up in stripes, and
rounds each sum again. The header moved from the payload to the note, and every offer is padded to the longest part's rows.

Nobody knows the error of a rounded sum, so it has no feedback. For streaming the curves show no cost at 4 bits. For `Replica`'s `Quantized`,
which sends a gradient at every step, the same transformer was trained for 1,000 steps (`python -m benchmarks.curves.gradients`). Each cell has two seeds.

| held-out loss | 8 workers | 32 |
| --- | --- | --- |
| float32 | 1.742, 1.761 | 1.743, 1.765 |
| 2 bits, gathered, as before | 1.802, 1.777 | 1.775, 1.773 |
| 2 bits, rounded again once | 1.822, 1.809 | 1.812, 1.809 |
| 2 bits, twice | 1.870, 1.850 | 1.839, 1.834 |
| 4 bits, gathered | 1.767, 1.764 | 1.761, 1.766 |
| **4 bits, twice** | 1.766, 1.759 | 1.771, 1.762 |

Four bits summed beat two gathered in loss, and from two workers on also in bytes received. So the gather went, and the default became 4.
A program that asks for 2 bits now loses 2 to 4% more. The gather is in commit 470506c.

The sampler was refused at first. [leases.md](leases.md) has what made it fit.

## The measured pace

With three workers on loopback, steps of 0.4 s and the default settings (`python benchmarks/adapter/torch_pace.py`, on one
core):

| | measured |
| --- | --- |
| From a join until another worker has merged its work, in 10 trials | 0.64 s, at worst 0.88 |
| The same from a standby's promotion | 0.80 s, at worst 0.90 |
| Time that a healthy trainer spends in `commit`, with no fault | 0.03 s in 10 s |
| The same beside a trainer that is four times slower | 0.09 s in 20 s |
| The same beside one that hangs | 0.04 s in 11 s |

A replacement's work needs two or three syncs, so it takes longer with fewer parts or longer steps.
