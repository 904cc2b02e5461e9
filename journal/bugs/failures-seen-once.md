# Three failures were each seen once, and never traced

Subject: Views. Rank 3. Open.

**Found by** the project's own tests and its independent check.

| what happened | what was tried |
| --- | --- |
| [A heal under torchft failed](torchft-other-replicas-wasted.md) on a loaded machine, and its output was not kept. | It then passed 32 of 32 runs. |
| After `tune`, [one multipath route lacked its window](../flaky-tests.md). | It did not repeat in over 200 runs. The assertion now prints what `ip` answered. |
| A stopped trainer [died of SIGHUP](../independent-check.md) as the shell that had started it ended. | The check's clients now have their own process sessions, and it has not recurred. Linux sends that signal to a newly orphaned process group with a stopped member, which fits, but that was not confirmed. |

A fourth, in which a worker stayed in `commit` after a handover, [has been traced](starved-member-stays-in-commit.md).

**Test.** None is marked, since none can be reproduced. The tests that met them still run unmarked, and a mark would only hide the next failure, whose output is what is missing.
