# `recover` took a live majority with expired certificates for dead

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Three of five workers trained on with lapsed certificates. `status` listed them under "no answer", and `recover` started a second run beside them.

**Cause.** Both commands dropped the errors of the addresses that gave no status.

**Fix.** `wire.refusals` says which errors come from a live process that may be of the run. `recover` refuses while there is one, also after its question. `status` lists them, and `pull` warns of them. A revoked worker, or another run's process at a member's address, still counts as dead.

**Cost.** Such workers must be renewed, stopped or revoked before a recovery.

**Test.** `tests/cli/test_recover.py::test_a_member_that_answers_with_an_expired_certificate_is_not_missing`
