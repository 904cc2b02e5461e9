# An unattended restart preferred NaN to a sound checkpoint

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A machine whose first file held NaN had the furthest step.

**Cause.** Only the headers were compared.

**Fix.** The chosen file is read through first. If it has a flaw, so are the rest, and one that has gained NaN is passed over. A gained infinity makes the job wait.

**Test.** `tests/start/test_choosing.py::test_nan_loses_to_a_sound_checkpoint_and_infinity_is_a_persons_choice`
