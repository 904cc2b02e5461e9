# A file `found` that said `New`, or had a byte order mark, restored the old run

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A user who wanted a new run saved `new` with Notepad or PowerShell. The last experiment's checkpoint was restored, with no warning.

**Cause.** Any content but the bytes `new` meant a restore.

**Fix.** The file is read as UTF-8, with or without a mark, before any neighbor is asked. It must be empty, or say `new` or `restore` in any case. Anything else is refused by name, and the file stays.

**Test.** `tests/worker/test_orders.py`
