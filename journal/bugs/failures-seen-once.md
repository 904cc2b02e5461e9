# Four failures were each seen once, and never traced

Subject: Views. Rank 3. Open.

**Found by** the project's own tests and its independent check.

| what happened | what was tried |
| --- | --- |
| [A heal under torchft failed](torchft-other-replicas-wasted.md) on a loaded machine, and its output was not kept. | It then passed 32 of 32 runs, and its test 60 of 60 with random delays on busy cores. |
| After `tune`, [one multipath route lacked its window](../flaky-tests.md). | It did not repeat in over 200 runs, nor in 60 more with random delays. The test holds the lock against a refresh, so that is not the cause. The assertion now prints what `ip` answered. |
| On starved cores, [one step waited 35 s for its update to spread](../last-check.md), 26 s of it after three slow links, a death and a cut had ended. | It did not recur in three short runs with slow links, or in five runs of 30 minutes under faults. Its words match [a wait that has since been shortened](waits-without-a-deadline.md), which does not explain why a copy took 26 s on healed links. |
| At a start among 160 machines, [one sum took 28 s](../slow-links-at-scale.md#what-stands-in-the-way), while a second crowd came and the founder was the only voter. | The records show idle links through seven plans, and not why. It did not recur in the next start. The leader now logs each plan's reason. |

A stopped trainer also [died of SIGHUP](../independent-check.md) as the shell that had started it ended. That is Linux's rule for a newly orphaned process group with a stopped member. Plain processes with no Swarmfill in them died so in three runs of three, and in none of nine in which the process was running or had a session of its own.

Two more have been traced: [a worker that stayed in `commit` after a handover](starved-member-stays-in-commit.md), and [replacements that were refused beside a stopped run](replacements-refused-beside-a-stopped-run.md).

**Test.** None is marked, since none has been reproduced. The tests that met them still run unmarked, and a mark would only hide the next failure, whose output is what is missing.
