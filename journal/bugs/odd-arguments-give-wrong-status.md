# `pull` gave wrong statuses and tracebacks for odd arguments

Subject: Operators. Rank 4. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** Wrong credentials gave 1 if any address was dead. A loop of links and a name that is not UTF-8 gave
tracebacks. A name of 230 characters saved once.

**Cause.** Dead addresses counted as other errors, `resolve` and the JSON encoder raised, and the names of earlier files
are longer.

**Fix.** For a checkpoint, only addresses that answered count. A loop is a wrong argument, such a name is escaped, and
one that leaves no room is refused at once.

**Cost.** `--json` of `pull` has spaces after its separators.

**Test.**
`tests/checkpoint/test_writers.py::test_odd_names_get_a_plain_answer`,
`tests/checkpoint/test_writers.py::test_another_runs_credentials_are_named_though_one_address_is_dead`
