# Cheaper and steadier tests

`make test-fast` took about 270 s, and should take 180. And two of six whole runs each failed one test, a different one each time.

## Where the time went

No test was dear enough to matter alone, so we profiled an ordinary one. A worker collects garbage as it closes, and each pytest
process holds the imports of every test file, with PyTorch and three training tools. One collection took half a second.
Six tests outside `tests/torch/` also used 520 s of processor time in 78 s, which we put down to spinning OpenMP threads.

Each figure is processor time from one run, on six busy cores.

| change | before | after |
| --- | ---: | ---: |
| `gc.freeze()` after pytest's collection: five tests that close three workers each | 15.4 s | 5.5 s |
| No garbage collection while pytest collects, for each of its processes | 19.7 s | 14.2 s |
| `OPENBLAS_THREAD_TIMEOUT=4`: a process that imports numpy and sleeps for 0.3 s | 0.30 s | 0.11 s |

OpenMP's threads now wait passively too. One thread would be cheaper still, but would hide faults that need a pool of them.
The fast set keeps its tests, and runs on three quarters of the cores in place of half.

## Finding tests that depend on timing

| method | tests run | found |
| --- | ---: | --- |
| Twice as many pytest processes as cores | 1,270 | One limit in `test_rates.py`. |
| The same, with an eighth of the processes paused at any time, for 0.1 to 0.6 s | 4,650 | [A lost notice](bugs/relayed-notice-misses-the-main-thread.md), and a mock that SIGCHLD interrupted. |
| The same, with pauses of up to 1.5 s | about 2,900 | Six failures. In two, the alarm that was to lift a limit went to another thread than the main one. One was a worker that the pause made late. Three were in new work on repairs. |
| Reading for races, and then forcing each with a sleep | 5 | One fixed wait of 4 s. |

The other four guesses were wrong, or at least a sleep of 2 s did not show them. Three of those tests wait for one exact step in a group
of two, and we expected a late worker to skip it.

## Delays at lines find more than pauses do

After those fixes, about half of all whole runs still failed one test. So we tried three stronger methods on the whole suite, once each, on seven busy cores.

| method | tests run | tests that failed by timing |
| --- | ---: | ---: |
| Pausing 8% of the processes and 4% of the threads with ptrace, for 50 to 300 ms | 6,560 | 2 |
| The same with 25% and 8%, for 10 to 300 ms | 7,300 | 1 |
| Sleeping 10 to 300 ms at random lines that a thread reaches for the first time, with light pauses too | 2,680 | 12 |

We expected more pausing to find more, and it did not. A pause nearly always falls where a thread waits anyway, or where it holds the GIL and so stops
its rivals too. A sleep at a line falls in the rare, short passages where the races are. `tests/delays.py` is that method.
It found [a race in the product](bugs/description-overtakes-the-opening.md) that could fail any test with a fresh donor. That is one reason why a different test failed each time.

The tests' own mistakes were of a few kinds.

| the test assumed that | now |
| --- | --- |
| Two kills that are milliseconds apart take the majority away. The group evicts the first, and leaves the one vote to the survivor. | `kill_together` freezes all first. |
| A joiner gets its rank before a founder has finished a short run, or can catch up with one at full speed. | The founder slows down. |
| Every trainer takes all of a round's steps, so that a weight stays within a bound. | Those tests run in lockstep, with the same bounds. |
| A streaming trainer may stay idle. After 2 s it counts as hung, and a repair waits for it. | The test says that it is idle. |
| A host stays tuned with no process on it. After 5 s its follower finds itself alone, and undoes the tuning. | The host has a resident process. |
| Its process was as the usual order of tests leaves it. | `conftest.py` resets the random generators, PyTorch's threads and what the package remembers of earlier runs. |

We also recorded both sides of every numeric assertion over several runs, and listed those whose distance from the bound was no larger than their spread. That named two more tests of `test_rates.py`, which had not failed in those runs.
