# The programs of earlier bugs, run on 0.6.0

**Problem.** Models wrote a small program for each bug that they found in an earlier release, apart from the tests and outside this repository. Each says what a user
would expect, and exits with 0 only if that holds. A fix's own test can pass while a later design brings the bug back by another path, so all were run again.

**Result.** At fd82cc14, 382 of the 385 older programs passed, and 12 of the 13 that were written against 87b1b0e9. None showed a loss or a wrong answer.
Two of the four failures are by design, and two are bounds on time that 87b1b0e9 also misses in some runs. A first pass, at 11b5ad0a, found one regression, which is fixed.

## Method

Each program ran in its own network namespace, on a build of that commit. They took 35 minutes on 11 cores of a busy machine, seven at a time, and three at a time for those that bound a time.
One more older program times private modules that are gone, and was not run. Seven were changed in a copy, and no limit or workload was:

- Three that start a worker with a wild learning rate on purpose pass `inner_differs=True`, as the upgrade step says.
- Two left a place for an argument that did not exist yet. They got `appended=True` and `block=2000`.
- Two were told where the checkout is.

## The failures

| program | what it expects | at fd82cc14 | at 87b1b0e9 | cause |
| --- | --- | --- | --- | --- |
| `late_note_is_lost` | A late gradient's note reaches everybody. | It does not. | The same | [No design can promise that](bugs/late-note-is-lost.md). |
| `quantized_base_is_refused` | A frozen base in four bits trains. | It is refused by name. | Refused | It was not planned. |
| `cubic_windows_close` | Over 80 ms, a sync of 2 MB every 12 s takes at most 1.3 times as long with CUBIC as with BBR. | 322 to 324 ms against 216 to 231, in all three runs | 318 against 226, and 173 against 219 | Not traced. The difference is about one round trip, and is the same on idle cores. At 11b5ad0a it passed once, with 223 against 260. |
| `narrow_uplinks_during_join` | A pull of 30 s over uplinks of 40 Mbit/s costs the group under 1 s. | It cost 1.0 s, and alone 1.7 and 1.3. No gradient was lost. | Alone, in turn with those, 2.5 and 0.0 s | Not traced. On busier cores this release lost 2.7 to 6.0 s and 87b1b0e9 3.3 and 4.8, so it depends on the load. On idle cores it lost 0.8 and 1.6 s. |

## What the first pass found

At 11b5ad0a, on busier cores, 378 of the 385 passed. Besides `late_note_is_lost` and `narrow_uplinks_during_join`, these failed. All five passed at fd82cc14.

| program | finding |
| --- | --- |
| `containers_share_an_address` | A real regression: [a stream led back to its own end](bugs/stream-reaches-its-own-end.md), and steps took 1.9 s. It had failed in an earlier pass too. Only a run beside 87b1b0e9, with each step's time, told it from a busy machine. |
| `nat_labs` | It failed three times, and passed twice at 87b1b0e9, which looked like a regression. Run side by side, a step's overhead was 32 to 46 ms against 31 to 41. Its bound allows about 60. |
| `many_tensors_slow_join` | 4.2 s against a bound of 2. With fewer programs beside it, 1.5 s, and 87b1b0e9 took 3.0 and 3.2. At fd82cc14 it took 1.2 s. |
| `many_tensors_slow_training` | With 200,000 arrays, a step of 0.2 s took 0.35 s, against a bound of 0.30. In turn, it took 0.30 and 87b1b0e9 0.31. At fd82cc14 it took 0.29, so it stays at its bound. |
| `hung_neighbor_slows_join` | A hung neighbor may add 0.4 s to a join. It added 0.51, 0.08 and 0.44 s, and at 87b1b0e9 0.34 and 0.37. At fd82cc14 it added 0.22. |

A profile of the step with 200,000 arrays is the same in both releases. The three hashes take about a third of it, and the three comparisons of every key, array and form nearly half.
Hashing the plain values without first copying them was tried and not kept: 74 to 97 ms of processor time a step, against 78 to 102, in four pairs.

## The losses and the bad links of 87b1b0e9

These passed five times of five at fd82cc14, and also before it: `cut_between_two_regions_starts_a_duel`, `fresh_model_displaces_a_checkpoint`, `collector_off_leaks_every_step`,
`router_bias_parameter_ends_the_run` and `unfreezing_under_streaming_ends_the_run`. The last passes because `commit` refuses before it changes anything.

| fault | the sound workers at fd82cc14 |
| --- | --- |
| The route between two regions fails | They trained for 98 to 99% of the time, and stood still for at most 0.5 s. |
| One worker cannot reach one region | All five tries passed, the last with 98%. |
| One machine stops and goes | They trained for 98%, and `status` named it. |
| A joiner has a thin uplink | 3.83 steps a second, against 3.75 before it came, and `status` named it. It logs a warning for each gradient that is left out, 108 in all. |

## Programs that judge nothing

Nine programs act as a new user would, and only print what happens. Their 18 variants ran, and a model read the output. Workers under torchtitan, under Hugging Face's `Trainer` and with a mixture of experts ended with equal weights.
Where a variant shows a gap that takes a new argument, it still shows it, so a copy was given that argument.

| gap | without the argument | with it |
| --- | --- | --- |
| Labs have different data | A joiner is refused, or half of each lab's data is never used. | With `Source(labs=...)`, all 5,000 samples were used once. |
| Data is added at a handover | All 1,768 used samples came again, with a warning. | With `appended=True`, none did. |
| Three of four planned workers come | 640 of 640 annealing samples trained at rate 0, with a warning. | With `samples_per_step`, none did. |
| Going back behind a spike | All 1,280 samples came again. | With `skip_samples`, none did. |
| Two machines have one secret | The second is refused. | With `--pool`, both train. |
| An evaluator orders a handover | The run ends. | With `--role observer`, it is refused. |

After a handover, one program counted 8 samples twice. It notes a batch before its `commit`, and the last `commit` raises `HandedOver`. Noted afterwards, none of 5,000 came twice, in four runs.
A loader that splits a stream by rank, with no sampler, still repeats samples at a replacement: 408 of 6,512.

Thirteen prototypes and profilers for 87b1b0e9 ran at small sizes, and eight ran to their end. `growth`, `every_member`, `slow_links` and `replacements` use private names that have changed, and `deploy_start` needs a patch that traces.
Six more files only serve those, or read their profiles, and were not run by themselves.
