# Shortening CI

`.ci/run` took 31 minutes on 32 cores, of which the tests took about 15. The linters, the sanitizers, the wheel and the
runs on other versions each waited for the stage before.

Timing every test showed that the suite needs about 81 minutes of processor time, and that a test uses well under one core on
average. The Makefile gave each test four. No test is long: the slowest took 50 s, and 3,700 of 6,000 took under 0.5 s.

| change | by itself |
| --- | --- |
| 16 pytest workers in place of 8 | The tests take 8 to 10 minutes on a busy machine, with 800 more of them. |
| The stages run side by side | The linters (0.5 minutes), the sanitizers (6 to 7) and packaging (4) end before the tests do. |
| Both | 10.1, 11.1 and 12.2 minutes for a clean clone, each beside other heavy work. |

Packaging builds in a copy of the tree, since a build rewrites the metadata that the tests read. Under 16 cores the stages
still run in turn. More pytest workers were not tried, because the tests of faults have time limits that a starved core breaks.

`make test-fast` leaves out whole files: the lab's faults, the open bugs, the stand-in GPU's groups, ranks and the three
training tools. A list of slow tests would have been more exact, but it would go stale with every new test.
