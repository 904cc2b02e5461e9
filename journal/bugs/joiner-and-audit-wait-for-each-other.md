# A joiner and an audit waited for each other

Subject: States. Rank 3. Fixed.

**Found by** the simulator's seed 2300001702, at f6bf6bfa.

**How it showed.** Half of a group was replaced at once, and no step was taken for 5.2 s.

**Cause.** An [earlier fix](one-word-copy-is-not-compared.md) has a joiner with one witness wait for a second, or for an audit. It gave no root meanwhile, and the audit waited 3 s for that root.

**Fix.** It hashes its state and reports the root before each wait.

**Test.** `tests/worker/test_second_word.py`
