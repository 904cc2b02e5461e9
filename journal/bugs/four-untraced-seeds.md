# Four stories in which a wrong state spreads or stalls the run

Subject: States. Rank 2. Open.

**Found by** 50,000 fresh seeds, by a model, of which six failed. The other two have
[their](juniors-outvote-the-senior-beside-a-lagging-copy.md) [own](juniors-step-without-two-seniors.md) entries. These four fail at 064cf3b.
Their causes have not been traced, and no fix has been tried.

| seed | the faults include | what the judge says |
| --- | --- | --- |
| 1100060305 | One flipped bit | A joiner copied a wrong step, though two workers could have shown the right state. |
| 1100062862 | Two flipped bits in one worker | The healed group never trains again. That worker is still damaged, and leads. |
| 1100064032 | Several workers whose `apply` begins to differ | The run was recovered from a wrong state, though two workers could have shown the right one. |
| 1100064843 | Several workers whose `apply` begins to differ | A step used a gradient from a wrong state, though two workers could have shown the right one. |

`swarmfill lab simulate --seed SEED --trace` replays each.

**Test.** `tests/known/test_stories.py::test_a_wrong_state_neither_spreads_nor_stalls_the_run`
