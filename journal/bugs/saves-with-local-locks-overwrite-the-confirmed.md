# Without shared locks, two saves overwrote the last confirmed checkpoint

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** With a `flock` that held only within each machine, the file named as the confirmed step 16 held an
unconfirmed step 48.

**Cause.** The writers' turn was only that lock. A writer checked which file had the name, and linked it by path later,
through a spare name that all writers shared.

**Fix.** The turn is also a folder, which only one writer can make on any file system. Each writer has a spare name of
its own, and checks again after the link that the file is still the one that it compared with. If not, it compares anew.

**Cost.** After a machine has died in its turn, the next writer on another machine waits 10 or 20 s.

**Test.** `tests/checkpoint/test_clean_up.py::test_a_writer_that_is_overtaken_at_its_link_overwrites_nothing`,
`tests/checkpoint/test_clean_up.py::test_writers_take_turns_though_each_machine_has_its_own_locks`
