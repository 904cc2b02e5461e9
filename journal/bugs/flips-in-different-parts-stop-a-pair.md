# Flips in different parts of every copy stop a streaming run

Subject: States. Rank 3. Open.

**Found by** an independent test, by a model. At 3bb0b7c a pair stopped after one flip.

**How it shows.** A worker that has found a damaged part serves none of its parts. If every other copy is damaged too before it has been repaired, all raise
`NotReproducible`, although each part is sound somewhere. Each writes a rescue file with its damaged parts marked, and
`checkpoint.mend` makes a checkpoint of them, so no step is lost ([the fix](damaged-workers-stop-with-no-file.md)).
An operator has to do that, and found the run again. A worker that has yet to find its own flip may be told of a tie.

If one of them had already begun its repair when the last sound worker left, they wait instead. The log then says that the group has stopped, and `recover` calls the run alive.
Each writes its file as it begins to wait. One whose donor has failed in mid-repair writes the step that it had before, and marks whatever has been overwritten as damaged.
It may be told of a tie too, in words that blame its `apply`.
If the other has gone on alone meanwhile, and has synced its damaged part since, that part has no sound copy. `mend` then refuses, unless it is told to keep the flipped bit.

`mend` can also refuse when two workers are in mid-repair as the last sound one leaves, which a second independent test, by a model, found. Both repairs had overwritten a part in which no bit had flipped,
so neither file had it sound. The run then goes back to its last checkpoint, since `keep_damage=True` would take that part as the repair left it. No test in the suite stages this case or the wait.

**What would fix it.** The log holds each part's root, so a damaged worker could serve its other parts safely. A repair would have to accept donors that are not whole, and the verdict
would have to name a holder for each part.

**Test.** `tests/known/test_flips.py::test_a_pair_with_flips_in_different_parts_repairs_itself`
