# Guarding a DiLoCo group against one worker's wrong rate

One worker with a rate 100 times too high [ruined the group's model](bugs/one-wrong-rate-ruins-streaming.md). The first guard judged offers
by their size. It caused five bugs, and left a sixth open, because a large offer is also what a sound worker makes of a rare sample.

| option | result |
| --- | --- |
| Lower the weight of each offer that is over five times the usual | A [rarely used part](bugs/rare-rows-are-held-back.md) lost 97% of its one real offer. |
| Only if two of three in a row are | Most of ten rare samples were still lost under plain `DiLoCo`. |
| Only if most of a worker's parts are | A rare sample [in a dense model](bugs/rare-sample-in-a-dense-model-is-held-back.md) kept 58% of its effect. Pairs and first offers [had no guard](bugs/first-wild-offers-pass.md). |
| Only after two rounds in a row | Not built. Two rounds at a wrong rate ruin the model, and two rare samples in a row would still be cut. |
| Refuse a joiner with any other rate | Not built. A run could no longer change its rate by restarting its workers in turn. |
| Give every joiner the group's rate, as `Replica` does | Not built. A worker with a larger batch may rightly have a few times the rate. |
| Compare the rates, and lower one that is over eight times the group's | [A sound worker was held to a wrong one's rate](bugs/low-rate-survivor-holds-back-the-sound.md), and did 2% of its work. |
| Compare the rates, and refuse a worker that is over eight times the run's | Two low workers of five [threw out the three sound ones](bugs/low-minority-throws-out-the-sound.md) after a pause of 4 s. A worker with [the same program](bugs/same-program-refused-at-schedules-restart.md) was refused, and so was one with [another optimizer](bugs/other-optimizer-refused-by-its-name.md). |
| No guard, as at 028297a | Chosen. The bug is open. |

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

## Why there is no fourth

A guard that acts only on what no sound run shows has nothing to act on. Take two workers at a rate of 1e-5, and a third that joins at 1e-3. If the
run is meant to have 1e-5, this is the bug, with its factor of 100. If it is meant to have 1e-3, the two are the mistaken ones, or the run is changing its rate by
restarting its workers in turn. The programs, rates, offers and losses are the same, and the third must be held back in one and not in the other. The second is
`tests/torch/test_rates.py::test_a_sound_worker_trains_on_where_most_have_a_far_too_low_rate`. The same goes for the founder, and for one group of parameters.
Wild gradients give the very offers of a worker that has drawn [rare samples](bugs/rare-rows-are-held-back.md), for as many rounds as it draws them.

A higher threshold would pass the bug as it was found. Only a limit that the program names could tell the two, and that is a new option.
