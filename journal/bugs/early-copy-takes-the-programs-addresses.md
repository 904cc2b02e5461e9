# Under `ulimit -v`, `prepare` hung a program that fitted without it

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model. With a state of 512 MiB, the README's loop joined within 2,700 MiB without `prepare`. With it, the adapter waited for ten minutes at 2,900 MiB.

**Cause.** The test of half the free memory came before PyTorch's import, and counted one state. The adapter then mapped a second, and waited for addresses that its own process held.

**Fix.** Nobody knows that early what the program will map. So under such a limit `prepare` only starts the sidecar and warms the links.

**Cost.** A worker under `ulimit -v` pulls after its imports, as it does without `prepare`.

**Test.** `tests/outer/test_early_doubts.py::test_nothing_is_mapped_early_under_a_limit_on_addresses`
