# A member that stood aside was still out 30 s after its link had mended

Subject: Group. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** It came back only at its next test of the link.

**Cause.** The pause between those tests grew to a minute.

**Fix.** It grows to 10 s at most.

**Cost.** A member whose link stays slow tests it six times as often.

**Test.** `tests/lab/simulator/test_standing_aside.py::test_it_is_soon_back_once_its_link_has_mended`. The program that found it passes five times of five.
