# Several mended faults still cost more time than they need to

Subject: Views. Rank 4. Open.

**Found by** a model's reading of the fixed entries, each of which admits its row. Only the first was run again.

| what still happens | entry |
| --- | --- |
| An outage of over 3 s begins a checkpoint's pull again. | [A hiccup](hiccup-restarts-a-checkpoint.md) |
| `poll` waits for one try of a repair, and for all of an outvoted worker's. | [`poll`](poll-waits-for-a-pull.md) |
| Under DiLoCo, a save waits for a repair that is under way. | [A notice](notice-during-repair.md) |
| At the end of the data, the others idle for 5 s before they take a lagging member's batches. | [A lagging member](lagging-member-keeps-its-batches.md) |
| If most trainers hang, the wait is still long if only newcomers or workers that give `None` have finished, and in a run's first step. | [Hangs](most-trainers-hang-for-half-a-minute.md) |
| A joiner waits while other joiners take the donors' room. | [Admission](joiner-waits-a-step-for-admission.md) |
| A joiner with another schedule, or one that is not plain values, plays its scheduler through the whole run. | [Schedules](streaming-join-grows-with-run.md) |

**Test.** A case of `tests/transfer/test_stays.py::test_a_stay_is_long_if_its_recent_pace_leaves_ten_more_seconds` shows the first. The others have none.
