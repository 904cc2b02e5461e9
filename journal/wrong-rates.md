# Guarding a DiLoCo group against one worker's wrong rate

One worker with a rate 100 times too high [ruined the group's model](bugs/one-wrong-rate-ruins-streaming.md). The first guard judged offers
by their size. It caused five bugs, and left a sixth open, because a large offer is also what a sound worker makes of a rare sample.

| option | result |
| --- | --- |
| Lower the weight of each offer that is over five times the usual | A [rarely used part](bugs/rare-rows-are-held-back.md) lost 97% of its one real offer. |
| Only if two of three in a row are | Most of ten rare samples were still lost under plain `DiLoCo`. |
| Only if most of a worker's parts are | A rare sample [in a dense model](bugs/rare-sample-in-a-dense-model-is-held-back.md) kept 58% of its effect. Pairs and first offers [had no guard](bugs/first-wild-offers-pass.md). |
| Only after two rounds in a row | Not built. Two rounds at a wrong rate ruin the model, and two rare samples in a row would still be cut. |
| Refuse a joiner with any other rate | Not built then, since a run could no longer change its rate by restarting its workers in turn. [It is now](recorded-inner-settings.md), with a declaration for that. |
| Give every joiner the group's rate, as `Replica` does | Not built. A worker with a larger batch may rightly have a few times the rate. |
| Compare the rates, and lower one that is over eight times the group's | [A sound worker was held to a wrong one's rate](bugs/low-rate-survivor-holds-back-the-sound.md), and did 2% of its work. |
| Compare the rates, and refuse a worker that is over eight times the run's | Two low workers of five [threw out the three sound ones](bugs/low-minority-throws-out-the-sound.md) after a pause of 4 s. A worker with [the same program](bugs/same-program-refused-at-schedules-restart.md) was refused, and so was one with [another optimizer](bugs/other-optimizer-refused-by-its-name.md). |
| No guard, as at 028297a and 3bb0b7c | One wild worker of four took a held-out loss from 2.38 to 8.9. It ended at 3.14, against 1.74. |
| Hold the offer back, and have another worker train on its batches | Chosen. The same run ended at 1.76. |

So there were three attempts: by size, by lowering a rate (6e458db), and by refusing a worker (afcd018). The first was undone because a size does
not tell a wrong rate from a rare sample. The second was undone because a wrong verdict cut a sound worker in silence. The third made the verdict
loud, but no more often right, and it was undone because it ended sound workers after an ordinary fault. A wrong rate takes a user's mistake, and
two of the last guard's harms took none.

For the last two, each worker's notes carried the rate that its optimizer was built with and its present one, and the state held the median's. Both
had to be eight times as high. The present rate alone would not do, since in a warm-up a worker that is a few steps ahead has many times another's.
The first rate alone would not either, since a `LambdaLR` may give the real one. Three guesses were wrong: that workers of one program are built with
one rate, that the name of a class says what a rate means, and that the majority of one step is the run's.

Both were also late for [the founder](bugs/founders-wrong-rate-passes.md), and blind to [wild gradients](bugs/wild-gradients-pass.md). It was not tried
to check only a worker's first step against the highest rate that the run has had, or only to log the rates.

## The fourth: compute it again

No rule on sizes or rates can tell a faulty worker from a rare sample. A second worker can: if it trains on the same batches and gets an ordinary offer, the first
was at fault. So the size only raises the question, and a wrong suspicion costs one worker's round. The rule is `judge` in `outer/judging.py`, a pure function
of the notes and a little replicated memory, for one part at a time.

The sum is made on the way, so no member sees a single offer. Each worker therefore declares its offer's size, and `apply` discards a sum that holds an outsized one.
That costs one more sum when a worker is first held, and one when it is let back. In between it sends only sizes.

Two workers at 1e-5 and a third at 1e-3 look the same whichever rate is meant. The run's rate is now the majority's, and in a pair the lower. The test that asked
for the opposite is gone.

| choice | why |
| --- | --- |
| Eight times the median | On a small transformer under AdamW, a prototype's sound offers reached 3.5 times, fresh joiners included, and a rate 100 times too high gave at least 19. The six sound runs of `benchmarks/adapter/torch_wild.py` held nobody. |
| Streaming's size is the norm of the blocks' scales | It reads one value in 64. It weighs a single large value about three times as much as the true norm does. |
| A voter enters with its largest offer of the last round, scaled up if it had fewer steps | Otherwise a part that one worker alone moves, or a slow majority, holds a sound worker back. |
| The last round's median stands in for a worker with no offer | Otherwise a wild worker is its own median while the others pause. It follows only offers that are strictly in line or trusted, or a joiner could raise it a step at a time. |
| A held worker comes back by a stricter test, in proportion to its steps | It starts again, so its next offer holds one step. One step at 100 times the rate is no larger than a round of 100. |
| Only a worker that was in proportion for a whole round gets held batches | A lab has many workers with one wrong setting, and they would vouch for each other. If nobody is trusted, the batches wait until their epoch has no fresh ones. |
| For that trust, an offer is compared with the others' largest part | At first it had to be in line in each part. With 100 parts a sound joiner then never was: in every round it failed at one part near the output layer's end, probably rows for unseen bytes, which a fresh Adam moves far more. |
| A held batch excuses at most eight times the offer that was held | Otherwise any flip would pass on a worker that has one. |
| Batches of a worker that stays out of line get no mark | It returns some at every few syncs, and every sound worker would be excused all the time. |
| A standing is tied to the step at which its worker entered | A worker may come back under its name with another program. Dropping standings at each departure changed the state in steps that only compare timings, and three tests saw workers leave with unequal states. The memory now changes only in a sync. |

At first a joiner's few steps were compared with the others' whole round, so a wild one's first offers passed. In the worst of three runs the loss was 2.33
for 2.22 a hundred steps after its join, and 1.76 for 1.74 at the end. A limit that falls with the steps was rejected by reasoning: near a minimum a fresh
optimizer's first step is as large as the others' round, so a sound joiner would be restarted for ever. Such an offer is now [deferred](bugs/first-wild-offer-passes-after-a-handover.md), which restarts nobody.

### Without a sampler

No other worker has the batches, and a rare sample gives the very gradient that a fault in the backward pass might. So the fact cannot be had, and either error must be
harmless. The losses are `benchmarks/adapter/torch_wild.py`'s under streaming at step 900, one run each unless two are given. Four sound workers reach 1.73, and a sound pair 1.76.

| option | result |
| --- | --- |
| Drop the round, as at b68da80 | 1.75, and 1.90 and 1.91 in a pair. [The sample and its whole round were lost](bugs/outsized-round-lost-without-a-sampler.md), and a worker with an expert of its own never counted again. |
| Lower the offer's weight, as the prototype did | Not kept. A weight does nothing when the offer is the only one. |
| Scale all its values to the median | Not built. Beside a sample that is 1,000 times the usual, the rest of the round keeps a thousandth. |
| Keep it back, and send it whole if the next round is in line | Not built. A flipped weight passes that test too. |
| Clip its largest blocks until it has the median's size | The rest of the round is kept, and a flip adds an eighth of what passes unchecked. But a wrong rate for one group of parameters moved them three times as far as the others' rate would. |
| The same, and to an eighth of the median after a round | 1.79. The wild worker's whole weight, with almost no move, dilutes the mean. |
| The same, and with an eighth of the weight after a round | Chosen. 1.75, and 1.96 and 1.90 in a pair. |

The worker clips later offers before it sends them, so only the first costs a second sum. It still declares the whole size, or workers that each move a part of their own would
never raise the median. A sync that holds only clipped offers is not applied, since a wild worker would otherwise steer the model alone while the others pause.

### What an independent test changed

A held worker that was left alone became its own median, and [ruined the model at once](bugs/held-worker-is-released-when-alone.md). Two of five did so when two sound ones left. Now the last round's sizes stand in for
all that have left since a worker was held. They vote only on the held: after a large group has shrunk they would otherwise hold back every sound worker whose rate jumps. The price is that the sound one of a pair whose other had far too low a rate stays held when that one leaves. That stalls the run and says so, which can be undone.

Resetting the inner optimizer at every outsized offer [kept a fresh Adagrad fresh for ever](bugs/fresh-optimizer-is-held-for-good.md). Resetting it only once would leave a second flip
in its state, so it is reset at the first, second, fourth and so on.
