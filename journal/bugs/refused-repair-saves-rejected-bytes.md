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

**The first fix was too narrow.** It noted the former run when a state was published, but the news of a recovery publishes nothing.
Under DiLoCo the program's thread can `save` while the other one's repair still dials, and that wrote the rejected bytes as `FILE`.
The saver now asks which copy it holds at the moment of saving.

**The same mistake elsewhere,** found by reading. A survivor that `recover` never reached replays the new run if its step fits, and
publishes each step before its bytes are compared. Such a copy now goes beside `FILE` until then. It keeps the new run's id, since
the former run never had those steps, and its id would retire that run's own files.

**Tests.** In `tests/worker/test_save.py`: `test_a_refused_repair_is_saved_beside_as_the_former_run`,
`test_a_save_while_a_repair_dials_is_of_the_former_run` and `test_a_copy_that_replays_a_recovered_run_takes_the_name_once_compared`.
