# A variable with a byte that is not UTF-8 raised a bare error

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With such a byte in `SWARMFILL_SHARDS`, `Config.load` raised `UnicodeEncodeError` and named no setting. So it did for every number and flag.

**Cause.** The conversion caught only the parser's own error.

**Fix.** It raises `ConfigError` with the variable's name.

**Test.** `tests/config/test_config.py::test_any_bytes_in_a_variable_load_or_are_refused`
