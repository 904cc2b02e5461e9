# After a refused repair, `save` wrote the rejected bytes as a step of the new run

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test of the fixes, by a model, 3 times of 3.

**How it showed.** `recover` rejected a survivor's copy. During its repair both donors died, and it got its notice. `save` then made
the rejected bytes `FILE`, under the new run's id and with no warning. The timer's sound file moved beside it.

**Cause.** A refused repair puts the old copy back, after `Life.run` has become the new run. The saver labelled every state with
`Life.run`, and noted that it had just entered that run.

**Fix.** A copy that is put back from a former run is handed to the saver with that run's id. It is saved under that id, only beside
`FILE`, with a warning. The time of entry is not renewed.

**Options that lost.** The right id alone would not do, since a later step still takes the name. A refusal could lose the last copy.

**Cost.** Such a copy goes beside `FILE` even if it is sound and there is no `FILE`. So it does until the worker's next verified
state, also if a second recovery starts from it.

**Not tried.** By reading, another thread's `save` can still use the new id between the news of a recovery and the repair's first write.

**Test.** `tests/worker/test_save.py::test_a_refused_repair_is_saved_beside_as_the_former_run`
