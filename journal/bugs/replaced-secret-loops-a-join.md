# A certificate that was replaced between `prepare` and `join` made the join loop for ever

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model. A fleet's Secret got another pool's files while a machine loaded. Its worker was admitted and evicted four times a second.

**Cause.** Prepared links were reused if the authority was the same. They bore the old name, and the requests on them the new one. An early copy went on under the old name.

**Fix.** What was prepared is used only if the certificate is the same too.

**Test.** `tests/worker/test_prepare.py::test_links_that_were_made_under_another_name_are_not_used`, and
`tests/outer/test_early_doubts.py::test_it_has_the_name_that_its_credentials_have_when_it_joins`
