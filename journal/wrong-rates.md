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
| Compare the rates, and refuse a worker that is over eight times the run's | Chosen. A wrong verdict is then an error with both rates, and cuts nothing in silence. |

Each worker's notes carry its rates, and the state holds the median's, so a joiner knows them before its first step. No weight and no rate is
lowered. A run can still raise its rate up to eightfold by restarting its workers in turn.

Workers that run one program build their optimizers with one rate, and so are never touched, whatever their data and wherever they are in a
schedule. The present rate alone would not do, since in a warm-up from 0 a worker that is a few steps ahead has many times another's. The first
rate alone would not either, since a program may build its optimizer with 1.0 and let a `LambdaLR` give the real rate.

It is late for [the founder](bugs/founders-wrong-rate-passes.md). It does not see a wrong rate in an optimizer of a class that no other worker has, or [wild gradients](bugs/wild-gradients-pass.md).
