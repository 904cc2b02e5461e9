# A notice of preemption during a repair was not heard for 36 s

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of checkpoints, by a model.

**How it showed.** A worker was pulling again when the other machines vanished. It saved the run's last copy 36 s after
its SIGTERM, 4 times of 4.

**Cause.** `commit` looked for a notice only while it waited for news with a whole state. A pull never looked, and after a
refusal any news started the next pull.

**Fix.** An overdue notice refuses the repair, wherever it waits. The old state then comes back as after any refusal, and
the call returns before it takes more news. A copy that was outvoted cannot be saved, so its repair goes on.
So does [that of a former run's copy](abandoned-repair-saves-rejected-bytes.md).

**Cost.** A repair that would have ended a moment later is given up. That happens once, or a program that trains on after
its notice would never finish a repair of over 5 s. Under DiLoCo another thread repairs, and a save still waits for it.

**Test.** `tests/worker/test_save.py::test_a_notice_ends_a_repair_once`
