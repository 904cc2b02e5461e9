# The error for a wrong address did not say where it came from

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. A forgotten variable overrode a sound file, and the
message named neither.

**Cause and fix.** Addresses are checked after the sources have been merged. `load` now adds the
source of the setting, and of `listen` if the two conflict.

**Test.** `tests/config/test_config.py::test_a_wrong_address_is_blamed_on_its_source`
